//! A connection to one replica ([`Link`]), and the ways that an attempt on it can fail
//! ([`Failure`]).
//!
//! A link opens with a status call, because a successful connection proves little: a frozen process
//! still accepts TCP connections, and with TLS 1.3 a client learns that its certificate was
//! rejected only when it reads. No write is sent to a replica that has not answered the status
//! call. So when a cluster is down, callers learn that nothing ran instead of getting an unknown
//! outcome.
//!
//! Each time the client switches to a replica it makes a new link, which reuses the previous link's
//! connection if the connection still works. A timeout usually means a problem in the cluster
//! rather than a broken connection, and redialing after every timeout would use up ports and the
//! replicas' time during an outage. Only one task dials a replica at a time, however many callers
//! are waiting.

mod incarnation;

use std::collections::BTreeMap;
use std::error::Error as StdError;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use connectrpc::client::{BoxFuture, ClientBody, ClientConfig, ClientTransport};
use connectrpc::{ConnectError, ErrorCode, Protocol};
use futures::future::{FutureExt, Shared};
use hyper::body::Incoming;
use hyper::client::conn::http2;
use hyper::http::uri::Authority;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use mendlog_api::reason::Reason;
use mendlog_api::{
    GetStatusRequest, GetTransfersRequest, LedgerServiceClient, ReplicaServiceClient, Role,
};
use parking_lot::Mutex;
use rustls::pki_types::ServerName;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::time::{Instant, timeout};
use uuid::Uuid;

pub(crate) use self::incarnation::Incarnation;
use crate::transfer::{IdForm, id_to_wire};
use crate::{Cause, Why};
use crate::{Error, Result, Tls};

/// How often an idle connection is pinged. An unanswered ping closes the connection, which also
/// ends any call that has no deadline.
const PING_INTERVAL: Duration = Duration::from_secs(5);
/// How long a ping may go unanswered before the connection is closed.
const PING_TIMEOUT: Duration = Duration::from_secs(10);
/// When a link reuses an existing connection, it first makes a status call on it. If that is not
/// answered within this time, the connection is presumed lost and is replaced.
const REUSE_TIMEOUT: Duration = Duration::from_secs(3);
/// How long connecting, the TLS handshake and the opening status call may take together.
const DIAL_TIMEOUT: Duration = Duration::from_secs(6);
/// After a failed connection attempt, further attempts fail with the same error instead of
/// connecting again, for a random 50 to 100% of this time.
const REDIAL_GAP: Duration = Duration::from_millis(100);
/// The HTTP/2 receive window of a stream, in bytes. It is far below the connection's window, so
/// that an unread feed cannot block the answers to payments.
const STREAM_WINDOW: u32 = 4 << 20;
/// The HTTP/2 receive window of a connection, in bytes.
const CONNECTION_WINDOW: u32 = 1 << 30;
/// The largest answer. A look-up of 10,000 IDs that several senders have used can pass gRPC's
/// default of 4 MiB.
const MAX_ANSWER_BYTES: usize = 64 << 20;
/// The most memory for one decoded response, in bytes. A full message of small entries takes many
/// times its encoded size once decoded.
const DECODED_LIMIT: usize = 256 << 20;

/// From this level, every replica takes binary IDs and sends compact feeds.
const BINARY_IDS_LEVEL: u32 = 6;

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

/// Why one attempt at one replica failed.
#[derive(Clone, Debug)]
pub(crate) enum Failure {
    /// The replica did not answer within this time.
    Silent(Duration),
    /// The connection could not be made, or broke.
    Unreachable(Why),
    /// The replica said that it cannot answer now.
    Unavailable(Why),
    /// The replica refused the call because of overload or a rate limit.
    Overloaded(Why),
    /// The TLS session failed, most likely because one side rejected the other's certificate. The
    /// attempt may still succeed at another replica. A session can also fail after a write has run.
    Untrusted(Why),
    /// The replica answered that it does not accept the caller's certificate, so nothing ran.
    Unauthenticated(Why),
    /// Every replica would give this error, and nothing ran.
    Final(Error),
}

impl Failure {
    /// The failure for a response that this client cannot decode.
    pub fn bad_answer() -> Self {
        Self::Unavailable("its answer makes no sense to this version of the client".into())
    }

