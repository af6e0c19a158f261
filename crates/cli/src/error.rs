//! The error type of all commands: what happened, what to do next, and an exit code that scripts
//! can act on.

use std::any::Any;
use std::fmt::Display;
use std::io::Write;
use std::process::ExitCode;

use mendlog_client::api::reason::Reason;
use mendlog_client::{Cause, Why};

/// What a command returns.
pub type Result<T = (), E = Error> = std::result::Result<T, E>;

/// The descriptions of the [`Exit`] codes, for `--help`.
pub const EXIT_CODES: &str = "\
Exit codes:
  0  Done
  1  Failed, or found damage
  2  The command line or the input is malformed, ambiguous or unreadable; nothing ran
  3  The ledger refused, or a receipt is not a payment's; no money moved
  4  No such account or transfer
  5  No answer from the cluster, no final one, or none could be printed; a write may or may not have run
  6  The ID was used for a different transfer, or is too old to check; money may have moved under it
  7  The ledger accepted some lines of an import or a proposal, and refused others";

/// The exit code of a failed command. [`EXIT_CODES`] describes each.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exit {
    Failed = 1,
    Usage = 2,
    Refused = 3,
    NotFound = 4,
    NoAnswer = 5,
    IdConflict = 6,
    PartlyRefused = 7,
}

/// A failure with a message for a person. `?` converts any `std::error::Error` to one.
#[derive(Debug)]
pub struct Error {
    message: String,
    help: Vec<String>,
    exit: Exit,
}

impl Error {
    /// An error with this message. The exit code is [`Exit::Failed`] unless [`Error::exit`] changes
    /// it.
    pub fn new(message: impl Display) -> Self {
        Self {
            message: message.to_string(),
            help: Vec::new(),
            exit: Exit::Failed,
        }
    }

    /// Adds a line of advice.
    pub fn help(mut self, help: impl Display) -> Self {
        self.help.push(help.to_string());
        self
    }

    /// Adds a line of advice for the first of `causes` that shows a connection to be misconfigured.
    pub fn hint(mut self, causes: impl IntoIterator<Item = Cause>) -> Self {
        let hint = causes.into_iter().find_map(|cause| {
            Some(match cause {
                Cause::NeedsTls => "it seems to want TLS: give --tls-ca, --tls-cert and --tls-key",
                Cause::LacksTls => {
                    "it does not speak TLS; if it runs with --insecure, leave out the --tls flags"
                }
                Cause::ReplicaNotTrusted => {
                    "--tls-ca is not the CA that issued the replica's certificate"
                }
                Cause::CallerNotTrusted => {
                    "--tls-cert was not issued by a CA that the replica trusts"
                }
                Cause::HungUp => {
                    "something hung up there: give the port of a replica's --listen, and not that of --peers or --http"
                }
                _ => return None,
            })
        });
        self.help.extend(hint.map(String::from));
        self
    }

    /// Prefixes the message with what was being done.
    pub fn during(self, doing: impl Display) -> Self {
        Self {
            message: format!("{doing}: {}", self.message),
            ..self
        }
    }

    /// Sets the exit code.
    pub fn exit(mut self, exit: Exit) -> Self {
        self.exit = exit;
        self
    }

    /// What happened, without the advice.
    pub fn message(&self) -> &str {
        &self.message
    }

    /// The exit code.
    pub fn code(&self) -> Exit {
        self.exit
    }

    /// Fails with [`Exit::NotFound`] if `missing` has any IDs. `what` names their kind, such as
    /// "account".
    pub fn if_any_missing(what: &str, missing: impl Iterator<Item = impl Display>) -> Result {
        let missing: Vec<_> = missing.map(|id| id.to_string()).collect();
        if missing.is_empty() {
            return Ok(());
        }
        Err(Self::new(format!("there is no {what} {}", missing.join(", "))).exit(Exit::NotFound))
    }

