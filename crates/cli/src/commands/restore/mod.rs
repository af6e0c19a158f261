//! `mendlog restore`: creates a new cluster's directories from the archive and from surviving
//! disks.
//!
//! `mendlog_offline::restore` makes all the decisions. This module finds or makes the plan, asks
//! for confirmation, and explains errors. `report` formats the plan, and `old_cluster` looks for
//! old replicas that are still running.

mod old_cluster;
mod report;

use std::io::{ErrorKind, IsTerminal};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use mendlog_base::{Hash, Position, ReplicaId, Timestamp};
use mendlog_offline::restore::{
    Assessment, Destination, History, Plan, RestoreError, RollCall, Settings, Sources, Target,
    Warning,
};
use mendlog_replica::ROLL_CALL_WAIT;
use mendlog_server::{DirectoryError, FileDisk};
use mendlog_store::Disk;

use crate::archive::{ArchiveFlags, Progress, explain};
use crate::data;
use crate::error::{Context, Error, Exit, Result};
use crate::output::Format;
use old_cluster::{OldCluster, Sign};

/// How many files of each directory are kept open. Twelve directories then fit in the usual limit
/// of 1,024 descriptors.
const OPEN_FILES_PER_DIRECTORY: usize = 24;

/// Make a new cluster from the archive, and from any disks that survive
///
/// It shows a plan, and changes nothing until you confirm that. It then checks that the old cluster
/// is not running, tells it never to run again, and fills the directories of --data, which must be
/// empty or absent. If it is interrupted, run it again. The new cluster is closed to writes until
/// you run `mendlog open`.
///
/// With a machine for each replica, confirm the plan on one, and give the others the same
/// --confirm. A majority of the replicas need a directory; the rest can start empty.
/// docs/archive.md has the runbook.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  With all the directories on one machine:
    mendlog restore --archive s3://ledger --data new/0 new/1 new/2 new/3 new/4 new/5

  With a machine for each replica, and three of the old disks mounted on the first:
    mendlog restore --config /etc/mendlog/replica.toml --salvage /old/0 /old/2 /old/5
    mendlog restore --config /etc/mendlog/replica.toml --confirm INCARNATION   # on the others

  A drill, which leaves the real cluster alone:
    mendlog restore --archive s3://ledger --rehearsal --replicas 1 --data drill \\
        --to-time 2027-03-01T09:00:00Z")]
