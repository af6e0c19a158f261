//! Builds the status text that explains why writes are refused, and tells the operator what to do.
//! `docs/troubleshooting.md` quotes these messages.

use mendlog_base::{Level, Position, ReplicaSet};
use mendlog_cluster::acks::AckFailure;
use mendlog_replica_api::message::Alarms;
use mendlog_store::{BLOCK_SIZE, BlockRef};
use mendlog_vsr::TrustLevel;

use super::Replica;
use super::life_cycle::Stage;
use super::stalemate;
use crate::request::{budget_notice, early_ids_notice, undated_ids_notice, unverifiable_notice};
use crate::{Blocked, Role};

const BRING_BACK: &str = "start a replica that has it, or put the bytes back from a backup";
const LAST_RESORT: &str = "if what it needs is lost for good, see `mendlog recover --help`";
const GONE_FOR_GOOD: &str =
    "if those that are down are gone for good, see \"A lost site\" in docs/troubleshooting.md";
const SUPERBLOCK_LOST: &str =
    "this replica has lost its superblock but still has its log, so do not empty its directory";
const KEEP_EVERYTHING: &str = "a replica may not start from it, so restart none, keep every disk and \
    store, and upgrade to a release that reads it";
const CLOSED: &str =
    "the ledger has been restored, and is closed; check it, and then run `mendlog open`";
const OWN_DISK_FULL: &str = "this replica's disk is full, and the others go on without it; it catches up when there is room";
const DISK_STALLED: &str = "this replica acknowledges nothing, because writes to its disk fail or do not finish; its \
    log has any errors; repair or replace the disk";
const UNHEARD: &str = "this replica acknowledges nothing, because the primary does not hear it; check its connections \
    to its peers";
const LEFT_BEHIND: &str = "this replica has fallen behind the others, and turns callers away until \
    it has caught up; if that lasts, check its links, disk and processors";
const PRIMARY_UNHEARD: &str = "this replica does not hear the primary, and the others go on \
    without it; check its connections to its peers";

impl Replica {
    /// The text for the status's `trouble` field, or `None` if nothing is wrong.
    pub(super) fn trouble(&self) -> Option<String> {
        if let Some(reason) = self.stage.stopped() {
            return Some(format!(
                "this replica has stopped: {reason}; {}",
                reason.advice()
            ));
        }
        if let Stage::Opening(unreadable) = &self.stage {
            return Some(unreadable.trouble());
        }
        if let Some(why) = self.roster_trouble() {
            return Some(why);
        }
        let loaders = self.support.cluster.awaited_loaders(&self.cx);
        let awaited = self.support.upkeep.repairer().summary().awaiting_archive;
        let why = match self.why_halted() {
            Some(why) => why,
            None if let Some(block) =
                awaited.or(self.support.apply.reload_actions().awaiting_archive)
                && !self.support.upkeep.repairer().may_yet_arrive(&block) =>
            {
                let what = self.describe(block, None);
                return Some(format!(
                    "no replica in reach has an intact copy of {what}, and the archive is not answering; whatever \
                     needs it waits until the archive does"
                ));
            }
            None if self.support.cluster.health().is_full(&self.cx) => {
                return Some(OWN_DISK_FULL.into());
            }
            None if let Some(why) = self.why_unchecked() => return Some(why),
            None if let Some(why) = self.why_machines_object() => why,
            None if let Some(stalemate) =
                self.replication.stalemate(&self.cx, &self.support.cluster) =>
            {
                stalemate::describe(stalemate)
            }
            None if let Some(failure) = self.support.cluster.acks().failure(&self.cx) => {
                return Some(match failure {
                    AckFailure::DiskStalled => DISK_STALLED.into(),
                    AckFailure::Unheard => UNHEARD.into(),
                });
            }
            None if self.support.cluster.active().is_some()
                && (self.support.cluster.slow_disks())
                    .is_own_write_awaited(&self.cx, self.support.cluster.peers()) =>
            {
                return Some(DISK_STALLED.into());
            }
            None if self.support.cluster.active().is_some()
                && self.support.permits.payments == Err(Blocked::Closed) =>
            {
                CLOSED.into()
            }
            None if !loaders.is_empty() && self.cx.now - self.cx.started > self.cx.tuning.grace => {
                format!(
                    "replicas {loaders:?} are loading the ledger; the first to finish will lead"
                )
            }
            None if self.misses_the_primary() => return Some(PRIMARY_UNHEARD.into()),
            None if let Some(why) = self.why_view_change_is_slow() => why,
            None if let Some(why) = self.why_no_view() => {
                let keep_log = self
                    .support
                    .fencing
                    .founder()
                    .has_only_a_log()
                    .then_some(SUPERBLOCK_LOST);
                let last_resort = self.may_need_recovery().then_some(LAST_RESORT);
                let runbook = (!self.support.fencing.founder().hears_every_peer(&self.cx))
                    .then_some(GONE_FOR_GOOD);
                let parts = [Some(why.as_str()), keep_log, last_resort.or(runbook)];
                parts.into_iter().flatten().collect::<Vec<_>>().join("; ")
            }
            None if let Some(why) = self.why_no_commits().or_else(|| self.why_not_cleared()) => why,
            None => {
                return self
                    .support
                    .cluster
                    .left_behind(&self.cx)
                    .map(|_| LEFT_BEHIND.into());
            }
        };
        Some(format!("writes are refused: {why}"))
    }

