//! The bytes of a superblock's contents. They begin with the [`Superblock`] in Borsh, whose required
//! level says which of two layouts the rest has.
//!
//! From level 4, an [`Extension`] follows, and the contents take as many sectors as they need.
//! Below it they are *packed* into one sector, which this build only reads.

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_base::{Head, Level, Machines, Roster, View};
use mendlog_store::superblock::{CONTENTS_SIZE, MAX_CONTENTS_SIZE};
use mendlog_vsr::Vouched;

use super::Superblock;
use crate::note::Move;

/// The fields that follow the [`Superblock`] from level 4. A new field goes at the end, and is read
/// as zeros from a superblock that lacks it.
#[derive(BorshSerialize, BorshDeserialize)]
struct Extension {
    is_end_marked: bool,
    /// The vouched log, and how much of it is committed.
    vouched: Option<(Vouched, Head)>,
    last_move: Option<Move>,
    continued_from: Option<u64>,
    lost_in_archive: Option<u64>,
    roster: Option<Roster>,
    machines: Option<Machines>,
}

impl Superblock {
    /// The contents of this superblock. `is_end_marked` says whether end marks follow the head.
    pub fn encode(&self, is_end_marked: bool) -> Vec<u8> {
        assert!(
            !self.is_packed() || self.state.critical.membership.founding().is_none(),
            "a ledger's superblock would be read as a packed one"
        );
        let state = &self.state;
        let extension = Extension {
            is_end_marked,
            vouched: state.critical.hard_state.vouched.map(|it| (it, it.commit)),
            last_move: state.last_move,
            continued_from: state.continued_from,
            lost_in_archive: state.lost_in_archive,
            roster: state.critical.roster,
            machines: state.critical.machines,
        };
        borsh::to_vec(&(self, extension)).expect("a superblock can be encoded")
    }

    /// The inverse of [`encode`](Self::encode).
    pub(super) fn decode_contents(contents: &[u8]) -> Option<(Self, bool)> {
        let mut padded = contents.to_vec();
        padded.resize(MAX_CONTENTS_SIZE, 0);
        let mut rest = &padded[..];
        let mut superblock = Self::deserialize(&mut rest).ok()?;
        if superblock.is_packed() {
            return Self::decode_packed(&padded);
        }
        let extension = Extension::deserialize(&mut rest).ok()?;
        let state = &mut superblock.state;
        let vouched = extension.vouched;
        state.critical.hard_state.vouched = vouched.map(|(it, commit)| Vouched { commit, ..it });
        state.last_move = extension.last_move;
        state.continued_from = extension.continued_from;
        state.lost_in_archive = extension.lost_in_archive;
        state.critical.roster = extension.roster;
        state.critical.machines = extension.machines;
        Some((superblock, extension.is_end_marked))
    }

    fn is_packed(&self) -> bool {
        self.state.critical.levels.required < Level::V4
    }
}

/// Where in packed contents `lost_in_archive` is kept, as the index plus one.
const LOST_IN_ARCHIVE_AT: usize = CONTENTS_SIZE - 1 - size_of::<u64>();

/// Where `continued_from` is kept, as the length plus one.
const CONTINUED_FROM_AT: usize = LOST_IN_ARCHIVE_AT - size_of::<u64>();

/// Where `last_move` is kept. Zeros mean that there has been none.
const LAST_MOVE_AT: usize = CONTINUED_FROM_AT - 2 * size_of::<u64>();

/// The most bytes that the encoded [`Superblock`] takes, with or without the [`Vouched`] log that
/// may follow it.
const FIELDS_SIZE: usize = 437;

/// The packed layout.
impl Superblock {
    /// The last byte says whether end marks follow the head.
    fn decode_packed(contents: &[u8]) -> Option<(Self, bool)> {
        let mut superblock = Self::decode_fields(contents)?;
        let number_at = |offset: usize| {
            u64::from_le_bytes(*contents.get(offset..)?.first_chunk()?).checked_sub(1)
        };
        superblock.state.continued_from = number_at(CONTINUED_FROM_AT);
        superblock.state.lost_in_archive = number_at(LOST_IN_ARCHIVE_AT);
        let last_move = contents.get(LAST_MOVE_AT..CONTINUED_FROM_AT);
        let last_move = last_move.and_then(|it| Move::try_from_slice(it).ok());
        superblock.state.last_move = last_move.filter(|it| it.sequence != 0);
        Some((superblock, contents.get(CONTENTS_SIZE - 1) == Some(&1)))
    }

