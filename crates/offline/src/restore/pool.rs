//! Opens every source of a plan, and collects the ends of the committed logs that they hold.

use std::collections::BTreeSet;

use mendlog_archive::{Archive, Identity, MetadataError, Register};
use mendlog_base::{Head, ReplicaId, ReplicaSet};
use mendlog_checker::{EarlierPlan, Facts, SourceDisk, UsedDisk};
use mendlog_datadir::superblock::checkpoints_on_disk;
use mendlog_datadir::{Cluster, Founding};
use mendlog_state::Checkpoint;
use mendlog_store::{Address, BlockRef, FileName, LedgerId, LogBlock, RepairOverlay, Store};
use mendlog_vsr::Quorums;

use super::contents::Contents;
use super::source::{ATTEMPTS, Source, Sources};
use super::{Assignment, Plan, RestoreError, Survey, SurveyError, register};

/// All the sources of one ledger.
pub(super) struct Pool {
    /// The sources as given, without the stores that are empty.
    pub sources: Sources,
    pub source: Source,
    pub ledger: LedgerId,
    /// The old cluster.
    pub cluster: Cluster,
    /// The disks that hold anything of the ledger.
    pub disks: Vec<PooledDisk>,
    /// Every incarnation of which a source has a trace, newest first.
    pub foundings: Vec<Founding>,
    /// The plans that the stores hold, newest first.
    pub plans: Vec<Plan>,
    /// What the anchors have answered. Without a store, none is asked.
    pub register: Register,
    /// See [`mendlog_checker::Sources::compares_old_history`].
    pub compares_old_history: bool,
}

/// One disk of a [`Pool`].
pub(super) struct PooledDisk {
    pub survey: Survey,
    /// See [`Survey::watermark`].
    pub watermark: Option<mendlog_datadir::Shortfall>,
    /// What the report calls it.
    pub name: String,
    /// Its seat, unless it has none, or neither its superblock nor the operator has said whose it is.
    pub replica: Option<ReplicaId>,
}

impl PooledDisk {
    /// Its machine's watermark, if that is of a later incarnation, whose log the disk never had.
    pub fn later_watermark(&self) -> Option<mendlog_datadir::Shortfall> {
        let own = self.survey.evidence.metadata.founding();
        self.watermark.filter(|it| Some(it.founding) != own)
    }
}

/// A source's word that the log which ends at `head` is committed.
#[derive(Clone, Debug)]
pub(super) struct Claim {
    pub head: Head,
    /// How many recoveries and restores came before the log's last block.
    pub generation: u64,
    /// The incarnation that the source belongs to.
    pub incarnation: u64,
    pub source: String,
    pub is_archived: bool,
}

impl Claim {
    /// A later incarnation's log comes before a longer one, since a restore may have cut it short.
    pub fn rank(&self) -> (u64, u64, u64) {
        (self.generation, self.head.blocks, self.incarnation)
    }
}

