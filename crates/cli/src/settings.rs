//! Merges the sources of a flag's value: the command line first, then the environment, then the
//! `--config` file.
//!
//! Every flag has an environment variable. The connection flags, and all of `start`'s, declare a
//! variable that is the same for every command, such as `MENDLOG_TLS_CA`. A flag that declares none
//! gets a variable that includes its command's name, as in `MENDLOG_BENCH_RATE`. The file is TOML,
//! and its keys mirror the variables: `tls-ca = "ca.pem"`, or `rate = 5` under `[bench]`. Its
//! values are appended to the command line, so clap validates all three sources alike, and a new
//! flag needs no code here.

use std::any::TypeId;
use std::collections::BTreeMap;
use std::env;
use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use clap::ArgMatches;
use clap::parser::ValueSource;
use clap::{Arg, Command, Parser};
use toml::Spanned;
use toml::de::{DeTable, DeValue};

use crate::error::{Context, Error, Exit, Result};

const PREFIX: &str = "MENDLOG";

/// The values from the `--config` file that the environment does not override, by variable name.
static FROM_FILE: OnceLock<BTreeMap<String, String>> = OnceLock::new();

/// Parses the command line. Exits as clap does if it is invalid or asks for help.
pub fn parse<Cli: Parser>() -> Result<Cli> {
    let command = complete(Cli::command());
    let mut arguments: Vec<OsString> = env::args_os().collect();
    let lenient = command.clone().ignore_errors(true);

    if let Ok(given) = lenient.clone().try_get_matches_from(&arguments) {
        tidy_lists(chosen(&command, &given).0, &mut arguments);
    }
    // This pass only finds the file, and which flags the command line gives.
    if let Ok(given) = lenient.try_get_matches_from(&arguments)
        && let Some(path) = given.get_one::<PathBuf>("config")
    {
        let unusable = |error: Error| {
            error
                .during(format!("cannot use {}", path.display()))
                .exit(Exit::Usage)
        };
        let mut settings = read(path, &command).map_err(unusable)?;
        settings.retain(|name, _| env::var_os(name).is_none());
        let (running, given) = chosen(&command, &given);
        let is_given =
            |arg: &Arg| given.value_source(arg.get_id().as_str()) == Some(ValueSource::CommandLine);
        let flags = flags_from_file(running, is_given, &settings).map_err(unusable)?;
        let end = end_of_flags(&arguments);
        arguments.splice(end..end, flags);
        FROM_FILE.get_or_init(|| settings);
    }
    let matches = command.get_matches_from(arguments);
    Ok(Cli::from_arg_matches(&matches).unwrap_or_else(|error| error.exit()))
}

/// Parses the TOML `text` as the only source of the flags `A`, without exiting if it is invalid.
pub fn parse_text<A: clap::Args>(text: &str) -> Result<A> {
    let command = A::augment_args(Command::new("mendlog"));
    let settings = to_settings(text, &command)?;
    let flags = flags_from_file(&command, |_| false, &settings)?;
    let command = command.mut_args(|it| it.env(None)).no_binary_name(true);
    let matches = command.try_get_matches_from(flags);
    let parsed = matches.and_then(|it| A::from_arg_matches(&it));
    parsed.map_err(|error| {
        let said = error.to_string();
        let problem = said.split("\n\n").next().unwrap_or_default();
        Error::new(problem.trim_start_matches("error: "))
    })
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

/// The subcommand that will run, and its matches.
fn chosen<'a>(command: &'a Command, given: &'a ArgMatches) -> (&'a Command, &'a ArgMatches) {
    match given.subcommand() {
        Some((name, given)) => {
            let inner = command.find_subcommand(name).expect("clap has matched it");
            chosen(inner, given)
        }
        None => (command, given),
    }
}

fn end_of_flags(arguments: &[OsString]) -> usize {
    let separator = arguments.iter().position(|it| it == "--");
    separator.unwrap_or(arguments.len())
}

/// A list without empty items, and without white space around the others.
fn tidy(list: &str) -> String {
    let items = list.split(',').map(str::trim).filter(|it| !it.is_empty());
    items.collect::<Vec<_>>().join(",")
}

/// Tidies each list that the command line or the environment gives to `command`. Clap would keep a
/// space as part of an item, and a replica would then dial a peer that does not exist.
fn tidy_lists(command: &Command, arguments: &mut Vec<OsString>) {
    for arg in command.get_arguments() {
        let (Some(name), Some(_)) = (arg.get_long(), arg.get_value_delimiter()) else {
            continue;
        };
        let flag = format!("--{name}");
        let with_value = |list: &str| OsString::from(format!("{flag}={}", tidy(list)));
        let end = end_of_flags(arguments);
        let mut is_given = false;
        for index in 1..end {
            let Some(text) = arguments[index].to_str() else {
                continue;
            };
            arguments[index] = match text.split_once('=') {
                Some((given, list)) if given == flag => with_value(list),
                _ if arguments[index - 1] == *flag => tidy(text).into(),
                _ => continue,
            };
            is_given = true;
        }
        let inherited = arg.get_env().and_then(|name| env::var(name).ok());
        if let Some(list) = inherited.filter(|list| !is_given && *list != tidy(list)) {
            arguments.insert(end, with_value(&list));
        }
    }
}

