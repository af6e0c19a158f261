//! Reads a machine's watermark file.

use std::fs::File;
use std::io::{self, ErrorKind, Read, Seek, SeekFrom};
use std::path::Path;

use mendlog_replica::Watermark;

/// The slots that can be read, or none if the file is absent. A power cut can leave a bad sector in
/// the slot that was being written, so an error counts only if the other slot is not intact.
pub fn read_watermark_file(path: &Path) -> io::Result<Vec<u8>> {
    match File::open(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        file => read_slots(file?),
    }
}

fn read_slots(mut file: impl Read + Seek) -> io::Result<Vec<u8>> {
    let size = Watermark::SLOT_SIZE as u64;
    let slots = [0, size].map(|start| {
        let mut slot = Vec::new();
        file.seek(SeekFrom::Start(start))?;
        file.by_ref().take(size).read_to_end(&mut slot)?;
        Ok(slot)
    });
    match slots {
        [Ok(first), Ok(second)] => Ok([first, second].concat()),
        [Ok(slot), Err(_)] | [Err(_), Ok(slot)] if Watermark::newest_in(&slot).is_some() => {
            Ok(slot)
        }
        [Err(error), _] | [_, Err(error)] => Err(error),
    }
}

#[cfg(test)]
mod tests {
    use std::io::Cursor;

    use mendlog_base::{Head, Roster};
    use mendlog_replica::Founding;
    use mendlog_store::LedgerId;

    use super::*;

    struct BadSector(Cursor<Vec<u8>>, u64);

    impl Read for BadSector {
        fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
            match self.0.position() / Watermark::SLOT_SIZE as u64 == self.1 {
                true => Err(io::Error::other("a bad sector")),
                false => self.0.read(buffer),
            }
        }
    }

    impl Seek for BadSector {
        fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
            self.0.seek(to)
        }
    }

    #[test]
    fn a_bad_sector_matters_only_if_the_other_slot_is_not_intact() {
        let watermark = Watermark {
            founding: Founding {
                ledger: LedgerId(7),
                incarnation: 0,
            },
            head: Head::GENESIS,
            lost: None,
            roster: Roster::founders(3, 0),
        };
        let file = [0, 1].map(|it| watermark.to_slot(it)).concat();
        for bad in [0, 1] {
            let read = read_slots(BadSector(Cursor::new(file.clone()), bad)).unwrap();
            assert_eq!(Watermark::newest_in(&read), Some((1 - bad, watermark)));
            assert!(read_slots(BadSector(Cursor::new(vec![0; file.len()]), bad)).is_err());
        }
    }
}