    /// What the operator must put right, although this replica may still serve.
    pub(super) fn warnings(&self) -> Vec<String> {
        let leap = self
            .time_wait()
            .filter(|_| self.support.fencing.is_cleared());
        let unparsable = self.support.upkeep.repairer().summary().unparsable;
        let warnings = [
            unparsable.map(|damage| format!("{damage}; {KEEP_EVERYTHING}")),
            self.support.cluster.clocks().step_warning(),
            leap.map(|wait| wait.to_string()),
            self.support.upkeep.archiver().warning(),
            self.replication.watermarks().warning(&self.cx),
        ];
        warnings.into_iter().flatten().collect()
    }

    /// What the operator must know about the ledger, which makes no restart less safe.
    pub(super) fn notices(&self) -> Vec<String> {
        let reachable = self.support.cluster.peers().detector.reachable(&self.cx);
        let logged = self.replication.log().head().time;
        let clocks = self
            .support
            .cluster
            .clocks()
            .lead_warning(&self.cx, reachable, logged);
        let state_machine = self.support.apply.state_machine();
        let room = state_machine.and_then(|it| self.requests.id_space().window_room(it, &self.cx));
        let id_window = room.and_then(|room| room.warning());
        let senders = self
            .support
            .apply
            .undated_ids(self.support.upkeep.archiver());
        let levels = &self.cx.levels;
        let is_level_6 = levels.in_force() >= Level::V6;
        let has_archived = state_machine.is_some_and(|it| it.has_archived());
        let undated = undated_ids_notice(&senders, is_level_6 || has_archived);
        let id_room =
            state_machine.and_then(|it| self.requests.id_space().undated_room(it, &self.cx));
        let budget = id_room.and_then(|room| budget_notice(&room, logged));
        let unverifiable = state_machine
            .filter(|_| has_archived && levels.claim().offered >= Level::V6)
            .and_then(|it| {
                unverifiable_notice(&senders, !is_level_6 && it.stats().forgot_early_ids)
            });
        let early_ids = state_machine
            .filter(|it| is_level_6 && it.stats().has_unchecked_early_ids)
            .map(|it| early_ids_notice(it.stats().level));
        let loading = state_machine.map(|it| it.loading());
        let loading = loading.filter(|it| it.is_closed()).map(|it| {
            format!(
                "the ledger has loaded {} transfers, and takes no payment until you run `mendlog open`",
                it.count()
            )
        });
        let deadline = self
            .replication
            .leadership()
            .and(state_machine.filter(|_| loading.is_none()))
            .and_then(|it| it.stats().next_deadline);
        let expiry = deadline.and_then(|deadline| {
            let clocks = self.support.cluster.clocks();
            clocks.expiry_warning(&self.cx, reachable, logged, deadline)
        });
        let disks = self.support.cluster.slow_disks().notice(&self.cx);
        // A restored ledger may replay a load that ended long before its `Restored` entry.
        let applied_incarnation = state_machine.map(|it| it.stats().incarnation);
        let is_replaying = applied_incarnation != self.cx.founding.map(|it| it.incarnation);
        let notices = [
            loading.filter(|_| !is_replaying),
            self.support.apply.split().notice(),
            disks,
            clocks,
            expiry,
            id_window,
            undated,
            budget,
            unverifiable,
            early_ids,
        ];
        notices.into_iter().flatten().collect()
    }

