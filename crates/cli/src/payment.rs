//! Code shared by `pay`, `hold`, `post`, `void`, `return` and `note`: their flags, sending one
//! transfer, and reporting the result.

use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use mendlog_client::{
    AccountId, Change, Client, Entry, Found, HoldState, NotOpen, Outcome, Period, Search, Sender,
    Transfer, TransferKind, Uuid,
};
use serde::Serialize;

use crate::connect::Cluster;
use crate::error::{Error, Exit, Result};
use crate::once::WriteResult;
use crate::output::{self, Format};
use crate::proposing::{HOW_TO_PROPOSE, Proposing, propose};
use crate::refusals::{VOID_THE_HOLD_FIRST, transfer_verdict};
use crate::times::parse_time;

/// The longest that a hold can stay open, and a day more, since its expiry may be logged late.
const MAX_HOLD_AGE: Duration = Duration::from_secs(31 * 24 * 3600);

/// The flags for a payment's two accounts and its amount.
#[derive(clap::Args)]
pub struct Movement {
    /// The account to debit
    #[arg(long, value_name = "ACCOUNT", value_parser = parse_account)]
    pub from: AccountId,
    /// The account to credit
    #[arg(long, value_name = "ACCOUNT", value_parser = parse_account)]
    pub to: AccountId,
    /// In minor units, such as pence
    #[arg(long, value_parser = parse_amount, allow_negative_numbers = true)]
    pub amount: u64,
}

/// The flags with which a payment or a return moves up to an amount, or passes a freeze.
#[derive(clap::Args, Clone, Copy)]
pub struct Terms {
    /// Instead of --amount: move what the debit account has and does not hold, up to this many minor
    /// units, or `all`
    #[arg(long, value_name = "AMOUNT", value_parser = parse_most, allow_negative_numbers = true, conflicts_with = "amount")]
    up_to: Option<u64>,
    /// Take the money although the debit account is frozen, but not from its overdraft. Only the
    /// operator may
    #[arg(long)]
    despite_freeze: bool,
}

impl Terms {
    /// Puts `transfer` on these terms.
    pub fn apply(self, transfer: Transfer) -> Transfer {
        Transfer {
            amount: self.up_to.map_or(transfer.amount, |_| 0),
            up_to: self.up_to,
            despite_freeze: self.despite_freeze,
            ..transfer
        }
    }
}

fn parse_most(text: &str) -> Result<u64, &'static str> {
    match text {
        "all" => Ok(output::ALL),
        amount => parse_amount(amount),
    }
}

/// Parses an amount in minor units.
pub fn parse_amount(text: &str) -> Result<u64, &'static str> {
    text.parse()
        .map_err(|_| "an amount is a positive whole number of minor units, such as 1250 for 12.50")
}

/// Parses an account number.
pub fn parse_account(text: &str) -> Result<AccountId, &'static str> {
    text.parse()
        .map_err(|_| "an account is named by a whole number, from 1")
}

/// Parses a transfer ID.
pub fn parse_id(text: &str) -> Result<Uuid, &'static str> {
    text.parse()
        .map_err(|_| "a transfer's ID is a UUID, such as 7f1c9d1e-5b0a-4c57-9a63-2f8e4d6b1a90")
}

/// The flags that limit a statement or a feed to a range of time.
#[derive(clap::Args, Clone, Copy)]
pub struct PeriodFilter {
    /// Only what was logged from this time on, in UTC
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    since: Option<SystemTime>,
    /// Only what was logged up to this time, in UTC. A date alone means the start of that day
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    until: Option<SystemTime>,
}

impl PeriodFilter {
    /// The range that the flags give.
    pub fn period(self) -> Period {
        Period {
            since: self.since,
            until: self.until,
        }
    }
}

/// The flag that says whose transfer ID is meant, since each bank has its own namespace.
#[derive(clap::Args)]
pub struct SenderFilter {
    /// Whose ID it is: a bank's number, `operator` or `own`
    #[arg(long, value_name = "BANK", value_parser = parse_sender)]
    sender: Option<Sender>,
}

