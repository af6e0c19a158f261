//! Runs the commands of `docs/tutorial.md` against `mendlog dev --tls`, and checks that each prints
//! what the page shows.

use std::collections::HashMap;
use std::path::Path;
use std::process::Command;

use mendlog_client::Uuid;
use rustix::process::Signal;
use tempfile::TempDir;

use crate::cluster::{Ran, host, ports, signal};
use crate::local::dev;

const TUTORIAL: &str = include_str!("../../../../docs/tutorial.md");

/// What the shell prints after each command, before that command's exit code.
const END: &str = "@exit ";

/// Each command of the page, and the output that is shown for it.
fn steps() -> Vec<(&'static str, String)> {
    let blocks = TUTORIAL.split("```console\n").skip(1);
    let lines = blocks.flat_map(|block| block.split("```").next().unwrap().lines());
    let mut steps: Vec<(&str, String)> = Vec::new();
    for line in lines {
        match line.strip_prefix("$ ") {
            Some(command) => steps.push((command, String::new())),
            None => steps.last_mut().unwrap().1 += &format!("{line}\n"),
        }
    }
    steps
}

/// Masks the parts of a command's output that differ between runs: times, IDs and log positions.
#[derive(Default)]
struct Mask {
    /// The order in which each ID first appeared. IDs are replaced by this index, so that the
    /// comparison still detects a wrong ID.
    ids: HashMap<Uuid, usize>,
}

impl Mask {
    /// The words of `text`, without times, IDs and log positions. Positions can differ because a
    /// retry on a busy machine can occupy one.
    fn words(&mut self, text: &str) -> Vec<String> {
        let words: Vec<_> = text.split_whitespace().collect();
        let is_time = |word: &str| humantime::parse_rfc3339(word).is_ok();
        let mut masked = Vec::new();
        for (at, &word) in words.iter().enumerate() {
            let is_number = word.trim_end_matches([',', ':']).parse::<u64>().is_ok();
            let is_position = matches!(words[..at], [.., "position"] | [.., "position", _, "to"])
                || words.get(at + 1).is_some_and(|next| is_time(next));
            if is_time(word) || (is_number && is_position) {
                masked.push("*".to_owned());
            } else if let Ok(id) = word.trim_end_matches([',', '`']).parse() {
                let next = self.ids.len();
                masked.push(format!("ID {}", self.ids.entry(id).or_insert(next)));
            } else {
                masked.push(word.to_owned());
            }
        }
        masked
    }
}

#[test]
fn three_banks_get_through_the_day_as_the_tutorial_shows() {
    // Change only the address, so that this test can run alongside a developer's own cluster.
    let directory = TempDir::new().unwrap();
    let listen = format!("{}:{}", host(), ports());
    let (mut cluster, _) = dev(directory.path(), &["--tls", "--listen", &listen]);

    let steps = steps();
    let mut script = "exec 2>&1\n".to_owned();
    for (command, _) in &steps {
        script += &format!("{command}\necho {END}$?\n");
    }
    let binaries = Path::new(env!("CARGO_BIN_EXE_mendlog")).parent().unwrap();
    let path = format!("{}:{}", binaries.display(), std::env::var("PATH").unwrap());
    let mut shell = Command::new("/bin/sh");
    shell.env_clear().current_dir(&directory);
    shell.env("PATH", path).env("MENDLOG_DEADLINE", "60s");
    let said = Ran::of(shell.args(["-c", &script])).assert_ok();
    signal(&cluster, Signal::INT);
    cluster.wait().unwrap();

    assert!(steps.len() > 30, "the page's commands were not found");
    let mut printed_mask = Mask::default();
    let mut shown_mask = Mask::default();
    let mut rest = said.as_str();
    for (command, shown) in &steps {
        let (printed, after) = rest.split_once(END).unwrap();
        let (code, after) = after.split_once('\n').unwrap();
        rest = after;
        assert_eq!(
            printed_mask.words(printed),
            shown_mask.words(shown),
            "`{command}` printed:\n{printed}"
        );
        assert_eq!(
            code != "0",
            shown.contains("error: "),
            "`{command}` exited with {code}"
        );
    }
}
