//! What `restore` and `recover` share: opening the sources, showing the plan, getting its token, and
//! making sure that the old cluster has stopped.

use std::io::IsTerminal;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use mendlog_archive::Identity;
use mendlog_base::{Hash, ReplicaId, ReplicaSet};
use mendlog_ledger::StoreName;
use mendlog_offline::restore::{
    Caution, LossKind, OldReplica, Plan, RestoreError, RollCall, Settings, Sources, Token,
};
use mendlog_replica::ROLL_CALL_WAIT;
use mendlog_server::{ArchiveUrl, DirectoryError, FileDisk};
use mendlog_store::Disk;

use super::old_cluster::OldCluster;
use super::report;
use super::room::CopySize;
use crate::archive::{ArchiveFlags, Progress, explain};
use crate::error::{Context, Error, Result};
use crate::output::Format;
use crate::own_machine::MachineFlag;

/// How many files of each directory are kept open. Twelve directories then fit in the usual limit
/// of 1,024 descriptors.
pub const OPEN_FILES_PER_DIRECTORY: usize = 24;

/// A replica may need two probes to answer, which make as many requests as this many roll calls. The
/// wait grows by that much, so that a slow store does not hide a running cluster.
const CALLS_TO_ANSWER: u32 = 6;

/// How many times the fence is written again. The pauses double, and total six seconds at most.
const FENCE_RETRIES: u32 = 6;

/// The flags of both commands.
#[derive(clap::Args)]
pub struct Planning {
    #[command(flatten)]
    pub archive: ArchiveFlags,
    /// The third anchor, as for `start`. It is needed if a store is gone
    #[arg(
        long,
        value_name = "URL",
        env = "MENDLOG_ANCHOR",
        hide_env_values = true
    )]
    anchor: Option<String>,
    /// Directories of stopped replicas of the old cluster, each one whole. A confirmed plan closes them, so
    /// that no replica starts on them again
    #[arg(long, value_name = "DIR", num_args = 1..)]
    pub salvage: Vec<PathBuf>,
    /// Stores and anchors, by URL, and old replicas that cannot be sealed, by number, that are gone for good. Whatever only they hold
    /// is given up, and such a replica must never run again. Write NUMBER@INCARNATION for a replica
    /// of another incarnation than the one whose log is kept
    #[arg(long, value_name = "NAME,..", value_delimiter = ',')]
    gone: Vec<String>,
    /// Where the sources hold different logs, keep the one that ends with this block. A run without
    /// it lists the choices
    #[arg(long, value_name = "HASH", value_parser = parse_hash)]
    branch: Option<Hash>,
    /// Keep this incarnation's log instead of the newest's, for example to undo a restore that went
    /// back too far
    #[arg(long, value_name = "N")]
    from_incarnation: Option<u64>,
    /// Bring back entries that a later incarnation gave up, although it may have been opened since.
    /// Each bank's payments then wait until it has cancelled those that failed in that incarnation
    #[arg(long)]
    bring_back: bool,
    /// Carry out the plan without a prompt, if this is its token. Once it has been begun, its new
    /// incarnation will do too
    #[arg(long, value_name = "TOKEN")]
    pub confirm: Option<String>,
    #[command(flatten)]
    pub format: Format,
    #[command(flatten)]
    pub machine: MachineFlag,
    #[command(flatten)]
    old_cluster: OldCluster,
}

/// What stands for the operator's consent to a plan, besides `--confirm`.
#[derive(Clone, Copy)]
pub struct Consent {
    /// Whether the plan was confirmed in an earlier run.
    pub is_implied: bool,
    /// Whether `--yes` was given.
    pub yes: bool,
    /// Whether this machine has directories to carry the plan out on.
    pub has_directories: bool,
    /// What a restore would copy, which is shown with the plan.
    pub size: Option<CopySize>,
}

fn parse_hash(text: &str) -> Result<Hash, &'static str> {
    let hash = text.parse::<Token>().map(|it| it.0);
    hash.map_err(|_| "it must be 32 hexadecimal digits")
}

impl Planning {
    /// The settings that these flags give.
    pub fn settings(&self) -> Settings {
        Settings {
            from: self.from_incarnation,
            branch: self.branch,
            brings_back: self.bring_back,
            ..Settings::default()
        }
    }

