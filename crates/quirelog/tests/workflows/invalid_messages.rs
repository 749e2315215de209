//! Messages that are refused before they are recorded.

use anyhow::Result;
use quirelog::testing::TestEngine;
use quirelog::{App, Context};

use crate::fixtures::*;

/// The target, the workflow's name, the size of the input in bytes, and a part of the expected error.
const INVALID_MESSAGES: [(&str, &str, usize, &str); 4] = [
    ("", "credit", 0, "session id"),
    (SESSION, "", 0, "workflow name"),
    (SESSION, "credit", 1 << 20, "over the limit"),
    (SESSION, "credit", 16 << 20, "over the limit"),
];

/// Returns `is_not_run()` and the text of each error.
async fn send_invalid_messages(context: Context, index: usize) -> quirelog::Result<[(bool, String); 3]> {
    let (target, name, size_bytes, _) = INVALID_MESSAGES[index];
    let (input, deadline) = ("x".repeat(size_bytes), context.now().await + DAY);
    let errors = [
        context.send(target, name, &input).await.unwrap_err(),
        context.call::<()>(target, name, &input).await.unwrap_err(),
        context.call_with_deadline::<()>(target, name, &input, deadline).await.unwrap_err(),
    ];
    Ok(errors.map(|error| (error.is_not_run(), error.to_string())))
}

async fn assert_errors(expects_not_run: bool) -> Result<()> {
    for (index, (.., expected_text)) in INVALID_MESSAGES.into_iter().enumerate() {
        let mut engine = TestEngine::start(App::new().workflow("main", send_invalid_messages)).await?;
        engine.start_workflow(SESSION, ID, "main", &index).await?;
        for (is_not_run, text) in engine.get_output::<[(bool, String); 3]>(SESSION, ID).await? {
            assert_eq!((is_not_run, text.contains("was not run")), (expects_not_run, expects_not_run), "{text}");
            assert!(text.contains(expected_text), "{text}");
        }
    }
    Ok(())
}

#[tokio::test]
async fn invalid_message_is_not_run() -> Result<()> {
    assert_errors(true).await
}

/// The journal does not have the error, so another kind or text could change the steps of a replay.
#[tokio::test]
async fn invalid_message_keeps_its_error_in_journal_version_1() -> Result<()> {
    start_version_1_runs();
    assert_errors(false).await
}
