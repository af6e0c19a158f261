//! `mendlog init`: turns a short description of a cluster into each machine's files.
//!
//! It only writes files on the operator's machine. Those files found no ledger until `mendlog found`
//! allows it, except in a trial, whose machine is the operator's.

mod description;
mod kubernetes;
mod machine;
mod systemd;

use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use mendlog_server::Identity;

use super::certs::{self, Wanted};
use super::start;
use crate::error::{Context, Error, Exit, Result};
use crate::output::{create_directory, print, replace_file};
use crate::state_directory::StateDirectory;
use crate::{founders, settings};
use description::{Description, Member, Platform};
use machine::{FOUNDING_FILE, Files, Plan, SETTINGS_FILE};
use systemd::word;

/// The file that keeps the settings which a cluster cannot change, so that a later run can refuse to.
const FIXED_FILE: &str = "fixed-settings";

const OPERATOR_FILE: &str = "operator.toml";
const MANIFEST_FILE: &str = "kubernetes.yaml";

/// Write the certificates and settings of a cluster's machines, from a short description
///
/// It writes only to --dir, and prints the one command that starts each machine. Run it again after
/// you change the description: it keeps the CA and the certificates that still fit.
#[derive(clap::Args)]
#[command(after_help = "\
A description, in TOML:
  cluster = \"harrowgate\"
  hosts = [\"ledger-0\", \"ledger-1\", \"ledger-2\", \"ledger-3\", \"ledger-4\", \"ledger-5\"]
  archive = [\"s3://harrowgate-ledger?credentials=aws-keys\", \"file:///mnt/archive\"]
  banks = \"1-900\"

Its other keys, which docs/deploying.md explains:
  run-on          systemd (the default), containers, kubernetes, or this-machine for a trial
  callers         More clients, such as [\"auditor\", \"monitor\", \"operator-alice\"]
  standbys        Members with no seat, such as [\"6=ledger-6\"]
  prefer-primary  The hosts of the site that should lead
  shared-names    More names for every replica's certificate, such as a load balancer's
  port            The port for clients (7400). Those for peers and HTTP are 100 and 200 higher
  valid-for       How long new certificates are good for (1year)
  image, namespace, storage-class, disk-size, memory, cpu    For Kubernetes
  Any other setting of `mendlog start`, such as anchor, keep, geometry, id-window or first-unsettled-cycles

Examples:
  mendlog init harrowgate.toml
  mendlog init harrowgate.toml --renew")]
pub struct Args {
    /// The description
    #[arg(value_name = "FILE")]
    description: PathBuf,
    /// Where to write [default: FILE without its extension]
    #[arg(long, value_name = "DIR")]
    dir: Option<PathBuf>,
    /// Issue new certificates for the replicas
    #[arg(long)]
    renew: bool,
}

/// Runs `mendlog init`.
pub fn run(args: Args) -> Result {
    let unusable = |error: Error| {
        let doing = format!("cannot use {}", args.description.display());
        error.during(doing).exit(Exit::Usage)
    };
    // Every check comes before the first write.
    let plan = args.plan().map_err(unusable)?;
    let mut machines = checked_machines(&plan).map_err(unusable)?;
    let operator = plan.operator_settings().map_err(unusable)?;
    let fixed = checked_fixed_settings(&plan).map_err(unusable)?;
    let is_first_run = !plan.founders().exists();
    let makes_ca = !plan.certs().join("ca.pem").exists();

    let shown = plan.out.display();
    create_directory(&plan.out, 0o700).context(format!("cannot make {shown}"))?;
    let issued = issue_certificates(&plan, args.renew)?;
    write(&plan.out.join(FIXED_FILE), &fixed, 0o644)?;
    write(&plan.out.join(OPERATOR_FILE), &operator, 0o644)?;
    for (member, files) in &mut machines {
        write_machine(&plan, member, files)?;
    }
    if plan.description.platform == Platform::ThisMachine && is_first_run {
        allow_founding(&plan)?;
    }
    if plan.description.platform == Platform::Kubernetes {
        let manifest = kubernetes::manifest(&plan, &machines);
        write(&plan.out.join(MANIFEST_FILE), &manifest, 0o600)?;
    }
    if makes_ca {
        print(
            "Made a new CA, so these files are for a new cluster. To change a cluster that exists, do not use them:\n\
             run this again with --dir naming the directory that was first written for it.\n",
        )?;
    }
    print(next_steps(&plan, issued))
}

impl Args {
    fn plan(&self) -> Result<Plan> {
        let description = Description::parse(&settings::read_text(&self.description)?)?;
        let path = std::path::absolute(&self.description)?;
        let out = std::path::absolute(self.dir.clone().unwrap_or(path.with_extension("")))?;
        if out.is_file() {
            return Err(Error::new(format!("{} is not a directory", out.display()))
                .help("name the directory to write with --dir"));
        }
        if out.to_str().is_none() {
            return Err(Error::new("the path of --dir is not UTF-8"));
        }
        Ok(Plan {
            description,
            source: path.parent().unwrap_or(&path).into(),
            out,
        })
    }
}

/// The text of [`FIXED_FILE`], unless an earlier run has written another.
fn checked_fixed_settings(plan: &Plan) -> Result<String> {
    let seats = plan.description.seated.len();
    let geometry = plan.description.settings.get("geometry");
    let geometry = geometry.map_or("standard", |it| it.trim_matches(['"', '\'']));
    let wanted = format!("{seats} hosts and the geometry {geometry}\n");
    let path = plan.out.join(FIXED_FILE);
    let earlier = match mendlog_text::read(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(wanted),
        read => read.context(path.display())?,
    };
    if earlier.trim() == wanted.trim() {
        return Ok(wanted);
    }
    let why = format!(
        "the cluster has {}, which cannot be changed",
        earlier.trim()
    );
    Err(Error::new(why).help(format!(
        "if it has never been started, or you are restoring it with other settings, delete {} first",
        path.display()
    )))
}

/// Each member with its files, once `start` has accepted its settings.
fn checked_machines(plan: &Plan) -> Result<Vec<(&Member, Files)>> {
    if plan.description.platform == Platform::Kubernetes {
        kubernetes::check(plan)?;
    }
    let mut machines = Vec::new();
    for member in plan.description.members() {
        let files = plan.files(member)?;
        settings::parse_text::<start::Args>(&files[SETTINGS_FILE])?.check()?;
        machines.push((member, files));
    }
    plan.check_stores_are_apart()?;
    Ok(machines)
}

fn issue_certificates(plan: &Plan, renews: bool) -> Result<usize> {
    let description = &plan.description;
    let clients = description.clients.iter().map(|&holder| Wanted {
        holder,
        hosts: Vec::new(),
        renews: false,
    });
    let replicas = description.members().map(|member| Wanted {
        holder: Identity::Replica(member.id),
        hosts: plan.names(member),
        renews,
    });
    let wanted: Vec<_> = clients.chain(replicas).collect();
    let life = description.valid_for;
    certs::complete(&plan.certs(), &description.cluster, &wanted, life)
}

/// Adds the member's certificates to its `files`, and writes them all.
fn write_machine(plan: &Plan, member: &Member, files: &mut Files) -> Result {
    for path in plan.tls_files(member) {
        let source = plan.certs().join(path.rsplit('/').next().unwrap_or(&path));
        let text = mendlog_text::read(&source);
        files.insert(
            path,
            text.context(format!("cannot read {}", source.display()))?,
        );
    }
    let directory = plan.directory(member);
    for (name, text) in &*files {
        write(&directory.join(name), text, 0o600)?;
    }
    match plan.description.platform {
        Platform::Systemd => {
            let [ca, ..] = plan.tls_files(member);
            let script = systemd::script(files, &ca, &plan.directory_stores());
            write(&directory.with_extension("sh"), &script, 0o700)
        }
        Platform::ThisMachine => {
            let [_, _, state] = plan.paths(member);
            create_directory(&state, 0o700).context(format!("cannot make {}", state.display()))
        }
        Platform::Containers | Platform::Kubernetes => Ok(()),
    }
}

/// Does what `mendlog found` would, for the replicas of a trial.
fn allow_founding(plan: &Plan) -> Result {
    for member in &plan.description.seated {
        let [_, _, state] = plan.paths(member);
        let state = StateDirectory::open(&state.join(FOUNDING_FILE), member.id)?;
        if founders::claim(&plan.founders(), member.id, state.machine_id())? == state.machine_id() {
            replace_file(&state.founding_permit(), "", 0o644)?;
        }
    }
    Ok(())
}

/// Replaces a file, unless it has this text already.
fn write(path: &Path, text: &str, mode: u32) -> Result {
    if std::fs::read(path).is_ok_and(|old| old == text.as_bytes()) {
        return Ok(());
    }
    let directory = path.parent().unwrap_or(path);
    create_directory(directory, 0o700).context(format!("cannot make {}", directory.display()))?;
    replace_file(path, text, mode)
}

fn next_steps(plan: &Plan, issued: usize) -> String {
    let description = &plan.description;
    let path = |path: PathBuf| word(&path.to_string_lossy());
    let mut lines = vec![format!(
        "Wrote {}, and issued {issued} certificates. It holds every key, so keep it secret.\n",
        plan.out.display()
    )];
    let mut for_each = |heading: &str, command: &dyn Fn(&Member) -> String| {
        lines.push(heading.into());
        lines.extend(description.members().map(|it| format!("  {}", command(it))));
    };
    match description.platform {
        Platform::Systemd => for_each(
            "Start each machine, once it has the package and its data disk:",
            &|it| {
                let script = path(plan.directory(it).with_extension("sh"));
                format!("ssh {} sudo sh < {script}", it.host)
            },
        ),
        Platform::ThisMachine => for_each("Start each replica:", &|it| {
            let settings = path(plan.directory(it).join(SETTINGS_FILE));
            let log = path(plan.directory(it).with_extension("log"));
            format!("mendlog start --config {settings} 2>> {log} &")
        }),
        Platform::Containers => for_each(
            "Run the image on each machine as docs/deploying.md shows, with its directory at /etc/mendlog:",
            &|it| format!("{}: {}", it.host, path(plan.directory(it))),
        ),
        Platform::Kubernetes => {
            lines.push(format!(
                "Start the cluster, once the namespace {} exists:",
                plan.namespace()
            ));
            let manifest = path(plan.out.join(MANIFEST_FILE));
            lines.push(format!(
                "  kubectl apply --server-side --filename {manifest}"
            ));
        }
    }
    if description.platform != Platform::ThisMachine {
        for directory in plan.directory_stores() {
            let directory = directory.display();
            lines.push(format!(
                "Every replica needs the same shared directory at {directory}, which it can write."
            ));
        }
    }
    let awaits_founding = !plan.founders().exists();
    lines.push(match awaits_founding {
        true => "\nThen, to found the cluster and see that it serves:".into(),
        false => "\nThen, to see that it serves:".into(),
    });
    lines.push(format!(
        "  export MENDLOG_CONFIG={}",
        path(plan.out.join(OPERATOR_FILE))
    ));
    lines.extend(awaits_founding.then(|| "  mendlog found".into()));
    lines.push("  mendlog status --wait 5m".into());
    if description.has_all_founders() {
        lines.push(
            "To move another system's ledger in, run `mendlog load` before you open any account."
                .into(),
        );
    }
    lines.join("\n")
}
