//! A release that takes card payments: recorded values, concurrent external calls, a timeout and a terminal error.

use std::process::ExitCode;
use std::time::Duration;

use ledger::books::post_entry;
use quirelog::workflow::{Attempt, RetryPolicy, Winner, join, race};
use quirelog::{App, Context, Error, Result};

const GATEWAY_POLICY: RetryPolicy = RetryPolicy {
    max_attempts: 10,
    initial_backoff: Duration::from_millis(10),
    max_backoff: Duration::from_secs(1),
    attempt_timeout: Duration::from_millis(200),
};
const AUTHORIZATION_TERM: Duration = Duration::from_secs(7 * 86_400);

/// A stand-in for a card gateway that never answers a first attempt.
async fn authorize_card(attempt: Attempt, amount_cents: i64) -> Result<()> {
    match (attempt.number(), amount_cents) {
        (1, _) => std::future::pending().await,
        (_, ..=0) => Err(Error::terminal("there is nothing to charge")),
        _ => Ok(()),
    }
}

/// Returns the description of the entry, which is posted at the authorization and reversed unless it is captured.
async fn take_card_payment(context: Context, amount_cents: i64) -> Result<String> {
    let authorization =
        context.run_with_policy("authorize", GATEWAY_POLICY, |attempt| authorize_card(attempt, amount_cents));
    let (authorization, reference) = join(authorization, context.random_uuid()).await;
    authorization?;
    let description = format!("card payment {reference} at {}", context.now().await);
    context.transact("post", |db| post_entry(db, &description, "cash", "revenue", amount_cents)).await?;
    if let Winner::First(Ok(())) =
        race(context.wait_for_signal("capture"), context.sleep("term", AUTHORIZATION_TERM)).await
    {
        return Ok(description);
    }
    context.transact("reverse", |db| post_entry(db, &description, "revenue", "cash", amount_cents)).await?;
    Err(Error::new("the payment was not captured"))
}

fn main() -> ExitCode {
    App::new().workflow("take_card_payment", take_card_payment).serve()
}
