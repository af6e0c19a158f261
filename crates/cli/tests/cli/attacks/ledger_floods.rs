//! Attacks made of valid requests, which only the ledger's per-bank limits stop.
//!
//! They take seconds to reach the built-in limits, so only the benchmark runs them, with one
//! hostile bank. `tests/cli/limits.rs` has quick tests with lowered limits.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use mendlog_client::{AccountId, Client, Control, Limit, MAX_ITEMS, Transfer, Uuid};
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::Instant;

use super::catalog::Attack;
use super::wire::{Attacker, keep_up, post};

/// How long each attack runs, in seconds. This is long enough for an attack to reach its limit, and
/// for an expiry flood's holds to expire.
pub const SECONDS: u32 = 40;
/// The time from the start of an expiry flood until all its holds expire.
const FALLS_DUE: Duration = Duration::from_secs(25);
/// How many full requests an attacker keeps in flight.
const IN_FLIGHT: usize = 4;

/// The hostile bank is bank 2. It pays bank 3, so that the honest bank's feed stays short.
const FROM: AccountId = AccountId(2);
const TO: AccountId = AccountId(3);

pub const ALL: &[Attack] = &[
    // Places 30-day holds of one minor unit, as fast as they are accepted.
    Attack {
        name: "hold_flood",
        has_certificate: true,
        reasons: &["open_hold_limit"],
        run: |attacker| {
            let hold = || Transfer::hold(FROM, TO, 1, Duration::from_secs(30 * 24 * 3600));
            Box::pin(async move { flood(&attacker.client, usize::MAX, hold).await })
        },
    },
    // Places slightly more holds than the bank's limit, all of which expire in the same second.
    Attack {
        name: "expiry_flood",
        has_certificate: true,
        reasons: &["open_hold_limit"],
        run: |attacker| Box::pin(expiry_flood(attacker.client, 2_080_000)),
    },
    // The same flood of holds that all expire together, but sent by the operator, who has no limit
    // on holds.
    Attack {
        name: "expiry_flood_by_the_operator",
        has_certificate: false,
        reasons: &[],
        run: |attacker| Box::pin(expiry_flood(attacker.operator, 3_000_000)),
    },
    // Sends full requests of payments, from a bank whose rate limit the operator has lowered.
    Attack {
        name: "transfer_flood",
        has_certificate: true,
        reasons: &["transfer_rate_limit"],
        run: |attacker| Box::pin(transfer_flood(attacker)),
    },
    // Uses three million IDs, and then sends them again in a scattered order.
    Attack {
        name: "duplicate_flood",
        has_certificate: true,
        reasons: &["transfer_rate_limit"],
        run: |attacker| Box::pin(duplicate_flood(attacker.client)),
    },
    // Sends every request with a new client ID.
    Attack {
        name: "client_id_flood",
        has_certificate: true,
        reasons: &["new_client_limit"],
        run: |attacker| Box::pin(client_id_flood(attacker)),
    },
];

/// Sends about `count` transfers, in requests of [`MAX_ITEMS`] transfers each.
async fn flood(client: &Client, count: usize, transfer: impl Fn() -> Transfer) {
    let sender = async || {
        for _ in 0..count / MAX_ITEMS / IN_FLIGHT {
            client
                .submit((0..MAX_ITEMS).map(|_| transfer()).collect())
                .await
                .ok();
        }
    };
    futures::future::join_all((0..IN_FLIGHT).map(|_| sender())).await;
}

async fn expiry_flood(client: Client, count: usize) {
    let due = Instant::now() + FALLS_DUE;
    let timeout = || (due - Instant::now()).max(Duration::from_secs(1));
    flood(&client, count, || Transfer::hold(FROM, TO, 1, timeout())).await;
}

async fn transfer_flood(attacker: Attacker) {
    let limit = Control::SetLimit {
        bank: Some(attacker.bank),
        limit: Limit::TransfersPerSecond,
        value: Some(50_000),
    };
    attacker
        .operator
        .apply_controls(vec![limit])
        .await
        .unwrap()
        .all_accepted()
        .unwrap();
    flood(&attacker.client, usize::MAX, || Transfer::new(FROM, TO, 1)).await
}

async fn duplicate_flood(client: Client) {
    const IDS: u64 = 3_000_000;
    let sent = AtomicU64::new(0);
    let transfer = || {
        // The factor is prime, so the first `IDS` transfers have different IDs.
        let id = sent.fetch_add(1, Relaxed) * 1_000_003 % IDS + 1;
        Transfer {
            id: Uuid::from_u128(id.into()),
            ..Transfer::new(FROM, TO, 1)
        }
    };
    flood(&client, usize::MAX, transfer).await
}

async fn client_id_flood(attacker: Attacker) {
    keep_up(48, |_| async {
        let mut wire = attacker.connect().await?;
        loop {
            let transfer =
                json!({"id": Uuid::new_v4(), "debitAccount": FROM, "creditAccount": TO, "amount": 1});
            let body =
                json!({"clientId": Uuid::new_v4(), "requestNumber": 1, "transfers": [transfer]}).to_string();
            let method = "mendlog.v1.LedgerService/CreateTransfers";
            wire.write_all(&post(method, "application/json", body.len(), body.as_bytes())).await?;
            wire.flush().await?;
            if wire.read(&mut [0; 4096]).await? == 0 {
                return Ok(());
            }
        }
    })
    .await
}
