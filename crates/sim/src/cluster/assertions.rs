//! The assertions of scripted tests. An assertion runs the simulation for as long as it needs to,
//! so simulated time may pass during the call.

use std::sync::Arc;

use mendlog_base::{Position, ReplicaId, ReplicaSet, Timestamp};
use mendlog_ledger::{AccountId, Caller, Operation, Outcome};
use mendlog_offline::{Place, Verification};
use mendlog_replica::{Call, Reply, Role, ScrubReport, Status};
use mendlog_state::{Found, Query};

use super::{Cluster, Paid};
use crate::check::{Brief, Guarantee, ensure};
use crate::operations::transfer;
use crate::{Rng, SimulatedDisk, millis, replicas, seconds};

impl Cluster {
    /// Asserts that the running replicas answer a write and a read.
    #[track_caller]
    pub fn assert_serves(&mut self) -> &mut Self {
        self.assert_served_by(crate::numbers(self.running()))
    }

    /// Asserts that a write and a read are answered when only these replicas are called.
    #[track_caller]
    pub fn assert_served_by(&mut self, whom: impl IntoIterator<Item = u8>) -> &mut Self {
        let among = replicas(whom);
        // A ledger with no account takes no transfer.
        let request = match self.world.history.has_opened_accounts() {
            true => self.request(transfer(1, 2, 1)),
            false => self.request_all([mendlog_ledger::Operation::Account(crate::account(1000))]),
        };
        self.call_until_answered(among, &Call::Write(request));
        self.call_until_answered(among, &look_up());
        self
    }

    /// Asserts that no running replica acknowledges a write. The write that this sends may still be
    /// committed later, once the cluster has recovered.
    #[track_caller]
    pub fn assert_refuses_writes(&mut self) -> &mut Self {
        let request = self.request(transfer(3, 4, 1));
        self.assert_refused(self.running(), &Call::Write(request))
    }

    /// Asserts that no running replica answers a read.
    #[track_caller]
    pub fn assert_refuses_reads(&mut self) -> &mut Self {
        self.assert_refused(self.running(), &look_up())
    }

    /// Sends `call` to each replica in `among` repeatedly for three seconds, and asserts that every
    /// attempt is refused.
    #[track_caller]
    pub fn assert_refused(&mut self, among: ReplicaSet, call: &Call) -> &mut Self {
        let until = self.world.now() + seconds(3);
        while self.world.now() < until {
            let tokens: Vec<_> = among
                .iter()
                .map(|replica| self.world.call(replica, call.clone()))
                .collect();
            for token in tokens {
                let response = self.response(token);
                ensure!(
                    response.is_err(),
                    Guarantee::Verified,
                    "{} got {}",
                    Brief(call),
                    Brief(&response)
                );
            }
            self.run_for(seconds(1));
        }
        self
    }

    /// Asserts that the running replicas all catch up, with no known damage or gap, and have the
    /// same state hash.
    #[track_caller]
    pub fn assert_converges(&mut self) -> &mut Self {
        let running = self.running();
        self.open_if_due(running);
        let deadline = self.world.now() + Self::RECOVERY * 2;
        loop {
            let level = self.wait(
                deadline.saturating_sub(self.world.now()),
                millis(10),
                Self::has_converged,
            );
            ensure!(
                level,
                Guarantee::Convergent,
                "the replicas did not come level\n{}",
                self.describe()
            );
            let tokens: Vec<_> = running
                .iter()
                .map(|replica| self.world.call(replica, Call::StateHash))
                .collect();
            // Retry if the hashes differ, because a hold's expiry may have been committed between
            // two of the calls, so that the hashes are for different positions. Retrying cannot
            // hide a real divergence: the history checker fails the run if two hashes for the same
            // position differ.
            let hashes: Vec<_> = tokens
                .into_iter()
                .map(|token| self.response(token))
                .collect();
            if hashes.iter().all(|hash| hash.is_ok() && *hash == hashes[0]) {
                return self;
            }
            ensure!(
                self.world.now() < deadline,
                Guarantee::Convergent,
                "no one state hash: {hashes:?}"
            );
            self.run_for(millis(10));
        }
    }

    fn has_converged(&self) -> bool {
        let end = self.world.truth.commit_position();
        let has_converged = |status: Status| {
            matches!(status.role, Role::Primary | Role::Backup)
                && (status.durable, status.applied) == (end, end)
                && (status.damaged_blocks, status.missing_blocks) == (0, 0)
                && status.trouble.is_empty()
        };
        self.running()
            .iter()
            .all(|replica| has_converged(self.status(replica.0)))
    }