    /// The names of the stores of `--archive`.
    pub fn named_stores(&self) -> Vec<String> {
        let urls = self
            .archive
            .archive
            .iter()
            .filter_map(|it| it.parse::<ArchiveUrl>().ok());
        urls.map(|it| it.to_string()).collect()
    }

    /// Opens the salvaged disks, the stores of `--archive`, and any other store that one of those disks
    /// or of `directories` last ran with.
    pub fn sources(&self, directories: &[PathBuf]) -> Result<Sources> {
        let names = self.gone.iter().filter(|it| old_replica(it, 0).is_none());
        let name_of = |text: &String| {
            text.parse::<ArchiveUrl>()
                .map_or(text.clone(), |it| it.to_string())
        };
        let mut sources = Sources {
            disks: self
                .salvage
                .iter()
                .map(|it| open_salvage(it))
                .collect::<Result<_>>()?,
            gone: names.map(name_of).collect(),
            ..Sources::default()
        };
        let is_gone = |url| {
            sources
                .gone
                .iter()
                .any(|it| StoreName::of(it) == StoreName::of(&name_of(url)))
        };

        self.archive.urls()?;
        let notes = directories.iter().chain(&self.salvage);
        let noted: Vec<String> = notes
            .filter_map(|it| ArchiveFlags::remembered(it))
            .flat_map(|it| it.archive)
            .collect();
        let mut seen = Vec::new();
        for url in self
            .archive
            .archive
            .iter()
            .chain(noted.iter().filter(|it| !is_gone(it)))
        {
            if seen.contains(&name_of(url)) {
                continue;
            }
            seen.push(name_of(url));
            let opened = ArchiveFlags {
                archive: vec![url.clone()],
            }
            .open_with_retries();
            // A store of `--archive` that answers is read, even if it is said to be gone.
            let answers = || {
                opened
                    .iter()
                    .flatten()
                    .any(|it| Identity::read_any_copy(&**it).is_ok())
            };
            if !is_gone(url) || answers() {
                let help = format!(
                    "only if that store is gone for good, give --gone {}",
                    name_of(url)
                );
                sources.buckets.extend(opened.map_err(|it| it.help(help))?);
            }
        }
        if let Some(text) = self.anchor.as_ref().filter(|it| !it.is_empty()) {
            let third = ArchiveFlags {
                archive: vec![text.clone()],
            };
            third.urls()?;
            // The plan says so if it needs an anchor that cannot be opened.
            sources.anchor = third.open_with_retries().ok().and_then(|mut it| it.pop());
        }
        let named = self.named_stores();
        let read = sources.buckets.iter().map(|it| it.name().to_owned());
        sources.unnamed = read.filter(|it| !named.contains(it)).collect();
        Ok(sources)
    }

    /// The plan that `--confirm` names, if an earlier run has stored it in the archive, or has closed a
    /// salvaged disk with it.
    pub fn published(&self, sources: &Sources) -> Result<Option<Plan>> {
        let Some(token) = &self.confirm else {
            return Ok(None);
        };
        let mut plans = Vec::from_iter(Plan::published(sources, token).map_err(explain)?);
        for disk in &sources.disks {
            plans.extend(Plan::closing(&**disk).map_err(explain)?);
        }
        Ok(plans.into_iter().find(|it| it.is_named_by(token)))
    }

    /// Prints the plan, and runs `prepare` if the operator consents to it. Returns whether it did.
    ///
    /// If there will be no prompt, the plan is printed last, so that it shows its new incarnation.
    pub fn carry_on(
        &self,
        plan: &mut Plan,
        consent: Consent,
        prepare: impl FnOnce(&mut Plan) -> Result,
    ) -> Result<bool> {
        let is_given = match &self.confirm {
            Some(token) => plan.is_named_by(token),
            None => consent.is_implied || consent.yes && !needs_a_person(plan),
        };
        if is_given {
            let prepared = prepare(plan);
            self.show(plan, consent.size)?;
            return prepared.map(|()| true);
        }
        self.show(plan, consent.size)?;
        if !self.asks(plan, consent)? {
            return Ok(false);
        }
        prepare(plan)?;
        eprintln!("The new incarnation is {}.", plan.founding.incarnation);
        Ok(true)
    }