    /// Whether the replica itself said that it did not run the attempt.
    pub fn proves_nothing_ran(&self) -> bool {
        matches!(self, Self::Final(_) | Self::Unauthenticated(_))
    }

    fn transport(error: &(dyn StdError + 'static)) -> Self {
        let why = Why::of_transport(error);
        // Match on the text, because the HTTP/2 library keeps only the text of a socket's error.
        if why.contains("received fatal alert") || why.contains("invalid peer certificate") {
            Self::Untrusted(why.reworded(|it| format!("a certificate was refused: {it}")))
        } else {
            Self::Unreachable(why)
        }
    }

    /// Converts this failure to the error that a caller gets if no further attempt is made.
    pub fn into_error(self, address: &Address) -> Error {
        let at_address = |text: &str| format!("{}: {text}", address.as_str());
        match self {
            Self::Silent(waited) => {
                Error::Unavailable(at_address(&format!("silent for {waited:.0?}")).into())
            }
            Self::Unreachable(why) | Self::Unavailable(why) | Self::Overloaded(why) => {
                Error::Unavailable(why.reworded(at_address))
            }
            Self::Untrusted(why) | Self::Unauthenticated(why) => {
                Error::Denied(why.reworded(at_address))
            }
            Self::Final(error) => error,
        }
    }
}

impl From<ConnectError> for Failure {
    fn from(error: ConnectError) -> Self {
        if let Some(source) = error.source() {
            return Self::transport(source);
        }
        let cause = Cause::Replica(Reason::of(&error));
        let text = error
            .message
            .unwrap_or_else(|| error.code.as_str().to_owned());
        let why = |text| Why::new(text, cause);
        match error.code {
            ErrorCode::InvalidArgument | ErrorCode::AlreadyExists => {
                Self::Final(Error::Invalid(text))
            }
            ErrorCode::NotFound => Self::Final(Error::NotFound(text)),
            ErrorCode::FailedPrecondition => Self::Final(Error::Precondition(why(text))),
            ErrorCode::PermissionDenied => Self::Final(Error::Denied(why(text))),
            ErrorCode::Unauthenticated => Self::Unauthenticated(text.into()),
            ErrorCode::ResourceExhausted => Self::Overloaded(why(text)),
            ErrorCode::Unavailable | ErrorCode::DataLoss => Self::Unavailable(why(text)),
            // Another replica may have been upgraded.
            ErrorCode::Unimplemented => {
                Self::Unavailable(format!("its release is older than this client's: {text}").into())
            }
            _ => Self::Unreachable(text.into()),
        }
    }
}

/// The result of opening a link, and the time at which the attempt ended.
type Opened = (Result<Arc<Services>, Failure>, Instant);

/// The client's use of one replica, from switching to it until the next failure. It connects on
/// first use, and is replaced by a new `Link` after a failure.
pub(crate) struct Link {
    pub address: Address,
    tls: Option<Tls>,
    /// The only incarnation in which the link may open, if the client is bound to one.
    incarnation: Option<Incarnation>,
    /// The previous link's connection, which is tried before dialing.
    kept: Option<Arc<Services>>,
    /// The attempt to open the link, and when it began.
    opening: OnceLock<(Shared<BoxFuture<'static, Opened>>, Instant)>,
}

impl Link {
    /// A link that has not been opened.
    pub fn new(address: Address, tls: Option<Tls>, incarnation: Option<Incarnation>) -> Self {
        Self {
            address,
            tls,
            incarnation,
            kept: None,
            opening: OnceLock::new(),
        }
    }

    /// Creates a new link to the same replica. The new link reuses this link's connection, or
    /// shares its attempt to connect if that attempt is unfinished or has just failed.
    pub fn renewed(&self) -> Self {
        let gap = REDIAL_GAP.mul_f32(0.5 + fastrand::f32() / 2.0);
        let (kept, opening) = match self.opened() {
            Some((Ok(services), _)) => (Some(services), OnceLock::new()),
            Some((Err(_), at)) if at.elapsed() >= gap => (None, OnceLock::new()),
            _ => (self.kept.clone(), self.opening.clone()),
        };
        Self {
            address: self.address.clone(),
            tls: self.tls.clone(),
            incarnation: self.incarnation,
            kept,
            opening,
        }
    }

