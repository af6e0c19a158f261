//! Chooses among the disks' *tails*: the entries beyond the furthest commit point, which may have
//! been acknowledged although no source knows that they were committed.
//!
//! The log of the latest view is kept, and then extended as far as any disk allows. Only the rule of
//! a cold start, [`mendlog_vsr::choose`], can show that such an extension was never acknowledged.

use std::collections::BTreeSet;

use mendlog_base::{Head, ReplicaSet, View};
use mendlog_datadir::Founding;
use mendlog_store::{Address, BlockRef, LogBlock};
use mendlog_vsr::{Availability, BootId, Cause, Choice, Logs, Part, Quorums, TrustLevel, Witness};

use super::pool::{Claim, Pool};
use super::survey::Evidence;
use super::tree::{BlockTree, Tip, tip};
use super::walk::{Prefixes, Walk};
use super::{RestoreError, SuperblockStatus, Survey};

/// What the disks add to a committed log.
pub(super) struct Tail {
    pub head: Head,
    /// The disks whose superblocks show that their replicas acknowledged nothing beyond `head`.
    pub witnesses: ReplicaSet,
    /// Whether some disks may be old or a copy's, so that a person must choose the log.
    pub is_in_doubt: bool,
    /// The blocks of the tail that had to be put together from damaged copies.
    pub rebuilt: Vec<LogBlock>,
}

/// A prefix of the log of `view`, which includes the log that the view started from.
#[derive(Clone, Copy)]
struct Candidate {
    view: View,
    head: Head,
}

impl Candidate {
    fn rank(&self) -> (View, u64) {
        (self.view, self.head.blocks)
    }
}

struct Tails<'a> {
    quorums: Quorums,
    disks: Vec<&'a Evidence>,
    committed: Head,
    /// The latest generation that is known to have run. An earlier one's disk missed its entries.
    generation: u64,
    tree: BlockTree,
    /// The logs that continue `committed` without a hole.
    complete: BTreeSet<Tip>,
    /// Which of the disks' heads and commit points are in the committed log.
    prefixes: Prefixes,
}

