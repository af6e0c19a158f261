//! Starts of a real replica whose reads fail outside the store's own files.

use crate::cluster::{Cluster, eventually};
use crate::volatile_storage::VolatileStorage;

fn with_storage(test: impl AsyncFnOnce(&VolatileStorage) + Send) {
    VolatileStorage::run(|storage| {
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        runtime
            .enable_all()
            .build()
            .unwrap()
            .block_on(test(storage));
    });
}

async fn receipt_key(cluster: &Cluster) -> String {
    eventually(async || match cluster.replica(0).status().await {
        Ok(status) if !status.receipt_key.is_empty() => Ok(status.receipt_key),
        other => Err(format!("{other:?}")),
    })
    .await
}

#[test]
fn a_start_waits_until_its_directory_can_be_listed() {
    with_storage(async |storage| {
        let mut cluster = Cluster::of(1).await;
        storage.fail_listings(&cluster.kill([0]).data(0), 3);

        cluster.start([0]).settle().await;
        assert!(cluster.log(0).contains("cannot list"));
    });
}

#[test]
fn a_receipt_key_whose_sectors_stay_unreadable_is_replaced() {
    with_storage(async |storage| {
        let mut cluster = Cluster::of(1).await;
        let lost = receipt_key(&cluster).await;
        let path = cluster.kill([0]).data(0).join("receipt-key");
        for offset in [0, 1 << 19, 1 << 20] {
            storage.spoil_sector(&path, offset);
        }

        let new = receipt_key(cluster.start([0])).await;
        assert_ne!(new, lost);
        assert!(
            cluster.log(0).contains("ReceiptKeyUnusable"),
            "it did not wait"
        );
        assert_eq!(receipt_key(cluster.kill([0]).start([0])).await, new);
    });
}
