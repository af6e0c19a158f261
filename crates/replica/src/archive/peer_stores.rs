//! Remembers which members have a store that this replica lacks, while a restored ledger is closed.
//!
//! That store may hold entries that the plan never saw, and its member may go down before the ledger
//! is opened. Any replica can be asked to open it. So each keeps what it has heard in a note, which
//! outlasts a restart, and tells its peers, which may have started later or lost their disks.
//!
//! Gossip says nothing of a store that is out of reach. So a member with such a store also reports
//! its own URLs, and a peer that does not have them all takes it for another store.

use std::collections::BTreeMap;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_base::{Instant, MemberId, ReplicaId};
use mendlog_store::NoteKind;

use super::Peers;
use crate::Lane;
use crate::apply::CheckpointSet;
use crate::context::Context;
use crate::message::{Body, StoreIds};
use crate::note::Note;

/// The `peer_stores` note.
pub(crate) struct PeerStores {
    note: Note,
    noted: Noted,
    /// When a member last began to report a URL that this replica lacks.
    other_url_heard_at: Option<Instant>,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Noted {
    incarnation: u64,
    by_member: BTreeMap<MemberId, StoreIds>,
}

impl PeerStores {
    /// Reads the note, unless it is from another incarnation.
    pub fn open(cx: &Context) -> Self {
        let owner = (cx.member, cx.store.ledger());
        let (note, noted) = Note::read::<Noted>(&cx.found_notes, owner, NoteKind::PeerStores);
        let incarnation = cx.founding.map(|it| it.incarnation);
        let noted = noted.filter(|it| Some(it.incarnation) == incarnation);
        Self {
            note,
            noted: noted.unwrap_or_default(),
            other_url_heard_at: None,
        }
    }

    /// Whether a member with other URLs may only have started, and be about to identify its stores.
    pub fn awaits_ids(&self, cx: &Context) -> bool {
        (self.other_url_heard_at).is_some_and(|it| cx.now - it < cx.tuning.joining_timeout())
    }

    /// The members that had a store which is not among `own`, and are not naming all their stores now.
    pub fn with_other_stores(&self, cx: &Context, peers: &Peers, own: &StoreIds) -> Vec<MemberId> {
        let noted = self.noted.by_member.iter();
        noted
            .filter(|&(&member, stores)| is_in_doubt(cx, peers, own, member, stores))
            .map(|it| *it.0)
            .collect()
    }

    /// Brings the note up to date, and tells the peers what it holds. Call this just before gossip is
    /// sent, so that a peer which counts that gossip has been told. `gossiped` is what it says of `own`.
    pub fn poll(
        &mut self,
        cx: &mut Context,
        peers: &Peers,
        checkpoints: &CheckpointSet,
        own: &StoreIds,
        gossiped: &StoreIds,
    ) {
        let mut wanted = self.noted.by_member.clone();
        // An item stays even while `own` has its stores, since they may be taken out again unread.
        wanted.retain(|&member, _| !names_all(cx, peers, member));
        let heard = peers.last_gossip(cx).filter_map(|(place, gossip)| {
            let mut stores = gossip.archive.store_ids();
            let member = cx.roster.holder(place)?;
            if let Some(noted) = wanted.get(&member) {
                stores.urls.clone_from(&noted.urls);
            }
            own.lacks_one_of(&stores).then_some((member, stores))
        });
        let heard = Vec::from_iter(heard);
        let is_restored = cx.founding.is_some_and(|it| it.incarnation != 0);
        let mut reports_itself = is_restored && gossiped.unidentified() > 0;
        if let Some(state_machine) = checkpoints.state_machine()
            && (reports_itself || !heard.is_empty() || !wanted.is_empty())
        {
            let ledger = state_machine.stats();
            if ledger.closed {
                wanted.extend(heard);
            } else if cx.founding.map(|it| it.incarnation) == Some(ledger.incarnation) {
                // In an earlier incarnation, the replay has yet to reach the `Restored` entry.
                wanted.clear();
                reports_itself = false;
            }
        }
        if wanted != self.noted.by_member {
            self.noted.by_member.clone_from(&wanted);
            self.note.change();
        }
        self.noted.incarnation = cx.founding.map_or(0, |it| it.incarnation);
        self.note.poll(cx, Lane::Read, &self.noted);
        if reports_itself {
            wanted.insert(cx.member, own.clone());
        }
        if !wanted.is_empty() {
            cx.broadcast(cx.audience(), Body::PeerStores(wanted));
        }
    }

    /// Takes a peer's word for its own stores, and for the members of which the note has no doubt.
    pub fn on_report(
        &mut self,
        cx: &Context,
        peers: &Peers,
        own: &StoreIds,
        from: ReplicaId,
        report: BTreeMap<MemberId, StoreIds>,
    ) {
        for (member, stores) in report {
            let noted = self.noted.by_member.get(&member);
            let is_news = if cx.roster.holder(from) == Some(member) {
                own.lacks_a_url_of(&stores)
                    && own.may_lack_one_of(&stores)
                    && noted.is_none_or(|it| it.urls != stores.urls)
            } else {
                // Until this replica's stores have shown their IDs, only URLs tell two items apart.
                let has_other_url = |it: &StoreIds| it.unidentified() > 0 && own.lacks_a_url_of(it);
                let adds_doubt = |it: &StoreIds| {
                    !own.may_lack_one_of(it) && own.may_lack_one_of(&stores)
                        || !it.urls.is_empty() && !own.lacks_a_url_of(it) && has_other_url(&stores)
                };
                noted.is_none_or(adds_doubt) && !names_all(cx, peers, member)
            };
            if is_news {
                if noted.is_none() && own.lacks_a_url_of(&stores) {
                    self.other_url_heard_at = Some(cx.now);
                }
                self.noted.by_member.insert(member, stores);
                self.note.change();
            }
        }
    }

    /// Handles the result of writing the note.
    pub fn on_written(&mut self, cx: &mut Context, result: io::Result<()>) {
        self.note.on_written(cx, result);
    }
}

/// Whether `member`, which once had `stores`, may still have one that is not among `own`, without
/// saying so.
fn is_in_doubt(
    cx: &Context,
    peers: &Peers,
    own: &StoreIds,
    member: MemberId,
    stores: &StoreIds,
) -> bool {
    own.may_lack_one_of(stores) && !names_all(cx, peers, member)
}

/// Whether `member` is this replica, or is in reach and gives the ID of each of its stores.
fn names_all(cx: &Context, peers: &Peers, member: MemberId) -> bool {
    let standbys = peers.detector.reachable_standbys(cx);
    member == cx.member
        || peers.last_gossip(cx).any(|(place, gossip)| {
            cx.roster.holder(place) == Some(member)
                && (standbys.contains(place) || peers.gossip(cx).any(|it| it.0 == place))
                && gossip.archive.store_ids().unidentified() == 0
        })
}
