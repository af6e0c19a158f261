//! The calls that a user of the ledger makes.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use mendlog_api::{self as api, MAX_ITEMS};
use serde::Serialize;
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;
use uuid::Uuid;

use crate::batcher::{Caller, Order, Payment};
use crate::error::require;
use crate::idempotency::{Owners, chains, duplicate_ids};
use crate::link::{Address, Failure, Services};
use crate::pipeline::Pipeline;
use crate::request::{Answered, Items, Numbering};
use crate::route::{CallKind, Route};
use crate::transfer::{date_now, id_from_wire, id_to_wire, nanos_since_1970};
use crate::{
    Account, AccountId, AccountState, BankLimits, Control, Entry, Error, Feed, Options, Outcome,
    Receipt, Receipts, Result, Stats, Transfer, Unresolved,
};

/// Keeps sums of times from overflowing for those who ask for `Duration::MAX`.
const MAX_DEADLINE: Duration = Duration::from_secs(10 * 365 * 24 * 3600);

/// The ledger takes a transfer that is dated up to this far ahead of its own clock.
const MAX_DATE_LEAD_NANOS: u64 = 3600 * 1_000_000_000;

/// A client of one cluster. Clones are cheap, and share a connection and its batches.
///
/// Calls made at the same time have no order among themselves: to make one payment follow another,
/// await the first, or pass both to one [`Client::submit`]. Dropping a write's future does not call
/// it back.
#[derive(Clone)]
pub struct Client {
    route: Arc<Route>,
    numbering: Arc<Numbering>,
    pipeline: mpsc::UnboundedSender<Order>,
    deadline: Duration,
}

/// Whose transfer IDs a look-up is about. Each bank has its own, and so has the operator.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sender {
    /// Whoever makes the look-up.
    Own,
    /// The operator.
    Operator,
    /// The bank with this number.
    Bank(u32),
}

/// Where [`Client::search_transfers`] looks. The default is every sender's IDs in the ID window.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Search {
    /// Whose IDs are meant, as for [`Client::transfers_from`].
    pub sender: Option<Sender>,
    /// With this or `until`, it searches what was logged in that time instead of the window. Older
    /// history is read from the archive, an epoch at a time, so keep the range short.
    pub since: Option<SystemTime>,
    /// The end of that time, which is included.
    pub until: Option<SystemTime>,
}

/// What a search for transfers found.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Found {
    /// In the order asked.
    pub entries: Vec<Entry>,
    /// The IDs that a search of the window did not find, if any history has left it. They are not
    /// known to be unused.
    pub not_in_window: Vec<Uuid>,
    /// All that was logged after this is in the window. In nanoseconds since 1970, and 0 while the
    /// whole log is.
    pub window_start: u64,
}

/// A page of an account's history.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Statement {
    /// The position of the log that the answer reflects.
    pub position: u64,
    /// The account at `position`, whichever page this is.
    pub account: AccountState,
    /// Accepted transfers that name the account, newest first.
    pub entries: Vec<Entry>,
}

impl Client {
    /// A client of the replicas at `addresses`, each a `host:port`. It dials on first use.
    ///
    /// # Panics
    ///
    /// Outside a Tokio runtime.
    pub fn new(
        addresses: impl IntoIterator<Item = impl AsRef<str>>,
        options: Options,
    ) -> Result<Self> {
        let addresses = addresses
            .into_iter()
            .map(|address| Address::parse(address.as_ref()));
        let deadline = options.deadline.min(MAX_DEADLINE);
        let route = Route::new(addresses.collect::<Result<_>>()?, options)?;
        let numbering = Arc::new(Numbering::new());
        Ok(Self {
            pipeline: Pipeline::spawn(route.clone(), numbering.clone()),
            route,
            numbering,
            deadline,
        })
    }

    /// A clone whose calls have another deadline.
    pub fn with_deadline(&self, deadline: Duration) -> Self {
        Self {
            deadline: deadline.min(MAX_DEADLINE),
            ..self.clone()
        }
    }

    /// How often it has moved, and been slowed.
    pub fn stats(&self) -> Stats {
        self.route.stats()
    }

    /// Makes one transfer, and returns its position. A refusal is [`Error::Refused`].
    ///
    /// If you have sent the same transfer before under its ID, even from another process, this
    /// gives its first outcome. If you have sent a different one, it is [`Error::IdConflict`].
    pub async fn pay(&self, transfer: Transfer) -> Result<u64> {
        self.submit(vec![transfer]).await?.all_accepted()
    }

