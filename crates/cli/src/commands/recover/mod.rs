//! `mendlog recover`: offline recovery of a cluster that can no longer complete a view change, from
//! its stopped disks.
//!
//! `mendlog_offline::recovery` makes all the decisions. This module opens the disks and their
//! surveys (saved summaries of disks on other machines), asks for confirmation, and explains
//! errors. `report` formats the plan.

mod report;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{IsTerminal, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use mendlog_base::{Hash, ReplicaId};
use mendlog_offline::recovery::{Assignment, Pending, Plan, RecoveryError, Survey, Verdict};
use mendlog_replica::{Cluster, OpenError};
use mendlog_server::{DirectoryError, FileDisk};
use mendlog_store::Disk;
use serde_json::json;

use crate::archive::ArchiveFlags;
use crate::data::{self, Member};
use crate::error::{Context, Error, Exit, Result};
use crate::output::Format;

/// Get a cluster that cannot form a view going again, from its stopped disks
///
/// It says which log it would keep, whether every acknowledged entry is provably in it, and what
/// could be lost. It changes nothing until you confirm that plan, at a prompt or with --confirm. It
/// is a last resort: first try to bring back the missing replicas with their own disks.
///
/// Stop every replica. If the disks are on several machines, --save a survey on each, read the plan
/// for all the surveys, and then apply it on each machine. Give every disk that still exists, since
/// one that is left out cannot rejoin, and an empty directory for each that does not. It takes a
/// majority of the replicas to apply a plan.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  With all the disks on one machine:
    mendlog recover --data /mnt/0 /mnt/1 /mnt/2 /mnt/3 --replica 0,1,2,3

  With a machine for each replica:
    mendlog recover --config /etc/mendlog/replica.toml --replicas 6 --save 3.survey      # on each
    mendlog recover --survey *.survey                                                    # anywhere
    mendlog recover --config /etc/mendlog/replica.toml --survey *.survey --confirm TOKEN # on each")]
pub struct Args {
    /// The data directories on this machine. A confirmed plan is applied to these
    #[arg(long, value_name = "DIR", env = "MENDLOG_DATA", num_args = 1.., required_unless_present = "survey")]
    data: Vec<PathBuf>,
    /// Surveys of disks, made with --save. A directory that also has a survey here must still match
    /// it
    #[arg(long, value_name = "FILE", num_args = 1..)]
    survey: Vec<PathBuf>,
    /// Only survey the one directory of --data, into this new file
    #[arg(long, value_name = "FILE", conflicts_with_all = ["survey", "confirm"])]
    save: Option<PathBuf>,
    /// Apply the plan without a prompt, if this is its token
    #[arg(long, value_name = "TOKEN", requires = "data")]
    confirm: Option<String>,
    /// Each directory's replica number, in order. Needed if any directory has no superblock
    #[arg(
        long,
        value_name = "I,..",
        env = "MENDLOG_REPLICA",
        value_delimiter = ','
    )]
    replica: Vec<u8>,
    /// The cluster's name. Needed if no disk or survey says it
    #[arg(long, value_name = "NAME", env = "MENDLOG_CLUSTER", value_parser = data::cluster_name)]
    cluster: Option<String>,
    /// How many replicas the cluster has. Needed if no disk or survey says it
    #[arg(long, value_name = "N", env = "MENDLOG_REPLICAS")]
    replicas: Option<usize>,
    #[command(flatten)]
    archive: ArchiveFlags,
    /// Do not check the plan against the archive, and give up any entries that only it holds
    #[arg(long)]
    no_archive: bool,
    /// Go on although these replicas' logs cannot be compared with the kept log. They are then not
    /// witnesses
    #[arg(long, value_name = "I,..", value_delimiter = ',', value_parser = clap::value_parser!(u8).range(..i64::from(ReplicaId::LIMIT)))]
    unchecked: Vec<u8>,
    #[command(flatten)]
    format: Format,
}

const NO_ARCHIVE: &str =
    "give --archive each store that still works; if all are gone for good, give --no-archive";

const SKIPPED_STORE: &str = "A STORE COULD NOT BE READ. If one of these disks is old, the archive may hold entries that \
                             they lack.";

