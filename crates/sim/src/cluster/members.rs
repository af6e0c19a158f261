//! The operator's changes to the members, for scripted tests. They need [`Setup::spares`](crate::Setup::spares).

use mendlog_base::{ReplicaId, Roster};
use mendlog_replica::{Call, MemberChange, MemberRefusal, Reply};

use super::Cluster;
use crate::millis;

/// The request to replace the first member of each pair by the second.
pub fn replacement(pairs: impl IntoIterator<Item = (u8, u8)>, is_forced: bool) -> MemberChange {
    let pairs = pairs
        .into_iter()
        .map(|it| (ReplicaId(it.0), ReplicaId(it.1)))
        .collect();
    MemberChange::Replace { pairs, is_forced }
}

impl Cluster {
    /// Asks the primary for a change, again while it is checking its voters, and returns its answer
    /// without waiting for the change.
    #[track_caller]
    pub fn propose(&mut self, change: MemberChange) -> Result<Roster, MemberRefusal> {
        let deadline = self.world.now() + Self::RECOVERY;
        loop {
            let primary = self.primary();
            match self.ask(primary, Call::ChangeMembers(change.clone())) {
                Ok(Reply::MembersProposed(Err(MemberRefusal::Checking)))
                    if self.world.now() < deadline =>
                {
                    self.run_for(millis(1));
                }
                Ok(Reply::MembersProposed(answer)) => return answer,
                other => panic!("a change of members got {other:?}"),
            }
        }
    }

    /// Makes a change that must be accepted, and runs until all its steps have been logged.
    #[track_caller]
    pub fn change_members(&mut self, change: MemberChange) -> &mut Self {
        let first = self.propose(change).expect("the change was refused");
        let last = first.seated().unwrap_or(first).serial;
        self.run_until("the members have changed", |it| {
            it.leader()
                .is_some_and(|primary| it.status(primary).roster.serial >= last)
        })
    }

    /// Adds these standbys and starts them, and runs until the primary knows that they have caught up.
    #[track_caller]
    pub fn add_standbys(&mut self, members: impl IntoIterator<Item = u8>) -> &mut Self {
        for member in members {
            self.change_members(MemberChange::Add(ReplicaId(member)))
                .start([member]);
        }
        self.assert_converges().run_for(millis(300))
    }

    /// Replaces the first member of each pair by the second, and runs until the successors count.
    #[track_caller]
    pub fn replace<const N: usize>(&mut self, pairs: [(u8, u8); N]) -> &mut Self {
        self.change_members(replacement(pairs, false));
        self.run_until("the successors count", |it| {
            pairs.iter().all(|pair| it.votes(pair.1))
        })
    }

    /// Whether a member is up, takes itself to have a seat, and has caught up in it.
    pub fn votes(&self, member: u8) -> bool {
        self.world.machines[usize::from(member)].votes()
    }
}
