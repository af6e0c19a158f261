//! Connects to a store directly, or through the proxy that `HTTPS_PROXY` names.

use std::error::Error;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use hyper::Uri;
use hyper::http::uri::Scheme;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::client::legacy::connect::proxy::Tunnel;
use hyper_util::client::proxy::matcher::Matcher;
use tower_service::Service;

/// Opens the TCP connection over which a store is reached. Only `https` endpoints use the proxy, so
/// it sees neither payments nor credentials.
#[derive(Clone)]
pub(super) struct Dialer {
    tcp: HttpConnector,
    proxies: Arc<Matcher>,
}

impl Dialer {
    /// Reads `HTTPS_PROXY` and `NO_PROXY` as curl does.
    pub fn from_env(tcp: HttpConnector) -> Self {
        let proxies = Arc::new(Matcher::from_env());
        Self { tcp, proxies }
    }
}

impl Service<Uri> for Dialer {
    type Response = <HttpConnector as Service<Uri>>::Response;
    type Error = Box<dyn Error + Send + Sync>;
    type Future = Pin<Box<dyn Future<Output = Result<Self::Response, Self::Error>> + Send>>;

    fn poll_ready(&mut self, cx: &mut Context) -> Poll<Result<(), Self::Error>> {
        self.tcp.poll_ready(cx).map_err(Into::into)
    }

    fn call(&mut self, store: Uri) -> Self::Future {
        let mut tcp = self.tcp.clone();
        let proxy = self.proxies.intercept(&store);
        let Some(proxy) = proxy.filter(|_| store.scheme() == Some(&Scheme::HTTPS)) else {
            return Box::pin(async move { Ok(tcp.call(store).await?) });
        };
        Box::pin(async move {
            if proxy.uri().scheme() != Some(&Scheme::HTTP) {
                return Err("the proxy's URL, in HTTPS_PROXY, must begin with http://".into());
            }
            let mut tunnel = Tunnel::new(proxy.uri().clone(), tcp);
            if let Some(login) = proxy.basic_auth() {
                tunnel = tunnel.with_auth(login.clone());
            }
            let result = tunnel.call(store).await;
            result.map_err(|error| format!("the proxy {}: {error}", proxy.uri()).into())
        })
    }
}
