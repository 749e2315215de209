//! Interactive transactions: the requests of one run of a function, and the decision to run it again.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quirelog_api::transaction::{
    InteractiveReply, TransactionCommit, TransactionEnd, WorkflowActions, WorkflowSignal, WorkflowStart,
};
use quirelog_random::Backoff;
use reqwest::Method;
use serde::Serialize;
use serde::de::{DeserializeOwned, IgnoredAny};
use serde_json::Value;
use serde_json::value::{RawValue, to_raw_value};

use crate::parameter::{BodyFields, StatementsBody};
use crate::{Error, Outcome, Problem, Request, Session, Statement, StatementResult};

const RERUN_BACKOFF: Backoff = Backoff::new(Duration::from_millis(10), Duration::from_secs(1));
/// Deferred statements are split into requests of about this size, far below the server's limits.
const MAX_DEFERRED_BYTES: usize = 1 << 20;
const STATEMENT_OVERHEAD_BYTES: usize = 32;

/// One run of the function of [`Session::run_transaction`]. Clones share it, and their statements run one at a time.
#[derive(Clone)]
pub struct Transaction(Arc<Shared>);

struct Shared {
    session: Session,
    settings: RunSettings,
    /// Held during a request.
    turn: tokio::sync::Mutex<()>,
    state: Mutex<State>,
}

#[derive(Clone)]
struct RunSettings {
    is_read_only: bool,
    idempotency_key: Option<String>,
    conflict_count: u32,
    first_run_at: Instant,
}

impl RunSettings {
    fn new(is_read_only: bool, idempotency_key: Option<String>) -> Self {
        Self { is_read_only, idempotency_key, conflict_count: 0, first_run_at: Instant::now() }
    }
}

#[derive(Default)]
struct State {
    /// `Some` while the server may have the transaction.
    transaction_id: Option<String>,
    request_index: u64,
    deferred_statements: Vec<Statement>,
    workflows: WorkflowActions,
    /// Why no further request may be sent.
    failure: Option<Problem>,
    commit: Option<TransactionCommit>,
}

/// The fields of `InteractiveRequest` other than its statements and workflows.
#[derive(Default, Serialize)]
pub(crate) struct InteractiveFields {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub transaction_id: Option<String>,
    request_index: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    conflict_count: Option<u32>,
    deferred_count: usize,
    #[serde(skip_serializing_if = "Option::is_none")]
    end: Option<TransactionEnd>,
    #[serde(skip_serializing_if = "Option::is_none")]
    output: Option<String>,
    #[serde(skip)]
    pub first_run_at: Option<Instant>,
}

impl Session {
    /// Runs `function` in a serializable transaction, and commits that as one step if `function` returns `Ok`.
    ///
    /// After a conflict or a failover `function` runs again, so it must have no effect outside the transaction.
    ///
    /// ```no_run
    /// # use quirelog_client::{Error, Session, Statement};
    /// # async fn withdraw(ledger: &Session) -> Result<bool, Error> {
    /// ledger
    ///     .run_transaction(|transaction| async move {
    ///         let balance = transaction.query_value(Statement::new("SELECT cents FROM account")).await?;
    ///         let is_covered = balance.as_i64() >= Some(100);
    ///         if is_covered {
    ///             transaction.defer_statement(Statement::new("UPDATE account SET cents = cents - 100"));
    ///         }
    ///         Ok(is_covered)
    ///     })
    ///     .await
    /// # }
    /// ```
    pub async fn run_transaction<T, E: From<Error>, F: Future<Output = Result<T, E>>>(
        &self,
        function: impl FnMut(Transaction) -> F,
    ) -> Result<T, E> {
        self.run_without_key(false, function).await
    }

    /// As `run_transaction`, on one committed state. It takes no lock and never conflicts, but runs again after a failover.
    pub async fn run_read_only_transaction<T, E: From<Error>, F: Future<Output = Result<T, E>>>(
        &self,
        function: impl FnMut(Transaction) -> F,
    ) -> Result<T, E> {
        self.run_without_key(true, function).await
    }

