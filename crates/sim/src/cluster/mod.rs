//! [`Cluster`], the interface with which scripted tests and the nemesis drive a [`World`].
//!
//! ```no_run
//! # use mendlog_sim::{Cluster, transfer};
//! let mut cluster = Cluster::of(6);
//! cluster.stop([4, 5]);
//! let paid = cluster.commit(transfer(1, 2, 100));
//! cluster.crash([0, 1, 2, 3]).damage([2, 3], paid.position);
//!
//! cluster.start([2, 3, 4, 5]).assert_refuses_writes();
//! cluster.start([1]).assert_converges().assert_holds(paid);
//! ```
//!
//! Faults take effect at once, and time passes only in `run_for`, `run_until`, calls and
//! assertions. A test that fails prints the end of its trace. To see every message and job as well,
//! give it a [`Setup`] with [`Trace::Everything`](crate::Trace).

mod advice;
mod anchors;
mod archive;
mod assertions;
mod calls;
mod faults;
mod feed_subscribers;
mod members;
mod operator;
mod plans;
mod recovery;
mod restore;
mod scenarios;

use std::time::Duration;

pub use advice::assert_no_last_resort;
pub use calls::Paid;
pub use faults::Corruption;
use feed_subscribers::FeedSubscribers;
pub use feed_subscribers::SubscriberSpec;
pub use members::replacement;
use mendlog_base::{ReplicaId, ReplicaSet};
use mendlog_ledger::Operation;
use mendlog_replica::{Event, Role, Status};

use crate::check::{Guarantee, ensure};
use crate::clients::Clients;
use crate::operations::account;
use crate::{Machine, Setup, World, millis, numbers, seconds};

/// A simulated cluster, with chainable operations for injecting faults, making calls and asserting.
pub struct Cluster {
    /// The underlying world, for anything that these operations do not cover.
    pub world: World,
    /// In random runs, the clients that keep making calls in the background.
    pub(crate) clients: Option<Clients>,
    subscribers: FeedSubscribers,
    /// How many requests the test has built. Requests are numbered from 1, so this is also the
    /// number of the latest request.
    requests: u64,
    /// When the statuses are next checked, if the test has [forbidden](Self::forbid_last_resorts)
    /// the last resorts.
    advice_due: Option<Duration>,
    operator: operator::Operator,
}

impl Cluster {
    /// The longest that a cluster may take to serve again, once the guarantees require it to.
    pub const RECOVERY: Duration = seconds(30);

    /// Starts a cluster with the server's default settings. Accounts 1 to 4 are open, and cannot
    /// run out of money.
    pub fn of(replicas: u8) -> Self {
        Self::with(Setup::of(replicas))
    }

    /// Like [`of`](Self::of), with another configuration.
    pub fn with(setup: Setup) -> Self {
        let mut cluster = Self::formatted(setup);
        cluster.open_accounts();
        cluster
    }

    /// Starts every replica, and opens accounts 1 to 4.
    pub fn open_accounts(&mut self) -> &mut Self {
        self.start(0..self.world.setup.replicas)
            .commit_all((1..=4).map(|id| Operation::Account(account(id))));
        self.assert_converges()
    }

    /// Creates a cluster whose disks are formatted, and starts no replica.
    pub fn formatted(setup: Setup) -> Self {
        Self {
            subscribers: FeedSubscribers::new(setup.seed),
            world: World::new(setup),
            clients: None,
            requests: 0,
            advice_due: None,
            operator: Default::default(),
        }
    }

    /// The numbers of all replicas.
    pub fn all(&self) -> Vec<u8> {
        numbers(self.world.setup.everyone())
    }

    /// The numbers of all replicas except these.
    pub fn all_but(&self, these: impl IntoIterator<Item = u8>) -> Vec<u8> {
        numbers(self.world.setup.everyone().minus(crate::replicas(these)))
    }

    pub(crate) fn running(&self) -> ReplicaSet {
        self.world.those(Machine::is_running)
    }

    /// The status of a replica, which must be up.
    #[track_caller]
    pub fn status(&self, replica: u8) -> Status {
        self.world.machines[usize::from(replica)]
            .status()
            .expect("the replica is down")
    }

    /// The running replica that reports the role of primary, if any does. If several do, returns
    /// the one in the highest view.
    pub fn leader(&self) -> Option<u8> {
        let statuses = self
            .running()
            .iter()
            .map(|replica| (self.status(replica.0), replica.0));
        let primaries = statuses.filter(|(status, _)| status.role == Role::Primary);
        primaries
            .max_by_key(|(status, _)| status.view)
            .map(|(_, replica)| replica)
    }

