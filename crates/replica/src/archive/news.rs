//! What replicas tell one another about a bucket, beyond their gossip.

#![expect(dead_code, reason = "no message carries the news yet")]

use mendlog_archive::BucketId;

use super::Archiver;
use crate::context::Context;

#[derive(Clone, Copy)]
pub(crate) enum BucketNews {
    Incomplete,
    Recheck { epoch: u32, is_finished: bool },
}

/// Tells the peers about the bucket with this ID.
pub(super) fn tell(_: &mut Context, _: BucketId, _: BucketNews) {}

impl Archiver {
    /// Handles a peer's news of the bucket with this ID.
    pub fn on_news(&mut self, cx: &Context, id: BucketId, news: BucketNews) {
        let targets = self.connected.iter_mut().flat_map(|it| &mut it.targets);
        for target in targets.filter(|it| it.id() == Some(id)) {
            target.on_news(cx, news);
        }
    }
}
