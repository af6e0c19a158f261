//! The flags that tune a replica's timeouts and resources. No safety guarantee depends on them.

use std::num::NonZero;
use std::path::Path;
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
    /// The most that the replicas together download from each store in a second, to scrub it. Give
    /// every replica the same [default: 24MB, or as fast as the archive grows if that is more]
    #[arg(long, value_name = "SIZE", env = "MENDLOG_ARCHIVE_SCRUB_RATE", value_parser = parse_scrub_rate)]
    archive_scrub_rate: Option<NonZero<u64>>,
    /// Let catch-up, scrubbing and checkpoints run at full speed, even if that slows live traffic
    #[arg(long, env = "MENDLOG_NO_BUDGET", value_parser = clap::builder::BoolishValueParser::new())]
    no_budget: bool,
    /// With less free space than this, the disk counts as full
    #[arg(long, value_name = "SIZE", env = "MENDLOG_RESERVE")]
    #[arg(default_value_t = ByteSize(Tuning::default().reserve_bytes))]
    reserve: ByteSize,
    /// Keep room on the disk for this much time's new history, so that payments outlast a store's outage.
    /// Archived history is deleted before --keep has passed, if that is needed
    #[arg(long, value_name = "TIME", env = "MENDLOG_OUTAGE_ROOM", value_parser = humantime::parse_duration)]
    #[arg(default_value = format_duration(Tuning::default().outage_room))]
    outage_room: Duration,
    /// The size of the block cache
    #[arg(long, value_name = "SIZE", env = "MENDLOG_CACHE")]
    #[arg(default_value_t = ByteSize((Tuning::default().cache_blocks * BLOCK_SIZE) as u64))]
    cache: ByteSize,
    /// Use up to this much disk for a copy of the newest history that is sorted by account, at about
    /// 170 bytes a transfer. It makes statements that are in no cache much faster
    #[arg(long, value_name = "SIZE", env = "MENDLOG_STATEMENT_INDEX")]
    #[arg(default_value_t = ByteSize(Tuning::default().statement_index_bytes))]
    statement_index: ByteSize,
    /// The most entries that the replicas have memory for in the ID window, at up to 2.5 bytes each. Banks'
    /// writes are refused as it fills, a flooding bank's first [default: what the memory of this
    /// machine or container has room for, and at least 10000000000]
    #[arg(long, value_name = "N", env = "MENDLOG_MAX_WINDOW_ENTRIES")]
    max_window_entries: Option<NonZero<u64>>,
    /// Log each write that takes longer than this, with where its time went
    #[arg(long, value_name = "TIME", env = "MENDLOG_SLOW_WRITE", value_parser = humantime::parse_duration)]
    #[arg(default_value = format_duration(Tuning::default().slow_write))]
    slow_write: Duration,
    /// How to write the log
    #[arg(long, value_name = "KIND", env = "MENDLOG_IO", default_value = "auto")]
    io: Io,
    /// How many threads serve clients. Raise it if `top -H` shows that these threads (clients-0,
    /// clients-1 and so on) are nearly always busy [default: half the cores, and at most 8, which
    /// come into use as connections are added]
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
            slow_write: self.slow_write,
            relay_blocks: self.relay_from.0.div_ceil(BLOCK_SIZE as u64),
            scrub_period: self.scrub_period,
            throttles_background_work: !self.no_budget,
            reserve_bytes: self.reserve.0,
            archive_scrub_rate: self.archive_scrub_rate,
            outage_room: self.outage_room,
            cache_blocks: self.cache.0 as usize / BLOCK_SIZE,
            statement_index_bytes: self.statement_index.0,
            max_window_entries: self.max_window_entries.map(NonZero::get),
            memory_bytes: memory_bytes(|path| std::fs::read_to_string(path).ok()).unwrap_or(0),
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

/// A scrub also mends the blocks that reads have missed, which a slower one would keep waiting for minutes.
fn parse_scrub_rate(text: &str) -> Result<NonZero<u64>, String> {
    let rate = text.parse::<ByteSize>()?.0;
    let rate = NonZero::new(rate).filter(|it| it.get() >= 1_000_000);
    rate.ok_or("it must be at least 1MB".into())
}

fn parse_period(text: &str) -> Result<Duration, String> {
    let time = humantime::parse_duration(text).map_err(|error| error.to_string())?;
    if time < Duration::from_millis(10) {
        Err("it must be at least 10ms".into())
    } else {
        Ok(time)
    }
}

/// The machine's memory, or the lowest limit of this process's control groups if that is less.
/// `read` returns a file's contents.
pub fn memory_bytes(read: impl Fn(&Path) -> Option<String>) -> Option<u64> {
    let meminfo = read(Path::new("/proc/meminfo"))?;
    let mut bytes = meminfo_bytes(&meminfo, "MemTotal:")?;

    let groups = read(Path::new("/proc/self/cgroup")).unwrap_or_default();
    for (controllers, group) in groups.lines().filter_map(|it| it.split_once(":/")) {
        let (root, file) = match controllers {
            "0:" => ("/sys/fs/cgroup", "memory.max"),
            _ if controllers.contains("memory") => {
                ("/sys/fs/cgroup/memory", "memory.limit_in_bytes")
            }
            _ => continue,
        };
        for group in Path::new(group).ancestors() {
            let limit = read(&Path::new(root).join(group).join(file));
            bytes = bytes.min(limit.and_then(|it| it.trim().parse().ok()).unwrap_or(bytes));
        }
    }
    Some(bytes)
}

/// The figure that has this label in the text of `/proc/meminfo`.
pub fn meminfo_bytes(meminfo: &str, label: &str) -> Option<u64> {
    let figure = meminfo.lines().find_map(|it| it.strip_prefix(label))?;
    let kib: u64 = figure.split_whitespace().next()?.parse().ok()?;
    Some(kib * 1024)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_memory_is_the_machines_unless_a_control_group_has_less() {
        let with = |groups: &str, limit_file: &str, limit: &str| {
            memory_bytes(|path| match path.to_str()? {
                "/proc/meminfo" => Some("MemTotal:    1000 kB\nMemFree:    1 kB\n".into()),
                "/proc/self/cgroup" => Some(groups.into()),
                path => (path == limit_file).then(|| limit.into()),
            })
        };
        let slice = "/sys/fs/cgroup/system.slice/memory.max";
        let service = "0::/system.slice/mendlog.service\n";
        assert_eq!(with(service, slice, "max\n"), Some(1_024_000));
        assert_eq!(with(service, slice, "5000\n"), Some(5000));
        assert_eq!(with("0::/\n", "/sys/fs/cgroup/memory.max", "7"), Some(7));
        let old = "/sys/fs/cgroup/memory/memory.limit_in_bytes";
        assert_eq!(with("4:memory:/docker/a1\n", old, "9"), Some(9));
    }
}
