//! Names and starting points that many test files share.

use mendlog_archive::OutageCause;
use mendlog_base::Level;
use mendlog_ledger::{Operation, Transfer};
use mendlog_sim::{Cluster, Paid, Setup, account, seconds, transfer};
use mendlog_store::{FileName, TableKind};

/// The number of the first of six replicas, `A` to `F`. The clusters that this module builds start
/// with `A` as their primary, unless their documentation says otherwise.
pub const A: u8 = 0;
pub const B: u8 = 1;
pub const C: u8 = 2;
pub const D: u8 = 3;
pub const E: u8 = 4;
pub const F: u8 = 5;
pub const ALL: [u8; 6] = [A, B, C, D, E, F];

/// Starts six replicas with the default settings.
pub fn six() -> Cluster {
    Cluster::led_by(A, Setup::of(6))
}

/// A cluster whose windows begin at 16,000 transfers, as if it had been busy.
pub fn with_open_windows(replicas: u8) -> Cluster {
    let mut setup = Setup::of(replicas);
    setup.tuning.usual_window_transfers *= 16;
    Cluster::led_by(A, setup)
}

/// A way to have a primary commit a payment, such as [`Cluster::ack_and_crash`].
pub type PayAndCrash = fn(&mut Cluster, u8, Transfer) -> Paid;

/// Starts six replicas that take a checkpoint every few payments.
pub fn six_tiny() -> Cluster {
    Cluster::led_by(A, Setup::of(6).tiny())
}

/// Like [`with_checkpoints`], but any replica may be the primary.
pub fn with_history() -> Cluster {
    let mut cluster = Cluster::with(Setup::of(6).tiny());
    for _ in 0..24 {
        cluster.commit(transfer(1, 2, 1));
    }
    cluster.run_for(seconds(1)).assert_converges();
    cluster
}

/// The files of one kind of table on replica A's disk.
pub fn tables(cluster: &Cluster, kind: TableKind) -> Vec<FileName> {
    cluster
        .files(0)
        .into_iter()
        .filter(|file| matches!(file, FileName::Table(name) if name.kind == kind))
        .collect()
}

/// Two transfers, which share a log block when they are sent in one request.
pub fn pair() -> [Operation; 2] {
    [1, 2].map(|amount| Operation::Transfer(transfer(1, 2, amount)))
}

/// Starts six replicas, led by A, that have taken a dozen checkpoints.
pub fn with_checkpoints() -> Cluster {
    let mut cluster = six_tiny();
    cluster
        .commit_blocks(24)
        .run_for(seconds(1))
        .assert_converges();
    cluster
}

/// A replica's counts of blocks: damaged now, ever found damaged, and repaired.
pub fn damage_counts(cluster: &Cluster, replica: u8) -> [u64; 3] {
    let status = cluster.status(replica);
    [
        status.damaged_blocks,
        status.counters.found_damaged_blocks,
        status.counters.repaired_blocks,
    ]
}

/// Starts six replicas that have files of every kind. Also returns a payment from before their
/// checkpoints.
pub fn six_with_history() -> (Cluster, Paid) {
    let mut cluster = six_tiny();
    let x = cluster.commit(transfer(1, 2, 100));
    cluster.commit_blocks(9).assert_converges().settle();
    (cluster, x)
}

/// A replica's newest table of one kind.
pub fn newest(cluster: &Cluster, replica: u8, kind: TableKind) -> FileName {
    let tables = cluster
        .files(replica)
        .into_iter()
        .filter_map(|file| match file {
            FileName::Table(name) if name.kind == kind => Some(name),
            _ => None,
        });
    FileName::Table(
        tables
            .max_by_key(|name| (name.end, name.end - name.first))
            .expect("it has one"),
    )
}

/// Starts replicas of the newest release, led by A, on a ledger that is still at the previous level.
pub fn before_the_raise(setup: Setup) -> Cluster {
    let mut cluster = Cluster::formatted(setup);
    let all = cluster.all();
    let last = *all.last().unwrap();
    cluster.install([last], Level::OLDEST_SERVED);
    cluster.nominate(A).start(all).run_until_leading(A).heal();
    cluster.commit_all((1..=4).map(|id| Operation::Account(account(id))));
    cluster.assert_converges().stop([last]);
    cluster.install([last], Level::NEWEST).start([last]);
    cluster.run_until_caught_up(last).assert_converges();
    cluster
}

/// Begins or ends an outage of every store.
pub fn set_outage(cluster: &mut Cluster, outage: Option<OutageCause>) -> &mut Cluster {
    (0..2).for_each(|nth| cluster.bucket(nth).service().outage = outage);
    cluster
}
