//! Which clusters and stores may hold more than the sources that were read.
//!
//! Every incarnation that any source names is a cluster that may have run, and every store that any
//! source names may hold more. Every such cluster is on the list. It is *settled*, and need not be
//! stopped again, only if the kept log's hashes show that it continues a plan which replaced it.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_archive::Identity;
use mendlog_base::{Head, MemberId, ReplicaId, ReplicaSet, Roster};
use mendlog_ledger::StoreName;

use crate::kept::Kept;
use crate::list::Loss;
use crate::names::Names;
use crate::sources::{CheckError, KeptLog, Sources};

/// What the caller has decoded from superblocks and stored plans. It must include every disk that was
/// given, since any of them can show that a replaced cluster may have gone on.
pub struct Facts {
    /// The incarnation whose log is kept. Its plan counts only if the log's hashes bear that out.
    pub incarnation: u64,
    /// The end of the log from which the kept one was cut. It counts only if its hashes bear that out.
    pub uncut: Head,
    /// The size that is assumed for a cluster whose size no source gives.
    pub replicas: u8,
    /// The disks that a replica has used.
    pub disks: Vec<UsedDisk>,
    /// The rosters in their superblocks.
    pub rosters: Vec<Roster>,
    /// The plans in the stores and on the disks, whether or not they were finished.
    pub plans: Vec<EarlierPlan>,
    /// The incarnations that the anchors' records name.
    pub anchored: Vec<u64>,
    /// The stores that the operator or the anchors have named, whether or not they were read.
    pub stores: Vec<String>,
}

/// Whose a disk is.
pub struct UsedDisk {
    /// What the list calls it.
    pub name: String,
    /// Its member, if that is known.
    pub member: Option<MemberId>,
    /// Its seat, if the superblocks give it one.
    pub seat: Option<ReplicaId>,
    /// The size of its cluster.
    pub replicas: u8,
    /// The incarnation that it last ran in, and any that has begun to take it over since.
    pub incarnations: Vec<u64>,
}

/// A plan that an operator has confirmed.
pub struct EarlierPlan {
    /// The incarnation that it began.
    pub incarnation: u64,
    /// The size of its cluster.
    pub replicas: u8,
    /// The end of the log that it made.
    pub head: Head,
    /// Its list. An earlier release stored none.
    pub list: Option<(Vec<Loss>, Census)>,
}

/// Every cluster and store that the sources name.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Census {
    /// The clusters that may have run, beginning with the one whose log is kept.
    pub clusters: Vec<NamedCluster>,
    /// The incarnations that a plan in the kept log replaced, and of which the sources show nothing new.
    pub settled: BTreeSet<u64>,
    /// The stores that were read.
    pub stores: Vec<String>,
    /// The other stores, which the operator must declare gone.
    pub unread_stores: Vec<String>,
    /// What no source can show.
    pub unknowns: Vec<Unknown>,
    /// The standbys, successors and retired members of `clusters` whose disks were not read.
    pub unread_members: Vec<(u64, MemberId)>,
}

/// A cluster that may have run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NamedCluster {
    /// Its incarnation.
    pub incarnation: u64,
    /// Its size.
    pub replicas: u8,
    /// The replicas whose disks were read.
    pub read: ReplicaSet,
}

/// A way in which payments may be given up although no source shows it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum Unknown {
    /// A copy of a disk is just like the disk.
    #[error(
        "whether these disks are copies or snapshots, and their replicas have logged more since"
    )]
    Copies,
    /// A plan leaves a trace only in the stores that it reads and the disks that it writes.
    #[error(
        "whether a cluster has run that left no trace here: one that was restored or recovered without these stores"
    )]
    OtherCluster,
    /// The plan reads no store, and so leaves no trace in one.
    #[error(
        "whether this ledger has been restored before, since no store was read. Nor will a later plan from these sources know of this one. If the ledger has an archive, give --archive"
    )]
    NoStore,
    /// The kept log records no store.
    #[error("whether the ledger has other stores, since the kept log records none")]
    OtherStores,
    /// No source has the list of the plan that began this incarnation.
    #[error("which stores and clusters incarnation {0} knew of, since no source has its list")]
    Plan(u64),
    /// A copy of a store, at the same URL, is just like the store.
    #[error(
        "whether these stores are backups or mirrors at the same URLs. The real ones may then hold more, and would not tell the old cluster to stop"
    )]
    StoreCopies,
    /// This incarnation is settled, but may have run on copies of its disks, or after a false `--gone`.
    #[error("whether the cluster of incarnation {0} has run since it was replaced")]
    Replaced(u64),
    /// Too few of this incarnation's seats were read to include one that saw every change of members.
    #[error("whether incarnation {0} has added or replaced members that these sources do not show")]
    OtherMembers(u64),
}

