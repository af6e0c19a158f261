//! The primary's enforcement of each bank's rate limits: transfers, refused transfers, repeated old
//! transfer IDs and bytes of attachments a second, and new client IDs an hour. It also refuses a
//! bank that has used its share of the ID window or of the disk.
//!
//! The limits are replicated, but the token buckets that enforce them are not. A request that is
//! over a limit is refused before it is logged, so it uses no disk and changes no state, and the
//! replicas need not agree on the refusal. The buckets last for one view, and a new primary starts
//! with full buckets.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use mendlog_base::hash_table::Hasher;
use mendlog_base::{Instant, Rate, TokenBucket};
use mendlog_ledger::{BankId, Caller, ClientId, Limit, Outcome, Request};
use mendlog_replica_api::context::Context;
use mendlog_state::StateMachine;

use super::IdSpace;
use super::disk_shares::{DiskShares, Unarchived};
use crate::Rejection;

/// The period of the limit on transfers. A token bucket holds one period's allowance, which a bank
/// may use in a burst.
const TRANSFERS_PERIOD: Duration = Duration::from_secs(1);
/// The period of the limit on new client IDs.
const NEW_CLIENTS_PERIOD: Duration = Duration::from_secs(3600);
/// How many client IDs each of the two sets in [`RecentClients`] holds. Together they take at most
/// about 60 KB for each bank.
const RECENT_CLIENTS: usize = 1024;
/// To estimate how many old IDs a request repeats, one transfer in this many is tested. That is done
/// on the replica's own thread, where testing every transfer would take too long.
const SAMPLE_STRIDE: usize = 64;

/// The token buckets of every bank that has sent a request in this view.
#[derive(Default)]
pub(super) struct RateLimits {
    banks: BTreeMap<BankId, BankRates>,
    /// Chooses the transfers to test from `sampled`, in a way that a bank cannot predict.
    sampler: Option<Hasher<1>>,
    /// How many requests have been sampled.
    sampled: u64,
    disk: DiskShares,
}

/// Why a request may not be logged now.
pub(super) struct OverLimit {
    pub rejection: Rejection,
    /// Whether the request may be a retry of one that has already run. Such a retry must get its
    /// original answer whatever the limits are, so the request has to be looked up before it is
    /// rejected.
    pub may_have_run: bool,
}

#[derive(Default)]
struct BankRates {
    transfers: TokenBucket<Instant>,
    attachments: TokenBucket<Instant>,
    id_reads: TokenBucket<Instant>,
    refusals: TokenBucket<Instant>,
    new_clients: TokenBucket<Instant>,
    clients: RecentClients,
    unarchived: Unarchived,
}

impl RateLimits {
    /// Charges a request to its bank's token buckets, and returns an estimate of how many reads of
    /// the index its IDs will take. If the request would exceed a limit, charges nothing and
    /// returns which limit.
    ///
    /// If `state_machine` is `None`, the limits are unknown, and the request is let through
    /// uncharged. The primary cannot form batches without a state machine either.
    pub fn charge(
        &mut self,
        cx: &mut Context,
        state_machine: Option<&StateMachine>,
        id_space: &mut IdSpace,
        request: &Request,
    ) -> Result<u64, OverLimit> {
        let now = cx.now;
        let id = request.id();
        if let Some(state_machine) = state_machine
            && let Some(rejection) = id_space.undated_rejection(state_machine, cx, request)
        {
            return Err(OverLimit {
                rejection,
                may_have_run: !state_machine.has_never_run(id),
            });
        }
        let Some(state_machine) = state_machine else {
            return Ok(0);
        };
        self.disk.refresh(cx, state_machine, id_space.free_bytes());
        let Caller::Bank(bank) = id.caller else {
            self.disk.charge(None, request);
            return Ok(0);
        };
        let limits = state_machine.limits();
        let rate = |limit, period| {
            let tokens = limits.get(Some(bank), limit);
            Rate {
                tokens,
                period,
                burst: tokens,
            }
        };
        let client_rate = rate(Limit::NewClientsPerHour, NEW_CLIENTS_PERIOD);
        let transfer_rate = rate(Limit::TransfersPerSecond, TRANSFERS_PERIOD);
        let rates = self.banks.entry(bank).or_default();
        rates.new_clients.refill(now, client_rate);
        rates.transfers.refill(now, transfer_rate);
        let per_second = cx.tuning.duplicates_per_second;
        let read_rate = Rate::per_second(per_second, per_second.saturating_mul(4));
        rates.id_reads.refill(now, read_rate);
        let per_second = cx.tuning.refusals_per_second;
        let refusal_rate = Rate::per_second(per_second, per_second);
        rates.refusals.refill(now, refusal_rate);
        let transfers = request.count() as u64;
        let is_new_client = !rates.clients.contains(id.client) && !state_machine.knows_client(id);

        // Once a bank has used half its allowance, test its small requests whole. Otherwise most of
        // them would still get through after it has used the rest.
        let stride = if rates.id_reads.allows(read_rate, read_rate.burst / 2) {
            SAMPLE_STRIDE
        } else {
            request.count().div_ceil(SAMPLE_STRIDE).min(SAMPLE_STRIDE)
        };
        let sampler = self
            .sampler
            .get_or_insert_with(|| Hasher::new(!cx.hash_seed.0));
        self.sampled += 1;
        let first = sampler.tag([self.sampled]) as usize % stride;
        let id_reads = state_machine.estimate_id_reads(request, first, stride) as u64;
        id_space.reserve_if_changed(state_machine, cx);
        let room = id_space.window_room(state_machine, cx);

        let message_bytes = request.message_bytes() as u64;
        let allows_messages = message_bytes == 0 || {
            let byte_rate = rate(Limit::AttachmentBytesPerSecond, TRANSFERS_PERIOD);
            rates.attachments.refill(now, byte_rate);
            rates.attachments.allows(byte_rate, message_bytes)
        };

        let in_window = || room.as_ref().map_or(0, |room| room.entries_of(bank));
        let rejection = if room.as_ref().is_some_and(|room| !room.admits(bank)) {
            Rejection::IdWindowFull
        } else if !self.disk.admits(&mut rates.unarchived, in_window) {
            Rejection::DisksFull
        } else if is_new_client && !rates.new_clients.allows(client_rate, 1) {
            Rejection::NewClientLimit
        } else if !rates.transfers.allows(transfer_rate, transfers)
            || !rates.refusals.allows(refusal_rate, 0)
            || id_reads > 0 && !rates.id_reads.allows(read_rate, id_reads)
        {
            Rejection::TransferRateLimit
        } else if !allows_messages {
            Rejection::AttachmentRateLimit
        } else {
            rates.transfers.take(transfers);
            rates.id_reads.take(id_reads);
            rates.attachments.take(message_bytes);
            rates.new_clients.take(is_new_client.into());
            rates.clients.insert(id.client);
            self.disk.charge(Some(&mut rates.unarchived), request);
            return Ok(id_reads);
        };
        Err(OverLimit {
            rejection,
            may_have_run: !state_machine.has_never_run(id),
        })
    }

