//! *Notes*: small files in which a replica keeps what helps to tell its own cluster's disks from a
//! copy's (rule 17), and what it would otherwise forget when the whole cluster restarts.
//!
//! A note that is missing or damaged is no evidence of anything, and one that cannot be written holds
//! nothing up. One that cannot be read is not taken for missing: see [`Notes::load`].
//! Each note has two copies, which are written one after the other, so a power cut leaves one.
//! [`examine`] tells the scrubber and `verify` what condition they are in.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use mendlog_base::{Hash, Level, ReplicaId, View};
use mendlog_store::{BLOCK_SIZE, Disk, FileName, LedgerId, NoteKind};
use mendlog_vsr::Lineage;

/// The most bytes in a note. It bounds the read that a damaged length could ask for.
const MAX_SIZE: usize = 8 << 20;

/// The contents of the `environment` note: where each replica last followed a view, by its number.
pub type KnownEnvironments = [Option<u64>; ReplicaId::LIMIT as usize];

/// A change of environment, as the superblock records it. It shows up an older `environment` note,
/// which would make the disk look like one from a copy at the cluster's former addresses.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Move {
    /// The sequence number of the first note with the new environment.
    pub sequence: u64,
    /// The digest of that environment.
    pub to: u64,
}

/// The contents of the `lineage` note.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct LineageNote {
    /// The incarnation that the names belong to. A recovery or a restore begins with none.
    pub incarnation: u64,
    /// The last view that the replica had followed when it wrote the note.
    pub view: View,
    /// The cold starts that the disk's log may have been through.
    pub lineage: Lineage,
}

/// Whose note it is: the member and its ledger.
pub type Owner = (ReplicaId, LedgerId);

/// What precedes the contents in each copy.
#[derive(BorshSerialize, BorshDeserialize)]
struct Header {
    /// Covers the contents, the sequence number, the kind of note and its owner, so that a
    /// misdirected write is not taken for the note.
    checksum: Hash,
    sequence: u64,
    length: u32,
}

/// The condition in which a note's files were found.
#[derive(Clone, Copy, Debug, Default)]
pub struct Found {
    /// The sequence number of the newest intact copy, or 0 if there is none.
    pub sequence: u64,
    /// Whether the note is due to be written again.
    pub needs_writing: bool,
    /// The copy to write first, which is not the only one with the newest contents.
    pub spare_copy: u8,
}

/// The sequence number and the contents of one copy of a note.
pub type NoteCopy = (u64, Vec<u8>);

/// The intact copies of a disk's notes, read once and for all.
#[derive(Default)]
pub struct Notes {
    owner: Option<Owner>,
    copies: Vec<(NoteKind, [Option<NoteCopy>; 2])>,
    /// The error from a sector that cannot be read, and may hold the only intact copy of a note.
    pub bad_sector: Option<String>,
    /// Whether such a sector may hide a wait for a log.
    pub may_hide_wait: bool,
}

impl Notes {
    /// Reads every note. It fails if a note's file cannot be opened. A note that was taken for absent
    /// would be overwritten, and a wait for a log, or the evidence against a copy's disk, lost with it.
    pub fn load(disk: &dyn Disk, owner: Owner) -> io::Result<Self> {
        let files = disk.list()?;
        let mut notes = Self {
            owner: Some(owner),
            ..Self::default()
        };
        for kind in NoteKind::ALL {
            let mut copies = [None, None];
            let mut failure = None;
            for (copy, found) in (0..).zip(&mut copies) {
                let file = FileName::Note(kind, copy);
                if !files.contains(&file) {
                    continue;
                }
                // A read can also return wrong bytes without failing, so read any bad copy twice.
                let mut read = read_copy(disk, owner, kind, copy);
                if !matches!(read, Ok(Some(_))) {
                    disk.check_access(file)?;
                    read = read_copy(disk, owner, kind, copy);
                }
                match read {
                    Ok(intact) => *found = intact,
                    Err(error) => failure = Some(format!("cannot read {file}: {error}")),
                }
            }
            if copies == [None, None] {
                // Without a second copy the first write never finished, and so noted nothing.
                let was_written = files.contains(&FileName::Note(kind, 1));
                notes.may_hide_wait |= kind == NoteKind::Wait && failure.is_some() && was_written;
                notes.bad_sector = notes.bad_sector.or(failure);
            }
            notes.copies.push((kind, copies));
        }
        Ok(notes)
    }
}

/// Decodes the newest intact copy. If the other differs, the note is due to be written again.
pub fn read<T: BorshDeserialize>(
    notes: &Notes,
    owner: Owner,
    kind: NoteKind,
) -> (Found, Option<T>) {
    let mut own = notes.copies.iter().filter(|_| notes.owner == Some(owner));
    let copies = own.find(|it| it.0 == kind).map(|it| it.1.clone());
    let copies = copies.unwrap_or_default();
    let needs_writing = copies[0] != copies[1];
    let spare_copy = u8::from(copies[1] < copies[0]);
    let newest = copies.into_iter().flatten().max();
    let found = Found {
        sequence: newest.as_ref().map_or(0, |it| it.0),
        needs_writing,
        spare_copy,
    };
    (found, newest.and_then(|it| borsh::from_slice(&it.1).ok()))
}

/// Reads the `environment` note, and corrects it if it is older than the superblock's
/// `last_move`. A missing note stays missing, since an operator may have deleted it.
/// `place` is the replica that the owner acts as.
pub fn read_environments(
    notes: &Notes,
    owner: Owner,
    place: ReplicaId,
    last_move: Option<Move>,
) -> (Found, KnownEnvironments) {
    let (mut found, mut known) = read::<KnownEnvironments>(notes, owner, NoteKind::Environment);
    if let Some(last_move) = last_move.filter(|it| it.sequence > found.sequence) {
        found.sequence = last_move.sequence;
        if let Some(known) = &mut known {
            known[place.index()] = Some(last_move.to);
            found.needs_writing = true;
        }
    }
    (found, known.unwrap_or_default())
}