impl Census {
    /// Counts what the sources name. `losses` is what [`check`](crate::check) found in them.
    pub fn take(
        sources: &Sources,
        log: &KeptLog,
        losses: &[Loss],
        facts: &Facts,
    ) -> Result<Self, CheckError> {
        let mut names = Names::default();
        let kept = names.read_kept(sources, log)?;
        let kept_stores = names.stores.clone();
        let continued = facts.continued(&kept)?;
        let accepted = continued.and_then(|it| facts.list_of(it));
        let is_new = |loss: &&Loss| accepted.is_none_or(|it| !it.0.contains(loss));
        let new_losses = Vec::from_iter(losses.iter().filter(is_new));
        names.read_others(sources, &kept, &new_losses)?;
        let refilled = refilled(sources, log, facts.uncut, kept_stores, &names.recorded_in)?;
        let on_disks = facts.disks.iter().flat_map(|it| &it.incarnations);
        names.incarnations.extend(on_disks);
        (names.incarnations).extend(facts.plans.iter().map(|it| it.incarnation));
        names.incarnations.extend(&facts.anchored);
        names.add_stores(&facts.stores);
        names.rosters.extend(&facts.rosters);

        // After a plan that was cut short, the clusters on its list may have gone on.
        let carried_out = continued.filter(|plan| {
            names.published.contains(plan)
                || (facts.disks.iter()).any(|it| it.incarnations.contains(plan))
        });
        let mut settled = match accepted {
            Some((_, theirs)) if carried_out.is_some() => theirs.incarnations().collect(),
            Some((_, theirs)) => theirs.settled.clone(),
            None => BTreeSet::new(),
        };
        names.incarnations.extend(&settled);
        // A cluster with entries that the list lacks may have run since. A disk that is still that
        // cluster's may only lag behind the others.
        let shows_more = |named| {
            new_losses.iter().any(|it| facts.is_of(it, named))
                || (facts.disks.iter()).any(|it| it.incarnations.last() == Some(&named))
        };
        settled.retain(|&it| it != facts.incarnation && !shows_more(it));

        let mut unknowns = vec![Unknown::OtherCluster];
        unknowns.extend(settled.iter().copied().map(Unknown::Replaced));
        let mut clusters: Vec<NamedCluster> = Vec::new();
        let mut unread_members = Vec::new();
        let mut identities = Vec::new();
        for store in &sources.stores {
            let identity = Identity::read_any_copy(&**store);
            identities.push(identity.map_err(CheckError::of_store(&**store))?);
        }
        let mut next = Some(facts.incarnation);
        while let Some(incarnation) = next {
            match facts.list_of(incarnation) {
                Some((_, theirs)) => {
                    names.add_stores(&theirs.stores);
                    if Some(incarnation) != carried_out {
                        names.add_stores(&theirs.unread_stores);
                        names.incarnations.extend(theirs.incarnations());
                    }
                }
                None if incarnation == 0 => {}
                None => unknowns.push(Unknown::Plan(incarnation)),
            }
            let cluster = facts.cluster(incarnation, &identities, names.roster(incarnation));
            if cluster.read.len() < usize::from(cluster.replicas).div_ceil(2) {
                unknowns.push(Unknown::OtherMembers(incarnation));
            }
            unread_members.extend(facts.unread_members(&cluster, &names));
            clusters.push(cluster);
            let mut unsettled = names.incarnations.difference(&settled).copied();
            next = unsettled.find(|&named| clusters.iter().all(|it| it.incarnation != named));
        }

        // A copy of a store has its ID, and a store that was emptied has its name.
        for (store, identity) in sources.stores.iter().zip(&identities) {
            let own = identity.as_ref().map(|it| it.bucket.0);
            names.stores.retain(|&(name, id)| {
                let is_another = |(id, own)| id != own && !refilled.contains(&(name, id, own));
                name != StoreName::of(store.name()) || id.zip(own).is_some_and(is_another)
            });
        }
        unknowns.extend((!sources.disks.is_empty()).then_some(Unknown::Copies));
        unknowns.push(match sources.stores.is_empty() {
            true => Unknown::NoStore,
            false => Unknown::StoreCopies,
        });
        unknowns.extend((!names.records_a_store).then_some(Unknown::OtherStores));
        let sorted = |names: BTreeSet<String>| Vec::from_iter(names);
        Ok(Self {
            clusters,
            settled,
            stores: sorted(sources.stores.iter().map(|it| it.name().into()).collect()),
            unread_stores: sorted(names.stores.iter().map(|it| it.0.to_string()).collect()),
            unknowns,
            unread_members,
        })
    }