    fn explain(self, cause: &mendlog_client::Error) -> Self {
        use mendlog_client::Error::*;
        let is = |why: &Why, reason| why.cause() == Cause::Replica(Some(reason));
        let is_from_replica = |why: &Why| matches!(why.cause(), Cause::Replica(_));
        match cause {
            Refused(_) => self.exit(Exit::Refused),
            IdConflict(_) | TooOld(_) => self.exit(Exit::IdConflict),
            Unknown(_) => self.exit(Exit::NoAnswer),
            Invalid(_) => self.exit(Exit::Usage),
            NotFound(_) => self.exit(Exit::NotFound),
            Precondition(why) if is(why, Reason::Fenced) => self
                .help("nothing has moved, and no ID is used; follow \"After a restore\" in docs/clients.md")
                .help("unless you have done so, cancel your failed transfers and run `mendlog limits set --reconciled INCARNATION`; then send the rest again with --incarnation"),
            Precondition(why) if is(why, Reason::Level) => self.help("`mendlog status` shows the ledger's level, and the level that each replica offers"),
            Precondition(why) if is(why, Reason::NoQuorumLeft) || is(why, Reason::SecondOperator) => self.exit(Exit::Refused),
            Precondition(why) if is(why, Reason::NameTheBank) => self.help("give that bank's number as --sender, or `operator` for only what the operator sent first").exit(Exit::Usage),
            Precondition(_) => self,
            SearchTooLong { needs } => self
                .help(format!("nothing was sent; to make that search, run this again with --deadline {}m", needs.as_secs() / 50 + 1))
                .help("on a ledger that was founded at level 4, a new payment needs no search if its ID is a version 7 UUID, such as `mendlog new-id` prints")
                .exit(Exit::IdConflict),
            StaleCursor(_) => self.help("--incarnation must be the one that --after was read in; never keep --after and change only --incarnation to get past this"),
            Denied(why) if is_from_replica(why) => self.help("check that --tls-cert is a caller who may do this"),
            Denied(why) => self.hint([why.cause()]).help("check that --tls-cert is a caller who may do this, and that it and --tls-ca are this cluster's"),
            Unavailable(why) if is_from_replica(why) => self
                .help("a replica answered, and gave that reason; `mendlog status` shows the state of each")
                .exit(Exit::NoAnswer),
            Unavailable(why) => self
                .hint([why.cause()])
                .help("check --addresses, and --tls-ca if the cluster uses TLS; `mendlog status` shows what is up")
                .help("`mendlog dev` starts a cluster on this machine")
                .exit(Exit::NoAnswer),
        }
    }

    /// Prints the error to standard error, and returns its exit code.
    pub fn report(self) -> ExitCode {
        // Ignore a failure to print, so that the exit code still says what happened.
        let mut stderr = std::io::stderr();
        let _ = writeln!(stderr, "error: {}", self.message);
        for help in &self.help {
            let _ = writeln!(stderr, "help: {help}");
        }
        ExitCode::from(self.exit as u8)
    }
}

impl<E: std::error::Error + 'static> From<E> for Error {
    fn from(error: E) -> Self {
        let mut message = error.to_string();
        for cause in std::iter::successors(error.source(), |cause| cause.source()) {
            let cause = cause.to_string();
            // Append the cause only if the message does not include it already, as some do.
            if !message.contains(&cause) {
                message = format!("{message}: {cause}");
            }
        }
        // Recognize the client's errors, so that a bare `?` on a call to the cluster gives the
        // right exit code and advice.
        match (&error as &dyn Any).downcast_ref() {
            Some(cause) => Self::new(message).explain(cause),
            None => Self::new(message),
        }
    }
}

/// Adds what was being done to an error: `fs::read(path).context("cannot read the key")?`.
pub trait Context<T> {
    /// Prefixes the error's message with `doing`.
    fn context(self, doing: impl Display) -> Result<T>;
}

impl<T, E: Into<Error>> Context<T> for Result<T, E> {
    fn context(self, doing: impl Display) -> Result<T> {
        self.map_err(|error| error.into().during(doing))
    }
}