impl SenderFilter {
    /// A search for this sender's IDs among the recent transfers (the ID window).
    pub fn search(&self) -> Search {
        Search {
            sender: self.sender,
            ..Search::default()
        }
    }

    /// The sender whose own transfer is meant. One that the operator has only repeated is its bank's.
    pub async fn exact(&self, client: &Client) -> Result<Option<Sender>> {
        Ok(match self.sender {
            Some(sender) => Some(client.exact_sender(sender).await?),
            None => None,
        })
    }

    /// Finds every entry that `id` may mean. A plain look-up gives only the caller's own entry if it
    /// has one, but an intermediary has both an incoming and an outgoing transfer under one UETR.
    pub async fn candidates(&self, client: &Client, id: Uuid) -> Result<Candidates> {
        let search = Search {
            sender: self.exact(client).await?,
            ..Search::default()
        };
        let mut found = client.search_transfers(search, &[id]).await?;
        let mut own = None;
        if self.sender.is_none() {
            let caller = client.exact_sender(Sender::Own).await?;
            own = client.transfers_from(caller, &[id]).await?.pop();
        }
        if let Some(own) = &own {
            // A search by time gives every sender's entry.
            let whole_window = Search {
                since: Some(UNIX_EPOCH + Duration::from_nanos(found.window_start + 1)),
                ..Search::default()
            };
            found = client.search_transfers(whole_window, &[id]).await?;
            if !found.entries.contains(own) {
                found.entries.push(own.clone());
            }
        }
        Ok(Candidates { found, own })
    }

    /// Fails if no sender is named, and `entry` may not be the only one with its ID. Another
    /// sender's entry from before `window_start` is not found, and any bank can use any ID, so a
    /// recent transfer could be taken for an older one. Without TLS there is only one sender.
    pub async fn check_sole(
        &self,
        client: &Client,
        entry: &Entry,
        window_start: u64,
        cluster: &Cluster,
    ) -> Result {
        self.check_sole_leg(client, entry).await?;
        let has_banks = cluster.has_tls() || entry.sender_bank.is_some();
        if self.sender.is_some() || window_start == 0 || !has_banks {
            return Ok(());
        }
        let error = "another sender may have used that ID before the ID window";
        Err(Error::new(error)
            .help(choose_among(client, &[entry]).await?)
            .help("or give the other sender's number; --sender own means yourself")
            .exit(Exit::Usage))
    }

    /// Fails if the operator is named, and has loaded `entry` and another leg under one ID. Its name finds only the first.
    async fn check_sole_leg(&self, client: &Client, entry: &Entry) -> Result {
        let Some(loaded) = entry.transfer().filter(|_| entry.loaded_at.is_some()) else {
            return Ok(());
        };
        if self.exact(client).await? != Some(Sender::Operator) {
            return Ok(());
        }
        let found = client.transfers_in_use(None, &[loaded.id]).await?;
        let is_other_leg = |it: &&Entry| {
            it.loaded_at.is_some() && it.transfer().is_some_and(|it| it.debit != loaded.debit)
        };
        let mut legs = vec![entry];
        legs.extend(found.entries.iter().filter(is_other_leg));
        if legs.len() == 1 {
            return Ok(());
        }
        let error = format!("several transfers were loaded with the ID {}", loaded.id);
        Err(Error::new(error)
            .help(choose_among(client, &legs).await?)
            .exit(Exit::Usage))
    }

    /// This sender's entries with `id` that are in the ID window, or kept for good.
    async fn in_use(&self, client: &Client, id: Uuid) -> Result<Vec<Entry>> {
        let sender = self.exact(client).await?;
        Ok(client.transfers_in_use(sender, &[id]).await?.entries)
    }

