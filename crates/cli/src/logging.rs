//! Sets up a running replica's log output, which goes to standard error.

use std::io::{IsTerminal, stderr};

use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::filter::{LevelFilter, Targets};
use tracing_subscriber::prelude::*;

/// The most log lines that are buffered. If nobody reads the log, further lines are dropped, so
/// that payments never wait for a pipe.
const BUFFERED_LINES: usize = 1024;

/// The flags for log output.
#[derive(clap::Args)]
#[command(next_help_heading = "Logging")]
pub struct Logging {
    /// The lowest level that is logged: error, warn, info or debug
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
    /// Starts logging. Dropping the returned guard flushes the last lines.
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
        // Log only errors from libraries. They warn about each misbehaving client, which would let
        // anyone fill the log.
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