pub struct Args {
    #[command(flatten)]
    archive: ArchiveFlags,
    /// The directories of stopped replicas of the old cluster, which are only read. With sound and
    /// current disks from three of six replicas, nothing that was acknowledged is lost
    #[arg(long, value_name = "DIR", num_args = 1.., required_unless_present = "archive")]
    salvage: Vec<PathBuf>,
    /// The new directories on this machine. Without any, the plan is only shown, or published if
    /// you confirm it
    #[arg(long, value_name = "DIR", env = "MENDLOG_DATA", num_args = 1..)]
    data: Vec<PathBuf>,
    /// Each directory's replica number, in order. Not needed if --data has a directory for every
    /// replica
    #[arg(
        long,
        value_name = "I,..",
        env = "MENDLOG_REPLICA",
        value_delimiter = ','
    )]
    replica: Vec<u8>,
    /// The new cluster's name [default: the old one's]
    #[arg(long, value_name = "NAME", env = "MENDLOG_CLUSTER", value_parser = data::cluster_name)]
    cluster: Option<String>,
    /// How many replicas the new cluster has [default: as many as the old one]
    #[arg(long, value_name = "N", env = "MENDLOG_REPLICAS")]
    #[arg(value_parser = clap::value_parser!(u8).range(1..=i64::from(ReplicaId::LIMIT)))]
    replicas: Option<u8>,
    /// Keep the log only up to this position. A request that goes past it is left out whole
    #[arg(long, value_name = "POSITION", conflicts_with = "to_time")]
    to_position: Option<u64>,
    /// Keep the log only up to this time, in UTC, such as 2027-03-01T09:00:00.250Z
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    to_time: Option<Timestamp>,
    /// Restore this incarnation of the ledger instead of the newest, for example to undo a restore
    /// that went back too far
    #[arg(long, value_name = "N")]
    from_incarnation: Option<u64>,
    /// Where the archive holds two logs, keep this one. A restore without it lists the choices
    #[arg(long, value_name = "HASH", value_parser = parse_hash)]
    branch: Vec<Hash>,
    /// Make a copy for a drill: write nothing to the archive, and leave the real cluster running
    #[arg(long)]
    rehearsal: bool,
    /// How much history to copy to the disks [default: recent, or all for a rehearsal]
    #[arg(long, value_name = "HOW_MUCH")]
    history: Option<HistoryFlag>,
    /// Check all the archived history while planning, and not only if there is under 4 GiB of it.
    /// That can take days
    #[arg(long)]
    read_history: bool,
    /// Let --yes accept a plan whose only warning is that it has not read the older history. No
    /// balance depends on that history
    #[arg(long, requires = "yes", conflicts_with = "read_history")]
    allow_unread_history: bool,
    /// Search only the last epoch or 4 GiB for a second log, and not all the history, which can
    /// take days. The plan could then keep the log of a copy of the cluster, so --yes refuses it
    #[arg(long)]
    quick_search: bool,
    /// The most blocks of archived history that a plan reads unasked or searches quickly, for tests
    #[arg(long, hide = true)]
    history_limit: Option<u64>,
    /// Carry out the plan without a prompt, if this is the number of the incarnation that it
    /// creates
    #[arg(long, value_name = "INCARNATION")]
    confirm: Option<u64>,
    /// Carry out the plan without a prompt, unless the plan has warnings
    #[arg(long, conflicts_with = "confirm")]
    yes: bool,
    /// Go on although the old cluster is running. It stops within seconds, and the payments that
    /// it acknowledges until then are lost
    #[arg(long, conflicts_with_all = ["yes", "rehearsal"])]
    stop_old_cluster: bool,
    /// State that the restored cluster has never been started. It is needed to fill a replica's
    /// directory a second time, and without an archive to fill only some of the directories
    #[arg(long)]
    never_started: bool,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    old_cluster: OldCluster,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum HistoryFlag {
    /// Only the most recent epochs. The cluster reads older history from the archive
    Recent,
    /// Everything, so that the cluster can run without the archive
    All,
}

fn parse_time(text: &str) -> Result<Timestamp, String> {
    let time =
        crate::times::parse_with_offset(text).ok_or("a time is like 2027-03-01T09:00:00.250Z")?;
    let since_1970 = time.duration_since(UNIX_EPOCH).unwrap_or_default();
    Ok(Timestamp(
        u64::try_from(since_1970.as_nanos()).unwrap_or(u64::MAX),
    ))
}

fn parse_hash(text: &str) -> std::result::Result<Hash, &'static str> {
    let number = u128::from_str_radix(text, 16)
        .ok()
        .filter(|_| text.len() == 32);
    Ok(Hash(
        number
            .ok_or("it must be 32 hexadecimal digits")?
            .to_be_bytes(),
    ))
}

