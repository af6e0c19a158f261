//! How the API's `AllowFounding` reaches the program that hosts a replica. Only that program can
//! format a disk, which it does before a replica opens it.

/// A machine that the operator may allow to take part in founding a cluster.
pub trait Founder: Send + Sync {
    /// Records the permission, if this is the machine with that ID. It may block, and may be repeated.
    fn allow(&self, machine: &str) -> Enrolment;
}

/// How far a machine has got with founding a cluster.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Enrolment {
    /// It has the permission, and has yet to format its disk for this reason.
    Waiting(String),
    /// It has a formatted disk, or one with a ledger.
    Done,
    /// It will not format its disk, for this reason.
    Refused(String),
}
