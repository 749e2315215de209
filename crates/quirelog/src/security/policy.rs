//! What each route requires of a client. A route that is not listed needs `admin`, unless it only reads a session.

use http::Method;
use http::request::Parts;

use super::Scope;
use crate::error::{Error, Result};
use crate::http::{ASSIGNMENT_VERSION, COPY_ROUTE, FAULT_POINTS_PATH, OPENAPI_PATH, SESSIONS_PREFIX, decode_segment};
use crate::workflow::MESSAGES_SEGMENT;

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

pub enum Requirement<'a> {
    Public,
    /// A handler that lists sessions restricts its result to the token's prefix.
    AnyToken,
    Session {
        scope: Scope,
        encoded_id: &'a str,
    },
    /// A token without a prefix.
    Cluster(Scope),
    Peer,
}

pub fn get_requirement(parts: &Parts) -> Requirement<'_> {
    if parts.headers.contains_key(ASSIGNMENT_VERSION) {
        return Requirement::Peer;
    }
    let Some(path) = parts.uri.path().strip_prefix(SESSIONS_PREFIX) else {
        return match (&parts.method, parts.uri.path()) {
            (_, FAULT_POINTS_PATH) => Requirement::Peer,
            (&Method::GET, "/healthz" | "/readyz") => Requirement::Public,
            (&Method::GET, "/v1/sessions" | OPENAPI_PATH) => Requirement::AnyToken,
            (&Method::GET, "/v1/cluster" | "/metrics") => Requirement::Cluster(Scope::Read),
            _ => Requirement::Cluster(Scope::Admin),
        };
    };
    let mut segments = path.split('/');
    let encoded_id = segments.next().unwrap_or_default();
    // Handlers match decoded segments, so percent-encoding must not change a route's requirement.
    let route = segments.next().and_then(|segment| decode_segment(segment).ok()).unwrap_or_default();
    let scope = match (&parts.method, &*route) {
        (_, route) if route == MESSAGES_SEGMENT || route == &COPY_ROUTE[1..] => return Requirement::Peer,
        // It moves every session of the slot.
        (_, "move") => return Requirement::Cluster(Scope::Admin),
        (&Method::GET, _) | (_, "query" | "snapshots") => Scope::Read,
        (_, "transactions" | "workflows" | "database" | "clone") => Scope::Write,
        _ => Scope::Admin,
    };
    Requirement::Session { scope, encoded_id }
}

/// Returns a sentence for the API's documentation, or `None` for a public route.
pub fn describe_requirement(parts: &Parts) -> Option<String> {
    Some(match get_requirement(parts) {
        Requirement::Public => return None,
        Requirement::AnyToken => "Needs any token.".into(),
        Requirement::Session { scope, .. } => format!("Needs the scope `{}` for the session.", scope.as_str()),
        Requirement::Cluster(scope) => format!("Needs the scope `{}`, without a prefix.", scope.as_str()),
        Requirement::Peer => "Needs a node certificate.".into(),
    })
}

impl Requirement<'_> {
    pub fn check_grant(self, granted_scope: Scope, prefix: SessionPrefix) -> Result<SessionPrefix> {
        let required_scope = match self {
            Self::Public | Self::AnyToken => Scope::Read,
            Self::Session { scope, encoded_id } => {
                prefix.check_session(&decode_segment(encoded_id)?).map(|()| scope)?
            }
            Self::Cluster(scope) if prefix.0.is_empty() => scope,
            Self::Cluster(_) => return Err(prefix.reject("cluster-wide routes")),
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
        Ok(prefix)
    }
}
