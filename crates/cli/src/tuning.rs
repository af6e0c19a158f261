//! The flags for a replica's waits and bounds. No promise depends on them.

use std::num::NonZero;
use std::time::Duration;

use bytesize::ByteSize;
use mendlog_replica::Tuning;
use mendlog_server::IoMode;
use mendlog_store::BLOCK_SIZE;

use crate::error::{Error, Exit};

#[derive(clap::Args)]
#[command(next_help_heading = "Tuning")]
pub struct TuningFlags {
    /// The longest silence before a primary is replaced. Keep it well above the longest round trip
    #[arg(long, value_name = "TIME", env = "MENDLOG_TIMEOUT", value_parser = some_time)]
    #[arg(default_value = spell(Tuning::default().timeout))]
    timeout: Duration,
    /// Small batches are spaced to waste at most 4 KiB on padding in this time. With 0, only the
    /// disk spaces them
    #[arg(long, value_name = "TIME", env = "MENDLOG_LINGER", value_parser = humantime::parse_duration)]
    #[arg(default_value = spell(Tuning::default().linger))]
    linger: Duration,
    /// A batch of this size or more is sent to one backup, which passes it on. It spares the
    /// primary's link
    #[arg(long, value_name = "SIZE", env = "MENDLOG_RELAY_FROM")]
    #[arg(default_value_t = ByteSize(Tuning::default().relay_blocks * BLOCK_SIZE as u64))]
    relay_from: ByteSize,
    /// How often the background scrubber reads back everything
    #[arg(long, value_name = "TIME", env = "MENDLOG_SCRUB_PERIOD", value_parser = some_time)]
    #[arg(default_value = spell(Tuning::default().scrub_period))]
    scrub_period: Duration,
    /// Let catch-up, scrubbing and checkpoints run flat out, whatever that costs live traffic
    #[arg(long, env = "MENDLOG_NO_BUDGET", value_parser = clap::builder::BoolishValueParser::new())]
    no_budget: bool,
    /// With less free space than this, the disk counts as full
    #[arg(long, value_name = "SIZE", env = "MENDLOG_RESERVE")]
    #[arg(default_value_t = ByteSize(Tuning::default().reserve_bytes))]
    reserve: ByteSize,
    /// Memory for blocks that were read lately
    #[arg(long, value_name = "SIZE", env = "MENDLOG_CACHE")]
    #[arg(default_value_t = ByteSize((Tuning::default().cache_blocks * BLOCK_SIZE) as u64))]
    cache: ByteSize,
    /// How to write the log
    #[arg(long, value_name = "KIND", env = "MENDLOG_IO", default_value = "auto")]
    io: Io,
    /// Threads that serve clients. Raise it if those named clients-N are nearly always busy
    /// [default: 1 or 2]
    #[arg(long, value_name = "N", env = "MENDLOG_CLIENT_THREADS")]
    pub client_threads: Option<NonZero<u8>>,
    /// Has no effect. It is accepted so that an existing configuration still starts
    #[arg(long, hide = true, env = "MENDLOG_ROAM", value_parser = clap::builder::BoolishValueParser::new())]
    pub roam: bool,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Io {
    /// With io_uring if the kernel allows it, and otherwise on a thread
    Auto,
    /// With io_uring, or refuse to start
    Uring,
    /// On a thread
    Thread,
}

impl TuningFlags {
    /// How the log and the superblock are to be written.
    pub fn io(&self) -> IoMode {
        match self.io {
            Io::Auto => IoMode::Auto,
            Io::Uring => IoMode::Uring,
            Io::Thread => IoMode::Thread,
        }
    }

    /// The settings that the flags give, unless a replica could not work with them.
    pub fn tuning(&self) -> Result<Tuning, Error> {
        let tuning = Tuning {
            linger: self.linger,
            relay_blocks: self.relay_from.0.div_ceil(BLOCK_SIZE as u64),
            scrub_period: self.scrub_period,
            budget: !self.no_budget,
            reserve_bytes: self.reserve.0,
            cache_blocks: self.cache.0 as usize / BLOCK_SIZE,
            ..Tuning::default().with_timeout(self.timeout)
        };
        tuning.validate().map_err(|invalid| {
            let flag = invalid.setting.replace('_', "-");
            Error::new(format!("--{flag} must be {}", invalid.requirement))
                .help("leave the flag out to use its default")
                .exit(Exit::Usage)
        })?;
        Ok(tuning)
    }
}

fn spell(time: Duration) -> String {
    humantime::format_duration(time).to_string()
}

fn some_time(text: &str) -> Result<Duration, String> {
    let time = humantime::parse_duration(text).map_err(|error| error.to_string())?;
    if time < Duration::from_millis(10) {
        Err("it must be at least 10ms".into())
    } else {
        Ok(time)
    }
}