    /// As `run_transaction`, but it commits at most once per `idempotency_key`. Every call returns the result of the function
    /// that committed, as it was stored in JSON.
    pub async fn run_transaction_with_key<
        T: Serialize + DeserializeOwned,
        E: From<Error>,
        F: Future<Output = Result<T, E>>,
    >(
        &self,
        idempotency_key: &str,
        function: impl FnMut(Transaction) -> F,
    ) -> Result<T, E> {
        let settings = RunSettings::new(false, Some(idempotency_key.into()));
        let encode_output = |value: &T| {
            let refuse = |error| Error::InvalidArgument(format!("the function's result is not JSON: {error}"));
            serde_json::to_string(value).map(Some).map_err(refuse)
        };
        let (_, commit) = self.run_until_committed(settings, function, encode_output).await?;
        serde_json::from_str(commit.output.as_deref().unwrap_or("null")).map_err(|error| {
            let detail =
                format!("key {idempotency_key:?} has committed, but its stored result has another type: {error}");
            Error::Problem(create_problem("idempotency_conflict", detail, Outcome::Unknown)).into()
        })
    }

    async fn run_without_key<T, E: From<Error>, F: Future<Output = Result<T, E>>>(
        &self,
        is_read_only: bool,
        function: impl FnMut(Transaction) -> F,
    ) -> Result<T, E> {
        let settings = RunSettings::new(is_read_only, None);
        self.run_until_committed(settings, function, |_| Ok(None)).await?.0
    }

    /// Returns the result of the function's last run too. It is an error only if an earlier call with the key has committed.
    async fn run_until_committed<T, E: From<Error>, F: Future<Output = Result<T, E>>>(
        &self,
        mut settings: RunSettings,
        mut function: impl FnMut(Transaction) -> F,
        encode_output: impl Fn(&T) -> Result<Option<String>, Error>,
    ) -> Result<(Result<T, E>, TransactionCommit), E> {
        let mut backoff = RERUN_BACKOFF;
        loop {
            let shared =
                Shared { session: self.clone(), settings: settings.clone(), turn: ().into(), state: Mutex::default() };
            let run = RunGuard(Transaction(Arc::new(shared)));
            let result = function(run.0.clone()).await;
            let output = result.as_ref().ok().map(&encode_output).transpose()?;
            let commit_error = match output {
                Some(output) => run.0.send_statements(Vec::new(), Some(output)).await.err(),
                None => None,
            };
            let (commit, failure) = {
                let state = run.0.0.state.lock();
                (state.commit.clone(), state.failure.clone())
            };
            if let Some(commit) = commit {
                return Ok((result, commit));
            }
            let Some(failure) = failure.filter(allows_rerun) else {
                return Err(result.err().or(commit_error.map(E::from)).expect("a commit without a reply has an error"));
            };
            if settings.first_run_at.elapsed() >= self.get_client().get_retry_timeout() {
                return Err(Error::Problem(failure).into());
            }
            drop((result, run));
            match failure.code.as_str() {
                "transaction_conflict" => settings.conflict_count += 1,
                _ => tokio::time::sleep(backoff.draw_delay()).await,
            }
        }
    }
}

impl Transaction {
    /// Runs the deferred statements, and then `statement`. After an error of SQLite the transaction can continue, unless SQLite
    /// has rolled it back.
    pub async fn execute(&self, statement: Statement) -> Result<StatementResult, Error> {
        let result = self.execute_batch(vec![statement]).await?.pop();
        result.ok_or_else(|| Error::create_unavailable("the reply has no result".into(), Outcome::NotCommitted))
    }

    /// As `execute`, in one round trip. It stops at the first error, and does not undo the statements before that.
    pub async fn execute_batch(&self, statements: Vec<Statement>) -> Result<Vec<StatementResult>, Error> {
        self.send_statements(statements, None).await
    }

    /// Returns the first column of the first row, or null if there is no row.
    pub async fn query_value(&self, statement: Statement) -> Result<Value, Error> {
        Ok(self.execute(statement).await?.rows.into_iter().flatten().next().unwrap_or_default())
    }

