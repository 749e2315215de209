//! HTTP/1.1 requests over the simulated network, each on its own connection. No real socket is opened: the port of a
//! URL is the number of a simulated server.

use axum::body::Body;
use http::header::HOST;
use http::{Request, Response, Uri};
use hyper_util::rt::TokioIo;

use super::{Host, HostTransport};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HttpError {
    /// The server did not receive the request.
    Refused,
    NoReply,
}

pub fn format_server_url(host: Host) -> String {
    let Host::Server(number) = host else { panic!("{host:?} does not serve HTTP") };
    format!("http://localhost:{number}")
}

impl HostTransport {
    pub fn send_http_request(
        &self,
        mut request: Request<Body>,
    ) -> impl Future<Output = Result<Response<Body>, HttpError>> + use<> {
        let (network, host) = (self.network.clone(), self.host);
        let uri = std::mem::take(request.uri_mut());
        let server = Host::Server(uri.port_u16().expect("the URL is that of format_server_url").into());
        *request.uri_mut() = uri.path_and_query().cloned().map(Uri::from).unwrap_or_default();
        request.headers_mut().insert(HOST, http::HeaderValue::from_static("localhost"));
        async move {
            let stream = network.open_connection(host, server).map_err(|_| HttpError::Refused)?;
            let exchange = async {
                let (mut sender, connection) = hyper::client::conn::http1::handshake(TokioIo::new(stream)).await?;
                tokio::spawn(connection);
                sender.send_request(request).await
            };
            Ok(exchange.await.map_err(|_| HttpError::NoReply)?.map(Body::new))
        }
    }
}