impl Tail {
    /// Chooses the tail that follows `claim`, which is one of the sources' `claims`.
    pub fn after(
        pool: &Pool,
        walk: Walk,
        claim: &Claim,
        claims: &[Claim],
    ) -> Result<Self, RestoreError> {
        let committed = claim.head;
        let disks: Vec<&Evidence> = pool.disks.iter().map(|it| &it.survey.evidence).collect();
        let last = pool.source.last_block(committed.blocks, committed.hash)?;
        let last_view = last.map(|it| it.stamp().view);
        let tree = BlockTree::new(pool.ledger, committed, last_view, &disks);
        let heads = disks
            .iter()
            .flat_map(|it| [it.metadata.state.head, it.metadata.commit()]);
        let written = disks.iter().flat_map(|it| &it.links).map(|it| it.view);
        let views = disks.iter().map(|it| it.metadata.log_view()).chain(written);
        let tails = Tails {
            quorums: Quorums::of(pool.cluster.replicas),
            committed,
            generation: views
                .map(Founding::generation_of)
                .fold(claim.generation, u64::max),
            prefixes: prefixes(pool, walk, committed, &Vec::from_iter(heads))?,
            complete: tree.extensions(committed),
            tree,
            disks,
        };

        let mut candidates = tails.candidates();
        let best = tails.best(&candidates, committed, committed.blocks);
        let best = best.unwrap_or(Candidate {
            view: View(0),
            head: committed,
        });
        // If a store is ahead of every disk, they are all old.
        let is_current = tails
            .disks
            .iter()
            .any(|it| it.last().blocks >= committed.blocks);
        let drops_nameless = tails.tree.nameless > Some(best.rank());
        let is_witness =
            |it: &Survey| is_current && !drops_nameless && tails.is_covered(&it.evidence, best);
        let mut witnesses = pool.able_witnesses(pool.replicas(is_witness));

        let choice = tails.cold_start(pool);
        let has_enough = witnesses.len() >= tails.quorums.witnesses();
        let mut head = best.head;
        if let Choice::Start { head: sure, .. } = choice
            && has_enough
            && tails.holds(sure, head)
        {
            head = sure;
        } else {
            // A later view may have told the operator that a raise of the level was refused.
            let raised = tails.tree.raised_after(head.blocks);
            // Beside enough witnesses, a tail may itself be a copy's, unless the same view wrote the rest.
            let written_in = tails.tree.view_of(head).or(last_view);
            let continues_it =
                |it: &Candidate| written_in.is_none() || tails.tree.view_of(it.head) == written_in;
            candidates
                .retain(|it| !raised.contains(&tip(it.head)) && (!has_enough || continues_it(it)));
            while let Some(longer) = tails.best(&candidates, head, head.blocks + 1) {
                head = longer.head;
            }
            // The latest view may be a copy's, so it does not excuse a tail that is lost.
            let has_lost_tail = |it: &Survey| {
                let own = it.evidence.metadata.state.head;
                own.blocks > head.blocks
                    && !tails.complete.contains(&tip(own))
                    && it.evidence.metadata.commit().blocks >= best.head.blocks
            };
            witnesses = witnesses.minus(pool.replicas(has_lost_tail));
        }

        if tails
            .disks
            .iter()
            .any(|it| it.metadata.vouched_commit.blocks > committed.blocks)
        {
            witnesses = ReplicaSet::NONE;
        }

        // The other causes of doubt are about lost disks, which the list of losses covers.
        let suspects_a_disk = matches!(choice, Choice::Doubt(it) if !matches!(it.cause, Cause::BareMajority | Cause::LostTail));
        // A store outweighs the disks, unless another store sides with them.
        let outweighs_disks = claim.is_archived && !tails.has_store_on_their_side(claim, claims);
        let written_in = tails.tree.view_of(head).or(last_view);
        let is_in_doubt = suspects_a_disk
            || is_of_unnamed_incarnation(pool, written_in)
            || tails.is_from_elsewhere(head, written_in)
            || !outweighs_disks && tails.majority_lacks(committed);
        let kept = tails.tree.prefixes(head);
        let mut rebuilt = tails.tree.rebuilt;
        rebuilt.retain(|it| kept.get(&it.head().blocks) == Some(&it.head().hash));
        Ok(Self {
            head,
            witnesses,
            is_in_doubt,
            rebuilt,
        })
    }
}

/// Which of `heads` the committed log begins with. No hash leads past a block that is lost everywhere,
/// so before one, the blocks of a disk that has committed it stand in. The hole is on the list.
fn prefixes(
    pool: &Pool,
    walk: Walk,
    committed: Head,
    heads: &[Head],
) -> Result<Prefixes, RestoreError> {
    let mut prefixes = walk.compare(committed, heads.iter().copied())?;
    for survey in pool.disks.iter().map(|it| &it.survey) {
        let metadata = &survey.evidence.metadata;
        for &head in heads.iter().filter(|_| metadata.commit() == committed) {
            if prefixes.includes(head).is_none() {
                let address = Address::Log(head.blocks - 1);
                let store = metadata.store(&survey.disk, &pool.cluster)?;
                if store.check(&[BlockRef {
                    address,
                    hash: head.hash,
                }])[0]
                    .is_ok()
                {
                    prefixes.assume(head);
                }
            }
        }
    }
    Ok(prefixes)
}

/// Whether no store, superblock or plan names the incarnation of this view. It may be a rehearsal.
fn is_of_unnamed_incarnation(pool: &Pool, view: Option<View>) -> bool {
    let generation = view.map_or(0, Founding::generation_of);
    let real = pool.foundings.iter().filter(|it| !it.is_rehearsal());
    let marked = pool
        .disks
        .iter()
        .map(|it| it.survey.evidence.current.marked_generation);
    generation
        > real
            .map(|it| it.generation())
            .chain(marked)
            .max()
            .unwrap_or(0)
}

