//! Following a view: installing its log, earning confirmation, and acknowledging.

use mendlog_base::{Head, ReplicaId, ReplicaSet, View};

use crate::seat::{Repeater, Seat};
use crate::tally::Count;
use crate::{BootId, Effect, Local, Message, Progress};

pub(crate) struct Backup {
    pub view: View,
    start: Head,
    /// The end of the primary's log, as last heard.
    pub goal: Head,
    round: u64,
    path: PathToConfirmation,
    /// What we last told the primary, or `None` if it is owed an answer.
    said: Option<Progress>,
    count: Box<Count>,
}

enum PathToConfirmation {
    /// Rule 10: this very boot was counted in the view change, so the starting log holds all that it
    /// may have forgotten.
    Counted,
    /// Rule 11: enough confirmed peers must say that no later view exists, and the primary must say
    /// how far its log goes. Then that log holds all that we may have forgotten.
    Polling { agreeing: ReplicaSet, primary_head: Option<Head>, repeater: Repeater },
}

impl Backup {
    pub fn follow(seat: &mut Seat, view: View, start: Head, counted: &[BootId]) -> Self {
        seat.swear(view);
        seat.copy(view, start);
        let path = if counted.contains(&seat.boot) {
            PathToConfirmation::Counted
        } else {
            PathToConfirmation::Polling {
                agreeing: ReplicaSet::NONE,
                primary_head: None,
                repeater: Repeater::default(),
            }
        };
        Self { view, start, goal: start, round: 0, path, said: None, count: Box::default() }
    }

    pub fn on_lead(&mut self, seat: &mut Seat, head: Head, commit: Head, round: u64) {
        self.goal = self.goal.max(head);
        self.round = self.round.max(round);
        self.said = None;
        seat.effects.push(Effect::Commit(commit));
        if commit.blocks >= self.start.blocks {
            seat.setbacks = 0;
        }
    }

    pub fn on_ack(&mut self, seat: &Seat, from: ReplicaId, head: Head) {
        self.count.on_ack(seat, seat.quorums.owner(self.view), from, head);
    }

    pub fn on_polled(&mut self, from: ReplicaId, view: View, leading: Option<Head>) {
        if let PathToConfirmation::Polling { agreeing, primary_head, .. } = &mut self.path
            && view <= self.view
        {
            agreeing.insert(from);
            *primary_head = primary_head.or(leading.filter(|_| view == self.view));
        }
    }

    pub fn poll(&mut self, seat: &mut Seat, local: &Local) {
        seat.install(self.view, self.start, local);
        if !seat.confirmed
            && let Some(proof) = self.proof(seat)
        {
            seat.confirm(self.view, proof, local);
        }
        let progress = if seat.confirmed {
            Progress::Confirmed { round: self.round, ack: local.held_in(self.view) }
        } else {
            Progress::Suspect { boot: seat.boot, round: self.round }
        };
        if self.said.replace(progress) != Some(progress) {
            let received = local.matched_in(self.view).map_or(local.commit, |matched| matched.head).blocks;
            seat.send(seat.quorums.owner(self.view), Message::Follow { view: self.view, received, progress });
        }
        if let Progress::Confirmed { ack, .. } = progress {
            self.count.poll(seat, self.view, ack);
        }
    }

    /// The head through which we must hold the view's log to be confirmed, once that is known.
    fn proof(&mut self, seat: &mut Seat) -> Option<Head> {
        let PathToConfirmation::Polling { agreeing, primary_head, repeater } = &mut self.path else {
            return Some(self.start);
        };
        let proof = primary_head.filter(|_| agreeing.len() >= seat.quorums.witnesses());
        if proof.is_none() && repeater.fires(seat) {
            seat.broadcast(seat.peers(), Message::Poll { asker: seat.boot });
        }
        proof
    }
}
