//! One incarnation's world, and the steps that it can take.
//!
//! The checkers follow one log, so each incarnation has a world of its own. That is made by replaying the
//! steps of the incarnation whose log it keeps. Only the stores' objects pass between the worlds.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use mendlog_archive::OutageCause;
use mendlog_base::Hash;
use mendlog_ledger::{Control, Operation};
use mendlog_offline::restore::History;
use mendlog_replica::{Call, Reply, WaitKind};
use mendlog_store::FileName;

use super::{Objects, Planned, STORES};
use crate::{Cluster, Image, Setup, millis, seconds, transfer};

/// How each store fails, if it does.
pub(super) type Outages = [Option<OutageCause>; STORES];

pub(super) struct Incarnation {
    pub cluster: Cluster,
    /// Each step since the founding, with the stores as they were before it.
    pub steps: Vec<(Objects, Step)>,
    /// The stores that its plan read. It can reach no other.
    pub stores: Vec<usize>,
    /// Its disks as they were before each run.
    pub copies: Vec<Vec<Image>>,
    /// The blocks of the payments that it has acknowledged.
    pub paid: Vec<Hash>,
    /// The payments and the stores that confirmed lists have given up on the way to its log.
    pub given_up: BTreeSet<Hash>,
    pub gone: Vec<String>,
    /// The incarnations whose disks it took over in place, each with how many payments it had made by then.
    /// If one has paid since, these disks were copies of its own.
    pub took_over: BTreeMap<u64, usize>,
    /// Whether a confirmed plan has listed it, so that the operator should have stopped it for good.
    pub is_retired: bool,
    /// Whether its plan was cut short, so that it has neither disks nor a cluster yet.
    pub is_unfinished: bool,
}

#[derive(Clone)]
pub(super) enum Step {
    /// Starts the cluster, opens it, pays and stops it.
    Run {
        incarnation: u64,
        outages: Outages,
        payments: u64,
    },
    /// Starts the cluster if it is down, lets `span` pass, opens it and pays. It is left running.
    Slice {
        incarnation: u64,
        outages: Outages,
        span: Duration,
        /// Whether the operator declares lost any anchor for which the start waits.
        drops_anchors: bool,
        payments: u64,
    },
    PowerCut,
    CarryOut(Box<Planned>),
}

impl Incarnation {
    pub fn found(setup: Setup) -> Self {
        let mut cluster = Cluster::with(setup);
        cluster.run_for(seconds(8)).assert_archived();
        cluster.crash(cluster.all());
        Self {
            cluster,
            steps: Vec::new(),
            stores: (0..STORES).collect(),
            copies: Vec::new(),
            paid: Vec::new(),
            given_up: BTreeSet::new(),
            gone: Vec::new(),
            took_over: BTreeMap::new(),
            is_retired: false,
            is_unfinished: false,
        }
    }

    pub fn objects(&self) -> Objects {
        let buckets = &self.cluster.world.buckets;
        std::array::from_fn(|nth| buckets[nth].objects.with_objects(|it| it.clone()))
    }

    pub fn is_running(&self) -> bool {
        !self.cluster.running().is_empty()
    }

    pub fn disks(&self) -> Vec<Image> {
        let all = self.cluster.all().into_iter();
        all.map(|it| self.cluster.disk_image(it)).collect()
    }

    /// Takes a step, and returns the blocks of the payments that it acknowledged.
    pub fn take(&mut self, objects: &Objects, step: &Step) -> Vec<Hash> {
        self.steps.push((objects.clone(), step.clone()));
        let cluster = &mut self.cluster;
        for (bucket, objects) in cluster.world.buckets.iter().zip(objects) {
            bucket.heal();
            bucket.service().is_harmed = true;
            bucket.objects.with_objects(|it| it.clone_from(objects));
        }
        match step {
            &Step::Run {
                incarnation,
                outages,
                payments,
            } => {
                start(cluster, outages);
                for _ in 0..=STORES {
                    drop_awaited_anchors(cluster.run_for(seconds(2)));
                }
                let paid = pay(cluster, incarnation, payments);
                let all = cluster.all();
                cluster.run_for(millis(1500)).crash(all);
                paid
            }
            &Step::Slice {
                incarnation,
                outages,
                span,
                drops_anchors,
                payments,
            } => {
                start(cluster, outages);
                cluster.run_for(span);
                if drops_anchors {
                    drop_awaited_anchors(cluster);
                }
                match payments {
                    0 => Vec::new(),
                    _ => pay(cluster, incarnation, payments),
                }
            }
            Step::PowerCut => {
                cluster.crash(cluster.all());
                Vec::new()
            }
            Step::CarryOut(planned) => {
                carry_out(cluster, planned);
                Vec::new()
            }
        }
    }
}

/// Sets the stores' outages as the cluster sees them, and starts it unless it is running.
fn start(cluster: &mut Cluster, outages: Outages) {
    for (bucket, outage) in cluster.world.buckets.iter().zip(outages) {
        bucket.service().outage = outage;
    }
    if cluster.running().is_empty() {
        // A replica that has marked its disk as replaced refuses to start, even after a later plan has
        // written over the record that it saw. The checkers would then find no cause for that.
        let is_mark = |it: &FileName| matches!(it, FileName::Superseded(_));
        let mut unmarked = cluster.all();
        unmarked.retain(|&it| !cluster.files(it).iter().any(is_mark));
        cluster.may_be_superseded_by_any_restore().start(unmarked);
    }
}

fn drop_awaited_anchors(cluster: &mut Cluster) {
    for replica in cluster.running().iter() {
        let wait = cluster.status(replica.0).wait;
        if let Some(wait) = wait.filter(|it| it.decision.kind == WaitKind::Store) {
            cluster.world.call(replica, Call::EndWait(wait.decision));
        }
    }
}

/// Opens the ledger and pays, until the cluster refuses because of what its stores hold.
fn pay(cluster: &mut Cluster, incarnation: u64, payments: u64) -> Vec<Hash> {
    let open = (incarnation > 0).then_some(Operation::Control(Control::Open { incarnation }));
    let payments = (0..payments).map(|_| Operation::Transfer(transfer(1, 2, 1)));
    let mut paid = Vec::new();
    for operation in open.into_iter().chain(payments) {
        let Some(leader) = cluster.leader() else {
            break;
        };
        let is_payment = matches!(operation, Operation::Transfer(_));
        let request = cluster.request_all([operation]);
        let Ok(Reply::Written(receipt)) = cluster.ask(leader, Call::Write(request)) else {
            break;
        };
        let log = cluster.world.truth.committed();
        let block = &log[log.partition_point(|it| it.last() < receipt.first)];
        paid.extend(is_payment.then(|| block.block().hash()));
    }
    paid
}

fn carry_out(cluster: &mut Cluster, planned: &Planned) {
    let Planned { plan, disks, .. } = planned;
    let all = cluster.all();
    let mut sources = cluster.restore_sources(disks);
    sources.buckets = Vec::from_iter(planned.stores.iter().map(|&it| sources.buckets[it].clone()));
    if plan.is_in_place() {
        for (replica, image) in all.into_iter().zip(disks) {
            let applied = cluster
                .roll_back(replica, image)
                .apply_recovery_from(plan, &sources, replica);
            applied.expect("the recovery failed");
        }
        cluster.accept_recovery(plan);
    } else {
        let installed =
            cluster
                .wipe(all.clone())
                .carry_out_restore(plan, &sources, all, History::Recent);
        installed.expect("the restore failed");
        cluster.accept_restore(plan, cluster.world.setup.everyone(), disks);
    }
}
