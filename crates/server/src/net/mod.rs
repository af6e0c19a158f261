//! Sockets: accepting and authenticating connections, and the links between replicas.

pub(crate) mod handshakes;
pub(crate) mod peers;
pub(crate) mod security;
