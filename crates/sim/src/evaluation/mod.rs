//! The experiments of the PAR paper (Alagappan et al., FAST 2018, section 5), repeated on mendlog.
//!
//! Each case stops a cluster, damages its disks, starts it again and sends it a payment. The
//! cluster must recover if every committed entry has an intact copy left, and must refuse the
//! payment otherwise. A case panics if the cluster does anything else. `docs/design/testing.md` has
//! the results.

mod cases;

use mendlog_base::{ReplicaId, ReplicaSet};
use mendlog_ledger::Operation;
use mendlog_replica::{Call, Event, Rejection, Reply, Unavailability};
use mendlog_store::BLOCK_SIZE;

use crate::check::{Guarantee, ensure};
use crate::{BlockLocation, Cluster, Corruption, Messages, millis, transfer};

/// One experiment, which is one row of the table of results.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Experiment {
    /// Commits a few entries, and tries every combination of damaged and intact copies of them.
    Patterns {
        /// The size of the cluster.
        replicas: u8,
        /// How many entries the damage patterns cover.
        entries: u8,
        /// How the entries are divided into log blocks: one block each, or all in one block.
        layout: Layout,
    },
    /// Log blocks are garbled or zeroed.
    DamagedBlocks,
    /// Log blocks cannot be read.
    UnreadableBlocks,
    /// Replicas have crashed with different logs, which are then damaged.
    CrashedAndLagging,
    /// Snapshots and manifests are garbled.
    DamagedSnapshots,
    /// Whole files are missing, unreadable or the wrong size.
    FileFaults,
}

/// How the entries of a [`Experiment::Patterns`] case are divided into blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Layout {
    /// Each entry has a block of its own.
    BlockEach,
    /// All the entries share a block. This layout is harder to repair: often no replica has the
    /// block intact, so the block must be rebuilt from the intact parts of several copies.
    OneBlock,
}

/// Which of the two correct behaviours a case showed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// The cluster accepted the payment, lost nothing, and repaired every block on every replica.
    Recovered,
    /// The cluster refused the payment with `DATA_LOSS`, reported the file and offset of a lost
    /// entry, and recovered once the lost entries' bytes had been restored.
    Refused,
    /// An uncommitted block was intact nowhere. The cluster said so, and recovered once the operator
    /// had accepted the log without it.
    Asked,
}

impl Experiment {
    /// The experiments whose cases are a random sample, unlike [`Patterns`](Self::Patterns).
    pub const SAMPLED: [Self; 5] = [
        Self::DamagedBlocks,
        Self::UnreadableBlocks,
        Self::CrashedAndLagging,
        Self::DamagedSnapshots,
        Self::FileFaults,
    ];

    /// The number of cases: all possible patterns, or as many samples as the paper ran.
    pub fn cases(self) -> u64 {
        match self {
            Self::Patterns {
                replicas, entries, ..
            } => 1 << (replicas * entries),
            Self::DamagedBlocks | Self::UnreadableBlocks | Self::CrashedAndLagging => 5000,
            Self::DamagedSnapshots | Self::FileFaults => 1000,
        }
    }

    /// Runs one case, and panics if the cluster behaves wrongly.
    pub fn run(self, case: u64) -> Verdict {
        judge(self.damaged_cluster(case))
    }

    /// Whether a case's log ends in an uncommitted block that is intact nowhere.
    pub fn loses_tail(self, case: u64) -> bool {
        self.damaged_cluster(case).world.has_lost_tail()
    }

    fn damaged_cluster(self, case: u64) -> Cluster {
        match self {
            Self::Patterns {
                replicas,
                entries,
                layout,
            } => cases::pattern(case, replicas, entries, layout),
            Self::DamagedBlocks => {
                cases::bad_blocks(case, &[Corruption::GarbleSector, Corruption::Zero])
            }
            Self::UnreadableBlocks => cases::bad_blocks(case, &[Corruption::Unreadable]),
            Self::CrashedAndLagging => cases::crashed_and_lagging(case),
            Self::DamagedSnapshots => cases::damaged_snapshots(case),
            Self::FileFaults => cases::file_faults(case),
        }
    }
}

