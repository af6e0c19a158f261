//! Writes and loads the client table's part of a snapshot. The bytes are the same on every replica.
//!
//! The number of clients comes first, and then a flag that says whether any client has ever been
//! dropped from memory. The clients follow in the order of their first requests, each with its
//! ranges.

use std::sync::Arc;

use mendlog_base::varint;

use super::numbers::{NextRequestFloor, Numbers, Span};
use super::{Client, ClientLimits, Clients};
use crate::chunks::{ChunkBuffer, require};
use crate::codec::{take_array, take_flag, take_u32};
use crate::{BadSnapshot, Caller, ClientId};

const USUAL_CLIENT_SIZE: u64 = 32;
const USUAL_RANGE_SIZE: u64 = 3;

impl Clients {
    /// Takes a consistent view of the table as it is now, to be written out incrementally.
    pub fn begin_scan(&self) -> ClientsScan {
        let heading = Some((self.count, self.any_left));
        ClientsScan {
            heading,
            groups: self.groups.iter().rev().cloned().collect(),
            next: 0,
        }
    }

    /// Estimates the size of a snapshot in bytes. The estimate is the same on every replica.
    pub fn scan_size_hint(&self) -> u64 {
        self.count as u64 * USUAL_CLIENT_SIZE + self.extra_ranges as u64 * USUAL_RANGE_SIZE
    }
}

/// A view of the client table that is being written out.
pub struct ClientsScan {
    heading: Option<(usize, bool)>,
    /// The groups in reverse order, so that each can be popped and freed as soon as it is written.
    groups: Vec<Arc<Vec<Client>>>,
    next: usize,
}

impl ClientsScan {
    /// Appends about `budget` more bytes of the snapshot, rounded up to a whole client. Returns
    /// true when it is complete.
    pub fn scan(&mut self, out: &mut Vec<u8>, budget: usize) -> bool {
        let end = out.len().saturating_add(budget.max(1));
        if let Some((count, any_left)) = self.heading.take() {
            varint::put(out, count as u64);
            out.push(any_left.into());
        }
        while let Some(group) = self.groups.last().filter(|_| out.len() < end) {
            put_client(out, &group[self.next]);
            self.next += 1;
            if self.next == group.len() {
                self.groups.pop();
                self.next = 0;
            }
        }
        self.groups.is_empty()
    }

    /// Returns the whole snapshot, in pieces that stay the same until one of their clients changes.
    pub fn pieces(mut self) -> Vec<Vec<u8>> {
        let groups = std::mem::take(&mut self.groups);
        let mut pieces = vec![Vec::new(); 1 + groups.len()];
        self.scan(&mut pieces[0], 0);
        for (group, piece) in groups.iter().rev().zip(&mut pieces[1..]) {
            group.iter().for_each(|client| put_client(piece, client));
        }
        pieces
    }
}

/// Loads a client table from the bytes that [`ClientsScan::scan`] wrote. They may arrive in chunks
/// of any size.
pub struct ClientsLoader {
    chunks: ChunkBuffer,
    reader: Reader,
}

impl ClientsLoader {
    /// Starts loading a table. The arguments are as for [`Clients::new`].
    pub fn new(seed: u64, limits: ClientLimits) -> Self {
        let reader = Reader {
            clients: Clients::new(seed, limits),
            left: None,
            unfinished: None,
        };
        Self {
            chunks: ChunkBuffer::default(),
            reader,
        }
    }

    /// Consumes the next chunk. An error in it may be reported only by a later call, and is then
    /// reported by every call after that.
    pub fn feed(&mut self, bytes: &[u8]) -> Result<(), BadSnapshot> {
        self.chunks.push(bytes, |bytes| self.reader.read(bytes))
    }

    /// Returns the table, or an error if the bytes were malformed or incomplete.
    pub fn finish(mut self) -> Result<Clients, BadSnapshot> {
        self.chunks.finish(|bytes| self.reader.read(bytes))?;
        if self.reader.left == Some(0) {
            Ok(self.reader.clients)
        } else {
            Err(BadSnapshot::TOO_SHORT)
        }
    }
}

struct Reader {
    clients: Clients,
    /// How many clients are still to be read. `None` until the count has been read.
    left: Option<u32>,
    /// The client whose ranges are being read, and the total number of ranges that the client has.
    unfinished: Option<(Client, usize)>,
}

