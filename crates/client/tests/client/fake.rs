//! Fake replicas that fail according to a script, which real ones cannot be made to do at a chosen
//! moment.
//!
//! They serve real gRPC on loopback, and share one log. Each request runs once per client ID and
//! number, and a few special amounts produce refusals or errors. There are no other ledger rules.

use std::collections::{HashMap, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use connectrpc::{
    ConnectError, Encodable, ErrorCode, InboundStream, RequestContext, Response, Router, Server,
    ServiceRequest, ServiceResult, ServiceStream,
};
use futures::future::pending;
use futures::{StreamExt, stream};
use mendlog_client::api::*;
use mendlog_client::{Client, Options};
use parking_lot::Mutex;
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

/// A transfer of this amount is refused for insufficient funds.
pub const TOO_MUCH: u64 = 999;
/// The fake replicas reject a transfer of this amount as invalid. The client has no such rule, so
/// it does send the transfer.
pub const INVALID: u64 = 666;

/// A transfer of this amount is reported as a duplicate ID. See [`Fake::set_repeat`].
pub const SENT_BEFORE: u64 = 555;

/// The position at which a fake replica says that a repeat's ID was first used.
pub const FIRST_POSITION: u64 = 77;

/// One step of a replica's script: how it handles the next write, look-up, statement or feed
/// message.
#[derive(Clone, Copy)]
pub enum Step {
    Answer,
    AnswerAfter(Duration),
    Fail(ErrorCode),
    FailAfter(Duration, ErrorCode),
    RunThenFail(ErrorCode),
    /// Refuses the request as release 0.5 does one with a newer field.
    FailAsOlder,
    /// Runs a write, and then answers nothing at all, including that write.
    RunThenFreeze,
    /// Runs a write, fails its call, and then answers nothing at all.
    RunThenFailAndFreeze,
    /// Never runs or answers the call. If this step is next when a stream of writes opens, every
    /// write on that stream is received and ignored.
    Swallow,
}

/// The state that all the fake replicas share.
#[derive(Default)]
pub struct Shared {
    pub log: watch::Sender<Vec<Transfer>>,
    answers: Mutex<HashMap<(String, u64), WriteResponse>>,
    /// Every write that arrived, with the index of the replica that received it.
    pub received: Mutex<Vec<(usize, CreateTransfersRequest)>>,
    /// Every look-up of transfers that arrived.
    pub look_ups: Mutex<Vec<GetTransfersRequest>>,
    /// Where look-ups say that the ID window begins.
    pub window_start: Mutex<u64>,
    /// What look-ups say has been forgotten.
    pub forgotten: Mutex<Option<ForgottenIds>>,
    /// The size of the search of the archive that a check of transfers needs.
    pub unsearched: Mutex<u64>,
    /// If set, this changes the answer to each write.
    pub spoils_answers: Mutex<Option<fn(&mut WriteResponse)>>,
    /// How many connections have been made, to all replicas together.
    pub dials: AtomicUsize,
    /// If set, every feed is refused after this long, while all other calls are answered.
    pub refuses_feeds_after: Mutex<Option<Duration>>,
}

/// A cluster of fake replicas.
pub struct Fake {
    pub shared: Arc<Shared>,
    addresses: Vec<String>,
    replicas: Vec<Replica>,
}

impl Fake {
    /// Starts one replica for each script. After its script has ended, a replica answers normally.
    pub async fn start(scripts: &[&[Step]]) -> Self {
        let shared = Arc::<Shared>::default();
        let mut addresses = Vec::new();
        let mut replicas = Vec::new();
        for (index, script) in scripts.iter().enumerate() {
            let script = Mutex::new(script.iter().copied().collect());
            let state = State {
                index,
                shared: shared.clone(),
                script,
                frozen: Mutex::new(false),
                status: Mutex::default(),
                repeat: Mutex::default(),
            };
            let replica = Arc::new(Replica(Arc::new(state)));
            replicas.push(Replica::clone(&replica));
            let router = LedgerServiceExt::register(replica.clone(), Router::new());
            let router = ReplicaServiceExt::register(replica, router);
            let server = Server::bind("127.0.0.1:0").await.unwrap();
            addresses.push(count_dials(server.local_addr().unwrap(), shared.clone()).await);
            tokio::spawn(async { server.serve(router).await.unwrap() });
        }
        Self {
            shared,
            addresses,
            replicas,
        }
    }

    /// Sets what a replica says of each duplicate, and of each transfer that it is asked to check. Until
    /// then it is of release 0.5, which says nothing and has no such call.
    pub fn set_repeat(&self, replica: usize, kind: RepeatKind) {
        // A search that has not finished names no entry.
        let first_position = match kind {
            RepeatKind::Unknown => 0,
            _ => FIRST_POSITION,
        };
        self.set_repeat_at(replica, kind, first_position);
    }

    /// Like [`set_repeat`](Self::set_repeat), with the position of the ID's earlier use.
    pub fn set_repeat_at(&self, replica: usize, kind: RepeatKind, first_position: u64) {
        *self.replicas[replica].0.repeat.lock() = Some(Repeat {
            kind: kind.into(),
            first_outcome: Outcome::Accepted.into(),
            first_position,
            ..Default::default()
        });
    }

    /// Sets the release that a replica's status names.
    pub fn set_version(&self, replica: usize, version: &str) {
        self.replicas[replica].0.status.lock().version = version.into();
    }

    /// Freezes or thaws a replica. Calls that arrive while it is frozen are never answered.
    pub fn set_frozen(&self, replica: usize, frozen: bool) {
        *self.replicas[replica].0.frozen.lock() = frozen;
    }

    /// Sets what a replica's status reports from now on.
    pub fn set_status(&self, replica: usize, role: Role, trouble: &str) {
        *self.replicas[replica].0.status.lock() = GetStatusResponse {
            role: role.into(),
            trouble: trouble.into(),
            ..Default::default()
        };
    }

    /// A client that starts at replica 0.
    pub fn client(&self, options: Options) -> Client {
        Client::new(
            &self.addresses,
            Options {
                in_order: true,
                ..options
            },
        )
        .unwrap()
    }

    /// The replica and the request number of each write that arrived.
    pub fn received(&self) -> Vec<(usize, u64)> {
        self.shared
            .received
            .lock()
            .iter()
            .map(|(replica, request)| (*replica, request.request_number))
            .collect()
    }

    /// The amounts of the transfers in the log.
    pub fn amounts(&self) -> Vec<u64> {
        self.shared
            .log
            .borrow()
            .iter()
            .map(|transfer| transfer.amount)
            .collect()
    }
}

/// Starts a proxy to `server` that counts connections, and returns its address.
async fn count_dials(server: SocketAddr, shared: Arc<Shared>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        while let Ok((mut near, _)) = listener.accept().await {
            shared.dials.fetch_add(1, Relaxed);
            tokio::spawn(async move {
                let mut far = TcpStream::connect(server).await?;
                near.set_nodelay(true).and(far.set_nodelay(true))?;
                copy_bidirectional(&mut near, &mut far).await
            });
        }
    });
    address
}

