//! Checks every flow control requirement in many random scenarios. `make flow-control` runs it.
//!
//! Usage: `flow_control [FIRST_SEED [COUNT [GIGABYTES]]]`, or `flow_control SEED REQUIREMENT` for one run.
//!
//! A run keeps six disks and the checkers' record of every transfer in memory, which is several gigabytes
//! on fast hardware. So each has a process of its own, and only as many run at once as fit in `GIGABYTES`.

use std::collections::VecDeque;
use std::process::{Child, Command, ExitCode};

use mendlog_sim::flow::{Requirement, Scenario};

/// One requirement in one scenario.
#[derive(Clone, Copy)]
struct Run {
    seed: u64,
    requirement: Requirement,
    /// The memory that it is expected to need, in bytes.
    memory: u64,
}

fn main() -> ExitCode {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let number = |nth: usize, default: u64| {
        let text = arguments.get(nth);
        text.map_or(default, |it| it.parse().expect("a number"))
    };
    let first = number(0, 0);
    let is_named = |it: &Requirement| arguments.get(1) == Some(&format!("{it:?}"));
    if let Some(requirement) = Requirement::ALL.into_iter().find(is_named) {
        let scenario = Scenario::draw(first);
        let measurements = scenario.check(requirement);
        println!("seed {first}, {requirement:?}, {scenario}: {measurements}");
        return ExitCode::SUCCESS;
    }

    let runs_of = |seed| {
        let memory = Scenario::draw(seed).memory();
        Requirement::ALL.map(|requirement| Run {
            seed,
            requirement,
            memory,
        })
    };
    let mut runs = Vec::from_iter((first..first + number(1, 50)).flat_map(runs_of));
    // Runs of about one size also end in about the order in which they began.
    runs.sort_by_key(|it| it.memory);
    let missed = run_all(&runs, number(2, 16) << 30);
    println!("{} passed, {missed} failed", runs.len() - missed);
    if missed == 0 {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    }
}

/// Makes the runs, as many at once as fit in `budget` bytes and on the cores. Returns how many failed.
fn run_all(runs: &[Run], budget: u64) -> usize {
    let program = std::env::current_exe().expect("this program has a path");
    let mut running = VecDeque::<(Run, Child)>::new();
    let mut missed = 0;
    for &run in runs {
        while running.len() >= rayon::current_num_threads()
            || running.iter().map(|it| it.0.memory).sum::<u64>() + run.memory > budget
        {
            let Some(oldest) = running.pop_front() else {
                break;
            };
            missed += usize::from(!is_met(oldest));
        }
        let arguments = [run.seed.to_string(), format!("{:?}", run.requirement)];
        let child = Command::new(&program).args(arguments).spawn();
        running.push_back((run, child.expect("this program can be started")));
    }
    missed + running.into_iter().map(is_met).filter(|it| !it).count()
}

/// Waits for a run to end. One that passes prints its own line.
fn is_met((run, mut child): (Run, Child)) -> bool {
    let status = child.wait().expect("it was started");
    if !status.success() {
        let scenario = Scenario::draw(run.seed);
        println!(
            "seed {}, {:?}, {scenario}: MISSED ({status})",
            run.seed, run.requirement
        );
    }
    status.success()
}
