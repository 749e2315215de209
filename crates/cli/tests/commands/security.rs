use quirelog_testkit::Role;
use tokio::process::Command;

use crate::cli::{Cli, start_cluster};
use crate::values::encode_as_on_windows;

const AWS_SECRET: &str = "secret-of-the-bucket";
const TLS_ARGUMENTS: [&str; 3] = ["--tls-ca=tls/ca.crt", "--tls-cert=tls/node.crt", "--tls-key=tls/node.key"];

#[tokio::test(flavor = "multi_thread")]
async fn the_created_certificates_and_tokens_secure_a_cluster() {
    let (mut cluster, cli) = start_cluster(1).await;
    cli.expect_text(&["certificates", "--dir=tls", "spare"]);
    cli.expect_text(&["certificates", "--dir=tls", "node=localhost,127.0.0.1"]);
    cli.expect_error(&["certificates", "--dir=tls", "node"], "node.key");
    cli.expect_error(&["certificates", "--dir=absent", "--renew", "node"], "ca.key");
    cli.expect_text(&["certificates", "--dir=tls", "--renew", "--lifetime=30days", "node=localhost,127.0.0.1"]);
    let create_token =
        |arguments: &[&str]| cli.expect_text(&[&["token", "create", "--tokens=tokens.toml"], arguments].concat());
    let admin_token = create_token(&["--name=ops", "--scope=admin"]);
    let read_token = create_token(&["--name=report", "--scope=read", "--prefix=acme/"]);
    let write_token = create_token(&["--name=deploy", "--scope=write", "--prefix=acme/"]);
    std::fs::write(cluster.directory().join("1_create.sql"), "CREATE TABLE a (b)").unwrap();
    std::fs::write(cluster.directory().join("ops.token"), format!("{admin_token}\r\n")).unwrap();

    let nodes: Vec<_> = cluster.nodes().iter().filter(|node| node.role != Role::S3).cloned().collect();
    nodes.iter().for_each(|node| cluster.kill_node(&node.name).unwrap());
    let spawn_node = |node: &quirelog_testkit::Node| {
        let mut command = Command::new(&node.command[0]);
        command
            .args(
                node.command[1..]
                    .iter()
                    .map(|argument| argument.replace("http-listen=127.0.0.1", "http-listen=0.0.0.0")),
            )
            .args(TLS_ARGUMENTS)
            .envs([("QUIRELOG_TOKENS", "tokens.toml"), ("QUIRELOG_LOG", "debug")])
            .envs([("AWS_ACCESS_KEY_ID", "test"), ("AWS_SECRET_ACCESS_KEY", AWS_SECRET)]);
        let log_file = std::fs::File::create(&node.log_file).unwrap();
        command.current_dir(cluster.directory()).stderr(log_file).kill_on_drop(true).spawn().unwrap()
    };
    let _processes: Vec<_> = nodes.iter().map(spawn_node).collect();

    for node in cluster.list_nodes(Role::Server) {
        let cli = cli
            .with_variable("QUIRELOG_URL", &node.url.replace("http:", "https:"))
            .with_variable("QUIRELOG_CA_FILE", "tls/ca.crt");
        cli.expect_text(&[
            "sql",
            "acme/books",
            "CREATE TABLE IF NOT EXISTS item AS SELECT 7 AS value",
            "--token-file=ops.token",
        ]);
        cli.expect_error(&["session", "list"], "unauthenticated");
        let reader = cli.with_variable("QUIRELOG_TOKEN", &read_token);
        assert_eq!(reader.expect_text(&["sql", "acme/books", "SELECT value FROM item"]), "value\n7");
        reader.expect_error(&["sql", "acme/books", "DELETE FROM item"], "needs the scope write");
        reader.expect_error(&["sql", "other", "SELECT 1"], "prefix \"acme/\"");
        let writer = cli.with_variable("QUIRELOG_TOKEN", &write_token);
        reader.expect_error(&["migrations", "apply", ".", "--prefix=acme/eu/"], "needs the scope write");
        writer.expect_error(&["migrations", "apply", "."], "prefix \"acme/\"");
        writer.expect_text(&["migrations", "apply", ".", "--prefix=acme/eu/"]);
        writer.expect_error(&["migrations", "remove", "acme/eu/"], "needs the scope admin");
        cli.expect_text(&["migrations", "apply", ".", "--prefix=other", "--token-file=ops.token"]);
        let listing = reader.expect_text(&["migrations", "list"]);
        assert!(listing.contains("acme/eu/") && !listing.contains("other"), "{listing}");
        assert!(!reader.expect_text(&["sql", "--help"]).contains(&read_token));
    }
    let ca = reqwest::Certificate::from_pem(&std::fs::read(cluster.directory().join("tls/ca.crt")).unwrap()).unwrap();
    let http = reqwest::Client::builder().no_proxy().tls_certs_only([ca]).build().unwrap();
    for node in &nodes {
        let metrics_url = format!("{}/metrics", node.url);
        http.get(&metrics_url).send().await.unwrap_err();
        let response = http.get(metrics_url.replace("http:", "https:")).bearer_auth(&admin_token).send().await.unwrap();
        assert!(response.text().await.unwrap().contains("\nquirelog_certificate_expiry_timestamp_seconds "));
        let log = std::fs::read_to_string(&node.log_file).unwrap();
        let key = std::fs::read_to_string(cluster.directory().join("tls/node.key")).unwrap();
        let secrets = [&admin_token, &read_token, AWS_SECRET, key.lines().nth(2).unwrap()];
        assert!(!log.is_empty() && secrets.iter().all(|secret| !log.contains(secret)));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn tokens_and_certificates_are_read_as_windows_saves_them() {
    let (mut cluster, cli) = start_cluster(1).await;
    let directory = cluster.directory().to_owned();
    cli.expect_text(&["certificates", "--dir=tls", "node=localhost,127.0.0.1"]);
    let token = cli.expect_text(&["token", "create", "--tokens=tokens.toml", "--name=ops", "--scope=admin"]);
    std::fs::write(directory.join("ops.token"), token + "\n").unwrap();
    let files = ["ops.token", "tokens.toml", "tls/ca.crt", "tls/ca.key", "tls/node.crt", "tls/node.key"]
        .map(|name| (directory.join(name), std::fs::read_to_string(directory.join(name)).unwrap()));
    let nodes: Vec<_> = cluster.nodes().iter().filter(|node| node.role != Role::S3).cloned().collect();
    let url = cluster.list_nodes(Role::Server)[0].url.replace("http:", "https:");
    let cli = cli.with_variable("QUIRELOG_URL", &url).with_variable("QUIRELOG_CA_FILE", "tls/ca.crt");
    for encoding_index in 0..2 {
        for (path, text) in &files {
            std::fs::write(path, &encode_as_on_windows(text)[encoding_index]).unwrap();
        }
        cli.expect_text(&["certificates", "--dir=tls", &format!("spare-{encoding_index}")]);
        for mut node in nodes.clone() {
            let name = node.name.clone();
            node.command.extend(TLS_ARGUMENTS.map(|flag| flag.replace('=', &format!("={}/", directory.display()))));
            if node.role == Role::Server {
                node.command.push(format!("--tokens={}/tokens.toml", directory.display()));
            }
            cluster.kill_node(&name).unwrap();
            cluster.define_node(node);
            cluster.start_node(&name).unwrap();
        }
        cli.expect_text(&["session", "list", "--token-file=ops.token"]);
    }
}

#[test]
fn a_serving_process_refuses_another_address_without_tls_and_tokens() {
    let directory = tempfile::tempdir().unwrap();
    let cli = Cli::new(directory.path());
    cli.expect_text(&["certificates", "--dir=tls", "node"]);
    cli.expect_text(&["token", "create", "--tokens=tokens.toml", "--name=ops", "--scope=read"]);
    let store = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let serve = ["serve", "--listen=0.0.0.0:0", &format!("--stores={}", store.local_addr().unwrap())];
    cli.expect_error(&serve, "is not loopback");
    cli.expect_error(&[&serve[..], &TLS_ARGUMENTS].concat(), "--tokens are required");
    cli.expect_error(&[&serve[..], &["--tokens=tokens.toml"]].concat(), "--tokens requires --tls-ca");
}

#[test]
fn a_serving_process_with_credentials_has_no_default_bucket() {
    let directory = tempfile::tempdir().unwrap();
    let cli = Cli::new(directory.path()).with_variable("AWS_ACCESS_KEY_ID", "test");
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let (stores, endpoint) = (format!("--stores={address}"), format!("--bulk-endpoint=http://{address}"));
    cli.expect_error(&["serve", "--listen=127.0.0.1:0", &stores, &endpoint], "--bulk-bucket is required");
}

#[test]
fn a_mistyped_variable_is_named() {
    let directory = tempfile::tempdir().unwrap();
    let cli = Cli::new(directory.path()).with_variable("QUIRELOG_TOKNES", "tokens.toml");
    let expected = "QUIRELOG_TOKNES is not a setting; did you mean QUIRELOG_TOKENS?";
    cli.expect_error(&["token", "create", "--name=ops", "--scope=read"], expected);
}

#[tokio::test(flavor = "multi_thread")]
async fn worker_token_stores_its_workflows_and_targets() {
    let (cluster, cli) = start_cluster(1).await;
    let create = ["token", "create", "--tokens=tokens.toml", "--name=billing", "--workflows=post,report_*"];
    cli.expect_error(&[&create[..], &["--scope=read"]].concat(), "need the scope write");
    cli.expect_text(&[&create[..], &["--scope=write", "--target-prefixes=bank/"]].concat());
    let text = std::fs::read_to_string(cluster.directory().join("tokens.toml")).unwrap();
    assert!(text.ends_with("workflows = [\"post\", \"report_*\"]\ntarget_prefixes = [\"bank/\"]\n"), "{text}");
    assert_eq!(cli.expect_json(&["worker", "list"]), serde_json::json!({"workers": [], "unavailable_servers": []}));
}
