//! [`Client`], the public interface for writing to and reading from the ledger.
//!
//! Transfers go through the [`pipeline`](crate::pipeline). All other calls go directly through the
//! [`route`](crate::route), which retries them.

pub(crate) mod find;
mod repeats;

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use mendlog_api as api;
use serde::Serialize;
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;
use uuid::Uuid;

use self::find::Scope;
use crate::batcher::{Caller, Command, Lane, Payment, runtime_gone};
use crate::error::require;
use crate::link::{Address, Failure, Incarnation, Services};
use crate::pipeline::Pipeline;
use crate::request::{Answered, Items, Numbering, Request};
use crate::route::{CallKind, Route};
use crate::transfer::nanos_since_1970;
use crate::validation::{check_all, check_count, check_transfers};
use crate::{
    Account, AccountId, AccountState, BankLimits, Control, Entry, Error, Feed, Options, Period,
    Receipts, Result, Stats, Transfer, Unresolved,
};

/// The longest deadline. Longer ones, such as `Duration::MAX`, are clamped so that adding times
/// cannot overflow.
const MAX_DEADLINE: Duration = Duration::from_secs(10 * 365 * 24 * 3600);

/// A client of one cluster. Clones are cheap, and share one connection and its batches.
///
/// Concurrent calls are not ordered. To make one payment follow another, await the first, or pass
/// both to one [`Client::submit`]. Dropping a write's future does not cancel the write.
#[derive(Clone)]
pub struct Client {
    route: Arc<Route>,
    numbering: Arc<Numbering>,
    /// One for each [`Lane`].
    pipelines: Arc<[mpsc::UnboundedSender<Command>; Lane::COUNT]>,
    deadline: Duration,
    /// Without TLS every caller is the operator, so there is only one sender.
    has_tls: bool,
}

/// The sender whose transfer IDs a look-up refers to. Each bank has its own namespace of IDs, and
/// so does the operator.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sender {
    /// The ID is one that the caller itself sent.
    Own,
    /// The ID is one that the operator sent.
    Operator,
    /// The ID is one that the bank with this number sent.
    Bank(u32),
}

impl Sender {
    /// The value of a request's `sender_bank` field.
    pub(crate) fn to_wire(self) -> Option<u32> {
        match self {
            Self::Own => None,
            Self::Operator => Some(0),
            Self::Bank(bank) => Some(bank),
        }
    }
}

/// Where [`Client::search_transfers`] looks. The default is every sender's IDs in the ID window.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Search {
    /// The sender whose transfer IDs are searched. `None` searches as [`Client::transfers`] does.
    pub sender: Option<Sender>,
    /// Inclusive start of the time range to search. If `since` or `until` is set, the search covers
    /// the entries logged in that range instead of the ID window (the recent history in which
    /// transfer IDs are indexed). Older history is read from the archive, an epoch at a time, so
    /// keep the range short.
    pub since: Option<SystemTime>,
    /// Inclusive end of the time range to search.
    pub until: Option<SystemTime>,
}

/// What a search for transfers found.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Found {
    /// The entries that were found, in the order of the requested IDs.
    pub entries: Vec<Entry>,
    /// The requested IDs that were not found in the ID window, and that may have been used in older
    /// history. Empty if the ID window still covers the whole log, or if a time range was searched.
    pub not_in_window: Vec<Uuid>,
    /// The start of the ID window, in nanoseconds since 1970: every entry logged after this time is
    /// in the window. It is 0 while the window covers the whole log.
    pub window_start: u64,
    /// An undated ID that was logged after this time has not been forgotten. It is earlier than
    /// `window_start` only for a look-up that covers the IDs which are kept for good.
    pub kept_since: u64,
    /// When the ledger was raised to level 4, or 0 if it was founded there. `None` below level 4, and
    /// for a look-up that does not cover the IDs which are kept for good.
    pub level_4_since: Option<u64>,
    /// Whether the ledger was upgraded, and now refuses the repeat of every version 7 ID from below level 4 by itself.
    pub refuses_early_ids: bool,
}

/// A page of an account's history.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Statement {
    /// The log position as of which the statement was read.
    pub position: u64,
    /// The account's state as of `position`. This is its current state even on a page of older
    /// transfers.
    pub account: AccountState,
    /// Accepted transfers that name the account, newest first.
    pub entries: Vec<Entry>,
    /// The account's balance just after each transfer in `entries`.
    pub balances: Vec<i64>,
}

