//! The flags that say where the members listen for their peers.

use std::collections::BTreeMap;
use std::fmt;

use mendlog_base::{MemberId, ReplicaId, Roster};
use mendlog_server::AddressBook;

use crate::error::{Error, Exit, Result};

/// The members that a replica knows of when it starts.
#[derive(clap::Args)]
pub struct PeerFlags {
    /// Where each member that has a seat listens for its peers, in order of seats. Give one that has
    /// replaced a founder as MEMBER=HOST:PORT. The log has the addresses of later members
    #[arg(
        long,
        value_name = "HOST:PORT,...",
        env = "MENDLOG_PEERS",
        value_delimiter = ',',
        required = true
    )]
    #[arg(value_parser = peer)]
    peers: Vec<Peer>,
    /// Where its peers reach this member, if --peers does not list it, as for a standby
    #[arg(long, value_name = "HOST:PORT", env = "MENDLOG_PEER_ADDRESS", value_parser = address)]
    peer_address: Option<String>,
}

/// One item of `--peers`.
#[derive(Clone)]
pub struct Peer {
    /// The member's number, unless it is the founder that has the item's place in the list.
    pub member: Option<MemberId>,
    /// Its host and port.
    pub address: String,
}

impl PeerFlags {
    /// How many replicas vote.
    pub fn seats(&self) -> usize {
        self.peers.len()
    }

    /// The value of `--peers`.
    pub fn list(&self) -> String {
        let items: Vec<_> = self.peers.iter().map(Peer::to_string).collect();
        items.join(",")
    }

    /// The addresses that are given, which must include that of `me`.
    pub fn book(&self, me: MemberId) -> Result<AddressBook> {
        let usage = |message: String| Error::new(message).exit(Exit::Usage);
        let seats = self.seats();
        let mut given = BTreeMap::new();
        for (seat, peer) in (0..).map(ReplicaId).zip(&self.peers) {
            let member = peer.member.unwrap_or(seat);
            if member != seat && member.index() < seats {
                return Err(usage(format!("--peers has member {member} in seat {seat}"))
                    .help("a founder's seat has its own number; `mendlog member list` prints the list"));
            }
            if given.insert(member, peer.address.clone()).is_some() {
                return Err(usage(format!("--peers has member {member} twice")));
            }
        }
        match (given.get(&me), &self.peer_address) {
            (Some(listed), Some(own)) if listed != own => {
                return Err(usage(format!(
                    "--peer-address is {own}, but --peers has member {me} at {listed}"
                ))
                .help("a standby needs a number of its own, and `mendlog member list` prints the next"));
            }
            (Some(_), _) => {}
            (None, Some(own)) if me.0 < Roster::MEMBER_LIMIT => _ = given.insert(me, own.clone()),
            (None, _) => {
                return Err(usage(format!("--replica is {me}, but --peers makes a cluster of {seats}"))
                    .help(format!("replicas are numbered from 0 to {}", seats - 1))
                    .help("a later member needs the number that it has in `mendlog member list`, and --peer-address"));
            }
        }
        Ok(AddressBook::new(given))
    }
}

impl fmt::Display for Peer {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self.member {
            Some(member) => write!(f, "{member}={}", self.address),
            None => f.write_str(&self.address),
        }
    }
}

/// Parses `HOST:PORT` or `MEMBER=HOST:PORT`.
pub fn peer(text: &str) -> Result<Peer, &'static str> {
    let (number, rest) = text.split_once('=').unzip();
    Ok(Peer {
        member: number.map(member).transpose()?,
        address: address(rest.unwrap_or(text))?,
    })
}

/// Parses a member's number.
pub fn member(text: &str) -> Result<MemberId, &'static str> {
    let number = text
        .trim()
        .parse()
        .ok()
        .filter(|&it| it < Roster::MEMBER_LIMIT);
    number
        .map(ReplicaId)
        .ok_or("a member's number is from 0 to 127")
}

/// Parses `HOST:PORT`.
pub fn address(text: &str) -> Result<String, &'static str> {
    match text.rsplit_once(':') {
        Some((host, port)) if !host.is_empty() && port.parse::<u16>().is_ok() => Ok(text.into()),
        _ => Err("an address is HOST:PORT, such as 127.0.0.1:7400"),
    }
}
