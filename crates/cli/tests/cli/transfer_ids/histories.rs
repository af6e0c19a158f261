//! Every short history of one ID that banks and the operator send, against one rule.
//!
//! **The rule.** A transfer's outcome is that of its sender's own attempt, if one ran. Otherwise it is that of
//! the other sender's, and a payment counts before a refusal. A repeat gets that outcome or `TOO_OLD`, and a
//! look-up finds it. Only an ID that was [reused](History::is_reused) may be called a conflict instead.
//! A sender whose own attempt can be forgotten may also be shown the other's payment.
//!
//! All histories run side by side on one ledger, each under an ID of its own.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, SystemTime};

use mendlog_client::{Client, Outcome, Receipt, Sender, Transfer, Uuid, new_transfer_id};

use super::archive_down::prune;
use super::once::at_level;
use super::pay;
use crate::cluster::Cluster;
use crate::id_window::forget;
use crate::roles::run_as;

/// When an attempt is made.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
enum Stage {
    InWindow,
    AfterWindow,
    /// Another window later, when only the archive has the earlier attempts.
    Pruned,
}

const STAGES: [Stage; 3] = [Stage::InWindow, Stage::AfterWindow, Stage::Pruned];

/// The kind of ID, and who gives it a `created_at`. Nobody changes a transfer's date when repeating it.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Dating {
    Version7,
    Undated,
    /// A random ID, with one date for everybody.
    OneDate,
    /// A random ID, which each sender dates when it first sends a transfer.
    OwnDates,
    /// Likewise, but the operator gives no date.
    BanksDates,
}

/// The accounts of a payment, of its next leg, and of another payment by the first bank. Bank N owns account N.
const TRANSFERS: [(u64, u64); 3] = [(1, 2), (2, 3), (1, 3)];

const OPERATOR: u64 = 0;

#[derive(Clone, Copy, Debug)]
struct Attempt {
    stage: Stage,
    /// A bank's number, or [`OPERATOR`].
    sender: u64,
    accounts: (u64, u64),
    /// Whether the debit account is frozen at the time.
    is_frozen: bool,
}

impl Attempt {
    /// Whether they are different transfers from one sender or one bank, and so cannot share an ID.
    fn is_rival_of(&self, other: &Self) -> bool {
        self.accounts != other.accounts
            && (self.sender == other.sender || self.accounts.0 == other.accounts.0)
    }
}

struct History {
    dating: Dating,
    attempts: Vec<Attempt>,
    /// What was sent and answered, for each attempt that has been made.
    made: Vec<(Transfer, Receipt)>,
}

/// Every sequence of three attempts that begins with the first of [`TRANSFERS`].
fn histories(dating: Dating) -> Vec<History> {
    let mut all = Vec::new();
    for stage in STAGES {
        for accounts in TRANSFERS {
            for sender in [accounts.0, OPERATOR] {
                all.extend([false, true].map(|is_frozen| Attempt {
                    stage,
                    sender,
                    accounts,
                    is_frozen,
                }));
            }
        }
    }
    let mut histories = Vec::new();
    for &first in all.iter().filter(|it| it.accounts == TRANSFERS[0]) {
        for &second in all.iter().filter(|it| it.stage >= first.stage) {
            let repeats = all.iter().filter(|it| {
                it.stage >= second.stage
                    && !it.is_frozen
                    && [first.accounts, second.accounts].contains(&it.accounts)
            });
            histories.extend(repeats.map(|&repeat| History {
                dating,
                attempts: vec![first, second, repeat],
                made: Vec::new(),
            }));
        }
    }
    histories
}

impl History {
    fn so_far(&self) -> impl Iterator<Item = (&Attempt, &Transfer, Receipt)> {
        let made = self.attempts.iter().zip(&self.made);
        made.map(|(attempt, (transfer, receipt))| (attempt, transfer, *receipt))
    }

    fn id(&self) -> Uuid {
        self.made[0].0.id
    }

    fn next_transfer(&self) -> Transfer {
        let next = self.attempts[self.made.len()];
        let mut own = self.so_far().filter(|it| it.0.sender == next.sender);
        if let Some((_, sent, _)) = own.find(|it| it.0.accounts == next.accounts) {
            return sent.clone();
        }
        let first = self.made.first().map(|it| &it.0);
        let id = match (first, self.dating) {
            (Some(first), _) => first.id,
            (None, Dating::Version7) => new_transfer_id(),
            (None, _) => Uuid::new_v4(),
        };
        let mut transfer =
            pay(next.accounts.0, next.accounts.1, 1).with_id_and_date(id, SystemTime::now());
        transfer.created_at = match self.dating {
            Dating::Version7 | Dating::Undated => None,
            Dating::BanksDates if next.sender == OPERATOR => None,
            Dating::OneDate => first.unwrap_or(&transfer).created_at,
            Dating::OwnDates | Dating::BanksDates => transfer.created_at,
        };
        transfer
    }

