//! Every block that either cluster has written. The blocks form a tree, and a log is a path in it.

use mendlog_base::{Hash, Head, View};

/// A log, named by its last block.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Log(usize);

#[derive(Clone, Copy, Default)]
struct Block {
    parent: Log,
    length: u64,
    view: View,
    /// Whether the copy wrote this block or one before it. Only the checks may ask.
    is_foreign: bool,
}

pub struct Blocks(Vec<Block>);

impl Default for Blocks {
    fn default() -> Self {
        Self(vec![Block::default()])
    }
}

impl Blocks {
    pub fn append(&mut self, parent: Log, view: View, by_copy: bool) -> Log {
        self.0.push(Block {
            parent,
            length: self.length(parent) + 1,
            view,
            is_foreign: by_copy || self.is_foreign(parent),
        });
        Log(self.0.len() - 1)
    }

    pub fn length(&self, log: Log) -> u64 {
        self.0[log.0].length
    }

    pub fn last_view(&self, log: Log) -> View {
        self.0[log.0].view
    }

    pub fn is_foreign(&self, log: Log) -> bool {
        self.0[log.0].is_foreign
    }

    /// The first `length` blocks of a log, or all of it if it is shorter.
    pub fn prefix(&self, mut log: Log, length: u64) -> Log {
        while self.length(log) > length {
            log = self.0[log.0].parent;
        }
        log
    }

    pub fn includes(&self, log: Log, other: Log) -> bool {
        self.prefix(log, self.length(other)) == other
    }

    pub fn have_forked(&self, one: Log, other: Log) -> bool {
        !self.includes(one, other) && !self.includes(other, one)
    }

    pub fn head(&self, log: Log) -> Head {
        Head {
            blocks: self.length(log),
            hash: Hash((log.0 as u128).to_le_bytes()),
            ..Head::GENESIS
        }
    }

    pub fn named(head: Head) -> Log {
        Log(head.hash.short() as usize)
    }

    /// The view of each block, with a `'` if the copy wrote it.
    pub fn show(&self, log: Log) -> String {
        let blocks = (1..=self.length(log)).map(|length| {
            let block = self.prefix(log, length);
            let mark = if self.is_foreign(block) { "'" } else { "" };
            format!("{}{mark}", self.last_view(block).0)
        });
        format!("[{}]", blocks.collect::<Vec<_>>().join(" "))
    }
}
