//! One stay at one replica, and the ways that an attempt there can fail.
//!
//! A link opens with a greeting, because a frozen process still accepts TCP connections, and TLS
//! 1.3 tells a client that its certificate was turned down only once it reads. Nothing is written
//! to a replica that has not answered, so with a cluster down a caller learns "nothing ran" instead
//! of "unknown".
//!
//! A connection outlasts a stay. Silence is usually the cluster's and not the connection's, and
//! clients that dialled at each one would use up their ports and the replicas' time just when those
//! are short. So a link greets over the connection of the one before, and however many callers wait
//! or give up, a replica is dialled by one task at a time.

use std::error::Error as StdError;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use connectrpc::client::{BoxFuture, ClientBody, ClientConfig, ClientTransport};
use connectrpc::{ConnectError, ErrorCode, Protocol};
use futures::future::{FutureExt, Shared};
use hyper::body::Incoming;
use hyper::client::conn::http2;
use hyper::http::uri::Authority;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use mendlog_api::{
    GetStatusRequest, GetTransfersRequest, LedgerServiceClient, ReplicaServiceClient, Role,
};
use parking_lot::Mutex;
use rustls::pki_types::ServerName;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::time::{Instant, timeout};
use uuid::Uuid;

use crate::transfer::id_to_wire;
use crate::{Error, Result, Tls};

/// Pings end a connection whose other side is gone, and with it any call that has no deadline.
const PING_INTERVAL: Duration = Duration::from_secs(5);
const PING_TIMEOUT: Duration = Duration::from_secs(10);
/// A connection that cannot carry a greeting in this time may be lost in the network, and is
/// replaced.
const GREETING_LIMIT: Duration = Duration::from_secs(3);
const DIAL_LIMIT: Duration = Duration::from_secs(6);
/// For up to this long after a dial has failed, its failure stands for the next.
const REDIAL_GAP: Duration = Duration::from_millis(100);
/// A feed that nobody reads fills its stream's window, and must leave room on the connection for
/// payments.
const STREAM_WINDOW: u32 = 4 << 20;
const CONNECTION_WINDOW: u32 = 1 << 30;
/// Decoded, a full message of small entries is many times its size on the wire.
const DECODED_LIMIT: usize = 256 << 20;

/// A replica's `host:port`.
#[derive(Clone, Debug)]
pub(crate) struct Address(Authority);

impl Address {
    pub fn parse(text: &str) -> Result<Self> {
        match text.parse::<Authority>() {
            Ok(authority) if authority.port().is_some() && !authority.host().is_empty() => {
                Ok(Self(authority))
            }
            _ => Err(Error::Invalid(format!(
                "the address {text:?} is not of the form host:port"
            ))),
        }
    }

    pub fn as_str(&self) -> &str {
        self.0.as_str()
    }
}

/// Why one attempt came to nothing.
#[derive(Clone, Debug)]
pub(crate) enum Failure {
    Silent(Duration),
    /// The connection could not be made, or broke.
    Unreachable(String),
    /// The replica said that it cannot answer now.
    Unable(String),
    Overloaded(String),
    /// This replica and this client do not trust each other. Another replica might.
    Distrusted(String),
    /// Every replica would say the same, and nothing ran.
    Final(Error),
}

impl Failure {
    pub fn nonsense() -> Self {
        Self::Unable("its answer makes no sense to this version of the client".to_owned())
    }

    fn transport(error: &dyn StdError) -> Self {
        let root = std::iter::successors(Some(error), |&error| error.source())
            .last()
            .unwrap_or(error);
        let text = root.to_string();
        // HTTP/2 keeps only the text of an error from the socket beneath it.
        if text.contains("received fatal alert") || text.contains("invalid peer certificate") {
            Self::Distrusted(text)
        } else {
            Self::Unreachable(text)
        }
    }

    /// The error for a caller whose last hope this was.
    pub fn into_error(self, address: &Address) -> Error {
        let address = address.as_str();
        match self {
            Self::Silent(waited) => {
                Error::Unavailable(format!("{address}: silent for {waited:.0?}"))
            }
            Self::Unreachable(text) | Self::Unable(text) | Self::Overloaded(text) => {
                Error::Unavailable(format!("{address}: {text}"))
            }
            Self::Distrusted(text) => Error::Denied(format!("{address}: {text}")),
            Self::Final(error) => error,
        }
    }
}

