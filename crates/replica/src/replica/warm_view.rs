//! Corrects a replica that took a view change in a running cluster for a cold start.
//!
//! A replica judges its first view by the gossip that has reached it, and gossip can be lost. So a
//! replica that has been serving says since when. That counts only from one of the view's voters,
//! whose log the view's is at least as recent as. Any other may have been cut off from old disks.

use mendlog_base::{ReplicaId, View};
use mendlog_vsr::BootId;

/// What is known of who was serving before the view of a cold start.
#[derive(Default)]
pub(super) struct WarmView {
    /// The first view in which this process served.
    pub serving_since: Option<View>,
    /// The view that this replica took for a cold start, and the processes that voted in it.
    pub doubted: Option<(View, Vec<BootId>)>,
    /// For each peer, the last process that said since which view it has been serving.
    heard: [Option<(BootId, View)>; ReplicaId::LIMIT as usize],
}

impl WarmView {
    /// Records that a peer's process has been serving since `view`.
    pub fn hear(&mut self, from: ReplicaId, boot: BootId, view: View) {
        self.heard[from.index()] = Some((boot, view));
    }

    /// Whether one of the doubted view's voters was serving before it.
    pub fn is_proven(&self) -> bool {
        self.doubted.as_ref().is_some_and(|(view, voters)| {
            let mut heard = self.heard.iter().flatten();
            heard.any(|(boot, since)| since < view && voters.contains(boot))
        })
    }
}
