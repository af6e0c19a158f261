//! An attack on the reads of pruned history: long searches of the archive, which their callers
//! abandon and send again.
//!
//! It needs a cluster with a long history, so only the benchmark runs it. The simulator's
//! `old_reads.rs` has quick tests.

use std::time::{Duration, SystemTime};

use mendlog_client::{AccountId, Search, Transfer, Uuid};
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::catalog::Attack;
use super::wire::{Attacker, keep_up, post};
use super::{get, start_with_banks};
use crate::cluster::{Cluster, Ran, eventually};
use crate::load::pay_all;
use crate::s3::S3Server;

/// Each hostile bank, and the operator, keeps searching all of history for IDs that do not exist.
pub const ATTACK: Attack = Attack {
    name: "abandoned_archive_searches",
    has_certificate: true,
    reasons: &["unavailable_deadline", "unavailable_archive"],
    run: |attacker| Box::pin(keep_searching(attacker)),
};

async fn keep_searching(attacker: Attacker) {
    let attacker = &attacker;
    keep_up(5, |number| async move {
        let client = match number {
            0 => &attacker.operator,
            _ => &attacker.client,
        };
        let search = Search {
            since: Some(SystemTime::UNIX_EPOCH + Duration::from_secs(1)),
            ..Search::default()
        };
        let ids: Vec<Uuid> = (0..250).map(|_| Uuid::new_v4()).collect();
        let search = client.search_transfers(search, &ids);
        tokio::time::timeout(Duration::from_secs(5), search)
            .await
            .ok();
        Ok(())
    })
    .await
}

/// An archive, and an honest bank's payment that only the archive has.
pub struct History {
    pub store: S3Server,
    request: Value,
}

impl History {
    /// Starts six replicas, and makes payments until the honest bank's first has left the ID window
    /// and every disk. The archive then takes 50 ms for each read.
    pub async fn start(banks: u32) -> (Cluster, Self) {
        let store = S3Server::start();
        let mut cluster = Cluster::unformatted(6, &["--geometry=tiny"]);
        for replica in cluster.all() {
            let mut format = cluster.member("format", replica);
            Ran::of(format.args(["--replicas=6", "--id-window=2s,1000"])).assert_ok();
        }
        cluster.certify();
        cluster.add_flags([format!("--archive={}", store.own_url()), "--keep=0s".into()]);
        cluster.add_flags(["--prune-with-one-store".into()]);
        let cluster = start_with_banks(cluster, banks).await;

        let transfer =
            json!({"id": Uuid::new_v4(), "debitAccount": 1, "creditAccount": 2, "amount": 1});
        let request =
            json!({"clientId": Uuid::new_v4(), "requestNumber": 1, "transfers": [transfer]});
        assert!(succeeds(&Attacker::new(&cluster, 0, 1), "CreateTransfers", &request).await);
        let operator = cluster.client();
        let filling = |count| (0..count).map(|_| Transfer::new(AccountId(2), AccountId(3), 1));
        for _ in 0..100 {
            pay_all(&operator, filling(10_000).collect()).await;
        }
        for replica in cluster.all() {
            eventually(async || {
                pay_all(&operator, filling(1).collect()).await;
                let page = get(&cluster.http_address(replica), "/metrics").await?;
                let pruned = page
                    .lines()
                    .find(|it| it.starts_with("mendlog_pruned_position"));
                let pruned: f64 = pruned.unwrap().rsplit(' ').next().unwrap().parse().unwrap();
                (pruned > 800_000.0)
                    .then_some(())
                    .ok_or(format!("pruned to {pruned}"))
            })
            .await;
        }
        store.delay_reads(50);
        (cluster, Self { store, request })
    }

    /// Makes a late retry and a read of pruned history as the `honest` bank, once each. Returns
    /// whether both were answered.
    pub fn is_served(&self, honest: Attacker) -> impl Future<Output = bool> + use<> {
        let retry = self.request.clone();
        async move {
            let read = json!({"positions": [400_000]});
            let (retry, read) = tokio::join!(
                succeeds(&honest, "CreateTransfers", &retry),
                succeeds(&honest, "GetHolds", &read),
            );
            retry && read
        }
    }
}

/// Makes one call, with no second try.
async fn succeeds(bank: &Attacker, method: &str, request: &Value) -> bool {
    let method = format!("mendlog.v1.LedgerService/{method}");
    let body = request.to_string();
    let call = post(&method, "application/json", body.len(), body.as_bytes());
    let status = async {
        let mut wire = bank.connect().await?;
        wire.write_all(&call).await?;
        wire.flush().await?;
        let mut status = [0; 12];
        wire.read_exact(&mut status).await.map(|_| status)
    };
    status.await.is_ok_and(|status| &status == b"HTTP/1.1 200")
}
