//! Multi-step operations that many protocol tests share, such as choosing the primary or leaving a
//! write uncommitted.

use std::time::Duration;

use mendlog_base::{Position, ReplicaId};
use mendlog_ledger::{Caller, Transfer, TransferId};
use mendlog_replica::{Call, CallToken, Event};
use mendlog_state::{Found, Query};

use super::{Cluster, Paid};
use crate::check::{Brief, Guarantee, ensure};
use crate::operations::transfer;
use crate::{Messages, Setup};

impl Cluster {
    /// Starts a cluster in which this replica is the primary.
    pub fn led_by(primary: u8, setup: Setup) -> Self {
        let mut cluster = Self::formatted(setup);
        cluster.nominate(primary).open_accounts().heal();
        cluster
    }

    /// Makes this replica the only one that can become a candidate, by dropping the other replicas'
    /// requests for pre-votes.
    pub fn nominate(&mut self, candidate: u8) -> &mut Self {
        let rivals = self.all_but([candidate]);
        self.clear_rules_for("pre-vote")
            .lose(Messages::of("pre-vote").from(rivals))
    }

    /// Removes the network rules for one kind of message.
    pub fn clear_rules_for(&mut self, kind: &'static str) -> &mut Self {
        self.world
            .network
            .rules
            .retain(|(messages, _)| messages.kind != Some(kind));
        self
    }

    /// Heals the network, and then partitions these replicas from the rest.
    pub fn repartition(&mut self, side: impl IntoIterator<Item = u8>) -> &mut Self {
        self.heal().partition(side)
    }

    /// Cuts these replicas' power, and starts them again.
    pub fn reboot(&mut self, whom: impl IntoIterator<Item = u8> + Clone) -> &mut Self {
        self.crash(whom.clone()).start(whom)
    }

    /// Wipes a replica, and runs until it has begun a state transfer from a peer's checkpoint.
    #[track_caller]
    pub fn begin_rebuild(&mut self, replica: u8) -> &mut Self {
        // Drop the replies to the replica's requests for log blocks until it has chosen a
        // checkpoint. A test's log is so short that the replica could otherwise fetch the whole log
        // before any peer offers a checkpoint.
        self.wipe([replica])
            .lose(Messages::of("pulled").to([replica]))
            .start([replica]);
        self.run_until_event(replica, "takes a checkpoint", |event| {
            matches!(event, Event::StateTransferStarted(_))
        })
        .clear_rules_for("pulled")
    }

    /// Commits `count` small payments, each in a log block of its own.
    #[track_caller]
    pub fn commit_blocks(&mut self, count: usize) -> &mut Self {
        for _ in 0..count {
            self.commit(transfer(3, 4, 1));
        }
        self
    }

    /// Commits a transfer, and cuts the primary's power before any backup learns of the commit.
    /// No disk has recorded the commit, as after [`ack_and_crash`](Self::ack_and_crash). Within
    /// [`with_commit_records`](crate::with_commit_records) a majority has, and the client has its
    /// answer. Heartbeats, which would carry the news, are then dropped.
    #[track_caller]
    pub fn commit_and_crash(&mut self, primary: u8, transfer: Transfer) -> Paid {
        if !crate::setup::ALWAYS_RECORDS.get() {
            return self.ack_and_crash(primary, transfer);
        }
        let request = self.request(transfer);
        let response = self
            .lose(Messages::of("heartbeat"))
            .ask(primary, Call::Write(request.clone()));
        ensure!(
            response.is_ok(),
            Guarantee::Live,
            "the primary answered {}",
            Brief(&response)
        );
        self.crash([primary]).clear_rules_for("heartbeat");
        Paid::of(&request, self.world.truth.commit_position())
    }