    /// Why no view forms, if the cause is what the machines remember apart from their disks.
    fn why_machines_object(&self) -> Option<String> {
        let cx = &self.cx;
        let cluster = &self.support.cluster;
        if self.why_no_view().is_none() || self.misses_the_primary() {
            return None;
        }
        if let Some((replica, commit)) = self.replication.unreached_commit(cx, cluster) {
            let member = cx.roster.holder(replica).unwrap_or(replica);
            let position = commit.position;
            return Some(format!(
                "replica {member} calls this one but cannot be called back, and has committed position {position}, \
                 which no replica in touch has, so their disks may be old; check --peers and the network; if that \
                 caller belongs to a copy of the cluster, stop it"
            ));
        }
        if let Some((replica, shortfall)) = self.replication.shortfall(cx, cluster) {
            let member = cx.roster.holder(replica).unwrap_or(replica);
            let position = shortfall.head.position;
            return Some(format!(
                "the machine of replica {member} saw position {position} committed, or heard that from another, \
                 and no disk in touch has that entry, so they are old or a copy's; start any replica that is down, and check which disks are \
                 mounted; if the right ones are gone for good, see \"Old disks\" in docs/troubleshooting.md"
            ));
        }
        let present = self.in_touch();
        let founding = cx.founding?;
        let are_strangers = cx.members.is_majority(present)
            && self.replication.watermarks().are_strangers(cx, present)
            && self.replication.node().hard_state().log_view > founding.first_view();
        are_strangers.then(|| {
            format!(
                "the machines of replicas {present:?} have no founding files, so nothing shows that their disks are \
                 this cluster's; check which disks are mounted, and start the others; if the disks are right, write \
                 {founding} in one replica's founding file, and restart it"
            )
        })
    }

    /// Why this replica cannot take part, if its peers cannot compare its log with theirs (rule 17).
    fn why_unchecked(&self) -> Option<String> {
        let cx = &self.cx;
        let unsure = self.support.fencing.divergence().unsure_peers(cx);
        let is_stuck = match self.support.cluster.active() {
            Some(_) => self.replication.puller().is_starved(cx),
            None => cx.now - self.support.cluster.active_since() >= cx.tuning.normal_view_change(),
        };
        (is_stuck && !unsure.is_empty()).then(|| {
            format!(
                "replicas {unsure:?} cannot check that their log continues this one's, because that part of their \
                 history is pruned or damaged; bring the archive back; if it is up, either their disks or this one \
                 may be from a copy of the cluster, so check which disks are mounted, and erase none of them"
            )
        })
    }

    /// Whether `mendlog recover` may be the only way to a view: no replica is left to start, and some
    /// disk has lost something. It can give up payments, so it is not mentioned otherwise.
    fn may_need_recovery(&self) -> bool {
        self.support.fencing.founder().hears_every_peer(&self.cx)
            && self.has_some_disk_lost_anything()
    }

    /// Whether this replica or one in reach has lost its state or part of its log.
    fn has_some_disk_lost_anything(&self) -> bool {
        let mut peers = self.support.cluster.peers().gossip(&self.cx);
        self.support.fencing.founder().has_only_a_log()
            || self
                .support
                .fencing
                .founder()
                .hears_blank_and_member(&self.cx)
            || self.cx.founding.is_some() && !self.replication.node().trust_level().is_sound()
            || self
                .support
                .upkeep
                .repairer()
                .summary()
                .unobtainable
                .is_some()
            || self.damaged_blocks() > 0
            || peers.any(|(_, it)| !it.trust_level.is_sound() || it.damaged_blocks > 0)
    }

    /// Whether this replica is in no view only because it cannot hear the primary of a majority.
    fn misses_the_primary(&self) -> bool {
        let count = |role| {
            let gossip = self.support.cluster.peers().gossip(&self.cx);
            gossip.filter(|(_, it)| it.role == role).count()
        };
        count(Role::Primary) == 0
            && count(Role::Backup) + 1 >= self.cx.quorums.majority()
            && count(Role::Backup) > 0
            && self.why_no_view().is_some()
    }

