//! `mendlog archive verify`: reads the archive back and verifies it, and can replay its log.
//! `mendlog archive repair`: recomputes an epoch's tables that no store has intact.
//! `mendlog archive accept-loss`: lets writes resume although archived entries are lost.
//! `mendlog archive identify`: writes a store's identity object again, if every copy is lost.

mod drop_store;

use std::path::{Path, PathBuf};
use std::sync::Arc;

use mendlog_archive::{Bucket, BucketId, Identity, generation};
use mendlog_base::{Head, Position, ReplicaId};
use mendlog_checker::Loss;
use mendlog_client::Control;
use mendlog_offline::restore::{ArchiveCheck, Checked, Replay, RestoreError, Sources};
use mendlog_server::FileDisk;
use mendlog_store::Geometry;
use parking_lot::Mutex;
use serde_json::json;

use crate::archive::{ArchiveFlags, Progress, explain};
use crate::connect::Cluster;
use crate::error::{Error, Exit, Result};
use crate::output::{self, Format};
use crate::{data, signals};

/// The most damaged ranges that are listed for one epoch.
const MAX_LISTED: usize = 10;

/// Check or repair the archive, drop a store, or accept that some of it is lost
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    Verify(Verify),
    Repair(Repair),
    AcceptLoss(AcceptLoss),
    Drop(drop_store::Args),
    Identify(Identify),
}

/// Write the object that describes a store's cluster again, if every copy of it is lost
///
/// Use it when `mendlog restore` or `mendlog archive verify` says so. It needs a key that can write,
/// and leaves an intact object alone.
#[derive(clap::Args)]
struct Identify {
    #[command(flatten)]
    archive: ArchiveFlags,
    /// The name of the cluster that wrote the archive
    #[arg(long, value_name = "NAME", env = "MENDLOG_CLUSTER", value_parser = data::cluster_name)]
    cluster: String,
    /// How many replicas it had
    #[arg(long, value_name = "N", env = "MENDLOG_REPLICAS")]
    #[arg(value_parser = clap::value_parser!(u8).range(1..=i64::from(ReplicaId::LIMIT)))]
    replicas: u8,
    /// The sizes of files and epochs that it was formatted with
    #[arg(long, value_name = "SIZE", env = "MENDLOG_GEOMETRY")]
    geometry: data::GeometryName,
    #[command(flatten)]
    format: Format,
}

impl Identify {
    fn run(&self) -> Result {
        let buckets = self.archive.open_with_retries()?;
        if buckets.is_empty() {
            return Err(Error::new("--archive is needed").exit(Exit::Usage));
        }
        let identity = self.identity(&buckets)?;
        for bucket in &buckets {
            let name = bucket.name();
            let own = Identity {
                bucket: BucketId(rand::random()),
                ..identity.clone()
            };
            let found = (own.claim(&**bucket)).map_err(|it| explain(it.into()).during(name))?;
            let (cluster, ledger) = (found.cluster, found.ledger.to_string());
            let json = json!({"store": name, "ledger": ledger, "cluster": cluster});
            self.format.print_one(&json, || {
                format!("{name} holds ledger {ledger} of cluster {cluster}.")
            })?;
        }
        Ok(())
    }

    /// The identity that the stores are to have, apart from each one's own ID.
    fn identity(&self, buckets: &[Arc<dyn Bucket>]) -> Result<Identity> {
        let (mut ledgers, mut intact) = (Vec::new(), None);
        for bucket in buckets {
            let failed = |it: RestoreError| explain(it).during(bucket.name());
            let found = Identity::ledger_of_objects(&**bucket).map_err(|it| failed(it.into()))?;
            ledgers.push(found.ok_or_else(|| failed(RestoreError::EmptyArchive))?);
            let copy = Identity::read_any_copy(&**bucket).map_err(|it| failed(it.into()))?;
            ledgers.extend(copy.as_ref().map(|it| it.ledger));
            intact = intact.or(copy);
        }
        let ledger = ledgers[0];
        if ledgers.iter().any(|&it| it != ledger) {
            return Err(explain(RestoreError::MixedLedgers));
        }
        // An intact copy in any store is worth more than the operator's word.
        if let Some(intact) = intact {
            return Ok(intact);
        }
        let geometry = self.geometry.sizes();
        let sources = Sources {
            buckets: buckets.to_vec(),
            ..Sources::default()
        };
        let named = [
            Geometry::STANDARD,
            Geometry::MEDIUM,
            Geometry::SMALL,
            Geometry::TINY,
        ];
        let better = sources.better_geometry(ledger, geometry, &named);
        if better.map_err(explain)?.is_some() {
            let problem = "the archive was written with another geometry, so nothing was changed";
            return Err(Error::new(problem).help("give the --geometry that `mendlog format` had"));
        }
        Ok(Identity {
            ledger,
            bucket: BucketId(0),
            cluster: self.cluster.clone(),
            replicas: self.replicas,
            geometry,
        })
    }
}

