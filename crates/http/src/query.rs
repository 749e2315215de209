//! Decodes query strings, and refuses the parameters that a route does not have.

use http::Uri;
use quirelog_engine::error::{Error, Result};
use serde::de::DeserializeOwned;

use crate::openapi::list_query_names;
use crate::route::Route;

pub fn parse_query<T: DeserializeOwned + Default>(uri: &Uri) -> Result<T> {
    if uri.query().is_none() {
        return Ok(T::default());
    }
    let query = axum::extract::Query::try_from_uri(uri).map_err(|error| Error::invalid_request(error.body_text()))?;
    Ok(query.0)
}

pub fn check_query_names(route: Route, uri: &Uri) -> Result<()> {
    if uri.query().is_none() {
        return Ok(());
    }
    let (parameters, known_names) = (parse_query::<Vec<(String, String)>>(uri)?, list_query_names(route));
    let Some((name, _)) = parameters.iter().find(|(name, _)| !known_names.contains(name)) else {
        return Ok(());
    };
    let expected = if known_names.is_empty() { "none".into() } else { known_names.join(", ") };
    let (method, path) = (route.method(), route.path());
    Err(Error::invalid_request(format!("unknown query parameter {name:?}; {method} {path} takes {expected}")))
}
