//! Times whole instant payments on a new cluster. `testing/scale/firm.py` runs it.
//!
//! Each bank has its own certificate, client and feed. It places firm holds on a schedule that does
//! not wait for answers, and answers the holds in its feed. A payment's time runs from when it was
//! due until its payer's feed shows the post or the void. Every result and balance is checked.
//!
//! `firm_payments ADDRESSES BANKS RATE SECONDS ATTACHMENT_BYTES`, in a directory with `certs/`.

use std::cell::RefCell;
use std::collections::HashMap;
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use mendlog_client::{
    Account, AccountId, Client, Options, Outcome, Tls, Transfer, TransferKind, Uuid,
};
use tokio::time::{Instant, sleep_until};

const ACCOUNTS_PER_BANK: u64 = 10_000;
const TIMEOUT: Duration = Duration::from_secs(7);
/// The payee rejects the amounts that are multiples of this.
const REJECTED: u64 = 50;

struct Plan {
    addresses: Vec<String>,
    banks: u64,
    rate: f64,
    attachment: Vec<u8>,
}

/// A payment whose payer knows the result.
struct Finished {
    due: Instant,
    took: Duration,
    closing: TransferKind,
    accounts: [AccountId; 2],
    amount: u64,
}

fn main() {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let plan = &Plan {
        addresses: arguments[0].split(',').map(str::to_owned).collect(),
        banks: arguments[1].parse().unwrap(),
        rate: arguments[2].parse().unwrap(),
        attachment: std::iter::repeat_with(|| fastrand::u8(..))
            .take(arguments[4].parse().unwrap())
            .collect(),
    };
    let seconds = arguments[3].parse().unwrap();
    block_on(plan.open_accounts());

    let start = Instant::now() + Duration::from_secs(1);
    let end = start + Duration::from_secs(seconds);
    let mut finished: Vec<Finished> = std::thread::scope(|scope| {
        let run = |bank| scope.spawn(move || block_on(plan.run_bank(bank, start, end)));
        let threads: Vec<_> = (1..=plan.banks).map(run).collect();
        threads
            .into_iter()
            .flat_map(|it| it.join().unwrap())
            .collect()
    });
    block_on(plan.check_balances(&finished));

    finished.sort_by_key(|it| it.due);
    let by_second =
        finished.chunk_by(|a, b| (a.due - start).as_secs() == (b.due - start).as_secs());
    let worst = by_second.map(|it| percentile(it, 0.99)).max().unwrap();
    let [p50, p99, p999, max] = [0.5, 0.99, 0.999, 1.0].map(|it| percentile(&finished, it));
    println!(
        "{} payments a second: p50 {p50:.1?}, p99 {p99:.1?}, p99.9 {p999:.1?}, slowest {max:.1?}, worst second's p99 {worst:.1?}",
        finished.len() as u64 / seconds
    );
}

impl Plan {
    fn client(&self, holder: &str, replica: usize) -> Client {
        let [cert, key] = ["pem", "key"].map(|it| format!("certs/{holder}.{it}"));
        let options = Options {
            tls: Some(Tls::from_files("certs/ca.pem", cert, key).unwrap()),
            in_order: true,
            deadline: Duration::from_secs(60),
            ..Options::default()
        };
        let mut addresses = self.addresses.clone();
        addresses.rotate_left(replica % self.addresses.len());
        Client::new(addresses, options).unwrap()
    }

    async fn open_accounts(&self) {
        let operator = self.client("operator", 0);
        for bank in 1..=self.banks {
            let open = |id| Account::new(id, bank as u32, "XTS").with_overdraft_limit(1 << 40);
            let receipts = operator.create_accounts(accounts_of(bank).map(open).collect());
            receipts.await.unwrap().all_accepted().unwrap();
        }
    }