/// Runs `mendlog restore`.
pub fn run(args: Args) -> Result {
    let sources = Sources {
        buckets: args.archive.open_with_retries()?,
        disks: args
            .salvage
            .iter()
            .map(|path| open_salvage(path))
            .collect::<Result<_>>()?,
        branches: args.branch.clone(),
    };
    if sources.buckets.is_empty() && sources.disks.is_empty() {
        return Err(Error::new("there is nothing to restore from")
            .help("give --archive or --salvage")
            .exit(Exit::Usage));
    }
    let explain = |error| args.explain(error);
    let progress = Progress::default();

    let begun = find_begun_plan(&args.data)?;
    let is_resumed = begun.is_some();
    let published = || {
        args.confirm
            .map_or(Ok(None), |it| Plan::published(&sources, it))
    };
    let existing = begun
        .map_or_else(published, |plan| Ok(Some(plan)))
        .map_err(explain)?;
    // `is_new` is false only for a plan that has been published, or that publishes nothing because
    // it is a rehearsal. Any other stored plan is made again, and must be confirmed again.
    let (mut plan, is_new) = match existing {
        Some(plan) => {
            args.check_matches(&plan)?;
            let renewed = plan.renew(&sources, &args.settings(), &progress);
            (renewed.map_err(explain)?).map_or((plan, false), |renewed| (renewed, true))
        }
        None => {
            let plan = Plan::new(&sources, &args.settings(), &progress);
            (plan.map_err(explain)?, true)
        }
    };
    progress.clear();
    args.check_confirms(&plan)?;
    let replicas = args.replica_numbers(&plan)?;
    if args.read_history {
        eprintln!(
            "Reading all the history, which can take days. To restore at once, interrupt this and \
             leave out --read-history."
        );
        plan.read_history(&sources, &progress).map_err(explain)?;
        progress.clear();
    }
    let assessment = plan.assess(&sources).map_err(explain)?;
    let mut concerns: Vec<_> = assessment.warnings.iter().map(Warning::to_string).collect();
    concerns.extend(args.drill_concern(&plan));
    let lost = assessment.lost;
    args.format
        .print_one(&report::to_json(&plan, lost, &concerns), || {
            report::describe(&plan, lost, &concerns)
        })?;
    let is_outdated = |it: &Warning| matches!(it, Warning::DisksAhead(_));
    let is_confirmed = is_resumed && !is_new && !assessment.warnings.iter().any(is_outdated);
    let is_only_unread =
        concerns.len() == 1 && matches!(assessment.warnings[..], [Warning::UnreadHistory(_)]);
    if !is_confirmed && !args.confirms(&plan, &concerns, is_only_unread)? {
        return Ok(());
    }
    args.check_never_started(&plan)?;
    // A rehearsal is expected to lag the real cluster, and does not stop it.
    if is_new && plan.has_archive && !plan.is_rehearsal && !args.stop_old_cluster {
        let objection = args.look_for_old_cluster(&plan, &sources)?;
        let now = plan.renew(&sources, &args.settings(), &progress);
        progress.clear();
        check_unchanged(now, &assessment, &sources).map_err(|error| match error {
            RestoreError::StalePlan(end) => archive_changed(end),
            other => explain(other),
        })?;
        if let Some(objection) = objection {
            return Err(objection);
        }
    }

    let mut destinations = Vec::new();
    for (path, &replica) in args.data.iter().zip(&replicas) {
        let disk = FileDisk::open(path).map_err(|error| data::unusable(path, error))?;
        destinations.push(Destination {
            disk: Arc::new(disk.keeping_open(OPEN_FILES_PER_DIRECTORY)),
            replica,
            seed: rand::random(),
            is_never_started: args.never_started,
        });
    }
    // The plan stays in a directory for good. Do not answer a new disaster with the last restore.
    if args.confirm.is_none() && plan.has_run_on(&destinations).map_err(explain)? {
        return Err(not_empty(
            "a replica has run in --data since the restore that is shown above".to_owned(),
        ));
    }
    plan.claim(&sources, &destinations).map_err(explain)?;
    plan.publish(&sources, &progress).map_err(explain)?;
    let history = match (args.history, plan.is_rehearsal) {
        (Some(HistoryFlag::All), _) | (None, true) => History::All,
        (Some(HistoryFlag::Recent), _) | (None, false) => History::Recent,
    };
    let installed = plan
        .install(&sources, &destinations, history, &progress)
        .map_err(explain)?;
    progress.clear();
    let directories: Vec<_> = args
        .data
        .iter()
        .map(PathBuf::as_path)
        .zip(replicas)
        .collect();
    args.format.print_one(
        &report::installed_json(&plan, &directories, &installed),
        || report::describe_installed(&plan, &directories, &installed),
    )?;
    if plan.leaves_history_behind(&sources) {
        // Unlock the new directories, so that their replicas can start meanwhile.
        drop(destinations);
        eprintln!(
            "\nChecking that the archive has the history that the salvaged disks hold. You may start the \
             replicas now, but erase no old disk until this has finished."
        );
        plan.secure_history(&sources, &progress).map_err(explain)?;
        progress.clear();
        eprintln!("The check has finished.");
    }
    Ok(())
}

