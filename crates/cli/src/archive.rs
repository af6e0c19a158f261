//! Code shared by the commands that use the archive: the `--archive` flag, a starting replica's
//! check of its stores, and the retries, threads, progress display and error advice of `restore`
//! and `archive verify`.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytesize::ByteSize;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use indicatif::ProgressBar;
use mendlog_archive::{Bucket, Identity, MetadataError, OutageCause};
use mendlog_offline::restore::{Branch, Host, RestoreError, Stage};
use mendlog_replica::{ArchiveConfig, Role};
use mendlog_server::{ARCHIVE_URLS_FILE, ArchiveUrl, Handle, IfAbsent, OpenStoreError};
use mendlog_store::BLOCK_SIZE;
use parking_lot::Mutex;
use tokio::task::spawn_blocking;

use crate::error::{Error, Exit, Result};
use crate::output;

/// How often progress is printed if standard error is not a terminal.
const PROGRESS_LINE_PERIOD: Duration = Duration::from_secs(10);

/// How often a starting replica is asked whether it knows its ledger ID yet.
const FOUNDING_CHECK_PERIOD: Duration = Duration::from_millis(50);

/// How long a replica whose disk and store hold different ledgers waits for its peers to show which
/// of the two is wrong.
const DISK_CHECK_TIMEOUT: Duration = Duration::from_secs(5);

/// The `--archive` flag, which names the archive's stores. The URLs are parsed here and not by
/// clap, which would quote a malformed URL in its error, including any secret in it.
#[derive(clap::Args, Clone, Default)]
pub struct ArchiveFlags {
    /// A store of the archive: file:///PATH, or s3://BUCKET/PREFIX with any of
    /// ?endpoint=URL&region=NAME&credentials=FILE&ca=FILE. Give it twice for two independent stores
    #[arg(
        long,
        value_name = "URL",
        env = "MENDLOG_ARCHIVE",
        value_delimiter = ','
    )]
    #[arg(hide_env_values = true)]
    pub archive: Vec<String>,
}

impl ArchiveFlags {
    /// Parses the URLs that were given. There may be none.
    pub fn urls(&self) -> Result<Vec<ArchiveUrl>> {
        let mut urls: Vec<ArchiveUrl> = Vec::new();
        for text in self.archive.iter().filter(|text| !text.is_empty()) {
            let url: ArchiveUrl = text.parse().map_err(|error| {
                let which = if urls.is_empty() { "" } else { "the second " };
                usage(format!("cannot use {which}--archive: {error}"))
            })?;
            if urls
                .iter()
                .any(|other| other.to_string() == url.to_string())
            {
                return Err(usage(format!("--archive gives {url} twice")));
            }
            urls.push(url);
        }
        if urls.len() > ArchiveConfig::MAX_BUCKETS {
            return Err(usage(format!(
                "--archive gives {} stores, and the most is {}",
                urls.len(),
                ArchiveConfig::MAX_BUCKETS
            )));
        }
        Ok(urls)
    }

    /// The stores that the replica in a data directory last ran with. Returns `None` if the note is
    /// absent or damaged.
    pub fn remembered(data: &Path) -> Option<Self> {
        let text = std::fs::read_to_string(data.join(ARCHIVE_URLS_FILE)).ok()?;
        let noted = Self {
            archive: text.lines().map(String::from).collect(),
        };
        let is_intact = noted.urls().is_ok_and(|urls| !urls.is_empty());
        is_intact.then_some(noted)
    }

    /// The note that [`remembered`](Self::remembered) reads, if there are any stores.
    pub fn note(&self) -> Option<String> {
        let mut urls = self.archive.clone();
        urls.retain(|url| !url.is_empty());
        (!urls.is_empty()).then(|| urls.join("\n"))
    }

    /// Creates a client for each store, without contacting it.
    pub fn open(&self, if_absent: IfAbsent) -> Result<Vec<Arc<dyn Bucket>>> {
        self.urls()?
            .iter()
            .map(|it| open_bucket(it, if_absent))
            .collect()
    }

    /// Parses the value of `--anchor`, which must be a third bucket beside two stores.
    pub fn third_anchor(&self, text: Option<&str>) -> Result<Option<ArchiveUrl>> {
        let Some(text) = text.filter(|it| !it.is_empty()) else {
            return Ok(None);
        };
        let url: ArchiveUrl =
            (text.parse()).map_err(|error| usage(format!("cannot use --anchor: {error}")))?;
        let stores = self.urls()?;
        if stores.iter().any(|it| it.to_string() == url.to_string()) {
            return Err(usage(format!(
                "{url} is a store, and so an anchor already; give --anchor a third bucket"
            )));
        }
        if stores.len() < ArchiveConfig::MAX_BUCKETS {
            return Err(usage(
                "--anchor needs two stores in --archive, since two anchors tolerate no outage"
                    .into(),
            ));
        }
        Ok(Some(url))
    }