#[derive(Clone)]
struct Replica(Arc<State>);

struct State {
    index: usize,
    shared: Arc<Shared>,
    script: Mutex<VecDeque<Step>>,
    frozen: Mutex<bool>,
    status: Mutex<GetStatusResponse>,
    repeat: Mutex<Option<Repeat>>,
}

impl Replica {
    async fn unless_frozen(&self) {
        if *self.0.frozen.lock() {
            pending::<()>().await;
        }
    }

    async fn run_step<T>(
        &self,
        run: impl FnOnce() -> Result<T, ConnectError>,
    ) -> Result<T, ConnectError> {
        self.unless_frozen().await;
        let step = self.0.script.lock().pop_front().unwrap_or(Step::Answer);
        match step {
            Step::Answer => run(),
            Step::AnswerAfter(delay) => {
                tokio::time::sleep(delay).await;
                run()
            }
            Step::Fail(code) => Err(ConnectError::new(code, "scripted")),
            Step::FailAfter(delay, code) => {
                tokio::time::sleep(delay).await;
                Err(ConnectError::new(code, "scripted"))
            }
            Step::FailAsOlder => Err(ConnectError::invalid_argument(
                "Transfer has a field that this replica's release does not know",
            )),
            Step::RunThenFail(code) => run().and(Err(ConnectError::new(code, "scripted"))),
            Step::RunThenFailAndFreeze => {
                *self.0.frozen.lock() = true;
                run().and(Err(ConnectError::unavailable("scripted")))
            }
            Step::Swallow => pending().await,
            Step::RunThenFreeze => {
                run()?;
                *self.0.frozen.lock() = true;
                pending().await
            }
        }
    }

