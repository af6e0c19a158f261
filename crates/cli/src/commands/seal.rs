//! `mendlog seal`: stops one machine from ever running its incarnation again.

use std::path::PathBuf;
use std::sync::Arc;

use mendlog_base::ReplicaId;
use mendlog_offline::restore::{SealError, incarnation_to_seal, mark_sealed};
use mendlog_server::FileDisk;
use serde_json::json;

use crate::data;
use crate::error::{Context, Error, Exit, Result};
use crate::output::Format;
use crate::own_machine::MachineFlag;

/// Retire a stopped replica from its cluster for good, before a recovery or a restore
///
/// This machine will never again run the cluster that it belongs to now, on any data directory. That
/// cannot be undone. It can run the cluster that `recover` or `restore` makes next.
///
/// The data directory gets a mark, which its copies and surveys carry too. A plan that reads the marks
/// of a majority needs no --gone. docs/disaster-recovery.md has the steps.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  mendlog seal --config /etc/mendlog/replica.toml                      # shows what it would seal
  mendlog seal --config /etc/mendlog/replica.toml --confirm FOUNDING")]
pub struct Args {
    /// The replica's data directory
    #[arg(long, value_name = "DIR", env = "MENDLOG_DATA")]
    data: PathBuf,
    /// The replica's number
    #[arg(long, value_name = "I", env = "MENDLOG_REPLICA")]
    replica: u8,
    /// Seal it, if this is the founding that a run without this flag has shown
    #[arg(long, value_name = "FOUNDING")]
    confirm: Option<String>,
    #[command(flatten)]
    machine: MachineFlag,
    #[command(flatten)]
    format: Format,
}

/// Runs `mendlog seal`.
pub fn run(args: Args) -> Result {
    let member = ReplicaId(args.replica);
    let Some(machine) = args.machine.open(&[(&args.data, member)])? else {
        return Err(Error::new("a seal is kept beside the replica's founding file, and none was given for this directory")
            .help("give the replica's own --config, with no other --data or --replica, or give --founding-file")
            .help("a replica that runs without one cannot be sealed; stop it, and name it to the plan with --gone")
            .exit(Exit::Usage));
    };
    let failure = format!("cannot seal {}", args.data.display());
    let unusable = |error| data::unusable(&args.data, error);
    let stopped = Arc::new(FileDisk::open_stopped(&args.data).map_err(unusable)?);
    let on_disk = incarnation_to_seal(stopped, member, machine.state.machine_id());
    let on_disk = on_disk.map_err(explain).context(&failure)?;
    let Some(founding) = on_disk.or(machine.served) else {
        let problem = "neither it nor the founding file names a ledger";
        return Err(Error::new(format!("{failure}: {problem}")).help(
            "check that the disk is mounted; a machine that has never served needs no seal",
        ));
    };
    if let Some(later) = machine.served.filter(|it| !it.admits(founding)) {
        let problem = format!("it is of founding {founding}, but this machine has served {later}");
        return Err(Error::new(format!("{failure}: {problem}"))
            .help("mount the disk that the replica last ran on, or an empty one"));
    }

    let is_confirmed = match &args.confirm {
        Some(given) if given.parse() != Ok(founding) => {
            let problem = format!("this replica is of founding {founding}, and not {given}");
            return Err(Error::new(format!("{problem}, so nothing was changed")));
        }
        given => given.is_some(),
    };
    if is_confirmed {
        machine.seal(founding)?;
        if on_disk.is_some() {
            let disk = FileDisk::open(&args.data).map_err(unusable)?;
            mark_sealed(&disk, founding).context(&failure)?;
        }
    }
    let json = json!({
        "founding": founding.to_string(),
        "replica": member.0,
        "sealed": is_confirmed,
        "counts_in_a_plan": on_disk.is_some(),
    });
    args.format.print_one(&json, || match is_confirmed {
        true => format!("Sealed member {member} of founding {founding}. It will never run here again."),
        false => format!(
            "This would seal member {member} of founding {founding}, which could then never run here again.\n\
             Nothing was changed. To seal it, run this command again with --confirm {founding}"
        ),
    })?;
    if on_disk.is_none() {
        eprintln!("warning: the directory holds no ledger, so no plan will see this seal");
    }
    Ok(())
}

fn explain(error: SealError) -> Error {
    let failure = Error::new(&error);
    match error {
        SealError::Survey(_) => failure.help("check the disk and its permissions"),
        SealError::OtherMember(_) => failure.help("check --data and --replica"),
        SealError::OtherMachine(_) => {
            failure.help("run this on the machine on which the replica ran, with its state volume")
        }
        SealError::Unbound => failure.help(
            "that is so below level 6, and until a cluster has served; keep the replica stopped, and name it to the plan with --gone",
        ),
    }
}