impl Pool {
    /// Surveys the disks and lists the stores. Fails unless they are all of one ledger.
    pub fn open(given: &Sources) -> Result<Self, RestoreError> {
        let sources = given.without_unused_stores()?;
        let has_stores = !sources.buckets.is_empty();
        if !has_stores && sources.disks.is_empty() && sources.surveys.is_empty() {
            return Err(RestoreError::EmptyArchive);
        }
        let contents = has_stores
            .then(|| Contents::read(&sources.buckets))
            .transpose()?;
        let mut foundings = Vec::new();
        let mut plans = Vec::new();
        let mut archived_cluster = None;
        if let Some(contents) = &contents {
            let Identity {
                cluster: name,
                replicas,
                geometry,
                ..
            } = contents.identity.clone();
            foundings.extend(contents.foundings());
            for &founding in &foundings {
                plans.extend(Plan::read(&sources, founding, geometry)?);
            }
            // The identity describes the first cluster, and any restore may have changed that.
            let first = Cluster {
                name,
                replicas,
                geometry,
            };
            archived_cluster = Some(plans.first().map_or(first, |it| it.cluster.clone()));
        }

        let mut disks = survey_all(&sources, archived_cluster.as_ref())?;
        let cluster = disks.first().map(|it| it.survey.cluster().clone());
        let cluster = cluster.or(archived_cluster).ok_or(RestoreError::NoLedger)?;
        let with_entries = disks
            .iter()
            .map(|it| &it.survey.evidence)
            .filter(|it| it.has_entries());
        let archived = contents.iter().map(|it| it.identity.ledger);
        let mut ledgers = archived.chain(with_entries.map(|it| it.current.ledger));
        let ledger = ledgers.next().ok_or(RestoreError::NoLedger)?;
        if ledgers.any(|it| it != ledger) {
            return Err(RestoreError::MixedLedgers);
        }
        if contents.is_some_and(|it| it.identity.geometry != cluster.geometry) {
            return Err(RestoreError::MixedGeometries);
        }
        disks.retain(|it| [ledger, LedgerId::NONE].contains(&it.survey.evidence.metadata.ledger));
        let used = disks.iter().filter(|it| it.survey.evidence.is_used());
        expect_distinct(used.filter_map(|it| it.replica))?;
        expect_distinct(sources.surveys.iter().map(Survey::replica))?;
        for nth in 0..disks.len() {
            let seat =
                super::seating::seat_among(disks.iter().map(|it| &it.survey), &disks[nth].survey);
            disks[nth].replica = disks[nth].replica.and(seat);
        }

        let incarnations: Vec<u64> = foundings.iter().map(|it| it.incarnation).collect();
        foundings.extend(disks.iter().filter_map(|it| it.survey.founding()));
        foundings.sort_by_key(|it| std::cmp::Reverse(it.incarnation));
        foundings.dedup();
        Ok(Self {
            register: match has_stores {
                true => register::read(given, ledger)?,
                false => Register::new(ledger, Vec::new()),
            },
            source: Source::new(&sources, ledger, cluster.geometry, &incarnations)?,
            sources,
            ledger,
            cluster,
            disks,
            foundings,
            plans,
            compares_old_history: false,
        })
    }

    /// The same sources, for the checker to read by itself.
    pub fn for_checker(&self) -> mendlog_checker::Sources {
        let disk = |it: &PooledDisk| {
            let metadata = &it.survey.evidence.metadata;
            let heads = [
                metadata.state.head,
                metadata.commit(),
                metadata.vouched_commit,
            ];
            SourceDisk {
                name: it.name.clone(),
                disk: it.survey.disk.clone(),
                heads: heads
                    .into_iter()
                    .chain(it.watermark.map(|it| it.head))
                    .collect(),
            }
        };
        mendlog_checker::Sources {
            ledger: self.ledger,
            geometry: self.cluster.geometry,
            disks: self.disks.iter().map(disk).collect(),
            stores: self.sources.buckets.clone(),
            gone: Vec::new(),
            compares_old_history: self.compares_old_history,
        }
    }

    /// The replicas of the disks that pass `test`.
    pub fn replicas(&self, test: impl Fn(&Survey) -> bool) -> ReplicaSet {
        let passing = self.disks.iter().filter(|it| test(&it.survey));
        passing.filter_map(|it| it.replica).collect()
    }

    /// Those of these disks that may be witnesses, if their superblocks allow it.
    ///
    /// A member that is one machine may have left a directory for another, and gone on there. So only a
    /// seal shows that a disk is its member's last, and a bare majority of those leaves no room for an old one.
    pub fn able_witnesses(&self, disks: ReplicaSet) -> ReplicaSet {
        if !self.has_bound_disk() {
            return disks.minus(self.replicas(Survey::is_saved));
        }
        let sealed = disks.minus(self.replicas(|it| !it.evidence.is_sealed));
        match sealed.len() >= Quorums::of(self.cluster.replicas).cold_start() {
            true => sealed,
            false => ReplicaSet::NONE,
        }
    }

