//! How this replica is: what it tells its peers and its operator, and what it does about it.

use std::time::Duration;

use mendlog_base::{Head, Position};
use mendlog_books::Manifest;
use mendlog_store::{Address, BLOCK_SIZE};
use mendlog_vsr::{Office, Reason};

use super::Replica;
use crate::peers::{Alarms, Gossip};
use crate::shelf::{Remedies, Remedy, Situation};
use crate::{FlowStatus, MemoryStatus, Note, Refusal, Role, Status};

impl Replica {
    pub fn status(&self) -> Status {
        let shelf = &self.keeper.shelf;
        let ledger = shelf.books().map(|books| books.glance()).unwrap_or_default();
        Status {
            view: self.node.oath().view,
            role: self.role(),
            durable: self.recorder.durable().head.position,
            commit: self.log.commit().position,
            applied: self.applied().position,
            checkpoint: shelf.current.map_or(Position(0), |checkpoint| checkpoint.head.position),
            accounts: ledger.accounts,
            open_holds: ledger.open_holds,
            holds_by_bank: shelf.books().map(|books| books.hold_counts()).unwrap_or_default(),
            damaged_blocks: self.damaged_blocks(),
            missing_blocks: self.missing_blocks(),
            trouble: self.trouble().unwrap_or_default(),
            chores: self.keeper.chores(),
            catch_up: self.keeper.catch_up(&self.cx),
            scrub_progress: self.scrubber.progress(shelf),
            stored_bytes: (shelf.stored_blocks() + self.log.head().blocks)
                .saturating_sub(self.missing_blocks())
                * BLOCK_SIZE as u64,
            free_bytes: self.health.free_bytes(),
            counters: self.cx.counters,
            flow: self.flow_status(),
            memory: MemoryStatus {
                accounts: ledger.account_bytes,
                holds: ledger.hold_bytes,
                id_index: shelf.books().map_or(0, |books| books.index_bytes()),
                block_caches: self.cx.store.cached_bytes(),
            },
            archive: None,
            clock: self.clocks.bounds(&self.cx, self.peers.in_touch(&self.cx), self.log.head().time),
            peer_clocks: self.clocks.peer_statuses(),
            peers: self.peers.statuses(&self.cx),
            founding: self.cx.founding,
            foreign_peers: self.founder.foreign_peers(&self.cx),
            diverged_peers: self.divergence.peers(&self.cx),
            stopped: self.stopped,
        }
    }

    fn flow_status(&self) -> FlowStatus {
        let (cx, desk) = (&self.cx, self.desk.as_ref());
        let (window_used, window_limit) = desk.map(|desk| desk.window_status(cx)).unwrap_or_default();
        let (point_reads, scans) = self.reader.queue_status(cx.now);
        FlowStatus {
            point_reads,
            scans,
            background_share: self.budget.share(),
            admission: self.door.queue_status(cx.now),
            admission_limit: self.door.admission_limit(cx) as u64,
            sequencer: desk.map(|desk| desk.queue_status(cx.now)).unwrap_or_default(),
            window_used: window_used as u64,
            window_limit: window_limit as u64,
        }
    }

    pub(super) fn poll_condition(&mut self) {
        let (commit, applied) = (self.log.commit(), self.applied());
        self.health.poll(&mut self.cx, commit, self.recorder.durable().head, applied);
        if self.desk.as_ref().is_some_and(|desk| desk.is_saturated()) {
            self.health.excuse_lateness();
        }
        if self.working != self.node.working_view() {
            (self.working, self.working_since) = (self.node.working_view(), self.cx.now);
            self.fetch_hung &= self.working.is_none();
        }
        let cx = &self.cx;
        let full = self.health.is_full(cx);
        self.alarms = Alarms {
            // One that is cut off cannot know that nobody has it.
            lost: self.mender.summary().loss.is_some() && self.peers.has_majority(cx),
            full,
            // Peers wait for a replica that says this, so one that cannot get on with it must not.
            recomputing: self.keeper.is_recomputing()
                && !self.keeper.is_stuck(cx)
                && !self.health.must_not_grow(cx),
            fetching: (!self.keeper.shelf.has_whole_checkpoint()).then(|| self.keeper.shelf.chapters()),
            reluctant: self.reason_not_to_lead().is_some(),
            loading: self.keeper.is_loading(cx),
        };
        if !self.awaited_loaders().is_empty() {
            // No view is overdue yet.
            self.working_since = cx.now;
        }
        self.halt = self.reason_to_halt();
        let is_cramped = full || self.halt == Some(Refusal::DisksFull);
        self.cramped_since = is_cramped.then(|| self.cramped_since.unwrap_or(cx.now));
        if self.peers.should_tell(&mut self.cx, self.alarms) {
            self.gossip();
            self.take_stock();
        }
    }