    /// Sends `statement` with the next request, which may be the commit. If it fails, the transaction rolls back.
    pub fn defer_statement(&self, statement: Statement) {
        self.0.state.lock().deferred_statements.push(statement);
    }

    /// Makes the commit start workflow `name`, as `Session::start_workflow` does.
    pub fn start_workflow(&self, workflow_id: &str, name: &str, input: Value) {
        let start = WorkflowStart { id: workflow_id.into(), name: name.into(), input: encode_value(&input) };
        self.0.state.lock().workflows.start.push(start);
    }

    /// Makes the commit send a signal, after its starts.
    pub fn signal_workflow(&self, workflow_id: &str, signal_name: &str, payload: Value) {
        let signal =
            WorkflowSignal { id: workflow_id.into(), name: signal_name.into(), payload: encode_value(&payload) };
        self.0.state.lock().workflows.signal.push(signal);
    }

    /// With `commit_output`, it also commits.
    async fn send_statements(
        &self,
        statements: Vec<Statement>,
        commit_output: Option<Option<String>>,
    ) -> Result<Vec<StatementResult>, Error> {
        StatementsBody::new(&statements, None)?;
        let _turn = self.0.turn.lock().await;
        let deferred_statements = std::mem::take(&mut self.0.state.lock().deferred_statements);
        let (mut chunk, mut size_bytes) = (Vec::new(), 0);
        for statement in deferred_statements {
            if size_bytes > MAX_DEFERRED_BYTES {
                self.send_request(&chunk, InteractiveFields { deferred_count: chunk.len(), ..Default::default() })
                    .await?;
                (chunk, size_bytes) = (Vec::new(), 0);
            }
            size_bytes += estimate_size_bytes(&statement);
            chunk.push(statement);
        }
        let end = commit_output.is_some().then_some(TransactionEnd::Commit);
        let fields = InteractiveFields {
            deferred_count: chunk.len(),
            end,
            output: commit_output.flatten(),
            ..Default::default()
        };
        chunk.extend(statements);
        self.send_request(&chunk, fields).await
    }

    async fn send_request(
        &self,
        statements: &[Statement],
        mut fields: InteractiveFields,
    ) -> Result<Vec<StatementResult>, Error> {
        let (settings, is_commit) = (&self.0.settings, fields.end.is_some());
        let workflows = {
            let mut state = self.0.state.lock();
            state.failure.clone().map_or(Ok(()), |failure| Err(Error::Problem(failure)))?;
            // It remains if this future is dropped, since the statements may or may not have run.
            state.failure = Some(create_ended_problem("one of its requests was cancelled"));
            (fields.transaction_id, fields.request_index) = (state.transaction_id.clone(), state.request_index);
            if is_commit { std::mem::take(&mut state.workflows) } else { WorkflowActions::default() }
        };
        let is_begin = fields.transaction_id.is_none();
        fields.conflict_count = is_begin.then_some(settings.conflict_count);
        fields.first_run_at = Some(settings.first_run_at);
        let call = async {
            let mut request = self.build_request()?;
            request.idempotency_key = settings.idempotency_key.clone().filter(|_| is_begin || is_commit);
            if is_begin && is_commit {
                // Its retry has no transaction's id that the server could recognize.
                request.idempotency_key.get_or_insert_with(|| uuid::Uuid::now_v7().to_string());
            }
            let workflows = (!workflows.is_empty()).then_some(&workflows);
            let fields = BodyFields { interactive: Some(&fields), workflows, ..BodyFields::default() };
            let body = StatementsBody::new(statements, Some(fields))?;
            self.0.session.get_client().call_with_statements::<InteractiveReply>(request, &body).await
        };
        let result = call.await;
        let mut state = self.0.state.lock();
        match result {
            Ok(mut reply) => {
                reply.error.iter_mut().for_each(|problem| exclude_deferred_statements(problem, fields.deferred_count));
                state.record_reply(reply, is_commit)
            }
            Err(mut error) => {
                if let Error::Problem(problem) = &mut error {
                    exclude_deferred_statements(problem, fields.deferred_count);
                }
                Err(state.record_error(error, is_commit))
            }
        }
    }

