//! Compares the state that the archive gives with a running replica's.

use std::fmt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use mendlog_archive::Bucket;
use mendlog_base::Position;
use mendlog_offline::restore::{ArchiveCheck, Replay, Replayed};
use mendlog_replica::Founding;
use mendlog_server::FileDisk;
use serde::Serialize;

use crate::archive::{ArchiveFlags, Progress, explain};
use crate::commands::archive::scratch_directory;
use crate::commands::status;
use crate::connect::Cluster;
use crate::error::{Error, Exit, Result};
use crate::{data, signals};

/// How often the replicas are asked whether the archive has caught up.
const POLL_PERIOD: Duration = Duration::from_millis(100);

/// The flags of a replay of the archive.
#[derive(clap::Args)]
pub struct ReplayFlags {
    #[command(flatten)]
    archive: ArchiveFlags,
    /// Where the replay keeps its checkpoints, which take as much room as a replica's [default: TMPDIR]
    #[arg(long, value_name = "DIR")]
    scratch: Option<PathBuf>,
}

/// The state that the archive and the cluster both have.
#[derive(Serialize)]
pub struct Agreement {
    position: u64,
    state_hash: String,
}

impl fmt::Display for Agreement {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(
            f,
            "the archive and the cluster agree: at position {}, both have the state hash {}",
            self.position, self.state_hash
        )
    }
}

impl ReplayFlags {
    /// Fails unless a replay of the archive reaches the state hash that the cluster has now.
    pub async fn compare(&self, cluster: &Cluster) -> Result<Agreement> {
        let buckets = self.archive.open_with_retries()?;
        if buckets.is_empty() {
            return Err(Error::new("--archive is needed").exit(Exit::Usage));
        }
        let scratch = scratch_directory(self.scratch.as_deref())?;
        let path = scratch.path().to_owned();
        tokio::select! {
            result = compare(cluster, buckets, path) => result,
            () = signals::stop()? => Err(Error::new("interrupted")),
        }
    }
}

async fn compare(
    cluster: &Cluster,
    buckets: Vec<Arc<dyn Bucket>>,
    scratch: PathBuf,
) -> Result<Agreement> {
    let (nth, _, founding) = super::witness(cluster).await?;
    if founding.is_rehearsal() {
        return Err(
            Error::new("--addresses is a rehearsal, which the archive does not have")
                .help("give the real cluster with --addresses, and the rehearsal with --drill")
                .exit(Exit::Usage),
        );
    }
    let live = cluster.replicas()?[nth].state_hash().await?;
    let position = live.position;
    await_upload(cluster, &buckets, position).await?;
    let replay = move || state_at(&buckets, founding, Position(position), &scratch);
    let replayed = tokio::task::spawn_blocking(replay).await??;
    if replayed.position.0 < position {
        return Err(Error::new(format!(
            "the archive ends at position {}, and the cluster has reached {position}",
            replayed.position
        ))
        .help("check that --archive is the cluster's own; `mendlog status` says how far each store is")
        .help("`mendlog archive verify` finds what a store has lost"));
    }
    if replayed.position.0 != position || replayed.state_hash.to_string() != live.hash {
        return Err(Error::new(format!(
            "the archive and the cluster differ: the archive gives the state hash {} at position {}, and {} has {} at position {position}",
            replayed.state_hash, replayed.position, cluster.addresses[nth], live.hash
        ))
        .help("keep every disk and store, and run `mendlog scrub` and `mendlog archive verify --replay`")
        .help("if the cluster runs another release than this command, do not upgrade it"));
    }
    Ok(Agreement {
        position,
        state_hash: live.hash,
    })
}

/// Waits for a replica to say that one of `buckets` has the log up to `position`. After the deadline,
/// or if no replica names these stores, the replay shows how far they go.
async fn await_upload(cluster: &Cluster, buckets: &[Arc<dyn Bucket>], position: u64) -> Result {
    let replicas = cluster.replicas()?;
    let deadline = Instant::now() + cluster.deadline;
    while Instant::now() < deadline {
        let reports = status::ask(&replicas).await;
        let statuses = reports.iter().flat_map(|it| &it.status);
        let stores: Vec<_> = statuses.flat_map(|it| &it.archive.stores).collect();
        let is_given = |url: &str| buckets.iter().any(|it| it.name() == url);
        let mut given = stores.iter().filter(|it| is_given(&it.url)).peekable();
        let has_it = match given.peek() {
            Some(_) => given.any(|it| it.uploaded_position >= position),
            // The caller may know the stores by other URLs, and an auditor is shown none.
            None => reports
                .iter()
                .flat_map(|it| &it.status)
                .any(|it| it.archive.uploaded_position >= position),
        };
        if has_it {
            break;
        }
        tokio::time::sleep(POLL_PERIOD).await;
    }
    Ok(())
}

fn state_at(
    buckets: &[Arc<dyn Bucket>],
    founding: Founding,
    position: Position,
    scratch: &Path,
) -> Result<Replayed> {
    let newest = ArchiveCheck::open(buckets, None).map_err(explain)?;
    if newest.founding() != founding {
        return Err(Error::new(format!(
            "a restore from the archive would continue founding {}, but the cluster is of founding {founding}",
            newest.founding()
        ))
        .help("check that --archive and --addresses are the same cluster's, and that no restore has replaced it"));
    }
    let disk = FileDisk::open(scratch).map_err(|error| data::unusable(scratch, error))?;
    let progress = Progress::default();
    Replay::state_at(&newest, position, Arc::new(disk), rand::random(), &progress).map_err(explain)
}