    /// This sender's entries with `id` that were logged in a range of time, oldest first.
    pub async fn during(
        &self,
        client: &Client,
        id: Uuid,
        times: RangeInclusive<u64>,
    ) -> Result<Vec<Entry>> {
        let time = |nanoseconds: &u64| Some(UNIX_EPOCH + Duration::from_nanos(*nanoseconds));
        let search = Search {
            since: time(times.start()),
            until: time(times.end()),
            sender: self.exact(client).await?,
        };
        Ok(client.search_transfers(search, &[id]).await?.entries)
    }
}

/// The entries that a transfer ID on the command line may mean.
pub struct Candidates {
    /// All of them.
    pub found: Found,
    /// The caller's own, if no sender was named.
    own: Option<Entry>,
}

/// Parses the value of `--sender`.
pub fn parse_sender(text: &str) -> Result<Sender, &'static str> {
    match (text, text.parse()) {
        ("own", _) => Ok(Sender::Own),
        ("operator", _) => Ok(Sender::Operator),
        (_, Ok(bank @ 1..)) => Ok(Sender::Bank(bank)),
        _ => Err("a sender is a bank's number, `operator` or `own`"),
    }
}

/// The flags of every command that sends one transfer.
#[derive(clap::Args)]
pub struct Sending {
    /// This transfer's ID; with one, the command can be run again and never pays twice [default:
    /// a new version 7 UUID]
    #[arg(long, value_name = "UUID", value_parser = parse_id)]
    id: Option<Uuid>,
    /// When the transfer with this --id was first made, in UTC. Give the same time on every run
    #[arg(long, value_name = "TIME", value_parser = parse_time, requires = "id")]
    created_at: Option<SystemTime>,
    /// The date of the message that asked for the transfer, in UTC. With --id it names the payment, and
    /// counts toward no limit. After the ID window, the ID with another date is a new payment
    #[arg(long, value_name = "TIME", value_parser = parse_time, requires = "id", conflicts_with = "created_at")]
    original_date: Option<SystemTime>,
    /// A text for statements, of at most 35 characters
    #[arg(long, value_name = "TEXT")]
    reference: Option<String>,
    /// A file of at most 4096 bytes that the other bank gets with the transfer, or - for standard input
    #[arg(long, value_name = "FILE")]
    attachment: Option<PathBuf>,
    #[command(flatten)]
    resending: Resending,
    #[command(flatten)]
    proposing: Proposing,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    pub cluster: Cluster,
}

/// The flag with which transfers pass a restore's fence.
#[derive(clap::Args, Clone, Copy)]
pub struct Resending {
    /// After a restore, its incarnation. Give it only once your records show that what you send was never
    /// refused, since the restore may have given up the refusal
    #[arg(long, value_name = "N")]
    pub incarnation: Option<u64>,
}

impl Resending {
    /// The client with which to send transfers.
    pub fn client(self, client: &Client) -> Client {
        let named = self.incarnation.map(|it| client.in_incarnation(it));
        named.unwrap_or_else(|| client.clone())
    }
}

#[derive(Serialize)]
struct Sent<'a> {
    #[serde(flatten)]
    transfer: &'a Transfer,
    #[serde(flatten)]
    result: WriteResult,
}

