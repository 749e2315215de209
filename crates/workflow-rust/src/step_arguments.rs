//! The steps whose functions capture nothing. All that such a function gets from the workflow is hashed and copied, so a replay
//! with other values pauses, and no change reaches the workflow. See journal/closures-and-replay.md.

use quirelog_workflow::Defect;
use quirelog_workflow_protocol::{ArgumentHash, Request};
use rusqlite::Connection;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::null_markers::decode_with_markers;
use crate::values::{encode_result, hash_json};
use crate::{Attempt, Context, Result, RetryPolicy};

impl Context {
    /// Like [`Context::transact`], but `function` cannot capture a variable. It gets a copy of `arguments`, and a replay with
    /// other `arguments` pauses the workflow. The order of a sequence counts, so pass a `BTreeSet` in place of a `HashSet`.
    pub async fn transact_with_arguments<A, T>(
        &self,
        name: &str,
        arguments: A,
        function: fn(&Connection, A) -> Result<T>,
    ) -> Result<T>
    where
        A: Serialize + DeserializeOwned,
        T: Serialize + DeserializeOwned,
    {
        let (json, hash) = self.unwrap_or_pause(encode_arguments(name, arguments)).await?;
        let step = self.start_hashed_step(name, Request::Transact, Some(hash));
        step.wait_for_transaction(|connection| encode_result(function(connection, decode_arguments(&json)?))).await
    }

    /// Like [`Context::run_with_policy`], with the `arguments` and the `function` of [`Context::transact_with_arguments`].
    pub async fn run_with_arguments<A, T, F>(
        &self,
        name: &str,
        policy: RetryPolicy,
        arguments: A,
        function: fn(Attempt, A) -> F,
    ) -> Result<T>
    where
        A: Serialize + DeserializeOwned,
        T: Serialize + DeserializeOwned,
        F: Future<Output = Result<T>>,
    {
        let (json, hash) = self.unwrap_or_pause(encode_arguments(name, arguments)).await?;
        let body = |attempt| {
            let call = decode_arguments(&json).map(|arguments| function(attempt, arguments));
            async { call.map_err(|Defect(reason)| crate::Error::terminal(reason))?.await }
        };
        self.run_hashed_step(name, policy, Some(hash), body).await
    }
}

fn encode_arguments<A: Serialize + DeserializeOwned>(
    name: &str,
    arguments: A,
) -> Result<Result<(String, ArgumentHash)>, Defect> {
    let outcome = encode_result(Ok(arguments))
        .map_err(|Defect(reason)| Defect(format!("the arguments of step {name:?} cannot be copied: {reason}")))?;
    Ok(outcome.map(|json| {
        let hash = ArgumentHash { values: hash_json(&json, true) as u32, names: 0 };
        (json, hash)
    }))
}

fn decode_arguments<A: DeserializeOwned>(json: &str) -> Result<A, Defect> {
    let result = decode_with_markers(json).map_or_else(|| serde_json::from_str(json), Ok);
    result.map_err(|error| Defect(format!("the arguments cannot be copied: {error}")))
}
