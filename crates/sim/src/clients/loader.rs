//! An operator who loads an older system's history, with several requests in flight and some bad
//! lines. Once the ledger is open, banks send those transfers again, close the holds, and return the payments.

use std::collections::BTreeSet;

use mendlog_base::{Position, Timestamp};
use mendlog_ledger::{
    Account, AccountId, BankId, Caller, ClientId, Control, Currency, Limit, MAX_AMOUNT, Operation,
    Outcome, Reason, Request, RequestId, SetLimit, Transfer, TransferId, TransferKind,
};
use mendlog_replica::{Call, Rejection, Reply};
use mendlog_state::{Found, Query, ReceiptOf};

use super::workload::{BANKS, bank_of};
use crate::{Response, Rng, seconds};

/// How many accounts it opens. The other clients use the same numbers.
const ACCOUNTS: u64 = 6;
const DAY: u64 = 24 * 3600;

/// The generator of the loader's calls, and of the banks' that follow from them.
pub(super) struct Loader {
    rng: Rng,
    /// The last request of loaded transfers, unless a new `BeginLoading` is due.
    last: Option<RequestId>,
    /// The clients that have been refused or replaced. Their requests need not be sent again.
    stopped: BTreeSet<ClientId>,
    has_accounts: bool,
    /// The kept time of the last transfer that it has drawn.
    time: Timestamp,
    holds: Vec<Transfer>,
    /// The transfers that were accepted, and those that were not.
    loaded: Vec<(Position, Transfer)>,
    refused: Vec<Transfer>,
    /// Whether the ledger has been opened.
    pub is_open: bool,
    to_return: Option<Transfer>,
}

impl Loader {
    /// `now` is the true time.
    pub fn new(mut rng: Rng, now: Timestamp) -> Self {
        let age = seconds(rng.of(&[30, 20 * DAY, 400 * DAY]));
        Self {
            rng,
            last: None,
            stopped: BTreeSet::new(),
            has_accounts: false,
            time: Timestamp(now.0 - age.as_nanos() as u64),
            holds: Vec::new(),
            loaded: Vec::new(),
            refused: Vec::new(),
            is_open: false,
            to_return: None,
        }
    }

    /// Draws the next call, which need not wait for the last one's answer.
    pub fn next_call(&mut self, now: Timestamp) -> Call {
        if !std::mem::replace(&mut self.has_accounts, true) {
            return self.write(Caller::Operator, (1..=ACCOUNTS).map(account));
        }
        if self.rng.one_in(3) {
            return self.read(now);
        }
        // An open ledger must refuse to load, so go on trying now and then.
        if self.is_open && !self.rng.one_in(10) {
            return self.follow_up(now);
        }
        if self.rng.one_in(40) {
            let change = SetLimit {
                bank: None,
                limit: Limit::ReturnDays,
                value: Some(self.rng.of(&[10, 30, 500])),
            };
            return self.write(
                Caller::Operator,
                [Operation::Control(Control::SetLimit(change))],
            );
        }
        let takes_over = self.rng.one_in(30);
        let Some(last) = self.last.as_mut().filter(|_| !takes_over) else {
            self.stopped.extend(self.last.map(|it| it.client));
            let client = ClientId(self.rng.uuid());
            self.last = Some(RequestId {
                caller: Caller::Operator,
                client,
                number: 0,
            });
            let begin = Operation::Control(Control::BeginLoading { client });
            return self.write(Caller::Operator, [begin]);
        };
        last.number += 1;
        let id = *last;
        let lines = (0..self.rng.scale(1..=60)).map(|_| Operation::Transfer(self.line(now)));
        let request = Request::new(id, &Vec::from_iter(lines));
        Call::Write(request.expect("it is well-formed"))
    }