    /// The attempts that were accepted or refused.
    fn decisions(&self) -> impl Iterator<Item = (&Attempt, Receipt)> {
        let all = self
            .so_far()
            .map(|(attempt, _, receipt)| (attempt, receipt));
        all.filter(|it| is_decision(&it.1))
    }

    /// The positions of the attempts that tell a sender truly what became of its transfer.
    fn truth(&self, asked: &Attempt) -> Vec<u64> {
        let same = Vec::from_iter(
            self.decisions()
                .filter(|it| it.0.accounts == asked.accounts),
        );
        let has_own = same.iter().any(|it| it.0.sender == asked.sender);
        let is_paid = same.iter().any(|it| it.1.outcome == Outcome::Accepted);
        let true_ones = same.iter().filter(|(attempt, receipt)| {
            attempt.sender == asked.sender
                || match receipt.outcome {
                    Outcome::Accepted => !has_own || self.dating != Dating::Undated,
                    _ => !has_own && !is_paid,
                }
        });
        true_ones.map(|it| it.1.position).collect()
    }

    /// Whether a different transfer has taken the ID too, after the window. It is from the
    /// same bank's accounts, or was paid for a sender whose own attempt was refused.
    fn is_reused(&self, asked: &Attempt) -> bool {
        let is_own = |it: &Attempt| (it.sender, it.accounts) == (asked.sender, asked.accounts);
        let has_own = self.decisions().any(|it| is_own(it.0));
        self.so_far().any(|(other, _, told)| {
            asked.is_rival_of(other)
                && told.outcome != Outcome::DuplicateId
                && (other.accounts.0 == asked.accounts.0
                    || has_own && told.outcome == Outcome::Accepted)
        })
    }

    /// Whether a look-up has stopped at a different transfer, which is `journal/bugs/W149.md`.
    fn is_hidden(&self, asked: &Attempt, found: &BTreeSet<u64>, operator_forgets: bool) -> bool {
        let mut shown = self.decisions().filter(|it| found.contains(&it.1.position));
        shown.any(|(other, told)| {
            other.accounts != asked.accounts
                && (other.accounts.0 == asked.accounts.0
                    || operator_forgets && told.outcome == Outcome::Accepted)
        })
    }

    /// What is wrong with the answer to the next attempt.
    fn fault_of(&self, sent: &Transfer, answer: Receipt) -> Option<&'static str> {
        let attempt = self.attempts[self.made.len()];
        let truth = self.truth(&attempt);
        if truth.contains(&answer.position) {
            return None;
        }
        match answer.outcome {
            Outcome::TooOld => (self.dating == Dating::Undated).then_some("it has no date"),
            Outcome::DuplicateId if self.is_reused(&attempt) => None,
            Outcome::DuplicateId if !truth.is_empty() => Some("a repeat is called a conflict"),
            Outcome::DuplicateId => {
                let is_taken = self.so_far().any(|(other, ..)| attempt.is_rival_of(other));
                (!is_taken).then_some("a free ID is called a conflict")
            }
            _ if answer.earlier => Some("a repeat gets an untrue outcome"),
            _ => {
                // Where the ID and the date together name a payment, another date makes another one.
                let mut same = self.so_far().filter(|it| it.0.accounts == attempt.accounts);
                same.any(|(_, earlier, receipt)| {
                    is_decision(&receipt)
                        && (earlier.created_at.is_none() || earlier.created_at == sent.created_at)
                })
                .then_some("a repeat runs again")
            }
        }
    }

    fn describe(&self) -> String {
        let lines = self.so_far().map(|(it, _, told)| {
            let earlier = if told.earlier { "earlier " } else { "" };
            format!(
                "{:?} by {} {:?}: {earlier}{:?} at {}",
                it.stage, it.sender, it.accounts, told.outcome, told.position
            )
        });
        format!("{:?}: {}", self.dating, Vec::from_iter(lines).join("; "))
    }
}

fn is_decision(receipt: &Receipt) -> bool {
    !receipt.earlier && !matches!(receipt.outcome, Outcome::TooOld | Outcome::DuplicateId)
}

/// The histories that break the rule, by how they do.
type Faults = BTreeMap<String, Vec<String>>;

fn client_of(cluster: &Cluster, sender: u64) -> Client {
    let client = match sender {
        OPERATOR => cluster.client(),
        bank => cluster.client_as(&format!("certs/bank-{bank}")),
    };
    // A search for many IDs is refused unless it has this long.
    client.with_deadline(Duration::from_secs(600))
}

