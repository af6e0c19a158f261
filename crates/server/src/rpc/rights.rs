//! Who may make each call and see each page.
//!
//! A path that is not in [`ROUTES`] is served to nobody, and a replica does not start if it has an
//! RPC that is missing there. Which accounts and entries a permitted call reaches is for the ledger
//! to decide.

use connectrpc::ConnectError;
use hyper::header::ORIGIN;
use hyper::{Method, Request, StatusCode};
use mendlog_ledger::{Caller, Holder};

use crate::config::MAX_PATH_BYTES;

/// Every path of both HTTP ports, and the right that it needs.
#[rustfmt::skip]
const ROUTES: &[(&str, Right)] = &[
    ("/mendlog.v1.LedgerService/CreateTransfers", Right::Write),
    ("/mendlog.v1.LedgerService/StreamTransfers", Right::Write),
    ("/mendlog.v1.LedgerService/CreateAccounts", Right::Write),
    ("/mendlog.v1.LedgerService/ApplyControls", Right::Write), // A bank may send only its own `SetReceiving` and mark.
    ("/mendlog.v1.LedgerService/Propose", Right::Operate),
    ("/mendlog.v1.LedgerService/Approve", Right::Operate),

    ("/mendlog.v1.LedgerService/GetAccounts", Right::Read),
    ("/mendlog.v1.LedgerService/GetTransfers", Right::Read),
    ("/mendlog.v1.LedgerService/CheckTransfers", Right::Read),
    ("/mendlog.v1.LedgerService/GetHolds", Right::Read),
    ("/mendlog.v1.LedgerService/ListOpenHolds", Right::Read),
    ("/mendlog.v1.LedgerService/ListAccounts", Right::Read),
    ("/mendlog.v1.LedgerService/GetLogPosition", Right::Read),
    ("/mendlog.v1.LedgerService/GetStatement", Right::Read),
    ("/mendlog.v1.LedgerService/GetLimits", Right::Read),
    ("/mendlog.v1.LedgerService/GetPositions", Right::Read),
    ("/mendlog.v1.LedgerService/GetCycle", Right::Read),
    ("/mendlog.v1.LedgerService/GetReturnable", Right::Read),
    ("/mendlog.v1.LedgerService/ReadLog", Right::Read),
    ("/mendlog.v1.LedgerService/GetLogPage", Right::Read),
    ("/mendlog.v1.LedgerService/SearchLog", Right::Read),
    ("/mendlog.v1.LedgerService/GetIncarnation", Right::Read),
    ("/mendlog.v1.LedgerService/GetReceipt", Right::Read),
    ("/mendlog.v1.LedgerService/GetConsistency", Right::Read),
    ("/mendlog.v1.LedgerService/ListProposals", Right::Audit),

    ("/mendlog.v1.ReplicaService/GetStatus", Right::Connect),
    ("/mendlog.v1.ReplicaService/GetStateHash", Right::Audit),
    ("/mendlog.v1.ReplicaService/Scrub", Right::Operate),
    ("/mendlog.v1.ReplicaService/EndWait", Right::Operate),
    ("/mendlog.v1.ReplicaService/HandOver", Right::Operate),
    ("/mendlog.v1.ReplicaService/ChangeMembers", Right::Operate),
    ("/mendlog.v1.ReplicaService/AllowFounding", Right::Operate),

    ("/grpc.health.v1.Health/Check", Right::Connect),
    ("/grpc.health.v1.Health/Watch", Right::Connect),
    ("/grpc.reflection.v1.ServerReflection/ServerReflectionInfo", Right::Connect),
    ("/grpc.reflection.v1alpha.ServerReflection/ServerReflectionInfo", Right::Connect),

    ("/", Right::WatchOpenly),
    ("/console.css", Right::WatchOpenly),
    ("/console.js", Right::WatchOpenly),
    ("/draw.js", Right::WatchOpenly),
    ("/ledger.js", Right::WatchOpenly),
    ("/rights.json", Right::WatchOpenly),
    ("/icon.svg", Right::WatchOpenly),
    ("/console.json", Right::WatchOpenly),
    ("/banks.json", Right::Watch),
    ("/metrics", Right::WatchOpenly),
    ("/livez", Right::WatchOpenly),
    ("/readyz", Right::WatchOpenly),
];