impl Client {
    /// Creates a client of the replicas at `addresses`, each a `host:port`. It connects on first
    /// use.
    ///
    /// # Panics
    ///
    /// If called outside a Tokio runtime. That runtime must keep running while the client is used,
    /// since it sends the payments and enforces their deadlines. If it is shut down, a payment that
    /// is in flight gets [`Error::Unknown`], which another client can resolve.
    pub fn new(
        addresses: impl IntoIterator<Item = impl AsRef<str>>,
        options: Options,
    ) -> Result<Self> {
        let addresses = addresses
            .into_iter()
            .map(|address| Address::parse(address.as_ref()));
        let deadline = options.deadline.min(MAX_DEADLINE);
        let route = Route::new(addresses.collect::<Result<_>>()?, options)?;
        Ok(Self::over(route, deadline, None))
    }

    fn over(route: Arc<Route>, deadline: Duration, incarnation: Option<u64>) -> Self {
        let numbering = Arc::new(Numbering::new(incarnation));
        Self {
            pipelines: Arc::new(std::array::from_fn(|_| {
                Pipeline::spawn(route.clone(), numbering.clone())
            })),
            has_tls: route.options.tls.is_some(),
            route,
            numbering,
            deadline,
        }
    }

    /// The log's present incarnation, and a new client that makes calls only in that one. After a
    /// restore its calls get [`Error::Precondition`], or [`Error::Unknown`] if they may have run before it.
    pub async fn until_restored(&self) -> Result<(u64, Self)> {
        let is_bank = self.has_tls && self.is_bank().await?;
        let read =
            |services: Arc<Services>| async move { Incarnation::read(&services, is_bank).await };
        let present = self.call(CallKind::Read, 0, read).await?;
        let bound = Self::over(
            self.route.bound_to(present),
            self.deadline,
            self.numbering.incarnation,
        );
        Ok((present.number, bound))
    }

    /// The log's present incarnation, which is 0 until the ledger is restored.
    pub async fn incarnation(&self) -> Result<u64> {
        Ok(self.until_restored().await?.0)
    }

    /// A client whose transfers name `incarnation`, and so pass the fence of the restore that began it.
    ///
    /// After a restore, a transfer that may be older than it gets [`Error::Precondition`], since it may
    /// have been refused. Send it with this client once your records show that it was not.
    pub fn in_incarnation(&self, incarnation: u64) -> Self {
        Self::over(self.route.clone(), self.deadline, Some(incarnation))
    }

    /// The last position that the log is known to share with the earlier `incarnation`. After
    /// [`Error::StaleCursor`], undo what you read after it, and resume from there. `None` if the ledger
    /// does not know that incarnation: read those entries again, and reconcile from the first that differs.
    pub async fn last_kept_position(&self, incarnation: u64) -> Result<Option<u64>> {
        self.read(1, |services| async move {
            let request = api::GetIncarnationRequest {
                incarnation,
                ..Default::default()
            };
            let answer = services.ledger.get_incarnation(request).await?;
            Ok(answer.view().last_kept_position)
        })
        .await
    }

    /// When the ledger was opened after the last restore that may have given entries up, in nanoseconds since
    /// 1970, or 0.
    pub async fn fenced_until(&self) -> Result<u64> {
        self.read(1, |services| async move {
            let answer = services.ledger.get_incarnation(Default::default()).await?;
            Ok(answer.view().fenced_until)
        })
        .await
    }

    /// A clone whose calls have a different deadline.
    pub fn with_deadline(&self, deadline: Duration) -> Self {
        Self {
            deadline: deadline.min(MAX_DEADLINE),
            ..self.clone()
        }
    }

    /// How often the client has switched replicas, and been told to slow down.
    pub fn stats(&self) -> Stats {
        self.route.stats()
    }