    /// Like [`Self::open`], for commands that cannot work without the stores: each store must
    /// exist, and a call that cannot reach its store is retried.
    pub fn open_with_retries(&self) -> Result<Vec<Arc<dyn Bucket>>> {
        Ok(self
            .open(IfAbsent::Fail)?
            .into_iter()
            .map(mendlog_server::with_retries)
            .collect())
    }
}

/// Creates a client for a store or an anchor, without contacting it.
pub fn open_bucket(url: &ArchiveUrl, if_absent: IfAbsent) -> Result<Arc<dyn Bucket>> {
    url.open(if_absent).map_err(|error| match error {
        // Not a mistake in the settings, after which systemd would not try again.
        OpenStoreError::System(_) => Error::new(format!("cannot use {url}: {error}")),
        OpenStoreError::Url(_) => usage(format!("cannot use {url}: {error}")),
    })
}

fn usage(message: String) -> Error {
    Error::new(message)
        .help("docs/archive.md shows the forms of URL, and where keys go")
        .exit(Exit::Usage)
}

/// Reads each store's identity once, and completes with an error if a store belongs to another
/// ledger or has an unsupported format version. Otherwise this future never completes.
///
/// The check runs alongside the replica, so a slow or unreachable store delays nothing. The replica
/// never writes to another ledger's store anyway: the check only turns a line in the replica's
/// status into an error that the operator cannot miss. A store that is found to be wrong later does
/// not stop a running replica.
pub async fn find_foreign_store(buckets: &[Arc<dyn Bucket>], replica: Handle) -> Error {
    let read = |bucket: &Arc<dyn Bucket>| {
        let bucket = bucket.clone();
        spawn_blocking(move || (Identity::read(&*bucket), bucket))
    };
    let mut answers: FuturesUnordered<_> = buckets.iter().map(read).collect();
    while let Some(answer) = answers.next().await {
        let (why, bucket) = match answer {
            Ok((Err(error @ MetadataError::Version(_)), bucket)) => {
                return Error::new(format!("cannot use {}: {error}", bucket.name()))
                    .help("nothing was written to it; run the version of mendlog that wrote it, or give --archive an unused bucket, prefix or directory")
                    .exit(Exit::Usage);
            }
            Ok((Ok(identity), bucket)) => {
                let ours = loop {
                    match replica.status().await.founding {
                        Some(founding) => break founding.ledger,
                        None => tokio::time::sleep(FOUNDING_CHECK_PERIOD).await,
                    }
                };
                if identity.ledger == ours {
                    continue;
                }
                let why = format!(
                    "it holds another ledger, {} of cluster {:?}, and this replica's is {ours}",
                    identity.ledger, identity.cluster
                );
                if !is_disk_confirmed(&replica).await {
                    return Error::new(format!("cannot use {}: {why}", bucket.name()))
                        .help("nothing was written to it; check that the right disk is mounted at --data")
                        .help("if it is, give --archive an unused bucket, prefix or directory")
                        .exit(Exit::Usage);
                }
                (why, bucket)
            }
            _ => continue,
        };
        return Error::new(format!("cannot use {}: {why}", bucket.name()))
            .help("nothing was written to it; give --archive an unused bucket, prefix or directory")
            .help("to make a cluster from the ledger that it holds, see `mendlog restore --help`")
            .exit(Exit::Usage);
    }
    std::future::pending().await
}

/// Waits to learn whether the replica's peers have the same ledger as its disk, and returns false if
/// it hears too little to tell. It does not return while only peers of another ledger are heard: the
/// disk is then the likely mistake, and the replica stops with its own advice, or its status gives it.
async fn is_disk_confirmed(replica: &Handle) -> bool {
    let mut deadline = Instant::now() + DISK_CHECK_TIMEOUT;
    loop {
        let status = replica.status().await;
        if status.role != Role::Recovering {
            return true;
        }
        if !status.foreign_peers.is_empty() {
            deadline = Instant::now() + DISK_CHECK_TIMEOUT;
        } else if Instant::now() >= deadline {
            return false;
        }
        tokio::time::sleep(FOUNDING_CHECK_PERIOD).await;
    }
}

