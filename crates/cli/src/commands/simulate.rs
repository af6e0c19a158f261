//! `mendlog simulate`: runs many deterministic simulations of a cluster under faults, on all cores.
//!
//! Each simulation depends only on its seed, and runs on one thread. Results are combined in a way
//! that does not depend on their order, so the digest and the tables are the same on any number of
//! cores.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::num::NonZero;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use clap::builder::TypedValueParser;
use mendlog_sim::{Coverage, Run, Trace};
use serde_json::json;

use crate::error::{Error, Result};
use crate::output;

/// Run simulated clusters through seeded faults, and check every guarantee
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  mendlog simulate --clusters 1000
  mendlog simulate --clusters 1 --seed 42 --trace")]
pub struct Args {
    /// How many clusters to run
    #[arg(long, default_value_t = 1000, value_name = "N", value_parser = clap::value_parser!(u64).range(1..))]
    clusters: u64,
    /// The first cluster's seed; the others count up from it [default: a random one]
    #[arg(long, value_name = "S")]
    seed: Option<u64>,
    /// Replicas in each cluster
    #[arg(long, default_value = "6", value_name = "R", value_parser = cluster_sizes())]
    replicas: u8,
    /// Damage each cluster beyond the guarantees instead, and check what `mendlog recover` says and
    /// does
    #[arg(long)]
    disasters: bool,
    /// How many clusters to run at once [default: one for each core]
    #[arg(long, value_name = "N")]
    threads: Option<NonZero<usize>>,
    /// Print each cluster's events as they happen; twice, with every message and job
    #[arg(long, action = clap::ArgAction::Count)]
    trace: u8,
    /// Print one JSON object instead of tables
    #[arg(long)]
    json: bool,
}

fn cluster_sizes() -> impl TypedValueParser<Value = u8> {
    clap::builder::PossibleValuesParser::new(["1", "3", "5", "6"])
        .try_map(|size| size.parse::<u8>())
}

/// The most failures that are described in full. Further ones are only counted, and listed in the
/// JSON.
const FAILURES_SHOWN: usize = 10;

#[derive(Default)]
struct Totals {
    digest: u64,
    coverage: Coverage,
    entries: u64,
    simulated: Duration,
    /// The real time spent simulating, summed over the threads.
    busy: Duration,
    /// The longest recovery after the faults ended, and the seed that had it.
    slowest_recovery: (Duration, u64),
    /// How many clusters committed nothing while faults were being injected.
    idle: u64,
    /// How many clusters used the cross-site commit path, in which backups count acknowledgments
    /// and answer writes themselves.
    cross_site: u64,
    /// How many clusters ran with the server's default timeouts.
    shipped_timeouts: u64,
    failures: BTreeMap<u64, String>,
}

/// Runs `mendlog simulate`.
pub fn run(args: Args) -> Result {
    let first = args.seed.unwrap_or_else(|| {
        mendlog_sim::Setup::FIRST_FULL_SEED + u64::from(rand::random::<u32>()) * 1_000_000
    });
    let began = Instant::now();
    let totals = run_all(&args, first);
    if args.json {
        output::print(to_json(&args, first, &totals))?;
    } else {
        output::print(tables(&totals.coverage))?;
        output::print(summary(&args, first, &totals, began.elapsed()))?;
    }
    for (seed, why) in totals.failures.iter().take(FAILURES_SHOWN) {
        eprintln!("\nseed {seed} failed: {why}");
    }
    let Some(seed) = totals.failures.keys().next() else {
        return Ok(());
    };
    let error = Error::new(format!(
        "{} of {} clusters failed",
        totals.failures.len(),
        args.clusters
    ));
    Err(error.help(format!("replay one with: {}", replay(&args, *seed))))
}

fn replay(args: &Args, seed: u64) -> String {
    let kind = if args.disasters { " --disasters" } else { "" };
    format!(
        "mendlog simulate{kind} --clusters 1 --seed {seed} --replicas {} --trace",
        args.replicas
    )
}

thread_local! {
    /// The panic message of this thread's failed simulation.
    static FAILURE: Cell<String> = const { Cell::new(String::new()) };
}

