//! Keeps a replica from calling data lost while a running peer has yet to read its own disk.
//!
//! Such a peer does not know its ledger, so it can neither give a block nor deny having it. It answers
//! gossip with [`Body::Opening`](mendlog_replica_api::message::Body::Opening). Writes stay halted meanwhile, since the
//! entry may well be lost. Only the reason changes, to one that is true either way.

use mendlog_base::{Instant, MemberId, MemberSet};
use mendlog_replica_api::context::Context;

use crate::{Effect, Rejection, Unavailability};

/// The peers that have lately said that they are reading their disks.
#[derive(Default)]
pub(super) struct OpeningPeers(Vec<(MemberId, Instant)>);

impl OpeningPeers {
    /// Notes such a message. Only a member can have a copy.
    pub fn hear(&mut self, cx: &Context, from: MemberId) {
        if cx.roster.place_of(from).is_some() {
            self.0.retain(|it| it.0 != from);
            self.0.push((from, cx.now));
        }
    }

    /// The members that are reading their disks, or have finished too recently to have been asked for
    /// the block and to have given it.
    pub fn members(&self, cx: &Context) -> MemberSet {
        let time_to_repair = (cx.tuning.peer_timeout() + cx.tuning.repair_backoff(u32::MAX)) * 2;
        let recent = self.0.iter().filter(|it| cx.now - it.1 < time_to_repair);
        recent.map(|it| it.0).collect()
    }

    /// Rewords the refusals that are about to be sent to clients.
    pub fn soften_refusals(&self, cx: &mut Context) {
        if self.members(cx).is_empty() {
            return;
        }
        for effect in &mut cx.effects {
            if let Effect::Reply(_, Err(rejection @ Rejection::DataLoss)) = effect {
                *rejection = Rejection::Unavailable(Unavailability::UnreadDisk);
            }
        }
    }
}