impl Sending {
    /// Finds the hold that a post or void is to close, or that it closed in an earlier run.
    pub async fn hold_to_close(
        &self,
        client: &Client,
        id: Uuid,
        sender: &SenderFilter,
    ) -> Result<Transfer> {
        let error = match find_hold(client, id, sender, &self.cluster).await {
            Ok(hold) => return Ok(hold),
            Err(error) => error,
        };
        let closes_it = |earlier: &Transfer| earlier.kind.hold_id() == Some(id);
        let (entry, closing) = match self.sent_earlier(client, error, closes_it).await {
            Err(error) if matches!(error.code(), Exit::NotFound) => {
                return self.old_hold(client, id, sender).await?.ok_or(error);
            }
            earlier => earlier?,
        };
        if entry.outcome != Some(Outcome::Accepted) {
            // There may never have been such a hold. This stand-in repeats the refused transfer.
            return Ok(Transfer { id, ..closing });
        }

        // Only the hold says who placed it, and whether a post was of all that was held. Search
        // backwards in growing steps, so that a young hold costs little.
        let is_closed_hold = |hold: &&Transfer| {
            matches!(hold.kind, TransferKind::Hold { .. })
                && (hold.debit, hold.credit) == (closing.debit, closing.credit)
        };
        let mut until = entry.time;
        let mut age = Duration::from_secs(3 * 3600);
        loop {
            let since = entry.time.saturating_sub(age.as_nanos() as u64);
            let found = match until > since {
                true => sender.during(client, id, since..=until).await,
                // Only a loaded hold can be older, and its ID is kept for good.
                false => sender.in_use(client, id).await,
            };
            let found = found.map_err(|error| {
                let position = entry.position;
                error
                    .during(format!("that --id closed a hold at position {position}, which could not be compared with this command"))
                    .help(format!("run it again, or see `mendlog lookup {}`", closing.id))
                    .exit(Exit::NoAnswer)
            })?;
            let mut accepted = found
                .iter()
                .filter(|it| it.outcome == Some(Outcome::Accepted) && it.position < entry.position)
                .filter_map(Entry::transfer);
            if let Some(hold) = accepted.rfind(is_closed_hold) {
                return Ok(hold.clone());
            }
            if until == since {
                return Err(id_conflict(closing.id));
            }
            until = since;
            age = MAX_HOLD_AGE.min(age * 2);
        }
    }

    /// Finds a hold from before the ID window, if another sender has closed it under this `--id`. The replica
    /// then says whether that was the same transfer. For any other such hold, this fails with the true reason.
    async fn old_hold(
        &self,
        client: &Client,
        id: Uuid,
        sender: &SenderFilter,
    ) -> Result<Option<Transfer>> {
        let named = sender.exact(client).await?;
        let found = client.find_transfers(named, &[id]).await?;
        let old = found.entries.iter().rev();
        for entry in old.filter(|it| it.time <= found.window_start) {
            let (Some(hold), Some(placed)) = (client.hold(entry.position).await?, entry.transfer())
            else {
                continue;
            };
            let closing = hold.closed_by.as_ref().and_then(Entry::transfer);
            if closing.is_some_and(|it| Some(it.id) == self.id) {
                check_closes_no_other(client, entry, placed).await?;
                return Ok(Some(placed.clone()));
            }
            let fate = match hold.state {
                HoldState::Open => {
                    let error =
                        format!("the hold {id} is older than the ID window, so name its sender");
                    return Err(Error::new(error)
                        .help(choose_among(client, &[entry]).await?)
                        .exit(Exit::Usage));
                }
                HoldState::Posted => "been posted",
                HoldState::Voided => "been voided",
                HoldState::Expired => "expired",
            };
            // The hold that is meant may be another sender's, and open.
            sender
                .check_sole(client, entry, found.window_start, &self.cluster)
                .await?;
            let position = entry.position;
            return Err(
                Error::new(format!("the hold {id} at position {position} has {fate}"))
                    .help(format!("nothing was sent: see `mendlog lookup {id}`"))
                    .exit(Exit::Refused),
            );
        }
        Ok(None)
    }

    /// Finds the post, void or return that has already run under `--id`, when what it names can no
    /// longer be found or is no longer unique. `error` is the failure to find that. `is_same` says
    /// whether an earlier transfer is about the same hold or payment as this command.
    pub async fn sent_earlier(
        &self,
        client: &Client,
        error: Error,
        is_same: impl Fn(&Transfer) -> bool,
    ) -> Result<(Entry, Transfer)> {
        let is_not_found = matches!(error.code(), Exit::NotFound | Exit::Usage);
        let Some(id) = self.id.filter(|_| is_not_found) else {
            return Err(error);
        };
        let mut earlier = match client.find_transfers(Some(Sender::Own), &[id]).await {
            // The operator has only repeated it for a bank, which the error does not name.
            Err(mendlog_client::Error::Precondition(_)) => {
                client.find_transfers(None, &[id]).await?
            }
            own => own?,
        };
        if earlier.entries.is_empty() {
            return Err(error);
        }
        earlier
            .entries
            .sort_by_key(|entry| entry.outcome != Some(Outcome::Accepted));
        let same = earlier.entries.iter().find_map(|entry| {
            let transfer = entry.transfer().filter(|it| is_same(it))?;
            Some((entry.clone(), transfer.clone()))
        });
        same.ok_or_else(|| id_conflict(id))
    }

