//! Thread pools that run the replica's jobs. Each [`Lane`] has its own pool, so that a log append
//! never waits behind a scrub.
//!
//! Jobs mostly wait for the disk, so a pool's size matches its lane's concurrency rather than the
//! number of cores. One thread starts at once, so that a lane works even when the process is at its
//! limit on threads. More start on demand, and the most recently idle one is woken first. A few
//! threads therefore stay hot, and the stacks and heaps of the rest stay untouched.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;
use std::thread::{self, Thread};
use std::time::Instant;

use mendlog_replica::{Job, Lane};
use parking_lot::Mutex;

use crate::config::POOL_THREAD_IDLE_TIMEOUT;
use crate::disk::unhurried;
use crate::inbox::{Handle, Input};
use crate::metrics::{QueueMeter, QueueName, Queues};
use crate::threads::{ThreadPriority, release_pages_if_due};

/// Each lane, with the `queue` label under which its waiting jobs are reported.
const LANES: [(Lane, &str); 8] = [
    (Lane::Log, "log_jobs"),
    (Lane::Superblock, "superblock_jobs"),
    (Lane::Apply, "apply_jobs"),
    (Lane::Resolve, "resolve_jobs"),
    (Lane::Read, "read_jobs"),
    (Lane::Background, "background_jobs"),
    (Lane::Archive, "archive_jobs"),
    (Lane::OldRead, "old_read_jobs"),
];

/// The most threads in a lane's pool.
fn width(lane: Lane) -> usize {
    match lane {
        Lane::Log | Lane::Superblock | Lane::Apply => 1,
        Lane::Resolve => 8,
        Lane::Read => 74,
        Lane::Background => 30,
        Lane::Archive => 30,
        Lane::OldRead => 208,
    }
}

fn priority(lane: Lane) -> ThreadPriority {
    match lane {
        Lane::Log | Lane::Superblock | Lane::Apply => ThreadPriority::Commit,
        Lane::Resolve | Lane::Read => ThreadPriority::Live,
        Lane::Background => ThreadPriority::Background,
        Lane::Archive | Lane::OldRead => ThreadPriority::Archive,
    }
}

/// One thread pool for each lane.
pub struct Pools {
    inbox: Handle,
    lanes: BTreeMap<Lane, Pool>,
}

struct Pool {
    queue: Arc<Mutex<Queue>>,
    meter: Arc<QueueMeter>,
}

#[derive(Default)]
struct Queue {
    jobs: VecDeque<(Job, Instant)>,
    idle: Vec<Thread>,
    /// How many threads the pool has, busy or idle.
    threads: usize,
}

impl Pools {
    /// Creates the pools, with one thread each. Results will be sent to `inbox`.
    pub fn new(inbox: &Handle, queues: &Queues) -> io::Result<Self> {
        let mut lanes = BTreeMap::new();
        for (lane, name) in LANES {
            let pool = Pool {
                meter: queues.meter(QueueName::Local(name)),
                queue: Arc::default(),
            };
            pool.add_thread(lane, 0, inbox)?;
            lanes.insert(lane, pool);
        }
        Ok(Self {
            inbox: inbox.clone(),
            lanes,
        })
    }

    /// Queues a job in its lane's pool. An idle thread is woken for it, or else a new thread is
    /// started if the pool is not yet at its full size.
    pub fn run(&mut self, job: Job) {
        let lane = job.lane();
        let pool = &self.lanes[&lane];
        pool.meter.enter(1);
        let (idle, threads) = {
            let mut queue = pool.queue.lock();
            queue.jobs.push_back((job, Instant::now()));
            (queue.idle.pop(), queue.threads)
        };
        if let Some(thread) = idle {
            thread.unpark();
        } else if threads < width(lane) {
            // If no thread can be started, the job waits for one that the pool has.
            pool.add_thread(lane, threads, &self.inbox).ok();
        }
    }
}

impl Pool {
    fn add_thread(&self, lane: Lane, number: usize, inbox: &Handle) -> io::Result<()> {
        let queue = self.queue.clone();
        let inbox = inbox.clone();
        let meter = self.meter.clone();
        thread::Builder::new()
            .name(format!("{lane:?}-{number}").to_lowercase())
            .spawn(move || work(lane, &queue, &meter, &inbox))?;
        self.queue.lock().threads += 1;
        Ok(())
    }
}

/// The loop of one pool thread.
fn work(lane: Lane, queue: &Mutex<Queue>, meter: &QueueMeter, inbox: &Handle) {
    priority(lane).apply();
    if lane == Lane::OldRead {
        crate::archive::note_serves_callers();
    }
    let me = thread::current();
    let mut done = None;
    let mut can_wait = false;
    let mut worked_at = Instant::now();
    loop {
        let job = {
            let mut queue = queue.lock();
            let job = queue.jobs.pop_front();
            // Remove this thread from the idle list, where a spurious wake-up may have left it.
            queue.idle.retain(|thread| thread.id() != me.id());
            if job.is_none() {
                // Exit after a long idle time, but only if another thread is idle too, so that the
                // pool always keeps at least one thread.
                if done.is_none()
                    && worked_at.elapsed() >= POOL_THREAD_IDLE_TIMEOUT
                    && !queue.idle.is_empty()
                {
                    queue.threads -= 1;
                    return;
                }
                // The idle list is a stack. Put a thread that woke only for its timeout at the
                // bottom, so that recently used threads are given work first.
                let place = if done.is_some() { queue.idle.len() } else { 0 };
                queue.idle.insert(place, me.clone());
            }
            job
        };
        // Report the last result only after rejoining the idle list, so that a follow-up job reuses
        // this thread instead of starting another.
        match done.take() {
            Some(done) if can_wait => inbox.send(Input::Done(done)),
            Some(done) => inbox.send_urgent(done),
            None => {}
        }
        release_pages_if_due(priority(lane));
        let job = job.map(|(job, since)| {
            meter.leave(1, since.elapsed());
            job
        });
        match job {
            Some(job) => {
                // A batch is resolved while it is replicated, which takes longer.
                can_wait = job.has_time_to_spare() || lane == Lane::Resolve;
                done = Some(if job.has_time_to_spare() {
                    unhurried::run(|| job.run())
                } else {
                    job.run()
                });
                worked_at = Instant::now();
            }
            None => thread::park_timeout(POOL_THREAD_IDLE_TIMEOUT),
        }
    }
}
