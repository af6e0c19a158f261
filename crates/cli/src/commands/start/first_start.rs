//! `--found-before`: lets a new machine format its own disk, once, so that one command serves for
//! the first start and for every later one. See `docs/design/start-up.md`.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use mendlog_archive::{Bucket, Founder};
use mendlog_ledger::MAX_UNSETTLED_CYCLES;
use mendlog_replica::Config;
use tokio::task::spawn_blocking;

use crate::commands::format::FoundingFlags;
use crate::data::Member;
use crate::error::{Error, Exit, Result};
use crate::output::replace_file;
use crate::state_directory::StateDirectory;
use crate::times::parse_time;

/// The pause between attempts to enrol, while a store or another machine is awaited.
const RETRY_PERIOD: Duration = Duration::from_millis(500);

/// The flags with which `start` founds a cluster.
#[derive(clap::Args)]
#[command(next_help_heading = "Founding a cluster (these change no ledger that exists)")]
pub struct FirstStart {
    /// Until this time, format the disk of a machine that has never run, once every seat's machine has
    /// started and found the archive unused. `mendlog init` sets it
    #[arg(long, value_name = "TIME", env = "MENDLOG_FOUND_BEFORE", value_parser = parse_time)]
    found_before: Option<SystemTime>,
    /// Found the ledger with this limit of unsettled cycles, as `mendlog limits set --default
    /// --unsettled-cycles` would set it. Above 0, a closed cycle counts against the caps until it is
    /// settled. `mendlog init` sets 30
    #[arg(
        long,
        value_name = "N",
        env = "MENDLOG_FIRST_UNSETTLED_CYCLES",
        default_value_t = 0
    )]
    #[arg(value_parser = clap::value_parser!(u8).range(..=MAX_UNSETTLED_CYCLES as i64))]
    pub first_unsettled_cycles: u8,
    #[command(flatten)]
    founding: FoundingFlags,
}

impl FirstStart {
    /// Formats the data directory if this is the first start of one of a new cluster's machines,
    /// after waiting for the others. Otherwise the replica starts on the directory as it is.
    pub async fn format_if_due(
        &self,
        member: &Member,
        state: Option<&StateDirectory>,
        config: &Config,
    ) -> Result {
        let Some(deadline) = self.found_before else {
            return Ok(());
        };
        let Some(state) = state.filter(|_| !config.archive.buckets.is_empty()) else {
            return Err(Error::new("--found-before needs an --archive, and TLS or a --founding-file")
                .help("only they remember a founding when the disks are lost; without them, use `mendlog format`")
                .exit(Exit::Usage));
        };
        let has_served = config.expected_founding.is_some();
        if has_served || member.replica >= config.cluster.replicas {
            return Ok(());
        }
        // The founding file is written a moment after the first answer. This marker precedes it.
        let marker = state.member_file("formatted");
        let has_had_a_disk = marker.try_exists()?;
        if member.is_blank()? {
            let founder = Founder {
                seat: member.id(),
                seats: config.cluster.replicas,
                machine: state.machine_id(),
            };
            let archive = &config.archive;
            let buckets = archive.buckets.iter().chain(&archive.anchor).cloned();
            let refusal = match has_had_a_disk {
                true => Some(format!("{} says that it has had one", marker.display())),
                false => enrol(founder, buckets.collect(), deadline).await?,
            };
            if let Some(why) = refusal {
                tracing::warn!(
                    "this machine's disk is empty, and is not formatted, since {why}. It can only rebuild from its peers. \
                     See \"If the cluster is not founded\" in docs/deploying.md"
                );
                return Ok(());
            }
            self.founding.format(member, &config.cluster)?;
            tracing::info!("formatted {} for a new cluster", member.data.display());
        }
        if !has_had_a_disk {
            replace_file(&marker, "", 0o644)?;
        }
        Ok(())
    }
}

/// Waits until the machine may format its disk, or else returns why it never may.
async fn enrol(
    founder: Founder,
    buckets: Arc<[Arc<dyn Bucket>]>,
    deadline: SystemTime,
) -> Result<Option<String>> {
    let mut logged = None;
    while SystemTime::now() < deadline {
        let buckets = buckets.clone();
        let attempt = move || founder.enrol(&buckets.iter().map(|it| &**it).collect::<Vec<_>>());
        match spawn_blocking(attempt).await? {
            Ok(()) => return Ok(None),
            Err(refusal) if refusal.is_final() => return Ok(Some(refusal.to_string())),
            Err(obstacle) if logged.as_ref() == Some(&obstacle) => {}
            Err(obstacle) => {
                tracing::warn!("waiting to found the cluster: {obstacle}");
                logged = Some(obstacle);
            }
        }
        tokio::time::sleep(RETRY_PERIOD).await;
    }
    let deadline = humantime::format_rfc3339_seconds(deadline);
    Ok(Some(format!(
        "--found-before is {deadline}, which has passed"
    )))
}