    /// Prints the plan. Fails if `--confirm` names another.
    pub fn show(&self, plan: &Plan, size: Option<CopySize>) -> Result {
        self.format.print_one(&report::to_json(plan, size), || {
            report::describe(plan, size)
        })?;
        match self.confirm.as_ref().filter(|it| !plan.is_named_by(it)) {
            Some(given) => Err(Error::new(format!("{given} is not the token of this plan, so nothing was changed"))
                .help("give the same flags, disks and surveys as when the plan was shown")
                .help("if it was shown on another machine, confirm it there first")
                .help("if a disk or a store has changed since, stop the old cluster, and read the new plan")),
            None => Ok(()),
        }
    }

    /// Asks at a prompt for consent to a plan that has been shown. If it returns false, it has
    /// printed what to do next.
    fn asks(&self, plan: &Plan, consent: Consent) -> Result<bool> {
        let has_directories = consent.has_directories;
        let token = plan.report().token;
        let again = format!("run this command again with --confirm {token}");
        if consent.yes {
            return Err(Error::new(
                "this plan may lose entries, so --yes is not enough, and nothing was changed",
            )
            .help(format!(
                "read what it gives up; to go on, leave out --yes and {again}"
            )));
        }
        if report::disks_needed(plan) > 0 {
            eprintln!("\nNothing was changed.");
            return Ok(false);
        }
        if self.format.json || !has_directories || !std::io::stdin().is_terminal() {
            let place = if has_directories {
                ""
            } else {
                "add each machine's --data or --config, and "
            };
            eprintln!("\nNothing was changed. To carry out the plan, {place}{again}");
            return Ok(false);
        }
        eprint!("\nTo carry out this plan, type its token. Anything else changes nothing: ");
        let mut answer = String::new();
        std::io::stdin()
            .read_line(&mut answer)
            .context("cannot read the answer")?;
        match plan.is_named_by(answer.trim()) {
            true => Ok(true),
            false => Err(Error::new("that is not the token, so nothing was changed")),
        }
    }

    /// Makes sure that the old cluster has stopped, and then puts a confirmed plan in force. `members`
    /// are the replicas whose disks are about to be written.
    pub fn prepare(&self, plan: &mut Plan, sources: &Sources, members: ReplicaSet) -> Result {
        self.expect_silent(plan, sources, members)?;
        let kept = plan.kept_incarnation();
        let successors = plan.successors(sources).map_err(|it| self.explain(it))?;
        let holder = |seat: OldReplica| {
            let successor = successors.iter().find(|it| it.0 == seat);
            successor.map_or(seat.1, |it| it.1)
        };
        let is_gone = |seat: OldReplica| self.is_gone((seat.0, holder(seat)), kept);
        let confirm = || plan.confirm(sources, is_gone, rand::random());
        until_not_outrun(confirm).map_err(|error| match error {
            RestoreError::NotStopped(..) => explain_running(error, kept, sources, holder),
            other => self.explain(other),
        })
    }

    /// Fails if a replica that the plan would replace shows itself, in a store or at an address.
    fn expect_silent(&self, plan: &Plan, sources: &Sources, members: ReplicaSet) -> Result {
        let explain = |error| self.explain(error);
        plan.expect_stores_declared(sources).map_err(explain)?;
        let began = Instant::now();
        let call = RollCall::begin(plan, sources, rand::random()).map_err(explain)?;
        if plan.has_archive {
            std::thread::sleep(ROLL_CALL_WAIT + began.elapsed() * CALLS_TO_ANSWER);
        }
        // The new cluster answers roll calls too.
        if call.is_answered().map_err(explain)? && !plan.is_stored(sources).map_err(explain)? {
            return Err(Error::new(
                "a replica of the old cluster is still running, so nothing was changed",
            )
            .help(
                "stop every old replica; if this is a drill, use `mendlog restore --rehearsal`",
            ));
        }
        let addresses = call.addresses().map_err(explain)?;
        (self.old_cluster).expect_silent(plan.founding, members, &addresses)
    }

    /// Closes the salvaged directories, as far as they can be written to.
    pub fn close_salvaged(&self, plan: &Plan) -> Result {
        for path in &self.salvage {
            let disk = FileDisk::reopen_stopped(path)?.keeping_open(OPEN_FILES_PER_DIRECTORY);
            if let Err(error) = plan.close(&(Arc::new(disk) as Arc<dyn Disk>)) {
                let path = path.display();
                eprintln!("warning: cannot close {path}: {error}; never start a replica on it");
            }
        }
        Ok(())
    }