    /// Whether some disk shows that the ledger's members are known by their machines.
    pub fn has_bound_disk(&self) -> bool {
        self.disks.iter().any(|it| it.survey.evidence.is_bound)
    }

    /// The most blocks that any disk knows to be committed.
    pub fn furthest_commit(&self) -> u64 {
        let commits = self
            .disks
            .iter()
            .map(|it| it.survey.evidence.metadata.commit().blocks);
        commits.max().unwrap_or(0)
    }

    /// An incarnation of this ledger.
    pub fn founding(&self, incarnation: u64) -> Founding {
        Founding {
            ledger: self.ledger,
            incarnation,
        }
    }

    /// A generation above any that has left a trace. Otherwise a disk of an earlier plan could be
    /// taken for a member of the new cluster.
    pub fn next_generation(&self) -> Result<u64, RestoreError> {
        let mut named = self.foundings.clone();
        named.extend(register::incarnations(&self.register).map(|it| self.founding(it)));
        for disk in &self.disks {
            for file in disk.survey.disk.list()? {
                if let FileName::Superseded(by) = file {
                    named.push(self.founding(by));
                }
            }
        }
        let on_disks = self
            .disks
            .iter()
            .map(|it| it.survey.evidence.latest_generation());
        let named = named.iter().map(|it| it.generation());
        Ok(on_disks.chain(named).max().unwrap_or(0) + 1)
    }

    /// The plans in the stores and on the disks, apart from rehearsals.
    pub fn all_plans(&self) -> Result<Vec<Plan>, RestoreError> {
        let mut plans = self.plans.clone();
        for disk in &self.disks {
            plans.extend(Plan::on_disk(&*disk.survey.disk)?);
            plans.extend(Plan::closing(&*disk.survey.disk)?);
        }
        plans.retain(|it| !it.is_rehearsal);
        Ok(plans)
    }

    /// What the superblocks and the earlier plans say, for the checker's census.
    pub fn facts(
        &self,
        given: &Sources,
        incarnation: u64,
        uncut: Head,
    ) -> Result<Facts, RestoreError> {
        let mut disks = Vec::new();
        for PooledDisk {
            survey,
            replica,
            name,
            ..
        } in &self.disks
        {
            if survey.evidence.is_used() {
                disks.push(UsedDisk {
                    name: name.clone(),
                    member: (replica.is_some() || survey.evidence.metadata.has_superblock)
                        .then(|| survey.replica()),
                    seat: *replica,
                    replicas: survey.cluster().replicas,
                    incarnations: survey.incarnations()?,
                });
            }
        }
        let earlier = |plan: Plan| EarlierPlan {
            incarnation: plan.founding.incarnation,
            replicas: plan.cluster.replicas,
            head: plan.head(),
            list: plan.report.map(|it| (it.losses, it.census)),
        };
        let stores = given.buckets.iter().map(|it| it.name().to_owned());
        let unread = register::unread_stores(&self.register);
        Ok(Facts {
            incarnation,
            uncut,
            replicas: self.cluster.replicas,
            disks,
            rosters: self
                .disks
                .iter()
                .filter_map(|it| it.survey.evidence.metadata.roster)
                .collect(),
            plans: self.all_plans()?.into_iter().map(earlier).collect(),
            anchored: register::incarnations(&self.register).collect(),
            stores: stores.chain(given.gone.clone()).chain(unread).collect(),
        })
    }

    /// The checkpoints whose manifests are on the disks, each with its disk's incarnation, if known.
    pub fn checkpoints_on_disks(&self) -> Result<Vec<(Option<u64>, Checkpoint)>, RestoreError> {
        let mut found = Vec::new();
        let geometry = self.cluster.geometry;
        for PooledDisk { survey, .. } in &self.disks {
            let owner = survey.evidence.metadata.founding().map(|it| it.incarnation);
            let disk = RepairOverlay::over(survey.disk.clone(), self.ledger, geometry)?;
            let store = Store::new(disk, self.ledger, geometry, 0);
            let files = store.disk().list()?;
            found.extend(checkpoints_on_disk(&store, &files).map(|it| (owner, it)));
        }
        Ok(found)
    }