impl Reader {
    fn read(&mut self, bytes: &mut &[u8]) -> Result<(), BadSnapshot> {
        match (self.left, self.unfinished.take()) {
            (None, _) => {
                self.left = Some(take_u32(bytes).ok_or(BadSnapshot::UNREADABLE)?);
                self.clients.any_left = take_flag(bytes).ok_or(BadSnapshot::UNREADABLE)?;
            }
            (Some(0), _) => return Err(BadSnapshot::TOO_LONG),
            (Some(_), None) => {
                let (client, count) = take_client(bytes).ok_or(BadSnapshot::UNREADABLE)?;
                self.add_if_whole(client, count)?;
            }
            (Some(_), Some((mut client, count))) => {
                let ranges = &mut client.numbers.ranges;
                let lowest_start = ranges
                    .last()
                    .map_or(Some(0), |range| range.last.checked_add(2));
                ranges.push(
                    lowest_start
                        .and_then(|lowest_start| take_span(bytes, lowest_start))
                        .ok_or(BadSnapshot::UNREADABLE)?,
                );
                self.add_if_whole(client, count)?;
            }
        }
        Ok(())
    }

    /// Adds the client to the table if all `count` of its ranges have been read.
    fn add_if_whole(&mut self, mut client: Client, count: usize) -> Result<(), BadSnapshot> {
        if client.numbers.ranges.len() < count {
            self.unfinished = Some((client, count));
            return Ok(());
        }
        client.numbers.ranges.shrink_to_fit();
        require(
            self.clients.find(client.caller, client.id).is_none(),
            "a client is there twice",
        )?;
        self.clients.add(client);
        self.left = self.left.map(|left| left - 1);
        Ok(())
    }
}

fn put_client(
    out: &mut Vec<u8>,
    Client {
        caller,
        id,
        numbers,
    }: &Client,
) {
    varint::put(out, caller.number());
    out.extend_from_slice(&id.0.to_be_bytes());
    for span in [numbers.spilled, numbers.recent] {
        out.push(span.is_some().into());
        if let Some(span) = span {
            put_span(out, span, 0);
        }
    }
    varint::put(out, numbers.flushed);
    varint::put(out, numbers.last_epoch.into());
    varint::put(out, numbers.next_request_floor.epoch.into());
    varint::put(out, numbers.next_request_floor.number);
    varint::put(out, numbers.ranges.len() as u64);
    let mut lowest_start = 0;
    for &range in &numbers.ranges {
        put_span(out, range, lowest_start);
        lowest_start = range.last.saturating_add(2);
    }
}

/// Decodes a client without its ranges, and the number of ranges that follow.
fn take_client(bytes: &mut &[u8]) -> Option<(Client, usize)> {
    let caller = Caller::from_number(varint::take(bytes)?)?;
    let id = ClientId(u128::from_be_bytes(take_array(bytes)?));
    let numbers = Numbers {
        ranges: Vec::new(),
        spilled: if take_flag(bytes)? {
            Some(take_span(bytes, 0)?)
        } else {
            None
        },
        recent: if take_flag(bytes)? {
            Some(take_span(bytes, 0)?)
        } else {
            None
        },
        flushed: varint::take(bytes)?,
        last_epoch: take_u32(bytes)?,
        next_request_floor: NextRequestFloor {
            epoch: take_u32(bytes)?,
            number: varint::take(bytes)?,
        },
    };
    Some((
        Client {
            caller,
            id,
            numbers,
        },
        take_u32(bytes)? as usize,
    ))
}

/// Encodes a range relative to `lowest_start`, the lowest number at which the range could start.
/// With this encoding, even corrupt input cannot decode to ranges that are out of order.
fn put_span(out: &mut Vec<u8>, span: Span, lowest_start: u64) {
    varint::put(out, span.first - lowest_start);
    varint::put(out, span.last - span.first);
}

fn take_span(bytes: &mut &[u8], lowest_start: u64) -> Option<Span> {
    let first = lowest_start.checked_add(varint::take(bytes)?)?;
    Some(Span {
        first,
        last: first.checked_add(varint::take(bytes)?)?,
    })
}
