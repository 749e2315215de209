//! What a route requires of a client.

use quirelog_engine::error::{Error, Result};

use super::Scope;
use crate::Route;

/// The start of every session id that a client may use. The default is empty and allows all.
#[derive(Default)]
pub struct SessionPrefix(String);

impl SessionPrefix {
    pub(super) fn new(prefix: String) -> Self {
        Self(prefix)
    }

    pub fn check_session(&self, id: &str) -> Result<()> {
        if id.starts_with(&self.0) { Ok(()) } else { Err(self.reject(&format!("{id:?}"))) }
    }

    /// Fails unless the token may use every session. `subject` names what needs that.
    pub fn check_unrestricted(&self, subject: &str) -> Result<()> {
        if self.0.is_empty() { Ok(()) } else { Err(self.reject(subject)) }
    }

    /// Returns the prefix of the ids that match both this prefix and `requested_prefix`.
    pub fn restrict_listing(self, requested_prefix: String) -> Result<String> {
        if self.0.starts_with(&requested_prefix) {
            return Ok(self.0);
        }
        self.check_session(&requested_prefix)?;
        Ok(requested_prefix)
    }

    fn reject(&self, subject: &str) -> Error {
        Error::forbidden(format!("the token is limited to the session prefix {:?}, which excludes {subject}", self.0))
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Access {
    Public,
    /// A handler that lists sessions restricts its result to the token's prefix.
    AnyToken,
    /// A token whose prefix covers the session in the path.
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

    pub(super) fn check_grant(
        self,
        route: Route,
        path: &str,
        granted_scope: Scope,
        prefix: &SessionPrefix,
    ) -> Result<()> {
        let required_scope = match self {
            Self::Public | Self::AnyToken => Scope::Read,
            Self::Session(scope) => {
                prefix.check_session(&route.decode_parameter(path, "{session}")?).map(|()| scope)?
            }
            Self::Cluster(scope) => prefix.check_unrestricted("cluster-wide routes").map(|()| scope)?,
            Self::Peer => {
                return Err(Error::forbidden("this route or header is internal and needs a node certificate"));
            }
        };
        if granted_scope < required_scope {
            let (required, granted) = (required_scope.as_str(), granted_scope.as_str());
            return Err(Error::forbidden(format!(
                "this route needs the scope {required}, but the token has {granted}"
            )));
        }
        Ok(())
    }
}
