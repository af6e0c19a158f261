//! The HTTP server on the `--http` port: metrics, health probes and the web console. It is
//! read-only, shows no account data, and needs no certificate.
//!
//! Because callers never authenticate, each connection stays in the port's [`HandshakeQueue`],
//! which bounds their number and lifetime. A connection gets one response and is then closed.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use http_body_util::Full;
use hyper::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Response, StatusCode};
use hyper_util::rt::TokioIo;
use mendlog_replica::Status;
use parking_lot::Mutex;
use tokio::net::TcpListener;

use super::{Monitor, scrape};
use crate::config::{
    HTTP_MAX_CONNECTIONS, HTTP_MAX_HEAD, LARGE_METRICS, LARGE_METRICS_KEPT, PROBE_TIMEOUT,
};
use crate::net::handshakes::HandshakeQueue;
use crate::status::readiness;
use crate::status_cache::StatusCache;

const TEXT: &str = "text/plain; charset=utf-8";

/// The console's static files: path, content type and body.
const CONSOLE: [(&str, &str, &str); 4] = [
    (
        "/",
        "text/html; charset=utf-8",
        include_str!("console/index.html"),
    ),
    (
        "/console.css",
        "text/css",
        include_str!("console/console.css"),
    ),
    (
        "/console.js",
        "text/javascript",
        include_str!("console/console.js"),
    ),
    (
        "/icon.svg",
        "image/svg+xml",
        include_str!("console/icon.svg"),
    ),
];

/// What the port's connections share.
struct HttpState {
    monitor: Arc<Monitor>,
    status: StatusCache,
    /// The last metrics page and when it was rendered, if it was large enough to cache.
    large_metrics: Mutex<Option<(Instant, Bytes)>>,
}

/// Serves HTTP on `listener`. Never returns.
pub async fn serve(monitor: Arc<Monitor>, listener: TcpListener) {
    let mut queue = HandshakeQueue::new(
        listener,
        HTTP_MAX_CONNECTIONS,
        monitor.metrics.callers.anonymous.clone(),
    );
    let status = StatusCache::start(monitor.replica.clone(), &tokio::runtime::Handle::current());
    let state = Arc::new(HttpState {
        monitor,
        status,
        large_metrics: Mutex::default(),
    });
    loop {
        let (socket, _, permit) = queue.accept().await;
        let state = state.clone();
        let service = service_fn(move |request: hyper::Request<_>| {
            let (state, (head, _)) = (state.clone(), request.into_parts());
            async move { Ok::<_, Infallible>(answer(&state, &head.method, head.uri.path()).await) }
        });
        tokio::spawn(permit.run(socket, |socket| {
            let mut http = http1::Builder::new();
            http.keep_alive(false)
                .max_buf_size(HTTP_MAX_HEAD)
                .serve_connection(TokioIo::new(socket), service)
        }));
    }
}

impl HttpState {
    fn metrics(&self, status: &Status) -> Bytes {
        let mut large = self.large_metrics.lock();
        if let Some((_, page)) = large
            .as_ref()
            .filter(|(made, _)| made.elapsed() < LARGE_METRICS_KEPT)
        {
            return page.clone();
        }
        let page = Bytes::from(scrape::scrape(&self.monitor, status));
        *large = (page.len() > LARGE_METRICS).then(|| (Instant::now(), page.clone()));
        page
    }
}

async fn answer(state: &HttpState, method: &Method, path: &str) -> Response<Full<Bytes>> {
    if method != Method::GET && method != Method::HEAD {
        return page(
            StatusCode::METHOD_NOT_ALLOWED,
            TEXT,
            "this port is read-only; the API is on --listen\n",
        );
    }
    if let Some((_, kind, body)) = CONSOLE.into_iter().find(|&(name, ..)| name == path) {
        return page(StatusCode::OK, kind, body);
    }
    let status = async || {
        tokio::time::timeout(PROBE_TIMEOUT, state.status.fresh())
            .await
            .map_err(|_| "stuck".to_owned())
    };
    let found = match path {
        "/console.json" => Ok(("application/json", state.monitor.console().into())),
        "/metrics" => status()
            .await
            .map(|status| (scrape::CONTENT_TYPE, state.metrics(&status))),
        "/livez" => status().await.map(|_| (TEXT, "live\n".into())),
        "/readyz" => status()
            .await
            .and_then(|status| readiness(&status))
            .map(|()| (TEXT, "ready\n".into())),
        _ => {
            return page(
                StatusCode::NOT_FOUND,
                TEXT,
                "try /, /metrics, /livez or /readyz\n",
            );
        }
    };
    match found {
        Ok((kind, body)) => page(StatusCode::OK, kind, body),
        Err(why) => page(StatusCode::SERVICE_UNAVAILABLE, TEXT, why + "\n"),
    }
}

fn page(code: StatusCode, kind: &str, body: impl Into<Bytes>) -> Response<Full<Bytes>> {
    Response::builder()
        .status(code)
        .header(CONTENT_TYPE, kind)
        .header(CACHE_CONTROL, "no-store")
        .header(CONTENT_SECURITY_POLICY, "default-src 'self'")
        .header(X_CONTENT_TYPE_OPTIONS, "nosniff")
        .body(Full::new(body.into()))
        .expect("the headers are constants")
}
