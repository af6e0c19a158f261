//! Where a flag's value comes from: the command line, or else the environment, or else a file.
//!
//! Every flag has a variable. Those that several commands share, and all of `start`'s, have a plain
//! one such as `MENDLOG_TLS_CA`; the rest have their command in the name, as in
//! `MENDLOG_BENCH_RATE`. The file is TOML, and only supplies variables that are not set:
//! `tls-ca = "ca.pem"`, or `rate = 5` under `[bench]`. So all three ways are checked by the same
//! code, and a new flag needs nothing here.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::{env, fs};

use clap::{Arg, Command, Parser};
use toml::{Table, Value};

use crate::error::{Context, Error, Exit, Result};

const PREFIX: &str = "MENDLOG";

/// Parses the command line, and exits as clap does if it is wrong or asks for help.
///
/// # Safety
///
/// It sets environment variables, so no other thread may be running.
pub unsafe fn parse<Cli: Parser>() -> Result<Cli> {
    let stats = complete(Cli::command())
        .ignore_errors(true)
        .try_get_matches();
    if let Some(path) = stats
        .ok()
        .and_then(|matches| matches.get_one::<PathBuf>("config").cloned())
    {
        let settings = read(&path, &complete(Cli::command()))
            .context(format!("cannot use {}", path.display()));
        for (name, value) in settings.map_err(|error| error.exit(Exit::Usage))? {
            if env::var_os(&name).is_none() {
                // SAFETY: the caller has no other threads.
                unsafe { env::set_var(name, value) };
            }
        }
    }
    Ok(
        Cli::from_arg_matches(&complete(Cli::command()).get_matches())
            .unwrap_or_else(|error| error.exit()),
    )
}

/// Adds `--config`, and a variable for each flag that has none.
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
                spell(value)
                    .ok_or_else(|| Error::new(format!("no flag takes a value like {key}'s")))?,
            );
        }
    }
    Ok(())
}

/// As it would be on the command line.
fn spell(value: &Value) -> Option<String> {
    match value {
        Value::String(text) => Some(text.clone()).filter(|text| !text.contains('\0')),
        Value::Integer(number) => Some(number.to_string()),
        Value::Float(number) => Some(number.to_string()),
        Value::Boolean(truth) => Some(truth.to_string()),
        Value::Array(items) => Some(
            items
                .iter()
                .map(spell)
                .collect::<Option<Vec<_>>>()?
                .join(","),
        ),
        Value::Datetime(_) | Value::Table(_) => None,
    }
}