    /// Makes from 1 to 10,000 transfers, in order and at adjacent positions. Each is accepted or
    /// refused by itself, unless [linked](Transfer::linked). One that you have sent before under
    /// its ID gets its first receipt, marked [`earlier`](Receipt::earlier).
    pub async fn submit(&self, transfers: Vec<Transfer>) -> Result<Receipts> {
        check_transfers(&transfers)?;
        let due = self.due();
        let answered = self
            .order(|caller| Order::Pay(Payment { transfers, caller }))
            .await?;
        self.with_first_outcomes(answered, due).await
    }

    /// Like [`submit`](Self::submit), for transfers that have probably been sent before. It looks
    /// them up first and sends only the chains that are not found, so that repeating a large job
    /// does not fill the log with duplicates. Each look-up and the write have a deadline of their
    /// own. After [`Error::Unknown`], call this again.
    ///
    /// It never pays twice, however long ago the first time was: a transfer that may have left the
    /// ID window is looked for in the archive, from its date on. For one with no date that means
    /// all of history, which can take too long.
    pub async fn resubmit(&self, transfers: &[Transfer]) -> Result<Vec<Receipt>> {
        check_transfers(transfers)?;
        // Whatever the searches below find unused was unused at this time.
        let searched_at = date_now();
        let ids: Vec<Uuid> = transfers.iter().map(|transfer| transfer.id).collect();
        let recent = self.look_up(Some(Sender::Own), (None, None), &ids).await?;
        let mut owners = Owners::new(recent.entries);
        let archived = self
            .archived_owners(transfers, &owners, recent.window_start)
            .await?;
        owners.extend(archived.clone());
        let archived = Owners::new(archived);

        let mut receipts = Vec::with_capacity(transfers.len());
        let mut unsent = Vec::new();
        for chain in chains(transfers) {
            let mut found = owners.first_receipts(&transfers[chain.clone()]);
            if found.contains(&None) {
                // The ledger no longer knows these IDs, so it would not see the conflict itself.
                match archived.conflict(&transfers[chain.clone()]) {
                    Some(conflict) => found = conflict.into_iter().map(Some).collect(),
                    None => unsent.extend(chain),
                }
            }
            receipts.extend(found);
        }
        if !unsent.is_empty() {
            let dated = |&index: &usize| Transfer {
                created_at: transfers[index].created_at.or(Some(searched_at)),
                ..transfers[index].clone()
            };
            let sent = self.submit(unsent.iter().map(dated).collect()).await?;
            unsent
                .into_iter()
                .zip(sent.iter())
                .for_each(|(index, receipt)| receipts[index] = Some(receipt));
        }
        Ok(receipts
            .into_iter()
            .map(|receipt| receipt.expect("each transfer was found or sent"))
            .collect())
    }

    /// The caller's entries before the window, for the transfers that are not in it and could be
    /// that old.
    async fn archived_owners(
        &self,
        transfers: &[Transfer],
        recent: &Owners,
        window_start: u64,
    ) -> Result<Vec<Entry>> {
        let date = |transfer: &Transfer| transfer.created_at.unwrap_or(0);
        let may_be_older = |transfer: &&Transfer| {
            window_start > 0
                && date(transfer) <= window_start
                && recent.judged(transfer.id).is_none()
        };
        let doubtful = transfers.iter().filter(may_be_older);
        let Some(earliest) = doubtful.clone().map(date).min() else {
            return Ok(Vec::new());
        };
        let ids: Vec<Uuid> = doubtful.map(|transfer| transfer.id).collect();
        let times = (
            Some(earliest.saturating_sub(MAX_DATE_LEAD_NANOS)),
            Some(window_start),
        );
        match self.look_up(Some(Sender::Own), times, &ids).await {
            Err(Error::Unavailable(cause)) => Err(Error::Unavailable(format!(
                "the archive could not be searched for earlier uses of these IDs, so nothing was sent: {cause}"
            ))),
            found => Ok(found?.entries),
        }
    }

    /// Opens from 1 to 10,000 accounts. Only the operator may.
    pub async fn create_accounts(&self, accounts: Vec<Account>) -> Result<Receipts> {
        check_all(&accounts, Account::check)?;
        self.write(Items::Accounts(accounts)).await
    }

    /// Applies from 1 to 10,000 controls, which take effect together. Only the operator may.
    pub async fn apply_controls(&self, controls: Vec<Control>) -> Result<Receipts> {
        check_all(&controls, Control::check)?;
        self.write(Items::Controls(controls)).await
    }

