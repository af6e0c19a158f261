//! Tests a replica that meets a log entry from a newer version. No client can send such an entry,
//! so the test writes one into the log directly.

use std::sync::Arc;
use std::time::Duration;

use mendlog_base::{Instant, Position, ReplicaId, Timestamp};
use mendlog_store::{BatchWriter, Geometry, MemoryDisk};

use super::Replica;
use crate::{Cluster, Config, Effect, Now, StopReason, Tuning};

/// Opens the only replica of a cluster, and runs it until it leads.
fn open(disk: &Arc<MemoryDisk>, config: &Config, seed: u64) -> Replica {
    let mut replica = Replica::open(config.clone(), disk.clone(), seed, Now::default()).unwrap();
    run_for_a_second(&mut replica);
    replica
}

fn run_for_a_second(replica: &mut Replica) {
    for _ in 0..1000 {
        let instant: Instant = replica.cx.now + Duration::from_millis(1);
        let now = Now {
            instant,
            wall: Timestamp(instant.0),
        };
        let mut effects = Vec::new();
        replica.poll(now, &mut effects);
        for effect in effects {
            match effect {
                Effect::Run(job) => replica.finish(now, job.run()),
                Effect::Write(write) => {
                    let result = write.data().perform(replica.cx.store.disk());
                    replica.finish(now, write.finish(result));
                }
                _ => {}
            }
        }
    }
}

/// Logs one entry as a primary would, and lets it commit.
fn log(replica: &mut Replica, payload: &[u8]) {
    let head = replica.replication.log().head();
    let view = replica.status().view;
    let mut writer = BatchWriter::new(replica.cx.store.ledger(), head, view, head.time, 1);
    writer.push(&[payload]);
    assert!(
        replica
            .replication
            .log_mut()
            .accept(&mut replica.cx, &writer.finish())
    );
    run_for_a_second(replica);
}

#[test]
fn a_committed_entry_of_an_unknown_kind_stops_the_replica_at_every_start() {
    // An entry's first byte says who wrote it, and 2 means the cluster itself. The next byte is the
    // operation. Each payload below has one byte whose value this version does not know.
    let new_mark = [99, 0];
    let new_operation = [2, 133];
    let new_control = [2, 6, 1];
    let new_limit = [2, 6, 0, 99, 0, 0];
    for unknown in [&new_mark[..], &new_operation, &new_control, &new_limit] {
        let cluster = Cluster {
            name: "test".into(),
            replicas: 1,
            geometry: Geometry::default(),
        };
        let config = Config {
            cluster,
            expected_founding: None,
            watermark: Default::default(),
            machine: None,
            environment: 0,
            me: ReplicaId(0),
            tuning: Tuning::default(),
            archive: Default::default(),
            key_seed: mendlog_ledger::KeySeed([1; 32]),
            uptime: None,
            hash_seed: crate::HashSeed(1),
            receipt_key: Arc::new(crate::FixedKey([1; 32])),
            offered: mendlog_base::Level::NEWEST,
        };
        let disk = Arc::new(MemoryDisk::default());
        mendlog_offline::format(&*disk, &config.cluster, config.me, None, 1).unwrap();
        let mut replica = open(&disk, &config, 1);

        // A malformed entry of a known kind has no effect in any version, so the replica applies it
        // as a placeholder and carries on.
        log(&mut replica, &[2, 4]);
        assert_eq!(
            (replica.status().applied, replica.status().stopped),
            (Position(1), None)
        );

        log(&mut replica, unknown);
        let stopped = (Position(1), Some(StopReason::UnknownEntry(Position(2))));
        assert_eq!(
            (replica.status().applied, replica.status().stopped),
            stopped,
            "{unknown:?}"
        );
        drop(replica);
        assert_eq!(
            open(&disk, &config, 2).status().stopped,
            stopped.1,
            "{unknown:?}"
        );
    }
}
