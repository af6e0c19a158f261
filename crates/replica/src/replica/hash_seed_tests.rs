//! Tests where the seed of the state machine's hash tables comes from.

use std::sync::Arc;

use mendlog_base::ReplicaId;
use mendlog_store::{Geometry, MemoryDisk};

use super::Replica;
use crate::{Cluster, Config, HashSeed, Now, Tuning};

#[test]
fn the_hash_tables_are_seeded_with_a_secret_and_not_from_the_boot_id() {
    let config = Config {
        expected_founding: None,
        watermark: Default::default(),
        machine: None,
        environment: 0,
        cluster: Cluster {
            name: "test".into(),
            replicas: 1,
            geometry: Geometry::default(),
        },
        me: ReplicaId(0),
        tuning: Tuning::default(),
        archive: Default::default(),
        key_seed: mendlog_ledger::KeySeed([1; 32]),
        uptime: None,
        hash_seed: HashSeed(987_654_321),
        receipt_key: Arc::new(crate::FixedKey([1; 32])),
        offered: mendlog_base::Level::NEWEST,
    };
    assert!(!format!("{config:?}").contains("987654321"));
    let disk = Arc::new(MemoryDisk::default());
    mendlog_offline::format(&*disk, &config.cluster, config.me, None, 1).unwrap();
    for boot in [1, 2] {
        let replica = Replica::open(config.clone(), disk.clone(), boot, Now::default()).unwrap();
        assert_eq!(replica.support.apply.applier().seed(), config.hash_seed.0);
    }
}