    /// Makes one transfer, and returns its log position. A refusal is [`Error::Refused`].
    ///
    /// If you have sent the same transfer with this ID before, even from another process, this
    /// returns the original outcome. If you have sent a different transfer with this ID, this
    /// returns [`Error::IdConflict`].
    pub async fn pay(&self, transfer: Transfer) -> Result<u64> {
        let closing = transfer.kind.hold_id().map(|_| Box::new(transfer.clone()));
        let due = self.due();
        let mut result = self.submit(vec![transfer]).await?.all_accepted();
        if let (Err(Error::Refused(receipt)), Some(closing)) = (&mut result, closing) {
            if receipt.outcome == crate::Outcome::HoldNotOpen {
                // The refusal is final, so it is reported even if its cause cannot be read in time.
                let why = Box::pin(self.why_not_open(&closing, receipt.position));
                if let Ok(Ok(why)) = tokio::time::timeout_at(due, why).await {
                    receipt.why_not_open = why;
                }
            }
            receipt.hold_may_be_open = closing.may_leave_hold_open(receipt.why_not_open);
        }
        result
    }

    /// Makes from 1 to 10,000 transfers, in order and at adjacent positions. Each is accepted or
    /// refused independently, unless [linked](Transfer::linked). A transfer that you have sent
    /// before with the same ID gets its original receipt, marked [`earlier`](crate::Receipt::earlier).
    pub async fn submit(&self, transfers: Vec<Transfer>) -> Result<Receipts> {
        check_transfers(&transfers)?;
        let due = self.due();
        let answered = self
            .command(|caller| Command::Pay(Payment { transfers, caller }))
            .await?;
        self.with_first_outcomes(answered, due).await
    }

    /// Opens from 1 to 10,000 accounts. A bank may open accounts only for itself, with no
    /// overdraft, and in a currency in which it already has an account.
    pub async fn create_accounts(&self, accounts: Vec<Account>) -> Result<Receipts> {
        check_all(&accounts, Account::check)?;
        self.write(Items::Accounts(accounts)).await
    }

    /// Applies from 1 to 10,000 controls, which take effect together. A bank may send only
    /// [`Control::SetReceiving`], and a [`Control::SetLimit`] of its own [mark](crate::Limit::Reconciled).
    pub async fn apply_controls(&self, controls: Vec<Control>) -> Result<Receipts> {
        check_all(&controls, Control::check)?;
        self.write(Items::Controls(controls)).await
    }

    /// Like [`Self::apply_controls`], as the first request of `client_id`, which must be new.
    pub async fn apply_controls_as(
        &self,
        client_id: Uuid,
        controls: Vec<Control>,
    ) -> Result<Receipts> {
        check_all(&controls, Control::check)?;
        self.write_as(&Numbering::of(client_id), Items::Controls(controls))
            .await
    }

    /// Begins the loading phase of a new ledger, or takes it over from an earlier client. Returns the
    /// position of that entry, and the client to [submit](Self::submit) the [loaded](Transfer::loaded)
    /// transfers with. That client must write nothing else.
    ///
    /// Its calls run in the order in which they are first polled, so several can be in flight. After a
    /// refusal or an error, none of the later ones runs, and you must call this again.
    pub async fn begin_loading(&self) -> Result<(u64, Self)> {
        let loader = Self::over(self.route.clone(), self.deadline, None);
        let client_id = loader.numbering.client_id;
        let receipts = self.apply_controls(vec![Control::BeginLoading { client_id }]);
        Ok((receipts.await?.all_accepted()?, loader))
    }

    /// Sends a write as a unary call, bypassing the pipeline.
    pub(crate) async fn write(&self, items: Items) -> Result<Receipts> {
        self.write_as(&self.numbering, items).await
    }

    async fn write_as(&self, numbering: &Numbering, items: Items) -> Result<Receipts> {
        let request = numbering.request(items);
        let due = self.due();
        let items = 0..request.len();
        match self.route.write(&request, due).await {
            Ok(receipts) => {
                let answered = Answered {
                    request,
                    items,
                    receipts,
                };
                self.with_first_outcomes(answered, due).await
            }
            Err(gave_up) if gave_up.may_have_run => Err(request.in_doubt(items, gave_up.error)),
            Err(gave_up) => Err(gave_up.error),
        }
    }