    /// Decodes the fields, and then the vouched log and its commit point if there are any. `contents` are
    /// padded with zeros.
    fn decode_fields(contents: &[u8]) -> Option<Self> {
        let mut fields = contents.get(..FIELDS_SIZE).unwrap_or(contents);
        let mut superblock = Self::deserialize(&mut fields).ok()?;
        let vouched = Vouched::deserialize(&mut fields).ok();
        let commit = Head::deserialize(&mut fields)
            .ok()
            .filter(|it| it.blocks > 0);
        let commit = commit.unwrap_or(Head::GENESIS);
        let vouched = vouched.map(|it| Vouched { commit, ..it });
        superblock.state.critical.hard_state.vouched = vouched.filter(|it| it.view != View(0));
        Some(superblock)
    }
}

#[cfg(test)]
mod tests {
    use mendlog_base::{Hash, ReplicaId};
    use mendlog_ledger::IdWindow;
    use mendlog_state::Checkpoint;
    use mendlog_store::superblock::{self, Change, DirectoryId, Writer};
    use mendlog_store::{BlockRef, Geometry, MemoryDisk, PruneFloor, Table, TableKind, TableName};
    use mendlog_vsr::HardState;

    use super::super::tests::one_block;
    use super::super::{Critical, Gap, Loss, Membership, State};
    use super::*;
    use crate::{Cluster, RecordedLevels};

    #[test]
    fn from_level_4_every_field_is_kept_beside_any_name_and_there_is_room_for_more() {
        for length in 1..=Cluster::MAX_NAME {
            let mut written = with_every_field();
            written.cluster.name = "n".repeat(length);
            let state = &mut written.state;
            state.critical.levels = RecordedLevels::at(Level::V4);
            state.critical.hard_state.view = View(3);
            state.critical.hard_state.vouched = Some(Vouched {
                view: View(3),
                head: one_block(),
                commit: one_block(),
            });
            state.commit = one_block();
            state.last_move = Some(Move { sequence: 4, to: 5 });
            state.continued_from = Some(0);
            state.lost_in_archive = Some(7);

            let disk = MemoryDisk::default();
            let mut writer = Writer::new(DirectoryId(1));
            written.write(&disk, &mut writer, Change::Critical).unwrap();
            let (read, _) = Superblock::decode(&superblock::read(&disk)).unwrap();
            assert_eq!(read, written);
            // That is a hundred bytes for each of six voters and six standbys.
            assert!(MAX_CONTENTS_SIZE - written.encode(true).len() >= 1200);
        }
    }

    /// A superblock in which every optional field but the vouched log is present.
    fn with_every_field() -> Superblock {
        let name = TableName {
            kind: TableKind::Manifest,
            first: 0,
            end: 1,
        };
        let checkpoint = Checkpoint {
            head: one_block(),
            manifest: Table {
                name,
                leaves: 1,
                root: Hash::ZERO,
            },
        };
        let block = BlockRef {
            address: mendlog_store::Address::Log(0),
            hash: Hash::ZERO,
        };
        let founding = crate::Founding {
            ledger: mendlog_store::LedgerId(1),
            incarnation: 2,
        };
        let critical = Critical {
            roster: None,
            machines: None,
            hard_state: HardState {
                max_acked_blocks: Some(3),
                ..HardState::default()
            },
            checkpoint: Some(checkpoint),
            previous: Some(checkpoint),
            gap: Some(Gap::all_of(checkpoint, PruneFloor::default())),
            loss: Some(Loss { block, more: true }),
            membership: Membership::Member(founding),
            id_window: Some(IdWindow {
                seconds: 10,
                entries: 11,
            }),
            ..Critical::default()
        };
        Superblock {
            cluster: Cluster {
                name: "test".into(),
                replicas: 6,
                geometry: Geometry::default(),
            },
            me: ReplicaId(5),
            state: State {
                critical,
                head: one_block(),
                ..State::default()
            },
        }
    }
}