    /// Applies the flags to `transfer`, sends it idempotently, and prints the result.
    pub async fn send(self, client: &Client, mut transfer: Transfer) -> Result {
        transfer = match (self.id, self.original_date.or(self.created_at)) {
            (Some(id), Some(date)) if self.original_date.is_some() => {
                transfer.named_by_date(id, date)
            }
            (Some(id), Some(date)) => transfer.with_id_and_date(id, date),
            // Leave the transfer undated, so that every level from 4 keeps a random ID for good.
            (Some(id), None) => transfer.with_id(id),
            (None, _) => transfer,
        };
        transfer.reference = self.reference.unwrap_or(transfer.reference);
        if let Some(path) = &self.attachment {
            transfer.attachment = crate::attachment::read(path)?;
        }
        transfer.check()?;
        let transfers = std::slice::from_ref(&transfer);
        if self.proposing.propose {
            if self.id.is_some()
                && let [Some(earlier)] = client.earlier_receipts(transfers).await?[..]
            {
                return report(client, &transfer, earlier.into(), self.format).await;
            }
            let mut proposed = vec![transfer];
            client.vouch_for(&mut proposed).await?;
            return propose(client, Change::Transfers(proposed), self.format).await;
        }

        let dates = [
            ("created-at", self.created_at),
            ("original-date", self.original_date),
        ];
        let date_flag = dates.into_iter().find_map(|(flag, date)| {
            Some(format!("--{flag} {} ", humantime::format_rfc3339(date?)))
        });
        let find_out = format!(
            "to find out, run the same command with {}--id {}: it finishes the transfer or reports it, and \
             cannot pay twice",
            date_flag.unwrap_or_default(),
            transfer.id
        );
        let client = &self.resending.client(client);
        let write = async {
            match self.id {
                Some(_) => client.resubmit_by_id(transfers).await,
                // This command made the ID, so it cannot have been used.
                None => Ok(Vec::from_iter(
                    client.submit(transfers.to_vec()).await?.iter(),
                )),
            }
        };
        let result = tokio::select! {
            written = write => match written {
                Ok(receipts) => WriteResult::from(receipts[0]),
                Err(error @ mendlog_client::Error::Unknown(_)) => return Err(Error::from(error).help(find_out)),
                Err(error) => return Err(error.into()),
            },
            _ = tokio::signal::ctrl_c() => {
                let error = Error::new("interrupted, so the outcome is unknown");
                return Err(error.help(find_out).exit(Exit::NoAnswer));
            }
        };
        report(client, &transfer, result, self.format).await
    }
}

/// Prints what became of a transfer, and fails unless it was accepted.
async fn report(
    client: &Client,
    transfer: &Transfer,
    result: WriteResult,
    format: Format,
) -> Result {
    let transfer = &Transfer {
        amount: result.moved.unwrap_or(transfer.amount),
        ..transfer.clone()
    };
    if result.outcome == Outcome::Accepted || format.json {
        format.print_one_written(&Sent { transfer, result }, || sentence(transfer, result))?;
    }
    let why_not_open = match (result.outcome, result.position) {
        (Outcome::Accepted, _) => return Ok(()),
        (Outcome::HoldNotOpen, Some(position)) => {
            client.why_not_open(transfer, position).await.ok().flatten()
        }
        _ => None,
    };
    let error = refusal(transfer, result, why_not_open);
    Err(match transfer.may_leave_hold_open(why_not_open) {
        true => error.help(VOID_THE_HOLD_FIRST),
        false => error,
    })
}

