//! Plans that are mistaken, overtaken by a start, abandoned or raced by another.
//!
//! A plan that is refused before its fence must leave the cluster able to start. Of two plans at once,
//! at most one may come into force. And no plan that comes into force may lack an acknowledged payment
//! that was made after the operator had read it, although the stores may never have got that payment.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use mendlog_archive::{Bucket, BucketError, Outage, OutageCause, PutMode};
use mendlog_offline::restore::{History, Plan, RestoreError, Sequential, Settings, Sources};
use mendlog_replica::{Call, Reply};
use parking_lot::Mutex;

use crate::check::{Guarantee, ensure};
use crate::{Cluster, Coverage, Image, Mark, Paid, Rng, Setup, Trace, seconds, transfer};

/// More puts than any confirmation makes.
const MOST_PUTS: usize = 24;

/// Runs one cluster through a few such plans, and then restores it.
///
/// # Panics
///
/// If a plan stops a cluster that it may not, two plans come into force, or a payment is lost.
pub fn simulate_plans(seed: u64, replicas: u8, trace: Trace) -> Coverage {
    let mut rng = Rng::new(seed.rotate_left(13) ^ u64::from(replicas));
    let mut cluster = Cluster::formatted(Setup {
        seed,
        trace,
        buckets: rng.of(&[1, 2, 2]),
        has_machine_ids: rng.one_in(2),
        ..Setup::of(replicas).tiny()
    });
    if cluster.world.buckets.len() == 2 && rng.one_in(2) {
        cluster.world.add_anchor();
    }
    cluster.open_accounts();
    let mut scene = Scene {
        cluster,
        rng,
        paid: Vec::new(),
    };
    for _ in 0..scene.rng.within(1..=3) {
        scene.pay_and_stop();
        match scene.rng.below(4) {
            0 => scene.confirm_by_mistake(),
            1 => scene.start_before_confirming(),
            2 => scene.abandon(),
            _ => scene.race(),
        }
    }
    scene.pay_and_stop();
    scene.restore();
    scene.pay_and_stop();
    scene.cluster.world.coverage.clone()
}

struct Scene {
    cluster: Cluster,
    rng: Rng,
    paid: Vec<Paid>,
}

impl Scene {
    /// Starts the cluster, which must serve and have every payment, and stops it once it has paid again.
    fn pay_and_stop(&mut self) {
        let cluster = &mut self.cluster;
        cluster.start(cluster.all());
        self.paid.push(cluster.commit(transfer(1, 2, 1)));
        for &paid in &self.paid {
            cluster.assert_holds(paid);
        }
        cluster.assert_converges().run_for(seconds(4));
        let all = cluster.all();
        cluster.assert_archived().crash(all);
    }

    fn plan(&self, sources: &Sources, name: Option<&str>) -> Plan {
        let settings = Settings {
            name: name.map(str::to_owned),
            ..Settings::default()
        };
        let plan = Plan::new(sources, &settings, &Sequential);
        plan.unwrap_or_else(|it| Guarantee::Live.broken(format_args!("no plan: {it}")))
    }

    /// Confirms a plan with too few replicas sealed or gone.
    fn confirm_by_mistake(&mut self) {
        let sources = self.cluster.restore_sources([]);
        let mut plan = self.plan(&sources, None);
        let gone = self.rng.below(self.cluster.world.setup.quorum());
        let is_gone = |(_, replica): (u64, mendlog_base::ReplicaId)| replica.index() < gone;
        let result = self.cluster.confirm_checked(&mut plan, &sources, is_gone);
        let is_refused = matches!(result, Err(RestoreError::NotStopped(..)));
        ensure!(is_refused, Guarantee::Durable, "a plan gave {result:?}");
    }