    /// Sends a write as a call of its own, outside the pipeline.
    async fn write(&self, items: Items) -> Result<Receipts> {
        let request = self.numbering.request(items);
        request
            .call(&self.route, self.due())
            .await
            .map_err(|gave_up| match gave_up.may_have_run {
                true => request.in_doubt(0..request.len(), gave_up.error),
                false => gave_up.error,
            })
    }

    /// Finds out what became of a write by sending the very same request again. If it ran, this is
    /// its original answer; if not, it runs now. It may be [`Error::Unknown`] again, and can be
    /// asked again.
    pub async fn resolve(&self, write: &Unresolved) -> Result<Receipts> {
        let due = self.due();
        // After an outage there may be thousands, and only the stream can carry as many as it left
        // in doubt.
        let answer = if self.numbering.streams(&write.request) {
            self.order(|caller| Order::Resolve(Box::new(write.clone()), caller))
                .await
                .map(|answered| answered.receipts)
        } else {
            let answer = write.request.call(&self.route, due).await;
            answer
                .map(|receipts| receipts.slice(write.items.clone()))
                .map_err(|gave_up| gave_up.error)
        };
        let receipts = answer.map_err(|error| match error {
            Error::Unknown(_) => error,
            error => write.request.in_doubt(write.items.clone(), error),
        })?;
        let answered = Answered {
            request: write.request.clone(),
            items: write.items.clone(),
            receipts,
        };
        self.with_first_outcomes(answered, due).await
    }

    /// The account, if there is one. Like all reads, it reflects every write acknowledged before it
    /// began.
    pub async fn account(&self, id: AccountId) -> Result<Option<AccountState>> {
        Ok(self.accounts(&[id]).await?.pop())
    }

    /// Those of 1 to 10,000 accounts that exist, in the order asked, all as they stood at one
    /// moment.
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

    /// What [`transfers`](Self::transfers) gives for one ID. It is [`Error::Invalid`] if that is
    /// several entries.
    pub async fn transfer(&self, id: Uuid) -> Result<Option<Entry>> {
        let mut entries = self.transfers(&[id]).await?;
        require(
            entries.len() <= 1,
            "several senders have used this ID; name one with `transfers_from`",
        )?;
        Ok(entries.pop())
    }

    /// The entries that own any of 1 to 10,000 transfer IDs, in the order asked.
    ///
    /// An ID gives your own entry, accepted or refused, if you have one. Otherwise it gives every
    /// other sender's, and to a bank only those that were accepted and name an account of its own.
    /// Check [`Entry::sender_bank`].
    ///
    /// This searches only the ID window. [`search_transfers`](Self::search_transfers) can look
    /// further back.
    pub async fn transfers(&self, ids: &[Uuid]) -> Result<Vec<Entry>> {
        Ok(self.look_up(None, (None, None), ids).await?.entries)
    }

    /// The entries, accepted or refused, that own any of 1 to 10,000 of one sender's IDs, in the
    /// order asked. A bank is shown only those that it sent or that name an account of its own.
    pub async fn transfers_from(&self, sender: Sender, ids: &[Uuid]) -> Result<Vec<Entry>> {
        Ok(self.look_up(Some(sender), (None, None), ids).await?.entries)
    }

    /// Like [`transfers`](Self::transfers), but it can search any range of time, and says what it
    /// cannot know.
    pub async fn search_transfers(&self, search: Search, ids: &[Uuid]) -> Result<Found> {
        let times = (
            search.since.map(nanos_since_1970),
            search.until.map(nanos_since_1970),
        );
        self.look_up(search.sender, times, ids).await
    }

    /// Up to `limit` (at most 10,000) of an account's transfers, from the newest or from below a
    /// position. For the next page, pass the position of this page's last entry.
    pub async fn statement(
        &self,
        account: AccountId,
        before: Option<u64>,
        limit: u32,
    ) -> Result<Statement> {
        self.read(limit as usize, |services| async move {
            let request = api::GetStatementRequest {
                account: account.0,
                // On the wire 0 means the newest. Nothing is below 1 either.
                before_position: before.map_or(0, |position| position.max(1)),
                limit,
                ..Default::default()
            };
            let answer = services.ledger.get_statement(request).await?;
            let page = answer.view();
            let entries = Entry::all_from_wire(&page.entries).ok_or_else(Failure::nonsense)?;
            Ok(Statement {
                position: page.position,
                account: AccountState::from_wire(&page.account),
                entries,
            })
        })
        .await
    }

