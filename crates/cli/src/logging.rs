//! A running replica's log, on standard error.

use std::io::{IsTerminal, stderr};

use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::filter::{LevelFilter, Targets};
use tracing_subscriber::prelude::*;

/// If nobody reads the log, lines beyond these are dropped. Payments do not wait for a pipe.
const BUFFERED_LINES: usize = 1024;

#[derive(clap::Args)]
#[command(next_help_heading = "Logging")]
pub struct Logging {
    /// The least that is worth a line: error, warn, info or debug
    #[arg(
        long,
        value_name = "LEVEL",
        env = "MENDLOG_LOG_LEVEL",
        default_value = "info"
    )]
    log_level: LevelFilter,
    /// Lines for people, or one JSON object to a line
    #[arg(
        long,
        value_name = "FORMAT",
        env = "MENDLOG_LOG_FORMAT",
        default_value = "text"
    )]
    log_format: Style,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Style {
    Text,
    Json,
}

impl Logging {
    /// Dropping the guard writes out the last lines.
    pub fn start(&self) -> WorkerGuard {
        let (writer, guard) = NonBlockingBuilder::default()
            .buffered_lines_limit(BUFFERED_LINES)
            .thread_name("logger")
            .finish(stderr());
        let lines = tracing_subscriber::fmt::layer()
            .with_writer(writer)
            .with_target(false);
        let lines = match self.log_format {
            Style::Text => lines.with_ansi(stderr().is_terminal()).boxed(),
            Style::Json => lines.json().flatten_event(true).boxed(),
        };
        // Libraries warn of each client that misbehaves, which would let anyone fill the log.
        let filter = Targets::new()
            .with_target("mendlog", self.log_level)
            .with_default(LevelFilter::ERROR);
        tracing_subscriber::registry()
            .with(lines)
            .with(filter)
            .init();
        guard
    }
}