    /// Asserts that every running replica has the payment at its position, and that every answer so
    /// far was correct.
    #[track_caller]
    pub fn assert_holds(&mut self, paid: Paid) -> &mut Self {
        let call = Call::Read(Caller::Operator, Query::Transfers(vec![paid.transfer.id]));
        let expected = (
            paid.position,
            Some((Operation::Transfer(paid.transfer), Outcome::Accepted)),
        );
        for replica in self.running().iter() {
            let Reply::Read(answer) =
                self.call_until_answered(ReplicaSet::NONE.with(replica), &call)
            else {
                unreachable!()
            };
            let holds = matches!(&answer.found, Found::Transfers(entries, _)
                if entries.iter().map(|entry| (entry.position, entry.result)).eq([expected]));
            ensure!(
                holds,
                Guarantee::Durable,
                "replica {replica} should have {paid:?}, and has {answer:?}"
            );
        }
        self.assert_guarantees_hold()
    }

    /// Reads the whole log, and checks every answer that any client has received against it.
    #[track_caller]
    pub fn assert_guarantees_hold(&mut self) -> &mut Self {
        self.check_history(Timestamp(0))
    }

    #[track_caller]
    pub(crate) fn check_history(&mut self, overdue: Timestamp) -> &mut Self {
        let log = self.read_log();
        let first = self.world.truth.committed().first();
        let level = first.map(|it| it.block().ledger().founding_level());
        self.world.history.check(
            level.unwrap_or_default(),
            &log,
            overdue,
            &mut self.world.coverage,
        );
        self.world.real_time.check(&log, &mut self.world.coverage);
        self
    }

    /// Has a replica scrub its whole disk, and returns its report.
    #[track_caller]
    pub fn scrub(&mut self, replica: u8) -> ScrubReport {
        match self.ask(replica, Call::Scrub) {
            Ok(Reply::Scrubbed(report)) => report,
            other => Guarantee::Convergent
                .broken(format_args!("replica {replica} would not scrub: {other:?}")),
        }
    }

    /// Scrubs every running replica. Asserts that each then has, byte for byte, every committed
    /// block that it has not pruned, and that `verify` finds no damage on its disk.
    #[track_caller]
    pub fn assert_repairs(&mut self) -> &mut Self {
        self.assert_converges();
        let running = self.running();
        let committed = self.world.truth.committed().to_vec();
        let scrubs: Vec<_> = running
            .iter()
            .map(|replica| self.world.call(replica, Call::Scrub))
            .collect();
        for token in scrubs {
            let response = self.response(token);
            ensure!(
                response.is_ok(),
                Guarantee::Convergent,
                "a scrub ended with {response:?}"
            );
        }
        self.assert_converges();
        // The check below ignores blocks that a replica says it has pruned. So first check that
        // each replica was allowed to prune that far.
        for replica in running.iter() {
            let epochs = self.status(replica.0).pruned_epochs;
            self.world.check_floor(replica, epochs);
        }
        let floors: Vec<_> = running
            .iter()
            .map(|it| (it, self.status(it.0).pruned))
            .collect();
        for block in &committed {
            let keeps = |&(_, pruned): &(ReplicaId, Position)| pruned < block.last();
            let expected_holders: ReplicaSet = floors
                .iter()
                .copied()
                .filter(keeps)
                .map(|it| it.0)
                .collect();
            let lacking = expected_holders.minus(self.world.intact(block, expected_holders));
            ensure!(
                lacking.is_empty(),
                Guarantee::Convergent,
                "{lacking:?} have not repaired {:?}",
                block.block()
            );
        }
        running
            .iter()
            .fold(self, |cluster, replica| cluster.assert_verifies(replica.0))
    }

    /// Asserts that `verify` finds no damage on a replica's disk.
    #[track_caller]
    pub fn assert_verifies(&mut self, replica: u8) -> &mut Self {
        let Verification { damage, .. } = self.verify(replica);
        ensure!(
            damage.is_empty(),
            Guarantee::Convergent,
            "verify finds damage on replica {replica}: {damage:?}"
        );
        self
    }

    /// Runs `mendlog verify` on a copy of a replica's disk.
    #[track_caller]
    pub fn verify(&self, replica: u8) -> Verification {
        self.offline(replica, |disk| mendlog_offline::verify(disk))
            .expect("verify would not open the disk")
    }

    /// Runs `mendlog inspect` on a copy of a replica's disk.
    #[track_caller]
    pub fn inspect(&self, replica: u8, position: Position) -> Option<Place> {
        let place = self.offline(replica, |disk| mendlog_offline::inspect(disk, position));
        place.expect("inspect would not open the disk")
    }

    /// Runs an offline tool on a copy of a replica's disk, and checks that it does not write.
    fn offline<T>(&self, replica: u8, tool: impl FnOnce(Arc<SimulatedDisk>) -> T) -> T {
        let medium = self.world.drive(ReplicaId(replica)).medium.clone();
        let copy = Arc::new(SimulatedDisk::new(medium, Rng::new(0)));
        copy.drive().crash_after_ops = Some(0);
        let result = tool(copy.clone());
        assert!(
            !copy.drive().dead,
            "a tool that must change nothing tried to write"
        );
        result
    }
}

fn look_up() -> Call {
    Call::Read(
        Caller::Operator,
        Query::Accounts(vec![AccountId(1), AccountId(2)]),
    )
}
