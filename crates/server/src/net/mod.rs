//! Networking below the API: accepting connections ([`handshakes`]), authenticating them
//! ([`security`]), and the links between replicas ([`peers`]).

pub(crate) mod handshakes;
pub(crate) mod knock;
pub(crate) mod peers;
pub(crate) mod security;
