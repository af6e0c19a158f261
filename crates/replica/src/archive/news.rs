//! What replicas tell one another about a bucket, beyond their gossip.

use mendlog_archive::BucketId;
use mendlog_replica_api::context::Context;
use mendlog_replica_api::message::Body;

use super::Archiver;
pub(super) use mendlog_replica_api::message::BucketNews;

/// Tells the peers about the bucket with this ID.
pub(super) fn tell(cx: &mut Context, id: BucketId, news: BucketNews) {
    cx.broadcast(cx.audience(), Body::BucketNews(id, news));
}

impl Archiver {
    /// Handles a peer's news of the bucket with this ID.
    pub fn on_news(&mut self, cx: &Context, id: BucketId, news: BucketNews) {
        let targets = self.connected.iter_mut().flat_map(|it| &mut it.targets);
        for target in targets.filter(|it| it.id() == Some(id)) {
            target.on_news(cx, news);
        }
    }
}
