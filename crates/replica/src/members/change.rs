//! The primary's part in changing the roster: which changes it accepts, and when it logs each step.

use mendlog_base::{Head, Instant, MemberId, ReplicaSet, Roster, View};
use mendlog_ledger::Control;
use mendlog_replica_api::context::Context;
use mendlog_vsr::Lineage;

use super::Members;
use super::claims::is_later;
use crate::{MemberChange, MemberRefusal};

/// The commit point that a voter must have acknowledged, to count as serving in a replacement. It
/// stands still for a while, since under load some sound voter always lacks the latest.
#[derive(Clone, Copy)]
pub(super) struct AckCheck {
    view: View,
    blocks: u64,
    began: Instant,
}

impl Members {
    /// Those of the voters `in_touch` that are acknowledging. One whose disk has failed still applies
    /// the log and gossips as a backup, but adds nothing to a quorum. `ackers_of` says who has acked
    /// some number of blocks.
    pub fn acknowledging(
        &mut self,
        cx: &Context,
        view: View,
        commit: Head,
        in_touch: ReplicaSet,
        ackers_of: impl Fn(u64) -> ReplicaSet,
    ) -> Result<ReplicaSet, MemberRefusal> {
        self.ack_check
            .take_if(|it| it.view != view || cx.now - it.began > cx.tuning.call_timeout);
        let check = self.ack_check.get_or_insert(AckCheck {
            view,
            blocks: commit.blocks,
            began: cx.now,
        });
        let lagging = in_touch.minus(ackers_of(check.blocks));
        if lagging.is_empty() {
            self.ack_check = None;
        } else if cx.now - check.began < cx.tuning.peer_timeout() {
            return Err(MemberRefusal::Checking);
        }
        Ok(in_touch.minus(lagging))
    }

    /// On the primary of `view`, accepts a change, and returns the roster that will be logged for it.
    /// `serving` are the voters that are caught up, in touch and acknowledging.
    pub fn propose(
        &mut self,
        cx: &Context,
        view: View,
        serving: ReplicaSet,
        change: &MemberChange,
    ) -> Result<Roster, MemberRefusal> {
        if self.proposed(view).is_some() {
            return Err(MemberRefusal::Busy);
        }
        let next = match *change {
            MemberChange::Add(member) if member != self.sure.next_member() => {
                return Err(MemberRefusal::NotNext(self.sure.next_member()));
            }
            MemberChange::Add(_) => self.sure.with_standby()?,
            MemberChange::Remove(member) => self.sure.without(member)?,
            MemberChange::Replace { ref pairs, .. }
                if let Some(next) = self.finished_by_recovery(pairs) =>
            {
                next
            }
            MemberChange::Replace {
                ref pairs,
                is_forced,
            } => {
                let next = self.sure.vacated(pairs)?;
                self.check_replacement(cx, &next, serving, is_forced)?;
                next
            }
        };
        self.proposal = Some((view, next));
        Ok(next)
    }

    /// The roster to log if a recovery has already seated these successors. The ledger takes their keys
    /// only once this incarnation has logged that.
    fn finished_by_recovery(&self, pairs: &[(MemberId, MemberId)]) -> Option<Roster> {
        let is_seated =
            |member| (self.sure.place_of(member)).is_some_and(|it| self.sure.is_seat(it));
        let is_done = |&(leaver, successor): &_| !is_seated(leaver) && is_seated(successor);
        (self.sure.restated()).filter(|_| !pairs.is_empty() && pairs.iter().all(is_done))
    }

    fn check_replacement(
        &self,
        cx: &Context,
        vacated: &Roster,
        serving: ReplicaSet,
        is_forced: bool,
    ) -> Result<(), MemberRefusal> {
        let mut staying = serving;
        for (seat, successor) in vacated.successors() {
            if seat == cx.me {
                return Err(MemberRefusal::Leading(cx.member));
            }
            if !self.whole_standbys(cx).contains(successor) {
                return Err(MemberRefusal::NotCaughtUp(successor));
            }
            staying = staying.without(seat);
        }
        // Until a successor has caught up, a cold start would need this many of the others. If the
        // leavers are gone for good, it lacks them already, and the change is the cure. With three seats
        // it always does.
        if staying.len() < cx.quorums.cold_start() {
            if staying.len() < cx.quorums.majority() {
                return Err(MemberRefusal::NoMajority(staying));
            }
            if !is_forced {
                return Err(MemberRefusal::NoColdStart(staying));
            }
        }
        if staying != serving && staying.len() == cx.quorums.majority() && !is_forced {
            return Err(MemberRefusal::NoSpare(staying));
        }
        Ok(())
    }

    /// The control that the primary of `view` should log after `head`, if any. The applied log has
    /// the roster `logged`, and the view has this `lineage`.
    pub fn control(
        &self,
        cx: &Context,
        view: View,
        logged: Option<Roster>,
        lineage: Option<&Lineage>,
        head: Head,
    ) -> Option<Control> {
        let mut next = self.proposed(view).or_else(|| self.seating(cx))?;
        next.since = head.position + 1;
        next.start = lineage
            .and_then(|it| it.names().last())
            .map(|it| (it.view, it.candidate.0));
        let is_stale = logged.is_some_and(|it| is_later(&it, &self.sure));
        (!is_stale).then_some(Control::Members(next))
    }

    fn proposed(&self, view: View) -> Option<Roster> {
        let (proposed_in, roster) = self.proposal.as_ref()?;
        (*proposed_in == view && is_later(roster, &self.sure)).then_some(*roster)
    }

    /// The roster that fills the vacant seats, once a majority of superblocks say that they are vacant.
    /// Every quorum then includes a replica that shuts the leavers out.
    fn seating(&self, cx: &Context) -> Option<Roster> {
        let seated = self.sure.seated()?;
        let claims = self
            .claims
            .of(cx, cx.founding)
            .map(|(member, it)| (member, it.status));
        let all = claims.chain(self.told.map(|it| (cx.member, it)));
        let fenced = all.filter(|it| it.1.stored == self.sure.serial && it.1.roster == self.sure);
        let places = fenced.filter_map(|it| self.sure.place_of(it.0)).collect();
        cx.members.is_majority(places).then_some(seated)
    }
}
