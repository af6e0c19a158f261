//! Lets only one version of a named file run at a time.
//!
//! The search for [altered lines](super::resemblance) sees only what has been paid, so it proves
//! nothing while another version may still send lines. A run therefore logs a turn before its first
//! line, and the turn's end after its last. It goes on only if every earlier turn of another version
//! had ended before that search began.

use std::collections::{BTreeMap, HashSet};
use std::fmt;
use std::num::ParseIntError;
use std::str::FromStr;

use mendlog_client::{AccountId, Client, Sender, Transfer, TransferKind, Uuid};

use super::announce;
use super::derived_id::DerivedId;
use super::earlier::Comparison;
use super::markers;
use super::senders::Senders;
use super::uses::Uses;
use crate::error::{Context, Error, Exit, Result};

/// How many turns a sender can take under one name within the ID window. They are all looked up,
/// because the ledger forgets old ones, which leaves gaps.
const SLOTS: u64 = 500;

/// The last turn that the user says has stopped. A restore uses positions again, so that word counts
/// only in its own incarnation.
#[derive(Clone, Copy)]
pub struct TakeOver {
    /// Where the turn was logged.
    pub position: u64,
    /// The log's incarnation when the user was told so.
    pub incarnation: u64,
}

impl FromStr for TakeOver {
    type Err = ParseIntError;

    fn from_str(text: &str) -> std::result::Result<Self, Self::Err> {
        let (position, incarnation) = text.split_once('@').unwrap_or((text, "0"));
        Ok(Self {
            position: position.parse()?,
            incarnation: incarnation.parse()?,
        })
    }
}

impl fmt::Display for TakeOver {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self.incarnation {
            0 => write!(f, "{}", self.position),
            incarnation => write!(f, "{}@{incarnation}", self.position),
        }
    }
}

/// A run's place in each queue that it must pass.
pub struct Turns<'a>(Vec<Queue<'a>>);

/// The turns of one name at one bank's accounts, or at all accounts if there is no TLS.
struct Queue<'a> {
    client: &'a Client,
    file: &'a Comparison<'a>,
    /// What the IDs of this queue's entries are made from.
    subject: String,
    /// The caller, and then whoever else can debit those accounts.
    senders: Vec<Sender>,
    /// The lines that debit those accounts.
    lines: Vec<&'a Transfer>,
    /// The same for any two files with the same lines, in whatever order.
    version: Uuid,
    /// The account that the operator's entries name, so that its bank can see them.
    shown_to: Option<AccountId>,
    /// The positions of the turns that had ended before the comparison.
    ended: HashSet<u64>,
    /// The turns that had not, in order, as last read.
    open: Vec<Turn>,
    /// The first of the caller's slots that was unused when last read.
    free_slot: Option<u64>,
}

struct Turn {
    position: u64,
    version: Uuid,
}

/// Combines the IDs of `lines`. Those that are not hashes are hashed first, because IDs that a user
/// has numbered would cancel each other out.
fn version_of(lines: &[&Transfer]) -> Uuid {
    let hash = |id: Uuid| match id.get_version() {
        Some(uuid::Version::Custom) => id,
        _ => DerivedId {
            contents: blake3::hash(id.as_bytes()),
            repeat: 0,
        }
        .id(),
    };
    let all = lines.iter().fold(0, |all, it| all ^ hash(it.id).as_u128());
    // A void cannot name the nil ID.
    Uuid::from_u128(all.max(1))
}

impl<'a> Turns<'a> {
    /// Reads which turns have ended. Call it before comparing the file with what has run.
    pub async fn read(
        client: &'a Client,
        file: &'a Comparison<'a>,
        senders: &Senders,
    ) -> Result<Self> {
        let mut by_bank = BTreeMap::<Option<u32>, Vec<&Transfer>>::new();
        for line in file.lines.items.iter().filter(|_| file.name.is_some()) {
            let bank = senders.bank_of(line.debit);
            by_bank.entry(bank).or_default().push(line);
        }
        let mut queues = Vec::new();
        for (bank, lines) in by_bank {
            let number = bank.map(|it| it.to_string()).unwrap_or_default();
            let other = bank.map(|it| senders.other(it));
            let mut queue = Queue {
                client,
                file,
                subject: format!("{number},{}", file.name.unwrap_or_default()),
                senders: [senders.own()].into_iter().chain(other).collect(),
                version: version_of(&lines),
                shown_to: (bank.is_some() && !senders.is_bank()).then(|| lines[0].debit),
                lines,
                ended: HashSet::new(),
                open: Vec::new(),
                free_slot: None,
            };
            queue.read_turns().await?;
            queue.read_ends().await?;
            queues.push(queue);
        }
        Ok(Self(queues))
    }

    /// Ends the turns of other versions up to `position`, on the user's word that their runs have
    /// stopped.
    pub async fn take_over(&mut self, position: u64) -> Result {
        for queue in &mut self.0 {
            let own = queue.version;
            queue
                .end(|it| it.version != own && it.position <= position)
                .await?;
        }
        Ok(())
    }

