//! Admits forwarded requests or refuses them, and keeps them until the batcher takes them.
//!
//! A request normally waits in the [`FairQueue`]. It waits apart while its IDs are screened, and
//! while its bank has used its share of the room that is left before the state machine stalls.

use std::collections::BTreeMap;
use std::sync::Arc;

use mendlog_base::{Instant, View};
use mendlog_ledger::Request;
use mendlog_replica_api::config::{LOGGED_ENTRY_OVERHEAD, NEAR_STALL_SHARES};
use mendlog_replica_api::context::Context;
use mendlog_state::{KnownDuplicates, StateMachine, WriteAnswer};
use mendlog_store::BLOCK_SIZE;

use super::PrimaryState;
use crate::QueueStatus;
use crate::request::IdSpace;
use crate::request::Origin;
use crate::request::fair_queue::{FairQueue, SMALL_ITEMS, Tenant};
use crate::request::rate_limits::{OverLimit, RateLimits};
use crate::request::screening::{MIN_SCREENED_READS, Screening};

/// The requests that have been admitted and not yet sealed.
#[derive(Default)]
pub(super) struct Intake {
    queue: FairQueue<(Origin, Request)>,
    rate_limits: RateLimits,
    screening: Screening,
    /// If the state machine is about to stop applying until it has flushed a segment, how many more
    /// bytes of requests it can take, beyond those that have been queued since then.
    room_before_stall: Option<usize>,
    /// The size of the open segment then, in bytes.
    open_segment_bytes: usize,
    /// How many bytes of requests each tenant has had queued since then.
    sent_near_stall: BTreeMap<Tenant, usize>,
    /// The requests that are held back meanwhile. They wait apart from `queue`, where they would in
    /// time block the requests behind them.
    parked: FairQueue<(Origin, Request)>,
}

impl Intake {
    /// Queues a request, unless it is over its bank's rate limits.
    pub fn admit(
        &mut self,
        cx: &mut Context,
        origin: Origin,
        request: &Request,
        state_machine: Option<&StateMachine>,
        id_space: &mut IdSpace,
    ) -> Result<(), OverLimit> {
        let reads = (self.rate_limits).charge(cx, state_machine, id_space, request)?;
        if reads >= MIN_SCREENED_READS {
            self.screening.push(cx.now, origin, request.clone());
        } else {
            self.enqueue(cx, origin, request.clone());
        }
        Ok(())
    }

    /// The requests that may be sealed, in their fair order.
    pub fn ready(&mut self) -> &mut FairQueue<(Origin, Request)> {
        &mut self.queue
    }

    /// The depth and recent delay of the queue, for metrics.
    pub fn queue_status(&self, now: Instant) -> QueueStatus {
        self.queue.status(now)
    }

    /// How many more bytes the state machine can take, if it is about to stall.
    pub fn room_before_stall(&self) -> Option<usize> {
        self.room_before_stall
    }

    /// Charges a bank for the transfers of a request that the ledger has refused.
    pub fn on_ran(&mut self, request: &Request, receipt: &WriteAnswer) {
        self.rate_limits.charge_refusals(request, &receipt.outcomes);
    }

    /// Starts to screen the next request that needs it.
    pub fn poll_screening(&mut self, cx: &mut Context, view: View, state_machine: &StateMachine) {
        self.screening.poll(cx, view, state_machine);
    }

    /// Queues the request whose IDs have just been looked up.
    pub fn on_screened(&mut self, cx: &Context, known: Option<Arc<KnownDuplicates>>) {
        if let Some((origin, request)) = self.screening.finish(cx.now, known) {
            self.enqueue(cx, origin, request);
        }
    }

    fn enqueue(&mut self, cx: &Context, origin: Origin, request: Request) {
        let tenant = Tenant::of(&request);
        let mut queue = &mut self.queue;
        if let Some(room) = &mut self.room_before_stall {
            let segment_bytes = cx.store.geometry().segment_blocks as usize * BLOCK_SIZE;
            let sent = self.sent_near_stall.entry(tenant).or_default();
            // Fixed shares alone would let a few tenants use all the room between them. What is
            // left in the end is for tenants' first small requests. In a ledger's first, short
            // segments, a request may be larger than any share, and holding it back would only
            // leave the disk idle.
            let fits_no_share = request.size() > self.open_segment_bytes / NEAR_STALL_SHARES;
            let is_exempt = *sent == 0 && (request.load() <= SMALL_ITEMS || fits_no_share);
            let leaves_too_little = !is_exempt && *sent + 2 * request.size() > *room;
            if *sent >= segment_bytes / NEAR_STALL_SHARES || leaves_too_little {
                queue = &mut self.parked;
            } else {
                *sent += request.size();
                let logged = request.size() + request.count() * LOGGED_ENTRY_OVERHEAD;
                *room = room.saturating_sub(logged);
            }
        }
        queue.push(cx.now, tenant, request.load(), (origin, request));
    }

    /// While the state machine is about to stall, each tenant may use only a share of what is left
    /// of its open segment. Otherwise one bank's flood could outrun the flushes, and every bank
    /// would wait for them.
    pub fn update_near_stall(&mut self, cx: &Context, primary: &PrimaryState) {
        let blocks = primary.state_machine.blocks_before_stall(primary.head);
        let room = blocks.map(|blocks| blocks as usize * BLOCK_SIZE);
        let has_begun = room.is_some() && self.room_before_stall.is_none();
        self.room_before_stall = room.map(|it| it.min(self.room_before_stall.unwrap_or(it)));
        if has_begun {
            let blocks = primary.state_machine.open_segment_blocks();
            self.open_segment_bytes = blocks as usize * BLOCK_SIZE;
            // The queue may already hold more than there is room for.
            for (origin, request) in self.queue.drain(cx.now) {
                self.enqueue(cx, origin, request);
            }
        }
        if room.is_none() && !self.sent_near_stall.is_empty() {
            self.sent_near_stall.clear();
            for (origin, request) in self.parked.drain(cx.now) {
                self.enqueue(cx, origin, request);
            }
        }
    }

    /// Removes every request, except one that is being screened.
    pub fn drain(&mut self, now: Instant) -> Vec<(Origin, Request)> {
        self.queues()
            .into_iter()
            .flat_map(|queue| queue.drain(now))
            .collect()
    }

    /// Removes the request that is being screened.
    pub fn abandon_screening(&mut self) -> Option<(Origin, Request)> {
        self.screening.abandon_running()
    }

    /// Removes the requests that have waited too long.
    pub fn shed(&mut self, cx: &mut Context) -> Vec<(Origin, Request)> {
        let mut overdue = Vec::new();
        for queue in self.queues() {
            overdue.extend(queue.shed(cx.now, cx.tuning.max_queue_delay));
            cx.wake_by(queue.shed_at(cx.tuning.max_queue_delay));
        }
        overdue
    }

    fn queues(&mut self) -> [&mut FairQueue<(Origin, Request)>; 3] {
        [&mut self.queue, &mut self.screening.queue, &mut self.parked]
    }
}