    /// Charges a bank for those of a request's transfers that were refused. They cost every replica
    /// as much as payments do, and the ledger's limits stop none of that work. Duplicates are left
    /// out, since a bank must be able to send its payments again, and they are charged as reads.
    pub fn charge_refusals(&mut self, request: &Request, outcomes: &[Outcome]) {
        let is_waste = |it: &&Outcome| !matches!(it, Outcome::Accepted | Outcome::DuplicateId);
        let refused = outcomes.iter().filter(is_waste).count() as u64;
        if refused > 0
            && let Caller::Bank(bank) = request.id().caller
        {
            self.banks.entry(bank).or_default().refusals.take(refused);
        }
    }
}

/// The client IDs whose requests have recently been admitted, so that each is charged as a new
/// client only once.
///
/// The state machine's table of clients is not enough for this. It has no entry for a client until
/// the client's first request has been applied, and never gets one if the table is full. Every
/// request from such a client would count as a new client.
#[derive(Default)]
struct RecentClients {
    newer: BTreeSet<ClientId>,
    older: BTreeSet<ClientId>,
}

impl RecentClients {
    fn contains(&self, client: ClientId) -> bool {
        self.newer.contains(&client) || self.older.contains(&client)
    }

    fn insert(&mut self, client: ClientId) {
        if self.newer.insert(client) && self.newer.len() >= RECENT_CLIENTS {
            self.older = std::mem::take(&mut self.newer);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Tries to take `count` tokens every millisecond, for `seconds` seconds from second `start`.
    /// Returns how many tokens were taken.
    fn taken(
        bucket: &mut TokenBucket<Instant>,
        start: u64,
        seconds: u64,
        per_second: u64,
        count: u64,
    ) -> u64 {
        let rate = Rate {
            tokens: per_second,
            burst: per_second,
            period: TRANSFERS_PERIOD,
        };
        let offer = |millis| {
            bucket.refill(Instant(0) + Duration::from_millis(millis), rate);
            let allowed = bucket.allows(rate, count);
            let taken = if allowed { count } else { 0 };
            bucket.take(taken);
            taken
        };
        (start * 1000..(start + seconds) * 1000).map(offer).sum()
    }

    #[test]
    fn a_bucket_gives_one_burst_and_then_its_rate_however_long_it_was_idle() {
        assert_eq!(taken(&mut TokenBucket::default(), 5000, 10, 100, 10), 1090);
        assert_eq!(taken(&mut TokenBucket::default(), 0, 10, 0, 1), 0);
    }

    #[test]
    fn a_request_larger_than_the_bucket_is_paid_for_afterwards_at_the_newest_rate() {
        let mut bucket = TokenBucket::default();
        assert_eq!(taken(&mut bucket, 0, 150, 100, 10_000), 20_000);
        assert_eq!(taken(&mut bucket, 150, 1, 100, 1), 0);
        assert_eq!(taken(&mut bucket, 151, 1, 1_000_000, 1), 1000);
    }

    #[test]
    fn a_client_that_keeps_sending_is_remembered_among_any_number_of_others() {
        let mut clients = RecentClients::default();
        for other in 2..10_000 {
            clients.insert(ClientId(if other % 500 == 2 { 1 } else { other }));
            assert!(clients.contains(ClientId(1)));
        }
        assert!(clients.newer.len() + clients.older.len() < 2 * RECENT_CLIENTS);
    }
}
