//! The flags that tune a replica's timeouts and resources. No safety guarantee depends on them.

use std::num::NonZero;
use std::time::Duration;

use bytesize::ByteSize;
use mendlog_replica::Tuning;
use mendlog_server::IoMode;
use mendlog_store::BLOCK_SIZE;

use crate::error::{Error, Exit};

/// The tuning flags of `mendlog start`.
#[derive(clap::Args)]
#[command(next_help_heading = "Tuning")]
pub struct TuningFlags {
    /// How long the primary may be silent before it is replaced. Keep it well above the longest
    /// round trip
    #[arg(long, value_name = "TIME", env = "MENDLOG_TIMEOUT", value_parser = parse_period)]
    #[arg(default_value = format_duration(Tuning::default().timeout))]
    timeout: Duration,
    /// Each batch is padded to whole blocks. Small batches are delayed so that at most 4 KiB of
    /// padding is written in this time. With 0, a batch waits only for the disk
    #[arg(long, value_name = "TIME", env = "MENDLOG_LINGER", value_parser = humantime::parse_duration)]
    #[arg(default_value = format_duration(Tuning::default().linger))]
    linger: Duration,
    /// A batch of this size or more is sent to one backup, which relays it to the others. That
    /// saves the primary's bandwidth
    #[arg(long, value_name = "SIZE", env = "MENDLOG_RELAY_FROM")]
    #[arg(default_value_t = ByteSize(Tuning::default().relay_blocks * BLOCK_SIZE as u64))]
    relay_from: ByteSize,
    /// How often the background scrubber reads back everything
    #[arg(long, value_name = "TIME", env = "MENDLOG_SCRUB_PERIOD", value_parser = parse_period)]
    #[arg(default_value = format_duration(Tuning::default().scrub_period))]
    scrub_period: Duration,
    /// Let catch-up, scrubbing and checkpoints run at full speed, even if that slows live traffic
    #[arg(long, env = "MENDLOG_NO_BUDGET", value_parser = clap::builder::BoolishValueParser::new())]
    no_budget: bool,
    /// With less free space than this, the disk counts as full
    #[arg(long, value_name = "SIZE", env = "MENDLOG_RESERVE")]
    #[arg(default_value_t = ByteSize(Tuning::default().reserve_bytes))]
    reserve: ByteSize,
    /// The size of the block cache
    #[arg(long, value_name = "SIZE", env = "MENDLOG_CACHE")]
    #[arg(default_value_t = ByteSize((Tuning::default().cache_blocks * BLOCK_SIZE) as u64))]
    cache: ByteSize,
    /// The most entries that the replicas have memory for in the ID window, at 2 bytes each. Banks'
    /// writes are refused as it fills, the largest sender's first [default: 10000000000]
    #[arg(long, value_name = "N", env = "MENDLOG_MAX_WINDOW_ENTRIES")]
    max_window_entries: Option<NonZero<u64>>,
    /// How to write the log
    #[arg(long, value_name = "KIND", env = "MENDLOG_IO", default_value = "auto")]
    io: Io,
    /// How many threads serve clients. Raise it if `top -H` shows that these threads (clients-0,
    /// clients-1 and so on) are nearly always busy [default: 2, or 1 on a machine with only one or
    /// two cores]
    #[arg(long, value_name = "N", env = "MENDLOG_CLIENT_THREADS")]
    pub client_threads: Option<NonZero<u8>>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Io {
    /// Write with io_uring if the kernel allows it, and otherwise with blocking calls on a thread
    Auto,
    /// Write with io_uring, and refuse to start if the kernel does not allow it
    Uring,
    /// Write with blocking calls on a thread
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

    /// The settings that the flags give. Fails if a replica could not work with them.
    pub fn tuning(&self) -> Result<Tuning, Error> {
        let tuning = Tuning {
            linger: self.linger,
            relay_blocks: self.relay_from.0.div_ceil(BLOCK_SIZE as u64),
            scrub_period: self.scrub_period,
            throttles_background_work: !self.no_budget,
            reserve_bytes: self.reserve.0,
            cache_blocks: self.cache.0 as usize / BLOCK_SIZE,
            max_window_entries: self.max_window_entries.map(NonZero::get),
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

fn format_duration(time: Duration) -> String {
    humantime::format_duration(time).to_string()
}

fn parse_period(text: &str) -> Result<Duration, String> {
    let time = humantime::parse_duration(text).map_err(|error| error.to_string())?;
    if time < Duration::from_millis(10) {
        Err("it must be at least 10ms".into())
    } else {
        Ok(time)
    }
}
