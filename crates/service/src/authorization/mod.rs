//! What a caller may do. A transport authenticates the caller, and passes its `Grant` with every request.

mod tokens;

use std::sync::Arc;

use quirelog_admission::SessionKey;
use quirelog_engine::error::{Error, Result};
use quirelog_workflow::WorkerPermissions;
pub use tokens::{Scope, TokenFile, WorkerScope, create_token, create_worker_token};

/// What an operation requires of its caller.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    Public,
    /// An operation that lists sessions restricts its result to the token's prefix.
    AnyToken,
    /// A token whose prefix covers the request's session.
    Session(Scope),
    /// A token without a prefix.
    Cluster(Scope),
    Peer,
}

impl Access {
    /// Returns a sentence for the API's documentation.
    pub fn describe(self) -> String {
        match self {
            Self::Public => "Needs no token.".into(),
            Self::AnyToken => "Needs any token.".into(),
            Self::Session(scope) => format!("Needs the scope `{}` for the session.", scope.as_str()),
            Self::Cluster(scope) => format!("Needs the scope `{}`, without a prefix.", scope.as_str()),
            Self::Peer => "Needs a node certificate.".into(),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Grant {
    /// Another node, or this process itself.
    Peer,
    /// `prefix` is the start of every session id that the client may use. `token_id` is part of the token's hash.
    Client {
        scope: Scope,
        prefix: String,
        token_id: u64,
        token_name: Option<Arc<str>>,
        worker_scope: Option<Arc<WorkerScope>>,
    },
}

impl Grant {
    /// Returns `None` for an unknown or revoked `token`.
    pub fn from_token(tokens: &TokenFile, token: &str) -> Option<Self> {
        tokens.find_grant(token)
    }

    /// For a request that names no session, so `Access::Session` needs a grant for all of them.
    pub fn check_access(&self, access: Access) -> Result<()> {
        self.check_session_access(access, "")
    }

    pub fn check_session_access(&self, access: Access, session: &str) -> Result<()> {
        let Self::Client { scope: granted_scope, .. } = self else { return Ok(()) };
        let required_scope = match access {
            Access::Public | Access::AnyToken => Scope::Read,
            Access::Session(scope) => self.check_session(session).map(|()| scope)?,
            Access::Cluster(scope) => self.check_unrestricted("cluster-wide routes").map(|()| scope)?,
            Access::Peer => {
                return Err(Error::forbidden("this route or header is internal and needs a node certificate"));
            }
        };
        if *granted_scope < required_scope {
            let (required, granted) = (required_scope.as_str(), granted_scope.as_str());
            return Err(Error::forbidden(format!(
                "this route needs the scope {required}, but the token has {granted}"
            )));
        }
        Ok(())
    }

    pub(crate) fn check_session(&self, id: &str) -> Result<()> {
        if id.starts_with(self.get_prefix()) { Ok(()) } else { Err(self.reject(&format!("{id:?}"))) }
    }

    /// Fails unless the caller may use every session. `subject` names what needs that.
    pub(crate) fn check_unrestricted(&self, subject: &str) -> Result<()> {
        if self.get_prefix().is_empty() { Ok(()) } else { Err(self.reject(subject)) }
    }

    /// Returns the prefix of the ids that match both the grant's prefix and `requested_prefix`.
    pub(crate) fn restrict_listing(&self, requested_prefix: &str) -> Result<String> {
        if self.get_prefix().starts_with(requested_prefix) {
            return Ok(self.get_prefix().into());
        }
        self.check_session(requested_prefix).map(|()| requested_prefix.into())
    }

    /// The scope `admin` includes every workflow.
    pub(crate) fn get_worker_permissions(&self) -> Result<WorkerPermissions> {
        let prefix = self.get_prefix().to_owned();
        let WorkerScope { workflows: workflow_patterns, target_prefixes } = match self {
            Self::Client { scope: Scope::Write | Scope::Admin, worker_scope: Some(scope), .. } => {
                WorkerScope::clone(scope)
            }
            Self::Peer | Self::Client { scope: Scope::Admin, .. } => {
                WorkerScope { workflows: vec!["*".into()], target_prefixes: Vec::new() }
            }
            _ => {
                return Err(Error::forbidden(
                    "a worker needs a token that was created with --scope write and --workflows",
                ));
            }
        };
        Ok(WorkerPermissions { prefix, workflow_patterns, target_prefixes })
    }

    /// What the caller's work is charged to if it names no session, so that no token can use up another's share.
    pub fn get_admission_key(&self) -> SessionKey {
        SessionKey::from_token(self.get_token_id())
    }

    pub(crate) fn get_token_id(&self) -> u64 {
        match self {
            Self::Peer => 0,
            Self::Client { token_id, .. } => *token_id,
        }
    }

    pub(crate) fn get_token_name(&self) -> Option<Arc<str>> {
        match self {
            Self::Peer => None,
            Self::Client { token_name, .. } => token_name.clone(),
        }
    }

    fn get_prefix(&self) -> &str {
        match self {
            Self::Peer => "",
            Self::Client { prefix, .. } => prefix,
        }
    }

    fn reject(&self, subject: &str) -> Error {
        let prefix = self.get_prefix();
        Error::forbidden(format!("the token is limited to the session prefix {prefix:?}, which excludes {subject}"))
    }
}
