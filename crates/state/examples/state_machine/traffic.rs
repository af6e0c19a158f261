//! The benchmark's requests. They depend only on the settings, and not on any answer.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::time::Duration;

use fastrand::Rng;
use mendlog_base::{Position, Timestamp};
use mendlog_ledger::{
    Account, AccountId, BankId, Caller, ClientId, Currency, MAX_ITEMS, Operation, Reason,
    Reference, Request, RequestId, Transfer, TransferId, TransferKind,
};

/// The log's time goes on as if this many entries came each second.
const RATE: u64 = 1_000_000;
const START: Timestamp = Timestamp(1_800_000_000_000_000_000);
/// How many entries go by before other accounts become the busy ones.
const HOT_ENTRIES: u64 = 9_000_000;
/// How long after its deadline a hold's expiry is logged.
pub const EXPIRY_DELAY: Duration = Duration::from_millis(20);
const RECENT_IDS: usize = 1 << 16;

/// What the command line can set, as `NAME=VALUE`.
#[derive(Clone, Copy)]
pub struct Settings {
    pub accounts: u64,
    /// How many entries are timed.
    pub transfers: u64,
    pub level: u8,
    /// Whether to time the loading of the last checkpoint.
    pub reload: bool,
    banks: u64,
    /// The Zipf exponents of the banks, and of the accounts in a bank.
    bank_skew: f64,
    account_skew: f64,
    /// The least entries in a batch.
    batch: usize,
    /// The transfers in each request, or 0 for a mix of 1 to 400.
    items: usize,
    /// The share of new payments that are holds.
    holds: f64,
    /// The share that are chains, overdrafts or duplicates.
    unusual: f64,
    /// About how many entries come between a hold and its post.
    pub hold_entries: u64,
    /// Whether IDs are named by their dates, as UETRs are.
    named_by_date: bool,
    /// Whether the operator sends everything, as without TLS.
    operator: bool,
}

impl Settings {
    pub fn parse(arguments: impl Iterator<Item = String>) -> Self {
        let mut given = std::collections::BTreeMap::new();
        for argument in arguments {
            let (name, value) = argument.split_once('=').expect("write NAME=VALUE");
            given.insert(name.to_owned(), value.parse::<f64>().expect("a number"));
        }
        let mut take = |name: &str, default| given.remove(name).unwrap_or(default);
        let settings = Self {
            accounts: take("accounts", 10e6) as u64,
            transfers: take("transfers", 12e6) as u64,
            level: take("level", mendlog_base::Level::NEWEST.0.into()) as u8,
            reload: take("reload", 0.0) != 0.0,
            banks: take("banks", 900.0) as u64,
            bank_skew: take("bank_skew", 1.3),
            account_skew: take("account_skew", 1.0),
            batch: take("batch", 4000.0) as usize,
            items: take("items", 0.0) as usize,
            holds: take("holds", 0.75),
            unusual: take("unusual", 0.1),
            hold_entries: take("hold_entries", 75e3) as u64,
            named_by_date: take("named_by_date", 0.0) != 0.0,
            operator: take("operator", 0.0) != 0.0,
        };
        assert!(given.is_empty(), "unknown settings: {given:?}");
        settings
    }
}

/// Draws ranks from 0, with a Zipf distribution, by a table of its quantiles.
struct Zipf(Vec<u32>);

impl Zipf {
    fn new(count: u64, skew: f64) -> Self {
        let weight = |rank: u64| (rank as f64 + 1.0).powf(-skew);
        let total: f64 = (0..count).map(weight).sum();
        let mut table = Vec::new();
        let mut sum = 0.0;
        for rank in 0..count {
            sum += weight(rank);
            let end = (sum / total * (16 * count).max(1 << 16) as f64) as usize;
            table.resize(end.max(table.len()), rank as u32);
        }
        Self(table)
    }

    fn draw(&self, rng: &mut Rng) -> u64 {
        self.0[rng.usize(..self.0.len())].into()
    }
}