/// Recompute an epoch's indexes from its log, and upload what the stores lack of them
///
/// Use it when `mendlog status` or `mendlog archive verify` says that an index has no intact copy.
/// The cluster may be running. It needs a key that can write, and as much memory as a replica.
#[derive(clap::Args)]
struct Repair {
    #[command(flatten)]
    archive: ArchiveFlags,
    /// The epoch's number, from 0
    #[arg(long, value_name = "N")]
    epoch: usize,
    /// Where to keep a checkpoint or two, and the epoch's indexes [default: TMPDIR]
    #[arg(long, value_name = "DIR")]
    scratch: Option<PathBuf>,
    #[command(flatten)]
    format: Format,
}

impl Repair {
    fn run(&self, scratch: &Path) -> Result {
        let buckets = self.archive.open_with_retries()?;
        if buckets.is_empty() {
            return Err(Error::new("--archive is needed").exit(Exit::Usage));
        }
        let check = ArchiveCheck::open(&buckets, None).map_err(explain)?;
        let epoch = self.epoch;
        if epoch >= check.epochs().len() {
            return Err(Error::new(format!("the archive has no epoch {epoch}"))
                .help("`mendlog archive verify` lists its epochs")
                .exit(Exit::Usage));
        }
        let disk = FileDisk::open(scratch).map_err(|error| data::unusable(scratch, error))?;
        let progress = Progress::default();
        let blocks = Replay::repair_epoch(&check, epoch, Arc::new(disk), rand::random(), &progress)
            .map_err(explain)?;
        progress.clear();
        self.format
            .print_one(&json!({"epoch": epoch, "uploaded_blocks": blocks}), || {
                format!("Recomputed the indexes of epoch {epoch}, and uploaded {blocks} blocks.")
            })
    }
}

/// Let writes go on although some archived entries are lost; only the operator may
///
/// Use it when `mendlog status` says that no replica and no store has some entries, and no copy can
/// be put back. The decision is logged and cannot be undone. Balances are not affected, but reads
/// of the lost entries fail with DATA_LOSS, and so do late retries of their requests.
#[derive(clap::Args)]
struct AcceptLoss {
    /// Accept losses in the first N epochs; the status gives the number
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    epochs: u32,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    cluster: Cluster,
}

impl AcceptLoss {
    async fn run(self) -> Result {
        let epochs = self.epochs;
        let control = Control::AcceptArchiveLoss { epochs };
        let receipts = self.cluster.client()?.apply_controls(vec![control]).await?;
        let position = receipts.all_accepted()?;
        self.format
            .print_one_written(&json!({"epochs": epochs, "position": position}), || {
                format!(
                    "Accepted losses in the first {epochs} archived epochs, at position {position}."
                )
            })
    }
}

/// Read back everything in each store, and check it against its hashes
///
/// It needs only read access and no running cluster, and changes nothing. It prints a line for each
/// epoch, and for any entries in the stores that the ledger lacks. It exits with 1 if a store is
/// damaged or nobody gave those entries up, with 5 if a store does not answer, and otherwise with 0.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  mendlog archive verify --archive s3://ledger
  mendlog archive verify --config /etc/mendlog/replica.toml --replay --scratch /var/tmp
  mendlog archive verify --archive s3://ledger --from 2900000001")]
