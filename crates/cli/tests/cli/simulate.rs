//! Tests of the output of `mendlog simulate`, as text and as JSON.

use std::process::Command;

use serde_json::Value;

fn simulate(flags: &str) -> String {
    let mut command = Command::new(env!("CARGO_BIN_EXE_mendlog"));
    let output = command
        .arg("simulate")
        .args(flags.split(' '))
        .output()
        .unwrap();
    assert!(
        output.status.success(),
        "{}{}",
        String::from_utf8_lossy(&output.stdout),
        String::from_utf8_lossy(&output.stderr)
    );
    String::from_utf8(output.stdout).unwrap()
}

fn report(flags: &str) -> Value {
    serde_json::from_str(simulate(&format!("{flags} --json")).lines().last().unwrap()).unwrap()
}

#[test]
fn the_digest_follows_the_seeds_and_not_the_number_of_threads() {
    let [one, three] =
        [1, 3].map(|threads| report(&format!("--clusters 4 --seed 1 --threads {threads}")));
    assert_eq!((&one["clusters"], &one["failed"]), (&4.into(), &0.into()));
    assert_eq!(
        (&one["digest"], &one["faults"]),
        (&three["digest"], &three["faults"])
    );
    assert_ne!(one["digest"], report("--clusters 4 --seed 2")["digest"]);
}

#[test]
fn a_trace_shows_the_events_of_the_same_run() {
    let flags = "--clusters 1 --seed 1 --replicas 3";
    let digest = report(flags)["digest"].clone();
    let told = simulate(&format!("{flags} --trace"));
    for words in [
        "== liveness check among",
        ": became the primary of view",
        "bit flip",
        digest.as_str().unwrap(),
    ] {
        assert!(told.contains(words), "no {words:?} in the trace");
    }
}
