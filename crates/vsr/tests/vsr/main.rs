//! Unit tests of a single node in a cluster of six, which is given one message at a time. The
//! simulator tests whole clusters. These tests cover the protocol's checks that the simulator
//! seldom reaches, because an earlier check usually rejects the same input.

mod campaigning;
mod following;
mod leading;
mod read_model;
mod reading;

use std::time::Duration;

use mendlog_base::{Head, Instant, Position, ReplicaId, View};
use mendlog_vsr::{
    BootId, Durable, Effect, Examined, Fetched, HardState, LogState, Matched, Membership, Message,
    Node, Progress, Report, RoleInfo, Timing, TrustLevel,
};

const HEARTBEAT: u64 = 10;
const TIMEOUT: u64 = 70;
const GRACE: u64 = 200;
const REACH: u64 = 100;

const ME: BootId = BootId(1);
/// The first view that the node under test campaigns for. The node is replica 1, and starts in view
/// 6, whose primary is replica 0.
const OURS: View = View(7);
/// The view after [`OURS`], whose primary is replica 2.
const THEIRS: View = View(8);

fn head(blocks: u64) -> Head {
    Head {
        blocks,
        position: Position(blocks),
        ..Head::GENESIS
    }
}

fn report(replica: u8, blocks: u64) -> Report {
    let boot = BootId(replica.into());
    let trust_level = TrustLevel::CaughtUp;
    Report {
        boot,
        trust_level,
        log_view: View(6),
        head: head(blocks),
        commit: head(0),
    }
}

/// A fetched log, which includes every shorter one.
fn whole(log: Head) -> Fetched {
    Fetched::Whole(Examined {
        head: log,
        last_view: None,
        includes: (0..log.blocks).map(|blocks| (head(blocks), true)).collect(),
    })
}

/// A test harness for one node. The node starts with a log of five blocks, and its disk writes and
/// fetches take no time.
struct Rig {
    node: Node,
    log_state: LogState,
    now: Instant,
    effects: Vec<Effect>,
}

impl Rig {
    fn new() -> Self {
        let [heartbeat, timeout, grace, read_gap] =
            [HEARTBEAT, TIMEOUT, GRACE, 1].map(Duration::from_millis);
        let timing = Timing {
            heartbeat,
            timeout,
            grace,
            read_gap,
            far: timeout,
            far_after_timeouts: 4,
            max_lag_blocks: REACH,
        };
        let now = Instant(0);
        let hard_state = HardState {
            view: View(6),
            log_view: View(6),
            ..HardState::default()
        };
        let log_state = LogState {
            durable: Durable {
                recorded: 0,
                hard_state,
                head: head(5),
            },
            quiet: true,
            commit: head(0),
            matched: None,
            overflowed: None,
            checked: true,
            unfit_to_lead: false,
            loading: false,
            withholds_acks: false,
            may_lack_pruned_blocks: false,
            halted: false,
        };
        let node = Node::new(ReplicaId(1), Membership::of(6), timing, ME, hard_state, now);
        Self {
            node,
            log_state,
            now,
            effects: Vec::new(),
        }
    }

    /// A node that is the candidate for [`OURS`].
    fn candidate() -> Self {
        let mut rig = Self::new();
        assert_eq!(
            rig.supported_by([2, 3, 4], head(0)).role_info(),
            RoleInfo::Candidate
        );
        rig
    }

    /// A node that is the primary of [`OURS`], with three backups that have acked the starting log.
    fn primary() -> Self {
        let mut rig = Self::candidate();
        rig.elect(|replica| report(replica, 5))
            .acked_by([2, 3, 4], OURS, 5);
        assert!(matches!(
            rig.role_info(),
            RoleInfo::Primary {
                established: true,
                ..
            }
        ));
        rig
    }

    /// A node that is a backup in [`THEIRS`].
    fn backup() -> Self {
        let mut rig = Self::new();
        rig.hear(2, lead(THEIRS));
        rig
    }

    fn role_info(&self) -> RoleInfo {
        self.node.role_info()
    }

    /// Polls the node until it has no more effects, completing each flush, fetch and install at
    /// once. Returns the time until the node next needs to be polled.
    fn poll(&mut self) -> Duration {
        loop {
            let deadline = self.node.poll(&self.log_state);
            let effects = self.node.take_effects();
            if effects.is_empty() && self.log_state.durable.hard_state == self.node.hard_state() {
                return deadline - self.now;
            }
            self.log_state.durable.hard_state = self.node.hard_state();
            for effect in &effects {
                match *effect {
                    Effect::Fetch { head, .. } => self.node.fetched(whole(head)),
                    Effect::InstallView { view, start, .. } => self.hold(view, start),
                    _ => {}
                }
            }
            self.effects.extend(effects);
        }
    }

