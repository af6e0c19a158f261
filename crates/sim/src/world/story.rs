//! The superblock of a run: a digest of everything that happened, and a trace for a person to read.

use std::collections::VecDeque;
use std::fmt::Arguments;
use std::io::Write;
use std::time::Duration;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Trace {
    Off,
    /// Keeps the end of the story, and prints it if the thread panics.
    OnFailure,
    /// Prints faults, calls, replies and replicas' notes as they happen.
    Story,
    /// Every message and job as well.
    Everything,
}

pub(crate) struct Story {
    pub(crate) trace: Trace,
    pub(crate) digest: u64,
    kept: VecDeque<String>,
}

impl Story {
    const KEPT_LINES: usize = 300;
    const WIDTH: usize = 400;

    pub(crate) fn new(trace: Trace) -> Self {
        Self {
            trace,
            digest: 0,
            kept: VecDeque::new(),
        }
    }

    pub(crate) fn absorb(&mut self, word: u64) {
        self.digest = (self.digest.rotate_left(23) ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    }

    pub(crate) fn tell(&mut self, now: Duration, what: Arguments) {
        if self.trace == Trace::Off {
            return;
        }
        let mut line = format!("{:>11.6}  {what}", now.as_secs_f64());
        line.truncate(line.floor_char_boundary(Self::WIDTH));
        if self.trace > Trace::OnFailure {
            // A reader that has gone away, such as `head`, is no failure of the run.
            let _ = writeln!(std::io::stdout(), "{line}");
            return;
        }
        if self.kept.len() == Self::KEPT_LINES {
            self.kept.pop_front();
        }
        self.kept.push_back(line);
    }
}

impl Drop for Story {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.kept.iter().for_each(|line| println!("{line}"));
        }
    }
}
