//! Commands that visit many sessions, against a mock of a cluster that is partly unreachable.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::sync::atomic::{AtomicU64, Ordering};

use quirelog_format::skip_to_next_generation;
use serde_json::{Value, json};

use crate::cli::Cli;

/// `build_reply` maps a request line to a status and a body.
fn start_server(build_reply: fn(&str) -> (u16, Value)) -> Cli {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        for stream in listener.incoming().flatten() {
            let lines = BufReader::new(&stream).lines().map_while(Result::ok).take_while(|line| !line.is_empty());
            let (status, body) = build_reply(lines.collect::<Vec<_>>().first().map_or("", String::as_str));
            let _ = write!(&stream, "HTTP/1.1 {status} Status\r\nConnection: close\r\n\r\n{body}");
        }
    });
    Cli::new(&std::env::temp_dir()).with_variable("QUIRELOG_URL", &url)
}

#[test]
fn a_search_and_a_bulk_action_continue_after_an_unreadable_session() {
    let cli = start_server(|request| {
        let build_page = |session, next_cursor: Option<&str>| {
            let workflow = json!({"session": session, "id": "w", "name": "close", "status": "failed"});
            (200, json!({"workflows": [workflow], "next_cursor": next_cursor}))
        };
        let detail = r#"session "b": a page is damaged"#;
        match request {
            _ if request.contains("cursor=b") => {
                (500, json!({"code": "corrupt_data", "detail": detail, "retryable": false, "next_cursor": "c"}))
            }
            _ if request.contains("cursor=c") => build_page("c", None),
            _ => build_page("a", Some("b")),
        }
    });
    let run_command = |arguments: &[&str]| {
        let output = cli.run(arguments);
        assert_eq!(output.status.code(), Some(1));
        (serde_json::from_slice::<Value>(&output.stdout).unwrap(), String::from_utf8(output.stderr).unwrap())
    };
    let (report, _) = run_command(&["workflow", "retry-all", "--json"]);
    assert!(report["accepted_count"] == 2 && report["errors"][0].to_string().contains("damaged"), "{report}");
    let (workflows, message) = run_command(&["workflow", "search", "--json"]);
    assert!(workflows[1]["session"] == "c" && message.contains("damaged"), "{workflows} {message}");
}

#[test]
fn a_migration_is_refused_while_a_serving_process_does_not_report_its_version() {
    let cli = start_server(|_| {
        let nodes = [("server-0", Some(2)), ("server-1", None)]
            .map(|(name, version)| json!({"name": name, "role": "server", "schema_version": version}));
        (200, json!({"nodes": nodes, "sessions": [], "next_cursor": null}))
    });
    cli.expect_error(&["session", "migrate-all"], "server-1");
}

#[test]
fn a_progress_file_skips_no_session_after_a_forced_recovery() {
    static MAP_VERSION: AtomicU64 = AtomicU64::new(1);
    let cli = start_server(|request| match request {
        _ if request.contains("/v1/cluster") => {
            let (nodes, map_version) =
                ([json!({"role": "server", "schema_version": 1})], MAP_VERSION.load(Ordering::Relaxed));
            (200, json!({"cluster_id": "07", "map_version": map_version, "nodes": nodes}))
        }
        _ if request.contains("/migrate") => (200, json!({"schema_version": 1, "lsn": 2, "epoch": 3})),
        _ if request.contains("prefix=") => {
            (200, json!({"sessions": [{"id": "a", "uid": "01", "lsn": 2, "epoch": 3}], "next_cursor": null}))
        }
        _ => (404, json!({"code": "not_found", "detail": "no such route", "retryable": false})),
    });
    let directory = tempfile::tempdir().unwrap();
    let progress_path = directory.path().join("progress");
    let recovered_version = skip_to_next_generation(2);
    for (map_version, expected_count) in [(1, 1), (2, 0), (recovered_version, 1), (recovered_version + 1, 0)] {
        MAP_VERSION.store(map_version, Ordering::Relaxed);
        let output = cli.run(&["session", "migrate-all", "--json", "--progress-file", progress_path.to_str().unwrap()]);
        assert!(output.status.success(), "{output:?}");
        let report: Value = serde_json::from_slice(&output.stdout).unwrap();
        assert_eq!(report["migrated_count"], expected_count, "map_version is {map_version}");
    }
}

#[test]
fn a_command_for_all_sessions_omits_one_only_if_it_is_no_longer_listed() {
    let cli = start_server(|request| {
        let build_page = |ids: &[&str]| {
            let sessions: Vec<_> = ids.iter().map(|id| json!({"id": id, "uid": format!("uid-{id}")})).collect();
            (200, json!({"sessions": sessions, "next_cursor": null}))
        };
        match request {
            _ if request.contains("/v1/cluster") => (200, json!({"nodes": [{"role": "server", "schema_version": 1}]})),
            _ if request.contains("prefix=&") => build_page(&["deleted", "deleted/live"]),
            _ if request.contains("prefix=deleted") => build_page(&["deleted/live"]),
            _ => (404, json!({"code": "not_found", "detail": "no such route", "retryable": false})),
        }
    });
    cli.expect_error(&["session", "query-all", "SELECT 1"], "session deleted/live: not_found");
    cli.expect_error(&["session", "query-all", "SELECT 1"], "failed on 1 sessions");
    cli.expect_error(&["session", "migrate-all"], "1 sessions were not migrated");
}