struct Verify {
    #[command(flatten)]
    archive: ArchiveFlags,
    /// Begin with the epoch that holds this position, in every store. An interrupted check says what to give
    #[arg(long, value_name = "POSITION", default_value_t = 1)]
    from: u64,
    /// Check this incarnation of the ledger instead of the newest
    #[arg(long, value_name = "N")]
    incarnation: Option<u64>,
    /// Also apply the log again, and compare every outcome and balance. It takes as much memory as
    /// a replica
    #[arg(long)]
    replay: bool,
    /// Where a replay keeps its checkpoints, which take as much room as a replica's [default:
    /// TMPDIR]
    #[arg(long, value_name = "DIR")]
    scratch: Option<PathBuf>,
    #[command(flatten)]
    format: Format,
}

/// Runs `mendlog archive`.
pub async fn run(args: Args) -> Result {
    match args.action {
        Action::Verify(args) => verify(args).await,
        Action::Repair(args) => repair(args).await,
        Action::Drop(args) => drop_store::run(args).await,
        Action::AcceptLoss(args) => args.run().await,
        Action::Identify(args) => tokio::task::spawn_blocking(move || args.run()).await?,
    }
}

/// Makes a directory for a replay, which is deleted when it is dropped.
pub fn scratch_directory(parent: Option<&Path>) -> std::io::Result<tempfile::TempDir> {
    let parent = parent.map_or_else(std::env::temp_dir, Path::to_owned);
    let scratch = tempfile::Builder::new()
        .prefix("mendlog-replay-")
        .tempdir_in(&parent);
    scratch.map_err(|it| std::io::Error::other(format!("cannot use {}: {it}", parent.display())))
}

async fn repair(args: Repair) -> Result {
    let stop = signals::stop()?;
    let scratch = scratch_directory(args.scratch.as_deref())?;
    let path = scratch.path().to_owned();
    tokio::select! {
        result = tokio::task::spawn_blocking(move || args.run(&path)) => result?,
        () = stop => Err(Error::new("interrupted").help("it is safe to run this again")),
    }
}

async fn verify(args: Verify) -> Result {
    let stop = signals::stop()?;
    let scratch = args
        .replay
        .then(|| scratch_directory(args.scratch.as_deref()));
    let scratch = scratch.transpose()?;
    let scratch_path = scratch.as_ref().map(|scratch| scratch.path().to_owned());
    let resumption = Arc::new(Mutex::new(Resumption::at(args.from)));
    let shared = resumption.clone();
    tokio::select! {
        result = tokio::task::spawn_blocking(move || args.run(scratch_path.as_deref(), &shared)) => result?,
        () = stop => Err(Error::new("interrupted").help(resumption.lock().advice())),
    }
}

/// Where an interrupted check may go on. Each store and the replay is a *pass* over the epochs, and `--from`
/// applies to them all. So only the last pass moves this, and only while nothing has been found wrong.
struct Resumption {
    from: u64,
    passes_left: usize,
    has_found_fault: bool,
}

impl Resumption {
    fn at(from: u64) -> Self {
        Self {
            from,
            passes_left: usize::MAX,
            has_found_fault: false,
        }
    }

    /// Notes that the present pass has been through the epoch that ends at `end`.
    fn pass_epoch(&mut self, end: Position, is_intact: bool) {
        self.has_found_fault |= !is_intact;
        if self.passes_left == 1 && !self.has_found_fault {
            self.from = self.from.max(end.0 + 1);
        }
    }

    fn end_pass(&mut self, is_intact: bool) {
        self.has_found_fault |= !is_intact;
        self.passes_left -= 1;
    }

    fn advice(&self) -> String {
        match self.from {
            1 => "run this again from the start, since it has not shown any history to be intact everywhere; a check of one store can be resumed".into(),
            from => format!("to go on, run this again with --from {from}"),
        }
    }
}

