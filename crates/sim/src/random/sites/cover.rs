//! Checks a plan's list against the payments that every incarnation has really acknowledged.

use std::collections::BTreeSet;

use mendlog_base::{Hash, Head, ReplicaId, ReplicaSet};
use mendlog_offline::restore::{Loss, LossKind, Unknown};

use super::{Incarnation, Planned, STORES, Sites};
use crate::check::{Guarantee, ensure};

/// The item of a list that covers a lost payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Cover {
    /// One that was confirmed for the kept log.
    Inherited,
    /// The payment's block, as given up.
    GivenUp,
    /// So many replicas of its cluster, as not read, that they could have acknowledged it alone.
    NotRead,
    /// That the disks may be copies, which they are.
    Copies,
    /// That a cluster may have left no trace in the sources, as its cluster has not.
    NoTrace,
    /// That its cluster may have run since it was replaced, which no source shows.
    Replaced,
}

impl Sites {
    /// The committed blocks of the log that ends with `last`, newest first.
    fn log(&self, last: Hash) -> impl Iterator<Item = Hash> {
        std::iter::successors(Some(last), |it| self.parents.get(it).copied())
    }

    /// Checks a plan's list, and notes which payments it gives up.
    pub(super) fn check(&mut self, planned: &mut Planned) {
        let plan = &planned.plan;
        let report = plan.report();
        // A plan may keep or list blocks that were never committed.
        for it in self.incarnations.values() {
            let ends = report.losses.iter().map(|it| it.id).chain([plan.kept.hash]);
            let tails = ends.flat_map(|hash| {
                it.cluster
                    .world
                    .truth
                    .uncommitted_through(Head { hash, ..plan.kept })
            });
            self.parents
                .extend(tails.map(|it| (it.block().hash(), it.block().parent())));
        }
        let gone = &self.incarnations[&plan.kept_incarnation()].gone;
        for nth in (0..STORES).filter(|it| !planned.stores.contains(it)) {
            let name = &self.incarnations[&0].cluster.world.buckets[nth].name;
            ensure!(
                report.census.unread_stores.contains(name) || gone.contains(name),
                Guarantee::Durable,
                "{name} was not read, and is not listed: {report:?}"
            );
        }
        let kept = BTreeSet::from_iter(self.log(plan.kept.hash));
        let blocks_of = |it: &Loss| self.log(it.id).take(it.blocks.clone().count());
        let listed = BTreeSet::from_iter(report.given_up().flat_map(blocks_of));
        for (&payer, it) in &self.incarnations {
            for payment in it.paid.iter().filter(|it| !kept.contains(it)) {
                let cover = self.cover(planned, &listed, payer, payment);
                let cover = cover.unwrap_or_else(|| {
                    Guarantee::Durable.broken(format_args!(
                        "no item covers block {payment} of incarnation {payer}, from sources that name {:?}: {report:?}", planned.named
                    ))
                });
                self.covers.insert(cover);
                // A plan that does find a trace of the cluster must list it.
                let is_unseen = matches!(cover, Cover::NoTrace | Cover::Replaced);
                planned.given_up.extend((!is_unseen).then_some(payment));
            }
        }
    }

    /// The item that covers a payment which a plan lacks. An item on what is not known counts only if
    /// the sources really cannot show it.
    fn cover(
        &self,
        planned: &Planned,
        listed: &BTreeSet<Hash>,
        payer: u64,
        payment: &Hash,
    ) -> Option<Cover> {
        let report = planned.plan.report();
        let kept = &self.incarnations[&planned.plan.kept_incarnation()];
        let is_unread = |replica: &ReplicaId| {
            let mut unread = report.losses.iter().filter(|it| it.kind == LossKind::Gone);
            unread.any(|it| {
                it.source == format!("replica {replica} of incarnation {payer}")
                    || payer == 0 && it.source == format!("replica {replica}")
            })
        };
        let unread: ReplicaSet = self.setup.everyone().iter().filter(is_unread).collect();
        let has_its_disks = planned.owners.contains_key(&payer);
        let mut its_stores = self.incarnations[&payer].stores.iter();
        let has_trace = payer == 0
            || has_its_disks
            || planned.named.contains(&payer)
            || its_stores.any(|it| planned.stores.contains(it));
        let admits = |unknown| report.census.unknowns.contains(&unknown);
        let is_unproven = report.old_disks_tolerated().is_none();
        // Until a recovered cluster has run, its disks still stand for those that it took over.
        let lacks_payment = |owner: &Incarnation| {
            let paid = &self.incarnations[&payer].paid;
            let before = owner.took_over.get(&payer);
            owner.given_up.contains(payment)
                || before.is_some_and(|&it| paid[it..].contains(payment))
        };
        let were_copies = (planned.owners.keys()).any(|it| lacks_payment(&self.incarnations[it]))
            && (report.census.clusters.iter())
                .any(|it| it.incarnation == payer && !it.read.is_empty());
        // The key of a log object ends with the hash of its last block.
        let is_stored = || {
            let mut ends = self.parents.keys();
            ends.any(|end| {
                planned.object_ends.contains(&end.to_string())
                    && self.log(*end).any(|it| it == *payment)
            })
        };
        let covers = [
            (Cover::Inherited, kept.given_up.contains(payment)),
            (Cover::Copies, were_copies && admits(Unknown::Copies)),
            (
                Cover::GivenUp,
                listed.contains(payment) && report.may_lose_entries(),
            ),
            (
                Cover::NotRead,
                unread.len() >= self.setup.quorum() && is_unproven && report.may_lose_entries(),
            ),
            (
                Cover::Copies,
                planned.owners.get(&payer) == Some(&true) && admits(Unknown::Copies),
            ),
            (Cover::NoTrace, !has_trace && admits(Unknown::OtherCluster)),
            (
                Cover::Replaced,
                admits(Unknown::Replaced(payer)) && !has_its_disks && !is_stored(),
            ),
        ];
        covers.into_iter().find(|it| it.1).map(|it| it.0)
    }
}
