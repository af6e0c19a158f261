//! Scenes that many stories about the protocol begin with, or pass through.

use std::time::Duration;

use mendlog_base::{Position, ReplicaId};
use mendlog_ledger::{Caller, Transfer, TransferId};
use mendlog_replica::{Call, CallToken, Event};
use mendlog_state::{Found, Query};

use super::{Cluster, Paid, transfer};
use crate::check::{Brief, Promise, ensure};
use crate::{Messages, Setup};

impl Cluster {
    /// A working cluster with this primary.
    pub fn led_by(primary: u8, setup: Setup) -> Self {
        let mut cluster = Self::formatted(setup);
        cluster.nominate(primary).open_accounts().heal();
        cluster
    }

    /// From now on, only this replica gets far enough to stand for a view.
    pub fn nominate(&mut self, candidate: u8) -> &mut Self {
        let rivals = self.all_but([candidate]);
        self.lift("pre-vote")
            .lose(Messages::of("pre-vote").from(rivals))
    }

    /// Forgets the rules about one kind of message.
    pub fn lift(&mut self, kind: &'static str) -> &mut Self {
        self.world
            .network
            .rules
            .retain(|(messages, _)| messages.kind != Some(kind));
        self
    }

    /// Heals the network, and splits it anew.
    pub fn regroup(&mut self, side: impl IntoIterator<Item = u8>) -> &mut Self {
        self.heal().partition(side)
    }

    /// Cuts their power, and starts them again.
    pub fn reboot(&mut self, whom: impl IntoIterator<Item = u8> + Clone) -> &mut Self {
        self.crash(whom.clone()).start(whom)
    }

    /// Wipes a replica, and runs it until it has chosen a peer's checkpoint to rebuild from.
    #[track_caller]
    pub fn begin_rebuild(&mut self, replica: u8) -> &mut Self {
        // A test's log is so short that it could all be pulled before any peer had offered a
        // checkpoint.
        self.wipe([replica])
            .lose(Messages::of("pulled").to([replica]))
            .start([replica]);
        self.run_until_noted(replica, "takes a checkpoint", |event| {
            matches!(event, Event::Adopting(_))
        })
        .lift("pulled")
    }

    /// Commits so many small payments, each in a block of its own.
    #[track_caller]
    pub fn pass_blocks(&mut self, count: usize) -> &mut Self {
        (0..count).for_each(|_| _ = self.commit(transfer(3, 4, 1)));
        self
    }

    /// Has a transfer acknowledged by a primary whose power fails before any backup learns that it
    /// is committed. For all that they can tell, it may never have been.
    #[track_caller]
    pub fn commit_and_crash(&mut self, primary: u8, transfer: Transfer) -> Paid {
        let request = self.request(transfer);
        let response = self
            .lose(Messages::of("heartbeat"))
            .ask(primary, Call::Write(request.clone()));
        ensure!(
            response.is_ok(),
            Promise::Live,
            "the primary answered {}",
            Brief(&response)
        );
        self.crash([primary]).lift("heartbeat");
        Paid::of(&request, self.world.truth.commit_position())
    }

    /// Has the primary write a transfer that reaches only these backups, too few to commit it. It
    /// gives what would have been paid. The network is left so that no other backup can get it.
    #[track_caller]
    pub fn strand(
        &mut self,
        primary: u8,
        backups: impl IntoIterator<Item = u8>,
        transfer: Transfer,
    ) -> Paid {
        let (request, others) = (self.request(transfer), self.all_but(backups));
        self.lose(Messages::of("prepare").to(others.clone()))
            .lose(Messages::of("pulled").to(others));
        let token = self.call(primary, Call::Write(request.clone()));
        assert!(
            !self.settle().is_answered(token),
            "a stranded transfer was answered"
        );
        Paid::of(&request, self.status(primary).durable)
    }

    /// Asks one replica for a transfer, and does not wait.
    pub fn look_up(&mut self, replica: u8, id: TransferId) -> CallToken {
        self.call(
            replica,
            Call::Read(Caller::Operator, Query::Transfers(vec![id])),
        )
    }

    /// Where a transfer is in the log, if it is.
    #[track_caller]
    pub fn position_of(&mut self, id: TransferId) -> Option<Position> {
        let Found::Transfers(entries) = self.read(Query::Transfers(vec![id])) else {
            unreachable!()
        };
        entries.first().map(|entry| entry.position)
    }

    /// Whether it has been confirmed since it last started.
    pub fn is_confirmed(&self, replica: u8) -> bool {
        self.world.machines[usize::from(replica)].is_confirmed()
    }

    #[track_caller]
    pub fn run_until_confirmed(&mut self, replica: u8) -> &mut Self {
        self.run_until(&format!("{replica} is confirmed"), |cluster| {
            cluster.is_confirmed(replica)
        })
    }

    /// Waits for a replica to make such a note, from now on.
    #[track_caller]
    pub fn run_until_noted(
        &mut self,
        replica: u8,
        what: &str,
        wanted: impl Fn(&Event) -> bool,
    ) -> &mut Self {
        let known = self.world.replica_events.len();
        self.run_until(&format!("replica {replica} {what}"), |cluster| {
            cluster.world.replica_events[known..]
                .iter()
                .any(|(by, event)| *by == ReplicaId(replica) && wanted(event))
        })
    }

    #[track_caller]
    pub fn run_until_leading(&mut self, replica: u8) -> &mut Self {
        self.run_until_noted(replica, "leads", |event| {
            matches!(event, Event::Leading { .. })
        })
    }

    /// For this long, a call gets no answer, or only a refusal.
    #[track_caller]
    pub fn assert_unanswered(&mut self, token: CallToken, span: Duration) -> &mut Self {
        let response = self
            .run_for(span)
            .world
            .responses
            .get(&token)
            .filter(|response| response.is_ok());
        if let Some(response) = response {
            Promise::Wary.broken(format_args!(
                "call {} got {} too soon",
                token.0,
                Brief(response)
            ));
        }
        self
    }

    /// For this long, these are not confirmed.
    #[track_caller]
    pub fn assert_stay_suspect(
        &mut self,
        whom: impl IntoIterator<Item = u8>,
        span: Duration,
    ) -> &mut Self {
        self.run_for(span);
        for replica in whom {
            ensure!(
                !self.is_confirmed(replica),
                Promise::Wary,
                "replica {replica} has been confirmed"
            );
        }
        self
    }
}