    /// The latest roster of each listed cluster whose members have changed. `known` are the superblocks'.
    pub fn rosters(
        &self,
        sources: &Sources,
        log: &KeptLog,
        losses: &[Loss],
        known: &[Roster],
    ) -> Result<Vec<(u64, Roster)>, CheckError> {
        let mut names = Names::default();
        let kept = names.read_kept(sources, log)?;
        let found = losses.iter().filter(|it| it.kind != crate::LossKind::Gone);
        names.read_others(sources, &kept, &Vec::from_iter(found))?;
        names.rosters.extend(known);
        let listed = self.clusters.iter().map(|it| it.incarnation);
        Ok(Vec::from_iter(
            listed.filter_map(|it| Some((it, names.roster(it)?))),
        ))
    }

    /// Every incarnation that is accounted for once this census is confirmed.
    pub fn incarnations(&self) -> impl Iterator<Item = u64> {
        let listed = self.clusters.iter().map(|it| it.incarnation);
        listed.chain(self.settled.iter().copied())
    }

    /// An item for each seat, member and store that was not read.
    pub fn unread(&self) -> Vec<Loss> {
        let name = |word: &str, number: ReplicaId, incarnation| match incarnation {
            0 if self.clusters.len() == 1 => format!("{word} {number}"),
            _ => format!("{word} {number} of incarnation {incarnation}"),
        };
        let mut names = Vec::new();
        for cluster in &self.clusters {
            let unread = ReplicaSet::all(cluster.replicas).minus(cluster.read);
            names.extend(
                unread
                    .iter()
                    .map(|it| name("replica", it, cluster.incarnation)),
            );
        }
        let members = self.unread_members.iter();
        names.extend(members.map(|&(incarnation, it)| name("member", it, incarnation)));
        let names = names.iter().chain(&self.unread_stores);
        names.map(|it| Loss::gone(it)).collect()
    }
}

/// Whether a loss is of this incarnation's objects, or is one of its members from [`Census::unread`].
pub(crate) fn names_incarnation(loss: &Loss, incarnation: u64) -> bool {
    let suffix = format!(" of incarnation {incarnation}");
    loss.incarnation == Some(incarnation) || loss.source.ends_with(&suffix)
}

