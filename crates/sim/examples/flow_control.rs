//! Checks every flow control requirement in many random scenarios. `make flow-control` runs it.
//!
//! Usage: `flow_control [FIRST_SEED [COUNT]]`.

use std::process::ExitCode;

use mendlog_sim::flow::{Requirement, Scenario};
use rayon::prelude::*;

fn main() -> ExitCode {
    let mut arguments = std::env::args()
        .skip(1)
        .map(|text| text.parse::<u64>().expect("a number"));
    let first = arguments.next().unwrap_or(0);
    let count = arguments.next().unwrap_or(50);
    let runs: Vec<_> = (first..first + count)
        .flat_map(|seed| Requirement::ALL.map(|it| (seed, it)))
        .collect();
    let missed = runs
        .par_iter()
        .filter(|&&(seed, requirement)| !is_met(seed, requirement))
        .count();
    println!("{} passed, {missed} failed", runs.len() - missed);
    if missed == 0 {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    }
}

fn is_met(seed: u64, requirement: Requirement) -> bool {
    let scenario = Scenario::draw(seed);
    let measurements = std::panic::catch_unwind(|| scenario.check(requirement));
    println!(
        "seed {seed}, {requirement:?}, {scenario}: {}",
        measurements.as_deref().unwrap_or("MISSED")
    );
    measurements.is_ok()
}