    /// The base checkpoints that each incarnation has in the stores, the newest incarnation's first.
    pub fn archived_checkpoints(&self) -> Result<Vec<(u64, Checkpoint)>, RestoreError> {
        let mut found = Vec::new();
        for &Founding { incarnation, .. } in &self.foundings {
            let own = self.stores_alone(&[incarnation])?.epochs()?.readable;
            found.extend(own.iter().map(|it| (incarnation, it.base)));
        }
        Ok(found)
    }

    /// A source that reads no disk.
    pub fn stores_alone(&self, incarnations: &[u64]) -> Result<Source, RestoreError> {
        let sources = Sources {
            buckets: self.sources.buckets.clone(),
            ..Sources::default()
        };
        Source::new(&sources, self.ledger, self.cluster.geometry, incarnations)
    }

    /// Each store's handle on each incarnation whose log may be kept, which a rehearsal's never is.
    pub fn archives(&self) -> impl Iterator<Item = (Founding, Archive)> {
        let real = self.foundings.iter().filter(|it| !it.is_rehearsal());
        real.flat_map(move |&it| {
            let buckets = self.sources.buckets.iter().cloned();
            buckets.map(move |bucket| {
                (
                    it,
                    Archive::new(bucket, it.ledger, it.incarnation, self.cluster.geometry),
                )
            })
        })
    }

    /// Whether some store has the last block of a log.
    pub fn has_in_a_store(&self, head: Head) -> Result<bool, RestoreError> {
        let Some(address) = head.blocks.checked_sub(1).map(Address::Log) else {
            return Ok(false);
        };
        let hash = head.hash;
        Ok(self
            .source
            .read_archived(BlockRef { address, hash })?
            .is_some())
    }

    /// The end of each committed log that a disk or a store holds.
    pub fn claims(&self) -> Result<Vec<Claim>, RestoreError> {
        let mut claims = Vec::new();
        let mut add = |head: Head, of: Founding, source: String, is_archived| {
            let last = self.source.last_block(head.blocks, head.hash)?;
            let generation = last.map_or(of.generation(), |it| {
                Founding::generation_of(it.stamp().view)
            });
            if head.blocks > 0 {
                claims.push(Claim {
                    head,
                    generation,
                    incarnation: of.incarnation,
                    source,
                    is_archived,
                });
            }
            Ok::<_, RestoreError>(())
        };
        for disk in &self.disks {
            let metadata = &disk.survey.evidence.metadata;
            let founding = metadata.founding().unwrap_or(self.founding(0));
            for head in [metadata.commit(), metadata.vouched_commit] {
                add(head, founding, disk.name.clone(), false)?;
            }
        }
        for (founding, archive) in self.archives() {
            let name = format!(
                "{}, incarnation {}",
                archive.bucket().name(),
                founding.incarnation
            );
            for head in self.ends_of(&archive)? {
                add(head, founding, name.clone(), true)?;
            }
        }
        // If a restore's own blocks are lost, its plan still shows which log it kept.
        for plan in self.plans.iter().filter(|it| !it.is_in_place()) {
            if plan.is_published(&self.sources)? {
                let name = format!("the plan of incarnation {}", plan.founding.incarnation);
                add(plan.head(), plan.founding, name, false)?;
            }
        }
        Ok(claims)
    }

