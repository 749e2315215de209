//! The web console: the files of `web/`, as they are in the repository. They hold no data, and call only the public API.

/// Allows only the console's own files and requests to its own origin. With Trusted Types and no policy, a browser also
/// refuses every call that would parse a string as HTML.
pub const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; \
    connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
    require-trusted-types-for 'script'; trusted-types 'none'";

pub struct File {
    /// Relative to `web/`.
    pub path: &'static str,
    pub content_type: &'static str,
    pub content: &'static [u8],
}

pub static FILES: &[File] = include!(concat!(env!("OUT_DIR"), "/files.rs"));

/// The empty `path` names the console's page.
pub fn find_file(path: &str) -> Option<&'static File> {
    let path = if path.is_empty() { "index.html" } else { path };
    FILES.iter().find(|file| file.path == path)
}