impl Verify {
    fn run(&self, scratch: Option<&Path>, resumption: &Mutex<Resumption>) -> Result {
        let buckets = self.archive.open_with_retries()?;
        if buckets.is_empty() {
            return Err(Error::new("--archive is needed").exit(Exit::Usage));
        }
        resumption.lock().passes_left = buckets.len() + usize::from(scratch.is_some());
        let mut damaged = Vec::new();
        let mut unread = Vec::new();
        for bucket in &buckets {
            let results = self.check_store(bucket, resumption);
            let results = results.map_err(|error| error.during(bucket.name()))?;
            resumption.lock().end_pass(results.is_empty());
            if results.iter().any(Checked::is_damaged) {
                damaged.push(bucket.name());
            } else if !results.is_empty() {
                unread.push(bucket.name());
            }
        }
        let is_accounted_for = self.review(&buckets)?;
        if let Some(scratch) = scratch {
            self.replay(&buckets, scratch, resumption)?;
        }
        let problem = match &damaged[..] {
            [] if !unread.is_empty() => format!(
                "some objects in {} cannot be read; check this key's rights, and then the store",
                unread.join(" and ")
            ),
            [] if is_accounted_for => return Ok(()),
            [] => "the archive holds entries that the ledger lacks, and that nobody gave up".into(),
            stores => format!("there is damage in {}", stores.join(" and ")),
        };
        Err(Error::new(problem)
            .help("docs/archive.md says what to do, under \"Checking the archive\""))
    }

    /// Prints what the stores hold that the log lacks. Returns whether all of it was given up on
    /// purpose.
    fn review(&self, buckets: &[Arc<dyn Bucket>]) -> Result<bool> {
        let check = ArchiveCheck::open(buckets, self.incarnation).map_err(explain)?;
        let mut review = check.review(&Progress::default()).map_err(explain)?;
        // An incarnation that is checked by name need not have the entries of those after it.
        if let Some(named) = self.incarnation {
            review
                .unrecorded
                .retain(|it| it.incarnation.map(generation) <= Some(generation(named)));
        }
        for loss in &review.recorded {
            self.print_loss(loss, true)?;
        }
        for loss in &review.unrecorded {
            self.print_loss(loss, false)?;
        }
        let incarnation = check.founding().incarnation;
        let is_earlier = |it: &Loss| it.incarnation.map(generation) < Some(generation(incarnation));
        if self.incarnation.is_none() && review.unrecorded.iter().any(is_earlier) {
            eprintln!(
                "To record those entries as given up, run `mendlog open --confirm {}`",
                review.token(incarnation)
            );
        }
        Ok(review.unrecorded.is_empty())
    }

    fn print_loss(&self, loss: &Loss, is_deliberate: bool) -> Result {
        let line = json!({
            "store": loss.source,
            "lacking_from_incarnation": loss.incarnation,
            "first_position": loss.entries.map(|it| it.first.0),
            "last_position": loss.entries.map(|it| it.last.0),
            "last_block_hash": loss.id.to_string(),
            "deliberate": is_deliberate,
        });
        self.format.print_one(&line, || match is_deliberate {
            true => format!("given up on purpose: {loss}"),
            false => format!("NOT IN THE LEDGER: {loss}"),
        })
    }

    /// Verifies one store and prints the results. Returns those that are not intact.
    fn check_store(
        &self,
        bucket: &Arc<dyn Bucket>,
        resumption: &Mutex<Resumption>,
    ) -> Result<Vec<Checked>> {
        let check =
            ArchiveCheck::open(std::slice::from_ref(bucket), self.incarnation).map_err(explain)?;
        let store = bucket.name();
        let founding = check.founding();
        let heading = json!({"store": store, "ledger": founding.ledger.to_string(), "incarnation": founding.incarnation});
        self.format.print_one(&heading, || {
            format!(
                "{store}: ledger {}, incarnation {}",
                founding.ledger, founding.incarnation
            )
        })?;

        let progress = Progress::default();
        let mut faulty = Vec::new();
        for epoch in &check.epochs()[self.first_epoch(&check)..] {
            let checked = check.check_epoch(epoch, &progress).map_err(explain)?;
            progress.clear();
            self.print_checked(store, Some(epoch.number), epoch.start, epoch.end, &checked)?;
            (resumption.lock()).pass_epoch(epoch.end.position, checked.is_intact());
            faulty.extend(Some(checked).filter(|it| !it.is_intact()));
        }
        let (checked, end) = check.check_newest(&progress).map_err(explain)?;
        progress.clear();
        let start = check
            .epochs()
            .last()
            .map_or(Head::GENESIS, |epoch| epoch.end);
        self.print_checked(store, None, start, end, &checked)?;
        faulty.extend(Some(checked).filter(|it| !it.is_intact()));
        Ok(faulty)
    }

