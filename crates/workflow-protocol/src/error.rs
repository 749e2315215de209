//! The error of a step or of a whole workflow. It is plain data, so that a replay sees what the first run saw.

use std::fmt;

use serde::{Deserialize, Serialize};

/// The result of a step or a workflow.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// The JSON text of a value, or the application's error. The core never parses the text, so every digit is kept.
pub type Outcome = Result<String>;

/// A failure of application code. Failures of the engine are retried and never take this form.
///
/// `?` converts any [`std::error::Error`], boxed or not, and `anyhow::Error`. The message includes the causes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Error {
    kind: ErrorKind,
    message: String,
    /// Set in the journal entry of a failed attempt that is followed by another.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[doc(hidden)]
    pub retry_at_ms: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum ErrorKind {
    Failure,
    Terminal,
    Cancelled,
    NotRun,
    OutcomeUnknown,
}

/// Longer messages are truncated, since each one is stored.
pub const MAX_ERROR_BYTES: usize = 16 << 10;

impl Error {
    /// A failure. Returned from a `run` attempt, it is retried under the step's policy.
    pub fn new(message: impl Into<String>) -> Self {
        Self::with_kind(ErrorKind::Failure, message.into())
    }

    /// A failure that ends a `run` step without further attempts.
    pub fn terminal(message: impl Into<String>) -> Self {
        Self::with_kind(ErrorKind::Terminal, message.into())
    }

    #[doc(hidden)]
    pub fn cancelled() -> Self {
        Self::with_kind(ErrorKind::Cancelled, "the workflow was cancelled".into())
    }

    /// For a caller, which must not take it for its own cancellation.
    #[doc(hidden)]
    pub fn callee_cancelled() -> Self {
        Self::new("the called workflow was cancelled")
    }

    /// Whether this error of a `call` says that the called workflow has the status `failed`.
    #[doc(hidden)]
    pub fn is_callee_failure(&self) -> bool {
        matches!(self.kind, ErrorKind::Failure | ErrorKind::Terminal) && *self != Self::callee_cancelled()
    }

    #[doc(hidden)]
    pub fn not_run(reason: impl fmt::Display) -> Self {
        Self::with_kind(ErrorKind::NotRun, format!("the call was not run, because {reason}"))
    }

    #[doc(hidden)]
    pub fn signal_refused(reason: impl fmt::Display) -> Self {
        Self::with_kind(ErrorKind::NotRun, format!("the signal was refused, because {reason}"))
    }

    /// For a call that is not sent.
    #[doc(hidden)]
    pub fn deadline_passed() -> Self {
        Self::not_run("its deadline had passed")
    }

    #[doc(hidden)]
    pub fn outcome_unknown(reason: impl fmt::Display) -> Self {
        Self::with_kind(ErrorKind::OutcomeUnknown, format!("the outcome of the call is unknown, because {reason}"))
    }

    /// For the error that replaces a result which is too large, although the work that returned it has taken effect.
    #[doc(hidden)]
    pub fn mark_outcome_unknown(self) -> Self {
        Self::with_kind(ErrorKind::OutcomeUnknown, self.message)
    }

    fn with_kind(kind: ErrorKind, mut message: String) -> Self {
        message.truncate(message.floor_char_boundary(MAX_ERROR_BYTES));
        Self { kind, message, retry_at_ms: None }
    }

    #[doc(hidden)]
    pub fn map_message(self, convert: impl FnOnce(String) -> String) -> Self {
        Self::with_kind(self.kind, convert(self.message))
    }

    /// Whether the error was created by [`Error::terminal`].
    pub fn is_terminal(&self) -> bool {
        self.kind == ErrorKind::Terminal
    }

    /// Whether the step was interrupted because this workflow was cancelled.
    pub fn is_cancelled(&self) -> bool {
        self.kind == ErrorKind::Cancelled
    }

    /// Whether a `call`, a `send` or a `send_signal` has had no effect and never will: the message was invalid, its target did
    /// not exist or refused it, or its deadline passed before the called workflow had an effect. It is safe to compensate.
    pub fn is_not_run(&self) -> bool {
        self.kind == ErrorKind::NotRun
    }

    /// Whether a `call` ended without the called workflow's own result, for example because its session was deleted or
    /// it was cancelled by force or at its deadline. That workflow may have taken any or all of its steps, so do not compensate. It also
    /// holds if the called workflow returned such an error, and if a `run` step succeeded with a result over 16 MiB.
    pub fn is_outcome_unknown(&self) -> bool {
        self.kind == ErrorKind::OutcomeUnknown
    }

    /// The text of the error.
    pub fn message(&self) -> &str {
        &self.message
    }
}

impl fmt::Display for Error {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.message)
    }
}

impl<'a, E: Into<Box<dyn std::error::Error + 'a>>> From<E> for Error {
    fn from(error: E) -> Self {
        let error = error.into();
        let mut message = error.to_string();
        let causes = std::iter::successors(error.source(), |cause| cause.source());
        // SQLite's result code adds nothing to its message, and many errors already print their cause.
        for cause in causes.filter(|cause| !cause.is::<rusqlite::ffi::Error>()).map(ToString::to_string) {
            if !message.contains(&cause) {
                message = format!("{message}: {cause}");
            }
        }
        Self::new(message)
    }
}