    /// Waits until the replica has answered the opening status call. The attempt continues even if
    /// the caller stops waiting.
    pub async fn open(&self) -> Result<Arc<Services>, Failure> {
        let begin = || {
            let task = tokio::spawn(open_connection(
                self.address.clone(),
                self.tls.clone(),
                self.incarnation,
                self.kept.clone(),
            ));
            let ended = |ended: Result<_, tokio::task::JoinError>| {
                ended.unwrap_or_else(|error| (Err(Failure::transport(&error)), Instant::now()))
            };
            (task.map(ended).boxed().shared(), Instant::now())
        };
        self.opening.get_or_init(begin).0.clone().await.0
    }

    /// When the attempt to open the link began, if it has.
    pub fn opening_since(&self) -> Option<Instant> {
        self.opening.get().map(|&(_, began)| began)
    }

    /// Whether the link has opened successfully. A link that failed to open never tries again: see
    /// [`Self::renewed`].
    pub fn is_open(&self) -> bool {
        matches!(self.opened(), Some((Ok(_), _)))
    }

    /// Makes a linearizable read, which shows that the replica is up to date and can reach a
    /// quorum.
    pub async fn probe(&self) -> Result<(), Failure> {
        let request = GetTransfersRequest {
            ids: vec![id_to_wire(Uuid::new_v4())],
            ..Default::default()
        };
        self.open().await?.ledger.get_transfers(request).await?;
        Ok(())
    }

    /// The problem that the replica reported in its last status response, if any.
    pub fn trouble(&self) -> Option<String> {
        let trouble = self.opened()?.0.ok()?.trouble.lock().clone();
        (!trouble.is_empty()).then_some(trouble)
    }

    fn opened(&self) -> Option<Opened> {
        self.opening.get()?.0.clone().now_or_never()
    }
}

async fn open_connection(
    address: Address,
    tls: Option<Tls>,
    incarnation: Option<Incarnation>,
    kept: Option<Arc<Services>>,
) -> Opened {
    if let Some(services) = kept
        && let Ok(Ok(())) = timeout(REUSE_TIMEOUT, services.check_status()).await
    {
        return (Ok(services), Instant::now());
    }
    let dial = async {
        let services = Services::dial(&address, tls.as_ref(), DIAL_TIMEOUT).await?;
        if let Some(incarnation) = incarnation {
            let checked = timeout(DIAL_TIMEOUT, incarnation.expect(&services)).await;
            checked.map_err(|_| Failure::Silent(DIAL_TIMEOUT))??;
        }
        Ok(services)
    };
    (dial.await, Instant::now())
}

/// The API's services on one connection, on which the replica has answered at least once.
pub(crate) struct Services {
    pub ledger: LedgerServiceClient<Transport>,
    pub replica: ReplicaServiceClient<Transport>,
    pub transport: Transport,
    /// The replica's certificate, in DER. `None` without TLS.
    pub certificate: Option<Vec<u8>>,
    /// The `trouble` text of the replica's last status.
    trouble: Mutex<String>,
    /// The ledger's level in that status.
    level: AtomicU32,
    /// Whether that status came from a release before 0.5.0.
    ignores_unknown_fields: AtomicBool,
}

impl Services {
    /// Connects to a replica and makes the opening status call, all within `limit`.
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
            .with_default_max_message_size(MAX_ANSWER_BYTES)
            .with_default_element_memory_limit(DECODED_LIMIT);
        let dial = Box::pin(async {
            let (transport, certificate) = connect(address, tls)
                .await
                .map_err(|error| Failure::transport(&*error))?;
            let services = Self {
                ledger: LedgerServiceClient::new(transport.clone(), config.clone()),
                replica: ReplicaServiceClient::new(transport.clone(), config),
                transport,
                certificate,
                trouble: Mutex::default(),
                level: AtomicU32::new(0),
                ignores_unknown_fields: AtomicBool::new(false),
            };
            services.check_status().await?;
            Ok(Arc::new(services))
        });
        timeout(limit, dial)
            .await
            .unwrap_or(Err(Failure::Silent(limit)))
    }

    /// The best form of IDs that the replica understands. The ledger's level decides, and not the
    /// replica's release, because a proxy may pass each call to a different replica.
    pub fn id_form(&self) -> IdForm {
        match self.level.load(Relaxed) {
            ..BINARY_IDS_LEVEL => IdForm::Text,
            _ => IdForm::Bytes,
        }
    }

