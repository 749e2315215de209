//! `quirelog test-server`, as an SDK's test engine uses it.

use std::process::Stdio;

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Command;

#[tokio::test]
async fn test_server_skips_time_survives_crashes_and_ends_with_its_input() -> Result<()> {
    let mut command = Command::new(env!("CARGO_BIN_EXE_quirelog"));
    let mut server = command.arg("test-server").stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
    let line = BufReader::new(server.stdout.take().context("no stdout")?).lines().next_line().await?;
    let urls: Value = serde_json::from_str(&line.context("no line")?)?;
    let get_url = |name: &str| urls[name].as_str().unwrap_or_default().to_owned();
    let http = reqwest::Client::builder().no_proxy().pool_max_idle_per_host(0).build()?;
    let send_request = async |request: reqwest::RequestBuilder, body: Value| -> Result<Value> {
        let response = request.header("content-type", "application/json").body(body.to_string()).send().await?;
        let (status, text) = (response.status(), response.text().await?);
        ensure!(status.is_success(), "{status}: {text}");
        Ok(serde_json::from_str(&text)?)
    };
    let control = async |body| send_request(http.post(get_url("control_url")), body).await;
    let session_url = format!("{}/v1/sessions/acme", get_url("url"));

    let steps =
        json!([{"sleep_ms": 86_400_000}, {"statements": [{"sql": "CREATE TABLE close AS SELECT date('now') AS day"}]}]);
    let workflow = json!({"name": "sql_script", "input": {"steps": steps}});
    send_request(http.put(format!("{session_url}/workflows/close")), workflow).await?;
    control(json!({"type": "run_until_idle"})).await?;
    control(json!({"type": "set_crash_plan", "plan": "at_every_commit"})).await?;
    let state = control(json!({"type": "advance_clock", "duration_ms": 86_400_000})).await?;
    assert_eq!(state["now"], "2030-01-02T00:00:00Z");
    assert!(state["crash_count"].as_u64() >= Some(2), "{state}");

    let query = json!({"statements": [{"sql": "SELECT day FROM close"}]});
    let reply = send_request(http.post(format!("{session_url}/query")), query).await?;
    assert_eq!(reply["results"][0]["rows"], json!([["2030-01-02"]]));

    drop(server.stdin.take());
    assert!(server.wait().await?.success());
    Ok(())
}
