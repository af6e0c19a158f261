//! The order of writes to the log and the superblock (rule 13), and what the superblock records.

use mendlog_cluster::slow_disks::PendingWrites;
use mendlog_datadir::superblock::{Critical, State};
use mendlog_replica_api::context::Context;

use super::Replication;
use crate::members::MachineClaims;
use crate::replica::support::Support;

impl Replication {
    /// Starts the next write of the superblock or the log.
    pub fn poll_disk(&mut self, cx: &mut Context, support: &mut Support) {
        let applied = support.apply.applied().map_or(0, |applied| applied.blocks);
        let round_trip = support.cluster.placement().lowest_round_trip();
        let append_time = self.log.usual_write_time();
        (self.superblock_writer).observe_log(cx, append_time, self.log.head(), round_trip);
        // The superblock and the log usually take turns on the disk. The superblock goes first, since
        // acks are waiting for it.
        let wanted = self.wanted_superblock(cx, support);
        if (self.commit_recorder).is_awaited(self.superblock_writer.state(), &wanted) {
            let acked = self.commit_recorder.commit(&self.log);
            (self.superblock_writer).poll_to_record(cx, wanted, self.log.activity(), acked);
        } else {
            self.superblock_writer.poll(cx, wanted, self.log.activity());
        }
        let recorded = self
            .superblock_writer
            .critical()
            .filter(|_| self.superblock_writer.allows_append())
            .filter(|_| support.fencing.may_write(&self.log))
            // Record a view before writing any of its blocks. Startup takes an end mark of a later
            // view as a sign that a superblock is lost (rule 14).
            .filter(|critical| critical.hard_state.view >= wanted.critical.hard_state.view)
            // Write an entry that raises the level to the log only after the superblock says that
            // the disk requires that level (rule 18). Otherwise an older release could start on
            // this disk after a crash, find the entry, and acknowledge it.
            .filter(|critical| critical.levels.required >= wanted.critical.levels.required);
        self.log
            .poll(cx, recorded.map(|critical| critical.truncations), applied);
        let pending = PendingWrites {
            log: self.log.pending_since(),
            superblock: self.superblock_writer.pending_since(),
        };
        support.cluster.observe_writes(cx, pending);
    }

    /// Writes the superblock, and nothing else, to record a proposed or newly joined founding.
    pub fn record_founding(&mut self, cx: &mut Context, support: &Support) {
        let wanted = self.wanted_superblock(cx, support);
        self.superblock_writer.poll(cx, wanted, self.log.activity());
    }

    /// The state that the superblock should record now.
    fn wanted_superblock(&self, cx: &Context, support: &Support) -> State {
        let checkpoints = support.apply.checkpoints();
        let critical = Critical {
            levels: cx.levels.recorded(),
            hard_state: self.node.hard_state(),
            truncations: self.log.truncations(),
            checkpoint: checkpoints.current,
            previous: checkpoints.previous,
            gap: checkpoints.gap,
            floor: checkpoints.floor,
            loss: support
                .upkeep
                .repairer()
                .summary()
                .loss
                .map(|(loss, _)| loss),
            membership: support.fencing.founder().membership(),
            roster: support.members.to_store(),
            machines: MachineClaims::to_store(cx, support.fencing.has_served()),
            id_window: support.apply.formatted_id_window(),
        };
        State {
            critical,
            head: self.log.recordable(),
            commit: self.commit_recorder.commit_for_superblock(&self.log),
            scrubbed: support.upkeep.scrubber().hint(),
            lost_in_archive: support.upkeep.archiver().lost_block(),
            continued_from: support.fencing.halted_at(),
            last_move: support.fencing.environments().last_move(),
        }
    }

    /// Checks rule 13: the log is never written beside a superblock that relies on its end marks, and
    /// the superblock never names log blocks that are not flushed.
    pub(super) fn check_superblock(&self) {
        let writer = &self.superblock_writer;
        assert!(
            !(writer.excludes_appends() && self.log.is_writing()),
            "the log and the superblock are being written at once"
        );
        assert!(
            writer.has_flushed() || !self.node.is_caught_up(),
            "a replica is caught up before it has flushed a superblock"
        );
        let durable = writer.state();
        if durable.critical.truncations == self.log.truncations() {
            assert!(
                durable.head.blocks <= self.log.recordable().blocks,
                "the superblock's head is beyond the flushed log"
            );
        }
    }
}