    /// The head in an incarnation's newest intact epoch marker, and that of its last intact block.
    fn ends_of(&self, archive: &Archive) -> Result<Vec<Head>, RestoreError> {
        let mut marked = Head::GENESIS;
        for listed in archive.epoch_markers(0)?.iter().rev() {
            if let Some(marker) = MetadataError::allow_lost(archive.read_epoch_marker(listed))? {
                marked = marker.head;
                break;
            }
        }
        let mut objects = Vec::new();
        for _ in 0..ATTEMPTS {
            let ends = objects
                .iter()
                .map(|it: &mendlog_archive::Object| it.blocks.end);
            let listed = archive
                .list_log(ends.fold(marked.blocks, u64::max))?
                .into_iter();
            objects.extend(
                listed
                    .filter(|it| it.shared_blocks.is_none())
                    .map(|it| it.object),
            );
        }
        objects.sort_by_key(|it| it.blocks.end);
        // Anyone can make up a key, so only a block that has been read counts.
        for object in objects.iter().rev() {
            let address = Address::Log(object.blocks.end - 1);
            let mut last = self.source.read_archived(BlockRef {
                address,
                hash: object.root,
            })?;
            if last.is_none() {
                last = archive.blocks_within(object, object.blocks.clone())?.pop();
            }
            if let Some(block) = last.and_then(LogBlock::parse) {
                return Ok(vec![marked, block.head()]);
            }
        }
        Ok(vec![marked])
    }
}

/// The surveys that were given, and one of each salvaged disk. A salvaged disk with no superblock is
/// taken to be of the others' cluster, or else of `archived`.
fn survey_all(
    sources: &Sources,
    archived: Option<&Cluster>,
) -> Result<Vec<PooledDisk>, RestoreError> {
    let numbered = |survey: Survey| PooledDisk {
        name: disk_name(survey.replica(), survey.cluster()),
        replica: Some(survey.replica()),
        watermark: None,
        survey,
    };
    let salvage = |nth: usize, assignment| match Survey::take_for_salvage(
        sources.disks[nth].clone(),
        assignment,
    ) {
        Ok(survey) if survey.is_rehearsal() => {
            Err(RestoreError::Salvage(nth, SurveyError::Rehearsal))
        }
        taken => taken.map_err(|error| RestoreError::Salvage(nth, error)),
    };
    if sources.surveys.iter().any(Survey::is_rehearsal) {
        return Err(SurveyError::Rehearsal.into());
    }
    let mut disks: Vec<_> = sources.surveys.iter().cloned().map(numbered).collect();
    let mut unassigned = Vec::new();
    for nth in 0..sources.disks.len() {
        match salvage(nth, None) {
            Err(RestoreError::Salvage(_, SurveyError::Unassigned)) => unassigned.push(nth),
            survey => disks.push(numbered(survey?)),
        }
    }
    disks.sort_by_key(|it| it.replica);
    let first = disks.first().map(|it| it.survey.clone());
    if let Some(first) = &first
        && let Some(other) = disks
            .iter()
            .find(|it| it.survey.cluster() != first.cluster())
    {
        return Err(RestoreError::OtherCluster(
            first.replica(),
            other.survey.replica(),
        ));
    }
    let cluster = first.as_ref().map(Survey::cluster).or(archived);
    let assignment = cluster.map(|it| Assignment {
        cluster: it.clone(),
        replica: ReplicaId(0),
        label: 0,
    });
    for nth in unassigned {
        disks.push(PooledDisk {
            survey: salvage(nth, assignment.as_ref())?,
            name: format!("salvaged disk {}", nth + 1),
            replica: None,
            watermark: None,
        });
    }
    for disk in &mut disks {
        disk.watermark = disk.survey.watermark()?;
    }
    Ok(disks)
}

/// What a report calls a member's disk.
pub(super) fn disk_name(member: ReplicaId, cluster: &Cluster) -> String {
    match member.0 < cluster.replicas {
        true => format!("replica {member}"),
        false => format!("member {member}"),
    }
}

fn expect_distinct(mut replicas: impl Iterator<Item = ReplicaId>) -> Result<(), RestoreError> {
    let mut seen = BTreeSet::new();
    let repeated = replicas.find(|&it| !seen.insert(it));
    repeated.map_or(Ok(()), |it| Err(RestoreError::Duplicate(it)))
}
