//! What a replica may serve at present, and why it may not serve the rest.
//!
//! [`Permits::decide`] is the only place that combines the reasons. A [`Blocked`] reason gives the
//! callers' refusal and the metric's label, and `replica/trouble.rs` turns it into the status text.

use crate::{Blocked, Rejection, Unavailability, Wait};

/// Whether one kind of work may be done.
pub(crate) type Permit = Result<(), Blocked>;

/// What [`Permits`] are decided from.
pub(crate) struct Facts {
    /// Why the log cannot grow, if it cannot: a lost entry, full disks or a full log.
    pub halt: Option<Blocked>,
    /// Whether the cluster is cleared to serve.
    pub clearance: Permit,
    /// Whether enough replicas have found archived entries to be lost.
    pub has_archive_loss: bool,
    /// Whether the applied log ends in a restore that the operator has not opened.
    pub is_closed: bool,
    /// Whether the lost entry is an archived one, whose loss the operator may accept.
    pub is_loss_acceptable: bool,
    /// Whether this disk has room for a control entry, even if it counts as full.
    pub has_room_for_controls: bool,
    /// Whether this replica has caught up since it started (rule 1).
    pub is_caught_up: bool,
    /// Whether a majority is known to have recorded all that this replica has applied (rule 17).
    pub is_commit_confirmed: bool,
    /// Whether a hash has shown that the view's log extends this replica's (rule 17).
    pub is_prefix_verified: bool,
}

/// What a replica may serve.
pub(crate) struct Permits {
    halt: Option<Blocked>,
    /// Sending writes to the primary. Until then they wait in the frontend.
    pub forwarding: Permit,
    /// Logging accounts, transfers and expiries.
    pub payments: Permit,
    /// Logging controls.
    pub controls: Permit,
    /// Logging the `Archived` entry that lets history be pruned.
    pub pruning_marks: Permit,
    /// Looking up the first answer to a request that has run.
    pub retries: Permit,
    /// Answering queries and feeds, and signing receipts.
    pub reads: Permit,
}

impl Permits {
    /// The permits of a replica that has not joined its cluster.
    pub const NONE: Self = Self {
        halt: None,
        forwarding: Err(Blocked::Starting),
        payments: Err(Blocked::Starting),
        controls: Err(Blocked::Starting),
        pruning_marks: Err(Blocked::Starting),
        retries: Err(Blocked::Starting),
        reads: Err(Blocked::Starting),
    };

    /// Decides what may be served.
    pub fn decide(facts: Facts) -> Self {
        let require = |holds, blocked| if holds { Ok(()) } else { Err(blocked) };
        let cleared = || facts.clearance.clone();
        let log_unless_halted = |is_exempt: bool| match &facts.halt {
            Some(halt) if !is_exempt => Err(halt.clone()),
            _ => cleared(),
        };
        // Refusing the `Archived` entry would keep the disks full.
        let frees_room = facts.halt == Some(Blocked::DisksFull) && facts.has_room_for_controls;
        let retries = cleared().and(require(facts.is_commit_confirmed, Blocked::Unconfirmed));
        let is_current = facts.is_caught_up && facts.is_prefix_verified;
        Self {
            // A halted primary refuses writes at once, which serves the caller better than a wait.
            forwarding: cleared().or_else(|blocked| require(facts.halt.is_some(), blocked)),
            payments: log_unless_halted(false)
                .and(require(!facts.has_archive_loss, Blocked::ArchiveLost))
                .and(require(!facts.is_closed, Blocked::Closed)),
            // The operator accepts a loss with a control.
            controls: log_unless_halted(facts.is_loss_acceptable),
            pruning_marks: log_unless_halted(facts.is_loss_acceptable || frees_room),
            reads: retries
                .clone()
                .and(require(is_current, Blocked::Unconfirmed)),
            retries,
            halt: facts.halt,
        }
    }

    /// Why the log cannot grow even in a cluster that is cleared to serve, if it cannot.
    pub fn halt(&self) -> Option<&Blocked> {
        self.halt.as_ref()
    }

    /// Whether writes are halted because too few reachable replicas have room.
    pub fn is_cluster_full(&self) -> bool {
        self.halt == Some(Blocked::DisksFull)
    }

    /// The reason to report to the operator, if anything is blocked. A closed ledger comes last, since
    /// the operator cannot open it while anything else is in doubt.
    pub fn blocked(&self) -> Option<&Blocked> {
        [&self.payments, &self.reads]
            .into_iter()
            .filter_map(|permit| permit.as_ref().err())
            .min_by_key(|&blocked| *blocked == Blocked::Closed)
    }

    /// The doubt that keeps this replica from serving, if there is one.
    pub fn wait(&self) -> Option<&Wait> {
        match &self.reads {
            Err(Blocked::Waiting(wait)) => Some(wait),
            _ => None,
        }
    }

    /// What to tell a caller who has waited too long, if a halt or a wait is the cause.
    pub fn refusal(&self) -> Option<Rejection> {
        self.halt().or(self.reads.as_ref().err())?.rejection()
    }

    /// What to tell a caller whose look-up has waited too long, if look-ups may not start.
    pub fn lookup_refusal(&self) -> Option<Rejection> {
        let blocked = self.retries.as_ref().err()?;
        let passing = Rejection::Unavailable(Unavailability::Reloading);
        Some(blocked.rejection().unwrap_or(passing))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Which of payments, controls, pruning marks, retries and reads are allowed.
    fn allowed(change: fn(&mut Facts)) -> String {
        let mut facts = Facts {
            halt: None,
            clearance: Ok(()),
            has_archive_loss: false,
            is_closed: false,
            is_loss_acceptable: false,
            has_room_for_controls: true,
            is_caught_up: true,
            is_commit_confirmed: true,
            is_prefix_verified: true,
        };
        change(&mut facts);
        let permits = Permits::decide(facts);
        let all = [
            ("payments", permits.payments),
            ("controls", permits.controls),
            ("marks", permits.pruning_marks),
            ("retries", permits.retries),
            ("reads", permits.reads),
        ];
        let names: Vec<_> = all
            .iter()
            .filter(|it| it.1.is_ok())
            .map(|it| it.0)
            .collect();
        names.join(" ")
    }

    #[test]
    fn each_reason_blocks_only_what_it_must() {
        assert_eq!(allowed(|_| {}), "payments controls marks retries reads");
        assert_eq!(
            allowed(|it| it.halt = Some(Blocked::EntryLost)),
            "retries reads"
        );
        assert_eq!(
            allowed(|it| it.halt = Some(Blocked::DisksFull)),
            "marks retries reads"
        );
        assert_eq!(
            allowed(|it| it.has_archive_loss = true),
            "controls marks retries reads"
        );
        assert_eq!(
            allowed(|it| it.is_closed = true),
            "controls marks retries reads"
        );
        assert_eq!(
            allowed(|it| it.is_prefix_verified = false),
            "payments controls marks retries"
        );
        assert_eq!(
            allowed(|it| it.is_commit_confirmed = false),
            "payments controls marks"
        );
    }

    #[test]
    fn nothing_is_exempt_from_clearance() {
        let uncleared = |facts: &mut Facts| {
            facts.clearance = Err(Blocked::Starting);
            facts.halt = Some(Blocked::DisksFull);
            facts.is_loss_acceptable = true;
        };
        assert_eq!(allowed(uncleared), "");
    }
}
