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

use super::Replica;

impl Replica {
    /// Panics if the owners disagree with each other, or one with itself.
    pub(super) fn check_invariants(&mut self) {
        self.replication.check_invariants();
        self.requests.check_invariants(&self.replication);

        let commit = self.replication.log().commit();
        let applied = self.support.apply.applied().unwrap_or(Head::GENESIS);
        assert!(
            applied.blocks <= commit.blocks,
            "an uncommitted entry was applied"
        );

        let checkpoint = self
            .support
            .apply
            .checkpoints()
            .current
            .map_or(Head::GENESIS, |it| it.head);
        assert!(
            checkpoint.blocks <= commit.blocks,
            "the checkpoint is beyond the commit point"
        );
    }
}
