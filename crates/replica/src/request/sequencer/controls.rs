//! Decides which control entries the primary logs by itself, and whether the level may be raised.
//!
//! Each of these gets a batch of its own, and goes before the queued requests.

use mendlog_base::{Head, Instant, Level, Position, Timestamp, View};
use mendlog_ledger::{
    Control, CursorLimits, IdWindow, Limit, Operation, Request, RequestId, Restored, SetLimit,
    StoreState,
};
use mendlog_replica_api::context::Context;
use mendlog_state::StateMachine;

use super::PrimaryState;
use crate::archive::Readiness;
use crate::request::Origin;
use crate::{Founding, Rejection};

/// The control entries of one view.
#[derive(Default)]
pub(super) struct Controls {
    /// The operator's request to raise the level. It bypasses the queue, because it is sealed in a
    /// batch of its own.
    raise: Option<(Origin, Request)>,
    /// The raises that were refused within the last call timeout. Another copy of one may still be
    /// on its way, and must be refused too, since the operator was told that it is not logged.
    refused_raises: Vec<(Instant, RequestId, Rejection)>,
    /// The log length, in blocks, at the end of the last batch with a control entry that this
    /// primary generated itself.
    control_end: u64,
}

/// Something that the primary logs without a client's request.
pub(super) enum OwnEntry {
    /// The request that records a recovery.
    Recovery(Founding, Request),
    /// The request that gives a new ledger its first settings.
    FirstSettings(Request),
    Control(Control),
}

impl Controls {
    /// The entry that the primary should log now, if any. `time` is the timestamp that it would get.
    /// `otherwise` is asked if no other entry is due.
    ///
    /// Nothing is due until the previous such entry and the view's starting log have been applied.
    /// Before that, the applied state may call for a control entry that is already in the log.
    pub fn take_due(
        &mut self,
        cx: &Context,
        view: View,
        primary: &PrimaryState,
        time: Timestamp,
        otherwise: impl FnOnce() -> Option<Control>,
    ) -> Option<OwnEntry> {
        if primary.applied.blocks < self.control_end.max(primary.start.blocks) {
            return None;
        }
        if let Some(founding) = unlogged_recovery(cx, view, primary.state_machine) {
            return Some(OwnEntry::Recovery(
                founding,
                recovery_request(founding, primary),
            ));
        }
        // Only the log's first entry may narrow the ID window, so nothing may go before that.
        if let Some(policy) = id_window_policy(primary) {
            return Some(OwnEntry::Control(policy));
        }
        if let Some(request) = first_settings(cx, primary) {
            return Some(OwnEntry::FirstSettings(request));
        }
        (primary.control)
            .or_else(|| horizon_move(primary, time))
            .or_else(otherwise)
            .map(OwnEntry::Control)
    }

    /// Whether requests must wait, because a new ledger's first settings may be the next entry.
    pub fn holds_requests(&self, cx: &Context, primary: &PrimaryState) -> bool {
        primary.applied.blocks < self.control_end && first_settings(cx, primary).is_some()
    }

    /// Notes that the entry from [`Self::take_due`] is in the batch that ends at `head`.
    pub fn on_sealed(&mut self, head: Head) {
        self.control_end = head.blocks;
    }

    /// Keeps the operator's request to raise the level. It replaces any earlier one that is still
    /// waiting. That request gets no answer, so its frontend sends it again.
    pub fn request_raise(&mut self, origin: Origin, request: Request) {
        self.raise = Some((origin, request));
    }

    /// Whether a request to raise the level is waiting.
    pub fn has_raise(&self) -> bool {
        self.raise.is_some()
    }

    /// Removes the waiting request to raise the level.
    pub fn take_raise(&mut self) -> Option<(Origin, Request)> {
        self.raise.take()
    }

    /// Removes that request to judge it, unless the anchors are about to be ready for it.
    pub fn take_due_raise(
        &mut self,
        cx: &Context,
        primary: &PrimaryState,
    ) -> Option<(Origin, Request)> {
        self.raise.take_if(|(_, request)| {
            !request.raises_level().is_some_and(|level| {
                needs_anchors(primary, level)
                    && primary.anchors == Readiness::Soon
                    && primary.peers.not_offering(cx, level).is_empty()
            })
        })
    }