    /// Pays and answers as one bank. Bank N sends 1/N as much as bank 1.
    async fn run_bank(&self, bank: u64, start: Instant, end: Instant) -> Vec<Finished> {
        let client = &self.client(&format!("bank-{bank}"), bank as usize);
        let shares: f64 = (1..=self.banks).map(|it| 1.0 / it as f64).sum();
        let gap = || {
            Duration::from_secs_f64(
                -(1.0 - fastrand::f64()).ln() * shares * bank as f64 / self.rate,
            )
        };
        let waiting = RefCell::new(HashMap::<Uuid, Instant>::new());
        let (answers, mut to_send) = tokio::sync::mpsc::unbounded_channel();
        let mut finished = Vec::new();

        let send = async {
            let mut calls = FuturesUnordered::new();
            let mut due = start + gap();
            loop {
                tokio::select! {
                    Some(answer) = to_send.recv() => calls.push(client.pay(answer)),
                    Some(result) = calls.next() => result.map(drop).unwrap(),
                    () = sleep_until(due), if due < end => {
                        let hold = self.hold(bank);
                        waiting.borrow_mut().insert(hold.id, due);
                        calls.push(client.pay(hold));
                        due += gap();
                    }
                }
            }
        };
        let follow = async {
            let mut feed = client.read_log(0).follow();
            while let Some(page) = feed.next().await.unwrap() {
                let accepted = page
                    .iter()
                    .filter(|it| it.outcome == Some(Outcome::Accepted));
                for transfer in accepted.filter_map(|it| it.transfer()) {
                    if transfer.firm && transfer.credit.0 / ACCOUNTS_PER_BANK == bank {
                        answers.send(self.answer(transfer)).unwrap();
                    } else if let Some(due) = transfer
                        .kind
                        .hold_id()
                        .and_then(|id| waiting.borrow_mut().remove(&id))
                    {
                        finished.push(Finished {
                            due,
                            took: due.elapsed(),
                            closing: transfer.kind,
                            accounts: [transfer.debit, transfer.credit],
                            amount: transfer.amount,
                        });
                    }
                }
            }
        };
        tokio::select! {
            () = send => {}
            () = follow => {}
            () = sleep_until(end + TIMEOUT + Duration::from_secs(1)) => {}
        }
        assert!(waiting.borrow().is_empty(), "some payments have no result");
        finished
    }

    /// A hold in favour of another bank. The first banks, and their first accounts, are the busiest.
    fn hold(&self, payer: u64) -> Transfer {
        let skewed = |count: u64| ((count + 1) as f64).powf(fastrand::f64()) as u64;
        let account = |bank| AccountId(bank * ACCOUNTS_PER_BANK + skewed(ACCOUNTS_PER_BANK - 1));
        let other = skewed(self.banks - 1);
        let payee = other + u64::from(other >= payer);
        Transfer::firm_hold(
            account(payer),
            account(payee),
            fastrand::u64(1..=10_000),
            TIMEOUT,
        )
        .with_attachment(self.attachment.clone())
    }

    fn answer(&self, hold: &Transfer) -> Transfer {
        assert_eq!(hold.attachment, self.attachment);
        let answer = match hold.amount.is_multiple_of(REJECTED) {
            true => hold.void().with_reason("AC04"),
            false => hold.post(hold.amount),
        };
        answer.with_attachment(self.attachment[..self.attachment.len() / 2].to_vec())
    }

    async fn check_balances(&self, finished: &[Finished]) {
        let mut balances = HashMap::<AccountId, i64>::new();
        for payment in finished {
            let is_posted = matches!(payment.closing, TransferKind::Post { .. });
            assert_eq!(
                is_posted,
                !payment.amount.is_multiple_of(REJECTED),
                "a payment timed out, or has the wrong result"
            );
            let moved = i64::from(is_posted) * payment.amount as i64;
            *balances.entry(payment.accounts[0]).or_default() -= moved;
            *balances.entry(payment.accounts[1]).or_default() += moved;
        }
        let operator = self.client("operator", 0);
        for bank in 1..=self.banks {
            let ids: Vec<_> = accounts_of(bank).collect();
            let found = operator.accounts(&ids).await.unwrap();
            let expected = ids
                .iter()
                .map(|id| (balances.get(id).copied().unwrap_or(0), 0));
            assert!(found.iter().map(|it| (it.balance, it.held)).eq(expected));
        }
    }
}

fn accounts_of(bank: u64) -> impl Iterator<Item = AccountId> {
    (bank * ACCOUNTS_PER_BANK..(bank + 1) * ACCOUNTS_PER_BANK).map(AccountId)
}

fn percentile(payments: &[Finished], share: f64) -> Duration {
    let mut times: Vec<_> = payments.iter().map(|it| it.took).collect();
    let rank = ((times.len() - 1) as f64 * share).ceil() as usize;
    *times.select_nth_unstable(rank).1
}

fn block_on<T>(work: impl Future<Output = T>) -> T {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build();
    runtime.unwrap().block_on(work)
}