/// Adds advice to an error from a restore or an archive check.
pub fn explain(error: RestoreError) -> Error {
    let failure = Error::new(&error);
    match error {
        RestoreError::Unavailable(outage) if outage.cause == OutageCause::Unreadable => {
            failure.help("if the store is well and that object keeps failing, check its permissions, or put it back from the other store, or from this one's versions or backups")
        }
        RestoreError::Unavailable(outage) if outage.cause == OutageCause::Throttled => failure
            .help("the store is asking for fewer calls, and nothing is known to be damaged; run this again when it is less busy")
            .exit(Exit::NoAnswer),
        RestoreError::Unavailable(_) => failure
            .help("once it works, run this again; if a store is gone for good, leave it out, and name it to `restore` or `recover` with --gone URL")
            .exit(Exit::NoAnswer),
        RestoreError::EmptyArchive => failure.help("check the URL and its prefix against the replicas' --archive"),
        RestoreError::LostIdentity => failure.help("give the other store, or write that object again with `mendlog archive identify`"),
        RestoreError::MixedLedgers => failure.help("`mendlog archive verify` and `mendlog verify` show which each holds"),
        RestoreError::MixedGeometries => failure.help(
            "delete the mendlog-identity that `mendlog archive identify` wrote, and run that again with both stores",
        ),
        RestoreError::Ambiguous(_) | RestoreError::UnknownIncarnation(_) => {
            failure.help("name the one that you want; `mendlog archive verify --incarnation N` shows what it holds")
        }
        RestoreError::MissingOrigin(_) => failure.help(
            "give the other store, or put back the objects under incarnations/",
        ).help("if the store has an object named NAME/origin, it is a copy of incarnations/NAME")
        .help("if it has NAME/log but no such copy, put an empty object at incarnations/NAME"),
        RestoreError::Salvage(..) | RestoreError::Survey(_) => failure.help("check that disk, or give an empty directory in its place"),
        RestoreError::Duplicate(_) => failure.help("give one disk for each replica; of two copies, give the newer").exit(Exit::Usage),
        RestoreError::OtherCluster(..) => failure.help("give the disks of one cluster only"),
        RestoreError::NoLedger => failure.help("check that the disks are mounted, and give the other replicas' too"),
        RestoreError::TwoLogs(branches) => {
            let failure = branches.iter().fold(failure, |failure, branch| {
                let Branch { hash, position, time, sources } = branch;
                let time = crate::output::time(time.0);
                failure.help(format!("--branch {hash} keeps the log that ends with position {position} at {time} ({})", sources.join("; ")))
            });
            failure.help("see \"Different logs\" in docs/disaster-recovery.md")
        }
        RestoreError::UnknownBranch(_) => failure.help("run this without --branch to list the choices"),
        RestoreError::OtherLog(_) => failure.help("move those directories aside, keep them, give them to --salvage, and give empty ones in their place"),
        RestoreError::OutOfReach => failure.help("use `mendlog restore --archive URL --salvage DIR...`, which reads the disks too"),
        RestoreError::TooFewDisks(_) => failure.help("add the other replicas' disks, and an empty directory for each disk that is gone"),
RestoreError::NoSeat(_) => failure.help("give its directory with --salvage instead; afterwards, a standby rejoins on an empty one"),
        RestoreError::NotInPlan(_) => failure.help("give its survey too"),
        RestoreError::Changed(_) => failure
            .help("keep every replica stopped, and save a new survey of this disk")
            .help("then read the new plan, and apply it to all the disks, even those that already have this one"),
        RestoreError::UnreadStore(name) => failure
            .help("nothing was changed; give it with --archive, and check that it is mounted")
            .help(format!("only if it is gone for good, add --gone '{name}'")),
        RestoreError::DiskLeftOut(_) => failure
            .help("nothing was changed; to go on with this plan, give the same disks and surveys as when it was made")
            .help("if the old cluster has run since, or the disk is lost, make a new plan: leave out --confirm, and give `restore` empty directories"),
        RestoreError::NotStopped(..) => failure
            .help("nothing was changed; if they are running anywhere, there would be two ledgers"),
        RestoreError::BeyondEnd(_) => failure.help("give an earlier position, or the other store, or disks with --salvage"),
        RestoreError::Revives(..) => failure
            .help("nothing was changed; the safe choice is to go on with the later incarnation, to which the banks can send all that it lacks")
            .help("to go back anyway, or if you know that it was never opened, add --bring-back; each bank's payments then wait until it has cancelled its failures: see \"After a restore\" in docs/clients.md"),
        RestoreError::Scratch(_) => failure
            .help("nothing was changed; give --scratch a directory with room for a checkpoint and an epoch's indexes")
            .help("or add --forget-refusals, after which a refused transfer stays so only if its sender cancels it"),
        RestoreError::Missing(_) => failure.help("give every store and every disk that you have, or choose an earlier point"),
        RestoreError::Overtaken(incarnation) => failure.help(format!(
            "do not start these directories; restore to empty ones, with --confirm {incarnation} or with a new plan"
        )),
        RestoreError::HasRun | RestoreError::MayHaveRun | RestoreError::SeatTaken(_) => failure
            .help("to add a replica to it, start that on an empty directory, and it rebuilds from its peers")
            .help("to restore again, give only empty directories, and no --confirm"),
        RestoreError::TooFewAnchors(_) => failure
            .help("give a store with --archive and the third anchor with --anchor, at those URLs, and check that they work")
            .help("only if one is destroyed or has lost its records, name it with --gone URL; if it still exists, a cluster may be running on it")
            .exit(Exit::NoAnswer),
        RestoreError::StartedSince => failure
            .help("nothing was changed; find out what is running, and stop it")
            .help("to make a new plan, leave out --confirm, and give `restore` empty directories"),
        RestoreError::Outrun => failure.help("if no cluster is starting and nobody else is confirming a plan, run this again"),
        RestoreError::AfterFence(cause) => failure
            .help("the old cluster has been replaced, and cannot start again; no disk was changed")
            .help(match *cause {
                RestoreError::Unavailable(_) => "once the store works, run this again",
                _ => "an old replica may still be running, so stop it, and then make a new plan: leave out --confirm",
            }),
        RestoreError::StalePlan(_) | RestoreError::UnlistedCluster(_) => failure
            .help("nothing was changed; the old cluster has probably run since, so stop it")
            .help("to make a new plan, leave out --confirm, and give `restore` empty directories"),
        RestoreError::Unparsable(_) => failure.help("keep every disk and store, and use a release that reads this checkpoint"),
        RestoreError::UnknownEntry(_) | RestoreError::NewerLevel(_) => failure.help("run the version of mendlog that the replicas run"),
        RestoreError::Diverged(_) => {
            failure.help("if this is the version that the replicas ran, that is a bug in mendlog: please report it")
        }
        RestoreError::NotEmpty(_) | RestoreError::Io(_) => failure.help("once the cause is gone, it is safe to run this again"),
    }
}