    async fn write(self, request: CreateTransfersRequest) -> Result<WriteResponse, ConnectError> {
        self.0
            .shared
            .received
            .lock()
            .push((self.0.index, request.clone()));
        let mut answer = self.run_step(|| self.0.shared.run(request)).await?;
        let duplicates = (0..).zip(&answer.outcomes);
        let duplicates = duplicates.filter(|it| *it.1 == Outcome::DuplicateId);
        let repeat = self.0.repeat.lock().clone();
        let repeats = duplicates.filter_map(|(index, _)| {
            Some(Repeat {
                index,
                ..repeat.clone()?
            })
        });
        answer.repeats = repeats.collect();
        if let Some(spoil) = *self.0.shared.spoils_answers.lock() {
            spoil(&mut answer);
        }
        Ok(answer)
    }

    /// Waits for the entry after `position`. The script's next step then decides whether the entry
    /// is returned, delayed or replaced by an error.
    async fn entry_after(self, position: u64) -> Result<ReadLogResponse, ConnectError> {
        let delay = *self.0.shared.refuses_feeds_after.lock();
        if let Some(delay) = delay {
            tokio::time::sleep(delay).await;
            return Err(ConnectError::unavailable("scripted"));
        }
        let mut log = self.0.shared.log.subscribe();
        let transfer = log
            .wait_for(|log| log.len() as u64 > position)
            .await
            .unwrap()[position as usize]
            .clone();
        let entry = Entry {
            position: position + 1,
            outcome: Outcome::Accepted.into(),
            operation: Some(mendlog_client::api::entry::Operation::Transfer(
                transfer.into(),
            )),
            ..Default::default()
        };
        self.run_step(|| {
            Ok(ReadLogResponse {
                entries: vec![entry],
                ..Default::default()
            })
        })
        .await
    }
}

impl Shared {
    fn run(&self, request: CreateTransfersRequest) -> Result<WriteResponse, ConnectError> {
        let CreateTransfersRequest {
            client_id,
            request_number,
            transfers,
            ..
        } = request;
        if transfers.iter().any(|transfer| transfer.amount == INVALID) {
            return Err(ConnectError::invalid_argument("that amount is invalid"));
        }
        let mut answers = self.answers.lock();
        let answer = answers
            .entry((client_id.clone(), request_number))
            .or_insert_with(|| {
                let first_position = self.log.borrow().len() as u64 + 1;
                let outcome = |amount| match amount {
                    TOO_MUCH => Outcome::InsufficientFunds,
                    SENT_BEFORE => Outcome::DuplicateId,
                    _ => Outcome::Accepted,
                };
                let outcomes = transfers
                    .iter()
                    .map(|transfer| outcome(transfer.amount).into())
                    .collect();
                self.log.send_modify(|log| log.extend(transfers));
                WriteResponse {
                    client_id,
                    request_number,
                    first_position,
                    outcomes,
                    ..Default::default()
                }
            });
        Ok(answer.clone())
    }
}

/// Implements unary calls that return an empty response.
macro_rules! empty_answer {
    ($($call:ident($request:ty) -> $response:ty;)*) => {$(
        async fn $call<'a>(
            &'a self,
            _: RequestContext,
            _: ServiceRequest<'_, $request>,
        ) -> ServiceResult<impl Encodable<$response> + Send + use<'a>> {
            self.unless_frozen().await;
            Response::ok(<$response>::default())
        }
    )*};
}

#[allow(refining_impl_trait)]
impl LedgerService for Replica {
    empty_answer! {
        create_accounts(CreateAccountsRequest) -> WriteResponse;
        propose(ProposeRequest) -> WriteResponse;
        approve(ApproveRequest) -> WriteResponse;
        list_proposals(ListProposalsRequest) -> ListProposalsResponse;
        get_accounts(GetAccountsRequest) -> GetAccountsResponse;
        get_positions(GetPositionsRequest) -> GetPositionsResponse;
        get_cycle(GetCycleRequest) -> GetCycleResponse;
        get_returnable(GetReturnableRequest) -> GetReturnableResponse;
        get_holds(GetHoldsRequest) -> GetHoldsResponse;
        list_open_holds(ListOpenHoldsRequest) -> ListOpenHoldsResponse;
        list_accounts(ListAccountsRequest) -> ListAccountsResponse;
        get_log_position(GetLogPositionRequest) -> GetLogPositionResponse;
        get_log_page(ReadLogRequest) -> ReadLogResponse;
        search_log(SearchLogRequest) -> SearchLogResponse;
        get_incarnation(GetIncarnationRequest) -> GetIncarnationResponse;
        get_receipt(GetReceiptRequest) -> GetReceiptResponse;
        get_consistency(GetConsistencyRequest) -> GetConsistencyResponse;
    }