/// Fails if a post or void of the hold in `entry` could close another one. It names only an ID and
/// two accounts, so it closes whichever such hold is open, whoever placed it.
async fn check_closes_no_other(client: &Client, entry: &Entry, hold: &Transfer) -> Result {
    let Transfer { id, .. } = *hold;
    let position = entry.position;
    let see = format!("nothing was sent: see `mendlog lookup {id}`");
    if entry.outcome != Some(Outcome::Accepted) {
        let error = format!("there is no hold {id}: it was refused at position {position}");
        return Err(Error::new(error).help(see).exit(Exit::NotFound));
    }
    let state = client.hold(position).await?.map(|it| it.state);
    if state == Some(HoldState::Open) {
        return Ok(());
    }
    if has_later_hold(client, id, entry).await? {
        let error = format!(
            "that hold {id} has been closed, and another has since been placed with its ID and accounts"
        );
        return Err(Error::new(error).help(see).exit(Exit::NotFound));
    }
    Ok(())
}

/// Whether anyone has placed a hold `id` after the transfer in `entry`, between the same accounts.
pub async fn has_later_hold(client: &Client, id: Uuid, entry: &Entry) -> Result<bool> {
    let since_then = Search {
        since: Some(UNIX_EPOCH + Duration::from_nanos(entry.time)),
        ..Search::default()
    };
    let accounts = |entry: &Entry| entry.transfer().map(|it| (it.debit, it.credit));
    let is_successor = |later: &Entry| {
        later.position > entry.position
            && later.outcome == Some(Outcome::Accepted)
            && accounts(later) == accounts(entry)
            && later
                .transfer()
                .is_some_and(|it| matches!(it.kind, TransferKind::Hold { .. }))
    };
    let later = client.search_transfers(since_then, &[id]).await?.entries;
    Ok(later.iter().any(is_successor))
}

/// Looks up the hold with this ID, because its post or void must name the same accounts.
async fn find_hold(
    client: &Client,
    id: Uuid,
    sender: &SenderFilter,
    cluster: &Cluster,
) -> Result<Transfer> {
    let Candidates { found, own } = sender.candidates(client, id).await?;
    let entries = found.entries;
    let is_hold = |entry: &&Entry| {
        entry
            .transfer()
            .is_some_and(|it| matches!(it.kind, TransferKind::Hold { .. }))
    };
    let is_own = |entry: &Entry| own.as_ref() == Some(entry);
    let mut holds: Vec<&Entry> = entries.iter().filter(is_hold).collect();
    if holds
        .iter()
        .any(|hold| hold.outcome == Some(Outcome::Accepted))
    {
        holds.retain(|hold| hold.outcome == Some(Outcome::Accepted) || is_own(hold));
    }
    match holds[..] {
        [entry] => {
            sender.check_sole(client, entry, found.window_start, cluster).await?;
            let hold = entry.transfer().expect("a hold is a transfer");
            check_closes_no_other(client, entry, hold).await?;
            Ok(hold.clone())
        }
        [_, _, ..] => Err(Error::new(format!("{} senders have placed a hold with the ID {id}", holds.len()))
            .help(choose_among(client, &holds).await?)
            .exit(Exit::Usage)),
        [] if !found.not_in_window.is_empty() => {
            Err(Error::new(format!("there is no hold {id} in the ID window"))
                .help(format!(
                    "if another bank placed it before {}, name that bank with --sender",
                    output::time(found.window_start)
                ))
                .help(format!("if it has been closed, see `mendlog lookup {id} --since TIME`"))
                .exit(Exit::NotFound))
        }
        [] if entries.is_empty() => Err(Error::new(format!("there is no hold {id}"))
            .help("give the ID that `mendlog hold` printed; `mendlog statement ACCOUNT` lists them too")
            .exit(Exit::NotFound)),
        [] => Err(Error::new(format!("transfer {id} is not a hold"))
            .help(format!(
                "see what it is with `mendlog lookup {id}`; for another sender's hold, give --sender"
            ))
            .exit(Exit::NotFound)),
    }
}