    fn first_epoch(&self, check: &ArchiveCheck) -> usize {
        check
            .epochs()
            .partition_point(|epoch| epoch.end.position < Position(self.from))
    }

    /// Prints the result for one epoch. `epoch` is `None` for the newest checkpoint and the log
    /// after it.
    fn print_checked(
        &self,
        store: &str,
        epoch: Option<u32>,
        start: Head,
        end: Head,
        checked: &Checked,
    ) -> Result {
        let missing = checked
            .missing
            .iter()
            .map(|it| format!("{} blocks from {}", it.count, it.first));
        let markers = checked.unreadable_markers.iter();
        let markers = markers.map(|segments| format!("the epoch marker for {segments} segments"));
        let missing: Vec<String> = missing.chain(markers).collect();
        let time = output::time(end.time.0);
        let line = json!({
            "store": store,
            "epoch": epoch,
            "after_position": start.position.0,
            "through_position": end.position.0,
            "through_time": time,
            "intact_blocks": checked.intact_blocks,
            "missing": missing,
            "read_errors": checked.read_errors,
        });
        self.format.print_one(&line, || {
            let what = epoch.map_or("newest checkpoint and log".to_owned(), |number| {
                format!("epoch {number}")
            });
            let verdict = if checked.is_intact() {
                "intact"
            } else if checked.is_damaged() {
                "DAMAGED"
            } else {
                "NOT READ"
            };
            let mut text = format!(
                "  {what}, through position {} at {time}: {verdict}",
                end.position
            );
            for blocks in missing.iter().take(MAX_LISTED) {
                text += &format!("\n    no intact copy of {blocks}");
            }
            if missing.len() > MAX_LISTED {
                text += &format!("\n    and of {} more stretches", missing.len() - MAX_LISTED);
            }
            for error in &checked.read_errors {
                text += &format!("\n    {error}");
            }
            text
        })
    }

    fn replay(
        &self,
        buckets: &[Arc<dyn Bucket>],
        scratch: &Path,
        resumption: &Mutex<Resumption>,
    ) -> Result {
        let check = ArchiveCheck::open(buckets, self.incarnation).map_err(explain)?;
        let disk = FileDisk::open(scratch).map_err(|error| data::unusable(scratch, error))?;
        let first = self.first_epoch(&check);
        let progress = Progress::default();
        let mut replay = Replay::start(&check, first, Arc::new(disk), rand::random(), &progress)
            .map_err(explain)?;
        for epoch in &check.epochs()[first..] {
            replay.replay_epoch(epoch, &progress).map_err(explain)?;
            progress.clear();
            let number = epoch.number;
            let position = epoch.end.position;
            resumption.lock().pass_epoch(position, true);
            self.format.print_one(&json!({"replayed_epoch": number, "through_position": position.0}), || {
                format!("replayed epoch {number}, through position {position}: the outcomes and balances agree")
            })?;
        }
        let end = replay.finish(&progress).map_err(explain)?;
        progress.clear();
        let line =
            json!({"replayed_position": end.position.0, "state_hash": end.state_hash.to_string()});
        self.format.print_one(&line, || {
            format!(
                "replayed through position {}, where the state hash is {}",
                end.position, end.state_hash
            )
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_check_resumes_only_after_history_that_every_pass_has_found_intact() {
        let after = |first_pass: bool, last_pass: &[bool]| {
            let mut resumption = Resumption::at(1);
            resumption.passes_left = 2;
            resumption.pass_epoch(Position(10), first_pass);
            assert_eq!(resumption.from, 1);
            resumption.end_pass(first_pass);
            for (&is_intact, nth) in last_pass.iter().zip(1..) {
                resumption.pass_epoch(Position(10 * nth), is_intact);
            }
            resumption.from
        };
        assert_eq!(after(true, &[true, true]), 21);
        assert_eq!(after(true, &[true, false, true]), 11);
        assert_eq!(after(false, &[true, true]), 1);
    }
}