const ONLY_NOTED_STORES: &str = "ONLY THE STORES THAT THESE DISKS HAVE NOTED WERE READ. If the ledger has \
                                 another, give --archive: it may hold entries that these disks lack.";

const OMITTED_STORE: &str = "A STORE WAS NOT READ. These disks ran with one that --archive does not name, and \
                             it may hold entries that they lack.";

const LONG_COMPARISON: &str = "Comparing these disks with the archive's whole log. That prints nothing, and can take \
                               days for years of history. It changes nothing, so it is safe to interrupt.\n\
                               --no-archive skips every check against the archive: if these disks are old or a \
                               copy's, acknowledged payments are then given up without a warning.\n";

/// A data directory on this machine.
struct Directory {
    path: PathBuf,
    assignment: Assignment,
    survey: Survey,
}

/// Runs `mendlog recover`.
pub fn run(args: Args) -> Result {
    if args.save.is_some() && args.data.len() != 1 {
        return Err(Error::new("--save takes one directory at a time").exit(Exit::Usage));
    }
    let mut surveys = args
        .survey
        .iter()
        .map(|path| load(path))
        .collect::<Result<Vec<_>>>()?;
    let directories = survey_directories(&args, &surveys)?;
    if let Some(path) = &args.save {
        return save(&directories[0], path, args.format);
    }

    let mut sources: Vec<_> = surveys
        .iter()
        .map(Survey::replica)
        .zip(args.survey.iter().cloned())
        .collect();
    let saved: Vec<ReplicaId> = surveys.iter().map(Survey::replica).collect();
    for directory in directories
        .iter()
        .filter(|it| !saved.contains(&it.survey.replica()))
    {
        sources.push((directory.survey.replica(), directory.path.clone()));
        surveys.push(directory.survey.clone());
    }
    let unchecked = args.unchecked.iter().copied().map(ReplicaId).collect();
    let plan = Plan::with_unchecked(&surveys, unchecked).map_err(explain)?;
    let (pending, caveats) = verify(&args, &plan, &directories)?;
    let sources: BTreeMap<_, _> = sources.into_iter().collect();
    args.format
        .print_one(&report::to_json(&plan, &pending, &sources), || {
            report::describe(&plan, &pending, &sources)
        })?;
    caveats.iter().for_each(|caveat| eprintln!("\n{caveat}"));

    if !is_confirmed(&args, &plan, &directories)? {
        return Ok(());
    }
    apply(&plan, &directories, args.format)
}

/// Checks the plan against the archive and the local disks. Returns what could not be checked here,
/// and the warnings for the operator.
fn verify(args: &Args, plan: &Plan, directories: &[Directory]) -> Result<(Pending, Vec<String>)> {
    let mut disks = Vec::new();
    for Directory { path, survey, .. } in directories {
        let disk = FileDisk::open_stopped(path).map_err(|error| unusable(path, error))?;
        disks.push((survey.replica(), Arc::new(disk) as Arc<dyn Disk>));
    }
    let is_given = !args.archive.urls()?.is_empty();
    let is_proven = plan.report().verdict != Verdict::NotProven;
    let urls = match (args.no_archive, is_given) {
        (true, _) => Vec::new(),
        (false, true) => args.archive.archive.clone(),
        (false, false) => noted_stores(directories),
    };

    // A proof holds only if the disks are not old, which the archive can disprove. But a proof is
    // enough to go on without a store that the operator did not name.
    let may_skip = is_proven && !is_given;
    let mut caveats = Vec::new();
    let mut buckets = Vec::new();
    for url in urls {
        let store = ArchiveFlags { archive: vec![url] };
        let opened = store.open_with_retries();
        let opened = opened.map_err(|error| error.help(NO_ARCHIVE));
        let is_usable = |buckets: &Vec<_>| {
            !matches!(
                plan.verify(&[], buckets),
                Err(RecoveryError::OtherArchive(_) | RecoveryError::ArchiveUnavailable(_))
            )
        };
        if may_skip && !opened.as_ref().is_ok_and(is_usable) {
            caveats.push(SKIPPED_STORE.into());
        } else {
            buckets.extend(opened?);
        }
    }
    caveats.dedup();
    if !disks.is_empty() && !buckets.is_empty() {
        eprintln!("{LONG_COMPARISON}");
    }
    let pending = plan.verify(&disks, &buckets).map_err(explain)?;
    let unplaced = pending.disks;
    let can_be_applied = plan.report().disks_needed == 0;
    if !is_given && !args.no_archive && !is_proven && can_be_applied {
        expect_no_holder(directories)?;
    }
    if !unplaced.is_empty() {
        caveats.push(format!(
            "NOT COMPARED YET: the kept log is taken to continue those of replicas {unplaced:?}. That is checked on \
             the machines that hold the kept log, so apply the plan on one of those first."
        ));
    }
    // Even a plan with a proof can give up what a store holds, if its disks are old.
    if buckets.is_empty() {
        caveats.push(
            "NO ARCHIVE WAS READ. If the ledger has one, give --archive: it may hold entries that these disks lack."
                .into(),
        );
    } else if !is_given {
        caveats.push(ONLY_NOTED_STORES.into());
    } else if omits_noted_store(&args.archive, directories)? {
        caveats.push(OMITTED_STORE.into());
    }
    Ok((pending, caveats))
}

