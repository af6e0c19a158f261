//! What a replica asks its host to do. The host is the server or the simulator.

use mendlog_base::{MemberId, MemberSet};

use crate::{CallToken, Event, Job, Message, Rejection, Reply};

/// An action that the host must carry out for the replica.
#[derive(Debug)]
pub enum Effect {
    /// Send a message to a peer. It may be lost, delayed, duplicated or reordered.
    Send(MemberId, Message),
    /// Send the same message to several peers, so that it need be encoded only once.
    Broadcast(MemberSet, Message),
    /// Answer a call.
    Reply(CallToken, Result<Reply, Rejection>),
    /// Run a job, on any thread and in any order with other jobs, and pass its result to
    /// [`Replica::finish`](crate::Replica::finish).
    Run(Job),
    /// Perform a durable write, and pass the result of [`Write::finish`](crate::Write::finish) to
    /// [`Replica::finish`](crate::Replica::finish).
    Write(crate::Write),
    /// Log an event.
    Event(Event),
}
