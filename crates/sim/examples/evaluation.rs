//! Runs every case of PAR's evaluation, and prints the table in `docs/design/testing.md`.

use std::process::ExitCode;

use mendlog_sim::evaluation::{Experiment, Layout, Verdict, repair_cost};
use rayon::prelude::*;

fn main() -> ExitCode {
    let patterns = [(3, 4), (6, 2)]
        .into_iter()
        .flat_map(|(replicas, entries)| {
            [Layout::BlockEach, Layout::OneBlock].map(|layout| Experiment::Patterns {
                replicas,
                entries,
                layout,
            })
        });
    println!("| Experiment | Cases | Recovered | Refused | Wrong |\n|---|--:|--:|--:|--:|");
    let wrong: usize = patterns.chain(Experiment::SAMPLED).map(print_row).sum();
    let cost = repair_cost();
    println!(
        "\nRepairing one entry among 30,000 took {} messages, of {} bytes in all.",
        cost.messages, cost.bytes
    );
    if wrong == 0 {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    }
}

/// Runs an experiment, prints its row of the table, and returns how many cases went wrong.
fn print_row(experiment: Experiment) -> usize {
    let run = |case| {
        let verdict = std::panic::catch_unwind(|| experiment.run(case));
        verdict
            .inspect_err(|_| eprintln!("that was case {case} of {experiment:?}"))
            .ok()
    };
    let verdicts: Vec<_> = (0..experiment.cases()).into_par_iter().map(run).collect();
    let [recovered, refused, wrong] =
        [Some(Verdict::Recovered), Some(Verdict::Refused), None].map(|wanted| {
            verdicts
                .iter()
                .filter(|&&verdict| verdict == wanted)
                .count()
        });
    let recovered = match verdicts
        .iter()
        .filter(|&&it| it == Some(Verdict::Asked))
        .count()
    {
        0 => recovered.to_string(),
        asked => format!("{recovered}, and {asked} after `accept-log`"),
    };
    println!(
        "| {} | {} | {recovered} | {refused} | {wrong} |",
        title(experiment),
        verdicts.len()
    );
    wrong
}

fn title(experiment: Experiment) -> String {
    match experiment {
        Experiment::Patterns {
            replicas,
            entries,
            layout,
        } => {
            let layout = if layout == Layout::OneBlock {
                "in one block"
            } else {
                "a block each"
            };
            format!("Every pattern: {replicas} replicas, {entries} entries, {layout}")
        }
        Experiment::DamagedBlocks => "Damaged blocks".into(),
        Experiment::UnreadableBlocks => "Unreadable blocks".into(),
        Experiment::CrashedAndLagging => "Crashed and lagging replicas".into(),
        Experiment::DamagedSnapshots => "Damaged snapshots".into(),
        Experiment::FileFaults => "File metadata faults".into(),
    }
}