/// Every store that any of the directories names. One that lags may not know of the newest.
fn noted_stores(directories: &[Directory]) -> Vec<String> {
    let notes = directories
        .iter()
        .filter_map(|it| ArchiveFlags::remembered(&it.path));
    let urls: BTreeSet<String> = notes.flat_map(|it| it.archive).collect();
    urls.into_iter().collect()
}

/// Whether some directory names a store that is not among those `given`.
fn omits_noted_store(given: &ArchiveFlags, directories: &[Directory]) -> Result<bool> {
    let given: Vec<_> = given.urls()?.iter().map(ToString::to_string).collect();
    let notes = directories
        .iter()
        .filter_map(|it| ArchiveFlags::remembered(&it.path)?.urls().ok());
    Ok(notes.flatten().any(|url| !given.contains(&url.to_string())))
}

/// Fails if a directory holds some of the ledger. Its note of the stores is not enough for a plan
/// with no proof, since a store may have been added after its replica last ran.
fn expect_no_holder(directories: &[Directory]) -> Result {
    match directories.iter().find(|it| it.survey.has_entries()) {
        Some(Directory { path, .. }) => Err(Error::new(format!(
            "the plan has no proof, and {} cannot say which stores the ledger has now",
            path.display()
        ))
        .help("give --archive each store that still works; if there is none, give --no-archive")
        .exit(Exit::Usage)),
        None => Ok(()),
    }
}

fn load(path: &Path) -> Result<Survey> {
    let failure = format!("cannot use {}", path.display());
    Survey::decode(&fs::read(path).context(&failure)?)
        .map_err(explain)
        .context(failure)
}

fn save(directory: &Directory, path: &Path, format: Format) -> Result {
    let write = || {
        // Make the file private, because a survey may contain entries. Never overwrite one, because
        // it may be part of a half-applied plan.
        let mut file = File::options()
            .write(true)
            .create_new(true)
            .mode(0o600)
            .open(path)?;
        file.write_all(&directory.survey.encode())?;
        file.sync_all()
    };
    write()
        .context(format!("cannot write {}", path.display()))
        .map_err(|error| match path.exists() {
            true => error.help("to survey a disk again, first move its old survey out of the way, on every machine"),
            false => error,
        })?;
    let replica = directory.survey.replica();
    let cluster = &directory.survey.cluster().name;
    format.print_one(
        &json!({"cluster": cluster, "replica": replica.0, "survey": path.to_string_lossy()}),
        || {
            format!(
                "Saved a survey of replica {replica} of {cluster:?} in {}. Leave the replica stopped.",
                path.display()
            )
        },
    )
}