    /// The status text for whatever blocks payments, unless it passes in moments or is only that
    /// the ledger is closed.
    fn why_halted(&self) -> Option<String> {
        // The superblock records a lost entry, so that is known even while joining.
        let recorded = self
            .support
            .upkeep
            .repairer()
            .summary()
            .loss
            .map(|_| &Blocked::EntryLost);
        let blocked = recorded.or(self.support.permits.blocked())?;
        let halt = match blocked {
            Blocked::EntryLost => self.why_entry_lost(),
            Blocked::ArchiveLost => self.why_archive_lost(),
            Blocked::LogFull => {
                "the log has used all its positions; carry the balances over to a new ledger".into()
            }
            Blocked::DisksFull => {
                let full = self.support.cluster.alarmed(&self.cx, |alarms| alarms.full);
                let needed = self.cx.quorums.majority();
                format!(
                    "the disks of replicas {full:?} are full; they resume when {needed} replicas have room"
                )
            }
            Blocked::Waiting(wait) => return Some(wait.to_string()),
            Blocked::Closed | Blocked::Starting | Blocked::Unconfirmed => return None,
        };
        let opening = self.opening_peers.members(&self.cx);
        let halt = match blocked {
            Blocked::EntryLost | Blocked::ArchiveLost if !opening.is_empty() => format!(
                "members {opening:?} have yet to read their disks, and may have a copy; apart from those, {halt}"
            ),
            _ => halt,
        };
        Some(match self.support.permits.wait() {
            Some(wait) => format!("{halt}; also, {wait}"),
            None => halt,
        })
    }

    fn why_entry_lost(&self) -> String {
        let Some((loss, position)) = self.support.upkeep.repairer().summary().loss else {
            let reporters = self.support.cluster.alarmed(&self.cx, |alarms| alarms.lost);
            return format!(
                "replicas {reporters:?} can get no intact copy of a committed entry; their status says which"
            );
        };
        let what = self.describe(loss.block, position);
        let or_accept = self.support.upkeep.epoch_of_local_loss(&self.support.apply).map_or(String::new(), |epoch| {
            format!(
                "; no store has it either, so if there is no copy, run `mendlog archive accept-loss --epochs {}`",
                epoch.number + 1
            )
        });
        format!("no replica in reach has an intact copy of {what}; {BRING_BACK}{or_accept}")
    }

    fn why_archive_lost(&self) -> String {
        let Some(loss) = self
            .support
            .upkeep
            .archiver()
            .loss(self.support.apply.checkpoints())
        else {
            let reporters = self
                .support
                .cluster
                .alarmed(&self.cx, |alarms| alarms.archive_lost);
            return format!(
                "replicas {reporters:?} have found entries to be missing from the archive or from the disks; their \
                 status says which; first check that --archive names the right stores"
            );
        };
        let epochs = loss.epoch + 1;
        format!(
            "no replica in reach and no store has an intact copy of {loss}; check that --archive names the \
             right stores and that they are mounted, and start any replica that is down; put the objects back, or if \
             there is no copy, run `mendlog archive accept-loss --epochs {epochs}` to go on without them"
        )
    }

    /// Why no view is active. Returns `None` if a view is active, or if an ordinary view change or
    /// cold start could still be under way.
    fn why_no_view(&self) -> Option<String> {
        let cx = &self.cx;
        if self.support.cluster.active().is_some()
            || cx.now - self.support.cluster.active_since() < cx.tuning.normal_view_change()
        {
            return None;
        }
        if let Some(why) = self
            .support
            .fencing
            .founder()
            .obstacle(cx, self.replication.node().hard_state().lost_state)
        {
            return Some(why);
        }
        let diverged = self.support.fencing.divergence().peers(cx);
        if !diverged.is_empty() {
            return Some(format!(
                "replicas {diverged:?} have committed other entries than this one, and are ignored; check which disks \
                 are mounted, erase none of them, and start the others"
            ));
        }
        let reachable = self.in_touch();
        let needed = cx.quorums.majority();
        Some(if reachable.len() < needed {
            format!(
                "only replicas {reachable:?} are in touch, and it takes {needed}; start or reconnect the others"
            )
        } else if let Some((block, position)) =
            self.support.upkeep.repairer().summary().unobtainable
        {
            let what = self.describe(block, position);
            format!(
                "{what} may have been acknowledged, and no replica in reach has an intact copy; {BRING_BACK}"
            )
        } else {
            let (needed, advice) = if reachable != cx.members.voters() {
                (cx.quorums.cold_start(), "start the others")
            } else if self.has_some_disk_lost_anything() {
                (needed, "give the empty ones their own disks back")
            } else {
                (
                    needed,
                    "none has lost anything, so look for slow or failing links and disks",
                )
            };
            let empty = self.which_are_empty().unwrap_or_default();
            format!(
                "replicas {reachable:?} have not been able to form a view; it takes {needed} whose disks are not \
                 empty, and hold between them all that may have been acknowledged; {empty}{advice}"
            )
        })
    }