impl From<ConnectError> for Failure {
    fn from(error: ConnectError) -> Self {
        if let Some(source) = error.source() {
            return Self::transport(source);
        }
        let text = error
            .message
            .unwrap_or_else(|| error.code.as_str().to_owned());
        match error.code {
            ErrorCode::InvalidArgument | ErrorCode::AlreadyExists => {
                Self::Final(Error::Invalid(text))
            }
            ErrorCode::NotFound => Self::Final(Error::NotFound(text)),
            ErrorCode::FailedPrecondition => Self::Final(Error::StaleCursor(text)),
            ErrorCode::PermissionDenied => Self::Final(Error::Denied(text)),
            ErrorCode::Unauthenticated => Self::Distrusted(text),
            ErrorCode::ResourceExhausted => Self::Overloaded(text),
            ErrorCode::Unavailable | ErrorCode::DataLoss => Self::Unable(text),
            _ => Self::Unreachable(text),
        }
    }
}

/// How a link's opening ended, and when.
type Opened = (Result<Arc<Services>, Failure>, Instant);

pub(crate) struct Link {
    pub address: Address,
    tls: Option<Tls>,
    /// The connection of an earlier stay.
    kept: Option<Arc<Services>>,
    opening: OnceLock<Shared<BoxFuture<'static, Opened>>>,
}

impl Link {
    pub fn new(address: Address, tls: Option<Tls>) -> Self {
        Self {
            address,
            tls,
            kept: None,
            opening: OnceLock::new(),
        }
    }

    /// The link for the next stay at the same replica.
    pub fn again(&self) -> Self {
        let gap = REDIAL_GAP.mul_f32(0.5 + fastrand::f32() / 2.0);
        let (kept, opening) = match self.opened() {
            Some((Ok(services), _)) => (Some(services), OnceLock::new()),
            Some((Err(_), at)) if at.elapsed() >= gap => (None, OnceLock::new()),
            _ => (self.kept.clone(), self.opening.clone()),
        };
        Self {
            address: self.address.clone(),
            tls: self.tls.clone(),
            kept,
            opening,
        }
    }

    /// Waits until the replica has answered a greeting. The attempt goes on if the caller does not.
    pub async fn open(&self) -> Result<Arc<Services>, Failure> {
        let begin = || {
            let task = tokio::spawn(reach(
                self.address.clone(),
                self.tls.clone(),
                self.kept.clone(),
            ));
            let ended = |ended: Result<_, tokio::task::JoinError>| {
                ended.unwrap_or_else(|error| (Err(Failure::transport(&error)), Instant::now()))
            };
            task.map(ended).boxed().shared()
        };
        self.opening.get_or_init(begin).clone().await.0
    }

    /// Whether opening has succeeded. A link that failed to open is of no more use, whatever the
    /// reason.
    pub fn is_open(&self) -> bool {
        matches!(self.opened(), Some((Ok(_), _)))
    }

    /// Has the replica show, by a linearizable read, that it is up to date and in touch with a
    /// quorum.
    pub async fn probe(&self) -> Result<(), Failure> {
        let request = GetTransfersRequest {
            ids: vec![id_to_wire(Uuid::new_v4())],
            ..Default::default()
        };
        self.open().await?.ledger.get_transfers(request).await?;
        Ok(())
    }

    /// Why the replica refuses writes, if its last status said that it does.
    pub fn trouble(&self) -> Option<String> {
        let trouble = self.opened()?.0.ok()?.trouble.lock().clone();
        (!trouble.is_empty()).then_some(trouble)
    }

    fn opened(&self) -> Option<Opened> {
        self.opening.get()?.clone().now_or_never()
    }
}

async fn reach(address: Address, tls: Option<Tls>, kept: Option<Arc<Services>>) -> Opened {
    if let Some(services) = kept
        && let Ok(Ok(())) = timeout(GREETING_LIMIT, services.greet()).await
    {
        return (Ok(services), Instant::now());
    }
    (
        Services::dial(&address, tls.as_ref(), DIAL_LIMIT).await,
        Instant::now(),
    )
}