    /// Finds out the outcome of a write by resending the identical request. If the write has
    /// already run, this returns its original answer. Otherwise the write runs now. After another
    /// [`Error::Unknown`], call this again. A refusal is not an error here, so check each receipt.
    ///
    /// If a restore's fence stops the write, call this on a client from [`in_incarnation`](Self::in_incarnation).
    pub async fn resolve(&self, write: &Unresolved) -> Result<Receipts> {
        let in_doubt = |error| match error {
            Error::Unknown(_) => error,
            error => write.request.in_doubt(write.items.clone(), error),
        };
        let named = self.numbering.incarnation;
        if let Some(transfers) = write.request.transfers()
            && named.is_some_and(|it| Some(it) != write.request.incarnation)
        {
            // The request may have other callers' transfers, for which this one cannot vouch.
            let own = transfers[write.items.clone()].to_vec();
            return self.submit(own).await.map_err(in_doubt);
        }
        let due = self.due();
        // Resend on the stream if possible. An outage can leave thousands of writes to resolve, and
        // unary calls are limited to a few at a time.
        if !self.numbering.streams(&write.request) {
            return self.ask_again(&write.request, &write.items, due).await;
        }
        let answered = self
            .command(|caller| Command::Resolve(Box::new(write.clone()), caller.resolving()))
            .await
            .map_err(in_doubt)?;
        self.with_first_outcomes(answered, due).await
    }

    /// Reads one account. `None` if it does not exist. Like all reads, this reflects every write
    /// that was acknowledged before it began.
    pub async fn account(&self, id: AccountId) -> Result<Option<AccountState>> {
        Ok(self.accounts(&[id]).await?.pop())
    }

    /// Reads from 1 to 10,000 accounts at one log position. Returns those that exist, in the order
    /// requested.
    pub async fn accounts(&self, ids: &[AccountId]) -> Result<Vec<AccountState>> {
        self.read(ids.len(), |services| async move {
            let ids = ids.iter().map(|id| id.0).collect();
            let request = api::GetAccountsRequest {
                ids,
                ..Default::default()
            };
            let answer = services.ledger.get_accounts(request).await?;
            Ok(answer
                .view()
                .accounts
                .iter()
                .map(AccountState::from_wire)
                .collect())
        })
        .await
    }

    /// Looks up one ID as [`transfers`](Self::transfers) does. Returns [`Error::Invalid`] if the ID
    /// matches entries from several senders.
    pub async fn transfer(&self, id: Uuid) -> Result<Option<Entry>> {
        let mut entries = self.transfers(&[id]).await?;
        require(
            entries.len() <= 1,
            "several senders have used this ID; name one with `transfers_from`",
        )?;
        Ok(entries.pop())
    }

    /// Looks up from 1 to 10,000 transfer IDs, and returns the entries that first used them, in the
    /// order requested.
    ///
    /// If you have used an ID, you get your own entry, whether accepted or refused. Otherwise you
    /// get every other sender's entry with that ID. Of those, a bank sees only the ones that were
    /// accepted and involve one of its accounts. Check [`Entry::sender_bank`].
    pub async fn transfers(&self, ids: &[Uuid]) -> Result<Vec<Entry>> {
        Ok(self.look_up(None, Scope::WINDOW, ids).await?.found.entries)
    }

    /// Looks up from 1 to 10,000 transfer IDs of one sender, and returns the entries that first
    /// used them, accepted or refused, in the order requested. A bank sees only entries that it
    /// sent or that involve one of its accounts.
    pub async fn transfers_from(&self, sender: Sender, ids: &[Uuid]) -> Result<Vec<Entry>> {
        Ok(self
            .look_up(Some(sender), Scope::WINDOW, ids)
            .await?
            .found
            .entries)
    }

    /// Like [`transfers`](Self::transfers), but can search any range of time. The result also lists
    /// the IDs that were not found but may have been used before the ID window.
    pub async fn search_transfers(&self, search: Search, ids: &[Uuid]) -> Result<Found> {
        let scope = Scope::During(
            search.since.map(nanos_since_1970),
            search.until.map(nanos_since_1970),
        );
        Ok(self.look_up(search.sender, scope, ids).await?.found)
    }

    /// Reads up to `limit` (at most 10,000) of an account's transfers, newest first, from below
    /// position `before` if that is given. For the next page, pass the position of this page's last
    /// entry.
    pub async fn statement(
        &self,
        account: AccountId,
        before: Option<u64>,
        limit: u32,
    ) -> Result<Statement> {
        self.statement_during(account, Period::default(), before, limit)
            .await
    }

