//! Keeps web pages away from a listener without tokens, which is on loopback and so within a local browser's reach.

use http::Method;
use http::header::{CONTENT_TYPE, HOST, ORIGIN};
use http::request::Parts;
use quirelog_engine::error::{Error, Result};
use quirelog_process::is_loopback_authority;

pub fn check_local_request(parts: &Parts) -> Result<()> {
    let get_header = |name| parts.headers.get::<http::HeaderName>(name).map(|value| value.to_str().unwrap_or("?"));
    // A page whose DNS name resolves to 127.0.0.1 is same-origin, but its requests still carry that name.
    let host = parts.uri.authority().map(|authority| authority.as_str()).or_else(|| get_header(HOST));
    if let Some(host) = host.filter(|host| !is_loopback_authority(host)) {
        return Err(Error::forbidden(format!("Host {host:?} is not loopback, and this process runs without --tokens")));
    }
    // Browsers add these two headers, and a page can neither remove nor change them.
    let (origin, fetch_site) = (get_header(ORIGIN), get_header(http::HeaderName::from_static("sec-fetch-site")));
    if let Some(origin) = origin
        && origin.split_once("://").is_none_or(|(_, authority)| Some(authority) != host)
    {
        return Err(Error::forbidden(format!("cross-origin requests are refused, and Origin is {origin:?}")));
    }
    if let Some(site) = fetch_site.filter(|site| !matches!(*site, "same-origin" | "none")) {
        return Err(Error::forbidden(format!("cross-origin requests are refused, and Sec-Fetch-Site is {site:?}")));
    }
    if (origin.is_some() || fetch_site.is_some()) && ![Method::GET, Method::HEAD].contains(&parts.method) {
        let media_type = get_header(CONTENT_TYPE).and_then(|value| value.split(';').next()).unwrap_or_default();
        if !media_type.trim().eq_ignore_ascii_case("application/json") {
            return Err(Error::forbidden(format!("a browser must send application/json, not {media_type:?}")));
        }
    }
    Ok(())
}
