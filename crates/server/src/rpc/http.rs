//! Serves a client's connection: detects whether it speaks HTTP/2 or HTTP/1, and counts protocol
//! violations. HTTP/1 is served here with `hyper`, and HTTP/2 in [`http2`].

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;

use futures::FutureExt;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};

use super::http2;
use super::metered::Metered;
use super::session::Session;
use crate::config::{CLIENT_IDLE_TIMEOUT, HTTP1_BUFFER};
use crate::net::security::Transport;

/// Serves a connection with HTTP/2 or HTTP/1, as its first bytes indicate, until it closes.
pub(super) async fn serve(session: &Arc<Session>, transport: Box<dyn Transport>) {
    let Ok(Ok((transport, is_http2))) = tokio::time::timeout(
        CLIENT_IDLE_TIMEOUT,
        Metered::open(transport, session.caller_context.clone()),
    )
    .await
    else {
        return;
    };
    let violation = if is_http2 {
        let error = session
            .run(pin!(http2::serve(session, transport)))
            .await
            .err();
        error
            .filter(h2::Error::is_library)
            .map(|error| match error.reason() {
                Some(h2::Reason::ENHANCE_YOUR_CALM) => "http2_abuse",
                _ => "http_protocol_error",
            })
    } else {
        let error = session
            .run(pin!(serve_http1(session, transport)))
            .await
            .err();
        error.filter(hyper::Error::is_parse).map(|error| {
            if error.is_parse_too_large() {
                "headers_too_large"
            } else {
                "http_protocol_error"
            }
        })
    };
    if let Some(reason) = violation {
        session.caller_context.quota.metrics().refused(reason);
    }
}

async fn serve_http1(session: &Session, transport: Metered) -> hyper::Result<()> {
    let route = service_fn(|mut request| {
        session
            .route(session.admit(&mut request), request)
            .map(Ok::<_, Infallible>)
    });
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new())
        .header_read_timeout(CLIENT_IDLE_TIMEOUT)
        .max_buf_size(HTTP1_BUFFER);
    http.serve_connection(TokioIo::new(transport), route).await
}
