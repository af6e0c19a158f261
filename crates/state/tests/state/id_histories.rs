//! Random histories of IDs that banks and the operator share, against the promises alone.
//!
//! A few IDs at a time are sent again and again: by either sender, from several accounts, with other dates and
//! flags, while the window moves, accounts open and the limit of undated IDs comes and goes. The oracle
//! knows nothing of keys. It remembers only what was paid, and what each sender was told.

use std::time::Duration;

use fastrand::Rng;
use mendlog_base::{Level, Timestamp};
use mendlog_ledger::{
    BankId, Caller, Control, Horizon, Limit, Operation, Outcome, Request, SetLimit, Transfer,
};
use mendlog_state::{FirstOutcomes, FirstUse, Found, Query, Stage};

use crate::id_window::{Archived, GEOMETRY};
use crate::old_ids::{over_tls, run};
use crate::traffic::{account, transfer};

/// How many IDs are being sent at a time.
const LIVE_IDS: usize = 3;

/// All that has happened to one ID.
struct History {
    id: u128,
    /// An account that is not open when the history begins.
    late_account: u64,
    has_opened: bool,
    sent: Vec<Transfer>,
    paid: Vec<Transfer>,
    /// The transfers whose senders were told that they may pay under a new ID.
    freed: Vec<Transfer>,
    story: String,
}

/// Whether the ledger has promised to treat `again` as a repeat of `first`.
fn is_repeat(first: &Transfer, again: &Transfer) -> bool {
    let has_name =
        !first.named_by_date || first.id.date().is_some() || first.created_at == again.created_at;
    has_name && (first.debit, first.credit) == (again.debit, again.credit)
}

fn bank_of(transfer: &Transfer) -> Caller {
    Caller::Bank(BankId(transfer.debit.0 as u32 % 3 + 1))
}

impl History {
    fn draw(rng: &mut Rng, now: Timestamp, late_account: u64) -> Self {
        let version_7 = |lead| u128::from((now + lead).0 / 1_000_000) << 80 | 7 << 76 | 2 << 62;
        let dating = match rng.u8(..8) {
            0 => version_7(Duration::ZERO),
            1 => version_7(Duration::from_secs(3610)),
            _ => 0,
        };
        Self {
            id: dating | u128::from(late_account),
            late_account,
            has_opened: false,
            sent: Vec::new(),
            paid: Vec::new(),
            freed: Vec::new(),
            story: String::new(),
        }
    }

    fn next_transfer(&mut self, rng: &mut Rng, now: Timestamp, level: Level) -> Transfer {
        // Accounts 1 and 4 are of one bank, and account 99 is never open.
        let debit = rng.choice([1, 1, 4, 2, self.late_account]).unwrap();
        let new = transfer(self.id, debit, rng.choice([3, 3, 5, 99]).unwrap());
        let earlier = rng.choice(&self.sent).filter(|_| rng.u8(..3) > 0);
        let mut next = earlier.copied().unwrap_or(new);
        if earlier.is_none() || rng.u8(..4) == 0 {
            next.created_at = match rng.u8(..12) {
                0 | 1 => None,
                2 => Some(now + Duration::from_secs(7200)),
                3 => Some(Timestamp(1)),
                _ => Some(now),
            };
        }
        if earlier.is_none() || rng.u8(..4) == 0 {
            next.named_by_date = rng.u8(..5) > 0;
        }
        next.named_by_date &= next.created_at.is_some() && level >= Level::V6;
        self.sent.push(next);
        next
    }

    fn note_payment(&mut self, transfer: Transfer) {
        let repeats = |earlier: &[Transfer]| earlier.iter().any(|it| is_repeat(it, &transfer));
        assert!(!repeats(&self.paid), "paid twice:{}", self.story);
        assert!(
            !repeats(&self.freed),
            "paid after a final answer:{}",
            self.story
        );
        self.paid.push(transfer);
    }

    /// Notes an answer that lets the sender pay under a new ID. It may not be final if the ledger has not run the transfer.
    fn note_freed(&mut self, transfer: Transfer, is_final: bool) {
        let was_paid = self.paid.iter().any(|it| is_repeat(it, &transfer));
        assert!(!was_paid, "a payment is denied:{}", self.story);
        self.freed.extend(is_final.then_some(transfer));
    }
}

fn first_use(archived: &Archived, request: Request, stage: Stage) -> Option<FirstUse> {
    let caller = request.id().caller;
    let question = Query::FirstOutcomes(Box::new(FirstOutcomes {
        request,
        stage,
        may_wait: true,
    }));
    let answer = archived.reading_archive().query(caller, &question);
    let Found::FirstOutcomes { repeats, .. } = answer.unwrap().found else {
        panic!("a query returns its own kind of answer");
    };
    repeats.first().map(|it| it.1)
}

