//! `mendlog restore`: creates a new cluster's directories from the archive and from surviving
//! disks.
//!
//! `mendlog_offline::restore` makes all the decisions. `planning` has the steps that `recover` shares,
//! `report` formats the plan, `room` checks that it fits, `scratch` has the disk for a replay,
//! and `old_cluster` looks for old replicas that are still running.

mod old_cluster;
pub(super) mod planning;
mod report;
mod room;
mod scratch;

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use mendlog_archive::DownloadCache;
use mendlog_base::{Position, ReplicaId, Timestamp};
use mendlog_offline::restore::{
    Destination, History, Installed, Installer, Plan, RestoreError, Scrutiny, Settings, Sources,
    Survey, Target,
};

use mendlog_server::FileDisk;
use mendlog_store::Geometry;
use serde_json::{Value, json};

use crate::archive::Progress;
use crate::data::{self, GeometryName};
use crate::error::{Context, Error, Exit, Result};
use planning::{Consent, OPEN_FILES_PER_DIRECTORY, Planning, until_not_outrun};
use room::CopySize;
use scratch::ScratchHost;

/// A plan downloads a checkpoint of up to this many blocks (64 MiB), since that takes no time to speak of.
const CHECKED_BLOCKS: u64 = 16_384;

/// Make a new cluster from the archive, and from any disks that survive
///
/// It lists all that it would give up, and changes nothing until you confirm that. It then checks that the old cluster
/// is not running, tells it never to run again, and fills the directories of --data, which must be
/// empty or absent. If it is interrupted, run it again. The new cluster is closed to writes until
/// you run `mendlog open`.
///
/// With a machine for each replica, confirm the plan on one, and give the others the same
/// --confirm. A majority of the replicas need a directory; the rest can start empty.
/// docs/disaster-recovery.md has the steps.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  With a machine for each replica, and four sealed old disks mounted on the first:
    mendlog restore --config /etc/mendlog/replica.toml --salvage /old/0 /old/2 /old/3 /old/5
    mendlog restore --config /etc/mendlog/replica.toml --confirm TOKEN   # on the others

  With all the directories on one machine:
    mendlog restore --archive s3://ledger --data new/0 new/1 new/2 new/3 new/4 new/5

  A drill, which leaves the real cluster alone:
    mendlog restore --archive s3://ledger --rehearsal --replicas 1 --data drill \\
        --to-time 2027-03-01T09:00:00Z")]
