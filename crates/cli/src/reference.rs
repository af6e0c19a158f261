//! Tests that generate the flags and events in `docs/reference.md`. `make reference` updates it.

#[path = "../tests/cli/reference/section.rs"]
mod section;

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use clap::{Arg, Command, CommandFactory};
use mendlog_server::event_names::{REPLICA_EVENTS, SERVER_EVENTS};

use self::section::{assert_current, row};

const FLAG_HEADER: &str = "| Flag | Default | Variable | Meaning |\n|---|---|---|---|\n";

/// Formats the table row of one flag or positional argument.
fn flag_row(arg: &Arg) -> String {
    let value = match arg.get_value_names() {
        Some(names) => names.join(" "),
        None => arg.get_id().as_str().to_uppercase(),
    };
    let takes_value = arg.get_action().takes_values();
    let usage = match arg.get_long() {
        Some(flag) if takes_value => format!("`--{flag} {value}`"),
        Some(flag) => format!("`--{flag}`"),
        None => format!("`{value}`"),
    };
    let defaults = arg.get_default_values().iter().filter(|_| takes_value);
    let defaults: Vec<_> = defaults.map(|it| format!("`{}`", it.display())).collect();
    let default = if arg.is_required_set() {
        "required".into()
    } else {
        defaults.join(", ")
    };
    let variable = arg.get_env().map(|it| format!("`{}`", it.display()));

    let mut meaning = arg.get_help().map(|it| it.to_string()).unwrap_or_default();
    let choices = arg.get_possible_values();
    if takes_value && !choices.is_empty() {
        let names: Vec<_> = choices.iter().map(|it| it.get_name()).collect();
        meaning += &format!(" (one of: {})", names.join(", "));
    }
    row(&[&usage, &default, &variable.unwrap_or_default(), &meaning])
}

/// Appends a section for each command below `parent`, whose full name is `path`.
fn describe_subcommands(parent: &Command, path: &str, text: &mut String) {
    for command in parent.get_subcommands().filter(|it| !it.is_hide_set()) {
        let path = format!("{path} {}", command.get_name());
        let about = command.get_about().expect("every command has help");
        *text += &format!("\n### {path}\n\n{about}.\n");

        let visible = command.get_arguments().filter(|arg| !arg.is_hide_set());
        let rows: String = visible.map(flag_row).collect();
        if !rows.is_empty() {
            *text += &format!("\n{FLAG_HEADER}{rows}");
        }
        describe_subcommands(command, &path, text);
    }
}

/// Adds to `names` each literal `event = "..."` in the Rust files under `directory`.
fn find_logged_events(directory: &Path, names: &mut BTreeSet<String>) {
    for entry in fs::read_dir(directory).unwrap() {
        let path = entry.unwrap().path();
        if path.is_dir() {
            find_logged_events(&path, names);
        } else if path.extension().is_some_and(|it| it == "rs") {
            let source = fs::read_to_string(path).unwrap();
            let literals = source.split("event = \"").skip(1);
            names.extend(literals.map(|rest| rest.split('"').next().unwrap().into()));
        }
    }
}

// One test covers both the flags and the events, because two tests would rewrite
// `docs/reference.md` at the same time.
#[test]
fn the_reference_lists_every_flag_and_event() {
    let mut flags = String::new();
    let command = crate::settings::complete(crate::Cli::command());
    describe_subcommands(&command, "mendlog", &mut flags);
    assert_current("flags", &flags);

    let mut events = String::from("| Event | Meaning |\n|---|---|\n");
    for (name, meaning) in REPLICA_EVENTS.iter().chain(SERVER_EVENTS) {
        events += &row(&[&format!("`{name}`"), meaning]);
    }
    assert_current("events", &events);
}

#[test]
fn the_server_logs_exactly_the_events_that_it_documents() {
    let mut logged = BTreeSet::new();
    let server = concat!(env!("CARGO_MANIFEST_DIR"), "/../server/src");
    find_logged_events(Path::new(server), &mut logged);
    let documented = SERVER_EVENTS.iter().map(|(name, _)| name.to_string());
    assert_eq!(logged, documented.collect());
}
