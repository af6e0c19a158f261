//! Waits: doubts that keep a cluster from serving, and the operator's decisions that end them.
//!
//! No restart or timer ends a wait. It ends when the doubt is settled, or when the operator sends
//! its [`Decision`] with [`Call::EndWait`](crate::Call::EndWait).

use std::fmt;

/// What a wait is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WaitKind {
    /// A cold start lacks the answer of a store or an anchor. The subject is its name if it may be
    /// declared lost. Otherwise there is none, and only a plan can do without it.
    Store,
    /// A store holds entries that the disks lack. The subject is the hash of the disks' last block.
    /// Only a plan ends this wait, so that no position is used twice in one incarnation.
    OldDisks,
    /// The clocks are over a day past the last time that the cluster knew. There is no subject.
    Time,
    /// No log is sure to be the right one for a new view. The subject names the latest log.
    Log,
    /// The cluster has started on other machines or under other names, and may be a copy. There is no
    /// subject. Only a plan lets it serve there.
    Move,
}

impl WaitKind {
    /// Every kind of wait.
    pub const ALL: &[Self] = &[
        Self::Store,
        Self::OldDisks,
        Self::Time,
        Self::Log,
        Self::Move,
    ];

    /// The kind's name in the API and in metrics.
    pub fn label(self) -> &'static str {
        match self {
            Self::Store => "store",
            Self::OldDisks => "old_disks",
            Self::Time => "time",
            Self::Log => "log",
            Self::Move => "move",
        }
    }

    /// The reverse of [`Self::label`].
    pub fn from_label(label: &str) -> Option<Self> {
        Self::ALL.iter().copied().find(|it| it.label() == label)
    }
}

/// The operator's decision to go on in spite of one doubt.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Decision {
    /// The kind of wait that it ends.
    pub kind: WaitKind,
    /// Exactly what the operator accepts, so that the decision cannot end some other wait.
    pub subject: String,
}

impl Decision {
    /// The command line that makes this decision. It is empty if the doubt can only be settled.
    pub fn command(&self) -> String {
        let subject = &self.subject;
        match self.kind {
            WaitKind::Store if !subject.is_empty() => {
                format!("mendlog anchor drop '{}'", subject.replace('\'', r"'\''"))
            }
            WaitKind::Store => String::new(),
            WaitKind::Move => "mendlog recover".into(),
            WaitKind::Time => "mendlog accept-time".into(),
            WaitKind::OldDisks => format!("mendlog recover --branch {subject}"),
            WaitKind::Log => format!("mendlog accept-log {subject}"),
        }
    }
}

/// A doubt that keeps a replica from serving.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Wait {
    /// What is in doubt, and how to settle it without giving anything up.
    pub doubt: String,
    /// The decision that ends the wait if the doubt cannot be settled.
    pub decision: Decision,
}

impl fmt::Display for Wait {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let command = self.decision.command();
        let purpose = match self.decision.kind {
            _ if command.is_empty() => return f.write_str(&self.doubt),
            WaitKind::Store => "only if it is destroyed",
            WaitKind::Move => "to move the ledger here",
            WaitKind::Log => "to start from it",
            WaitKind::OldDisks => {
                "to plan giving those entries up, with every store in this replica's --archive"
            }
            WaitKind::Time => "to go on regardless",
        };
        write!(f, "{}; {purpose}, run `{command}`", self.doubt)
    }
}
