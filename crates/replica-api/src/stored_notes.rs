//! Remembers what each note's files should hold, so that the scrubber can check and mend them. No
//! peer has a copy of a note.

use std::io;
use std::sync::{Arc, Mutex, MutexGuard};

use borsh::BorshDeserialize;
use bytes::Bytes;
use mendlog_datadir::note::{self, Notes, Owner};
use mendlog_store::{Disk, FileName, NoteKind};

use crate::ScrubReport;

/// Every note that both of its files are known to have held. Clones share their state.
#[derive(Clone)]
pub struct StoredNotes(Arc<[Slot]>);

/// One kind of note. Its lock is held for all I/O on its files, so a check never sees half a write.
struct Slot {
    kind: NoteKind,
    state: Mutex<State>,
}

struct State {
    /// What both files hold, if that is known.
    stored: Option<Stored>,
    /// The copy to write first. If a crash tears it, the other is still intact.
    spare_copy: u8,
}

/// One version of a note.
pub(crate) struct Stored {
    pub owner: Owner,
    pub sequence: u64,
    pub contents: Vec<u8>,
}

/// The contents of a note of any kind.
struct Undecoded(Vec<u8>);

impl BorshDeserialize for Undecoded {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut bytes = Vec::new();
        reader.read_to_end(&mut bytes)?;
        Ok(Self(bytes))
    }
}

impl StoredNotes {
    /// Starts from the notes on the disk. One whose copies differ is due to be written by its owner.
    pub fn new(found: &Notes, owner: Owner) -> Self {
        let slot = |kind| {
            let (found, contents) = note::read(found, owner, kind);
            let contents = contents.filter(|_| !found.needs_writing);
            let stored = contents.map(|Undecoded(contents)| Stored {
                owner,
                sequence: found.sequence,
                contents,
            });
            let state = State {
                stored,
                spare_copy: found.spare_copy,
            };
            Slot {
                kind,
                state: state.into(),
            }
        };
        Self(NoteKind::ALL.map(slot).into())
    }

    /// Writes both copies of a note.
    pub(crate) fn write(&self, disk: &dyn Disk, kind: NoteKind, new: Stored) -> io::Result<()> {
        let slot = self.0.iter().find(|it| it.kind == kind);
        let mut state = slot.expect("each kind has a slot").lock();
        state.stored = None;
        let blocks = new.encode(kind);
        for _ in 0..2 {
            write_copy(disk, FileName::Note(kind, state.spare_copy), &blocks)?;
            state.spare_copy ^= 1;
        }
        state.stored = Some(new);
        Ok(())
    }

    /// Reads every copy, and writes again those that are bad. This blocks, so call it in a job.
    pub fn scrub(&self, disk: &dyn Disk, owner: Owner) -> ScrubReport {
        let mut report = ScrubReport::default();
        // A note that is made after this has known contents, or a write that is still being retried.
        let files = disk.list().unwrap_or_default();
        for slot in self.0.iter() {
            let state = slot.lock();
            let (blocks, bad) = match &state.stored {
                Some(stored) => compare(disk, slot.kind, stored),
                None => examine(disk, &files, slot.kind, owner),
            };
            for file in bad {
                report.damaged += 1;
                report.repaired += u64::from(write_copy(disk, file, &blocks).is_ok());
            }
        }
        report
    }
}

/// What each copy of a note should hold, and the copies that do not hold it.
type Mend = (Vec<Bytes>, Vec<FileName>);

/// Checks a note whose contents are known.
fn compare(disk: &dyn Disk, kind: NoteKind, stored: &Stored) -> Mend {
    let blocks = stored.encode(kind);
    let expected = blocks.concat();
    let holds_it = |file| {
        disk.read(file, 0, blocks.len())
            .is_ok_and(|it| it == expected)
    };
    let files = [0, 1].map(|copy| FileName::Note(kind, copy));
    // A read can also return wrong bytes without failing, so read any bad copy twice.
    let bad = Vec::from_iter(
        files
            .into_iter()
            .filter(|&it| !(0..2).any(|_| holds_it(it))),
    );
    (blocks, bad)
}

/// Checks a note that was not whole at the start, and has not been written since. If neither copy is
/// intact, both get empty contents, which read as no note: the process has been running without it,
/// and bad sectors would delay each start.
fn examine(disk: &dyn Disk, files: &[FileName], kind: NoteKind, owner: Owner) -> Mend {
    let mut condition = note::examine(disk, files, owner, kind);
    // A file that cannot be opened may be intact.
    if condition
        .bad
        .iter()
        .any(|&it| disk.check_access(it).is_err())
    {
        condition.bad.clear();
    }
    let (sequence, contents) = condition.newest.unwrap_or_default();
    (
        note::encode(owner, kind, sequence, &contents),
        condition.bad,
    )
}

fn write_copy(disk: &dyn Disk, file: FileName, blocks: &[Bytes]) -> io::Result<()> {
    disk.write(file, 0, blocks)?;
    disk.flush(file)
}

impl Stored {
    fn encode(&self, kind: NoteKind) -> Vec<Bytes> {
        note::encode(self.owner, kind, self.sequence, &self.contents)
    }
}

impl Slot {
    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no job on a note has panicked")
    }
}

#[cfg(test)]
mod tests {
    use mendlog_base::ReplicaId;
    use mendlog_store::{LedgerId, MemoryDisk};

    use super::*;

    const OWNER: Owner = (ReplicaId(1), LedgerId(9));
    const KIND: NoteKind = NoteKind::Wait;

    fn start(disk: &MemoryDisk) -> (StoredNotes, Option<u8>) {
        let found = Notes::load(disk, OWNER).unwrap();
        (
            StoredNotes::new(&found, OWNER),
            note::read(&found, OWNER, KIND).1,
        )
    }

    fn with_bad_copies(copies: &[u8]) -> MemoryDisk {
        let disk = MemoryDisk::default();
        let note = Stored {
            owner: OWNER,
            sequence: 1,
            contents: vec![7],
        };
        start(&disk).0.write(&disk, KIND, note).unwrap();
        for &copy in copies {
            disk.edit(FileName::Note(KIND, copy), |bytes| bytes.fill(0));
        }
        disk
    }

    #[test]
    fn the_only_intact_copy_is_not_the_first_to_be_overwritten() {
        for bad in [0, 1] {
            let (notes, _) = start(&with_bad_copies(&[bad]));
            let slot = notes.0.iter().find(|it| it.kind == KIND).unwrap();
            assert_eq!(slot.lock().spare_copy, bad);
        }
    }

    #[test]
    fn a_scrub_mends_what_was_bad_at_the_start_and_makes_no_note_up() {
        for (bad, left) in [(&[0][..], Some(7)), (&[1], Some(7)), (&[0, 1], None)] {
            let disk = with_bad_copies(bad);
            let (notes, _) = start(&disk);
            assert_eq!(notes.scrub(&disk, OWNER).repaired, bad.len() as u64);
            assert_eq!(notes.scrub(&disk, OWNER).damaged, 0);
            assert_eq!(start(&disk).1, left);
        }
    }
}
