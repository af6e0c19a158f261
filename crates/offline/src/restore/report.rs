//! What a [`Plan`](super::Plan) tells the operator. The command line turns it into text.

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_base::{Hash, Head, Level, Position, ReplicaId, ReplicaSet, View};
use mendlog_checker::{Census, Loss, LossKind, Token, Unknown};
use mendlog_vsr::Quorums;

use super::metadata::{Metadata, SuperblockStatus};

/// What a plan gives up, and how sure that list is. The checker reads the first two fields from the
/// archive, so they must stay first.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Report {
    /// The hash of this report and of the kept log, with which the operator confirms them.
    pub token: Token,
    /// All that the sources hold or may hold, and the kept log lacks. It names each unread source.
    pub losses: Vec<Loss>,
    /// What else a person must read first.
    pub cautions: Vec<Caution>,
    /// The disks that were read.
    pub disks: Vec<SurveyedDisk>,
    /// The clusters and stores that the sources name, and what no source can show.
    pub census: Census,
    /// The furthest point of the chosen log that some source knows to be committed.
    pub committed: Head,
    /// The disks whose superblocks show that their replicas acknowledged nothing beyond the chosen
    /// log. If members are known by their machines, only sealed disks are. Otherwise no saved survey is.
    pub witnesses: ReplicaSet,
    /// Whether the new ledger takes no payments until the operator opens it.
    pub leaves_closed: bool,
    /// What a recovery in place does to each of its disks. It is empty for a restore.
    pub(super) steps: Vec<Step>,
    /// The blocks at the end of the kept log that were put together from damaged copies.
    pub(super) rebuilt: Vec<Vec<u8>>,
}

/// What one disk holds.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SurveyedDisk {
    /// The name by which the list of losses knows it.
    pub name: String,
    /// How much its superblock shows about what the replica acknowledged.
    pub superblock: SuperblockStatus,
    /// The latest view whose log the replica installed.
    pub log_view: View,
    /// The furthest head that it knows to be committed.
    pub committed: Head,
    /// The furthest head in its superblock or its intact blocks.
    pub last: Head,
    /// Whether it is one of [`Report::witnesses`].
    pub is_witness: bool,
}

