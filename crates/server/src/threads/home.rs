//! Keeping the threads of a commit on a few cores, while that is good for them.
//!
//! On a large machine the scheduler wakes each of them wherever there is room, which is seldom where it last ran.
//! It then finds the caches cold, or waits behind a stranger. Kept to a *home* of about four cores they take an
//! eighth or more off the tail of latency (`journal/home-cores.md`). Replicas that share a machine have homes side by side.
//!
//! But a thread that is kept somewhere cannot get away from a greedy neighbour. So they are watched, and as soon
//! as one seems short of room all may run anywhere again, and try their home later.

use std::time::{Duration, Instant};
use std::{fs, io, thread};

use mendlog_replica::Config;
use parking_lot::Mutex;
use rustix::process::{Pid, getpid};
use rustix::thread::{CpuSet, gettid, sched_getaffinity, sched_setaffinity};

const PERIOD: Duration = Duration::from_millis(200);
/// A thread is short of room if it waits for a core for more than this share of a period,
const MOST_WAITING: f64 = 0.45;
/// or if waiting and running together come to more than this.
const MOST_WANTING: f64 = 0.9;
/// The time away doubles with each stay that ends early.
const FIRST_ABSENCE: Duration = Duration::from_secs(1);
const LONGEST_ABSENCE: Duration = Duration::from_secs(32);
const GOOD_STAY: Duration = Duration::from_secs(5);

/// Threads that the usher has yet to meet.
static NEWCOMERS: Mutex<Vec<Pid>> = Mutex::new(Vec::new());

/// Says whether the calling thread belongs at home.
pub fn register(belongs: bool) {
    // A thread begins with the cores of the one that made it.
    if let Ok(anywhere) = anywhere() {
        sched_setaffinity(None, &anywhere).ok();
    }
    NEWCOMERS.lock().extend(belongs.then(gettid));
}

/// The main thread is never moved, so its cores are those that the operator gave the process.
fn anywhere() -> io::Result<CpuSet> {
    Ok(sched_getaffinity(Some(getpid()))?)
}

/// Starts the thread that shows the others to their cores, and watches how they fare there.
pub fn spawn_usher(config: &Config, client_threads: usize) -> io::Result<()> {
    let plan = Plan { me: config.me.index(), replicas: config.cluster.replicas.into(), client_threads };
    let watch = move || {
        let (mut residents, mut stay) = (Vec::new(), Stay::new(Instant::now()));
        while let Ok(anywhere) = anywhere() {
            let (now, mut cramped) = (Instant::now(), false);
            residents.extend(NEWCOMERS.lock().drain(..).map(|id| Resident::new(id, now)));
            residents.iter_mut().for_each(|resident| cramped |= resident.was_cramped(now));
            let home = plan.cores(&anywhere).filter(|_| stay.goes_on(now, cramped));
            residents.iter_mut().for_each(|resident| resident.keep_to(home.unwrap_or(anywhere)));
            thread::sleep(PERIOD);
        }
    };
    thread::Builder::new().name("usher".into()).spawn(watch).map(drop)
}

#[derive(Clone, Copy)]
struct Plan {
    me: usize,
    replicas: usize,
    client_threads: usize,
}

impl Plan {
    /// `None` unless every replica could have a home of its own here. On a small machine there is little to gain.
    fn cores(self, allowed: &CpuSet) -> Option<CpuSet> {
        // One for the driver, and one for appending, recording and applying, which mostly wait.
        let size = self.client_threads + 2;
        if (allowed.count() as usize) < size * self.replicas.max(2) {
            return None;
        }
        let mut cores = CpuSet::new();
        let allowed = (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core));
        allowed.skip(self.me * size).take(size).for_each(|core| cores.set(core));
        Some(cores)
    }
}

struct Resident {
    id: Pid,
    cores: Option<CpuSet>,
    seen: (Instant, Option<Usage>),
}

/// A thread's time on a core and in line for one, since it began.
#[derive(Clone, Copy)]
struct Usage {
    ran: Duration,
    waited: Duration,
}

