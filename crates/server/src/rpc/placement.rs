//! Decides how many client threads there are, and which serves each new connection.
//!
//! A thread that is woken for less work spends more of its time on waking. So the first connections
//! share two threads, and the others come into use as connections are added.

use std::num::NonZero;

use crate::config::{
    CONNECTIONS_PER_THREAD, CORES_PER_CLIENT_THREAD, DESCRIPTORS_PER_CLIENT_THREAD,
    MAX_CLIENT_THREADS,
};

/// How many client threads to start, and how many of them are always in use.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Placement {
    /// How many threads to start.
    pub threads: usize,
    always_used: usize,
}

impl Placement {
    /// Uses all of the `requested` threads, or else chooses a number to suit the machine.
    pub fn new(requested: Option<NonZero<u8>>, cores: usize, open_files: u64) -> Self {
        if let Some(threads) = requested.map(|it| usize::from(it.get())) {
            return Self {
                threads,
                always_used: threads,
            };
        }
        let always_used = cores.div_ceil(2).min(2);
        let affordable = (open_files / DESCRIPTORS_PER_CLIENT_THREAD).min(MAX_CLIENT_THREADS);
        let threads = (cores / CORES_PER_CLIENT_THREAD)
            .min(affordable as usize)
            .max(always_used);
        Self {
            threads,
            always_used,
        }
    }

    /// The thread for a new connection, given how many connections each has.
    pub fn choose(self, connections: impl Iterator<Item = usize> + Clone) -> usize {
        let needed = connections.clone().sum::<usize>() / CONNECTIONS_PER_THREAD + 1;
        let in_use = connections.enumerate().take(needed.max(self.always_used));
        in_use
            .min_by_key(|&(_, count)| count)
            .map_or(0, |(thread, _)| thread)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn spread(placement: Placement, connections: usize) -> Vec<usize> {
        let mut counts = vec![0; placement.threads];
        for _ in 0..connections {
            let thread = placement.choose(counts.iter().copied());
            counts[thread] += 1;
        }
        counts
    }

    #[test]
    fn threads_come_into_use_as_connections_are_added() {
        let large = Placement::new(None, 8, 1 << 20);
        assert_eq!(spread(large, 150), [75, 75, 0, 0]);
        assert_eq!(spread(large, 1500), [375; 4]);
        assert_eq!(spread(Placement::new(None, 2, 1 << 20), 1500), [1500]);
        assert_eq!(spread(Placement::new(None, 64, 256), 4), [2, 2]);
        assert_eq!(spread(Placement::new(NonZero::new(3), 2, 256), 6), [2; 3]);
    }
}