/// Advice that lists the transfers of several senders that have one ID.
pub async fn choose_among(client: &Client, entries: &[&Entry]) -> Result<String> {
    let mut text = "choose one:".to_owned();
    for (entry, transfer) in entries.iter().filter_map(|it| Some((it, it.transfer()?))) {
        let sender = match entry.sender_bank {
            Some(bank) => bank.to_string(),
            None if entry.loaded_at.is_none() => "operator".to_owned(),
            // The operator has sent every loaded leg, so only the debited bank tells them apart.
            None => match client.account(transfer.debit).await? {
                Some(account) => account.account.bank.to_string(),
                None => format!("<the bank of account {}>", transfer.debit),
            },
        };
        text += &format!(
            "\n  --sender {sender} for {} from {} to {}, at position {}",
            transfer.amount, transfer.debit, transfer.credit, entry.position
        );
    }
    Ok(text)
}

/// The error for a transfer whose ID belongs to a different one.
pub fn id_conflict(id: Uuid) -> Error {
    Error::new("the ID is already used by a different transfer")
        .help(format!(
            "this one did not run, but that one may have moved money: see `mendlog lookup {id}`"
        ))
        .exit(Exit::IdConflict)
}

fn sentence(transfer: &Transfer, result: WriteResult) -> String {
    let Transfer {
        id,
        debit,
        credit,
        amount,
        ..
    } = transfer;
    let already = if result.earlier { "already " } else { "" };
    let position = result.position.unwrap_or_default();
    let verb = match transfer.kind {
        TransferKind::Note => {
            return format!(
                "{already}sent a note from {debit} to {credit} at position {position}, as {id}"
            );
        }
        TransferKind::Immediate => "paid",
        TransferKind::Hold { .. } => "held",
        TransferKind::Post { .. } => "posted",
        TransferKind::Return { .. } => "returned",
        TransferKind::Void { .. } | TransferKind::Expire { .. } => "released",
    };
    let terms = output::terms(transfer).map_or(String::new(), |it| format!(" ({it})"));
    format!(
        "{already}{verb} {amount}{terms} from {debit} to {credit} at position {position}, as {id}"
    )
}