impl Tails<'_> {
    /// Each superblock's log, and each intact or spliced block that ends a batch. Such a block ranks
    /// by its own view, because a primary appends only after the log that its view started from.
    fn candidates(&self) -> Vec<Candidate> {
        let mut candidates = Vec::new();
        for disk in &self.disks {
            candidates.push(Candidate {
                view: disk.metadata.log_view(),
                head: disk.metadata.state.head,
            });
            let links = disk.links.iter().copied().chain(self.tree.spliced_on(disk));
            let ends = links.filter(|it| it.ends_batch && it.view > View(0));
            candidates.extend(ends.map(|it| Candidate {
                view: it.view,
                head: it.head,
            }));
        }
        candidates
    }

    /// The highest-ranking complete log that extends `base` and is at least `least_blocks` long.
    fn best(&self, candidates: &[Candidate], base: Head, least_blocks: u64) -> Option<Candidate> {
        let complete = self.tree.extensions(base);
        let is_eligible =
            |it: &&Candidate| it.head.blocks >= least_blocks && complete.contains(&tip(it.head));
        candidates
            .iter()
            .filter(is_eligible)
            .max_by_key(|it| it.rank())
            .copied()
    }

    /// Whether a disk's superblock shows that `best` has every committed entry that it acknowledged.
    fn is_covered(&self, disk: &Evidence, best: Candidate) -> bool {
        let most_blocks = match self.trust_level(disk) {
            TrustLevel::Empty => return false,
            TrustLevel::Unsure { max_acked_blocks } => max_acked_blocks,
            _ => disk.metadata.state.head.blocks,
        };
        most_blocks <= self.committed.blocks
            || (disk.metadata.log_view(), most_blocks) <= best.rank()
    }

    fn trust_level(&self, disk: &Evidence) -> TrustLevel {
        let ceiling = disk.metadata.state.critical.hard_state.max_acked_blocks;
        match disk.metadata.superblock_status() {
            _ if Founding::generation_of(disk.metadata.log_view()) < self.generation => {
                TrustLevel::Empty
            }
            SuperblockStatus::Intact => TrustLevel::Suspect,
            SuperblockStatus::HeadLost => TrustLevel::Unsure {
                max_acked_blocks: ceiling.unwrap_or(u64::MAX),
            },
            _ => TrustLevel::Empty,
        }
    }

    /// What replicas would choose if they started on these disks.
    fn cold_start(&self, pool: &Pool) -> Choice {
        let witness = |(replica, disk): (mendlog_base::ReplicaId, &Evidence)| Witness {
            replica,
            report: mendlog_vsr::Report {
                boot: BootId(0),
                trust_level: self.trust_level(disk),
                log_view: disk.metadata.log_view(),
                head: disk.metadata.state.head.max(disk.metadata.commit()),
                commit: disk.metadata.commit(),
            },
            lineage: disk.lineage.clone(),
            part: Part::Voter,
            is_doubted: self.is_doubted(disk),
        };
        let seated = pool
            .disks
            .iter()
            .filter_map(|it| Some((it.replica?, &it.survey.evidence)));
        let used = seated.filter(|it| it.1.is_used());
        let witnesses: Vec<_> = used.map(witness).collect();
        let evidence = mendlog_vsr::Evidence {
            witnesses: &witnesses,
            logs: self,
            is_grace_over: true,
            has_every_answer: true,
            accepted: None,
        };
        mendlog_vsr::choose(self.quorums, &evidence)
    }

    /// Whether a disk last ran in an environment which at least as many disks deny as know (rule 17).
    fn is_doubted(&self, disk: &Evidence) -> bool {
        let last = |it: &Evidence| it.environments[it.place().index()];
        let noted = self.disks.iter().filter(|it| last(it).is_some());
        let knows = |it: &&&Evidence| {
            [last(it), it.environments[disk.place().index()]].contains(&last(disk))
        };
        last(disk).is_some() && 2 * noted.clone().filter(knows).count() <= noted.count()
    }

    /// Whether a disk has been through a cold start that a witness set of voters lack, before it
    /// logged a block of `view` (rule 19). The disk need have no seat. The voters are those that
    /// take themselves to be, since a copy's roster may unseat them. Those may be retired, so
    /// they cannot deny a start that a majority of the seats have.
    fn has_denied_start(&self, disk: &Evidence, view: Option<View>) -> bool {
        let voters = self.disks.iter().filter(|it| {
            it.place().0 < it.cluster.replicas && self.trust_level(it) != TrustLevel::Empty
        });
        disk.lineage.names().any(|name| {
            let deniers = voters.clone().filter(|it| it.lineage.lacks(name));
            let holders = (voters.clone()).filter(|it| it.lineage.names().any(|it| it == name));
            let seats: ReplicaSet = holders.map(|it| it.place()).collect();
            view.is_none_or(|it| it >= name.view)
                && deniers.count() >= self.quorums.witnesses()
                && seats.len() < self.quorums.majority()
        })
    }

    /// Whether only disks that may be a copy's have the end of a log, which was written in `view`.
    /// This holds even if the disks are too few for a cold start.
    fn is_from_elsewhere(&self, head: Head, view: Option<View>) -> bool {
        let has_it = |disk: &&&Evidence| {
            disk.metadata.commit() == head
                || disk.metadata.state.head == head
                || disk.links.iter().any(|it| it.head == head)
        };
        let mut holders = self.disks.iter().filter(has_it).peekable();
        holders.peek().is_some()
            && holders.all(|it| self.is_doubted(it) || self.has_denied_start(it, view))
    }

    /// Whether a majority deny having had entries that a source calls committed. A majority acknowledges
    /// each, so either those disks are old, or that source is a copy's.
    fn majority_lacks(&self, committed: Head) -> bool {
        let lacks = |it: &&&Evidence| {
            self.trust_level(it) == TrustLevel::Suspect
                && it.metadata.state.head.blocks < committed.blocks
        };
        self.disks.iter().filter(lacks).count() >= self.quorums.majority()
    }

    /// Whether some store has the log of `claim`'s incarnation no further than most disks do.
    fn has_store_on_their_side(&self, claim: &Claim, claims: &[Claim]) -> bool {
        let archived = claims
            .iter()
            .filter(|it| it.is_archived && it.incarnation == claim.incarnation);
        let is_beyond_disks = |it: &&Claim| self.majority_lacks(it.head);
        let ahead = Vec::from_iter(
            archived
                .clone()
                .filter(is_beyond_disks)
                .map(|it| &it.source),
        );
        archived.into_iter().any(|it| !ahead.contains(&&it.source))
    }

    /// Whether the tree shows that `log` begins with `point`.
    fn holds(&self, log: Head, point: Head) -> bool {
        self.tree.prefixes(log).get(&point.blocks) == Some(&point.hash)
    }
}

impl Logs for Tails<'_> {
    fn includes(&self, log: Head, point: Head) -> Option<bool> {
        if let Some(&hash) = self.tree.prefixes(log).get(&point.blocks) {
            return Some(hash == point.hash);
        }
        let is_committed = |head| self.prefixes.includes(head) == Some(true);
        let holders = self.disks.iter().filter(|it| it.metadata.state.head == log);
        let mut shared = holders.map(|it| it.metadata.commit()).chain([log]);
        let agrees = shared.any(|it| it.blocks >= point.blocks && is_committed(it));
        self.prefixes
            .includes(point)
            .filter(|_| agrees || self.complete.contains(&tip(log)))
    }

    fn last_view(&self, log: Head) -> Option<View> {
        self.tree.view_of(log)
    }

    fn availability(&self, log: Head) -> Availability {
        match log.blocks <= self.committed.blocks || self.complete.contains(&tip(log)) {
            true => Availability::Examined,
            false => Availability::Unobtainable,
        }
    }
}