    /// Takes note of a call's response. Returns whether the call must be made again.
    pub fn observe(&mut self, call: &Call, response: &Response) -> bool {
        match (call, response) {
            (Call::Write(request), Ok(Reply::Written(receipt) | Reply::Repeated(receipt, ..)))
                if request.is_loaded() =>
            {
                let transfers = request
                    .operations()
                    .filter_map(|it| it.as_transfer().copied());
                for (nth, (transfer, &outcome)) in
                    transfers.zip(receipt.outcomes.iter()).enumerate()
                {
                    if outcome == Outcome::Accepted {
                        self.loaded.push((receipt.first + nth as u64, transfer));
                    } else {
                        self.refused.push(transfer);
                        self.stop(request.id().client);
                    }
                }
                false
            }
            (Call::Write(request), Err(Rejection::NotLoading | Rejection::NumberUsed)) => {
                self.stop(request.id().client);
                false
            }
            // A restore has given up the loaded hold that it repeats, as the history checks.
            (_, Err(Rejection::HoldTooLong)) => false,
            (Call::Write(request), Err(_)) => !self.stopped.contains(&request.id().client),
            (_, Ok(Reply::Read(answer))) => {
                if let Found::Returnable(Some(it)) = answer.found {
                    let kind = TransferKind::Return {
                        original: it.original,
                        reason: Reason::NONE,
                    };
                    let payment = crate::transfer(it.debit.0, it.credit.0, 1);
                    self.to_return = Some(Transfer { kind, ..payment });
                }
                false
            }
            _ => false,
        }
    }

    fn stop(&mut self, client: ClientId) {
        self.stopped.insert(client);
        self.last.take_if(|it| it.client == client);
    }

    /// Draws a loaded transfer. About one in a hundred is bad.
    fn line(&mut self, now: Timestamp) -> Transfer {
        let step = (now - self.time).as_nanos() as u64 / 200;
        self.time = Timestamp(self.time.0 + self.rng.of(&[0, 0, 1, step]));
        let debit = self.rng.within(1..=ACCOUNTS);
        let credit = (debit + self.rng.within(0..=ACCOUNTS - 2)) % ACCOUNTS + 1;
        let mut line = crate::transfer(debit, credit, self.rng.scale(1..=1_000_000));
        // Deadlines fall before the opening, during the run, and long after it.
        let left = self.rng.of(&[0, 3, 8, 90 * DAY]) + (now - self.time).as_secs();
        let timeout_seconds = left.max(1) as u32;
        match self.rng.below(12) {
            0 => line.kind = TransferKind::Funding,
            1 => line.kind = TransferKind::Hold { timeout_seconds },
            2 if self.rng.one_in(4) => line.kind = TransferKind::FirmHold { timeout_seconds },
            3 if self.rng.one_in(2) => line = self.closing().unwrap_or(line),
            4 => {
                line.id = self
                    .rng
                    .pick(self.refused.iter())
                    .map_or(line.id, |it| it.id)
            }
            5 if self.rng.one_in(4) => self.make_later_leg(&mut line),
            _ => {}
        }
        // A refused line has not used its ID, so one line may take it.
        self.refused.retain(|it| it.id != line.id);
        if line.id == TransferId::NIL {
            line.id = self.id_dated(self.time);
        }
        line.created_at = Some(self.time);
        line.loaded = true;
        if line.kind.timeout_seconds().is_some() {
            self.holds.push(line);
        }
        match self.rng.below(500) {
            0 => line.credit = AccountId(999),
            1 => line.created_at = Some(Timestamp(self.time.0 - 1_000_000_000)),
            2 => line.created_at = Some(now + seconds(DAY)),
            3 => {
                line.id = self
                    .rng
                    .pick(self.loaded.iter())
                    .map_or(line.id, |it| it.1.id)
            }
            4 => line.amount = MAX_AMOUNT,
            _ => {}
        }
        line
    }

    /// Gives a line the ID of an earlier one that debited another bank, as the next leg of a payment has.
    fn make_later_leg(&mut self, line: &mut Transfer) {
        let earlier = self.rng.pick(self.loaded.iter()).map(|it| it.1);
        if let Some(earlier) = earlier.filter(|it| bank_of(it.debit.0) != bank_of(line.debit.0)) {
            line.id = earlier.id;
            if self.rng.one_in(3) {
                line.kind = TransferKind::Hold { timeout_seconds: 3 };
            }
        }
    }

    /// A random ID, or one of version 7 with this date.
    fn id_dated(&mut self, date: Timestamp) -> TransferId {
        let random = self.rng.uuid_v4();
        let dated = u128::from(date.0 / 1_000_000) << 80 | 7 << 76 | 2 << 62 | random >> 66;
        TransferId(self.rng.of(&[random, dated]))
    }

