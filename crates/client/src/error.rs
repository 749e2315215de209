//! Errors, and what each says about a write.

use std::time::Duration;

pub use quirelog_api::error::Outcome;

/// An `application/problem+json` reply. For a write, its `outcome` covers all of the client's attempts.
pub type Problem = quirelog_api::error::Problem<String>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{}: {}", .0.code, .0.detail)]
    Problem(Problem),
    /// No valid reply arrived.
    #[error("request failed with outcome {outcome:?}")]
    Transport { source: TransportError, outcome: Outcome },
    #[error("invalid argument: {0}")]
    InvalidArgument(String),
}

#[derive(Debug, thiserror::Error)]
pub enum TransportError {
    #[error(transparent)]
    Http(reqwest::Error),
    #[error("the stream to {url} ended before the reply: {cause}")]
    StreamEnded { url: String, cause: String },
    #[error("the stream to {url} brought no reply within {timeout:?}")]
    StreamTimeout { url: String, timeout: Duration },
    #[error("invalid reply on a stream: {0}")]
    InvalidReply(serde_json::Error),
}

impl TransportError {
    pub fn is_timeout(&self) -> bool {
        matches!(self, Self::StreamTimeout { .. }) || matches!(self, Self::Http(error) if error.is_timeout())
    }
}

impl Error {
    /// The server's error code, if the server replied.
    pub fn code(&self) -> Option<&str> {
        match self {
            Self::Problem(problem) => Some(&problem.code),
            _ => None,
        }
    }

    /// The cursor with which a search continues after this error.
    pub fn get_next_cursor(&self) -> Option<&str> {
        if let Self::Problem(problem) = self { problem.next_cursor.as_deref() } else { None }
    }

    pub fn outcome(&self) -> Outcome {
        match self {
            Self::Problem(problem) => problem.outcome.unwrap_or(Outcome::NotCommitted),
            Self::Transport { outcome, .. } => *outcome,
            Self::InvalidArgument(_) => Outcome::NotCommitted,
        }
    }

    pub fn is_retryable(&self) -> bool {
        match self {
            Self::Problem(problem) => problem.retryable,
            Self::Transport { source, .. } => !matches!(source, TransportError::Http(error) if error.is_builder()),
            Self::InvalidArgument(_) => false,
        }
    }

    /// The refusal that `url` would probably have sent.
    pub(crate) fn create_throttled(url: &str) -> Self {
        Self::Problem(Problem {
            status: 429,
            code: "overloaded".into(),
            detail: format!("the client did not send the request, because {url} is refusing similar ones"),
            retryable: true,
            outcome: Some(Outcome::NotCommitted),
            statement_index: None,
            sqlite_code: None,
            next_cursor: None,
        })
    }

    /// An attempt that got no usable reply, although its connection did not fail.
    pub(crate) fn create_unavailable(detail: String, outcome: Outcome) -> Self {
        let (code, outcome) = ("unavailable".into(), Some(outcome));
        Self::Problem(Problem {
            status: 503,
            code,
            detail,
            retryable: true,
            outcome,
            statement_index: None,
            sqlite_code: None,
            next_cursor: None,
        })
    }

    /// Replaces the outcome of one attempt with that of the whole call.
    pub(crate) fn with_outcome(mut self, call_outcome: Outcome) -> Self {
        match &mut self {
            Self::Problem(problem) => problem.outcome = Some(call_outcome),
            Self::Transport { outcome, .. } => *outcome = call_outcome,
            Self::InvalidArgument(_) => {}
        }
        self
    }
}

impl From<reqwest::Error> for Error {
    fn from(source: reqwest::Error) -> Self {
        let was_never_sent = source.is_connect() || source.is_builder();
        Self::Transport {
            source: TransportError::Http(source),
            outcome: if was_never_sent { Outcome::NotCommitted } else { Outcome::Unknown },
        }
    }
}