/// One connection, over which a replica has answered.
pub(crate) struct Services {
    pub ledger: LedgerServiceClient<Transport>,
    pub replica: ReplicaServiceClient<Transport>,
    pub transport: Transport,
    /// From the replica's last status.
    trouble: Mutex<String>,
}

impl Services {
    pub async fn dial(
        address: &Address,
        tls: Option<&Tls>,
        limit: Duration,
    ) -> Result<Arc<Self>, Failure> {
        let scheme = if tls.is_some() { "https" } else { "http" };
        let uri = format!("{scheme}://{}", address.as_str())
            .parse()
            .expect("the address was checked");
        let config = ClientConfig::new(uri)
            .with_protocol(Protocol::Grpc)
            .with_default_element_memory_limit(DECODED_LIMIT);
        let dial = Box::pin(async {
            let transport = connect(address, tls)
                .await
                .map_err(|error| Failure::transport(&*error))?;
            let services = Self {
                ledger: LedgerServiceClient::new(transport.clone(), config.clone()),
                replica: ReplicaServiceClient::new(transport.clone(), config),
                transport,
                trouble: Mutex::default(),
            };
            services.greet().await?;
            Ok(Arc::new(services))
        });
        timeout(limit, dial)
            .await
            .unwrap_or(Err(Failure::Silent(limit)))
    }

    /// Whether the replica answers, and is not still finding its place after a start.
    pub async fn is_up(&self) -> bool {
        self.role()
            .await
            .is_ok_and(|role| role != Some(Role::Recovering))
    }

    /// Whether it leads or follows, and knows of no reason to refuse writes.
    pub async fn is_serving(&self) -> bool {
        matches!(self.role().await, Ok(Some(Role::Primary | Role::Backup)))
            && self.trouble.lock().is_empty()
    }

    async fn greet(&self) -> Result<(), Failure> {
        self.role().await.map(drop)
    }

    /// Asks for the replica's status, and keeps its trouble. A role that this version does not know
    /// is `None`.
    async fn role(&self) -> Result<Option<Role>, Failure> {
        let status = self.replica.get_status(GetStatusRequest::default()).await?;
        status.view().trouble.clone_into(&mut self.trouble.lock());
        Ok(status.view().role.as_known())
    }
}

async fn connect(
    address: &Address,
    tls: Option<&Tls>,
) -> Result<Transport, Box<dyn StdError + Send + Sync>> {
    let socket = TcpStream::connect(address.as_str()).await?;
    socket.set_nodelay(true)?;
    let Some(tls) = tls else {
        return Ok(Transport::over(socket).await?);
    };
    let host = ServerName::try_from(address.0.host().trim_matches(['[', ']']).to_owned())?;
    let socket = tokio_rustls::TlsConnector::from(tls.0.clone())
        .connect(host, socket)
        .await?;
    Ok(Transport::over(socket).await?)
}

/// An HTTP/2 connection. It closes once it and all its calls are dropped.
#[derive(Clone)]
pub(crate) struct Transport(http2::SendRequest<ClientBody>);

impl Transport {
    async fn over(
        socket: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
    ) -> hyper::Result<Self> {
        let (sender, connection) = http2::Builder::new(TokioExecutor::new())
            .timer(TokioTimer::new())
            .keep_alive_interval(PING_INTERVAL)
            .keep_alive_timeout(PING_TIMEOUT)
            .keep_alive_while_idle(true)
            .initial_stream_window_size(STREAM_WINDOW)
            .initial_connection_window_size(CONNECTION_WINDOW)
            .handshake(TokioIo::new(socket))
            .await?;
        tokio::spawn(connection);
        Ok(Self(sender))
    }
}

impl ClientTransport for Transport {
    type ResponseBody = Incoming;
    type Error = hyper::Error;

    fn send(
        &self,
        request: hyper::Request<ClientBody>,
    ) -> BoxFuture<'static, hyper::Result<hyper::Response<Incoming>>> {
        Box::pin(self.0.clone().send_request(request))
    }
}
