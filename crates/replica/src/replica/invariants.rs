//! The replica's checks of its own state, which run after every poll, in release builds too.
//!
//! A failed check panics before the poll's messages, replies and writes are released. So a bug
//! stops one replica while the others carry on, and cannot spread through a wrong ack or a wrong
//! superblock.
//!
//! Every check takes constant time, and depends only on this replica's own logic. No message, call
//! or disk contents may be able to make a check fail, and `crates/fuzz` tests that. The protocol
//! checks its own state in `Node::check_invariants`.

use mendlog_base::Head;
use mendlog_vsr::RoleInfo;

use super::Replica;

impl Replica {
    /// Panics if the parts of the replica disagree with each other.
    pub(super) fn check_invariants(&mut self) {
        self.log.check_invariants();
        self.check_commit_point();
        self.check_superblock();
        self.check_role();
    }

    fn check_commit_point(&mut self) {
        let commit = self.log.commit();
        let earlier = std::mem::replace(&mut self.checked_commit, commit);
        assert!(
            commit.blocks >= earlier.blocks,
            "the commit point went back"
        );

        let applied = self.applier.applied().unwrap_or(Head::GENESIS);
        assert!(
            applied.blocks <= commit.blocks,
            "an uncommitted entry was applied"
        );

        let checkpoint = self
            .applier
            .checkpoints
            .current
            .map_or(Head::GENESIS, |it| it.head);
        assert!(
            checkpoint.blocks <= commit.blocks,
            "the checkpoint is beyond the commit point"
        );
    }

    /// Checks rule 13: the log and the superblock are never written at once, and the superblock
    /// never names log blocks that are not flushed.
    fn check_superblock(&self) {
        let writer = &self.superblock_writer;
        assert!(
            !(writer.is_writing() && self.log.is_writing()),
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

    fn check_role(&self) {
        let role = self.node.role_info();
        let led_view = match role {
            RoleInfo::Primary { view, .. } => Some(view),
            _ => None,
        };
        assert_eq!(
            self.sequencer.as_ref().map(|sequencer| sequencer.view()),
            led_view,
            "only a primary has a sequencer, and only for its own view"
        );
        assert!(
            self.candidacy.fetch.is_none() || role == RoleInfo::Candidate,
            "only a candidate fetches a log"
        );
        if let Some(sequencer) = &self.sequencer {
            sequencer.check_invariants(self.log.head());
        }
    }
}