/// Makes each history's `nth` attempt, if it belongs to `stage`.
async fn send(
    cluster: &Cluster,
    histories: &mut [History],
    (stage, nth): (Stage, usize),
    faults: &mut Faults,
) {
    for (is_frozen, verb) in [(true, "freeze"), (false, "unfreeze")] {
        for account in [1, 2] {
            run_as(cluster, "operator", &format!("account {verb} {account}")).assert_ok();
        }
        for sender in [OPERATOR, 1, 2] {
            let mut due = Vec::from_iter(histories.iter_mut().filter(|history| {
                let it = history.attempts[nth];
                (it.stage, it.sender, it.is_frozen) == (stage, sender, is_frozen)
            }));
            let client = client_of(cluster, sender);
            for due in due.chunks_mut(200) {
                let transfers = Vec::from_iter(due.iter().map(|it| it.next_transfer()));
                let answers = client.submit(transfers.clone()).await.unwrap();
                for ((history, sent), answer) in due.iter_mut().zip(transfers).zip(answers.iter()) {
                    let fault = history.fault_of(&sent, answer);
                    history.made.push((sent, answer));
                    if let Some(fault) = fault {
                        let cases = faults.entry(fault.to_owned()).or_default();
                        cases.push(history.describe());
                    }
                }
            }
        }
    }
}

/// Has `caller` look up each ID that it has sent.
async fn look_up(
    cluster: &Cluster,
    histories: &[History],
    (caller, operator_forgets): (u64, bool),
    faults: &mut Faults,
) {
    let client = client_of(cluster, caller);
    let has_sent = |history: &&History| history.so_far().any(|it| it.0.sender == caller);
    for asked in Vec::from_iter(histories.iter().filter(has_sent)).chunks(200) {
        let ids = Vec::from_iter(asked.iter().map(|it| it.id()));
        // The operator's payments are among the IDs of the banks that they debit.
        let banks = [1, 2].map(|it| Some(Sender::Bank(it)));
        let namings: &[&[Option<Sender>]] = match caller {
            0 => &[&[Some(Sender::Operator), banks[0], banks[1]]],
            _ => &[&[Some(Sender::Own)], &[None]],
        };
        for named in namings {
            let mut found = BTreeSet::new();
            for &sender in *named {
                let entries = client.find_transfers(sender, &ids).await.unwrap().entries;
                found.extend(entries.iter().map(|it| it.position));
            }
            for history in asked {
                let mut own = history.so_far().filter(|it| it.0.sender == caller);
                if own.any(|(attempt, ..)| {
                    let truth = history.truth(attempt);
                    !truth.is_empty()
                        && !truth.iter().any(|it| found.contains(it))
                        && !history.is_hidden(attempt, &found, operator_forgets)
                }) {
                    let fault = format!("a look-up by {caller} that names {named:?} misses it");
                    faults.entry(fault).or_default().push(history.describe());
                }
            }
        }
    }
}

/// Runs every history. `with_date` has the senders with `id-with-date`.
async fn check(dating: Dating, with_date: &[Option<u32>]) {
    let mut cluster = at_level(5).await;
    let mut histories = histories(dating);
    let mut faults = Faults::new();
    for stage in STAGES {
        match stage {
            Stage::AfterWindow => forget(&cluster).await,
            Stage::InWindow => {
                for &sender in with_date {
                    crate::id_window::choose_id_with_date(&cluster, sender).await;
                }
            }
            Stage::Pruned => prune(&mut cluster).await,
        }
        for nth in 0..3 {
            send(&cluster, &mut histories, (stage, nth), &mut faults).await;
        }
        // Searches take most of the time. By the last stage there are attempts of every age.
        if matches!(stage, Stage::InWindow | Stage::Pruned) {
            for caller in [OPERATOR, 1, 2] {
                look_up(
                    &cluster,
                    &histories,
                    (caller, with_date == EVERYBODY),
                    &mut faults,
                )
                .await;
            }
        }
    }
    let report = faults
        .iter()
        .map(|(fault, cases)| format!("{fault}, {} times, as in {}\n", cases.len(), cases[0]));
    assert!(faults.is_empty(), "{}", String::from_iter(report));
}

const BANKS: [Option<u32>; 2] = [Some(1), Some(2)];
const EVERYBODY: [Option<u32>; 3] = [Some(1), Some(2), None];

#[tokio::test]
async fn every_history_of_a_version_7_id_is_told_truly() {
    check(Dating::Version7, &[]).await;
}

#[tokio::test]
async fn every_history_of_an_undated_id_is_told_truly() {
    check(Dating::Undated, &[]).await;
}

#[tokio::test]
async fn every_history_of_a_dated_random_id_is_told_truly() {
    check(Dating::OneDate, &[]).await;
}

#[tokio::test]
async fn every_history_of_an_id_with_its_date_is_told_truly() {
    check(Dating::OneDate, &EVERYBODY).await;
}

#[tokio::test]
async fn every_history_of_an_id_with_several_dates_is_told_truly() {
    check(Dating::OwnDates, &EVERYBODY).await;
}

#[tokio::test]
async fn every_history_of_an_id_that_only_the_banks_date_is_told_truly() {
    check(Dating::BanksDates, &BANKS).await;
}
