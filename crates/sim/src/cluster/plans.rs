//! What the operator does around a plan: sealing machines, confirming the plan, and opening the ledger.

use mendlog_base::ReplicaId;
use mendlog_ledger::{Control, Operation, Outcome};
use mendlog_offline::restore::{
    Installer, OldReplica, Plan, RestoreError, SealError, Sources, incarnation_to_seal, mark_sealed,
};
use mendlog_replica::Founding;
use mendlog_replica::opening::{self, Refusal, StoreCheck};
use mendlog_state::{Found, Query};

use super::Cluster;
use crate::Mark;
use crate::check::{Guarantee, ensure};

impl Cluster {
    /// Runs `mendlog seal` on a stopped replica's machine. Returns whether the disk now shows the seal.
    pub fn try_seal(&mut self, replica: u8) -> Result<bool, SealError> {
        let me = ReplicaId(replica);
        let id = self.world.machine_id(me);
        let machine = self.world.machine(me);
        assert!(!machine.is_up(), "replica {replica} is running");
        let Some(founding) = incarnation_to_seal(machine.disk.clone(), me, id)? else {
            return Ok(false);
        };
        let is_copy = machine.identity.is_copy();
        ensure!(!is_copy, Guarantee::Wary, "a copy of r{me} can be sealed");
        let seals = machine.identity.sealed.into_iter().chain([founding]);
        machine.identity.sealed = seals.max_by_key(|it| it.generation());
        let is_marked = mark_sealed(&*machine.disk, founding).is_ok();
        self.world
            .trace(format_args!("r{me} is sealed for {founding}"));
        self.world.coverage.reach(Mark::Sealed);
        Ok(is_marked)
    }

    /// Seals these stopped replicas.
    #[track_caller]
    pub fn seal(&mut self, whom: impl IntoIterator<Item = u8>) -> &mut Self {
        for replica in whom {
            assert!(self.try_seal(replica).expect("it cannot be sealed"));
        }
        self
    }

    /// Runs all the checks of `--confirm` but the roll call, and then the fence.
    pub fn confirm_checked(
        &mut self,
        plan: &mut Plan,
        sources: &Sources,
        is_gone: impl Fn(OldReplica) -> bool,
    ) -> Result<(), RestoreError> {
        self.as_operator(|nonce| plan.confirm(sources, is_gone, nonce))
    }

    /// Draws a plan's incarnation, with no check.
    pub fn confirm(&mut self, plan: &mut Plan, sources: &Sources) -> Result<(), RestoreError> {
        self.as_operator(|nonce| plan.draw_incarnation(sources, nonce))
    }

    /// Fences the anchors for a plan. The operator declares lost each one that the plan does without,
    /// and each whose objects have been harmed or whose last record is damaged.
    pub fn fence(&mut self, plan: &Plan, sources: &Sources) -> Result<(), RestoreError> {
        if self.operator.skips_fence {
            return Ok(());
        }
        let mut sources = sources.clone();
        loop {
            let fenced = self.as_operator(|nonce| plan.fence(&sources, nonce));
            let Err(RestoreError::TooFewAnchors(urls)) = &fenced else {
                return fenced.map(drop);
            };
            let is_lost = |url: &&String| {
                let mut given = sources.buckets.iter().chain(&sources.anchor);
                let mut real = self.world.buckets.iter().chain(&self.world.anchor);
                given.all(|it| it.name() != *url)
                    || real.any(|it| {
                        it.name == **url && (it.has_garbled_record() || it.service().is_harmed)
                    })
            };
            match urls.iter().filter(is_lost).find(|it| !sources.is_gone(it)) {
                Some(url) => sources.gone.push(url.clone()),
                None => return fenced.map(drop),
            }
        }
    }

    /// Makes later plans write no fence, as those of 0.5.0 did. This is for tests of the other defences.
    pub fn without_fences(&mut self) -> &mut Self {
        self.operator.skips_fence = true;
        self
    }

    /// Runs a step that needs a fresh random number, and whose calls to the buckets are no replica's.
    fn as_operator<T>(&mut self, step: impl FnOnce(u64) -> T) -> T {
        self.operator.confirmations += 1;
        let nonce = self.world.setup.seed.rotate_left(32) ^ self.operator.confirmations;
        self.world.check_archive();
        let result = step(nonce);
        self.world.ignore_operators_calls();
        result
    }

    /// What a replica's state directory tells a plan that makes `founding`.
    pub(super) fn installer(&self, me: ReplicaId, founding: Founding) -> Option<Installer> {
        self.world.setup.has_machine_ids.then(|| Installer {
            id: self.world.machine_id(me),
            has_had_a_disk: self.world.machines[me.index()].identity.served() == Some(founding),
        })
    }

    /// Runs `mendlog open --confirm TOKEN` on the primary, with the check of its stores.
    pub fn try_open(&mut self, token: &str) -> Result<(), Refusal> {
        let Found::Restores(restores) = self.read(Query::Restores) else {
            unreachable!("the history checks each reply's kind")
        };
        let plans_entries = Query::Log {
            after: restores.restored_at().expect("it was restored"),
            limit: opening::PLAN_ENTRIES as _,
        };
        let Found::Log { entries, .. } = self.read(plans_entries) else {
            unreachable!("the history checks each reply's kind")
        };
        let me = ReplicaId(self.primary());
        let status = self.status(me.0);
        let stores = self.world.buckets.iter().map(|it| it.link(me)).collect();
        let disk = self.world.machines[me.index()].disk.clone();
        let check = StoreCheck::prepare(&status, disk, stores, self.world.setup.geometry)?;
        let review = self.as_operator(|_| check.clone().map(|it| it.run(|_, _| {})).transpose());
        let review = review.map_err(|it| Refusal::NotYet(it.to_string()))?;

        let undone = opening::undone_restrictions(&entries);
        let review = review.unwrap_or_default();
        let mut controls =
            opening::decide(review.clone(), &status, &restores, undone, token).ruling?;
        self.as_operator(|_| check.map_or(Ok(()), |it| it.note_opening(&review)))?;
        let incarnation = status.incarnation;
        controls.push(Control::Open { incarnation });
        self.operator.to_open = None;
        let receipt = self.commit_all(controls.into_iter().map(Operation::Control));
        assert!(receipt.outcomes.iter().all(|&it| it == Outcome::Accepted));
        Ok(())
    }

    /// Like [`try_open`](Self::try_open), but asks again for as long as that may help. Returns the refusal.
    #[track_caller]
    pub fn open_checked(&mut self, token: &str) -> Result<(), String> {
        let deadline = self.world.now() + Self::RECOVERY;
        loop {
            match self.try_open(token) {
                Ok(()) => return Ok(()),
                Err(Refusal::Refused(why)) => return Err(why),
                Err(why @ (Refusal::NotYet(_) | Refusal::Comparing)) => {
                    let is_early = self.world.now() < deadline;
                    ensure!(is_early, Guarantee::Live, "`open` still waits: {why:?}");
                    self.run_for(crate::millis(200));
                }
            }
        }
    }
}