/// Fails if the plan, as it has been made again `now`, differs from the one that was `shown`.
/// Carrying out the older plan would drop the entries that were archived in between.
fn check_unchanged(
    now: Result<Option<Plan>, RestoreError>,
    shown: &Assessment,
    sources: &Sources,
) -> Result<(), RestoreError> {
    match now? {
        Some(now) if now.assess(sources)? != *shown => {
            Err(RestoreError::StalePlan(now.kept.position))
        }
        _ => Ok(()),
    }
}

fn archive_changed(end: Position) -> Error {
    Error::new(format!(
        "the archive has changed since this plan was made, and now ends at position {end}, so nothing was changed"
    ))
    .help("the old cluster is probably still running: stop it, or add --rehearsal if this is a drill")
}

fn still_running() -> Error {
    Error::new("a replica of the old cluster is still running, so nothing was changed")
        .help("stop every old replica, or add --rehearsal if this is a drill")
        .help("only if you cannot reach them, give --confirm and --stop-old-cluster")
}

fn open_salvage(path: &Path) -> Result<Arc<dyn Disk>> {
    match FileDisk::open_stopped(path).and_then(|disk| disk.refuse_foreign().map(|()| disk)) {
        Ok(disk) => Ok(Arc::new(disk.keeping_open(OPEN_FILES_PER_DIRECTORY))),
        Err(error) => {
            let help = match error {
                DirectoryError::InUse => "stop every replica of the old cluster first",
                _ => "give --salvage the directories of the old replicas, with their disks mounted",
            };
            Err(Error::new(format!("cannot salvage from {}: {error}", path.display())).help(help))
        }
    }
}

/// The plan of an interrupted restore in these directories, if any. Fails if a directory has files
/// but no plan.
fn find_begun_plan(directories: &[PathBuf]) -> Result<Option<Plan>> {
    let mut begun: Option<Plan> = None;
    for path in directories {
        let names: Vec<String> = match path.read_dir() {
            Err(error) if error.kind() == ErrorKind::NotFound => continue,
            entries => {
                let names = entries.and_then(|all| all.map(|it| Ok(it?.file_name())).collect());
                let names: Vec<_> = names.map_err(|error| data::unusable(path, error.into()))?;
                names
                    .into_iter()
                    .map(|name| name.to_string_lossy().into())
                    .collect()
            }
        };
        let disk = FileDisk::open_stopped(path).map_err(|error| data::unusable(path, error))?;
        let plan = Plan::on_disk(&disk).context(format!("cannot read {}", path.display()))?;
        // Do not reject `recovery-` files here. The restore's own marker file has such a name, and
        // the restore itself checks whether the file is its own.
        let is_in_the_way =
            |name: &&String| *name != "lost+found" && !name.starts_with("recovery-");
        match (plan, names.iter().find(is_in_the_way)) {
            (Some(plan), _) => begun = begun.or(Some(plan)),
            (None, Some(name)) => {
                return Err(not_empty(format!("{} holds {name:?}", path.display())));
            }
            (None, None) => {}
        }
    }
    Ok(begun)
}

fn not_empty(what: String) -> Error {
    Error::new(format!("{what}, and a restore overwrites nothing"))
        .help("give --data empty or absent directories; move the old ones aside, and keep them")
        .help("if it is a replica's directory from the old cluster, give it to --salvage")
}