fn refusal(transfer: &Transfer, result: WriteResult, why_not_open: Option<NotOpen>) -> Error {
    let Transfer {
        id, debit, credit, ..
    } = transfer;
    let position = result.position.unwrap_or_default();
    if result.outcome == Outcome::DuplicateId {
        return id_conflict(*id);
    }
    if result.outcome == Outcome::InDoubt {
        let error = Error::new(format!("the ID {id} was used at position {position}, before the ID window, so the ledger cannot say whether it would pay this transfer"))
            .help("nothing was sent, and this is no refusal: do not pay under a new ID")
            .help(format!("ask again with its first date, as --original-date or --created-at; `mendlog lookup {id}` shows it"))
            .exit(Exit::NoAnswer);
        return match transfer.kind.hold_id() {
            Some(hold) => error.help(format!("if a later hold has the ID {hold}, this has not closed it: run this again with a new --id")),
            None => error,
        };
    }
    // No `created_at` helps an ID whose own date is too far ahead.
    if result.outcome == Outcome::TooManyUndatedIds && id.get_version_num() == 7 {
        return Error::new("this version 7 ID is dated over an hour ahead, so it counts as undated, and the sender has reached its limit of those")
            .help("nothing has moved, and the ID is still unused")
            .help("correct the clock that made it and use a new ID, or ask the operator for a higher limit")
            .exit(Exit::Usage);
    }
    if result.outcome == Outcome::TooManyUndatedIds {
        return Error::new(result.outcome)
            .help("nothing has moved, and the ID is still unused: ask the operator for a higher limit, and run this again")
            .help("or add --original-date, with the date of the message that asked for this payment")
            .help("for new payments, use version 7 IDs from a correct clock, such as `mendlog new-id` prints")
            .exit(Exit::Usage);
    }
    if result.outcome == Outcome::IdUnverifiable {
        return Error::new(result.outcome)
            .help("nothing has moved now: add --original-date, with the date of the message that asked for this payment")
            .help(format!("if that is refused too, the operator has used the ID; see `mendlog lookup {id}` before you pay under a new one"))
            .exit(Exit::IdConflict);
    }
    if result.outcome == Outcome::TooOld {
        return Error::new(format!(
            "refused at position {position}: {}",
            result.outcome
        ))
        .help(format!(
            "this transfer has never run under the ID {id}, and never can"
        ))
        .help("check this machine's clock, and pay under a new ID and date")
        .exit(Exit::IdConflict);
    }
    let cause = why_not_open
        .map(|why| format!(": {why}"))
        .unwrap_or_default();
    let error = Error::new(format!(
        "refused at position {position}: {}{cause}",
        transfer_verdict(transfer, result.outcome)
    ))
    .exit(Exit::Refused);
    let error = error.help(match (result.outcome, transfer.kind.hold_id()) {
        (Outcome::HoldIdInUse, _) => {
            format!("`mendlog statement {debit}` shows that hold; use another ID")
        }
(Outcome::HoldNotOpen, Some(hold)) if why_not_open.is_some() => { format!("see `mendlog lookup {hold}`") }
        (Outcome::HoldNotOpen, Some(hold)) => {
            format!("the hold may already have been posted: see `mendlog lookup {hold}`")
        }
        (Outcome::HoldMismatch, Some(hold)) => {
            format!("`mendlog lookup {hold}` shows how much is held; a firm hold is posted whole, or voided with a --reason")
        }
        (Outcome::TooManyHolds, _) => {
            "see `mendlog limits show`; close some holds, or ask the operator for more".to_owned()
        }
        (Outcome::NetDebitCapExceeded, _) if matches!(transfer.kind, TransferKind::Hold { .. }) => {
            "see `mendlog bank show`; a hold must fit in the headroom, and also in the cap less what is held and unsettled, whatever the bank has received".to_owned()
        }
        (Outcome::NetDebitCapExceeded, _) => {
            "see `mendlog bank show`; incoming payments make room, and so does a cycle's close or settlement".to_owned()
        }
        (Outcome::BankSuspended, _) => "see `mendlog bank show`, and ask the operator".to_owned(),
        (Outcome::CounterpartyUnavailable, _) => "ask the other bank, or the operator; that bank may have signed off, or take only `mendlog hold --firm`".to_owned(),
(Outcome::PayeeSignedOff, _) => "try again later, with a new ID".to_owned(),
(Outcome::DeadlinePassed, _) => "the timeout runs from the hold's date; check this machine's clock".to_owned(),
(Outcome::NotPermitted, Some(_)) => "only the payee's bank may close a firm hold; otherwise, --tls-cert must be the certificate of either account's bank".to_owned(),
        (Outcome::TooManyReturns, _) => {
            "see `mendlog limits show`, and ask the operator for more".to_owned()
        }
        (Outcome::ReturnExceedsOriginal, _) => {
            format!("`mendlog statement {debit}` shows the earlier returns; give a lower --amount")
        }
        (Outcome::ReturnTooLate, _) => "pay it back with `mendlog pay`".to_owned(),
        (Outcome::NotPermitted, _) if transfer.despite_freeze => {
            "leave out --despite-freeze, or ask the operator".to_owned()
        }
        (Outcome::InsufficientFunds, _) if output::terms(transfer).is_some() => {
            format!("--up-to and --despite-freeze use no overdraft, and no money on hold; see `mendlog account show {debit}`")
        }
        (Outcome::NotPermitted, _) if transfer.funding => {
            "leave out --funding, or ask the operator".to_owned()
        }
(Outcome::NeedsApproval, _) => format!("{HOW_TO_PROPOSE}; this ID is now used up"),
        (Outcome::NotPermitted, _) => {
            "--tls-cert must be the certificate of the account's bank".to_owned()
        }
        _ => format!("see `mendlog account show {debit} {credit}`"),
    });
    match result.earlier {
        true => error
            .help("this ID was refused earlier, and that is final; to try again, use a new one"),
        false => error,
    }
}
