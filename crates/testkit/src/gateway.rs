//! An HTTP gateway in front of bulk storage, which a test can make answer requests itself.

use std::sync::Arc;

use axum::body::Bytes;
use axum::http::request::Parts;
use axum::http::{self, StatusCode, header};
use axum::response::{IntoResponse, Response};
use parking_lot::Mutex;
use tokio::task::JoinHandle;

type Interceptor = Box<dyn FnMut(&Parts) -> Option<Response> + Send>;

pub struct BucketGateway {
    pub url: String,
    interceptor: Arc<Mutex<Interceptor>>,
    task: JoinHandle<std::io::Result<()>>,
}

impl BucketGateway {
    pub async fn start(target_url: &str) -> anyhow::Result<Self> {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
        let url = format!("http://{}", listener.local_addr()?);
        let interceptor: Arc<Mutex<Interceptor>> = Arc::new(Mutex::new(Box::new(|_| None)));
        let client = reqwest::Client::builder().no_proxy().tls_certs_only([]).build()?;
        let (target_url, shared_interceptor) = (target_url.to_owned(), interceptor.clone());
        let respond = async move |request: Parts, body: Bytes| {
            if let Some(response) = shared_interceptor.lock()(&request) {
                return response;
            }
            let forwarded = client.request(request.method, format!("{target_url}{}", request.uri));
            match forwarded.headers(request.headers).body(body).send().await {
                Ok(response) => http::Response::from(response).into_response(),
                Err(_) => StatusCode::BAD_GATEWAY.into_response(),
            }
        };
        let router = axum::Router::new().fallback(respond).layer(axum::extract::DefaultBodyLimit::disable());
        Ok(Self { url, interceptor, task: tokio::spawn(axum::serve(listener, router).into_future()) })
    }

    /// A request for which `interceptor` returns `None` is forwarded.
    pub fn set_interceptor(&self, interceptor: impl FnMut(&Parts) -> Option<Response> + Send + 'static) {
        *self.interceptor.lock() = Box::new(interceptor);
    }
}

impl Drop for BucketGateway {
    fn drop(&mut self) {
        self.task.abort();
    }
}

pub fn build_s3_error(status_code: u16, code: &str) -> Response {
    let status = StatusCode::from_u16(status_code).expect("status_code has three digits");
    (status, [(header::CONTENT_TYPE, "application/xml")], format!("<Error><Code>{code}</Code></Error>")).into_response()
}