/// The stores to which the kept log, or the rest of it up to `uncut`, gives a new ID, each with an earlier
/// ID and its last. The log does that once a store which was emptied has been filled again. `recorded` are
/// the stores at the end of the kept log, and `others` is [`Names::recorded_in`].
fn refilled(
    sources: &Sources,
    log: &KeptLog,
    uncut: Head,
    mut recorded: BTreeSet<(StoreName, Option<u64>)>,
    others: &[(StoreName, u64, Head)],
) -> Result<Vec<(StoreName, u64, u64)>, CheckError> {
    let mut refilled = Vec::new();
    if uncut == log.head
        && others
            .iter()
            .all(|it| recorded.contains(&(it.0, Some(it.1))))
    {
        return Ok(refilled);
    }
    let whole = KeptLog {
        head: uncut,
        ..log.clone()
    };
    let mut later = Names::default();
    let whole = later.read_kept(sources, &whole)?;
    // A batch that was cut short has been sealed again, so compare the block before it.
    let (mut blocks, mut hash) = (log.head.blocks, log.head.hash);
    while let Some(sealed) = log.blocks.iter().find(|it| it.hash() == hash) {
        blocks -= 1;
        hash = sealed.parent();
    }
    if whole.holes().is_empty() && whole.has(blocks, hash)? {
        for &(name, id, head) in others {
            if whole.has(head.blocks, head.hash)? {
                recorded.insert((name, Some(id)));
            }
        }
        for &(name, old) in recorded.difference(&later.stores) {
            let same_name = later.stores.iter().filter(|it| it.0 == name);
            refilled.extend(same_name.filter_map(|it| Some((name, old?, it.1?))));
        }
    }
    Ok(refilled)
}

impl Facts {
    /// The kept incarnation, if the kept log's hashes lead back to its plan.
    fn continued(&self, kept: &Kept) -> Result<Option<u64>, CheckError> {
        let mut plans = self.plans.iter();
        let Some(plan) = plans.find(|it| it.incarnation == self.incarnation) else {
            return Ok(None);
        };
        let Head { blocks, hash, .. } = plan.head;
        let leads_back =
            kept.holes().iter().all(|it| it.end <= blocks) && kept.has(blocks, hash)?;
        Ok(leads_back.then_some(self.incarnation))
    }

    /// Whether a loss is under an incarnation's keys, or on one of its disks.
    fn is_of(&self, loss: &Loss, incarnation: u64) -> bool {
        let mut disks = self.disks.iter().filter(|it| it.name == loss.source);
        loss.incarnation == Some(incarnation)
            || disks.any(|it| it.incarnations.contains(&incarnation))
    }

    fn list_of(&self, incarnation: u64) -> Option<&(Vec<Loss>, Census)> {
        let mut own = self.plans.iter().filter(|it| it.incarnation == incarnation);
        own.find_map(|it| it.list.as_ref())
    }

    /// The members of a cluster that any source names, unless their disks were read, or the items for
    /// their seats have their numbers.
    fn unread_members(&self, cluster: &NamedCluster, names: &Names) -> Vec<(u64, MemberId)> {
        let incarnation = cluster.incarnation;
        let roster = names.roster(incarnation);
        let recorded = names.members.iter().filter(|it| it.0 == incarnation);
        let mut members = BTreeSet::from_iter(recorded.map(|it| it.1));
        members.extend(roster.iter().flat_map(|it| it.members()).map(|it| it.1));
        members.retain(|&member| {
            let is_founder = member.0 < cluster.replicas
                && roster.is_none_or(|it| it.place_of(member) == Some(member));
            let is_read = (self.disks.iter())
                .any(|it| it.member == Some(member) && it.incarnations.contains(&incarnation));
            !(is_founder || is_read || roster.is_some_and(|it| it.is_removed(member)))
        });
        members.into_iter().map(|it| (incarnation, it)).collect()
    }

    fn cluster(
        &self,
        incarnation: u64,
        identities: &[Option<Identity>],
        roster: Option<Roster>,
    ) -> NamedCluster {
        let disks = (self.disks.iter()).filter(|it| it.incarnations.contains(&incarnation));
        let plans = self.plans.iter().filter(|it| it.incarnation == incarnation);
        let sizes = plans.map(|it| it.replicas);
        let size = sizes.chain(disks.clone().map(|it| it.replicas)).max();
        let founders = identities.iter().flatten().filter(|_| incarnation == 0);
        let size = size.or(founders.map(|it| it.replicas).max());
        // A retired member's superblock may not know that it has lost its seat.
        let seated = disks.filter_map(|disk| {
            (disk.seat).filter(|&seat| roster.is_none_or(|it| it.holder(seat) == disk.member))
        });
        NamedCluster {
            incarnation,
            replicas: size.unwrap_or(self.replicas),
            read: seated.collect(),
        }
    }
}
