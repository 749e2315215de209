//! Refuses the query parameters that a route does not have. Its OpenAPI operation lists the ones that it has.

use http::Uri;
use quirelog_engine::error::{Error, Result};

use super::Route;
use super::openapi::list_query_names;
use super::request::parse_query;

pub fn check_query_names(route: Route, uri: &Uri) -> Result<()> {
    if uri.query().is_none() {
        return Ok(());
    }
    let (parameters, known_names) = (parse_query::<Vec<(String, String)>>(uri)?, list_query_names(route));
    let Some((name, _)) = parameters.iter().find(|(name, _)| !known_names.contains(&name.as_str())) else {
        return Ok(());
    };
    let expected = if known_names.is_empty() { "none".into() } else { known_names.join(", ") };
    let (method, path) = (route.method(), route.path());
    Err(Error::invalid_request(format!("unknown query parameter {name:?}; {method} {path} takes {expected}")))
}