/// What a caller needs in order to make a call or to see a page.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Right {
    /// Asking whether a replica is well.
    Connect,
    /// Seeing the whole status, and each bank's traffic.
    Watch,
    /// Like [`Self::Watch`], for a page that the `--http` port serves to anyone.
    WatchOpenly,
    /// Reading the accounts and entries that the holder's caller may see.
    Read,
    /// Reading what concerns the whole ledger.
    Audit,
    /// Writing as the holder's caller.
    Write,
    /// Running the scheme and the cluster.
    Operate,
}

impl Right {
    /// The right that a path needs, or `None` if nobody is served at that path.
    pub fn needed_for(path: &str) -> Option<Self> {
        ROUTES.iter().find(|it| it.0 == path).map(|it| it.1)
    }

    /// Whether a holder has this right.
    pub fn is_held_by(self, holder: Holder) -> bool {
        use Right::*;
        match holder {
            Holder::Operator(_) => true,
            Holder::Auditor(_) => matches!(self, Connect | Watch | WatchOpenly | Read | Audit),
            Holder::Monitor(_) => matches!(self, Connect | Watch | WatchOpenly),
            Holder::Bank(_) => matches!(self, Connect | Read | Write),
            Holder::BankReader(_) => matches!(self, Connect | Read),
        }
    }

    /// Who has this right, for a refusal.
    fn holders(self) -> &'static str {
        match self {
            Self::Connect => "a client",
            Self::Watch | Self::WatchOpenly => "the operator, an auditor or a monitor",
            Self::Read => "the operator, an auditor or a bank",
            Self::Audit => "the operator or an auditor",
            Self::Write => "the operator or a bank's full certificate",
            Self::Operate => "the operator",
        }
    }
}

/// Panics unless each of these RPCs, named `service/method`, is in [`ROUTES`].
pub(super) fn assert_all_listed<'a>(methods: impl Iterator<Item = &'a str>) {
    for method in methods {
        let is_listed = Right::needed_for(&format!("/{method}")).is_some();
        assert!(is_listed, "say who may call {method}, in {}", file!());
    }
}

/// Refuses a request on the client port, unless `holder` has the right to make it.
pub(super) fn check<B>(holder: Holder, request: &Request<B>) -> Result<(), ConnectError> {
    let path = request.uri().path();
    if path.len() > MAX_PATH_BYTES {
        return Err(ConnectError::unimplemented("no method has so long a name"));
    }
    let is_page = is_for_page(request);
    // The answer for an unlisted page says which pages there are.
    let Some(right) = Right::needed_for(path).or(is_page.then_some(Right::WatchOpenly)) else {
        let error = ConnectError::unimplemented(format!("method not found: {path}"));
        return Err(error.with_http_status(StatusCode::NOT_FOUND));
    };
    if !right.is_held_by(holder) {
        let holders = right.holders();
        let act = match is_page {
            true => "see the console and the metrics on this port".to_owned(),
            false => format!("call {}", path.rsplit('/').next().unwrap_or_default()),
        };
        return Err(ConnectError::permission_denied(format!(
            "only {holders} may {act}, and this certificate is for {holder}"
        )));
    }
    if holder.caller() == Caller::Operator && !is_page && may_be_forged(right, request) {
        return Err(ConnectError::permission_denied(
            "a web page may not call the API as the operator",
        ));
    }
    Ok(())
}

/// Whether a call comes from a web page, and is not one of the console's own reads.
///
/// A browser presents its certificate on behalf of any site that is open in it (cross-site request
/// forgery). Browsers add an `Origin` header to every POST, and other clients do not. No page can
/// choose its `Sec-Fetch-Site`.
fn may_be_forged<B>(right: Right, request: &Request<B>) -> bool {
    let headers = request.headers();
    let is_consoles_read = || {
        matches!(right, Right::Read | Right::Audit)
            && headers
                .get("sec-fetch-site")
                .is_some_and(|it| it == "same-origin")
    };
    headers.contains_key(ORIGIN) && !is_consoles_read()
}

/// Whether a request is a `GET` of a web page. A page's path has one segment, and an RPC's path has
/// two. `HEAD` requests are not accepted, because this HTTP/2 server would wrongly answer them with
/// a body.
pub(super) fn is_for_page<B>(request: &Request<B>) -> bool {
    request.method() == Method::GET && request.uri().path().rfind('/') == Some(0)
}
