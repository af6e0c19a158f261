//! What a replica asks its host to do. The host is the server or the simulator.

use mendlog_base::ReplicaId;

use crate::{CallToken, Event, Job, Message, Rejection, Reply};

#[derive(Debug)]
pub enum Effect {
    /// It may be lost, delayed, repeated or overtaken.
    Send(ReplicaId, Message),
    /// The same message for several peers, so that it can be encoded once.
    Broadcast(mendlog_base::ReplicaSet, Message),
    Reply(CallToken, Result<Reply, Rejection>),
    /// Run it, on any thread and in any order with others, and hand back what it gives.
    Run(Job),
    /// Make it durable, and hand back what [`Write::finish`](crate::Write::finish) gives.
    Write(crate::Write),
    Event(Event),
}
