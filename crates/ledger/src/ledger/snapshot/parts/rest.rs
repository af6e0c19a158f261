//! All of the ledger that is in no part: what follows the holds in a whole snapshot.

use super::super::records::{put_limits, put_window};
use super::super::scheme::SchemeScan;
use crate::Ledger;

/// A piece has this many amendments or returns, on average. It is a prime, so that no regular
/// pattern of keys avoids its multiples.
const PIECE_RECORDS: u64 = 1021;

/// A view of the rest of the ledger, which needs no further access to it.
pub struct Rest {
    scheme: SchemeScan,
    end: Vec<u8>,
}

impl Ledger {
    /// Takes a view of everything but the accounts and the holds.
    pub fn rest(&self) -> Rest {
        let mut end = Vec::new();
        put_window(&mut end, self.window);
        put_limits(&mut end, &self.limits);
        self.restores.encode(&mut end);
        Rest {
            scheme: SchemeScan::begin(self),
            end,
        }
    }
}

impl Rest {
    /// Encodes the view. Where a piece ends depends only on its last record, so most pieces are the
    /// same as at the last checkpoint, and need not be written again.
    pub fn pieces(mut self) -> Vec<Vec<u8>> {
        let mut pieces = Vec::new();
        let mut has_ended = false;
        while !has_ended {
            let mut piece = Vec::new();
            let ends_piece = |_: &[u8], key: u64| key.is_multiple_of(PIECE_RECORDS);
            has_ended = self.scheme.write(&mut piece, ends_piece);
            pieces.push(piece);
        }
        pieces.push(self.end);
        pieces
    }
}