    async fn get_transfers(
        &self,
        _: RequestContext,
        request: ServiceRequest<'_, GetTransfersRequest>,
    ) -> ServiceResult<GetTransfersResponse> {
        let shared = &self.0.shared;
        shared.look_ups.lock().push(request.to_owned_message());
        let found = GetTransfersResponse {
            window_start: *shared.window_start.lock(),
            forgotten: shared.forgotten.lock().clone().into(),
            ..Default::default()
        };
        self.run_step(|| Ok(found)).await.map(Response::new)
    }

    async fn check_transfers(
        &self,
        _: RequestContext,
        request: ServiceRequest<'_, CheckTransfersRequest>,
    ) -> ServiceResult<CheckTransfersResponse> {
        let repeat = self.0.repeat.lock().clone();
        let mut repeat = repeat.ok_or_else(|| ConnectError::unimplemented("method not found"))?;
        let unsearched = *self.0.shared.unsearched.lock();
        if request.view().skip_archive && unsearched > 0 {
            repeat.kind = RepeatKind::Unknown.into();
            repeat.first_position = 0;
        }
        Response::ok(CheckTransfersResponse {
            repeats: vec![repeat],
            unsearched,
            ..Default::default()
        })
    }

    async fn get_statement(
        &self,
        _: RequestContext,
        _: ServiceRequest<'_, GetStatementRequest>,
    ) -> ServiceResult<GetStatementResponse> {
        self.run_step(|| Ok(GetStatementResponse::default()))
            .await
            .map(Response::new)
    }

    async fn apply_controls(
        &self,
        _: RequestContext,
        _: ServiceRequest<'_, ApplyControlsRequest>,
    ) -> ServiceResult<WriteResponse> {
        Err(ConnectError::unimplemented(
            "controls are tested against a real cluster",
        ))
    }

    async fn get_limits(
        &self,
        _: RequestContext,
        _: ServiceRequest<'_, GetLimitsRequest>,
    ) -> ServiceResult<GetLimitsResponse> {
        Err(ConnectError::unimplemented(
            "limits are tested against a real cluster",
        ))
    }

    async fn create_transfers(
        &self,
        _: RequestContext,
        request: ServiceRequest<'_, CreateTransfersRequest>,
    ) -> ServiceResult<WriteResponse> {
        Response::ok(self.clone().write(request.to_owned_message()).await?)
    }

    async fn stream_transfers(
        &self,
        _: RequestContext,
        requests: InboundStream<CreateTransfersRequest>,
    ) -> ServiceResult<ServiceStream<WriteResponse>> {
        let replica = self.clone();
        if self
            .0
            .script
            .lock()
            .pop_front_if(|step| matches!(step, Step::Swallow))
            .is_some()
        {
            return Response::stream_ok(requests.filter_map(move |request| {
                let received = request.map(|request| (replica.0.index, request.to_owned_message()));
                replica.0.shared.received.lock().extend(received);
                async { None }
            }));
        }
        Response::stream_ok(requests.then(move |request| {
            let replica = replica.clone();
            async { replica.write(request?.to_owned_message()).await }
        }))
    }

    async fn read_log(
        &self,
        _: RequestContext,
        request: ServiceRequest<'_, ReadLogRequest>,
    ) -> ServiceResult<ServiceStream<ReadLogResponse>> {
        let limit = if request.limit == 0 {
            usize::MAX
        } else {
            request.limit as usize
        };
        let replica = self.clone();
        let positions = stream::iter(request.after_position..).take(limit);
        Response::stream_ok(positions.then(move |position| replica.clone().entry_after(position)))
    }
}

#[allow(refining_impl_trait)]
impl ReplicaService for Replica {
    async fn get_status(
        &self,
        _: RequestContext,
        _: ServiceRequest<'_, GetStatusRequest>,
    ) -> ServiceResult<GetStatusResponse> {
        self.unless_frozen().await;
        Response::ok(self.0.status.lock().clone())
    }

    empty_answer! {
        get_state_hash(GetStateHashRequest) -> GetStateHashResponse;
        scrub(ScrubRequest) -> ScrubResponse;
        hand_over(HandOverRequest) -> HandOverResponse;
        change_members(ChangeMembersRequest) -> ChangeMembersResponse;
        allow_founding(AllowFoundingRequest) -> AllowFoundingResponse;
        end_wait(EndWaitRequest) -> EndWaitResponse;
    }
}
