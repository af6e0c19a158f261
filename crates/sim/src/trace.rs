//! The trace of a run, for a person to read, and its digest, for checking that runs are
//! deterministic.

use std::collections::VecDeque;
use std::fmt::Arguments;
use std::io::Write;
use std::time::Duration;

/// How much of a run is printed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Trace {
    /// Prints nothing.
    Off,
    /// Keeps the last lines of the trace, and prints them if the thread panics.
    OnFailure,
    /// Prints faults, calls, replies and replicas' events as they happen.
    Events,
    /// Also prints every message and job.
    Everything,
}

/// Writes a run's trace, and accumulates its digest.
pub(crate) struct Tracer {
    pub(crate) trace: Trace,
    pub(crate) digest: u64,
    kept: VecDeque<String>,
}

impl Tracer {
    const KEPT_LINES: usize = 300;
    const WIDTH: usize = 400;

    pub(crate) fn new(trace: Trace) -> Self {
        Self {
            trace,
            digest: 0,
            kept: VecDeque::new(),
        }
    }

    /// Mixes a value into the digest.
    pub(crate) fn absorb(&mut self, word: u64) {
        self.digest = (self.digest.rotate_left(23) ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    }

    pub(crate) fn write(&mut self, now: Duration, what: Arguments) {
        if self.trace == Trace::Off {
            return;
        }
        let mut line = format!("{:>11.6}  {what}", now.as_secs_f64());
        line.truncate(line.floor_char_boundary(Self::WIDTH));
        if self.trace > Trace::OnFailure {
            // Ignore write errors: a closed pipe, as from `head`, is not a failure of the run.
            let _ = writeln!(std::io::stdout(), "{line}");
            return;
        }
        if self.kept.len() == Self::KEPT_LINES {
            self.kept.pop_front();
        }
        self.kept.push_back(line);
    }
}

impl Drop for Tracer {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.kept.iter().for_each(|line| println!("{line}"));
        }
    }
}