    /// Has every replica in reach flush and ack a transfer, and cuts the primary's power before it hears
    /// of that. The client has no answer yet, but every later view must keep the transfer.
    #[track_caller]
    pub fn ack_and_crash(&mut self, primary: u8, transfer: Transfer) -> Paid {
        let request = self.request(transfer);
        let position = self.status(primary).durable + 1;
        self.lose(Messages::of("prepare-ok"))
            .call(primary, Call::Write(request.clone()));
        let holders = |cluster: &Self| {
            let running = cluster.running().iter();
            running
                .filter(|it| cluster.status(it.0).durable == position)
                .count()
        };
        self.run_until("a majority has flushed the transfer", |it| {
            2 * holders(it) > it.all().len()
        });
        // The rest follow at once, unless the test has cut them off.
        for _ in 0..50 {
            if holders(self) < self.running().len() {
                self.run_for(crate::micros(100));
            }
        }
        self.crash([primary]).clear_rules_for("prepare-ok");
        Paid::of(&request, position)
    }

    /// Keeps these backups from hearing of commits, while the others record them.
    pub fn hide_commits_from(&mut self, whom: impl IntoIterator<Item = u8> + Clone) -> &mut Self {
        self.lose(Messages::of("heartbeat").to(whom.clone()))
            .lose(Messages::of("record-commit").to(whom))
    }

    /// Makes the primary write a transfer that reaches only these backups, which must be too few to
    /// commit it. Returns the transfer and its position in the primary's log. The network keeps
    /// dropping log blocks that are sent to the other backups until the test heals it.
    #[track_caller]
    pub fn write_uncommitted(
        &mut self,
        primary: u8,
        backups: impl IntoIterator<Item = u8>,
        transfer: Transfer,
    ) -> Paid {
        let request = self.request(transfer);
        let others = self.all_but(backups);
        self.lose(Messages::of("prepare").to(others.clone()))
            .lose(Messages::of("pulled").to(others));
        let token = self.call(primary, Call::Write(request.clone()));
        assert!(
            !self.settle().is_answered(token),
            "an uncommitted transfer was answered"
        );
        Paid::of(&request, self.status(primary).durable)
    }

    /// Starts a look-up of a transfer at one replica, and does not wait.
    pub fn look_up(&mut self, replica: u8, id: TransferId) -> CallToken {
        self.call(
            replica,
            Call::Read(Caller::Operator, Query::Transfers(vec![id])),
        )
    }

    /// The position of a transfer in the log, if it is there.
    #[track_caller]
    pub fn position_of(&mut self, id: TransferId) -> Option<Position> {
        let Found::Transfers(entries, _) = self.read(Query::Transfers(vec![id])) else {
            unreachable!()
        };
        entries.first().map(|entry| entry.position)
    }

    /// Whether a replica has caught up since it last started, and so counts toward quorums again.
    pub fn is_caught_up(&self, replica: u8) -> bool {
        self.world.machines[usize::from(replica)].is_caught_up()
    }

    /// Runs until a replica [is caught up](Self::is_caught_up).
    #[track_caller]
    pub fn run_until_caught_up(&mut self, replica: u8) -> &mut Self {
        self.run_until(&format!("{replica} is caught up"), |cluster| {
            cluster.is_caught_up(replica)
        })
    }

    /// Runs until a replica reports a new matching event.
    #[track_caller]
    pub fn run_until_event(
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

    /// Runs until a replica starts a new view as its primary.
    #[track_caller]
    pub fn run_until_leading(&mut self, replica: u8) -> &mut Self {
        self.run_until_event(replica, "leads", |event| {
            matches!(event, Event::Leading { .. })
        })
    }

    /// Runs for `span`, and asserts that a call has had no response, or only a refusal.
    #[track_caller]
    pub fn assert_unanswered(&mut self, token: CallToken, span: Duration) -> &mut Self {
        let response = self
            .run_for(span)
            .world
            .responses
            .get(&token)
            .filter(|response| response.is_ok());
        if let Some(response) = response {
            Guarantee::Wary.broken(format_args!(
                "call {} got {} too soon",
                token.0,
                Brief(response)
            ));
        }
        self
    }

    /// Runs for `span`, and asserts that none of these replicas [is caught up](Self::is_caught_up)
    /// at the end. A replica that has not caught up since it started is called *suspect*.
    #[track_caller]
    pub fn assert_stay_suspect(
        &mut self,
        whom: impl IntoIterator<Item = u8>,
        span: Duration,
    ) -> &mut Self {
        self.run_for(span);
        for replica in whom {
            ensure!(
                !self.is_caught_up(replica),
                Guarantee::Wary,
                "replica {replica} has caught up"
            );
        }
        self
    }
}