#[derive(Default)]
struct Bank {
    requests: u64,
    /// Its holds that will be closed, each with the count of entries from which it may be.
    holds: VecDeque<(u64, Unclosed)>,
    recent_ids: Vec<TransferId>,
}

/// A hold's ID, accounts and amount.
type Unclosed = (TransferId, AccountId, AccountId, u64);

pub struct Traffic {
    settings: Settings,
    rng: Rng,
    bank_ranks: Zipf,
    account_ranks: Zipf,
    /// The last is the operator.
    banks: Vec<Bank>,
    /// The short holds that are left to expire, each with the count of entries at which it does.
    expiring: BinaryHeap<Reverse<(u64, Unclosed)>>,
    entries: u64,
}

impl Traffic {
    pub fn new(settings: Settings) -> Self {
        Self {
            settings,
            rng: Rng::with_seed(1),
            bank_ranks: Zipf::new(settings.banks, settings.bank_skew),
            account_ranks: Zipf::new(settings.accounts / settings.banks, settings.account_skew),
            banks: Vec::from_iter((0..=settings.banks).map(|_| Bank::default())),
            expiring: BinaryHeap::new(),
            entries: 0,
        }
    }

    /// The time of the batch that follows `position`.
    pub fn time_at(position: Position) -> Timestamp {
        Timestamp(START.0 + position.0 * (1_000_000_000 / RATE))
    }

    /// The next request that opens accounts.
    pub fn open_accounts(&mut self) -> Request {
        let numbers = (self.entries..self.settings.accounts).take(MAX_ITEMS);
        let operations = Vec::from_iter(numbers.map(|number| {
            Operation::Account(Account {
                id: account_id(number),
                bank: BankId((number % self.settings.banks + 1) as u32),
                currency: Currency(*b"GBP"),
                overdraft_limit: 1 << 40,
            })
        }));
        self.request(self.settings.banks, &operations)
    }

    /// The requests and the expiries of the next batch.
    pub fn next_batch(&mut self) -> (Vec<Request>, Vec<Transfer>) {
        let first = self.entries;
        let mut requests = Vec::new();
        let mut operations = Vec::new();
        while self.entries - first < self.settings.batch as u64 {
            let bank = self.bank_ranks.draw(&mut self.rng);
            let items = match (self.settings.items, self.rng.u8(..100)) {
                (0, ..50) => 1,
                (0, ..80) => 8,
                (0, ..97) => 50,
                (0, _) => 400,
                (items, _) => items,
            };
            operations.clear();
            while operations.len() < items {
                self.add_payment(bank, &mut operations);
            }
            requests.push(self.request(bank, &operations));
        }
        let mut expiries = Vec::new();
        while let Some(&Reverse((due, (hold, debit, credit, amount)))) = self.expiring.peek()
            && due <= first
        {
            self.expiring.pop();
            let kind = TransferKind::Expire { hold };
            expiries.push(transfer(TransferId::NIL, kind, debit, credit, amount));
        }
        self.entries += expiries.len() as u64;
        (requests, expiries)
    }

    fn request(&mut self, bank: u64, operations: &[Operation]) -> Request {
        self.entries += operations.len() as u64;
        self.banks[bank as usize].requests += 1;
        let id = RequestId {
            caller: match self.settings.operator || bank == self.settings.banks {
                true => Caller::Operator,
                false => Caller::Bank(BankId(bank as u32 + 1)),
            },
            client: ClientId(u128::from(bank) + 1),
            number: self.banks[bank as usize].requests,
        };
        Request::new(id, operations).unwrap()
    }