/// The arguments that apply `settings` to `command`, leaving out the flags that the
/// command line gives.
fn flags_from_file(
    command: &Command,
    is_given: impl Fn(&Arg) -> bool,
    settings: &BTreeMap<String, String>,
) -> Result<Vec<OsString>> {
    let mut flags = Vec::new();
    for arg in command.get_arguments() {
        let value = arg.get_env().and_then(|name| settings.get(name.to_str()?));
        let (Some(flag), Some(value)) = (arg.get_long(), value) else {
            continue;
        };
        if is_given(arg) {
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

/// A flag that takes its value from the variable `name`.
fn flag_of<'a>(command: &'a Command, name: &str) -> Option<&'a Arg> {
    let mut own = command.get_arguments();
    own.find(|arg| arg.get_env().is_some_and(|known| known == name))
        .or_else(|| command.get_subcommands().find_map(|it| flag_of(it, name)))
}

fn read(path: &Path, command: &Command) -> Result<BTreeMap<String, String>> {
    to_settings(&read_text(path)?, command)
}

/// Reads a file of settings in any encoding that editors save, and ends its lines with LF.
pub fn read_text(path: &Path) -> Result<String> {
    let text = mendlog_text::read(path)?;
    Ok(mendlog_text::lines(&text).collect::<Vec<_>>().join("\n"))
}

fn to_settings(text: &str, command: &Command) -> Result<BTreeMap<String, String>> {
    let table = DeTable::parse(text)?;
    let mut settings = BTreeMap::new();
    flatten(text, table.get_ref(), PREFIX, command, &mut settings)?;
    Ok(settings)
}

fn flatten(
    text: &str,
    table: &DeTable,
    prefix: &str,
    command: &Command,
    into: &mut BTreeMap<String, String>,
) -> Result {
    for (key, value) in table {
        let key = key.get_ref();
        let name = variable(prefix, key);
        if let DeValue::Table(inner) = value.get_ref() {
            flatten(text, inner, &name, command, into).context(format!("in [{key}]"))?;
            continue;
        }
        let Some(flag) = flag_of(command, &name).filter(|it| it.get_id() != "config") else {
            return Err(Error::new(format!("there is no setting {key:?}"))
                .help("a flag whose --help shows a variable goes at the top of the file, as in tls-ca = \"ca.pem\"")
                .help("any other goes in its command's table, as in [bench] and then rate = 1000"));
        };
        let mut argument = to_argument(text, value, flag).context(key)?;
        if flag.get_value_delimiter().is_some() {
            argument = tidy(&argument);
        }
        if into.insert(name, argument).is_some() {
            return Err(Error::new(format!(
                "{key} is set twice, under two spellings"
            )));
        }
    }
    Ok(())
}

/// Formats a value of the file `text` as it would be written on the command line.
fn to_argument(text: &str, value: &Spanned<DeValue>, flag: &Arg) -> Result<String> {
    let written = &text[value.span()];
    let wanted = flag.get_value_parser().type_id();
    let wants_text = wanted == TypeId::of::<String>() || wanted == TypeId::of::<PathBuf>();
    // TOML drops the zeros of 25.00 and the sign of +44. Passing on what was written would be no
    // safer, because an import that ran as 2027.1 would then be paid again as 2027.10.
    let unless_changed = |number: String, may_change: bool| {
        if may_change || number == written {
            return Ok(number);
        }
        let error = format!("{written} is ambiguous, because TOML reads it as {number}");
        Err(Error::new(error).help(match wants_text {
            true => format!("put it in quotes; if this file has been used before, its value then was \"{number}\""),
            false => "write a whole number; an amount is in minor units, such as pence".to_owned(),
        }))
    };
    match value.get_ref() {
        DeValue::String(string) if !string.contains('\0') => Ok(string.to_string()),
        DeValue::Integer(integer) => {
            let number = i128::from_str_radix(integer.as_str(), integer.radix())?;
            unless_changed(number.to_string(), !wants_text)
        }
        DeValue::Float(float) => {
            let number: f64 = float.as_str().parse()?;
            unless_changed(number.to_string(), wanted == TypeId::of::<f64>())
        }
        DeValue::Boolean(_) | DeValue::Datetime(_) => Ok(written.to_owned()),
        DeValue::Array(items) => {
            let items = items.iter().map(|item| to_argument(text, item, flag));
            Ok(items.collect::<Result<Vec<_>>>()?.join(","))
        }
        DeValue::String(_) | DeValue::Table(_) => {
            Err(Error::new("no flag takes a value like that"))
        }
    }
}
