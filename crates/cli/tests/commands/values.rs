//! Numbers, keys and text files pass through the command line and the Rust client unchanged.

use quirelog_client::{Error, Statement, Workflow};

use crate::cli::{Cli, start_cluster};

/// Neither number survives a conversion to a 64-bit float or integer.
const EXACT_JSON: &str = "[123456789012345.678,340282366920938463463374607431768211455]";

/// The encodings in which Windows editors and PowerShell save text: UTF-8 and UTF-16 with a byte order mark, and CRLF.
pub fn encode_as_on_windows(text: &str) -> [Vec<u8>; 2] {
    let text = format!("\u{feff}{}", text.replace('\n', "\r\n"));
    [text.encode_utf16().flat_map(u16::to_le_bytes).collect(), text.into_bytes()]
}

#[tokio::test(flavor = "multi_thread")]
async fn workflow_commands_send_and_print_numbers_exactly() {
    let (cluster, cli) = start_cluster(1).await;
    let script = r#"{"steps": [{"signal": "amount"}, {"signal": "amount"}, {"signal": "amount"}]}"#;
    cli.expect_text(&["workflow", "start", "books", "pay", "sql_script", script]);
    cli.expect_text(&["workflow", "signal", "books", "pay", "amount", EXACT_JSON]);
    for contents in encode_as_on_windows(&format!("{EXACT_JSON}\n")) {
        std::fs::write(cluster.directory().join("amount.json"), contents).unwrap();
        cli.expect_text(&["workflow", "signal", "books", "pay", "amount", "@amount.json"]);
    }
    assert_eq!(cli.expect_json(&["workflow", "status", "books", "pay", "--wait=1m"])["status"], "completed");
    for format_arguments in [&[][..], &["--json"]] {
        let journal = cli.expect_text(&[&["workflow", "journal", "books", "pay"], format_arguments].concat());
        assert_eq!(journal.matches(EXACT_JSON).count(), 3, "{journal}");
    }
    let reply = format!(r#"{{"id": "pay", "name": "pay", "status": "completed", "output": {EXACT_JSON}}}"#);
    assert_eq!(serde_json::from_str::<Workflow>(&reply).unwrap().output_json, EXACT_JSON);
    let script = r#"{"steps": [{"statements": [{"sql": "SELECT ?", "params": [100000000000000000001]}]}]}"#;
    cli.expect_error(&["workflow", "start", "books", "large", "sql_script", script], "does not fit in 64 bits");
}

#[tokio::test(flavor = "multi_thread")]
async fn client_refuses_a_real_that_json_cannot_represent() {
    let (cluster, _) = start_cluster(1).await;
    let session = cluster.client.session("books");
    let select = || Statement::new("SELECT ?");
    for statement in [select().bind(f64::INFINITY), select().bind(Some(f64::NAN)), select().bind(f32::NEG_INFINITY)] {
        let result = session.transact(&[statement]).await;
        assert!(matches!(&result, Err(Error::InvalidArgument(text)) if text.contains("not finite")), "{result:?}");
    }
    let reply = session.transact(&[select().bind(None::<f64>), select().bind(f64::MAX)]).await.unwrap();
    assert_eq!((reply.results[0].rows[0][0].is_null(), reply.results[1].rows[0][0].as_f64()), (true, Some(f64::MAX)));
}

#[tokio::test(flavor = "multi_thread")]
async fn client_and_command_agree_on_a_key_beyond_ascii() {
    let (cluster, cli) = start_cluster(1).await;
    let sql = "CREATE TABLE item(value)";
    let reply = cluster.client.session("books").transact_with_key("blåbær", &[Statement::new(sql)]).await.unwrap();
    for key in ["blåbær", "blåbær ", "\"blåbær\""] {
        assert_eq!(cli.expect_json(&["sql", "books", sql, "--key", key])["lsn"], reply.lsn, "{key:?}");
    }
}

#[test]
fn configuration_file_is_read_as_windows_saves_it() {
    let directory = tempfile::tempdir().unwrap();
    for (index, contents) in encode_as_on_windows("scope = 'read'\nprefix = 'blå/'\n").into_iter().enumerate() {
        std::fs::write(directory.path().join("settings.toml"), contents).unwrap();
        let token_file = format!("tokens-{index}.toml");
        let arguments = ["token", "create", "--config=settings.toml", "--name=ops", "--tokens", &token_file];
        Cli::new(directory.path()).expect_text(&arguments);
        assert!(std::fs::read_to_string(directory.path().join(token_file)).unwrap().contains("prefix = \"blå/\"\n"));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn serving_process_with_an_http_bulk_endpoint_needs_no_certificate_store() {
    let empty_directory = tempfile::tempdir().unwrap();
    let path = empty_directory.path().display();
    let variables = [format!("SSL_CERT_DIR={path}"), format!("SSL_CERT_FILE={path}/absent.crt")];
    let cluster = quirelog_testkit::TestCluster::start(|options| {
        (options.servers, options.stores) = (1, Some(1));
        options.wrapper.extend(variables);
    });
    let cluster = cluster.await.unwrap();
    cluster.client.session("books").transact(&[Statement::new("CREATE TABLE item(value)")]).await.unwrap();
}
