//! Merges the sources of a flag's value: the command line first, then the environment, then the
//! `--config` file.
//!
//! Every flag has an environment variable. The connection flags, and all of `start`'s, declare a
//! variable that is the same for every command, such as `MENDLOG_TLS_CA`. A flag that declares none
//! gets a variable that includes its command's name, as in `MENDLOG_BENCH_RATE`. The file is TOML,
//! and its keys mirror the variables: `tls-ca = "ca.pem"`, or `rate = 5` under `[bench]`. Its
//! values are appended to the command line, so clap validates all three sources alike, and a new
//! flag needs no code here.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::{env, fs};

use clap::ArgMatches;
use clap::parser::ValueSource;
use clap::{Arg, Command, Parser};
use toml::{Table, Value};

use crate::error::{Context, Error, Exit, Result};

const PREFIX: &str = "MENDLOG";

/// The values from the `--config` file that the environment does not override, by variable name.
static FROM_FILE: OnceLock<BTreeMap<String, String>> = OnceLock::new();

/// Parses the command line. Exits as clap does if it is invalid or asks for help.
pub fn parse<Cli: Parser>() -> Result<Cli> {
    let command = complete(Cli::command());
    let mut arguments: Vec<OsString> = env::args_os().collect();

    // This first pass only finds the file, and which flags the command line gives.
    if let Ok(given) = command.clone().ignore_errors(true).try_get_matches()
        && let Some(path) = given.get_one::<PathBuf>("config")
    {
        let unusable = |error: Error| {
            error
                .during(format!("cannot use {}", path.display()))
                .exit(Exit::Usage)
        };
        let mut settings = read(path, &command).map_err(unusable)?;
        settings.retain(|name, _| env::var_os(name).is_none());
        let flags = flags_from_file(&command, &given, &settings).map_err(unusable)?;
        let end_of_flags = arguments
            .iter()
            .position(|it| it == "--")
            .unwrap_or(arguments.len());
        arguments.splice(end_of_flags..end_of_flags, flags);
        FROM_FILE.get_or_init(|| settings);
    }
    let matches = command.get_matches_from(arguments);
    Ok(Cli::from_arg_matches(&matches).unwrap_or_else(|error| error.exit()))
}

/// The `--config` file's values as environment variables, for child processes to inherit.
pub fn from_file() -> impl Iterator<Item = (&'static String, &'static String)> {
    FROM_FILE.get().into_iter().flatten()
}

/// The value of the variable `name`, from the environment or else from the `--config` file.
pub fn get(name: &str) -> Option<String> {
    env::var(name)
        .ok()
        .or_else(|| FROM_FILE.get()?.get(name).cloned())
}

/// The arguments that apply `settings` to the chosen subcommand, leaving out the flags that the
/// command line gives.
fn flags_from_file(
    command: &Command,
    given: &ArgMatches,
    settings: &BTreeMap<String, String>,
) -> Result<Vec<OsString>> {
    if let Some((name, given)) = given.subcommand() {
        let inner = command.find_subcommand(name).expect("clap has matched it");
        return flags_from_file(inner, given, settings);
    }
    let mut flags = Vec::new();
    for arg in command.get_arguments() {
        let value = arg.get_env().and_then(|name| settings.get(name.to_str()?));
        let (Some(flag), Some(value)) = (arg.get_long(), value) else {
            continue;
        };
        if given.value_source(arg.get_id().as_str()) == Some(ValueSource::CommandLine) {
            continue;
        }
        if arg.get_action().takes_values() {
            flags.push(format!("--{flag}={value}").into());
            continue;
        }
        // This flag takes no value. Pass it once if the setting is true, and not at all if it is
        // false. If the setting is a number, as for `--trace`, repeat the flag that many times.
        let times = match value.to_lowercase().as_str() {
            "true" | "yes" | "on" => 1,
            "false" | "no" | "off" => 0,
            count => count
                .parse::<u8>()
                .map_err(|_| Error::new(format!("{flag} must be true or false")))?,
        };
        flags.extend((0..times).map(|_| format!("--{flag}").into()));
    }
    Ok(flags)
}

/// Adds `--config` to `command`, and an environment variable to each flag that has none.
pub fn complete(command: Command) -> Command {
    let config = Arg::new("config")
        .long("config")
        .value_name("FILE")
        .env("MENDLOG_CONFIG")
        .value_parser(clap::value_parser!(PathBuf))
        .help("A TOML file of values for flags that neither the command line nor the environment gives")
        .help_heading("Settings")
        .global(true);
    name_variables(command, PREFIX).arg(config)
}

fn name_variables(command: Command, prefix: &str) -> Command {
    command
        .mut_args(
            |arg| match arg.get_long().filter(|_| arg.get_env().is_none()) {
                Some(flag) => {
                    let name = variable(prefix, flag);
                    arg.env(name).hide_env(true)
                }
                None => arg,
            },
        )
        .mut_subcommands(|inner| {
            let prefix = variable(prefix, inner.get_name());
            name_variables(inner, &prefix)
        })
}

fn variable(prefix: &str, word: &str) -> String {
    format!("{prefix}_{}", word.replace('-', "_").to_uppercase())
}

fn has_variable(command: &Command, name: &str) -> bool {
    command
        .get_arguments()
        .any(|arg| arg.get_env().is_some_and(|known| known == name))
        || command
            .get_subcommands()
            .any(|inner| has_variable(inner, name))
}

fn read(path: &Path, command: &Command) -> Result<BTreeMap<String, String>> {
    let mut settings = BTreeMap::new();
    flatten(
        &fs::read_to_string(path)?.parse()?,
        PREFIX,
        command,
        &mut settings,
    )?;
    Ok(settings)
}

fn flatten(
    table: &Table,
    prefix: &str,
    command: &Command,
    into: &mut BTreeMap<String, String>,
) -> Result {
    for (key, value) in table {
        let name = variable(prefix, key);
        if let Value::Table(inner) = value {
            flatten(inner, &name, command, into).context(format!("in [{key}]"))?;
        } else if !has_variable(command, &name) || key == "config" {
            return Err(Error::new(format!("there is no setting {key:?}"))
                .help("a flag whose --help shows a variable goes at the top of the file, as in tls-ca = \"ca.pem\"")
                .help("any other goes in its command's table, as in [bench] and then rate = 1000"));
        } else {
            into.insert(
                name,
                to_argument(value)
                    .ok_or_else(|| Error::new(format!("no flag takes a value like {key}'s")))?,
            );
        }
    }
    Ok(())
}

/// Formats a TOML value as it would be written on the command line. Returns `None` for a value that
/// no flag can take, such as a table.
fn to_argument(value: &Value) -> Option<String> {
    match value {
        Value::String(text) => Some(text.clone()).filter(|text| !text.contains('\0')),
        Value::Integer(number) => Some(number.to_string()),
        Value::Float(number) => Some(number.to_string()),
        Value::Boolean(truth) => Some(truth.to_string()),
        Value::Array(items) => Some(
            items
                .iter()
                .map(to_argument)
                .collect::<Option<Vec<_>>>()?
                .join(","),
        ),
        Value::Datetime(_) | Value::Table(_) => None,
    }
}