/// Surveys each directory of `--data`. Directories with a superblock are read first, because they
/// identify the cluster for those without one.
fn survey_directories(args: &Args, saved: &[Survey]) -> Result<Vec<Directory>> {
    if !args.replica.is_empty() && !args.data.is_empty() && args.replica.len() != args.data.len() {
        let error = format!(
            "--replica has {} numbers, for {} directories",
            args.replica.len(),
            args.data.len()
        );
        return Err(Error::new(error)
            .help("give a number for each directory, in order")
            .exit(Exit::Usage));
    }
    let mut seen = BTreeMap::new();
    let mut found = Vec::new();
    for path in &args.data {
        let metadata = fs::metadata(path).map_err(|error| unusable(path, error.into()))?;
        if let Some(first) = seen.insert((metadata.dev(), metadata.ino()), path) {
            let error = format!(
                "{} and {} are the same directory",
                first.display(),
                path.display()
            );
            return Err(Error::new(error).exit(Exit::Usage));
        }
        let survey = match take_survey(path, None) {
            Ok(survey) => Some(survey),
            Err(SurveyFailure::Unassigned) => None,
            Err(SurveyFailure::Other(error)) => return Err(error),
        };
        // Label the directory by its inode and modification time, so that wiping or replacing it
        // changes the plan's token.
        let stamp = [
            metadata.ino(),
            metadata.mtime() as u64,
            metadata.mtime_nsec() as u64,
        ];
        found.push((
            path,
            Hash::of(stamp.map(u64::to_le_bytes).as_flattened()).short(),
            survey,
        ));
    }

    let known = saved
        .iter()
        .chain(found.iter().filter_map(|it| it.2.as_ref()))
        .next()
        .map(|it| it.cluster().clone());
    let mut directories: Vec<Directory> = Vec::new();
    for (nth, (path, label, survey)) in found.into_iter().enumerate() {
        let recorded = survey
            .as_ref()
            .map(|survey| (survey.cluster(), survey.replica()));
        let cluster = recorded.map(|it| it.0).or(known.as_ref());
        let replica = args.replica.get(nth).copied().or(recorded.map(|it| it.1.0));
        let assignment = assign(args, path, cluster, replica, label)?;
        let survey = match survey {
            Some(survey)
                if (survey.cluster(), survey.replica())
                    == (&assignment.cluster, assignment.replica) =>
            {
                survey
            }
            _ => {
                take_survey(path, Some(&assignment)).map_err(|failure| failure.into_error(path))?
            }
        };
        if directories
            .iter()
            .any(|other| other.survey.replica() == survey.replica())
        {
            return Err(explain(RecoveryError::Duplicate(survey.replica())));
        }
        directories.push(Directory {
            path: path.clone(),
            assignment,
            survey,
        });
    }
    Ok(directories)
}

/// Decides which replica of which cluster a directory is, from the flags if given and otherwise
/// from the disks.
fn assign(
    args: &Args,
    path: &Path,
    known: Option<&Cluster>,
    replica: Option<u8>,
    label: u64,
) -> Result<Assignment> {
    let name = args
        .cluster
        .clone()
        .or(known.map(|cluster| cluster.name.clone()));
    let replicas = args
        .replicas
        .or(known.map(|cluster| cluster.replicas.into()));
    let (Some(name), Some(replicas), Some(replica)) = (name, replicas, replica) else {
        return Err(SurveyFailure::Unassigned.into_error(path));
    };
    let member = Member {
        data: path.into(),
        cluster: name,
        replica,
        geometry: data::GeometryName::from_environment(),
    };
    let mut cluster = member.cluster(replicas, "--replicas")?;
    cluster.geometry = known.map_or(cluster.geometry, |known| known.geometry);
    Ok(Assignment {
        cluster,
        replica: member.id(),
        label,
    })
}

enum SurveyFailure {
    Unassigned,
    Other(Error),
}

impl SurveyFailure {
    fn into_error(self, path: &Path) -> Error {
        match self {
            Self::Unassigned => explain_at(path, RecoveryError::Unassigned),
            Self::Other(error) => error,
        }
    }
}

