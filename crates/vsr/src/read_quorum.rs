//! Reads in one round trip from any site (rule 12).
//!
//! Nobody is shown an entry until a majority has recorded its commit. So a replica that has a read
//! asks all the others how much they have recorded, and any witness set of the answers covers
//! everything that was shown before the read began. A replica that has restarted may have forgotten a
//! record. It counts only once it has caught up, and never answers less than it held then.

use std::collections::VecDeque;

use mendlog_base::{Instant, ReplicaId, ReplicaSet, View};

use crate::common::Common;
use crate::{BootId, LogState, Message, ReadId};

/// The most rounds that may be open. That is enough for a round trip of 750 ms at the default gap.
const MAX_ROUNDS: usize = 256;

/// This replica's questions about the others' records, and its own answer.
#[derive(Default)]
pub(crate) struct ReadQuorum {
    /// At least as many blocks as this replica has ever recorded, or `None` until it has caught up.
    own_bound: Option<u64>,
    /// The open rounds, oldest first.
    rounds: VecDeque<Round>,
    /// The newest round that had its answers and whose blocks are committed, and when that was seen.
    finished: Option<(Round, Instant)>,
}

/// The answers to one question.
#[derive(Clone, Copy)]
struct Round {
    read: ReadId,
    view: View,
    answered: ReplicaSet,
    caught_up: ReplicaSet,
    /// The most blocks in any of those answers.
    blocks: u64,
}

impl Round {
    /// A majority must answer too, in case one of the witnesses has been cloned.
    fn has_quorum(&self, common: &Common) -> bool {
        common.members.is_witness_set(self.caught_up) && common.members.is_majority(self.answered)
    }
}

impl ReadQuorum {
    /// Asks the other replicas on behalf of the reads up to `read`, and counts this one's answer.
    pub fn ask(&mut self, common: &mut Common, log_state: &LogState, view: View, read: ReadId) {
        self.rounds.retain(|it| it.view == view);
        if self.rounds.back().is_none_or(|it| it.read < read) {
            if self.rounds.len() == MAX_ROUNDS {
                self.rounds.pop_front();
            }
            self.rounds.push_back(Round {
                read,
                view,
                answered: ReplicaSet::NONE,
                caught_up: ReplicaSet::NONE,
                blocks: 0,
            });
        }
        let asker = common.boot;
        common.broadcast(common.peers(), Message::ReadRecords { asker, read });
        let own = self.answer(common, log_state, asker, read);
        self.on_answer(common, common.me, &own);
    }

    /// This replica's answer to a question.
    pub fn answer(
        &self,
        common: &Common,
        log_state: &LogState,
        asker: BootId,
        read: ReadId,
    ) -> Message {
        Message::ReadRecordsOk {
            asker,
            read,
            view: common.hard_state.view,
            blocks: log_state.durable.recorded.max(self.own_bound.unwrap_or(0)),
            is_caught_up: self.own_bound.is_some(),
        }
    }

    /// Counts a `ReadRecordsOk`, if its round still needs it.
    pub fn on_answer(&mut self, common: &Common, from: ReplicaId, answer: &Message) {
        if let Message::ReadRecordsOk {
            read,
            view,
            blocks,
            is_caught_up,
            ..
        } = *answer
            && let Some(round) = self.rounds.iter_mut().find(|it| it.read == read)
            && round.view == view
            && !round.has_quorum(common)
        {
            round.answered.insert(from);
            if is_caught_up {
                round.caught_up.insert(from);
            }
            round.blocks = round.blocks.max(blocks);
        }
    }

    /// Follows this replica's own record, and finishes the rounds that need no more than `committed`
    /// blocks. One that needs more may never finish, since full disks can leave a batch half recorded.
    pub fn poll(&mut self, common: &Common, log_state: &LogState, committed: u64) {
        if common.caught_up {
            let (_, held) = log_state.durable.reported();
            let bound = self.own_bound.unwrap_or(held.blocks);
            self.own_bound = Some(bound.max(log_state.durable.recorded));
        }
        let is_finished = |it: &Round| it.blocks <= committed && it.has_quorum(common);
        if let Some(nth) = self.rounds.iter().rposition(is_finished) {
            self.finished = Some((self.rounds[nth], common.now));
            self.rounds.drain(..=nth);
        }
    }

    /// How many blocks must be applied before a read is answered, once its round has finished.
    pub fn granted(&self, read: ReadId) -> Option<u64> {
        let (round, _) = self.finished?;
        (read <= round.read).then_some(round.blocks)
    }

    /// Whether a round has finished so lately that the primary need not be asked as well.
    pub fn is_working(&self, common: &Common) -> bool {
        self.finished
            .is_some_and(|(_, at)| common.now - at < common.timing.heartbeat)
    }
}