/// Reads the `lineage` note of a disk whose log is that of `log_view`, and whose ledger is at `level`.
/// `incarnation` is `None` if the disk has no superblock.
pub fn read_lineage(
    notes: &Notes,
    owner: Owner,
    incarnation: Option<u64>,
    log_view: View,
    level: Level,
) -> (Found, Lineage) {
    let (mut found, note) = read::<LineageNote>(notes, owner, NoteKind::Lineage);
    let Some(mut note) = note.filter(|note| incarnation.is_none_or(|it| it == note.incarnation))
    else {
        found.needs_writing = true;
        return (found, Lineage::unknown_through(log_view));
    };
    // An earlier release installs views, and leaves the note as it is.
    if level < Level::V4 && note.view < log_view {
        note.lineage.doubt_through(log_view);
        found.needs_writing = true;
    }
    (found, note.lineage)
}

/// The condition of a note's files.
#[derive(Debug, Default)]
pub struct Condition {
    /// The sequence number and the contents of the newest intact copy, if there is one.
    pub newest: Option<NoteCopy>,
    /// The copies that have been written, and are not intact.
    pub bad: Vec<FileName>,
}

impl Condition {
    /// Whether both copies are bad. No crash can cause that, while one can tear a single copy.
    pub fn is_lost(&self) -> bool {
        self.bad.len() == 2
    }
}

/// Reads both copies of a note. `files` are those of the disk.
pub fn examine(disk: &dyn Disk, files: &[FileName], owner: Owner, kind: NoteKind) -> Condition {
    let mut condition = Condition::default();
    let exists = |copy| files.contains(&FileName::Note(kind, copy));
    // Copy 0 is made first, so it has been lost if only copy 1 exists.
    for copy in [0, 1].into_iter().filter(|&it| exists(it) || exists(1)) {
        // A read can also return wrong bytes without failing, so read any bad copy twice.
        let read = |owner| (0..2).find_map(|_| read_copy(disk, owner, kind, copy).ok()?);
        let intact = read(owner);
        // A note from before the replica joined its ledger is intact, although it no longer counts.
        if intact.is_none() && read((owner.0, LedgerId::NONE)).is_none() {
            condition.bad.push(FileName::Note(kind, copy));
        }
        condition.newest = condition.newest.max(intact);
    }
    condition
}

fn checksum(owner: Owner, kind: NoteKind, sequence: u64, contents: &[u8]) -> Hash {
    let (me, ledger) = owner;
    let numbers = [ledger.0, sequence].map(u64::to_le_bytes);
    let covered = [&[me.0, kind as u8], numbers.as_flattened(), contents];
    Hash::of(&covered.concat())
}

/// The blocks of one copy of a note.
pub fn encode(owner: Owner, kind: NoteKind, sequence: u64, contents: &[u8]) -> Vec<Bytes> {
    let header = Header {
        checksum: checksum(owner, kind, sequence, contents),
        sequence,
        length: contents.len() as u32,
    };
    let mut bytes = borsh::to_vec(&header).expect("a header can be encoded");
    bytes.extend(contents);
    bytes.resize(bytes.len().next_multiple_of(BLOCK_SIZE), 0);
    bytes
        .chunks(BLOCK_SIZE)
        .map(Bytes::copy_from_slice)
        .collect()
}

/// The sequence number and the contents of one copy, if it is intact.
fn read_copy(
    disk: &dyn Disk,
    owner: Owner,
    kind: NoteKind,
    copy: u8,
) -> io::Result<Option<NoteCopy>> {
    let file = FileName::Note(kind, copy);
    let mut bytes = disk.read(file, 0, 1)?;
    let mut rest = &bytes[..];
    let Ok(header) = Header::deserialize(&mut rest) else {
        return Ok(None);
    };
    let start = bytes.len() - rest.len();
    let end = start + MAX_SIZE.min(header.length as usize);
    if end > BLOCK_SIZE {
        bytes = disk.read(file, 0, end.div_ceil(BLOCK_SIZE))?;
    }
    let is_intact = |it: &&[u8]| checksum(owner, kind, header.sequence, it) == header.checksum;
    let contents = bytes.get(start..end).filter(is_intact);
    Ok(contents.map(|it| (header.sequence, it.to_vec())))
}

#[cfg(test)]
mod tests {
    use mendlog_store::MemoryDisk;

    use super::*;

    #[test]
    fn the_newest_intact_copy_counts_and_only_on_the_replica_that_wrote_it() {
        let kind = NoteKind::Hashes;
        let disk = MemoryDisk::default();
        for (copy, byte) in [(0, 7_u8), (1, 8)] {
            let contents = borsh::to_vec(&vec![byte; 5000]).unwrap();
            let blocks = encode(
                (ReplicaId(1), LedgerId(9)),
                kind,
                u64::from(byte),
                &contents,
            );
            disk.write(FileName::Note(kind, copy), 0, &blocks).unwrap();
        }
        let read = |me| {
            let owner = (ReplicaId(me), LedgerId(9));
            read::<Vec<u8>>(&Notes::load(&disk, owner).unwrap(), owner, kind).1
        };

        assert_eq!(read(1), Some(vec![8_u8; 5000]));
        assert_eq!(read(2), None);
        disk.edit(FileName::Note(kind, 1), |bytes| bytes[4500] ^= 1);
        assert_eq!(read(1), Some(vec![7; 5000]));
        disk.edit(FileName::Note(kind, 0), |bytes| bytes.fill(0xff));
        assert_eq!(read(1), None);
    }
}