    /// Why this replica would make a poor primary, if it would.
    fn reason_not_to_lead(&self) -> Option<Reason> {
        let (cx, heard_commit) = (&self.cx, self.log.heard_commit());
        let keeps_up = |applied: Head| heard_commit.blocks <= applied.blocks + cx.tuning.window_blocks * 2;
        if self.retiring {
            Some(Reason::Shutdown)
        } else if self.health.is_full(cx) || self.halt == Some(Refusal::DisksFull) {
            // Another may be in touch with more replicas that have room.
            Some(Reason::DiskFull)
        } else if !self.keeper.applied().is_some_and(keeps_up) {
            Some(Reason::Lagging)
        } else if self.node.is_remote() || self.misses.are_chronic() {
            Some(Reason::PoorLinks)
        } else {
            self.health.is_slow(cx).then_some(Reason::Slow)
        }
    }

    /// The rule on a lost entry, and its like for full disks.
    fn reason_to_halt(&self) -> Option<Refusal> {
        let alarms = self.peers.gossip(&self.cx).map(|(_, gossip)| gossip.alarms).chain([self.alarms]);
        let (full, roomy) =
            (alarms.clone().filter(|it| it.full).count(), alarms.clone().filter(|it| !it.full).count());
        if self.mender.summary().loss.is_some() || alarms.clone().any(|it| it.lost) {
            Some(Refusal::DataLoss)
        } else if full > 0 && roomy < self.cx.quorums.majority() {
            Some(Refusal::DisksFull)
        } else {
            None
        }
    }

    /// Whether to let others stand first. When full disks leave no better choice, that only delays reads.
    pub(super) fn defers(&self) -> bool {
        let no_better = || self.peers.gossip(&self.cx).all(|(_, gossip)| gossip.alarms.reluctant);
        self.alarms.reluctant && !(self.halt == Some(Refusal::DisksFull) && no_better())
    }

    fn gossip(&mut self) {
        let shelf = &self.keeper.shelf;
        let whole = shelf.manifest().filter(|_| shelf.has_whole_checkpoint());
        let own_latency = self.desk.as_mut().map(|desk| desk.take_worst_latency());
        self.misses.end_period(self.cx.quorums.witnesses());
        self.health.observe_latency(&self.cx, own_latency);
        let durable = self.recorder.durable();
        let gossip = Gossip {
            boot: self.cx.boot,
            view: self.node.oath().view,
            role: self.role(),
            standing: self.node.standing(),
            alarms: self.alarms,
            hears: self.peers.in_touch(&self.cx),
            diverged: self.divergence.peers(&self.cx),
            commit: self.log.commit(),
            rank: (durable.oath.log_view, durable.head.blocks),
            may_be_copied: self.log.may_be_copied(),
            applied: self.applied().position,
            checkpoints: whole.map_or([None; 2], |_| [shelf.current, shelf.previous]),
            load_blocks: whole.map_or(0, Manifest::load_blocks),
            damaged_blocks: self.damaged_blocks(),
            missing_blocks: self.missing_blocks(),
            chime: self.clocks.chime(&self.cx),
            latency_micros: own_latency.unwrap_or_default().as_micros() as u64,
            timeouts: self.detector.update(&self.cx, self.node.round_trip()),
        };
        self.peers.tell(&mut self.cx, gossip);
        let told =
            self.peers.gossip(&self.cx).map(|(_, gossip)| Duration::from_micros(gossip.latency_micros)).max();
        let latency = own_latency.or(told).unwrap_or_default();
        self.budget.observe(&self.cx, latency, gossip.applied, self.log.heard_commit().position);
    }

