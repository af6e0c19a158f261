//! The read-only web pages: the console, the metrics and the health probes.
//!
//! They are served on the `--http` port and on the client port. No page has an account or a payment:
//! the console asks the API for those. This module decides who may see figures about single banks.

use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use futures::FutureExt;
use http_body_util::Full;
use hyper::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS};
use hyper::{Method, Response, StatusCode};
use mendlog_ledger::Holder;
use mendlog_replica::Status;
use parking_lot::Mutex;
use tokio::runtime;

use super::Monitor;
use super::scrape::{self, BankLabels};
use crate::config::{LARGE_METRICS, LARGE_METRICS_KEPT, PROBE_TIMEOUT};
use crate::rpc::{OperatorPages, Right};
use crate::status::readiness;
use crate::status_cache::StatusCache;

const JSON: &str = "application/json";
const TEXT: &str = "text/plain; charset=utf-8";

/// The console's static files: path, content type and body.
const CONSOLE: [(&str, &str, &str); 6] = [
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
        "/draw.js",
        "text/javascript",
        include_str!("console/draw.js"),
    ),
    (
        "/ledger.js",
        "text/javascript",
        include_str!("console/ledger.js"),
    ),
    (
        "/icon.svg",
        "image/svg+xml",
        include_str!("console/icon.svg"),
    ),
];

/// Where a request for a page arrived.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Port {
    /// The `--http` port, which anyone may call.
    Open,
    /// The client port, on a connection whose holder has the right to see the page.
    Operator,
}

/// Renders the pages for both ports.
pub struct Pages {
    pub(super) monitor: Arc<Monitor>,
    runtime: runtime::Handle,
    status: StatusCache,
    /// Whether `--bank-metrics` was given.
    bank_metrics: bool,
    /// For each [`Port`], the last metrics page and when it was rendered, if it was large enough to
    /// cache.
    large_metrics: [Mutex<Option<(Instant, Bytes)>>; 2],
}

impl Pages {
    /// The pages of `monitor`, whose thread runs `runtime`.
    pub fn new(monitor: Arc<Monitor>, runtime: &runtime::Handle, bank_metrics: bool) -> Arc<Self> {
        Arc::new(Self {
            status: StatusCache::start(monitor.replica.clone(), runtime),
            runtime: runtime.clone(),
            monitor,
            bank_metrics,
            large_metrics: Default::default(),
        })
    }

    /// Returns the function with which the client port serves these pages to the operator. Pages
    /// are rendered on the monitor's thread, so that they delay no payment.
    pub fn for_operator(self: &Arc<Self>) -> OperatorPages {
        let pages = self.clone();
        Box::new(move |holder, method, path| {
            let runtime = &pages.runtime;
            let pages = pages.clone();
            runtime
                .spawn(async move { pages.answer(Some(holder), &method, &path).await })
                .map(|page| page.expect("a panic aborts the process"))
                .boxed()
        })
    }

    /// Whether a caller on `port` counts as the operator. Without TLS, every caller does.
    fn is_operator(&self, port: Port) -> bool {
        port == Port::Operator || !self.monitor.has_tls()
    }

    fn metrics(&self, port: Port, status: &Status) -> Bytes {
        let mut large = self.large_metrics[port as usize].lock();
        if let Some((_, page)) = large
            .as_ref()
            .filter(|(made, _)| made.elapsed() < LARGE_METRICS_KEPT)
        {
            return page.clone();
        }
        let labels = match self.is_operator(port) {
            true => BankLabels::Each,
            false if self.bank_metrics => BankLabels::EachWithoutAmounts,
            false => BankLabels::Summed,
        };
        let page = Bytes::from(scrape::scrape(&self.monitor, status, labels));
        *large = (page.len() > LARGE_METRICS).then(|| (Instant::now(), page.clone()));
        page
    }

    /// The response to a request for `path`. A caller on the `--http` port has no `holder`.
    pub(super) async fn answer(
        &self,
        holder: Option<Holder>,
        method: &Method,
        path: &str,
    ) -> Response<Full<Bytes>> {
        let port = holder.map_or(Port::Open, |_| Port::Operator);
        let may_audit = holder.is_some_and(|it| Right::Audit.is_held_by(it));
        if method != Method::GET && method != Method::HEAD {
            return page(
                StatusCode::METHOD_NOT_ALLOWED,
                TEXT,
                "this port is read-only; the API is on --listen\n",
            );
        }
        let not_found = || {
            page(
                StatusCode::NOT_FOUND,
                TEXT,
                "try /, /metrics, /livez or /readyz\n",
            )
        };
        match Right::needed_for(path) {
            Some(Right::WatchOpenly) => {}
            Some(Right::Watch) if self.is_operator(port) => {}
            Some(Right::Watch) => {
                let why = "this needs the operator's certificate, or an auditor's or a monitor's, on the port of --listen\n";
                return page(StatusCode::FORBIDDEN, TEXT, why);
            }
            _ => return not_found(),
        }
        if let Some((_, kind, body)) = CONSOLE.into_iter().find(|&(name, ..)| name == path) {
            return page(StatusCode::OK, kind, body);
        }
        let status = async || {
            tokio::time::timeout(PROBE_TIMEOUT, self.status.fresh())
                .await
                .map_err(|_| "stuck".to_owned())
        };
        let has_figures = matches!(path, "/console.json" | "/banks.json" | "/metrics");
        let is_doubted = has_figures
            && holder.is_some_and(|it| !Right::Operate.is_held_by(it))
            && !status().await.is_ok_and(|it| it.has_fresh_denials);
        // Alerts must go on working in an outage, so a monitor keeps the metrics that `--http` shows to anyone.
        let keeps_open_metrics = path == "/metrics" && matches!(holder, Some(Holder::Monitor(_)));
        let port = if is_doubted { Port::Open } else { port };
        let found = match path {
            _ if is_doubted && !keeps_open_metrics => Err(
                "this replica is out of touch with its cluster, and shows its figures only to an operator".into(),
            ),
            "/console.json" => Ok((JSON, self.monitor.console().into())),
            "/rights.json" => Ok((JSON, format!(r#"{{"may_audit":{may_audit}}}"#).into())),
            "/banks.json" => Ok((JSON, self.monitor.banks().into())),
            "/metrics" => status()
                .await
                .map(|status| (scrape::CONTENT_TYPE, self.metrics(port, &status))),
            "/livez" => status().await.map(|_| (TEXT, "live\n".into())),
            "/readyz" => status()
                .await
                .and_then(|status| readiness(&status))
                .map(|()| (TEXT, "ready\n".into())),
            _ => return not_found(),
        };
        match found {
            Ok((kind, body)) => page(StatusCode::OK, kind, body),
            Err(why) => page(StatusCode::SERVICE_UNAVAILABLE, TEXT, why + "\n"),
        }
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