    /// Why no view is active, if the cause is a slow disk.
    fn why_view_change_is_slow(&self) -> Option<String> {
        self.why_no_view()?;
        let cluster = &self.support.cluster;
        cluster.slow_disks().why_no_view(&self.cx, cluster.peers())
    }

    /// Names the replicas in touch that count as empty, if any do. Their directories need not look it.
    fn which_are_empty(&self) -> Option<String> {
        let peers = self.support.cluster.peers().gossip(&self.cx);
        let own = (self.cx.me, self.replication.node().trust_level());
        let all = peers.map(|(peer, it)| (peer, it.trust_level)).chain([own]);
        let empty = all.filter(|it| it.1 == TrustLevel::Empty && self.cx.roster.is_seat(it.0));
        let empty: ReplicaSet = empty.map(|it| it.0).collect();
        (!empty.is_empty()).then(|| {
            format!(
                "replicas {empty:?} count as empty, since their disks are new or have lost the record of what they \
                 acknowledged, and the rest are too few to show that none of their own disks is old; erase no disk; "
            )
        })
    }

    /// Why nothing can commit although views form, if that is so: the majority includes a replica
    /// that is still rebuilding, whose acks do not count yet.
    fn why_no_commits(&self) -> Option<String> {
        let cx = &self.cx;
        let is_rebuilding = |trust_level, alarms: Alarms| {
            trust_level != TrustLevel::CaughtUp && alarms.fetching.is_some()
        };
        let mut in_touch = self.in_touch();
        let mut rebuilding = ReplicaSet::NONE;
        if is_rebuilding(
            self.replication.node().trust_level(),
            self.support.cluster.alarms(),
        ) {
            rebuilding.insert(cx.me);
        }
        for (peer, gossip) in self.support.cluster.peers().gossip(cx) {
            // The primary may hear replicas that this one does not.
            in_touch = in_touch.iter().chain(gossip.hears.iter()).collect();
            if is_rebuilding(gossip.trust_level, gossip.alarms) {
                rebuilding.insert(peer);
            }
        }
        let counting = in_touch.minus(rebuilding);
        let needed = cx.quorums.majority();
        (!rebuilding.is_empty() && counting.len() < needed).then(|| {
            format!(
                "only replicas {counting:?} can acknowledge, and it takes {needed}; wait for replicas {rebuilding:?} \
                 to rebuild, or start the others"
            )
        })
    }

    /// Says that the view is not cleared to serve, once that has lasted too long to be routine.
    fn why_not_cleared(&self) -> Option<String> {
        let has_lasted = self.cx.now - self.support.cluster.active_since()
            > mendlog_replica_api::config::START_CHECK_PATIENCE;
        (self.support.cluster.active().is_some() && has_lasted && !self.support.fencing.is_cleared()).then(|| {
            "the primary has not yet cleared the cluster to serve; it must first replay its log, and hear from \
             a majority; its status says if it waits for anything else".into()
        })
    }

    /// Describes a block, and optionally an entry in it, with the file and byte offset where it is
    /// stored.
    fn describe(&self, block: BlockRef, position: Option<Position>) -> String {
        let (file, offset) = self.cx.store.geometry().place(block.address);
        let place = format!(
            "{}, at byte {} of {file}",
            block.address,
            offset.saturating_mul(BLOCK_SIZE as u64)
        );
        position.map_or(place.clone(), |position| {
            format!("the entry at position {position} ({place})")
        })
    }

    /// This replica, and the peers that it can reach.
    fn in_touch(&self) -> ReplicaSet {
        let detector = &self.support.cluster.peers().detector;
        detector.reachable(&self.cx).with(self.cx.me)
    }
}
