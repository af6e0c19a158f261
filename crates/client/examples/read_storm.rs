//! Fills a new cluster with transfers that can be worked out from their numbers, or floods it with
//! reads of them and checks every answer. `testing/scale/storms.py` runs it.
//!
//! `read_storm ADDRESS ACCOUNTS TRANSFERS fill`, or `… look-ups|statements SECONDS [RATE [READERS]]`.
//! Without a rate, or with 0, each caller asks again as soon as it has an answer. `MENDLOG_TLS_CA`,
//! `MENDLOG_TLS_CERT` and `MENDLOG_TLS_KEY` say who calls.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use mendlog_client::{
    Account, AccountId, Client, Entry, Operation, Options, Outcome, Sender, Tls, Transfer,
};

const THREADS: u64 = 4;
const READERS: u64 = 256;
const REQUEST_ITEMS: u64 = 8000;
const LINES: u32 = 100;

struct Ledger {
    accounts: u64,
    transfers: u64,
    template: Transfer,
}

fn main() {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let number = |nth: usize| arguments.get(nth).map(|it| it.parse::<u64>().unwrap());
    let (address, mode) = (&arguments[0], &arguments[3]);
    let ledger = Ledger {
        accounts: number(1).unwrap(),
        transfers: number(2).unwrap(),
        template: Transfer::new(AccountId(1), AccountId(2), 1),
    };
    if mode == "fill" {
        return ledger.fill(address);
    }

    let began = Instant::now();
    let duration = Duration::from_secs(number(4).unwrap());
    let rate = number(5).filter(|&rate| rate > 0);
    let readers = number(6).unwrap_or(READERS);
    let answers = repeat(address, readers, async |client, nth| {
        if let Some(rate) = rate {
            let due = began + Duration::from_secs(nth) / rate as u32;
            tokio::time::sleep_until(due.min(began + duration).into()).await;
        }
        if began.elapsed() >= duration {
            return false;
        }
        match mode.as_str() {
            "statements" => ledger.check_statement(client).await,
            _ => ledger.check_look_up(client).await,
        }
        true
    });
    println!("{:.0}", answers as f64 / began.elapsed().as_secs_f64());
}

impl Ledger {
    /// The transfer with this number, which is also its amount.
    fn transfer(&self, number: u64) -> Transfer {
        let mut rng = fastrand::Rng::with_seed(number.wrapping_mul(0x9e37_79b9_7f4a_7c15));
        let debit = rng.u64(..self.accounts);
        Transfer {
            id: uuid::Builder::from_random_bytes(rng.u128(..).to_le_bytes()).into_uuid(),
            debit: AccountId(debit + 1),
            credit: AccountId((debit + rng.u64(1..self.accounts)) % self.accounts + 1),
            amount: number,
            ..self.template.clone()
        }
    }

    fn fill(&self, address: &str) {
        let numbers =
            |nth, count: u64| nth * REQUEST_ITEMS + 1..=count.min((nth + 1) * REQUEST_ITEMS);
        let account = |id| Account::new(AccountId(id), 1, "XTS").with_overdraft_limit(1 << 50);
        repeat(address, 8, async |client, nth| {
            let accounts = Vec::from_iter(numbers(nth, self.accounts).map(account));
            !accounts.is_empty()
                && accepted(&client.create_accounts(accounts).await.unwrap().outcomes)
        });
        repeat(address, 8, async |client, nth| {
            let transfers =
                Vec::from_iter(numbers(nth, self.transfers).map(|it| self.transfer(it)));
            !transfers.is_empty() && accepted(&client.submit(transfers).await.unwrap().outcomes)
        });
    }

    /// Checks that an entry is one of the transfers, and returns that transfer.
    fn check(&self, entry: &Entry) -> Transfer {
        let Some(Operation::Transfer(found)) = &entry.operation else {
            panic!("{entry:?} is no transfer");
        };
        let sent = self.transfer(found.amount);
        assert_eq!(
            (found.id, found.debit, found.credit),
            (sent.id, sent.debit, sent.credit)
        );
        assert_eq!(entry.outcome, Some(Outcome::Accepted));
        sent
    }

    async fn check_look_up(&self, client: &Client) {
        let id = self.transfer(fastrand::u64(1..=self.transfers)).id;
        let entry = client
            .transfers_from(Sender::Operator, &[id])
            .await
            .unwrap()
            .remove(0);
        assert_eq!(self.check(&entry).id, id);
    }

    async fn check_statement(&self, client: &Client) {
        let account = AccountId(fastrand::u64(1..=self.accounts));
        let statement = client.statement(account, None, LINES).await.unwrap();
        let mut balance = statement.account.balance;
        for (entry, &shown) in statement.entries.iter().zip(&statement.balances) {
            let transfer = self.check(entry);
            assert!(shown == balance && [transfer.debit, transfer.credit].contains(&account));
            let amount = transfer.amount.cast_signed();
            balance += if transfer.debit == account {
                amount
            } else {
                -amount
            };
        }
        assert!(
            statement
                .entries
                .is_sorted_by(|a, b| a.position > b.position)
        );
        assert!(statement.entries.len() == LINES as usize || balance == 0);
    }
}

fn accepted(outcomes: &[Outcome]) -> bool {
    assert!(outcomes.iter().all(|&it| it == Outcome::Accepted));
    true
}

/// Has each of `callers` run `call` with the next number until it returns false. Returns how often it
/// returned true.
fn repeat(address: &str, callers: u64, call: impl AsyncFn(&Client, u64) -> bool + Sync) -> u64 {
    let next = AtomicU64::new(0);
    let file = |kind| std::env::var(format!("MENDLOG_TLS_{kind}")).unwrap();
    let thread = async || {
        let options = Options {
            attempt_timeout: Duration::from_secs(5),
            deadline: Duration::from_secs(60),
            tls: Some(Tls::from_files(file("CA"), file("CERT"), file("KEY")).unwrap()),
            ..Options::default()
        };
        let client = Client::new([address], options).unwrap();
        let caller = async |_| while call(&client, next.fetch_add(1, Relaxed)).await {};
        futures::future::join_all((0..callers / THREADS).map(caller)).await;
    };
    std::thread::scope(|scope| {
        for _ in 0..THREADS {
            scope.spawn(|| {
                let runtime = tokio::runtime::Builder::new_current_thread()
                    .enable_all()
                    .build();
                runtime.unwrap().block_on(thread());
            });
        }
    });
    next.into_inner() - callers
}