    fn build_request(&self) -> Result<Request, Error> {
        let path = if self.0.settings.is_read_only { "/query/interactive" } else { "/transactions/interactive" };
        self.0.session.build_request(Method::POST, path)
    }
}

impl State {
    fn record_reply(&mut self, reply: InteractiveReply, is_commit: bool) -> Result<Vec<StatementResult>, Error> {
        (self.transaction_id, self.commit) = (reply.transaction_id, reply.commit);
        self.request_index += 1;
        let error = match reply.error {
            Some(error) => error,
            None if self.commit.is_some() && is_commit => return Ok(reply.results),
            None if self.commit.is_some() => {
                create_ended_problem("a transaction with its idempotency key has committed")
            }
            None if self.transaction_id.is_some() && !is_commit => {
                self.failure = None;
                return Ok(reply.results);
            }
            None => create_problem("internal_error", "the reply shows no commit".into(), Outcome::Unknown),
        };
        self.failure = (self.transaction_id.is_none() || is_commit).then(|| error.clone());
        Err(Error::Problem(error))
    }

    fn record_error(&mut self, error: Error, is_commit: bool) -> Error {
        let is_final = matches!(&error, Error::Problem(problem) if allows_rerun(problem));
        let error = if is_final || !is_commit { error.with_outcome(Outcome::NotCommitted) } else { error };
        self.transaction_id.take_if(|_| is_final);
        self.failure = Some(match &error {
            Error::Problem(problem) => problem.clone(),
            error => create_ended_problem(&error.to_string()),
        });
        error
    }
}

/// Ends a run: later statements of a clone fail, and an open transaction is rolled back in the background.
struct RunGuard(Transaction);

impl Drop for RunGuard {
    fn drop(&mut self) {
        let mut state = self.0.0.state.lock();
        state.failure = Some(create_ended_problem("its function has returned"));
        let (Some(id), Ok(runtime)) = (state.transaction_id.take(), tokio::runtime::Handle::try_current()) else {
            return;
        };
        let end = Some(TransactionEnd::Rollback);
        let fields = InteractiveFields {
            transaction_id: Some(id),
            request_index: state.request_index,
            end,
            ..Default::default()
        };
        let (client, request) = (self.0.0.session.get_client().clone(), self.0.build_request());
        // If it fails, the server's timeout ends the transaction.
        runtime.spawn(async move {
            let body = StatementsBody::new(&[], Some(BodyFields { interactive: Some(&fields), ..Default::default() }))?;
            client.call_with_statements::<IgnoredAny>(request?, &body).await
        });
    }
}

/// Makes `statement_index` count from the caller's first statement. A deferred one has none.
fn exclude_deferred_statements(problem: &mut Problem, deferred_count: usize) {
    problem.statement_index = problem.statement_index.and_then(|index| index.checked_sub(deferred_count));
}

/// These errors also say that no earlier attempt of the request has committed.
fn allows_rerun(problem: &Problem) -> bool {
    matches!(problem.code.as_str(), "transaction_conflict" | "transaction_lost")
}

fn create_ended_problem(cause: &str) -> Problem {
    create_problem("invalid_request", format!("the transaction has ended: {cause}"), Outcome::NotCommitted)
}

fn create_problem(code: &str, detail: String, outcome: Outcome) -> Problem {
    Problem {
        status: 0,
        code: code.into(),
        detail,
        retryable: false,
        outcome: Some(outcome),
        statement_index: None,
        sqlite_code: None,
        next_cursor: None,
    }
}

fn encode_value(value: &Value) -> Option<Box<RawValue>> {
    Some(to_raw_value(value).expect("a `Value` serializes to JSON"))
}

fn estimate_size_bytes(statement: &Statement) -> usize {
    let get_text_bytes =
        |value: &Value| value.get("$base64").unwrap_or(value).as_str().map_or(size_of::<f64>(), str::len);
    STATEMENT_OVERHEAD_BYTES + statement.sql.len() + statement.params.iter().map(get_text_bytes).sum::<usize>()
}