    fn add_payment(&mut self, bank: u64, out: &mut Vec<Operation>) {
        let holds = &mut self.banks[bank as usize].holds;
        if let Some((_, hold)) = holds.pop_front_if(|it| it.0 <= self.entries) {
            return out.push(Operation::Transfer(self.close(hold)));
        }
        let mut payment = self.payment(bank);
        let draw = self.rng.f64();
        let unusual = (draw - self.settings.holds) / self.settings.unusual;
        if draw < self.settings.holds {
            self.make_hold(bank, &mut payment);
        } else if unusual < 0.4 && out.len() + 4 <= MAX_ITEMS {
            for _ in 0..self.rng.u8(1..4) {
                let link = self.payment(bank);
                out.push(Operation::Transfer(Transfer {
                    linked: true,
                    ..link
                }));
            }
            payment.amount += u64::from(self.rng.u8(..10) == 0) << 50;
        } else if unusual < 0.8 {
            payment.amount += 1 << 50;
        } else if unusual < 1.0 {
            let recent = &mut self.banks[bank as usize].recent_ids;
            match self.rng.choice(&*recent) {
                Some(&id) if recent.len() == RECENT_IDS || self.rng.bool() => payment.id = id,
                _ => recent.push(payment.id),
            }
        }
        out.push(Operation::Transfer(payment));
    }

    /// One hold in 25 is short, and most of those are left to expire.
    fn make_hold(&mut self, bank: u64, payment: &mut Transfer) {
        let is_short = self.rng.u8(..25) == 0;
        let timeout_seconds = if is_short { self.rng.u32(1..4) } else { 86_400 };
        payment.kind = TransferKind::Hold { timeout_seconds };
        let hold = (payment.id, payment.debit, payment.credit, payment.amount);
        if is_short && self.rng.u8(..4) > 0 {
            let due = self.entries
                + u64::from(timeout_seconds) * RATE
                + EXPIRY_DELAY.as_millis() as u64 * RATE / 1000;
            self.expiring.push(Reverse((due, hold)));
        } else {
            let ready = self.entries + self.settings.hold_entries;
            self.banks[bank as usize].holds.push_back((ready, hold));
        }
    }

    fn close(&mut self, (hold, debit, credit, amount): Unclosed) -> Transfer {
        let reason = Reason::NONE;
        let (kind, amount) = match self.rng.u8(..20) {
            ..2 => (TransferKind::Void { hold, reason }, amount),
            2..5 => (TransferKind::Post { hold }, self.rng.u64(1..=amount)),
            _ => (TransferKind::Post { hold }, amount),
        };
        self.with_new_id(transfer(hold, kind, debit, credit, amount))
    }

    fn payment(&mut self, bank: u64) -> Transfer {
        let debit = self.account(bank);
        let credit = loop {
            let payee = self.bank_ranks.draw(&mut self.rng);
            let credit = self.account(payee);
            if credit != debit {
                break credit;
            }
        };
        let (kind, amount) = (TransferKind::Immediate, self.rng.u64(1..100_000));
        self.with_new_id(transfer(TransferId::NIL, kind, debit, credit, amount))
    }

    /// Gives a transfer a version 4 UUID, and one in four a reference.
    fn with_new_id(&mut self, mut transfer: Transfer) -> Transfer {
        transfer.id = TransferId(self.rng.u128(..) & !(0xf << 76 | 3 << 62) | 4 << 76 | 2 << 62);
        if self.rng.u8(..4) == 0 {
            transfer.reference =
                Reference::new(&"INVOICE 2031-0042"[self.rng.usize(..8)..]).unwrap();
        }
        if self.settings.named_by_date {
            transfer.named_by_date = true;
            transfer.created_at = Some(Self::time_at(Position(self.entries - RATE / 100)));
        }
        transfer
    }

    fn account(&mut self, bank: u64) -> AccountId {
        let Settings {
            accounts, banks, ..
        } = self.settings;
        let rank = self.account_ranks.draw(&mut self.rng);
        let place = (rank * 7919 + self.entries / HOT_ENTRIES * 101) % (accounts / banks);
        account_id(place * banks + bank)
    }
}

/// A different, scattered ID for each number.
fn account_id(number: u64) -> AccountId {
    AccountId((number + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15))
}

fn transfer(
    id: TransferId,
    kind: TransferKind,
    debit: AccountId,
    credit: AccountId,
    amount: u64,
) -> Transfer {
    Transfer {
        id,
        kind,
        debit,
        credit,
        amount,
        linked: false,
        reference: Reference::EMPTY,
        created_at: None,
        named_by_date: false,
        id_checked: false,
        terms: mendlog_ledger::Terms::NONE,
        loaded: false,
    }
}