    /// Puts in the archive any history that it should have, and that only the salvaged disks do.
    pub fn secure_history(&self, plan: &Plan, sources: &Sources) -> Result {
        if plan.leaves_history_behind(sources) {
            eprintln!(
                "\nChecking that the archive has the history that the salvaged disks hold. You may start the \
                 replicas now, but erase no old disk until this has finished."
            );
            let progress = Progress::default();
            let secured = plan.secure_history(sources, &progress);
            secured.map_err(|it| self.explain(it))?;
            progress.clear();
            eprintln!("The check has finished.");
        }
        Ok(())
    }

    /// For a plan that loses nothing but leaves the ledger closed, how to spare the banks from reconciling.
    pub fn marking(&self, plan: &Plan, sources: &Sources) -> Result<Option<String>> {
        let since = plan.marks_stand_since(sources);
        Ok(since.map_err(|it| self.explain(it))?.map(|since| {
            format!(
                "This plan loses nothing. Once the ledger is open, mark every bank that was not already waiting:\n  \
                 mendlog limits set --reconciled {} --marked-since {since}",
                plan.founding.incarnation
            )
        }))
    }

    fn is_gone(&self, replica: OldReplica, kept: u64) -> bool {
        (self.gone.iter()).any(|it| old_replica(it, kept) == Some(replica))
    }

    /// Adds advice to an error, and the path of any disk that it is about.
    pub fn explain(&self, error: RestoreError) -> Error {
        match error {
            RestoreError::Salvage(nth, cause) => Error::new(format!(
                "cannot salvage from {}: {cause}",
                self.salvage[nth].display()
            ))
            .help("check that disk, or leave it out"),
            other => explain(other),
        }
    }
}

/// Whether `--yes` is not enough for a plan. A rehearsal gives up nothing real, but a drill must not
/// pass over damage.
fn needs_a_person(plan: &Plan) -> bool {
    let report = plan.report();
    match plan.is_rehearsal {
        true => {
            let is_damage = |it| !matches!(it, &Caution::TooManyRefusals(_));
            report.cautions.iter().any(is_damage)
                || report.given_up().any(|it| it.kind != LossKind::Branch)
        }
        false => report.may_lose_entries(),
    }
}

/// Parses `NUMBER@INCARNATION`, or a bare number, which is of the incarnation whose log is `kept`.
fn old_replica(name: &str, kept: u64) -> Option<OldReplica> {
    let (number, incarnation) = match name.split_once('@') {
        Some((number, incarnation)) => (number, incarnation.parse().ok()?),
        None => (name, kept),
    };
    let number = number
        .parse()
        .ok()
        .filter(|&it| it < mendlog_base::Roster::MEMBER_LIMIT)?;
    Some((incarnation, ReplicaId(number)))
}

/// Repeats a write to the anchors while other machines' writes get in its way.
pub fn until_not_outrun<T>(
    mut write: impl FnMut() -> Result<T, RestoreError>,
) -> Result<T, RestoreError> {
    for attempt in 0..FENCE_RETRIES {
        match write() {
            Err(RestoreError::Outrun) => {
                std::thread::sleep(Duration::from_millis(rand::random_range(0..100 << attempt)));
            }
            result => return result,
        }
    }
    write()
}

/// Says how to show that replicas have stopped. It offers a ready `--gone` only if they cannot be sealed.
fn explain_running(
    error: RestoreError,
    kept: u64,
    sources: &Sources,
    holder: impl Fn(OldReplica) -> ReplicaId,
) -> Error {
    let RestoreError::NotStopped(incarnation, replicas) = error else {
        return explain(error);
    };
    let member = |seat| holder((incarnation, seat));
    let taken_over = replicas.iter().filter(|&it| member(it) != it);
    let failure = taken_over.fold(explain(error), |failure, seat| {
        let member = member(seat);
        failure.help(format!(
            "replica {seat} is now member {member}, and --gone takes that number"
        ))
    });
    if incarnation == kept && Plan::can_be_sealed(sources).unwrap_or(true) {
        return failure
            .help("run `mendlog seal` on each of their machines that you can reach, and make the plan again from those directories or new surveys of them")
            .help("only for a machine that is destroyed, or that you have switched off for good, give its member's number to --gone");
    }
    let name = |it: ReplicaId| match incarnation == kept {
        true => it.to_string(),
        false => format!("{it}@{incarnation}"),
    };
    failure.help(format!(
        "check on their machines that they have stopped and will not be started as they are, and then add --gone {}",
        Vec::from_iter(replicas.iter().map(member).map(name)).join(",")
    ))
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
