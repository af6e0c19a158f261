//! Runs the commands of the README's first payment, and checks that they print what it shows.

use std::path::Path;
use std::process::Command;

use rustix::process::Signal;
use tempfile::TempDir;

use crate::cluster::{Ran, host, ports, signal};
use crate::local::dev;

const README: &str = include_str!("../../../../README.md");

/// The words of `text`, with times and positions masked. Times differ between runs, and so may
/// positions, because a retry can occupy one.
fn steady(text: &str) -> Vec<String> {
    let words: Vec<_> = text.split_whitespace().collect();
    let varies = |at: usize| words[at].ends_with('Z') || (at > 0 && words[at - 1] == "position");
    (0..words.len())
        .map(|at| if varies(at) { "*" } else { words[at] }.to_owned())
        .collect()
}

#[test]
fn a_first_payment_goes_as_the_readme_shows() {
    let section = README
        .split("\n## ")
        .find(|section| section.starts_with("A first payment"))
        .unwrap();
    let blocks = section
        .split("```console\n")
        .skip(1)
        .map(|block| block.split("```").next().unwrap());
    let session: String = blocks.collect();
    let lines = session.lines().filter_map(|line| line.strip_prefix("$ "));
    let shown = session.lines().filter(|line| !line.starts_with("$ "));

    // Change only the address, so that this test can run alongside a developer's own cluster.
    let directory = TempDir::new().unwrap();
    let listen = format!("{}:{}", host(), ports());
    let (mut cluster, _) = dev(directory.path(), &["--listen", &listen]);
    let mut shell = Command::new("/bin/sh");
    shell.env_clear().env(
        "PATH",
        Path::new(env!("CARGO_BIN_EXE_mendlog")).parent().unwrap(),
    );
    shell
        .env("MENDLOG_ADDRESSES", &listen)
        .env("MENDLOG_DEADLINE", "60s");
    let said = Ran::of(shell.args(["-ec", &lines.collect::<Vec<_>>().join("\n")])).assert_ok();
    signal(&cluster, Signal::INT);
    cluster.wait().unwrap();

    assert!(said.contains("posted"), "{said}");
    assert_eq!(
        steady(&said),
        steady(&shown.collect::<Vec<_>>().join("\n")),
        "{said}"
    );
}