    /// Gives the node a flushed log that matches the log of `view` up to `head`.
    fn hold(&mut self, view: View, head: Head) {
        self.log_state.matched = Some(Matched {
            view,
            head,
            flushed: head,
        });
        self.log_state.durable.head = head;
    }

    fn hear(&mut self, from: u8, message: Message) -> &mut Self {
        self.node.receive(ReplicaId(from), message, &self.log_state);
        self.poll();
        self
    }

    fn wait(&mut self, millis: u64) -> &mut Self {
        for _ in 0..millis {
            self.now = self.now + Duration::from_millis(1);
            self.node.tick(self.now);
            self.poll();
        }
        self
    }

    /// Advances time until a condition holds, and returns how many milliseconds that took.
    fn time_until(&mut self, condition: impl Fn(&mut Self) -> bool) -> u64 {
        (1..10_000)
            .find(|_| condition(self.wait(1)))
            .expect("it never came about")
    }

    /// Returns the messages of one kind that the node has sent since the last call, and discards
    /// all the recorded effects.
    fn sent(&mut self, kind: &str) -> Vec<Message> {
        let messages = std::mem::take(&mut self.effects)
            .into_iter()
            .filter_map(|effect| match effect {
                Effect::Send(_, message) => Some(message),
                _ => None,
            });
        messages.filter(|message| message.kind() == kind).collect()
    }

    /// Delivers a granted pre-vote from each of `peers`, with `commit` as the peer's commit point.
    fn supported_by<const N: usize>(&mut self, peers: [u8; N], commit: Head) -> &mut Self {
        let pre_vote_ok = Message::PreVoteOk {
            asker: ME,
            sent: self.now.0,
            view: View(6),
            commit,
        };
        peers
            .into_iter()
            .fold(self, |rig, peer| rig.hear(peer, pre_vote_ok.clone()))
    }

    /// Delivers a `DoViewChange` from replicas 2, 3 and 4.
    fn promised(&mut self, view: View, report: impl Fn(u8) -> Report) -> &mut Self {
        (2..5).fold(self, |rig, peer| {
            rig.hear(
                peer,
                Message::DoViewChange {
                    asker: ME,
                    view,
                    report: report(peer),
                },
            )
        })
    }

    /// Delivers a `ConfirmViewChangeOk` from replicas 2, 3 and 4.
    fn confirmations(&mut self, view: View, report: impl Fn(u8) -> Report) -> &mut Self {
        (2..5).fold(self, |rig, peer| {
            rig.hear(
                peer,
                Message::ConfirmViewChangeOk {
                    asker: ME,
                    view,
                    report: report(peer),
                },
            )
        })
    }

    fn elect(&mut self, report: impl Fn(u8) -> Report) -> &mut Self {
        self.promised(OURS, &report).confirmations(OURS, &report)
    }

    /// Has some peers ack, and every replica then record whatever a majority has acked.
    fn acked_by<const N: usize>(&mut self, peers: [u8; N], view: View, blocks: u64) -> &mut Self {
        self.only_acked_by(peers, view, blocks).recorded_by(0..6)
    }

    fn recorded_by(&mut self, replicas: impl IntoIterator<Item = u8>) -> &mut Self {
        let blocks = self.node.acked().map_or(0, |it| it.blocks);
        for replica in replicas {
            self.node.set_recorded(ReplicaId(replica), blocks);
        }
        self.poll();
        self
    }

    fn only_acked_by<const N: usize>(
        &mut self,
        peers: [u8; N],
        view: View,
        blocks: u64,
    ) -> &mut Self {
        let progress = Progress::CaughtUp {
            round: 0,
            ack: Some(head(blocks)),
        };
        peers.into_iter().fold(self, |rig, peer| {
            rig.hear(
                peer,
                Message::PrepareOk {
                    view,
                    received: blocks,
                    progress,
                },
            )
        })
    }

    fn has_committed(&self, blocks: u64) -> bool {
        self.effects.contains(&Effect::Commit(head(blocks)))
    }
}

fn lead(view: View) -> Message {
    Message::Heartbeat {
        view,
        start: head(5),
        counted: vec![ME],
        head: head(5),
        commit: head(5),
        round: 1,
        isolated: false,
    }
}
