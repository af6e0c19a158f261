//! How a command fails: what happened, what to do next, and an exit code that a script can act on.

// Until the commands that use all of this arrive.
#![allow(dead_code)]

use std::fmt::Display;
use std::process::ExitCode;

/// What a command returns.
pub type Result<T = ()> = std::result::Result<T, Error>;

/// The table of [`Exit`], for `--help`.
pub const EXIT_CODES: &str = "\
Exit codes:
  0  Done
  1  Failed, or found damage
  2  The command line or the input is malformed; nothing ran
  3  The ledger refused; no money moved
  4  No such account or transfer
  5  No answer from the cluster; a write may or may not have run";

/// Why a command failed, as scripts see it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exit {
    Failed = 1,
    Usage = 2,
    Refused = 3,
    NotFound = 4,
    NoAnswer = 5,
}

/// A failure, told to a person. Any `std::error::Error` becomes one through `?`.
#[derive(Debug)]
pub struct Error {
    message: String,
    help: Vec<String>,
    exit: Exit,
}

impl Error {
    /// Says what happened. The exit code is [`Exit::Failed`] unless [`Error::exit`] gives another.
    pub fn new(message: impl Display) -> Self {
        Self { message: message.to_string(), help: Vec::new(), exit: Exit::Failed }
    }

    /// Adds a line on what to do next.
    pub fn help(mut self, help: impl Display) -> Self {
        self.help.push(help.to_string());
        self
    }

    pub fn exit(mut self, exit: Exit) -> Self {
        self.exit = exit;
        self
    }

    /// Prints the error to standard error.
    pub fn report(self) -> ExitCode {
        eprintln!("error: {}", self.message);
        for help in &self.help {
            eprintln!("help: {help}");
        }
        ExitCode::from(self.exit as u8)
    }
}

impl<E: std::error::Error> From<E> for Error {
    fn from(error: E) -> Self {
        let mut message = error.to_string();
        for cause in std::iter::successors(error.source(), |cause| cause.source()) {
            let cause = cause.to_string();
            // Some errors quote their cause, and some leave it to us.
            if !message.contains(&cause) {
                message = format!("{message}: {cause}");
            }
        }
        Self::new(message)
    }
}

/// Says what was being done when something failed: `fs::read(path).context("cannot read the key")?`.
pub trait Context<T> {
    fn context(self, doing: impl Display) -> Result<T>;
}

impl<T, E: Into<Error>> Context<T> for std::result::Result<T, E> {
    fn context(self, doing: impl Display) -> Result<T> {
        self.map_err(|error| {
            let error = error.into();
            Error { message: format!("{doing}: {}", error.message), ..error }
        })
    }
}
