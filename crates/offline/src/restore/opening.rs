//! The entries with which a plan opens its incarnation, and the nonce in that incarnation's number.
//!
//! The same sources give the same token. If they also gave the same number, two recoveries from
//! copies of those sources would log different entries under one incarnation, and sign two receipt
//! trees under one origin. So a confirmed plan draws a nonce, and seals its entries again.

use mendlog_archive::Archive;
use mendlog_base::{Hash, Head, Level};
use mendlog_checker::Token;
use mendlog_datadir::Founding;
use mendlog_ledger::{Control, IncarnationFlags, Restored};
use mendlog_store::Batch;

use super::plan::Opening;
use super::{Plan, RestoreError, Sources, entry, migration, refusals};

impl Opening {
    /// The batches that follow `kept` in the log of `founding`, and leave it at `level`.
    fn batches(&self, founding: Founding, kept: Head, level: Level) -> Vec<Batch> {
        let incarnation = founding.incarnation;
        let mut controls = vec![Control::Restored(Restored {
            incarnation,
            ..self.restored
        })];
        controls.extend(&self.gave_up);
        controls.extend(self.opens.then_some(Control::Open { incarnation }));
        let mut batches = migration::seal(founding, kept, self.kept_level, level, controls);
        let end = |batches: &[Batch]| batches.last().map_or(kept, Batch::head);
        for &record in &self.records {
            batches.push(entry::seal_record(founding, end(&batches), record));
        }
        batches.extend(refusals::seal(founding, end(&batches), &self.refused));
        batches
    }
}

impl Plan {
    /// Whether the plan's incarnation is final. Until then, it is only a stand-in of the same generation.
    pub fn is_numbered(&self) -> bool {
        self.opening.is_none() || self.is_rehearsal
    }

    /// Gives a confirmed plan its final incarnation, unless it has one. `fresh` must be random.
    ///
    /// Every machine that carries out the plan must get the same number. With an archive, the first
    /// to write its nonce to one store decides. Without one, machines can share a plan only through
    /// saved surveys, whose own random numbers are in the token.
    pub fn draw_incarnation(&mut self, sources: &Sources, fresh: u64) -> Result<(), RestoreError> {
        if self.is_numbered() {
            return Ok(());
        }
        let nonce = match self.arbiter(sources)? {
            Some(store) => store.agree_on_nonce(self.report().token.0, fresh)?,
            None if sources.surveys.iter().any(|it| it.is_saved()) => 0,
            None => fresh,
        };
        self.take_nonce(nonce);
        Ok(())
    }

    /// Takes the incarnation that another machine has drawn for this plan since it was made, if any has.
    pub(super) fn adopt_incarnation(&mut self, sources: &Sources) -> Result<(), RestoreError> {
        if !self.is_numbered()
            && let Some(store) = self.arbiter(sources)?
            && let Some(nonce) = store.nonce(self.report().token.0)?
        {
            self.take_nonce(nonce);
        }
        Ok(())
    }

    /// The store that holds the nonce. The token covers the stores' names, so all machines pick the same.
    fn arbiter(&self, sources: &Sources) -> Result<Option<Archive>, RestoreError> {
        let mut stores = self.archives(sources, self.parent).into_iter();
        let find = |name: &String| {
            let store = stores.find(|it| it.bucket().name() == name);
            store.ok_or(RestoreError::UnreadStore(name.clone()))
        };
        self.report()
            .census
            .stores
            .iter()
            .min()
            .map(find)
            .transpose()
    }

    fn take_nonce(&mut self, nonce: u64) {
        self.seal_opening(self.founding.generation(), self.report().token, nonce);
        self.opening = None;
    }

    /// Names the new incarnation, and seals the plan's entries under that name.
    pub(super) fn seal_opening(&mut self, generation: u64, token: Token, nonce: u64) {
        let opening = self.opening.as_ref().expect("the plan is not final");
        let bits = Hash::of(&[&token.0.0[..], &nonce.to_le_bytes()].concat()).short();
        let mut founding =
            Founding::recovered(self.founding.ledger, generation, bits, self.is_rehearsal);
        founding.incarnation = IncarnationFlags::clear(founding.incarnation);
        self.founding = founding.with_flags(opening.flags, self.kept);
        let kept = self.kept;
        self.new_batches.retain(|it| it.head() == kept);
        self.new_batches
            .extend(opening.batches(self.founding, kept, self.level));
    }
}
