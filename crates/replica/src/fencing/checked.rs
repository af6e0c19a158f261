//! The stores that have been *checked*: found, since the last cold start, to hold nothing that the
//! log lacks.
//!
//! The set is held in memory, and passed on among the replicas of a cleared view. So whatever forgets
//! a store causes another comparison. A store is checked for one URL and one ID together, since a
//! bare mount point has its store's URL, and a backup has its ID. A backup at the same URL has both, so the
//! check also has a *mark*: an object that only the store which was compared has.

use mendlog_archive::BucketId;
use mendlog_ledger::StoreName;

use crate::archive::{CheckedStore, Finding};
use crate::message::{Clearance, Verdict};

/// What this process knows of which stores are checked.
#[derive(Default)]
pub(super) struct CheckedStores {
    checked: Vec<CheckedStore>,
    /// What this process has found out about each store in its settings.
    own: Vec<Finding>,
    /// Whether either has changed since the peers were last told.
    pub has_changed: bool,
}

impl CheckedStores {
    /// Each checked store.
    pub fn all(&self) -> &[CheckedStore] {
        &self.checked
    }

    /// Forgets the checks of the stores whose names pass `test`.
    pub fn forget(&mut self, test: impl Fn(&str) -> bool) {
        self.checked.retain(|it| !test(it.name.as_str()));
        self.has_changed = true;
    }

    /// Takes this process's latest findings.
    pub fn observe(&mut self, findings: impl Iterator<Item = Finding> + Clone) {
        if !findings.clone().eq(self.own.iter().copied()) {
            self.own = findings.collect();
            self.has_changed = true;
        }
    }

    /// Counts the stores that this process has found to agree. Call it only in a cleared view.
    pub fn add_own(&mut self) {
        for nth in 0..self.own.len() {
            let Finding { name, verdict, .. } = self.own[nth];
            if let Verdict::Checked { id, mark } = verdict {
                // A peer's mark may be in a store that this one has since replaced.
                self.has_changed |= self.add(name, id).mark.replace(mark) != Some(mark);
            }
        }
    }

    /// Counts the stores that a cleared peer of this view calls checked. The previous release lists
    /// none. It vouches for each store that it `uses`, unless it was waived and has not answered.
    pub fn adopt(&mut self, said: &Clearance, uses: impl Fn(BucketId) -> bool) {
        for (name, verdict) in &said.stores {
            if let Verdict::Agrees(id) = *verdict {
                self.add(StoreName::of(name), id);
            } else if let Verdict::Checked { id, mark } = *verdict {
                let known = &mut self.add(StoreName::of(name), id).mark;
                let is_new = known.is_none();
                known.get_or_insert(mark);
                self.has_changed |= is_new;
            }
        }
        if !said.stores.is_empty() {
            return;
        }
        // A debt under a URL that this replica does not have may be for any of its stores.
        let is_own = |name: &String| self.own.iter().any(|it| it.name.as_str() == name);
        let knows_debts = said.owed.iter().all(is_own);
        for nth in 0..self.own.len() {
            let Finding { name, id, .. } = self.own[nth];
            let is_owed = !knows_debts || said.owed.iter().any(|it| it == name.as_str());
            if let Some(id) = id.filter(|&id| uses(id) && !is_owed) {
                self.add(name, id);
            }
        }
    }

    fn find(&self, name: StoreName, id: BucketId) -> Result<usize, usize> {
        self.checked
            .binary_search_by_key(&(name, id), |it| (it.name, it.id))
    }

    fn add(&mut self, name: StoreName, id: BucketId) -> &mut CheckedStore {
        let place = self.find(name, id).unwrap_or_else(|place| {
            self.checked.insert(
                place,
                CheckedStore {
                    name,
                    id,
                    mark: None,
                },
            );
            self.has_changed = true;
            place
        });
        &mut self.checked[place]
    }

    /// The names of this process's stores that are not checked.
    pub fn unchecked(&self) -> impl Iterator<Item = StoreName> {
        let is_checked = |own: &Finding| {
            let mut here = self.checked.iter().filter(|it| it.name == own.name);
            here.any(|it| own.id.is_none_or(|id| id == it.id))
        };
        self.own
            .iter()
            .filter(move |it| !is_checked(it))
            .map(|it| it.name)
    }

    /// The names of this process's stores that contradict the log. Another log that appears in a
    /// checked store was written later, by a copy of the cluster, and is only an alarm.
    pub fn contradicting(&self) -> impl Iterator<Item = StoreName> {
        self.own.iter().filter_map(|it| match it.verdict {
            Verdict::Contradicts(Some(id)) if !it.is_reset && self.find(it.name, id).is_ok() => {
                None
            }
            Verdict::Contradicts(_) => Some(it.name),
            _ => None,
        })
    }

    /// The value of [`Clearance::stores`] in a cleared view. It names the unchecked stores too, so
    /// that it is never taken for the previous release's.
    pub fn account(&self) -> Vec<(String, Verdict)> {
        let checked = self.checked.iter().map(|it| match it.mark {
            Some(mark) => (it.name, Verdict::Checked { id: it.id, mark }),
            None => (it.name, Verdict::Agrees(it.id)),
        });
        let all = checked.chain(self.unchecked().map(|it| (it, Verdict::Asking)));
        all.map(|(name, it)| (name.to_string(), it)).collect()
    }
}