/// Sends the history's next transfer, or only asks about it.
fn attempt(archived: &mut Archived, history: &mut History, horizon: Horizon, rng: &mut Rng) {
    let level = archived.rig.state_machine.stats().level;
    let transfer = history.next_transfer(rng, archived.rig.head().time, level);
    let is_open = transfer.debit.0 != history.late_account || history.has_opened;
    let sender = match is_open && rng.bool() {
        true => bank_of(&transfer),
        false => Caller::Operator,
    };
    let request = over_tls(archived, sender, &[Operation::Transfer(transfer)]);
    history.story += &format!(
        "\nat {} and level {}, with the horizon at {} and {}: {sender:?} from {} (open: {is_open}) to {}, {:?} (named: {}): ",
        archived.rig.head().position + 1,
        level.0,
        horizon.position,
        horizon.time.0,
        transfer.debit.0,
        transfer.credit.0,
        transfer.created_at.map(|it| it.0),
        transfer.named_by_date,
    );
    let promises_finality = level >= Level::V6;

    if rng.u8(..5) == 0 {
        let unsent = Stage::Unsent {
            trusts_dates: false,
            since: Timestamp(0),
        };
        let told = first_use(archived, request, unsent);
        history.story += &format!("checked, {told:?}");
        if told.is_some_and(FirstUse::frees_sender) {
            history.note_freed(transfer, promises_finality);
        }
        return;
    }

    let outcome = run(archived, Duration::from_millis(1), request.clone())[0];
    let logged = Stage::Logged(archived.rig.head().position, vec![outcome]);
    let told = first_use(archived, request, logged);
    history.story += &format!("{outcome:?}, {told:?}");
    assert!(
        told != Some(FirstUse::Unknown),
        "no answer, although all history can be read:{}",
        history.story
    );
    match told {
        _ if outcome == Outcome::Accepted => history.note_payment(transfer),
        Some(told) if told.frees_sender() => history.note_freed(transfer, promises_finality),
        None if outcome.is_final_refusal() => history.note_freed(transfer, promises_finality),
        _ => {}
    }
}

fn operate(archived: &mut Archived, operation: Operation) {
    let request = over_tls(archived, Caller::Operator, &[operation]);
    run(archived, Duration::from_millis(300), request);
}

fn run_histories(seed: u64, founding_level: Level) {
    let mut rng = Rng::with_seed(seed << 8 | u64::from(founding_level.0));
    let archived = &mut Archived::at_level(GEOMETRY, founding_level);
    let mut histories: Vec<History> = Vec::new();
    let mut horizon = Horizon::default();
    for step in 0..400 {
        if histories.len() < LIVE_IDS || rng.u8(..12) == 0 {
            let mut history = History::draw(&mut rng, archived.rig.head().time, 100 + step);
            history.story = format!(" seed {seed}, ID {:x}", history.id);
            histories.push(history);
        }
        let nth = histories.len() - rng.usize(1..=histories.len().min(LIVE_IDS));
        match rng.u8(..100) {
            _ if step == 120 => {
                operate(archived, Operation::Control(Control::RaiseLevel(Level::V6)))
            }
            0..=3 => {
                operate(archived, account(histories[nth].late_account));
                histories[nth].has_opened = true;
            }
            4 => archived.restart(),
            5 | 6 => {
                let change = Control::SetLimit(SetLimit {
                    bank: None,
                    limit: Limit::UndatedIds,
                    value: rng.choice([Some(0), None, None]).unwrap(),
                });
                operate(archived, Operation::Control(change));
            }
            7..=35 => {
                (0..rng.u8(1..5)).for_each(|_| operate(archived, account(1)));
                archived.rig.finish_maintenance();
                archived.log_archived();
                if let Some(next) = archived.next_horizon() {
                    horizon = next;
                    archived.commit_control(Control::MoveHorizon(horizon));
                }
            }
            _ => attempt(archived, &mut histories[nth], horizon, &mut rng),
        }
    }
}

/// Runs a few seeds, or the range in `ID_HISTORIES`, such as `100..200`.
fn run_seeds(founding_level: Level) {
    let range = std::env::var("ID_HISTORIES").unwrap_or("0..4".to_owned());
    let (first, end) = range.split_once("..").unwrap();
    for seed in first.parse::<u64>().unwrap()..end.parse().unwrap() {
        run_histories(seed, founding_level);
    }
}

/// Bugs S102, S110, S201, S203, S220, S222 and S250.
#[test]
fn no_sender_pays_twice_or_is_told_that_it_may() {
    run_seeds(Level::V6);
}

#[test]
fn nor_with_ids_that_were_first_used_at_level_5() {
    run_seeds(Level::V5);
}
