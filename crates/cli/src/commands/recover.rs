//! `mendlog recover`: offline recovery of a cluster that can no longer complete a view change, from
//! its stopped disks.
//!
//! `mendlog_offline::restore` makes all the decisions. This module opens the disks and their saved
//! surveys. The other steps are those of `restore`.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use mendlog_base::{Hash, ReplicaId, ReplicaSet, Roster};
use mendlog_offline::restore::{
    self, Applied, Assignment, Plan, RestoreError, Settings, Sources, Survey, SurveyError,
};
use mendlog_replica::{Cluster, OpenError};
use mendlog_server::{DirectoryError, FileDisk};

use serde_json::json;

use super::restore::planning::{Consent, OPEN_FILES_PER_DIRECTORY, Planning};
use crate::archive::Progress;
use crate::data::{self, Member};
use crate::error::{Context, Error, Exit, Result};
use crate::output::Format;
use crate::own_machine::OwnMachine;

/// Get a cluster that cannot form a view going again, from its stopped disks
///
/// It reads the disks and the archive, lists all that it would give up, and changes nothing until you
/// confirm that. It is a last resort: first try to bring back the missing replicas with their own
/// disks. docs/disaster-recovery.md has the steps.
///
/// Stop every replica, and `mendlog seal` each machine that you can reach. If the disks are on several machines, --save a survey on each, read the plan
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
    mendlog recover --config /etc/mendlog/replica.toml --survey *.survey --confirm TOKEN  # on each")]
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
    planning: Planning,
}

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
    if args.planning.confirm.is_some() && args.data.is_empty() {
        return Err(Error::new("--confirm needs this machine's --data").exit(Exit::Usage));
    }
    let mut surveys = args
        .survey
        .iter()
        .map(|path| load(path))
        .collect::<Result<Vec<_>>>()?;
    let directories = survey_directories(&args, &surveys)?;
    let owners = directories.iter();
    let owners = owners.map(|it| (it.path.as_path(), it.assignment.replica));
    let machine = args.planning.machine.open(&Vec::from_iter(owners))?;
    if let Some(path) = &args.save {
        return save(&directories[0], path, args.planning.format);
    }

    let saved: Vec<ReplicaId> = surveys.iter().map(Survey::replica).collect();
    let local = directories.iter().map(|it| it.survey.clone());
    surveys.extend(local.filter(|it| !saved.contains(&it.replica())));
    let planning = &args.planning;
    let sources = Sources {
        surveys,
        ..planning.sources(&args.data)?
    };
    let mut plan = match begun_plan(planning, &directories, &sources)? {
        Some(plan) => plan,
        None => {
            let settings = Settings {
                is_in_place: true,
                ..planning.settings()
            };
            Plan::new(&sources, &settings, &Progress::default())
                .map_err(|it| planning.explain(it))?
        }
    };
    let consent = Consent {
        size: None,
        is_implied: false,
        yes: false,
        has_directories: !directories.is_empty(),
    };
    let prepare = |plan: &mut Plan| prepare(planning, plan, &sources, &directories);
    if planning.carry_on(&mut plan, consent, prepare)? {
        apply(planning, &plan, sources, directories, machine)?;
    }
    Ok(())
}

/// The plan that `--confirm` names, if an earlier run has left it on a disk or in the archive.
fn begun_plan(
    planning: &Planning,
    directories: &[Directory],
    sources: &Sources,
) -> Result<Option<Plan>> {
    let Some(token) = &planning.confirm else {
        return Ok(None);
    };
    let mut plans = Vec::from_iter(planning.published(sources)?);
    for directory in directories {
        let on_disk = Plan::on_disk(&*directory.survey.disk());
        plans.extend(on_disk.map_err(|it| planning.explain(it))?);
    }
    Ok(plans
        .into_iter()
        .find(|it| it.is_in_place() && it.is_named_by(token)))
}

fn load(path: &Path) -> Result<Survey> {
    let failure = format!("cannot use {}", path.display());
    Survey::decode(&fs::read(path).context(&failure)?)
        .map_err(explain)
        .context(failure)
}

fn save(directory: &Directory, path: &Path, format: Format) -> Result {
    let write = || {
        let bytes = directory.survey.encode(rand::random())?;

        // Make the file private, because a survey may contain entries. Never overwrite one, because
        // it may be part of a half-applied plan.
        let mut file = File::options()
            .write(true)
            .create_new(true)
            .mode(0o600)
            .open(path)?;
        file.write_all(&bytes)?;
        file.sync_all()?;
        crate::output::flush_name(path)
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
            other => {
                // That survey holds the lock on the directory.
                drop(other);
                take_survey(path, Some(&assignment)).map_err(|failure| failure.into_error(path))?
            }
        };
        if directories
            .iter()
            .any(|other| other.survey.replica() == survey.replica())
        {
            return Err(args
                .planning
                .explain(RestoreError::Duplicate(survey.replica())));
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
    // The plan's other disks may show that a later member has a seat.
    let mut cluster = match replicas >= Roster::MIN_SEATS.into() && replica < Roster::MEMBER_LIMIT {
        true => member.cluster_of(replicas, "--replicas")?,
        false => member.cluster(replicas, "--replicas")?,
    };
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
            Self::Unassigned => explain_at(path, SurveyError::Unassigned),
            Self::Other(error) => error,
        }
    }
}

fn take_survey(path: &Path, assignment: Option<&Assignment>) -> Result<Survey, SurveyFailure> {
    let disk = FileDisk::open_stopped(path).and_then(|disk| disk.refuse_foreign().map(|()| disk));
    let disk = disk.map_err(|error| SurveyFailure::Other(unusable(path, error)))?;
    Survey::take(
        Arc::new(disk.keeping_open(OPEN_FILES_PER_DIRECTORY)),
        assignment,
    )
    .map_err(|error| match error {
        SurveyError::Unassigned => SurveyFailure::Unassigned,
        other => SurveyFailure::Other(explain_at(path, other)),
    })
}

