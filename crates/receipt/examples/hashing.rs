//! Measures the SHA-256 work for one entry of the log: its commitment, its leaf and its share of the nodes.
//!
//! `cargo run --release -p mendlog-receipt --example hashing`
#![expect(clippy::disallowed_methods, reason = "a benchmark needs a clock")]

use std::hint::black_box;
use std::time::{Duration, Instant};

use mendlog_receipt::{CompactRange, LeafBatch, Opening};

const ENTRIES: u32 = 8192;

/// The sizes of the messages of a hold and of a post.
const SIZES: [usize; 2] = [80, 116];

fn main() {
    let mut batch = LeafBatch::default();
    let mut best = [Duration::MAX; 2];
    for _ in 0..500 {
        let began = Instant::now();
        for nth in 0..ENTRIES {
            let opening = Opening {
                salt: [1; 16],
                client_id: 2,
                request_number: nth.into(),
                outcome: 1,
            };
            batch.push_written(opening, SIZES[nth as usize / 23 % 2]);
        }
        let leaves = batch.take_hashes();
        let hashed = Instant::now();
        black_box(CompactRange::new(0, leaves, |_, _| {}));
        best[0] = best[0].min(hashed - began);
        best[1] = best[1].min(hashed.elapsed());
    }
    let [leaves, nodes] = best.map(|time| time / ENTRIES);
    println!("at best {leaves:?} for the commitment and the leaf, and {nodes:?} for the nodes");
}