    /// Starts the cluster between the operator's word that it has stopped and the fence.
    fn start_before_confirming(&mut self) {
        let sources = self.cluster.restore_sources([]);
        let mut plan = self.plan(&sources, None);
        let has_paid = self.try_to_pay_unarchived();
        ensure!(has_paid, Guarantee::Live, "reading a plan stopped it");
        let result = self.cluster.confirm_checked(&mut plan, &sources, |_| true);
        self.expect_refused(&result);
    }

    /// Cuts a confirmation short at some write, starts the old cluster, and then resumes the plan.
    fn abandon(&mut self) {
        let sources = self.cluster.restore_sources([]);
        let mut plan = self.plan(&sources, None);
        let token = plan.report().token.to_string();
        let cut = interrupted(&sources, self.rng.below(MOST_PUTS), None);
        let first = self.cluster.confirm_checked(&mut plan, &cut, |_| true);

        let has_paid = self.try_to_pay_unarchived();
        ensure!(
            !(has_paid && first.is_ok()),
            Guarantee::Durable,
            "a cluster has started after a fence"
        );
        let stored = Plan::published(&sources, &token).expect("the stores work");
        let mut plan = stored.unwrap_or(plan);
        let resumed = self.cluster.confirm_checked(&mut plan, &sources, |_| true);
        if has_paid {
            self.expect_refused(&resumed);
            // Part of a fence may yet stop the cluster, so it is replaced.
            return self.restore();
        }
        if let Err(error) = resumed {
            Guarantee::Live.broken(format_args!("a plan cannot be resumed: {error}"));
        }
        self.cluster.world.coverage.reach(Mark::FenceResumed);
        self.install(&plan, &[]);
    }

    /// Runs the whole of one plan's confirmation in the middle of another's.
    fn race(&mut self) {
        let sources = self.cluster.restore_sources([]);
        let mut plan = self.plan(&sources, None);
        let mut rival = self.plan(&sources, Some("rival"));
        let outcome = Arc::new(Mutex::new(None));
        let (its_sources, its_outcome) = (sources.clone(), outcome.clone());
        let nonce = self.rng.any();
        let confirm_rival = Box::new(move || {
            let result = rival.confirm(&its_sources, |_| true, nonce);
            *its_outcome.lock() = Some(result.is_ok());
        });
        let raced = interrupted(&sources, self.rng.below(MOST_PUTS), Some(confirm_rival));
        let mut result = self.cluster.confirm_checked(&mut plan, &raced, |_| true);
        if matches!(result, Err(RestoreError::Outrun)) {
            result = self.cluster.confirm_checked(&mut plan, &sources, |_| true);
        }
        let has_rival_won = *outcome.lock() == Some(true);
        ensure!(
            !(result.is_ok() && has_rival_won),
            Guarantee::Durable,
            "two plans have come into force"
        );
        if has_rival_won {
            self.cluster.world.coverage.reach(Mark::PlanLostToRival);
        }
        self.restore();
    }

    /// Starts the cluster, and has it pay if it serves. No store gets the payment. It is stopped again.
    fn try_to_pay_unarchived(&mut self) -> bool {
        let cluster = &mut self.cluster;
        let buckets = cluster.world.buckets.clone();
        let logs = Vec::from_iter(buckets.iter().map(|it| it.keys("")));
        cluster.may_be_superseded_by_any_restore();
        cluster.start(cluster.all()).run_for(seconds(10));
        for bucket in &buckets {
            bucket.service().outage = Some(OutageCause::Full);
        }
        let request = cluster.request(transfer(1, 2, 1));
        let write = Call::Write(request.clone());
        let paid = match cluster.leader().map(|it| cluster.ask(it, write)) {
            Some(Ok(Reply::Written(receipt))) => Some(Paid::of(&request, receipt.first)),
            _ => None,
        };
        self.paid.extend(paid);
        cluster.crash(cluster.all());
        for (bucket, before) in buckets.iter().zip(logs) {
            bucket.heal();
            // What the start itself has logged would be enough to refuse the plan.
            let is_kept = |key: &String| !key.contains("/log/") || before.contains(key);
            (bucket.objects).with_objects(|all| all.retain(|key, _| is_kept(key)));
            bucket.service().is_harmed = true;
        }
        paid.is_some()
    }