    /// The decisions that can wait for the next gossip.
    fn take_stock(&mut self) {
        self.adjust_slack();
        if self.has_working_books()
            && let Some(roster) = self.remedies.for_lost_roster(&self.cx, &self.mender)
        {
            self.keeper.write_again(&mut self.cx, roster);
        }
        let (cx, shelf) = (&self.cx, &self.keeper.shelf);
        self.mender
            .retain(|block, _| !matches!(block.address, Address::Volume(name, _) if !shelf.keeps(name)));

        let (primary, has_working_books) =
            (cx.quorums.owner(self.node.oath().view), self.has_working_books());
        let held = self.log.commit().min(self.log.flushed());
        let situation = Situation { primary, has_working_books, held };
        let remedy = Remedies::for_divergence(cx, &self.peers, shelf)
            .or_else(|| self.remedies.for_loss(cx, &self.peers, &self.keeper, &self.mender, situation));
        // Books that still answer most reads are not put away when there is no room to make new ones.
        let has_room = !self.alarms.full || !has_working_books;
        let can_be_done = |remedy: &Remedy| {
            remedy.head().blocks <= held.blocks
                && !self.log.contradicts(remedy.head())
                && (has_room || !matches!(remedy, Remedy::Recompute(_)))
        };
        if let Some(remedy) = remedy.filter(can_be_done) {
            self.start_over(remedy);
        }
        if matches!(self.node.office(), Office::Primary { .. })
            && self.should_make_way()
            && let Some(reason) = self.reason_not_to_lead()
        {
            self.node.resign(reason);
        }
    }

    fn adjust_slack(&mut self) {
        let slack = self.detector.slack(&self.cx);
        match (self.node.slack().is_zero(), slack.is_zero()) {
            (true, false) => self.cx.note(Note::Unsteady),
            (false, true) => self.cx.note(Note::Steady),
            _ => {}
        }
        self.node.set_slack(slack);
    }

    fn should_make_way(&self) -> bool {
        let cx = &self.cx;
        let is_better = |(_, peer): (_, &Gossip)| peer.role == Role::Backup && !peer.alarms.reluctant;
        let has_heir = self.peers.gossip(cx).any(is_better) && self.peers.has_majority(cx);
        // In an overloaded cluster every replica is slow by turns, and a view change only adds to the work.
        let is_able = self.has_working_books() && !self.alarms.full && !self.retiring;
        let trial = cx.tuning.timeout * if is_able && self.health.is_slow(cx) { 16 } else { 1 };
        // Disks fill together, and an heir may not have heard yet. With no room for a new view, reads would stop.
        let is_news = self.cramped_since.is_some_and(|since| cx.now - since < cx.tuning.gossip_period() * 3);
        self.alarms.reluctant && has_heir && cx.now - self.working_since > trial && !is_news
    }

    fn has_working_books(&self) -> bool {
        self.keeper.applied().is_some() && !self.health.books_have_stopped(&self.cx)
    }

    fn applied(&self) -> Head {
        self.keeper.applied().unwrap_or(Head::GENESIS)
    }

    fn role(&self) -> Role {
        match self.node.working_view() {
            _ if self.stopped.is_some() => Role::Recovering,
            _ if !self.node.is_confirmed() || self.keeper.applied().is_none() => Role::Recovering,
            Some(_) if self.desk.is_some() => Role::Primary,
            Some(_) => Role::Backup,
            None => Role::ChangingView,
        }
    }

    fn damaged_blocks(&self) -> u64 {
        self.mender.summary().damaged + self.recorder.damaged_blocks() + u64::from(self.log.hole().is_some())
    }

    fn missing_blocks(&self) -> u64 {
        self.keeper.missing_blocks() + self.log.heard_commit().blocks.saturating_sub(self.log.head().blocks)
    }
}