fn take_survey(path: &Path, assignment: Option<&Assignment>) -> Result<Survey, SurveyFailure> {
    let disk = FileDisk::open_stopped(path).and_then(|disk| disk.refuse_foreign().map(|()| disk));
    let disk = disk.map_err(|error| SurveyFailure::Other(unusable(path, error)))?;
    Survey::take(Arc::new(disk), assignment).map_err(|error| match error {
        RecoveryError::Unassigned => SurveyFailure::Unassigned,
        other => SurveyFailure::Other(explain_at(path, other)),
    })
}

/// Gets confirmation of the plan, from `--confirm` or at a prompt. If this function returns false,
/// it has told the operator that nothing was changed, and how to apply the plan if it can be
/// applied.
fn is_confirmed(args: &Args, plan: &Plan, directories: &[Directory]) -> Result<bool> {
    let token = plan.token().to_string();
    if let Some(given) = &args.confirm {
        if *given != token {
            return Err(Error::new(format!("{given} is not the token of this plan, so nothing was changed"))
                .help("give the same disks and surveys as when the plan was made")
                .help(
                    "if a disk has changed since, read the new plan, and confirm that with its own token",
                ));
        }
        return Ok(true);
    }
    if plan.report().disks_needed > 0 {
        eprintln!("\nNothing was changed.");
        return Ok(false);
    }
    if directories.is_empty() {
        eprintln!(
            "\nNothing was changed. To apply the plan, run this on each machine, with the same surveys:"
        );
        eprintln!("  mendlog recover --data DIR --replica I --survey FILE... --confirm {token}");
        return Ok(false);
    }
    if args.format.json || !std::io::stdin().is_terminal() {
        eprintln!(
            "\nNothing was changed. To apply the plan, run this command again with --confirm {token}"
        );
        return Ok(false);
    }
    eprint!("\nTo apply this plan, type its token. Anything else changes nothing: ");
    let mut answer = String::new();
    std::io::stdin()
        .read_line(&mut answer)
        .context("cannot read the answer")?;
    if answer.trim() == token {
        Ok(true)
    } else {
        Err(Error::new("that is not the token, so nothing was changed"))
    }
}

/// Applies the plan. Every directory is locked and checked before any is written.
fn apply(plan: &Plan, directories: &[Directory], format: Format) -> Result {
    let mut disks = Vec::new();
    for Directory { path, survey, .. } in directories {
        plan.check(survey)
            .map_err(|error| explain_at(path, error))?;
        disks.push(Arc::new(
            FileDisk::open(path).map_err(|error| unusable(path, error))?,
        ));
    }
    for (
        Directory {
            path, assignment, ..
        },
        disk,
    ) in directories.iter().zip(disks)
    {
        let applied = plan.apply(disk, assignment).map_err(|error| {
            explain_at(path, error)
                .help("once the cause is gone, it is safe to run the command again")
        })?;
        format.print_one(
            &report::applied_json(assignment.replica, path, applied),
            || report::describe_applied(assignment.replica, path, applied),
        )?;
    }
    eprintln!("\nWhen the plan has been applied to all of its disks, start their replicas.");
    Ok(())
}

fn unusable(path: &Path, error: DirectoryError) -> Error {
    let failure = Error::new(format!("cannot use {}: {error}", path.display()));
    match error {
        DirectoryError::InUse => failure.help("stop every replica of the cluster before recovering it"),
        DirectoryError::Foreign(_) => {
            failure.help("give --data one replica's own directory, or an empty one")
        }
        DirectoryError::Io(error) if error.kind() == std::io::ErrorKind::NotFound => failure
            .help("check that its disk is mounted; only if the disk is gone, make an empty directory for it"),
        other => data::unusable(path, other),
    }
}

fn explain_at(path: &Path, error: RecoveryError) -> Error {
    match error {
        RecoveryError::Open(
            error @ (OpenError::Version(_) | OpenError::Level { .. } | OpenError::Superseded(_)),
        ) => data::unreadable(path, error),
        other => explain(other).during(format!("cannot use {}", path.display())),
    }
}

fn explain(error: RecoveryError) -> Error {
    advise(Error::new(&error), error)
}