impl Resident {
    fn new(id: Pid, now: Instant) -> Self {
        Self { id, cores: None, seen: (now, Usage::of(id)) }
    }

    /// Since it was last asked. On a kernel that cannot tell, it always was.
    fn was_cramped(&mut self, now: Instant) -> bool {
        let usage = Usage::of(self.id);
        let (then, before) = std::mem::replace(&mut self.seen, (now, usage));
        usage.zip(before).is_none_or(|(usage, before)| usage.is_cramped(before, PERIOD.max(now - then)))
    }

    fn keep_to(&mut self, cores: CpuSet) {
        if self.cores.replace(cores) != Some(cores) {
            sched_setaffinity(Some(self.id), &cores).ok();
        }
    }
}

impl Usage {
    fn of(thread: Pid) -> Option<Self> {
        let text = fs::read_to_string(format!("/proc/self/task/{thread}/schedstat")).ok()?;
        let mut times = text.split(' ').map(|nanos| nanos.parse().ok().map(Duration::from_nanos));
        Some(Self { ran: times.next()??, waited: times.next()?? })
    }

    fn is_cramped(self, before: Self, period: Duration) -> bool {
        let (ran, waited) = (self.ran.saturating_sub(before.ran), self.waited.saturating_sub(before.waited));
        waited > period.mul_f64(MOST_WAITING) || ran + waited > period.mul_f64(MOST_WANTING)
    }
}

/// When to be at home.
struct Stay {
    begins: Instant,
    next_absence: Duration,
}

impl Stay {
    fn new(now: Instant) -> Self {
        Self { begins: now, next_absence: FIRST_ABSENCE }
    }

    fn goes_on(&mut self, now: Instant, cramped: bool) -> bool {
        match now.checked_duration_since(self.begins) {
            Some(stayed) if cramped => {
                let absence = if stayed < GOOD_STAY { self.next_absence } else { FIRST_ABSENCE };
                *self = Self { begins: now + absence, next_absence: LONGEST_ABSENCE.min(2 * absence) };
            }
            // Short of room even with the whole machine, so this is no time to go home.
            None if cramped => self.begins = self.begins.max(now + FIRST_ABSENCE),
            _ => {}
        }
        now >= self.begins
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn set(cores: impl IntoIterator<Item = usize>) -> CpuSet {
        let mut set = CpuSet::new();
        cores.into_iter().for_each(|core| set.set(core));
        set
    }

    #[test]
    fn homes_lie_side_by_side_among_the_allowed_cores_if_all_would_fit() {
        let plan = Plan { me: 1, replicas: 3, client_threads: 2 };
        let even = |count: usize| set((0..count).map(|core| 2 * core));

        assert_eq!(plan.cores(&even(12)), Some(set([8, 10, 12, 14])));
        assert_eq!(plan.cores(&even(11)), None);
    }

    #[test]
    fn a_thread_is_cramped_if_it_waits_long_or_is_hardly_ever_idle() {
        let usage =
            |ran, waited| Usage { ran: Duration::from_millis(ran), waited: Duration::from_millis(waited) };
        let cramped = |now: Usage| now.is_cramped(usage(0, 0), Duration::from_millis(100));

        assert_eq!([usage(60, 20), usage(10, 50), usage(85, 10)].map(cramped), [false, true, true]);
    }

    #[test]
    fn absences_grow_while_home_is_crowded_and_are_short_again_after_a_good_stay() {
        let start = Instant::now();
        let (mut stay, mut at_home) = (Stay::new(start), false);
        // A neighbour has the cores for the first 20 s, and again at second 50.
        let seconds_at_home = (0..54).filter(|&second| {
            let crowded = second <= 20 || second == 50;
            at_home = stay.goes_on(start + Duration::from_secs(second), at_home && crowded);
            at_home
        });

        let expected = [0, 2, 5, 10, 19].into_iter().chain(36..50).chain(51..54);
        assert_eq!(seconds_at_home.collect::<Vec<_>>(), expected.collect::<Vec<_>>());
    }
}
