//! Remembers what each note's files should hold, so that the scrubber can check and mend them. No
//! peer has a copy of a note.

use std::io;
use std::sync::{Arc, Mutex, MutexGuard};

use borsh::BorshDeserialize;
use mendlog_datadir::note::{self, Notes, Owner};
use mendlog_store::{Disk, FileName, NoteKind};

use crate::ScrubReport;

/// Every note that both of its files are known to have held. Clones share their state.
#[derive(Clone)]
pub struct StoredNotes(Arc<[Slot]>);

/// One kind of note. Its lock is held for all I/O on its files, so a check never sees half a write.
struct Slot {
    kind: NoteKind,
    stored: Mutex<Option<Stored>>,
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
    /// Starts from the notes on the disk. One whose copies differ is left to its owner to write again.
    pub fn new(found: &Notes, owner: Owner) -> Self {
        let slot = |kind| {
            let (found, contents) = note::read(found, owner, kind);
            let contents = contents.filter(|_| !found.needs_writing);
            let stored = contents.map(|Undecoded(contents)| Stored {
                owner,
                sequence: found.sequence,
                contents,
            });
            Slot {
                kind,
                stored: stored.into(),
            }
        };
        Self(NoteKind::ALL.map(slot).into())
    }

    /// Writes both copies of a note.
    pub(crate) fn write(&self, disk: &dyn Disk, kind: NoteKind, new: Stored) -> io::Result<()> {
        let slot = self.0.iter().find(|it| it.kind == kind);
        let mut stored = slot.expect("each kind has a slot").lock();
        *stored = None;
        note::write(disk, new.owner, kind, new.sequence, &new.contents)?;
        *stored = Some(new);
        Ok(())
    }

    /// Reads every copy, and writes again those that differ. This blocks, so call it in a job.
    pub fn scrub(&self, disk: &dyn Disk) -> ScrubReport {
        let mut report = ScrubReport::default();
        for slot in self.0.iter() {
            let Some(stored) = &*slot.lock() else {
                continue;
            };
            let blocks = note::encode(stored.owner, slot.kind, stored.sequence, &stored.contents);
            let expected = blocks.concat();
            for file in [0, 1].map(|copy| FileName::Note(slot.kind, copy)) {
                let is_intact = || {
                    disk.read(file, 0, blocks.len())
                        .is_ok_and(|it| it == expected)
                };
                // A read can also return wrong bytes without failing, so read any bad copy twice.
                if (0..2).any(|_| is_intact()) {
                    continue;
                }
                let written = disk.write(file, 0, &blocks).and_then(|()| disk.flush(file));
                report.damaged += 1;
                report.repaired += u64::from(written.is_ok());
            }
        }
        report
    }
}

impl Slot {
    fn lock(&self) -> MutexGuard<'_, Option<Stored>> {
        self.stored.lock().expect("no job on a note has panicked")
    }
}