    /// Takes a turn wherever a line is still to run. Fails if another version is ahead.
    pub async fn take(&mut self, uses: &Uses) -> Result {
        for queue in &mut self.0 {
            if queue.lines.iter().any(|it| uses.of(it.id).is_none()) && !queue.take().await? {
                return Err(self.another_is_ahead());
            }
        }
        Ok(())
    }

    fn another_is_ahead(&self) -> Error {
        let open = self.0.iter().flat_map(|queue| &queue.open);
        let last = TakeOver {
            position: open.map(|it| it.position).max().unwrap_or_default(),
            incarnation: self.0[0].file.incarnation,
        };
        Error::new("nothing was imported, because another version of this file has begun under this --name, and has not finished")
            .help("wait for it to finish, or run that version again, and then run this one")
            .help(format!("or make sure that it has stopped for good, and give --take-over {last}"))
            .exit(Exit::Usage)
    }

    /// Ends this version's turns. Call it once every line has an outcome.
    pub async fn end(&mut self) -> Result {
        for queue in &mut self.0 {
            let own = queue.version;
            queue.end(|it| it.version == own).await?;
        }
        Ok(())
    }
}

impl Queue<'_> {
    async fn read_turns(&mut self) -> Result {
        let id = |slot| markers::turn(&self.subject, slot, self.version).id;
        let ids: Vec<Uuid> = (0..SLOTS).map(id).collect();
        self.open.clear();
        for &sender in &self.senders {
            let found = self.client.transfers_in_use(Some(sender), &ids).await?;
            let mut used = HashSet::new();
            for entry in &found.entries {
                let position = entry.position;
                used.extend(entry.transfer().map(|it| it.id));
                if let Some(TransferKind::Void { hold_id: version }) =
                    entry.transfer().map(|it| it.kind)
                    && !self.ended.contains(&position)
                {
                    self.open.push(Turn { position, version });
                }
            }
            if sender == self.senders[0] {
                self.free_slot = (0..SLOTS).find(|&it| !used.contains(&ids[it as usize]));
            }
        }
        self.open.sort_unstable_by_key(|it| it.position);
        Ok(())
    }

    async fn read_ends(&mut self) -> Result {
        if self.open.is_empty() {
            return Ok(());
        }
        let ids: Vec<Uuid> = self.open.iter().map(|it| self.end_of(it).id).collect();
        let mut logged = HashSet::new();
        for &sender in &self.senders {
            let found = self.client.transfers_in_use(Some(sender), &ids).await?;
            logged.extend(
                found
                    .entries
                    .iter()
                    .filter_map(|it| Some(it.transfer()?.id)),
            );
        }
        let ended = self
            .open
            .iter()
            .zip(&ids)
            .filter(|it| logged.contains(it.1));
        self.ended.extend(ended.map(|(turn, _)| turn.position));
        self.open.retain(|it| !self.ended.contains(&it.position));
        Ok(())
    }

    /// Logs a turn unless one is open. Returns whether this version is first.
    async fn take(&mut self) -> Result<bool> {
        if self.open.is_empty() {
            let slot = self.free_slot.ok_or_else(|| {
                Error::new(format!(
                    "nothing was imported, because {SLOTS} versions of this file have run"
                ))
                .help("put only the new lines in a new file, under a new --name")
                .exit(Exit::Usage)
            })?;
            let turn = markers::turn(&self.subject, slot, self.version);
            let logged = self.log(vec![turn]).await;
            logged.context("nothing was imported, for want of the import's turn")?;
            self.read_turns().await?;
        }
        let first = self.open.first().ok_or_else(|| {
            Error::new("nothing was imported, because the ledger did not keep the import's turn")
                .help("check this machine's clock, and run the same command again")
                .exit(Exit::NoAnswer)
        })?;
        Ok(first.version == self.version)
    }

    async fn end(&mut self, is_over: impl Fn(&Turn) -> bool) -> Result {
        let over: Vec<Turn> = self.open.extract_if(.., |it| is_over(it)).collect();
        if over.is_empty() {
            return Ok(());
        }
        self.ended.extend(over.iter().map(|it| it.position));
        self.log(over.iter().map(|it| self.end_of(it)).collect())
            .await
            .context("the end of an import's turn could not be logged")
    }

    fn end_of(&self, turn: &Turn) -> Transfer {
        markers::end_of_turn(&self.subject, turn.position)
    }

    /// Logs `entries` with the date of this run's lines, so that the ledger forgets a turn only once
    /// it would refuse those.
    async fn log(&self, mut entries: Vec<Transfer>) -> Result {
        for entry in &mut entries {
            *entry = entry.clone().with_id_and_date(entry.id, self.file.started);
            entry.debit = self.shown_to.unwrap_or(entry.debit);
        }
        announce::log(self.client, entries).await
    }
}