    /// Runs until there is a [`leader`](Self::leader), and returns it.
    #[track_caller]
    pub fn primary(&mut self) -> u8 {
        self.run_until("there is a primary", |cluster| cluster.leader().is_some());
        self.leader().expect("there is one")
    }

    /// All the events that a replica has reported, across restarts.
    pub fn replica_events(&self, replica: u8) -> impl Iterator<Item = &Event> {
        self.world
            .replica_events
            .iter()
            .filter(move |(by, _)| *by == ReplicaId(replica))
            .map(|(_, event)| event)
    }

    /// Whether any replica has reported a matching event.
    pub fn has_event(&self, wanted: impl Fn(&Event) -> bool) -> bool {
        self.world
            .replica_events
            .iter()
            .any(|(_, event)| wanted(event))
    }

    /// Lets simulated time pass.
    pub fn run_for(&mut self, span: Duration) -> &mut Self {
        self.wait(span, span, |_| false);
        self
    }

    /// Runs until a condition holds, and fails the test if that takes longer than
    /// [`RECOVERY`](Self::RECOVERY). The condition is checked after each event and response, and at
    /// least twice in the time that a message takes to cross the network.
    #[track_caller]
    pub fn run_until(&mut self, what: &str, condition: impl Fn(&Self) -> bool) -> &mut Self {
        let came = self.wait(
            Self::RECOVERY,
            self.world.setup.network_latency / 2,
            condition,
        );
        ensure!(
            came,
            Guarantee::Live,
            "timed out waiting until {what}\n{}",
            self.describe()
        );
        self
    }

    /// Runs until a condition holds or `longest` has passed, and returns whether it holds. The
    /// condition is checked after each response or replica event, and at least once every
    /// `check_interval`.
    pub(crate) fn wait(
        &mut self,
        longest: Duration,
        check_interval: Duration,
        condition: impl Fn(&Self) -> bool,
    ) -> bool {
        let deadline = self.world.now() + longest;
        while !condition(self) {
            if self.world.now() >= deadline {
                return false;
            }
            self.step(deadline.min(self.world.now() + check_interval));
        }
        true
    }

    /// Runs until the time `limit`, the next response or replica event, or the next scheduled
    /// client call, whichever is first. Then lets the background clients and feed subscribers act,
    /// and upgrades any replica that has stopped because its release is too old, if the run
    /// includes upgrades.
    pub(crate) fn step(&mut self, limit: Duration) {
        self.check_advice();
        self.attend();
        let limit = limit.min(self.operator.next_due());
        let limit = self.advice_due.map_or(limit, |due| due.min(limit));
        let clients_due = self
            .clients
            .as_ref()
            .map_or(Duration::MAX, Clients::next_due);
        self.world
            .advance(limit.min(clients_due).min(self.subscribers.next_due()));
        if let Some(clients) = &mut self.clients {
            clients.act(&mut self.world);
        }
        self.subscribers.act(&mut self.world);
        self.world.roll_outdated_forward();
    }

    /// Runs for 10 ms plus twenty message and disk latencies, which is normally long enough for the
    /// messages and writes in progress to complete.
    pub fn settle(&mut self) -> &mut Self {
        self.run_for(
            millis(10) + (self.world.setup.longest_latency() + self.world.setup.disk_latency) * 20,
        )
    }

    /// Describes each replica in one line, for a failure message.
    pub fn describe(&self) -> String {
        let line = |(replica, machine): (usize, &Machine)| {
            let Some(status) = machine.status() else {
                return format!("  r{replica}: down");
            };
            let Status {
                role,
                view,
                durable,
                commit,
                applied,
                checkpoint,
                ..
            } = status;
            format!(
                "  r{replica}: {role:?} in view {view}; durable {durable}, commit {commit}, applied {applied}, \
                 checkpoint {checkpoint}; {} damaged, {} missing{}{}{} {}",
                status.damaged_blocks,
                status.missing_blocks,
                if machine.is_running() { "" } else { "; paused" },
                if machine.condition.old { "; old" } else { "" },
                if machine.condition.empty {
                    "; empty"
                } else {
                    ""
                },
                [vec![status.trouble], status.warnings].concat().join("; "),
            )
        };
        self.world
            .machines
            .iter()
            .enumerate()
            .map(line)
            .collect::<Vec<_>>()
            .join("\n")
    }
}
