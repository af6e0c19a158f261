//! The HTTP server on the `--http` port: metrics, health probes and the web console. It is
//! read-only, shows no account data, and needs no certificate.
//!
//! Because callers never authenticate, each connection stays in the port's [`HandshakeQueue`],
//! which bounds their number and lifetime. A connection gets one response and is then closed.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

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

use super::{Monitor, metrics, readiness};
use crate::net::handshakes::HandshakeQueue;
use crate::status_cache::StatusCache;

/// The most open connections on the `--http` port. A health probe needs one. The rest absorbs a
/// flood, so that probes are not evicted before they are answered.
const OPEN_CONNECTIONS: usize = 1024;
/// The most bytes in the head of a request on the `--http` port.
const MAX_HEAD: usize = 16 << 10;

/// A metrics page larger than this is cached and shared between scrapes. With hundreds of banks it
/// is nearly a megabyte, and scrapers that do not read could otherwise each hold a copy.
const LARGE_METRICS: usize = 64 << 10;
/// How long a large metrics page is cached.
const LARGE_METRICS_KEPT: Duration = Duration::from_secs(1);

/// How long `/livez` and the other pages wait for the driver's status. The driver never blocks, so
/// one that takes this long is stuck.
const DRIVER_PATIENCE: Duration = Duration::from_secs(3);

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
struct Site {
    monitor: Arc<Monitor>,
    status: StatusCache,
    /// The last metrics page and when it was rendered, if it was large enough to cache.
    large_metrics: Mutex<Option<(Instant, Bytes)>>,
}

/// Serves HTTP on `listener`. Never returns.
pub async fn serve(monitor: Arc<Monitor>, listener: TcpListener) {
    let mut queue = HandshakeQueue::new(
        listener,
        OPEN_CONNECTIONS,
        monitor.callers.anonymous.clone(),
    );
    let status = StatusCache::start(monitor.replica.clone(), &tokio::runtime::Handle::current());
    let site = Arc::new(Site {
        monitor,
        status,
        large_metrics: Mutex::default(),
    });
    loop {
        let (socket, _, permit) = queue.accept().await;
        let site = site.clone();
        let service = service_fn(move |request: hyper::Request<_>| {
            let (site, (head, _)) = (site.clone(), request.into_parts());
            async move { Ok::<_, Infallible>(answer(&site, &head.method, head.uri.path()).await) }
        });
        tokio::spawn(permit.run(socket, |socket| {
            let mut http = http1::Builder::new();
            http.keep_alive(false)
                .max_buf_size(MAX_HEAD)
                .serve_connection(TokioIo::new(socket), service)
        }));
    }
}

impl Site {
    fn metrics(&self, status: &Status) -> Bytes {
        let mut large = self.large_metrics.lock();
        if let Some((_, page)) = large
            .as_ref()
            .filter(|(made, _)| made.elapsed() < LARGE_METRICS_KEPT)
        {
            return page.clone();
        }
        let page = Bytes::from(metrics::scrape(&self.monitor, status));
        *large = (page.len() > LARGE_METRICS).then(|| (Instant::now(), page.clone()));
        page
    }
}

async fn answer(site: &Site, method: &Method, path: &str) -> Response<Full<Bytes>> {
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
        tokio::time::timeout(DRIVER_PATIENCE, site.status.fresh())
            .await
            .map_err(|_| "stuck".to_owned())
    };
    let found = match path {
        "/console.json" => Ok(("application/json", site.monitor.console().into())),
        "/metrics" => status()
            .await
            .map(|status| (metrics::CONTENT_TYPE, site.metrics(&status))),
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
