//! Tells the primary which deadlines a request's posts will be judged by.

use mendlog_base::Timestamp;
use mendlog_ledger::{Request, Transfer, TransferKind};

use crate::StateMachine;

impl StateMachine {
    /// For each post in a request, the deadline of its hold, or `None` if the applied log has no
    /// such hold open. It blocks `apply` if there are any posts.
    pub fn deadlines_of_posts(&self, request: &Request) -> Vec<Option<Timestamp>> {
        let transfers = request
            .operations()
            .filter_map(|it| it.as_transfer().copied());
        let is_post = |it: &Transfer| matches!(it.kind, TransferKind::Post { .. });
        let posts: Vec<Transfer> = transfers.filter(is_post).collect();
        if posts.is_empty() {
            return Vec::new();
        }
        self.with_ledger(|ledger| posts.iter().map(|it| ledger.deadline_for(it)).collect())
            .1
    }
}