impl Args {
    fn settings(&self) -> Settings {
        let by_position = self
            .to_position
            .map(|position| Target::Position(Position(position)));
        Settings {
            target: by_position
                .or(self.to_time.map(Target::Time))
                .unwrap_or(Target::End),
            from: self.from_incarnation,
            name: self.cluster.clone(),
            replicas: self.replicas,
            is_rehearsal: self.rehearsal,
            history_limit: self.history_limit,
            is_search_quick: self.quick_search,
            quick_reach: self.history_limit,
            ..Settings::default()
        }
    }

    /// Asks whether any replica of the ledger is running, both through the archive and directly.
    /// Returns the error with which to refuse, if one is.
    fn look_for_old_cluster(&self, plan: &Plan, sources: &Sources) -> Result<Option<Error>> {
        let call = RollCall::begin(plan, sources, rand::random()).map_err(explain)?;
        std::thread::sleep(ROLL_CALL_WAIT);
        let recorded = call.addresses().map_err(explain)?;
        let sign = self.old_cluster.find(plan.founding, recorded)?;
        // Destroyed machines look the same, so this stops only a script that has none of the disks.
        let is_unattended = self.yes && self.salvage.is_empty();
        let sign = sign.filter(|it| is_unattended || !matches!(it, Sign::Unreachable(_)));
        let answer = call.is_answered().map_err(explain)?.then(still_running);
        Ok(answer.or(sign.map(|it| it.refusal(plan.founding))))
    }

    /// Fails if a flag contradicts a plan that already exists.
    fn check_matches(&self, plan: &Plan) -> Result {
        let Settings {
            target,
            from,
            name,
            replicas,
            is_rehearsal,
            ..
        } = self.settings();
        let differences = [
            (
                "--confirm",
                self.confirm
                    .is_some_and(|it| it != plan.founding.incarnation),
            ),
            (
                "--to-position or --to-time",
                target != Target::End && target != plan.target,
            ),
            (
                "--from-incarnation",
                from.is_some_and(|it| it != plan.parent),
            ),
            ("--cluster", name.is_some_and(|it| it != plan.cluster.name)),
            (
                "--replicas",
                replicas.is_some_and(|it| it != plan.cluster.replicas),
            ),
            ("--rehearsal", is_rehearsal != plan.is_rehearsal),
            (
                "--salvage",
                !self.salvage.is_empty() && plan.target == Target::End && plan.salvage.is_none(),
            ),
            (
                "--archive",
                self.archive.urls()?.is_empty() == plan.has_archive,
            ),
        ];
        let Some((flag, _)) = differences.into_iter().find(|&(_, differs)| differs) else {
            return Ok(());
        };
        let incarnation = plan.founding.incarnation;
        Err(Error::new(format!(
            "the restore to incarnation {incarnation} has been begun already, with another {flag}"
        ))
        .help("to go on with it, give the flags that it was planned with")
        .help("to make another plan, give empty directories and no --confirm"))
    }

    fn replica_numbers(&self, plan: &Plan) -> Result<Vec<ReplicaId>> {
        let replicas = plan.cluster.replicas;
        let numbers = match &self.replica[..] {
            _ if self.data.is_empty() => Vec::new(),
            [] => (0..replicas).collect(),
            given => given.to_vec(),
        };
        let is_repeated = |(nth, number): (usize, &u8)| numbers[..nth].contains(number);
        let why = if numbers.len() != self.data.len() && self.replica.is_empty() {
            format!(
                "--data has {} directories, for a cluster of {replicas}",
                self.data.len()
            )
        } else if numbers.len() != self.data.len() {
            format!(
                "--replica has {} numbers, for {} directories",
                numbers.len(),
                self.data.len()
            )
        } else if numbers.iter().any(|&it| it >= replicas)
            || numbers.iter().enumerate().any(is_repeated)
        {
            format!(
                "--replica must have different numbers from 0 to {}",
                replicas - 1
            )
        } else {
            return Ok(numbers.into_iter().map(ReplicaId).collect());
        };
        Err(Error::new(why)
            .help("give each directory's number with --replica, or the new cluster's size with --replicas")
            .exit(Exit::Usage))
    }

