//! The port of `--http`. It changes nothing, shows no account's data, and asks for no certificate.
//!
//! As nobody here says who they are, no connection ever leaves the lobby: it gets one answer, and is closed.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use hyper::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Response, StatusCode};
use hyper_util::rt::TokioIo;
use tokio::net::TcpListener;

use super::{Monitor, metrics, readiness};
use crate::lobby::Lobby;

const LOBBY_SEATS: usize = 64;
const MAX_HEAD: usize = 16 << 10;

/// The driver never waits for anything, so one that is silent for this long is stuck.
const DRIVER_PATIENCE: Duration = Duration::from_secs(3);

const TEXT: &str = "text/plain; charset=utf-8";

const CONSOLE: [(&str, &str, &str); 4] = [
    ("/", "text/html; charset=utf-8", include_str!("console/index.html")),
    ("/console.css", "text/css", include_str!("console/console.css")),
    ("/console.js", "text/javascript", include_str!("console/console.js")),
    ("/icon.svg", "image/svg+xml", include_str!("console/icon.svg")),
];

pub async fn serve(monitor: Arc<Monitor>, listener: TcpListener) {
    let mut lobby = Lobby::new(listener, LOBBY_SEATS);
    loop {
        let (socket, _, seat) = lobby.accept().await;
        let monitor = monitor.clone();
        let service = service_fn(move |request: hyper::Request<_>| {
            let (monitor, (head, _)) = (monitor.clone(), request.into_parts());
            async move { Ok::<_, Infallible>(answer(&monitor, &head.method, head.uri.path()).await) }
        });
        let mut http = http1::Builder::new();
        let connection =
            http.keep_alive(false).max_buf_size(MAX_HEAD).serve_connection(TokioIo::new(socket), service);
        tokio::spawn(seat.greet(connection));
    }
}

async fn answer(monitor: &Monitor, method: &Method, path: &str) -> Response<String> {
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
        tokio::time::timeout(DRIVER_PATIENCE, monitor.replica.status()).await.map_err(|_| "stuck".to_owned())
    };
    let found = match path {
        "/console.json" => Ok(("application/json", monitor.console())),
        "/metrics" => status().await.map(|status| (metrics::CONTENT_TYPE, metrics::scrape(monitor, &status))),
        "/livez" => status().await.map(|_| (TEXT, "live\n".into())),
        "/readyz" => status().await.and_then(|status| readiness(&status)).map(|()| (TEXT, "ready\n".into())),
        _ => return page(StatusCode::NOT_FOUND, TEXT, "try /, /metrics, /livez or /readyz\n"),
    };
    match found {
        Ok((kind, body)) => page(StatusCode::OK, kind, body),
        Err(why) => page(StatusCode::SERVICE_UNAVAILABLE, TEXT, why + "\n"),
    }
}

fn page(code: StatusCode, kind: &str, body: impl Into<String>) -> Response<String> {
    Response::builder()
        .status(code)
        .header(CONTENT_TYPE, kind)
        .header(CACHE_CONTROL, "no-store")
        .header(CONTENT_SECURITY_POLICY, "default-src 'self'")
        .header(X_CONTENT_TYPE_OPTIONS, "nosniff")
        .body(body.into())
        .expect("the headers are constants")
}
