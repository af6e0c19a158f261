//! Which of the three connections to a peer carries each message.
//!
//! Messages keep their order only within a connection, and the protocol relies on that only to save
//! work: see [`mendlog_vsr::Message::Sent`].

use super::{Body, Message};

/// One of the connections to a peer. Each variant's number is its tag in the hello.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum LinkClass {
    /// Clients' writes, new batches and answers: all that grows with the load.
    Live = 0,
    /// Blocks for catching up and repair, which must not delay a commit.
    Bulk = 1,
    /// Heartbeats, acks and other small messages, so that congestion does not look like death.
    Control = 2,
}

impl LinkClass {
    /// Every class, in the order of their tags.
    pub const ALL: [Self; 3] = [Self::Live, Self::Bulk, Self::Control];

    /// The name in metrics.
    pub fn label(self) -> &'static str {
        match self {
            Self::Live => "live",
            Self::Bulk => "bulk",
            Self::Control => "control",
        }
    }
}

impl Message {
    /// The connection that should carry this message.
    pub fn link(&self) -> LinkClass {
        match self.body {
            Body::Pulled { .. } | Body::Blocks(_) => LinkClass::Bulk,
            Body::Forward { .. }
            | Body::ForwardChecked { .. }
            | Body::BatchSlots { .. }
            | Body::Answer { .. }
            | Body::Prepare { .. }
            | Body::Expect { .. }
            | Body::Passed { .. }
            | Body::Protocol(mendlog_vsr::Message::Sent { .. }) => LinkClass::Live,
            _ => LinkClass::Control,
        }
    }
}
