//! The files of the web console. crates/console/test has the tests in a browser.

use crate::harness::Cluster;

#[tokio::test(flavor = "multi_thread")]
async fn the_console_is_served_with_its_security_headers() {
    let cluster = Cluster::start(1).await;
    let api = cluster.api(0);
    let files = [
        ("/ui", "text/html"),
        ("/ui/", "text/html"),
        ("/ui/core/main.js", "text/javascript"),
        ("/ui/styles/theme.css", "text/css"),
    ];
    for (path, media_type) in files {
        let reply = api.get(path).await;
        let get_header = |name: &str| reply.headers[name].to_str().unwrap();
        assert_eq!(reply.status, 200, "{path}");
        assert!(get_header("content-type").starts_with(media_type), "{path}");
        assert_eq!(get_header("x-content-type-options"), "nosniff");
        for directive in ["default-src 'none';", "script-src 'self';", "frame-ancestors 'none';"] {
            assert!(get_header("content-security-policy").contains(directive), "{path} lacks {directive}");
        }
    }
    for path in ["/ui/core/absent.js", "/ui/api/types.d.ts", "/ui/../Cargo.toml", "/ui/core/..%2Findex.html"] {
        api.get(path).await.expect_error(404, "not_found");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn another_site_cannot_reach_the_console_of_a_process_without_tokens() {
    let cluster = Cluster::start(1).await;
    for header in
        [("host", "attacker.example"), ("origin", "http://attacker.example"), ("sec-fetch-site", "cross-site")]
    {
        cluster.api(0).send_with_headers("GET", "/ui", &[header], "").await.expect_error(403, "forbidden");
    }
}