/// Something that a person must know of a plan, and that no block shows.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum Caution {
    /// The log went on to this position, beyond a block that has no intact copy.
    #[error(
        "the log went on to position {0}, but it has a hole; nothing after that can be kept, and no hash shows that what is kept belongs to the same log. A hole among the archive's last few objects need not be damage: a busy cluster uploads several at once, and may have stopped before one had arrived"
    )]
    Hole(Position),
    /// This many log blocks before the checkpoint have no intact copy.
    #[error(
        "{0} blocks of history have no intact copy; the balances are right, but those entries are lost"
    )]
    LostHistory(u64),
    /// The log ends, at this position, before the time that was asked for.
    #[error(
        "no entry after --to-time was found, so entries after position {0} may be lost although they are earlier than that"
    )]
    TimeNotReached(Position),
    /// A replica once found two logs under this incarnation.
    #[error(
        "a copy of the cluster has written to the archive as incarnation {0}, so check in a rehearsal that this plan keeps the real log"
    )]
    RecordedFork(u64),
    /// An operator who ran the same command on six machines would make six successive restores.
    #[error(
        "incarnation {0} is itself a restore, and has logged nothing since; to go on with that one and not replace it, run this command with --confirm {0}"
    )]
    UnusedRestore(u64),
    /// These disks are known only from files.
    #[error(
        "replicas {0:?} are known only from saved surveys; whatever they have logged since those were saved is given up"
    )]
    SavedSurveys(ReplicaSet),
    /// Only these disks have the end of the log, and they lack the note that would show a copy's.
    #[error(
        "only replicas {0:?} have the last entries, and their `environment` files are missing, so they may be from a copy of the cluster"
    )]
    UnknownEnvironment(ReplicaSet),
    /// The sources lack a watermark at this position.
    #[error(
        "a replica's machine saw position {0} committed, and its disk is old or a copy's; whatever the kept log lacks up to there was acknowledged, and is given up"
    )]
    Watermark(Position),
    /// The entry at this position is given up, and is a restriction with this description.
    #[error(
        "this plan undoes {1}, at position {0}; if that should stand, do it again before `mendlog open`"
    )]
    Undone(Position, String),
    /// An earlier plan gave up restrictions from the first of these positions to the second, and
    /// nobody has confirmed that by opening the ledger.
    #[error(
        "an earlier plan, whose ledger was never opened, undoes denials, freezes or the like at positions {0} to {1}; if those should stand, do them again before `mendlog open`"
    )]
    UndoneEarlier(Position, Position),
    /// These founders had been replaced, and a restore gives them their seats again.
    #[error(
        "members {0:?} had been replaced, and are founders again in the new cluster; issue them new certificates before you start it, since the old ones may be denied, and no quorum could then form"
    )]
    ReplacedFounders(ReplicaSet),
    /// The kept log ends at this level, and the plan raises it to the newest.
    #[error(
        "this plan raises the ledger from level {0} to level {newest}, which no earlier release can run; take the steps in CHANGELOG.md for each level in between before `mendlog open`",
        newest = Level::NEWEST
    )]
    Migration(Level),
    /// The entries after this position were not replayed, since the plan has no room for more refusals.
    #[error(
        "this plan has no room for the refusals after position {0}, so their IDs are free again, and each stays refused only if its sender cancels it"
    )]
    TooManyRefusals(Position),
    /// The entries after this position could not be replayed, since a block has no intact copy.
    #[error(
        "the entries after position {0} cannot be replayed, since a block has no intact copy, so the IDs of their refusals are free again, and each stays refused only if its sender cancels it"
    )]
    UnreadRefusals(Position),
    /// Restrictions from the first of these positions to the second are given up, and are too many to name.
    #[error(
        "this plan undoes more freezes, limits or the like than it can list, at positions {0} to {1}; find them in your records or in the log of a rehearsal, and do again any that should stand before `mendlog open`"
    )]
    UndoneMore(Position, Position),
    /// The kept log ends inside a load.
    #[error(
        "the kept log ends in the middle of a load, which cannot be continued; no bank would send the rest of that history again, so keep more of the log, or load a new cluster"
    )]
    InterruptedLoad,
}

/// What a plan does to one disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Step {
    pub replica: ReplicaId,
    /// A hash of all that the survey found.
    pub fingerprint: Hash,
    /// The sequence number of the superblock that the plan replaces.
    pub sequence: u64,
    /// What that superblock said before any plan that has led to no view.
    pub metadata: Metadata,
    /// Whether the disk gets the whole of the kept log.
    pub is_holder: bool,
}

impl Report {
    /// How many witnesses may be old copies of their disks, with every acknowledged entry still in the
    /// chosen log. It is `None` if the witnesses are too few to include one of every majority.
    pub fn old_disks_tolerated(&self) -> Option<usize> {
        self.witnesses.len().checked_sub(self.quorums().witnesses())
    }

    /// The losses in the sources that were read.
    pub fn given_up(&self) -> impl Iterator<Item = &Loss> {
        self.losses.iter().filter(|it| it.kind != LossKind::Gone)
    }

    /// Whether only a person may confirm the plan. A script may if the replicas themselves could have
    /// started from these sources: nothing is given up, a majority of the only cluster are witnesses,
    /// every store was read, and nothing is unknown that a cold start would know.
    pub fn may_lose_entries(&self) -> bool {
        let has_majority = self.witnesses.len() >= self.quorums().cold_start();
        let is_ever_known = |it: &Unknown| {
            !matches!(
                it,
                Unknown::Copies
                    | Unknown::StoreCopies
                    | Unknown::OtherCluster
                    | Unknown::Replaced(_)
            )
        };
        let keeps_all = self.given_up().next().is_none()
            && self.census.clusters.len() == 1
            && self.census.unread_stores.is_empty()
            && !self.census.unknowns.iter().any(is_ever_known);
        let loses_nothing =
            |it: &Caution| matches!(it, Caution::ReplacedFounders(_) | Caution::Migration(_));
        !(has_majority && keeps_all && self.cautions.iter().all(loses_nothing))
    }

    /// The quorums of the cluster whose log is kept.
    fn quorums(&self) -> Quorums {
        Quorums::of(self.census.clusters[0].replicas)
    }
}