    /// Decides whether to refuse a request to raise the level, and remembers a refusal. A request
    /// for a level above the current one is refused unless every replica offers that level (rule 18).
    pub fn judge_raise(
        &mut self,
        cx: &Context,
        primary: &PrimaryState,
        request: &Request,
    ) -> Option<Rejection> {
        let level = request.raises_level()?;
        if level <= primary.state_machine.stats().level {
            return None;
        }
        let refused = &mut self.refused_raises;
        refused.retain(|&(at, ..)| cx.now - at < cx.tuning.call_timeout);
        if let Some(&(.., rejection)) = refused.iter().find(|it| it.1 == request.id()) {
            return Some(rejection);
        }
        let lacking = primary.peers.not_offering(cx, level);
        let rejection = if !lacking.is_empty() {
            Rejection::LevelNotOffered(lacking)
        } else if needs_anchors(primary, level) && primary.anchors != Readiness::Ready {
            Rejection::NotAnchored
        } else if primary.state_machine.stats().has_unchecked_early_ids
            && level >= Level::V6
            && !request.id().client.has_checked_early_ids()
        {
            Rejection::EarlyIdsUnchecked
        } else {
            return None;
        };
        refused.push((cx.now, request.id(), rejection));
        Some(rejection)
    }
}

/// Whether a raise to `level` would leave every later cold start to the anchors.
fn needs_anchors(primary: &PrimaryState, level: Level) -> bool {
    primary.state_machine.stats().level < Level::V6 && level >= Level::V6
}

/// The `Restored` entry that follows a recovery which may have given up entries. Such an
/// entry closes the ledger, so the same request opens it again if it was open.
fn recovery_request(founding: Founding, primary: &PrimaryState) -> Request {
    let applied = primary.state_machine.stats();
    let incarnation = founding.incarnation;
    let cursors = CursorLimits {
        unproven: founding.unproven(),
        is_recovery: true,
        ..CursorLimits::NONE
    };
    let restored = Control::Restored(Restored {
        incarnation,
        parent: applied.incarnation,
        parent_hash: primary.head.hash,
        cursors,
    });
    let open = (!applied.closed).then_some(Control::Open { incarnation });
    let controls: Vec<_> = [restored]
        .into_iter()
        .chain(open)
        .map(Operation::Control)
        .collect();
    let request = Request::new(founding.restore_request(), &controls);
    request.expect("a recovered incarnation is not 0")
}

/// The request that sets a new ledger's limit of unsettled cycles, if one is due. Only the ID window
/// may precede it, so it never overrides the operator's choice.
fn first_settings(cx: &Context, primary: &PrimaryState) -> Option<Request> {
    let most = cx.tuning.first_unsettled_cycles;
    if most == 0 || primary.head.position > Position(1) {
        return None;
    }
    let founding = cx.founding.filter(|it| it.generation() == 0)?;
    let state = primary.state_machine;
    let limit = Limit::UnsettledCycles;
    if state.stats().level < Level::V6 || state.limits().setting(None, limit).is_some() {
        return None;
    }
    let change = Control::SetLimit(SetLimit {
        bank: None,
        limit,
        value: Some(most.into()),
    });
    Request::new(founding.restore_request(), &[Operation::Control(change)]).ok()
}

/// The control entry that changes the ID window's size, if one is due.
fn id_window_policy(primary: &PrimaryState) -> Option<Control> {
    let position = primary.head.position + 1;
    let window = primary.state_machine.stats().window;
    let is_due = |&new: &IdWindow| new != window.policy && window.allows_policy(new, position);
    primary.id_window.filter(is_due).map(Control::SetIdWindow)
}

/// The control entry that moves the ID window's start (the horizon) forward, if one is due.
fn horizon_move(primary: &PrimaryState, time: Timestamp) -> Option<Control> {
    let position = primary.head.position + 1;
    let horizon = primary.state_machine.next_horizon(position, time)?;
    // The IDs that leave the window can be found only in a store.
    let stores = primary.state_machine.stores();
    let has_store = stores
        .records()
        .iter()
        .any(|it| it.state == StoreState::InUse);
    has_store.then_some(Control::MoveHorizon(horizon))
}

/// This replica's founding, if a recovery that may have given up entries made it, and the applied log
/// does not say so yet. Until it does, cursors and returns from the lost entries would be accepted.
pub(crate) fn unlogged_recovery(
    cx: &Context,
    view: View,
    state_machine: &StateMachine,
) -> Option<Founding> {
    cx.founding.filter(|founding| {
        founding.generation() > 0
            && Founding::follows_loss(view)
            && founding.incarnation != state_machine.stats().incarnation
    })
}