fn advise(failure: Error, error: RecoveryError) -> Error {
    match error {
        RecoveryError::Several(refusals) => refusals.into_iter().fold(failure.help("--no-archive overrides all of these at once"), advise),
        RecoveryError::Uncompared(_) => failure
            .help("run this on the other machines that hold the log, where a disk may have that hash")
            .help("only if one does, or the disks are surely not from a copy of the cluster, leave that store out; if it is the only one, give --no-archive"),
        RecoveryError::Open(OpenError::Mismatch { .. }) => failure.help("check --replica, --cluster and --replicas"),
        RecoveryError::Open(OpenError::Superseded(by)) => failure.help(mendlog_replica::StopReason::Superseded(by).advice()),
        RecoveryError::Open(_) => failure.help(
            "check the disk and its permissions; if it has failed, copy what can be read to a new directory, and \
             give that",
        ),
        RecoveryError::Unassigned => failure
            .help("check that its disk is mounted")
            .help("give each directory's number with --replica, and --cluster and --replicas if no disk has a superblock")
            .exit(Exit::Usage),
        RecoveryError::MalformedSurvey => failure.help("copy it again, or make another with --save"),
        RecoveryError::Duplicate(_) => {
            failure.help("give one disk for each replica; of two copies, give the newer").exit(Exit::Usage)
        }
        RecoveryError::OtherCluster(_) => failure.help("give the disks of one cluster only"),
        RecoveryError::OtherFounding(..) | RecoveryError::Conflict(..) => failure
            .help("run `mendlog recover` on each alone to see what it holds")
            .help("move the wrong one aside, keep it, and give an empty directory in its place"),
        RecoveryError::OtherEnvironment(_) => failure
            .help("if they are from a copy of the cluster, move them aside, and give empty directories")
            .help("if they are its own, delete `environment-0` and `environment-1` in them, and plan again"),
        RecoveryError::Unchecked(_, behind) => {
            let numbers: Vec<_> = behind.iter().map(|replica| replica.to_string()).collect();
            failure
                .help("give --archive, if the ledger has one")
                .help("a disk may be from a copy of the cluster: run `mendlog recover` on each alone to see what it holds")
                .help(format!("only if they are all this cluster's own, give --unchecked {} on every machine", numbers.join(",")))
        }
        RecoveryError::ArchiveAhead(_) => failure
            .help("keep them with `mendlog restore --archive URL --salvage DIR...`, which reads the disks too")
            .help("if this plan has been applied to some disks, do not start their replicas"),
        RecoveryError::OtherBranch(_) => failure
            .help("if these disks are old or from a copy, keep them, and run `mendlog restore --archive URL` on empty ones")
            .help("only if it was a copy of the cluster that wrote to that store, leave it out; if it is the only one, give --no-archive"),
        RecoveryError::PrunedPast(_) => failure
            .help("give --archive the store that these disks wrote to, as well")
            .help("only if they are not from a copy of the cluster, leave that store out; if it is the only one, give --no-archive"),
        RecoveryError::WentOn(..) => failure
            .help("these disks missed a recovery: give the disks that took part, or run `mendlog restore --archive URL`")
            .help("only if that incarnation's entries are to be given up, give --no-archive"),
        RecoveryError::AlreadyRun(_) => failure
            .help("these disks are from before that cluster ran: give its own disks, or run `mendlog restore --archive URL`")
            .help("only if that cluster still has its disks, and these have merely missed the plan, give --no-archive"),
        RecoveryError::OtherArchive(_) => failure.help("check the URL, and that the store is mounted").help(NO_ARCHIVE),
        RecoveryError::ArchiveUnavailable(_) => failure.help(NO_ARCHIVE).exit(Exit::NoAnswer),
        RecoveryError::LeftOut { .. } => {
            failure.help("move that directory aside, keep it, and give an empty one in its place")
        }
        RecoveryError::NoLedger => failure.help("check that the disks are mounted, and give the other replicas' too"),
        RecoveryError::TooFewDisks(_) => {
            failure.help("add the other replicas' disks, and an empty directory for each disk that is gone")
        }
        RecoveryError::NotInPlan(_) => failure.help("give its survey too"),
        RecoveryError::Changed(_) => failure
            .help("keep every replica stopped, and save a new survey of this disk")
            .help("then read the new plan, and apply it to all the disks, even those that already have this one"),
    }
}
