//! Opens millions of holds on a new cluster, and then posts a fifth in a scattered order, or leaves
//! them all to fall due in the same second. `testing/scale/apply.py` runs it.
//!
//! `many_holds ADDRESSES HOLDS [DEADLINE]`, where the deadline is in seconds since 1970.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant, SystemTime};

use mendlog_client::{
    Account, AccountId, Client, Options, Outcome, Receipts, Result, Transfer, Uuid,
};

const ACCOUNTS: u64 = 4_000_000;
const BANKS: u64 = 900;
const REQUEST_ITEMS: u64 = 8000;
const SENDERS: usize = 16;
/// A prime above any count of holds, so that multiplying by it permutes them.
const STRIDE: u64 = 2_654_435_761;

fn main() {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let addresses: Vec<&str> = arguments[0].split(',').collect();
    let holds: u64 = arguments[1].parse().unwrap();
    let deadline = arguments
        .get(2)
        .map(|it| SystemTime::UNIX_EPOCH + Duration::from_secs(it.parse().unwrap()));

    send("accounts", &addresses, ACCOUNTS, async |client, numbers| {
        let account = |n: u64| {
            Account::new(AccountId(n + 1), (n % BANKS + 1) as u32, "XTS")
                .with_overdraft_limit(1 << 40)
        };
        client.create_accounts(numbers.map(account).collect()).await
    });
    send("holds", &addresses, holds, async |client, numbers| {
        let now = SystemTime::now();
        let timeout = deadline.map_or(Duration::from_secs(86_400), |it| {
            it.duration_since(now).expect("the deadline is too soon")
        });
        let first = Transfer::hold(AccountId(1), AccountId(2), 100, timeout);
        client
            .submit(numbers.map(|n| hold(n, &first)).collect())
            .await
    });
    if deadline.is_none() {
        send("posts", &addresses, holds / 5, async |client, numbers| {
            let first = Transfer::new(AccountId(1), AccountId(2), 100);
            let post = |n| Transfer {
                id: Uuid::new_v4(),
                ..hold(n * STRIDE % holds, &first).post(100)
            };
            client.submit(numbers.map(post).collect()).await
        });
    }
}

/// Gives `template` the ID and the accounts of hold `number`.
fn hold(number: u64, template: &Transfer) -> Transfer {
    let mut rng = fastrand::Rng::with_seed(number.wrapping_mul(0x9e37_79b9_7f4a_7c15));
    let debit = rng.u64(..ACCOUNTS);
    let bytes = Uuid::from_u64_pair(rng.u64(..), number).into_bytes();
    Transfer {
        id: uuid::Builder::from_random_bytes(bytes).into_uuid(),
        debit: AccountId(debit + 1),
        credit: AccountId((debit + rng.u64(1..ACCOUNTS)) % ACCOUNTS + 1),
        ..template.clone()
    }
}

/// Sends `count` items from several threads, checks that each is accepted, and prints the rate.
fn send(
    what: &str,
    addresses: &[&str],
    count: u64,
    request: impl AsyncFn(&Client, std::ops::Range<u64>) -> Result<Receipts> + Sync,
) {
    let next = AtomicU64::new(0);
    let sender = async || {
        let options = Options {
            attempt_timeout: Duration::from_secs(5),
            deadline: Duration::from_secs(60),
            ..Options::default()
        };
        let client = Client::new(addresses.to_vec(), options).unwrap();
        loop {
            let first = next.fetch_add(REQUEST_ITEMS, Ordering::Relaxed);
            if first >= count {
                return;
            }
            let receipts = request(&client, first..count.min(first + REQUEST_ITEMS))
                .await
                .unwrap();
            assert!(receipts.iter().all(|it| it.outcome == Outcome::Accepted));
        }
    };
    let began = Instant::now();
    std::thread::scope(|scope| {
        for _ in 0..SENDERS {
            scope.spawn(|| {
                let runtime = tokio::runtime::Builder::new_current_thread()
                    .enable_all()
                    .build();
                runtime.unwrap().block_on(sender());
            });
        }
    });
    println!(
        "{what}: {:.0} a second",
        count as f64 / began.elapsed().as_secs_f64()
    );
}
