//! The trailer that tells apart errors which have one gRPC code, so that no program need read their text.

/// The trailer's name.
pub const TRAILER: &str = "mendlog-reason";

/// The trailer's values. Most errors have none.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub enum Reason {
    /// A restore's fence has stopped a write that names no incarnation or another, or that must wait for a mark.
    Fenced,
    /// The ledger's level is too low for the call, or cannot be raised yet.
    Level,
    /// A denial would leave too few replicas to undo it.
    NoQuorumLeft,
    /// A restored ledger cannot be opened until the stores have been compared, which is under way.
    ComparingStores,
    /// A restored ledger stays closed for some other cause.
    StaysClosed,
    /// The operator has asked about an ID as its own, but has repeated it for a bank.
    NameTheBank,
    /// The two-person rule is in force, and only one operator has asked for a change to the cluster.
    SecondOperator,
}

const LABELS: [(Reason, &str); 7] = [
    (Reason::Fenced, "fenced"),
    (Reason::Level, "level"),
    (Reason::NoQuorumLeft, "no_quorum_left"),
    (Reason::ComparingStores, "comparing_stores"),
    (Reason::StaysClosed, "stays_closed"),
    (Reason::NameTheBank, "name_the_bank"),
    (Reason::SecondOperator, "second_operator"),
];

impl Reason {
    /// Adds the trailer to an error.
    pub fn mark(self, mut error: connectrpc::ConnectError) -> connectrpc::ConnectError {
        let (_, label) = LABELS.iter().find(|it| it.0 == self).expect("each has one");
        let value = label.parse().expect("a label is plain text");
        error.trailers_mut().insert(TRAILER, value);
        error
    }

    /// The reason that an error was marked with. A response with no body has its trailers among its headers.
    pub fn of(error: &connectrpc::ConnectError) -> Option<Self> {
        let value = (error.trailers().get(TRAILER)).or(error.response_headers().get(TRAILER))?;
        LABELS.iter().find(|it| value == it.1).map(|it| it.0)
    }
}

/// How the message of an `INVALID_ARGUMENT` ends if a replica of a later release may take the same request.
/// Release 0.5 has no trailer, so every client knows these words, and they must never change.
pub const UNKNOWN_FIELD: &str = "has a field that this replica's release does not know";