/// Starts a damaged cluster and sends it a payment. Checks that the cluster recovers if every
/// committed entry still has an intact copy on some disk, and that it refuses the payment
/// otherwise.
fn judge(mut cluster: Cluster) -> Verdict {
    let losses = cluster
        .world
        .committed_losses(cluster.world.setup.everyone());
    let is_tail_lost = cluster.world.has_lost_tail();
    let request = cluster.start(cluster.all()).request(transfer(1, 2, 1));
    let readable = readable_replicas(&cluster);
    let asked = readable.iter().next().expect("at most one is unreadable");
    let is_copy_out_of_reach = cluster.world.committed_losses(readable).len() > losses.len();
    if readable.len() < cluster.world.setup.cold_start_quorum() {
        // A cold start of three replicas needs an answer from each (rule 3). So the payment is sent
        // once the third has stopped waiting for its superblock, which it must do with no help.
        cluster.run_until("every replica takes part", |cluster| {
            let mut statuses = cluster.all().into_iter().map(|it| cluster.status(it));
            statuses.all(|status| status.founding.is_some())
        });
        // Its events come out at its next poll.
        cluster.settle();
    }
    if cluster.has_event(|event| *event == Event::Empty) {
        // The other two cannot show that neither of their disks is old (rule 3).
        cluster.accept_log().primary();
    }
    let mut response = cluster.ask(asked.0, Call::Write(request.clone()));
    let has_asked =
        is_tail_lost && response == Err(Rejection::Unavailable(Unavailability::Waiting));
    if has_asked {
        let trouble = cluster.status(asked.0).trouble;
        ensure!(
            trouble.contains("end in a block that is intact nowhere"),
            Guarantee::Live,
            "it waits for another reason: {trouble}"
        );
        // The other two cannot show that neither of them has acknowledged the lost block (rule 3).
        cluster.accept_log().primary();
        response = cluster.ask(asked.0, Call::Write(request.clone()));
    }
    if is_copy_out_of_reach && response == Err(Rejection::DataLoss) {
        // The only intact copy of an entry is on a replica that cannot read its superblock, so it
        // is correct for the cluster to refuse the write at first. Once that replica stops waiting
        // for its superblock and starts serving blocks, the write must succeed without an
        // operator's help.
        response = Ok(Reply::Written(cluster.write(&request)));
    }
    let owed = if losses.is_empty() {
        Ok(())
    } else {
        Err(Rejection::DataLoss)
    };
    ensure!(
        response.clone().map(drop) == owed,
        Guarantee::Verified,
        "with {losses:?} lost, a write got {response:?}\n{}",
        cluster.describe()
    );
    if response.is_err() {
        let place =
            |(file, block): BlockLocation| format!("byte {} of {file}", block * BLOCK_SIZE as u64);
        let names: Vec<_> = losses.iter().map(|loss| place(loss.location)).collect();
        cluster.run_until("a replica says where an entry is lost", |cluster| {
            let mut troubles = cluster
                .all()
                .into_iter()
                .map(|replica| cluster.status(replica).trouble);
            troubles.any(|trouble| names.iter().any(|name| trouble.contains(name)))
        });
        for loss in &losses {
            let holder = cluster
                .world
                .rng
                .pick(loss.holders.iter())
                .expect("somebody wrote it");
            cluster.world.put_back(holder, loss);
        }
        cluster.write(&request);
    }
    cluster.assert_repairs();
    for replica in cluster.world.setup.everyone().minus(readable).iter() {
        let answer = cluster.ask(replica.0, Call::Write(request.clone()));
        ensure!(
            answer.is_ok(),
            Guarantee::Live,
            "replica {replica} could not read its superblock, and answers {answer:?} after its repair"
        );
    }
    cluster.assert_guarantees_hold();
    if response.is_ok() && has_asked {
        Verdict::Asked
    } else if response.is_ok() {
        Verdict::Recovered
    } else {
        Verdict::Refused
    }
}

/// The replicas that could read their superblocks when they started. A replica that could not read
/// its superblock refuses all calls and serves no blocks for a while, in case the read errors are
/// only temporary.
fn readable_replicas(cluster: &Cluster) -> ReplicaSet {
    let is_readable = |replica: &ReplicaId| {
        let mut events = cluster.replica_events(replica.0);
        !events.any(|event| matches!(event, Event::Unreadable(_)))
    };
    let everyone = cluster.world.setup.everyone();
    everyone.iter().filter(is_readable).collect()
}

/// The network traffic of repairing one entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RepairCost {
    /// The number of messages.
    pub messages: usize,
    /// The total encoded size of the messages, in bytes.
    pub bytes: usize,
}

/// Damages the first of 30,000 entries on one replica of three, and measures the network traffic
/// that repairs it.
pub fn repair_cost() -> RepairCost {
    let mut cluster = Cluster::of(3);
    let first = cluster.world.truth.commit_position() + 1;
    for _ in 0..3 {
        cluster.commit_all(vec![Operation::Transfer(transfer(1, 2, 1)); 10_000]);
    }
    assert_eq!(cluster.world.truth.commit_position(), first + 29_999);
    cluster
        .assert_converges()
        .run_for(millis(100))
        .crash([0])
        .damage([0], first);
    for kind in ["request-blocks", "blocks", "pull", "pulled"] {
        cluster.tap(Messages::of(kind));
    }
    cluster.start([0]).assert_repairs();

    let packets = cluster.take_held(Messages::all());
    let mut bytes = Vec::new();
    packets.iter().for_each(|packet| {
        packet
            .message
            .encode(cluster.world.setup.cluster().id(), &mut bytes)
    });
    RepairCost {
        messages: packets.len(),
        bytes: bytes.len(),
    }
}
