//! A step as the pipeline that `batch` of `@libsql/client` sends.

use anyhow::ensure;
use quirelog_client::Statement;
use serde_json::{Value, json};

/// Each parameter of `statements` must be an integer.
pub fn encode_batch(statements: &[Statement]) -> String {
    let mut steps = vec![r#"{"stmt":{"sql":"BEGIN IMMEDIATE"}}"#.to_owned()];
    for (index, statement) in statements.iter().chain([&Statement::new("COMMIT")]).enumerate() {
        let arguments = statement.params.iter().map(|value| format!(r#"{{"type":"integer","value":"{value}"}}"#));
        let (sql, arguments) = (json!(statement.sql), Vec::from_iter(arguments).join(","));
        steps.push(format!(
            r#"{{"condition":{{"type":"ok","step":{index}}},"stmt":{{"sql":{sql},"args":[{arguments}]}}}}"#
        ));
    }
    let commit_index = steps.len() - 1;
    steps.push(format!(
        r#"{{"condition":{{"type":"not","cond":{{"type":"ok","step":{commit_index}}}}},"stmt":{{"sql":"ROLLBACK"}}}}"#
    ));
    format!(r#"{{"requests":[{{"type":"batch","batch":{{"steps":[{}]}}}},{{"type":"close"}}]}}"#, steps.join(","))
}

/// Fails unless the batch has committed, and its statements have changed `expected_changes` rows.
pub fn check_reply(body: &[u8], expected_changes: &[u64]) -> anyhow::Result<()> {
    let reply: Value = serde_json::from_slice(body)?;
    let results = &reply["results"][0]["response"]["result"]["step_results"];
    let has_changes = (1..).zip(expected_changes).all(|(index, count)| results[index]["affected_row_count"] == *count);
    ensure!(has_changes && results[expected_changes.len() + 1].is_object(), "unexpected reply {reply}");
    Ok(())
}