    /// Like [`statement`](Self::statement), but only the transfers that were logged in a period.
    pub async fn statement_during(
        &self,
        account: AccountId,
        period: Period,
        before: Option<u64>,
        limit: u32,
    ) -> Result<Statement> {
        self.read(limit as usize, |services| async move {
            let request = api::GetStatementRequest {
                account: account.0,
                // In the API, position 0 means "start from the newest entry". A caller who passes
                // `Some(0)` is asking for the entries below position 0, so send 1 instead, which
                // gives the same empty page.
                before_position: before.map_or(0, |position| position.max(1)),
                limit,
                since: period.since.map(nanos_since_1970),
                until: period.until.map(nanos_since_1970),
                ..Default::default()
            };
            let answer = services.ledger.get_statement(request).await?;
            let page = answer.view();
            let entries = Entry::all_from_wire(&page.entries).ok_or_else(Failure::bad_answer)?;
            Ok(Statement {
                position: page.position,
                account: AccountState::from_wire(&page.account),
                entries,
                balances: page.balances.to_vec(),
            })
        })
        .await
    }

    /// Reads a bank's limits and its number of open holds. A bank may ask only about itself, by
    /// passing its own number or `None`. For the operator, `None` returns the default limits,
    /// followed by the limits of every bank that has a limit of its own or an open hold.
    pub async fn limits(&self, bank: Option<u32>) -> Result<Vec<BankLimits>> {
        self.read(1, |services| async move {
            let answer = services
                .ledger
                .get_limits(api::GetLimitsRequest {
                    bank,
                    ..Default::default()
                })
                .await?;
            Ok(answer
                .view()
                .banks
                .iter()
                .map(BankLimits::from_wire)
                .collect())
        })
        .await
    }

    /// Returns a feed of the log entries after position `after`. Pass 0 to read from the start.
    ///
    /// ```no_run
    /// # async fn example(client: mendlog_client::Client) -> mendlog_client::Result<()> {
    /// let mut feed = client.read_log(0).follow();
    /// while let Some(entries) = feed.next().await? {
    ///     println!("{} more, up to position {}", entries.len(), feed.position());
    /// }
    /// # Ok(()) }
    /// ```
    pub fn read_log(&self, after: u64) -> Feed {
        Feed::new(self.route.clone(), self.deadline, after)
    }

    /// Returns an answer's receipts, or asks again if the replica could not explain a repeat.
    async fn with_first_outcomes(&self, answered: Answered, due: Instant) -> Result<Receipts> {
        if answered.receipts.are_known() {
            return Ok(answered.receipts);
        }
        // Box the call, to keep the future of an ordinary payment small.
        Box::pin(self.ask_again(&answered.request, &answered.items, due)).await
    }

    /// Resends a request that may have run, until the true outcomes of its `items` are known.
    async fn ask_again(
        &self,
        request: &Arc<Request>,
        items: &Range<usize>,
        due: Instant,
    ) -> Result<Receipts> {
        let answer = self.route.resolve(request, items, due).await;
        answer.map_err(|gave_up| request.in_doubt(items.clone(), gave_up.error))
    }

    async fn command(&self, command: impl FnOnce(Caller) -> Command) -> Result<Answered> {
        let (reply, answer) = oneshot::channel();
        let command = command(Caller::new(self.deadline, reply));
        let pipeline = &self.pipelines[command.lane() as usize];
        pipeline.send(command).map_err(|_| runtime_gone())?;
        // A caller whose payment is in a request always gets an answer, so this one was not sent.
        answer.await.map_err(|_| runtime_gone())?
    }

    pub(crate) async fn read<T, F>(
        &self,
        items: usize,
        attempt: impl Fn(Arc<Services>) -> F,
    ) -> Result<T>
    where
        F: Future<Output = Result<T, Failure>>,
    {
        check_count(items)?;
        self.call(CallKind::Read, items, attempt).await
    }

    /// Makes a call that changes nothing, with retries and fail-over.
    pub(crate) async fn call<T, F>(
        &self,
        kind: CallKind,
        items: usize,
        attempt: impl Fn(Arc<Services>) -> F,
    ) -> Result<T>
    where
        F: Future<Output = Result<T, Failure>>,
    {
        self.route
            .call(kind, items, self.due(), attempt)
            .await
            .map_err(|gave_up| gave_up.error)
    }

    fn due(&self) -> Instant {
        Instant::now() + self.deadline
    }
}