fn run_all(args: &Args, first: u64) -> Totals {
    let trace = [Trace::Off, Trace::Events, Trace::Everything][usize::from(args.trace.min(2))];
    let cores = args
        .threads
        .or(std::thread::available_parallelism().ok())
        .map_or(1, NonZero::get);
    let (threads, bar) = match trace {
        Trace::Off => (cores, output::progress("simulating", args.clusters)),
        _ => (1, indicatif::ProgressBar::hidden()),
    };
    let simulate = if args.disasters {
        mendlog_sim::simulate_disaster
    } else {
        mendlog_sim::simulate
    };
    let next = AtomicU64::new(0);
    let totals = Mutex::new(Totals::default());
    let work = || {
        let numbers = std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed));
        for seed in numbers
            .take_while(|&nth| nth < args.clusters)
            .map(|nth| first.wrapping_add(nth))
        {
            let began = Instant::now();
            let run = std::panic::catch_unwind(|| simulate(seed, args.replicas, trace));
            let run = run.map_err(|_| FAILURE.take());
            totals
                .lock()
                .expect("adding up cannot panic")
                .add(seed, run, began.elapsed());
            bar.inc(1);
        }
    };
    let abort = std::panic::take_hook();
    std::panic::set_hook(Box::new(|panic| {
        let place = panic
            .location()
            .map(ToString::to_string)
            .unwrap_or_default();
        FAILURE.set(format!(
            "{}\n  at {place}",
            panic.payload_as_str().unwrap_or("a panic")
        ));
    }));
    std::thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
    std::panic::set_hook(abort);
    bar.finish_and_clear();
    totals.into_inner().expect("adding up cannot panic")
}

impl Totals {
    fn add(&mut self, seed: u64, run: std::result::Result<Run, String>, took: Duration) {
        let run = match run {
            Ok(run) => run,
            Err(why) => {
                self.digest = self.digest.wrapping_add(!seed);
                self.failures.insert(seed, why);
                return;
            }
        };
        self.digest = self.digest.wrapping_add(run.digest);
        self.coverage.add(&run.coverage);
        self.entries += run.entries;
        self.simulated += run.simulated;
        self.busy += took;
        self.slowest_recovery = self.slowest_recovery.max((run.slowest_recovery, seed));
        self.idle += u64::from(run.entries_under_faults == 0);
        self.cross_site += u64::from(run.committed_across_sites());
        self.shipped_timeouts += u64::from(run.shipped_timeouts);
    }

    /// The ratio of simulated time to real time, on one core.
    fn speed(&self) -> f64 {
        self.simulated.as_secs_f64() / self.busy.as_secs_f64().max(1e-9)
    }
}

fn tables(coverage: &Coverage) -> String {
    let cells = |(name, count): (&str, u64)| [name.replace('_', " "), count.to_string()];
    let mut faults = coverage.faults().map(cells);
    let mut marks = coverage.marks().map(cells);
    let rows = std::iter::from_fn(|| match (faults.next(), marks.next()) {
        (None, None) => None,
        (fault, mark) => {
            let ([fault, injected], [mark, reached]) =
                (fault.unwrap_or_default(), mark.unwrap_or_default());
            Some([fault, injected, mark, reached])
        }
    });
    output::table(
        [
            "injected",
            ">times",
            "detected, repaired, reached",
            ">times",
        ],
        rows,
    )
}

fn summary(args: &Args, first: u64, totals: &Totals, took: Duration) -> String {
    let Totals {
        entries,
        slowest_recovery: (slowest, slowest_seed),
        digest,
        idle,
        ..
    } = totals;
    let failed = totals.failures.len() as u64;
    let mut text = format!(
        "\n{} clusters of {} from seed {first}: {} kept every promise, {failed} failed\n\
         {entries} entries checked; the slowest recovery took {slowest:.1?}, with seed {slowest_seed}\n\
         {} took the cross-site commit path; {} ran with the shipped timeouts\n\
         {:.1} hours simulated in {took:.1?}, {:.0} times real time on each core\n\
         digest {digest:016x}",
        args.clusters,
        args.replicas,
        args.clusters - failed,
        totals.cross_site,
        totals.shipped_timeouts,
        totals.simulated.as_secs_f64() / 3600.0,
        totals.speed(),
    );
    if *idle > 0 {
        text += &format!(
            "\n{idle} committed nothing while faults were being injected, and so prove little"
        );
    }
    text
}

fn to_json(args: &Args, first: u64, totals: &Totals) -> serde_json::Value {
    let failures = totals.failures.iter();
    let failures = failures
        .map(|(&seed, why)| json!({ "seed": seed, "why": why, "replay": replay(args, seed) }));
    let outcomes = totals
        .coverage
        .outcomes()
        .map(|(outcome, count)| (format!("{outcome:?}"), count));
    json!({
        "clusters": args.clusters,
        "replicas": args.replicas,
        "seed": first,
        "failed": totals.failures.len(),
        "failures": failures.collect::<Vec<_>>(),
        "idle": totals.idle,
        "cross_site": totals.cross_site,
        "shipped_timeouts": totals.shipped_timeouts,
        "digest": format!("{:016x}", totals.digest),
        "entries": totals.entries,
        "faults": totals.coverage.faults().collect::<BTreeMap<_, _>>(),
        "marks": totals.coverage.marks().collect::<BTreeMap<_, _>>(),
        "outcomes": outcomes.collect::<BTreeMap<_, _>>(),
        "simulated_seconds": totals.simulated.as_secs_f64(),
        "slowest_recovery_seconds": totals.slowest_recovery.0.as_secs_f64(),
        "slowest_recovery_seed": totals.slowest_recovery.1,
        "times_real_time": totals.speed(),
    })
}
