//! Writes and reads the notes that name the log blocks whose loss the operator has accepted.

use mendlog_base::Hash;

use super::Archive;
use crate::key::Prefix;
use crate::metadata::{self, MetadataError};
use crate::{Outage, generation};

impl Archive {
    /// Notes these blocks of one part of the log, each by its index and hash, as given up.
    pub fn put_loss_note(&self, part: u64, blocks: &[(u64, Hash)]) -> Result<(), Outage> {
        let blocks = blocks.to_vec();
        let mut number = 0;
        while metadata::write(self.bucket(), &self.prefix.loss_note(part, number), &blocks)?
            != blocks
        {
            number += 1;
        }
        Ok(())
    }

    /// The blocks of a part that this incarnation or an earlier one has noted as given up.
    pub fn noted_losses(&self, part: u64) -> Result<Vec<(u64, Hash)>, Outage> {
        let Prefix {
            ledger,
            incarnation,
        } = self.prefix;
        let listed = metadata::incarnations(self.bucket())?.into_iter();
        let earlier = listed.filter(|it| {
            it.ledger == ledger && generation(it.incarnation) < generation(incarnation)
        });
        let mut blocks = Vec::new();
        for incarnation in earlier.map(|it| it.incarnation).chain([incarnation]) {
            for number in 0.. {
                let key = Prefix {
                    ledger,
                    incarnation,
                }
                .loss_note(part, number);
                let note = metadata::read::<Vec<(u64, Hash)>>(self.bucket(), &key);
                match MetadataError::allow_lost(note)? {
                    Some(note) => blocks.extend(note),
                    None => break,
                }
            }
        }
        Ok(blocks)
    }
}