    /// A post or a void of one of its holds, with no ID.
    fn closing(&mut self) -> Option<Transfer> {
        let hold = self.holds.pop()?;
        let void = TransferKind::Void {
            hold: hold.id,
            reason: Reason::new("CUST")?,
        };
        Some(Transfer {
            kind: self.rng.of(&[TransferKind::Post { hold: hold.id }, void]),
            ..crate::transfer(hold.debit.0, hold.credit.0, hold.amount)
        })
    }

    /// What a bank may send once the ledger is open.
    fn follow_up(&mut self, now: Timestamp) -> Call {
        let new = self.to_return.take().map(|it| (it.debit, it));
        let new = new.or_else(|| self.closing().map(|it| (it.credit, it)));
        if let Some((account, transfer)) = new.filter(|_| self.rng.one_in(2)) {
            let id = TransferId(self.rng.uuid_v4());
            let transfer = Operation::Transfer(Transfer { id, ..transfer });
            return self.write(bank_of(account.0), [transfer]);
        }
        let Some(&(_, loaded)) = self.rng.pick(self.loaded.iter()) else {
            return self.read(now);
        };
        let is_named = loaded.id.date().is_none() && self.rng.one_in(2);
        let is_dated = is_named || loaded.kind.is_firm() || self.rng.one_in(2);
        let again = Transfer {
            loaded: false,
            named_by_date: is_named,
            created_at: loaded.created_at.filter(|_| is_dated),
            kind: match loaded.kind {
                same if self.rng.one_in(2) => same,
                TransferKind::Hold { .. } => TransferKind::Hold { timeout_seconds: 5 },
                TransferKind::FirmHold { .. } => TransferKind::Immediate,
                other => other,
            },
            ..loaded
        };
        let is_payees = loaded.kind.closes().is_some() && self.rng.one_in(2);
        let sender = if is_payees {
            loaded.credit
        } else {
            loaded.debit
        };
        self.write(bank_of(sender.0), [Operation::Transfer(again)])
    }

    fn read(&mut self, now: Timestamp) -> Call {
        let Some(&(position, transfer)) = self.rng.pick(self.loaded.iter()) else {
            return Call::Read(Caller::Operator, Query::PositionAt(self.time));
        };
        let kept = transfer.created_at.expect("it is loaded");
        let time = Timestamp(kept.0 + self.rng.within(0..=2) - 1);
        let callers = [
            Caller::Operator,
            bank_of(transfer.debit.0),
            bank_of(transfer.credit.0),
        ];
        let caller = self.rng.of(&callers);
        let query = match self.rng.below(8) {
            5 => Query::TransfersDuring {
                sender: Some(caller),
                ids: vec![transfer.id],
                times: time..=kept.max(time),
            },
            0 => Query::PositionAt(self.rng.of(&[time, time, now])),
            1 => Query::FeedRange {
                times: match self.rng.below(3) {
                    0 => time..=self.time.max(time),
                    1 => time..=now.max(time),
                    _ => Timestamp(now.0 - self.rng.within(0..=5_000_000_000))..=now,
                },
                after: Position(self.rng.within(0..=2 * position.0)),
            },
            2 => Query::Returnable(position),
            3 => Query::TransfersOrKept {
                sender: None,
                ids: vec![transfer.id],
            },
            4 => Query::Receipt {
                of: ReceiptOf::Position(position),
                with_request: false,
            },
            _ => Query::StatementDuring {
                account: transfer.debit,
                before: None,
                limit: self.rng.scale(1..=40) as usize,
                times: match self.rng.one_in(2) {
                    true => Timestamp(0)..=time,
                    false => time..=self.time.max(time),
                },
            },
        };
        Call::Read(caller, query)
    }

    /// A request of a client of its own.
    fn write(&mut self, caller: Caller, operations: impl IntoIterator<Item = Operation>) -> Call {
        let id = RequestId {
            caller,
            client: ClientId(self.rng.uuid()),
            number: 1,
        };
        let request = Request::new(id, &Vec::from_iter(operations));
        Call::Write(request.expect("it is well-formed"))
    }
}

fn account(id: u64) -> Operation {
    Operation::Account(Account {
        id: AccountId(id),
        bank: BankId(1 + (id % BANKS) as u32),
        currency: Currency(*b"GBP"),
        overdraft_limit: 100_000,
    })
}