    /// Fails if the replica would ignore a field that it does not know, and `has_newer_field` says that a
    /// request has one. It would then run another request than the caller's, and report success.
    pub fn check_understood(&self, has_newer_field: impl FnOnce() -> bool) -> Result<(), Failure> {
        if self.ignores_unknown_fields.load(Relaxed) && has_newer_field() {
            let why = "the replica runs a release from before 0.5.0, which would ignore part of this request; upgrade the replicas first";
            return Err(Failure::Final(Error::Precondition(why.into())));
        }
        Ok(())
    }

    /// Whether the replica answers a status call, with a role other than `Recovering`.
    pub async fn is_up(&self) -> bool {
        self.role()
            .await
            .is_ok_and(|role| role != Some(Role::Recovering))
    }

    /// Whether the replica is a primary or a backup, and reports no problem.
    pub async fn is_serving(&self) -> bool {
        matches!(self.role().await, Ok(Some(Role::Primary | Role::Backup)))
            && self.trouble.lock().is_empty()
    }

    async fn check_status(&self) -> Result<(), Failure> {
        self.role().await.map(drop)
    }

    /// Fetches the replica's status, and stores its `trouble` text. Returns `None` for a role that
    /// this version does not know.
    async fn role(&self) -> Result<Option<Role>, Failure> {
        let status = self.replica.get_status(GetStatusRequest::default()).await?;
        status.view().trouble.clone_into(&mut self.trouble.lock());
        self.level.store(status.view().level, Relaxed);
        let is_old = matches!(
            status.view().version.as_bytes(),
            [b'0', b'.', b'0'..=b'4', b'.', ..]
        );
        self.ignores_unknown_fields.store(is_old, Relaxed);
        Ok(status.view().role.as_known())
    }
}

/// Puts a different one of a name's `hosts` first each time. One name may stand for every replica, and a
/// replica that hangs still accepts connections, so the first would otherwise be tried for ever.
fn take_turns(name: &str, hosts: &mut [SocketAddr]) {
    static TURNS: Mutex<BTreeMap<String, usize>> = Mutex::new(BTreeMap::new());
    // The resolver has put first the IP version that is likelier to work.
    let preferred = hosts
        .iter()
        .take_while(|it| it.is_ipv4() == hosts[0].is_ipv4())
        .count();
    let hosts = &mut hosts[..preferred];
    if hosts.len() > 1 {
        // The resolver's own order may change between calls, and could cancel the turn.
        hosts.sort_unstable();
        let mut turns = TURNS.lock();
        let turn = turns
            .entry(name.to_owned())
            .or_insert_with(|| fastrand::usize(..));
        *turn = turn.wrapping_add(1);
        hosts.rotate_left(*turn % hosts.len());
    }
}

/// Connects to a replica. With TLS, also returns its certificate.
async fn connect(
    address: &Address,
    tls: Option<&Tls>,
) -> Result<(Transport, Option<Vec<u8>>), Box<dyn StdError + Send + Sync>> {
    let mut hosts = Vec::from_iter(tokio::net::lookup_host(address.as_str()).await?);
    take_turns(address.as_str(), &mut hosts);
    let socket = TcpStream::connect(&hosts[..]).await?;
    socket.set_nodelay(true)?;
    let Some(tls) = tls else {
        return Ok((Transport::over(socket).await?, None));
    };
    let host = ServerName::try_from(address.0.host().trim_matches(['[', ']']).to_owned())?;
    let socket = tokio_rustls::TlsConnector::from(tls.0.clone())
        .connect(host, socket)
        .await?;
    let chain = socket.get_ref().1.peer_certificates();
    let certificate = chain
        .and_then(<[_]>::first)
        .ok_or("it has no certificate")?;
    let certificate = certificate.to_vec();
    Ok((Transport::over(socket).await?, Some(certificate)))
}

/// An HTTP/2 connection. It closes once all its clones and calls have been dropped.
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_host_of_a_name_is_tried_first_in_turn() {
        let hosts = [1, 2, 3].map(|it| SocketAddr::from(([10, 0, 0, it], 7400)));
        let mut firsts = [0, 1, 2].map(|shift| {
            let mut resolved = hosts;
            resolved.rotate_left(shift);
            take_turns("ledger:7400", &mut resolved);
            resolved[0]
        });
        firsts.sort_unstable();
        assert_eq!(firsts, hosts);
    }
}