    /// Fails if `--confirm` names another plan.
    fn check_confirms(&self, plan: &Plan) -> Result {
        let incarnation = plan.founding.incarnation;
        if let Some(given) = self.confirm.filter(|&given| given != incarnation) {
            return Err(Error::new(format!(
                "this plan makes incarnation {incarnation} and not {given}, so nothing was changed"
            ))
            .help("give the same flags as when the plan was shown")
            .help("if it was shown on another machine, confirm it there first")
            .help("if the archive has grown since, the old cluster is still running: stop it"));
        }
        Ok(())
    }

    /// Returns a warning if the command looks like a drill (`--replicas 1` and no `--salvage`) but
    /// lacks `--rehearsal`, and so would stop the real cluster.
    fn drill_concern(&self, plan: &Plan) -> Option<String> {
        let stops_the_cluster = plan.has_archive && !plan.is_rehearsal;
        (stops_the_cluster && self.replicas == Some(1) && self.salvage.is_empty()).then(|| {
            "this plan stops the real cluster and replaces it with one replica; if this is a drill, add \
             --rehearsal"
                .to_owned()
        })
    }

    /// Fails if this run could make old disks, and nothing but the operator's word can rule it out.
    /// A directory that is filled after the restored cluster has run lacks what its replica has
    /// acknowledged, and yet counts in quorums.
    fn check_never_started(&self, plan: &Plan) -> Result {
        let is_partial = (1..plan.cluster.replicas.into()).contains(&self.data.len());
        if plan.has_archive || plan.is_rehearsal || !is_partial || self.never_started {
            return Ok(());
        }
        Err(Error::new(
            "without an archive, nothing shows whether the restored cluster has run, so nothing was changed",
        )
        .help("if none of its replicas has ever been started, add --never-started")
        .help("if one has, start this replica on an empty directory: a restored one could make the cluster lose payments"))
    }

    /// Gets confirmation of the plan, from the flags or at a prompt. If confirmation is withheld,
    /// this function has printed what to do next. `is_only_unread` says whether the one concern is
    /// that the older history has not been read.
    fn confirms(&self, plan: &Plan, concerns: &[String], is_only_unread: bool) -> Result<bool> {
        let incarnation = plan.founding.incarnation;
        let is_excused = is_only_unread && self.allow_unread_history;
        if self.confirm.is_some() || self.yes && (concerns.is_empty() || is_excused) {
            return Ok(true);
        }
        if self.yes && is_only_unread {
            return Err(Error::new(
                "this plan has not read the older history, so --yes is not enough, and nothing was changed",
            )
            .help("to restore now, add --allow-unread-history, and run `mendlog archive verify` afterwards")
            .help("to read it all first, which can take days, add --read-history"));
        }
        let again = format!("run this command again with --confirm {incarnation}");
        if self.yes {
            return Err(Error::new(
                "this plan has warnings, so --yes is not enough, and nothing was changed",
            )
            .help(format!("read them; to go on, leave out --yes and {again}")));
        }
        if self.format.json || self.data.is_empty() || !std::io::stdin().is_terminal() {
            eprintln!("\nNothing was changed. To carry out the plan, {again}");
            return Ok(false);
        }
        eprint!(
            "\nTo carry out this plan, type its new incarnation. Anything else changes nothing: "
        );
        let mut answer = String::new();
        std::io::stdin()
            .read_line(&mut answer)
            .context("cannot read the answer")?;
        if answer.trim() == incarnation.to_string() {
            Ok(true)
        } else {
            Err(Error::new(
                "that is not the incarnation, so nothing was changed",
            ))
        }
    }

    fn explain(&self, error: RestoreError) -> Error {
        match error {
            RestoreError::Salvage(Some(nth), cause) => Error::new(format!(
                "cannot salvage from {}: {cause}",
                self.salvage[nth].display()
            ))
            .help("check that disk, or leave it out"),
            RestoreError::NotEmpty(replica) => not_empty(format!(
                "the directory for replica {replica} holds something other than this restore"
            )),
            other => explain(other),
        }
    }
}
