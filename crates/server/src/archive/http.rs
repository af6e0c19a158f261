//! The HTTP client that the `object_store` crate uses to reach S3.
//!
//! The client is built from the hyper and rustls crates that the server already uses, which avoids
//! compiling a second HTTP stack and a second cryptography library. It also reduces each error
//! response to its status and its S3 error code, so that secrets are never logged: the body of a
//! 403 response quotes the access key and the session token.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, io};

use bytes::Bytes;
use http_body_util::{BodyExt, Full, Limited};
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::{self, connect};
use hyper_util::rt::{TokioExecutor, TokioTimer};
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpRequestBody,
    HttpResponse, HttpResponseBody, HttpService,
};
use parking_lot::Mutex;
use rustls::{ClientConfig, RootCertStore};

use super::failure::{BrokenBody, cause_of};
use super::proxy::Dialer;
use super::response::Expected;
use super::roots::{Roots, UnusableCa};

/// The timeout for connecting to a store. It is half of a call's timeout, which leaves time to try
/// another of the host's addresses.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);

/// How long an idle connection is kept. S3 closes one after about 20 s.
const IDLE_TIMEOUT: Duration = Duration::from_secs(15);

/// The size limit of a response: twice the largest object. It keeps a faulty store from using up a
/// replica's memory.
const MAX_BODY_BYTES: usize = 8 << 20;

type Pool = legacy::Client<HttpsConnector<Dialer>, HttpRequestBody>;

#[derive(Clone)]
pub(super) struct Client {
    roots: Arc<Mutex<Roots>>,
    trust: Arc<Mutex<Trust>>,
}

/// What the reads of the CA certificates have given.
#[derive(Default)]
struct Trust {
    /// The last usable certificates, and the connections that were checked against them.
    pool: Option<(RootCertStore, Pool)>,
    /// Why the last read gave none, if it did not.
    unusable: Option<UnusableCa>,
}

impl fmt::Debug for Client {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("Client")
    }
}

impl Client {
    /// A client that trusts the certificates in `ca`, or else the system's. Until `ca` has been
    /// usable each call fails, as when the store is down, so that the replica still starts.
    pub fn new(ca: Option<&Path>) -> Self {
        let client = Self {
            roots: Arc::new(Mutex::new(Roots::new(ca))),
            trust: Arc::default(),
        };
        _ = client.pool();
        client
    }

    /// The pool for the newest usable certificates. A call does not wait for another's read of them.
    fn pool(&self) -> Result<Pool, UnusableCa> {
        if let Some(mut roots) = self.roots.try_lock()
            && let Some(read) = roots.read_if_due()
        {
            self.trust.lock().update(read);
        }
        match &*self.trust.lock() {
            Trust {
                pool: Some((_, pool)),
                ..
            } => Ok(pool.clone()),
            Trust { unusable, .. } => Err(unusable.clone().expect("the first read has ended")),
        }
    }

    /// Has the certificates read again if a connection has failed. If TLS failed while their file is
    /// unusable, the file is the likely cause.
    fn explain(&self, error: legacy::Error) -> HttpError {
        if error.is_connect() {
            if let Some(mut roots) = self.roots.try_lock() {
                roots.doubt();
            }
            if is_tls_failure(&error)
                && let Some(unusable) = self.trust.lock().unusable.clone()
            {
                return HttpError::new(HttpErrorKind::Unknown, unusable);
            }
        }
        HttpError::new(HttpErrorKind::Request, error)
    }
}

/// rustls reports its errors as invalid data, which its connector wraps in another I/O error.
fn is_tls_failure(error: &legacy::Error) -> bool {
    let outer = cause_of::<io::Error>(error);
    let mut layers = std::iter::successors(outer, |it| it.get_ref()?.downcast_ref());
    layers.any(|it| it.kind() == io::ErrorKind::InvalidData)
}

impl Trust {
    /// A file that has become unusable may be half written, so the last certificates stay in force.
    fn update(&mut self, read: Result<RootCertStore, UnusableCa>) {
        self.unusable = read.as_ref().err().cloned();
        if let Ok(roots) = read
            && self
                .pool
                .as_ref()
                .is_none_or(|it| it.0.roots != roots.roots)
        {
            self.pool = Some((roots.clone(), Self::new_pool(roots)));
        }
    }

    fn new_pool(roots: RootCertStore) -> Pool {
        #[allow(
            deprecated,
            reason = "ring has no post-quantum key exchange, but builds anywhere"
        )]
        let provider = rustls::crypto::ring::default_provider();
        let tls = ClientConfig::builder_with_provider(Arc::new(provider))
            .with_safe_default_protocol_versions()
            .expect("ring supports the default versions")
            .with_root_certificates(roots)
            .with_no_client_auth();

        let mut tcp = connect::HttpConnector::new();
        tcp.enforce_http(false);
        tcp.set_nodelay(true);
        tcp.set_connect_timeout(Some(CONNECT_TIMEOUT));
        let connector = HttpsConnectorBuilder::new()
            .with_tls_config(tls)
            .https_or_http()
            .enable_http1();
        let mut builder = legacy::Client::builder(TokioExecutor::new());
        builder
            .pool_timer(TokioTimer::new())
            .pool_idle_timeout(IDLE_TIMEOUT);
        builder.build(connector.wrap_connector(Dialer::from_env(tcp)))
    }
}

impl HttpConnector for Client {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.clone()))
    }
}

#[async_trait::async_trait]
impl HttpService for Client {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let pool = self.pool();
        let pool = pool.map_err(|error| HttpError::new(HttpErrorKind::Unknown, error))?;
        let expected = Expected::of(request.method(), request.uri());
        let response = pool.request(request).await;
        let (head, body) = response.map_err(|error| self.explain(error))?.into_parts();
        let body = Limited::new(body, MAX_BODY_BYTES).collect().await;
        let body = body
            .map_err(|error| HttpError::new(HttpErrorKind::Interrupted, BrokenBody(error)))?
            .to_bytes();
        let checked = expected.check(head.status, &body);
        let body = checked.map_err(|error| HttpError::new(HttpErrorKind::Unknown, error))?;
        let body = Full::<Bytes>::new(body).map_err(|never| match never {});
        Ok(HttpResponse::from_parts(head, HttpResponseBody::new(body)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::config::TLS_RELOAD_PERIOD;

    #[test]
    fn the_file_is_read_again_and_an_unusable_one_changes_nothing() {
        let issue = |name: &str| rcgen::generate_simple_self_signed([name.into()]).unwrap();
        let [old, new] = ["old", "new"].map(|it| issue(it).cert.pem());
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, &old).unwrap();
        let client = Client::new(Some(file.path()));
        for (text, trusted) in [(old + &new, 2), (String::new(), 2), (new, 1)] {
            std::fs::write(&file, text).unwrap();
            std::thread::sleep(TLS_RELOAD_PERIOD);
            client.pool().unwrap();
            assert_eq!(client.trust.lock().pool.as_ref().unwrap().0.len(), trusted);
        }
    }
}
