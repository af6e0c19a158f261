//! The HTTP server on the `--http` port, which serves the [`Pages`] to anyone.
//!
//! Because callers never authenticate, each connection stays in the port's [`HandshakeQueue`],
//! which bounds their number and lifetime. A connection gets one response and is then closed.

use std::convert::Infallible;
use std::sync::Arc;

use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use tokio::net::TcpListener;

use super::pages::Pages;
use crate::config::{HTTP_MAX_CONNECTIONS, HTTP_MAX_HEAD};
use crate::net::handshakes::HandshakeQueue;

/// Serves HTTP on `listener`. Never returns.
pub async fn serve(pages: Arc<Pages>, listener: TcpListener) {
    let anonymous = pages.monitor.metrics.callers.anonymous.clone();
    let mut queue = HandshakeQueue::new(listener, HTTP_MAX_CONNECTIONS, anonymous);
    loop {
        let (socket, _, permit) = queue.accept().await;
        let pages = pages.clone();
        let service = service_fn(move |request: hyper::Request<_>| {
            let pages = pages.clone();
            let (head, _) = request.into_parts();
            async move {
                let response = pages.answer(None, &head.method, head.uri.path());
                Ok::<_, Infallible>(response.await)
            }
        });
        tokio::spawn(permit.run(socket, |socket| {
            let mut http = http1::Builder::new();
            http.keep_alive(false)
                .max_buf_size(HTTP_MAX_HEAD)
                .serve_connection(TokioIo::new(socket), service)
        }));
    }
}