pub struct Args {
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
    /// Free the IDs of the refused transfers that the target cuts off, so that a retry can pay them.
    /// Give it only if those entries cannot be replayed, or are an intruder's
    #[arg(long)]
    forget_refusals: bool,
    /// Where to replay the entries that the target cuts off, to find their refusals. That takes as much memory as a
    /// replica, and room for a checkpoint and an epoch's indexes [default: TMPDIR]
    #[arg(long, value_name = "DIR")]
    scratch: Option<PathBuf>,
    /// Make a copy for a drill: write nothing to the archive, and leave the real cluster running
    #[arg(long)]
    rehearsal: bool,
    /// How much history to copy to the disks [default: recent if two stores have the rest, and all otherwise
    /// or for a rehearsal]
    #[arg(long, value_name = "HOW_MUCH")]
    history: Option<HistoryFlag>,
    /// Leave old history to the archive even if only one store has it, as the replicas do with this flag
    #[arg(long, env = "MENDLOG_PRUNE_WITH_ONE_STORE", value_parser = clap::builder::BoolishValueParser::new())]
    prune_with_one_store: bool,
    /// Download the whole checkpoint while planning, however large it is, and compare all old history with the log.
    /// Otherwise the checkpoint is verified only as it is copied, unless --salvage is given
    #[arg(long)]
    thorough: bool,
    /// Carry out the plan without a prompt, if it is a rehearsal, or if it gives up nothing and most of
    /// the old disks show where the log ended
    #[arg(long, conflicts_with = "confirm")]
    yes: bool,
    #[command(flatten)]
    planning: Planning,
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

/// Runs `mendlog restore`.
pub fn run(args: Args) -> Result {
    let planning = &args.planning;
    let mut sources = planning.sources(&[])?;
    let cache = DownloadCache::new(room::cache_bytes());
    for bucket in &mut sources.buckets {
        *bucket = cache.around(bucket.clone());
    }
    if sources.buckets.is_empty() && sources.disks.is_empty() {
        return Err(Error::new("there is nothing to restore from")
            .help("give --archive or --salvage")
            .exit(Exit::Usage));
    }
    let explain = |error| args.explain(error);
    let progress = Progress::default();

    let has_archive = !sources
        .without_unused_stores()
        .map_err(explain)?
        .buckets
        .is_empty();
    let begun = find_begun_plan(&args.data)?;
    let is_resumed = begun.is_some();
    let mut plan = match begun.map_or_else(|| planning.published(&sources), |it| Ok(Some(it)))? {
        Some(plan) => args.check_matches(&plan, has_archive).map(|()| plan)?,
        None => {
            let host = ScratchHost::new(&progress, args.scratch.as_deref());
            Plan::new(&sources, &args.settings(), &host).map_err(explain)?
        }
    };
    progress.clear();

    let is_published = plan.is_published(&sources).map_err(explain)?;
    // The old cluster may have run since an earlier run made this plan.
    if !plan.is_rehearsal
        && (is_resumed && !is_published || is_published && !sources.disks.is_empty())
    {
        plan.expect_current(&sources).map_err(explain)?;
    }
    let is_settled = is_published || plan.is_rehearsal;
    let size = args.copy_size(&plan, &sources, &progress);
    // A directory that has been filled needs nothing more, whatever the stores have lost since.
    let size = match size {
        Err(RestoreError::Missing(_)) if is_resumed => None,
        size => Some(size.map_err(explain)?),
    };
    let consent = Consent {
        size,
        is_implied: is_resumed && is_settled,
        yes: args.yes,
        has_directories: !args.data.is_empty(),
    };
    let replicas = args.replica_numbers(&plan);
    let replicas = replicas.or_else(|error| planning.show(&plan, size).and(Err(error)))?;
    let paths = args.data.iter().map(PathBuf::as_path);
    let directories = Vec::from_iter(paths.zip(replicas.iter().copied()));
    let mut machine = None;
    let prepare = |plan: &mut Plan| {
        args.expect_every_directory(plan)?;
        if let Some(size) = size {
            size.expect_room(&unfinished(plan, &args.data))?;
        }
        if !plan.is_rehearsal {
            machine = planning.machine.open(&directories)?;
        }
        let is_unbound = machine.is_none() && !directories.is_empty();
        if is_unbound
            && plan.has_archive
            && plan.can_start_unseen()
            && Plan::can_be_sealed(&sources).map_err(explain)?
        {
            return Err(Error::new(
                "this plan's cluster can start on other stores, where nothing would stop a copy of these \
                 directories from serving too, so nothing was changed",
            )
            .help("run this on each replica's own machine, with its --config or --founding-file")
            .help("or leave out `--history all`, and start the cluster with these stores"));
        }
        if is_settled {
            let fenced = until_not_outrun(|| plan.fence(&sources, rand::random()));
            return fenced.map(drop).map_err(explain);
        }
        planning.prepare(plan, &sources, replicas.iter().copied().collect())
    };
    if !planning.carry_on(&mut plan, consent, prepare)? {
        return Ok(());
    }

    let installer = machine.as_ref().map(|it| it.installer(plan.founding));
    let installer = installer.transpose()?;
    // With no archive, one run fills every directory. Each stays bound to the machine that its member had.
    let salvaged = sources
        .disks
        .iter()
        .filter(|_| !plan.has_archive && plan.can_start_unseen());
    let surveys = Vec::from_iter(salvaged.filter_map(|it| Survey::take(it.clone(), None).ok()));
    let former = |replica| {
        Some(Installer {
            id: surveys.iter().find_map(|it| it.machine_of(replica))?,
            has_had_a_disk: false,
        })
    };
    let mut destinations = Vec::new();
    for (path, &replica) in args.data.iter().zip(&replicas) {
        let disk = FileDisk::open(path).map_err(|error| data::unusable(path, error))?;
        destinations.push(Destination {
            disk: Arc::new(disk.keeping_open(OPEN_FILES_PER_DIRECTORY)),
            replica,
            seed: rand::random(),
            machine: installer.or_else(|| former(replica)),
        });
    }
    drop(surveys);
    // The plan stays in a directory for good. Do not answer a new disaster with the last restore.
    if planning.confirm.is_none() && plan.has_run_on(&destinations).map_err(explain)? {
        return Err(not_empty(
            "a replica has run in --data since the restore that is shown above".to_owned(),
        ));
    }
    let marking = planning.marking(&plan, &sources)?;
    plan.claim(&sources, &destinations).map_err(explain)?;
    planning.close_salvaged(&plan)?;
    plan.publish(&sources, &progress).map_err(explain)?;
    let history = size.map_or_else(|| args.history(&plan, &sources), |it| Ok(it.history));
    cache.stop_growing();
    let installed = plan
        .install(
            &sources,
            &destinations,
            history.map_err(explain)?,
            &progress,
        )
        .map_err(|error| args.explain_copy(error))?;
    cache.close();
    progress.clear();
    if let Some(machine) = &machine {
        machine.record_installation(plan.founding)?;
    }
    planning
        .format
        .print_one(&installed_json(&plan, &directories, &installed), || {
            describe_installed(&plan, &directories, &installed, installer.is_some())
        })?;
    marking.inspect(|it| eprintln!("{it}"));
    // Unlock the new directories, so that their replicas can start meanwhile.
    drop((destinations, machine));
    planning.secure_history(&plan, &sources)?;
    match (args.history, installed.lack_history.first()) {
        (Some(HistoryFlag::All), Some(replica)) => Err(Error::new(format!(
            "replica {replica} is already restored without the old history, so none was copied for it"
        ))
        .help("if no replica has been started, restore into an empty directory, with --confirm")),
        _ => Ok(()),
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
        let plan = Plan::on_disk(&disk)
            .context(format!("cannot read {}", path.display()))?
            .pop();
        // Do not reject `recovery-` files here. The restore's own marker file has such a name, and
        // the restore itself checks whether the file is its own.
        let is_in_the_way =
            |name: &&String| *name != "lost+found" && !name.starts_with("recovery-");
        match (
            plan.filter(|it| !it.is_in_place()),
            names.iter().find(is_in_the_way),
        ) {
            (Some(plan), _) => begun = begun.or(Some(plan)),
            (None, Some(name)) => {
                return Err(not_empty(format!("{} holds {name:?}", path.display())));
            }
            (None, None) => {}
        }
    }
    Ok(begun)
}

/// Those of the directories that an earlier run of this plan has not finished.
fn unfinished(plan: &Plan, directories: &[PathBuf]) -> Vec<PathBuf> {
    let is_finished = |path| FileDisk::open_stopped(path).is_ok_and(|it| plan.is_finished_on(&it));
    let left = directories.iter().filter(|it| !is_finished(it));
    left.cloned().collect()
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

            name: self.cluster.clone(),
            replicas: self.replicas,
            is_rehearsal: self.rehearsal,
            forgets_refusals: self.forget_refusals,
            scrutiny: match self.thorough {
                true => Scrutiny::Download,
                false => Scrutiny::ListBeyond(CHECKED_BLOCKS),
            },
            compares_old_history: self.thorough,
            named_stores: self.planning.named_stores(),
            is_self_contained: matches!(self.history, Some(HistoryFlag::All)),
            ..self.planning.settings()
        }
    }

    /// How much history to copy.
    fn history(&self, plan: &Plan, sources: &Sources) -> Result<History, RestoreError> {
        let needs_copy = || {
            Ok::<_, RestoreError>(!self.prune_with_one_store && plan.lacks_second_copy(sources)?)
        };
        Ok(match (self.history, plan.is_rehearsal) {
            (Some(HistoryFlag::All), _) | (None, true) => History::All,
            (None, false) if needs_copy()? => History::All,
            (Some(HistoryFlag::Recent), _) | (None, false) => History::Recent,
        })
    }

    fn copy_size(
        &self,
        plan: &Plan,
        sources: &Sources,
        progress: &Progress,
    ) -> Result<CopySize, RestoreError> {
        let history = self.history(plan, sources)?;
        let bytes = plan.bytes_to_copy(sources, history, progress)?;
        Ok(CopySize { history, bytes })
    }

    /// Fails if a flag contradicts a plan that already exists.
    fn check_matches(&self, plan: &Plan, has_archive: bool) -> Result {
        let Settings {
            target,
            name,
            replicas,
            is_rehearsal,
            ..
        } = self.settings();
        let differences = [
            ("command, `mendlog recover`", plan.is_in_place()),
            (
                "--to-position or --to-time",
                target != Target::End && target != plan.target,
            ),
            (
                "--from-incarnation, --branch or target",
                !plan.keeps_named_log(&self.settings()),
            ),
            ("--cluster", name.is_some_and(|it| it != plan.cluster.name)),
            (
                "--replicas",
                replicas.is_some_and(|it| it != plan.cluster.replicas),
            ),
            ("--rehearsal", is_rehearsal != plan.is_rehearsal),
            (
                "--salvage",
                !plan.has_archive && self.planning.salvage.is_empty(),
            ),
            ("--archive", plan.has_archive != has_archive),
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

    /// Fails if a restore with no archive is given only some of the directories. Another run could not
    /// learn this one's incarnation, or whether its cluster has started.
    fn expect_every_directory(&self, plan: &Plan) -> Result {
        let is_whole = self.data.len() == usize::from(plan.cluster.replicas);
        if plan.has_archive || plan.is_rehearsal || is_whole {
            return Ok(());
        }
        Err(Error::new(
            "without an archive, one run must fill the directories of all the replicas, so nothing was changed",
        )
        .help("give --data a directory for each replica, and then move each to its machine"))
    }

    fn explain_copy(&self, error: RestoreError) -> Error {
        let is_missing = matches!(error, RestoreError::Missing(_));
        let error = self.explain(error);
        match is_missing {
            true => error.help("or make a new plan with --thorough, into empty directories, to see what can be kept"),
            false => error,
        }
    }

    fn explain(&self, error: RestoreError) -> Error {
        match error {
            RestoreError::NotEmpty(replica) => not_empty(format!(
                "the directory for replica {replica} holds something other than this restore"
            )),
            other => self.planning.explain(other),
        }
    }
}

/// What was restored, and what to do next, as text.
fn describe_installed(
    plan: &Plan,
    directories: &[(&Path, ReplicaId)],
    installed: &Installed,
    is_on_own_machine: bool,
) -> String {
    let mut lines = vec![String::new()];
    for (path, replica) in directories {
        lines.push(match installed.already.contains(replica) {
            true => format!(
                "{} was restored earlier as replica {replica}, and was left alone.",
                path.display()
            ),
            false if installed.late.contains(replica) => format!(
                "Restored {} as replica {replica}. The cluster could have started without it, so it counts as \
                 empty until it has caught up.",
                path.display()
            ),
            false => format!("Restored {} as replica {replica}.", path.display()),
        });
    }
    if let Some(epochs) = installed.unindexed_epochs {
        lines.push(format!(
            "warning: the history of the first {epochs} epochs was left to the archive, since the last of them has \
             lost an index. The balances are right; `mendlog archive verify` lists what is lost"
        ));
    }
    if let Some(first) = installed.lost_blocks.first() {
        lines.push(format!(
            "warning: {} blocks of history, from block {first} of the log, have no intact copy. The balances are \
             right, but the cluster will treat those entries as lost",
            installed.lost_blocks.len()
        ));
    }
    if directories.len() < plan.cluster.replicas.into() {
        let token = plan.report().token;
        lines.push(format!(
            "For the other replicas, run `mendlog restore` with --confirm {token}."
        ));
    }
    if plan.can_start_unseen() && !is_on_own_machine {
        lines.push(
            "Move each directory to its machine. If the replicas have founding files, and a machine is new or the ledger was \
             below level 6, none starts until you have run `mendlog recover` on each. That needs seals or --gone again."
                .into(),
        );
    }
    let geometry = GeometryName::flag_for(plan.cluster.geometry)
        .filter(|_| plan.cluster.geometry != Geometry::STANDARD);
    let geometry = geometry
        .map(|name| format!(" --geometry {name}"))
        .unwrap_or_default();
    let archive = if plan.has_archive && !plan.is_rehearsal {
        " and the same --archive"
    } else {
        ""
    };
    lines.push(format!(
        "Start the replicas with --cluster {}{geometry}{archive}. Check the ledger, and then run `mendlog open`.",
        plan.cluster.name
    ));
    lines.join("\n")
}

/// What was restored, as JSON.
fn installed_json(plan: &Plan, directories: &[(&Path, ReplicaId)], installed: &Installed) -> Value {
    let directory = |(path, replica): &(&Path, ReplicaId)| json!({"data": path.to_string_lossy(), "replica": replica.0, "already": installed.already.contains(replica)});
    json!({
        "incarnation": plan.founding.incarnation,
        "restored": directories.iter().map(directory).collect::<Vec<_>>(),
        "lost_blocks": installed.lost_blocks,
    })
}