/// Runs a restore's tasks on threads, and shows its progress on standard error: as a bar on a
/// terminal, and otherwise as a periodic line.
#[derive(Default)]
pub struct Progress {
    /// The current stage, its bar, and when a line was last printed for it.
    shown: Mutex<Option<(Stage, ProgressBar, Instant)>>,
}

impl Progress {
    /// Removes the bar, so that something else can be printed.
    pub fn clear(&self) {
        if let Some((_, bar, _)) = self.shown.lock().take() {
            bar.finish_and_clear();
        }
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        self.clear();
    }
}

impl Host for Progress {
    fn run_all(&self, count: usize, task: &(dyn Fn(usize) + Sync)) {
        std::thread::scope(|scope| {
            for nth in 0..count {
                scope.spawn(move || task(nth));
            }
        });
    }

    fn progress(&self, stage: Stage, done: u64, total: u64) {
        let doing = match stage {
            Stage::CheckingCheckpoint => "checking the checkpoint",
            Stage::FollowingLog => "following the log",
            Stage::Publishing => "uploading what was salvaged",
            Stage::CopyingCheckpoint => "copying the checkpoint",
            Stage::CopyingLog => "copying the log",
            Stage::Verifying => "reading back",
            Stage::Replaying => "replaying",
        };
        if self
            .shown
            .lock()
            .as_ref()
            .is_some_and(|shown| shown.0 != stage)
        {
            self.clear();
        }
        let mut shown = self.shown.lock();
        let is_first = shown.is_none();
        let begin = || {
            (
                stage,
                output::progress(doing, total).with_message("(blocks)"),
                Instant::now(),
            )
        };
        let (_, bar, printed_at) = shown.get_or_insert_with(begin);
        bar.set_position(done);
        if bar.is_hidden() && (is_first || printed_at.elapsed() > PROGRESS_LINE_PERIOD) {
            *printed_at = Instant::now();
            let left = match is_first || done == 0 {
                true => String::new(),
                false => {
                    let seconds = bar.elapsed().as_secs() * total.saturating_sub(done) / done;
                    let time = humantime::format_duration(Duration::from_secs(seconds));
                    format!(", with about {time} to go")
                }
            };
            let [done, total] = [done, total].map(|blocks| ByteSize(blocks * BLOCK_SIZE as u64));
            eprintln!("{doing}: {done} of {total}{left}");
        }
    }
}
