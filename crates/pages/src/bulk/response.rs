//! Tells S3's responses from those of a gateway in front of it.
//!
//! `object_store` goes by the status. It would take a maintenance page for a stored object or for an empty listing, and the
//! 404 of a gateway without a route for a missing object.

use http::{Method, StatusCode};
use object_store::client::{HttpError, HttpErrorKind, HttpRequest, HttpResponse};

const NOT_FOUND_CODES: [&str; 3] = ["NoSuchKey", "NoSuchUpload", "NoSuchBucket"];
const MAX_QUOTED_CHARACTER_COUNT: usize = 200;

/// The body with which S3 answers a request that succeeds.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum ExpectedResponse {
    /// The response to a HEAD. No status has a body.
    HeadersOnly,
    Empty,
    /// An XML document that has this element.
    Document(&'static str),
    /// The caller checks the body.
    Unchecked,
}

impl ExpectedResponse {
    pub fn from_request(request: &HttpRequest) -> Self {
        let has_parameter = |name| {
            let mut parameters = request.uri().query().unwrap_or_default().split('&');
            parameters.any(|parameter| parameter.split('=').next() == Some(name))
        };
        match *request.method() {
            Method::HEAD => Self::HeadersOnly,
            Method::PUT if request.headers().contains_key("x-amz-copy-source") => Self::Document("CopyObjectResult"),
            Method::PUT | Method::DELETE => Self::Empty,
            Method::GET if has_parameter("list-type") => Self::Document("ListBucket"),
            Method::GET if has_parameter("uploads") => Self::Document("ListMultipartUploadsResult"),
            _ => Self::Unchecked,
        }
    }

    pub async fn check_response(self, response: HttpResponse) -> Result<HttpResponse, HttpError> {
        let status = response.status();
        let is_checked = match self {
            Self::HeadersOnly => false,
            Self::Unchecked => status == StatusCode::NOT_FOUND,
            Self::Empty | Self::Document(_) => status == StatusCode::NOT_FOUND || status.is_success(),
        };
        if !is_checked {
            return Ok(response);
        }
        let (parts, body) = response.into_parts();
        let body = body.bytes().await?;
        let text = String::from_utf8_lossy(&body);
        let is_expected = match self {
            _ if status == StatusCode::NOT_FOUND => NOT_FOUND_CODES.iter().any(|code| has_error_code(&text, code)),
            // A copy that fails after its status has been sent ends with an error, which `object_store` decodes.
            Self::Document(element @ "CopyObjectResult") => text.contains(element) || text.contains("<Error>"),
            Self::Document(element) => text.contains(element),
            _ => text.trim().is_empty(),
        };
        if !is_expected {
            let message = format!("status {status} has a body that is not S3's: {text:.MAX_QUOTED_CHARACTER_COUNT$}");
            return Err(HttpError::new_boxed(HttpErrorKind::Decode, message.into()));
        }
        Ok(HttpResponse::from_parts(parts, body.into()))
    }
}

/// Whether the object does not exist, although its bucket does.
pub fn is_object_missing(error: &object_store::Error) -> bool {
    matches!(error, object_store::Error::NotFound { .. }) && !has_error_code(error, "NoSuchBucket")
}

/// Whether the object ends before the start of the requested range.
pub fn is_range_missing(error: &object_store::Error) -> bool {
    has_error_code(error, "InvalidRange")
}

pub(super) fn is_argument_invalid(error: &object_store::Error) -> bool {
    has_error_code(error, "InvalidArgument")
}

/// Whether bulk storage asked for fewer requests: S3 with 503 `SlowDown`, R2 and Google Cloud Storage with 429.
pub(super) fn is_slow_down(error: &object_store::Error) -> bool {
    get_status(error) == Some(StatusCode::TOO_MANY_REQUESTS) || has_error_code(error, "SlowDown")
}

pub(super) fn is_status_unavailable(error: &object_store::Error) -> bool {
    get_status(error) == Some(StatusCode::SERVICE_UNAVAILABLE)
}

fn get_status(error: &object_store::Error) -> Option<StatusCode> {
    let mut causes = std::iter::successors(Some(error as &dyn std::error::Error), |error| error.source());
    causes.find_map(|cause| cause.downcast_ref::<object_store::RetryError>())?.status()
}

/// `object_store` keeps S3's code only in the error's text.
fn has_error_code(error: &impl ToString, code: &str) -> bool {
    error.to_string().contains(&format!("<Code>{code}</Code>"))
}