    /// A bank's limits, and how many holds it has open. A bank may ask only about itself, which is
    /// also what `None` gives it. For the operator, `None` gives the defaults, and then every bank
    /// that has a limit of its own or an open hold.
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

    /// The log after position `after`; 0 reads it from the start.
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

    /// Looks up the transfers that the ledger called duplicates, and gives them their first
    /// outcomes.
    async fn with_first_outcomes(&self, answered: Answered, due: Instant) -> Result<Receipts> {
        let Answered {
            request,
            items,
            mut receipts,
        } = answered;
        let has_duplicate = receipts.outcomes.contains(&Outcome::DuplicateId);
        let Some(transfers) = request.transfers().filter(|_| has_duplicate) else {
            return Ok(receipts);
        };
        let transfers = &transfers[items.clone()];
        let ids = duplicate_ids(transfers, &receipts);
        let hurried = self.with_deadline(due.saturating_duration_since(Instant::now()));
        // Boxed, so that the usual payment's future stays small.
        let cause = match Box::pin(hurried.transfers_from(Sender::Own, &ids))
            .await
            .map(Owners::new)
        {
            Ok(owners) if ids.iter().all(|&id| owners.contains(id)) => {
                owners.restore_first_outcomes(transfers, &mut receipts);
                return Ok(receipts);
            }
            Ok(_) => "an ID is used, but its first transfer was not found".to_owned(),
            Err(error) => {
                format!("an ID is used, and its first transfer could not be looked up: {error}")
            }
        };
        // Whatever went wrong with the look-up, the transfer that owns the ID may have moved money.
        Err(Error::Unknown(Unresolved {
            request,
            items,
            cause,
        }))
    }

    async fn look_up(
        &self,
        sender: Option<Sender>,
        (since, until): (Option<u64>, Option<u64>),
        ids: &[Uuid],
    ) -> Result<Found> {
        let own_only = sender == Some(Sender::Own);
        let sender_bank = match sender {
            None | Some(Sender::Own) => None,
            Some(Sender::Operator) => Some(0),
            Some(Sender::Bank(bank)) => Some(bank),
        };
        self.read(ids.len(), |services| async move {
            let ids = ids.iter().copied().map(id_to_wire).collect();
            let request = api::GetTransfersRequest {
                ids,
                own_only,
                sender_bank,
                since,
                until,
                ..Default::default()
            };
            let answer = services.ledger.get_transfers(request).await?;
            let found = answer.view();
            let not_in_window: Option<_> = found
                .not_in_window
                .iter()
                .map(|id| id_from_wire(id))
                .collect();
            Ok(Found {
                entries: Entry::all_from_wire(&found.entries).ok_or_else(Failure::nonsense)?,
                not_in_window: not_in_window.ok_or_else(Failure::nonsense)?,
                window_start: found.window_start,
            })
        })
        .await
    }

    async fn order(&self, order: impl FnOnce(Caller) -> Order) -> Result<Answered> {
        let (reply, answer) = oneshot::channel();
        self.pipeline
            .send(order(Caller::new(self.deadline, reply)))
            .map_err(|_| Error::Unavailable("the client's runtime has shut down".to_owned()))?;
        answer
            .await
            .expect("the runtime that made the client was shut down with a payment in flight")
    }

    async fn read<T, F>(&self, items: usize, attempt: impl Fn(Arc<Services>) -> F) -> Result<T>
    where
        F: Future<Output = Result<T, Failure>>,
    {
        check_count(items)?;
        self.route
            .call(CallKind::Read, items, self.due(), attempt)
            .await
            .map_err(|gave_up| gave_up.error)
    }

    fn due(&self) -> Instant {
        Instant::now() + self.deadline
    }
}

fn check_count(items: usize) -> Result<()> {
    require(
        (1..=MAX_ITEMS).contains(&items),
        "a call must be about 1 to 10,000 items",
    )
}

fn check_transfers(transfers: &[Transfer]) -> Result<()> {
    check_all(transfers, Transfer::check)?;
    require(
        transfers.last().is_some_and(|last| !last.linked),
        "the last transfer cannot be linked",
    )
}

/// Form is checked before sending, so that one caller's mistake cannot spoil a request shared with
/// others.
fn check_all<T>(items: &[T], check: impl Fn(&T) -> Result<()>) -> Result<()> {
    check_count(items.len())?;
    items
        .iter()
        .enumerate()
        .try_for_each(|(index, item)| match check(item) {
            Err(error) if items.len() > 1 => Err(Error::Invalid(format!("item {index}: {error}"))),
            checked => checked,
        })
}
