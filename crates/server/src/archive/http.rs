//! The HTTP client that the `object_store` crate uses to reach S3.
//!
//! The client is built from the hyper and rustls crates that the server already uses, which avoids
//! compiling a second HTTP stack and a second cryptography library. It also reduces each error
//! response to its status and its S3 error code, so that secrets are never logged: the body of a
//! 403 response quotes the access key and the session token.

use std::fmt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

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

use super::proxy::Dialer;
use super::response::Expected;
use crate::file_reader::{FileReader, read_lazily};

/// The timeout for connecting to a store. It is half of a call's timeout, which leaves time to try
/// another of the host's addresses.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);

/// How long an idle connection is kept. S3 closes one after about 20 s.
const IDLE_TIMEOUT: Duration = Duration::from_secs(15);

/// The size limit of a response: twice the largest object. It keeps a faulty store from using up a
/// replica's memory.
const MAX_BODY_BYTES: usize = 8 << 20;

/// Why the file of CA certificates cannot be used.
#[derive(Debug, thiserror::Error)]
#[error("cannot use {}: {why}", path.display())]
pub(super) struct UnusableCa {
    path: PathBuf,
    why: String,
}

type Pool = legacy::Client<HttpsConnector<Dialer>, HttpRequestBody>;

#[derive(Clone)]
pub(super) struct Client {
    ca: Option<PathBuf>,
    /// Reads `ca`, until that has succeeded.
    reader: Arc<Mutex<Option<FileReader>>>,
    /// Empty until the CA certificates have been read.
    pool: Arc<OnceLock<Pool>>,
}

impl fmt::Debug for Client {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_struct("Client").field("ca", &self.ca).finish()
    }
}

impl Client {
    /// A client that trusts the certificates in `ca`, or else the system's. While `ca` is unusable
    /// each call fails, as when the store is down, so that the replica still starts.
    pub fn new(ca: Option<&Path>) -> Self {
        let client = Self {
            ca: ca.map(Path::to_owned),
            reader: Arc::default(),
            pool: Arc::default(),
        };
        _ = client.pool();
        client
    }

    fn pool(&self) -> Result<&Pool, UnusableCa> {
        if let Some(pool) = self.pool.get() {
            return Ok(pool);
        }
        let pool = self.new_pool()?;
        *self.reader.lock() = None;
        Ok(self.pool.get_or_init(|| pool))
    }

    fn new_pool(&self) -> Result<Pool, UnusableCa> {
        let mut roots = RootCertStore::empty();
        if let Some(path) = &self.ca {
            let unusable = |why: String| UnusableCa {
                path: path.to_owned(),
                why,
            };
            let pem = read_lazily(&mut self.reader.lock(), path).map_err(unusable)?;
            let certificates = mendlog_text::pem::certificates(&pem);
            roots.add_parsable_certificates(certificates.map_err(|why| unusable(why.to_string()))?);
            if roots.is_empty() {
                return Err(unusable("it holds no CA certificate".into()));
            }
        } else {
            roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
        }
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
        Ok(builder.build(connector.wrap_connector(Dialer::from_env(tcp))))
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
        let (head, body) = response
            .map_err(|error| HttpError::new(HttpErrorKind::Request, error))?
            .into_parts();
        let body = Limited::new(body, MAX_BODY_BYTES).collect().await;
        let body = body
            .map_err(|error| HttpError::new_boxed(HttpErrorKind::Interrupted, error))?
            .to_bytes();
        let checked = expected.check(head.status, &body);
        let body = checked.map_err(|error| HttpError::new(HttpErrorKind::Unknown, error))?;
        let body = Full::<Bytes>::new(body).map_err(|never| match never {});
        Ok(HttpResponse::from_parts(head, HttpResponseBody::new(body)))
    }
}