    fn expect_refused(&mut self, result: &Result<(), RestoreError>) {
        ensure!(
            matches!(result, Err(RestoreError::StartedSince)),
            Guarantee::Durable,
            "a plan that lacks a later payment gave {result:?}"
        );
        self.cluster.world.coverage.reach(Mark::PlanRefusedForStart);
    }

    /// Restores the cluster from all its disks, which are sealed first if they can be.
    fn restore(&mut self) {
        let cluster = &mut self.cluster;
        let are_sealed = cluster.world.setup.has_machine_ids;
        if are_sealed {
            cluster.seal(cluster.all());
        }
        let own = cluster.world.recovered.map_or(0, |it| it.incarnation);
        let disks = Vec::from_iter(cluster.all().into_iter().map(|it| cluster.disk_image(it)));
        let sources = cluster.restore_sources(&disks);
        let mut plan = self.plan(&sources, None);
        let is_gone = |(incarnation, _)| incarnation != own || !are_sealed;
        if let Err(error) = self.cluster.confirm_checked(&mut plan, &sources, is_gone) {
            Guarantee::Live.broken(format_args!("a sound plan was refused: {error}"));
        }
        self.install(&plan, &disks);
    }

    fn install(&mut self, plan: &Plan, disks: &[Image]) {
        let cluster = &mut self.cluster;
        let all = cluster.all();
        let sources = cluster.wipe(all.clone()).restore_sources(disks);
        let installed = cluster.carry_out_restore(plan, &sources, all.clone(), History::Recent);
        if let Err(error) = installed {
            Guarantee::Live.broken(format_args!("a plan in force failed: {error}"));
        }
        cluster.accept_restore(plan, cluster.world.setup.everyone(), disks);
        if let Err(why) = cluster.start(all.clone()).open_checked("") {
            Guarantee::Live.broken(format_args!("a whole ledger was not opened: {why}"));
        }
        cluster.assert_converges().crash(all);
    }
}

pub(super) type Action = Box<dyn FnOnce() + Send>;

/// The same sources, but after `puts` puts an `action` runs. With none, every later put fails instead.
pub(super) fn interrupted(sources: &Sources, puts: usize, action: Option<Action>) -> Sources {
    let fuse = Arc::new(Fuse {
        fails: action.is_none(),
        state: Mutex::new((puts, action)),
    });
    let wrap = |bucket: &Arc<dyn Bucket>| {
        let (bucket, fuse) = (bucket.clone(), fuse.clone());
        Arc::new(Interrupted { bucket, fuse }) as Arc<dyn Bucket>
    };
    Sources {
        buckets: sources.buckets.iter().map(wrap).collect(),
        anchor: sources.anchor.as_ref().map(wrap),
        ..sources.clone()
    }
}

struct Fuse {
    fails: bool,
    /// How many puts are left, and what happens then.
    state: Mutex<(usize, Option<Action>)>,
}

struct Interrupted {
    bucket: Arc<dyn Bucket>,
    fuse: Arc<Fuse>,
}

impl Bucket for Interrupted {
    fn name(&self) -> &str {
        self.bucket.name()
    }

    fn put(&self, key: &str, bytes: Bytes, mode: PutMode) -> Result<(), BucketError> {
        let (left, action) = &mut *self.fuse.state.lock();
        match left.checked_sub(1) {
            Some(fewer) => *left = fewer,
            None if self.fuse.fails => {
                return Err(Outage::new(OutageCause::Unreachable, "the power has failed").into());
            }
            None => action.take().into_iter().for_each(|run| run()),
        }
        self.bucket.put(key, bytes, mode)
    }

    fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError> {
        self.bucket.get(key, range)
    }

    fn list(&self, prefix: &str, after: &str, limit: usize) -> Result<Vec<String>, BucketError> {
        self.bucket.list(prefix, after, limit)
    }
}