/// Checks every directory before any is written, and makes the plan final.
fn prepare(
    planning: &Planning,
    plan: &mut Plan,
    sources: &Sources,
    directories: &[Directory],
) -> Result {
    let explain = |error| planning.explain(error);
    let member = |it: &Directory| restore::Member {
        disk: it.survey.disk(),
        assignment: it.assignment.clone(),
        machine: None,
    };
    plan.expect_unchanged(&Vec::from_iter(directories.iter().map(member)))
        .map_err(explain)?;
    let local = directories
        .iter()
        .filter_map(|it| plan.seat_of(it.assignment.replica));
    let local: ReplicaSet = local.collect();
    // Once the plan is stored, the other machines can apply it without the salvaged disks.
    let has_holder = plan.holders().iter().any(|it| local.contains(it));
    let is_first = plan.has_archive && !plan.is_stored(sources).map_err(explain)?;
    if is_first && plan.has_salvaged_disks() && !has_holder {
        let problem = "none of these directories can take the history that only the salvaged disks \
            may have, so nothing was changed";
        return Err(Error::new(problem).help(format!(
            "confirm the plan first with the same --salvage and the directory of one of replicas {:?}",
            plan.holders()
        )));
    }
    planning.prepare(plan, sources, local)
}

/// Applies a plan that has been prepared.
fn apply(
    planning: &Planning,
    plan: &Plan,
    mut sources: Sources,
    directories: Vec<Directory>,
    machine: Option<OwnMachine>,
) -> Result {
    let explain = |error| planning.explain(error);
    let installer = machine.as_ref().map(|it| it.installer(plan.founding));
    let installer = installer.transpose()?;
    let marking = planning.marking(plan, &sources)?;
    let salvaged = Sources {
        surveys: Vec::new(),
        ..sources.without_unused_stores().map_err(explain)?
    };

    // A disk that will need no anchor must be bound to some machine, so it keeps the one that it had.
    let former = |directory: &Directory| {
        let member = directory.assignment.replica;
        let mut surveys = [directory].into_iter().chain(&directories);
        let id = surveys.find_map(|it| it.survey.machine_of(member))?;
        plan.can_start_unseen().then_some(restore::Installer {
            id,
            has_had_a_disk: false,
        })
    };
    let installers = Vec::from_iter(
        directories
            .iter()
            .map(|it| installer.or_else(|| former(it))),
    );

    // A survey holds its directory's lock, so it must go before that is opened for writing.
    sources.surveys.retain(Survey::is_saved);
    let mut paths = Vec::new();
    let mut members = Vec::new();
    for (directory, installer) in directories.into_iter().zip(installers) {
        let Directory {
            path,
            assignment,
            survey,
        } = directory;
        drop(survey);
        let disk = FileDisk::open(&path).map_err(|error| unusable(&path, error))?;
        let disk = Arc::new(disk.keeping_open(OPEN_FILES_PER_DIRECTORY));
        sources.disks.push(disk.clone());
        members.push(restore::Member {
            disk,
            assignment,
            machine: installer,
        });
        paths.push(path);
    }
    plan.claim_members(&members).map_err(explain)?;
    planning.close_salvaged(plan)?;
    plan.publish(&sources, &Progress::default())
        .map_err(explain)?;
    for (path, member) in paths.iter().zip(&members) {
        let applied = plan.apply(&sources, member).map_err(explain);
        let replica = member.assignment.replica;
        let place = format!("replica {replica}, in {}", path.display());
        let (state, line) = match applied.context(format!("cannot use {}", path.display()))? {
            Applied::Now => ("now", format!("Applied the plan to {place}.")),
            Applied::Late => (
                "late",
                format!(
                    "Applied the plan to {place}. The cluster has run without it, so it counts as empty until it has caught up."
                ),
            ),
            Applied::Already => (
                "already",
                format!("The disk of {place}, already has this plan."),
            ),
        };
        let json = json!({"replica": replica.0, "data": path.to_string_lossy(), "applied": state});
        planning.format.print_one(&json, || line)?;
    }
    if let Some(machine) = &machine {
        machine.record_installation(plan.founding)?;
    }
    eprintln!("\nWhen the plan has been applied to all of its disks, start their replicas.");
    if plan.report().leaves_closed {
        eprintln!("The ledger is closed to payments. Check it, and then run `mendlog open`.");
    }
    marking.inspect(|it| eprintln!("{it}"));
    // Unlock the directories, so that their replicas can start meanwhile.
    drop((sources, members, machine));
    planning.secure_history(plan, &salvaged)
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

fn explain_at(path: &Path, error: SurveyError) -> Error {
    match error {
        SurveyError::Open(
            error @ (OpenError::Version(_) | OpenError::Level { .. } | OpenError::Superseded(_)),
        ) => data::unreadable(path, error),
        other => explain(other).during(format!("cannot use {}", path.display())),
    }
}

fn explain(error: SurveyError) -> Error {
    let failure = Error::new(&error);
    match error {
        SurveyError::Open(OpenError::Mismatch { .. }) => failure.help("check --replica, --cluster and --replicas"),
        SurveyError::Open(_) => failure.help("check the disk and its permissions; if it has failed, copy what can be read to a new directory, and give that"),
        SurveyError::Unassigned => failure
            .help("check that its disk is mounted")
            .help("give each directory's number with --replica, and --cluster and --replicas if no disk has a superblock")
            .exit(Exit::Usage),
        SurveyError::Malformed => failure.help("copy it again, or make another with --save"),
        SurveyError::Rehearsal => failure,
    }
}
