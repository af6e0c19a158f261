//! The state directory of the machine on which `seal`, `recover` or `restore` runs.
//!
//! Holding it keeps the member's replica from running meanwhile, on any data directory. It also has
//! two kinds of empty file, each named after a founding: a *seal*, and the record that a plan was installed.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};

use mendlog_base::MemberId;
use mendlog_offline::restore::Installer;
use mendlog_replica::Founding;

use crate::error::{Context, Result};
use crate::founding_file::FoundingFile;
use crate::settings;
use crate::state_directory::StateDirectory;

const SEALED: &str = "sealed";
const INSTALLED: &str = "installed";

/// The flag that names the state directory.
#[derive(clap::Args)]
pub struct MachineFlag {
    /// The founding file of the replica that runs on this machine, as for `start` [default: from the
    /// replica's --config]
    #[arg(long, value_name = "FILE", env = "MENDLOG_FOUNDING_FILE")]
    founding_file: Option<PathBuf>,
}

/// One member's state directory, locked.
pub struct OwnMachine {
    pub state: StateDirectory,
    /// The founding that the machine has last served, if any.
    pub served: Option<Founding>,
}

impl MachineFlag {
    /// Locks the state directory, if `directories` is just the one on which this machine's replica runs.
    /// Any other directory may be meant for another machine.
    pub fn open(&self, directories: &[(&Path, MemberId)]) -> Result<Option<OwnMachine>> {
        let &[(data, member)] = directories else {
            return Ok(None);
        };
        let absolute = |path: &Path| std::path::absolute(path).ok();
        let own_data = settings::get("MENDLOG_DATA").map(|it| absolute(it.as_ref()));
        let own_member = settings::get("MENDLOG_REPLICA").map(|it| it.parse());
        if own_data.as_ref().is_some_and(|it| *it != absolute(data))
            || own_member.is_some_and(|it| it != Ok(member.0))
        {
            return Ok(None);
        }
        // A key from anywhere else than a replica's file is the operator's.
        let key = settings::from_file().find(|it| it.0 == "MENDLOG_TLS_KEY" && own_data.is_some());
        let beside_key = key.map(|it| Path::new(it.1).with_extension("founding"));
        let Some(path) = self.founding_file.clone().or(beside_key) else {
            return Ok(None);
        };
        Ok(Some(OwnMachine {
            served: FoundingFile::open(&path, data)?.expected(),
            state: StateDirectory::open(&path, member)?,
        }))
    }
}

impl OwnMachine {
    /// Makes sure that this machine never runs `founding` again.
    pub fn seal(&self, founding: Founding) -> Result {
        self.create(SEALED, founding)
    }

    /// What a plan that makes `founding` needs to know of this machine.
    pub fn installer(&self, founding: Founding) -> Result<Installer> {
        let record = path_of(&self.state, INSTALLED, founding);
        Ok(Installer {
            id: self.state.machine_id(),
            has_had_a_disk: self.served == Some(founding) || record.try_exists()?,
        })
    }

    /// Records that this machine has a disk of `founding`.
    pub fn record_installation(&self, founding: Founding) -> Result {
        self.create(INSTALLED, founding)
    }

    fn create(&self, kind: &str, founding: Founding) -> Result {
        let path = path_of(&self.state, kind, founding);
        let create = || {
            if !path.try_exists()? {
                File::create(&path)?.sync_all()?;
            }
            crate::output::flush_name(&path)
        };
        create().context(format!("cannot write {}", path.display()))
    }
}

/// The latest founding for which a member's machine has been sealed, preferring the `expected` ledger's.
pub fn latest_seal(state: &StateDirectory, expected: Option<Founding>) -> Result<Option<Founding>> {
    let seals = seals(state).context("cannot list the directory of --founding-file")?;
    let is_expected = |seal: &Founding| expected.is_some_and(|it| it.ledger == seal.ledger);
    Ok((seals.into_iter()).max_by_key(|it| (is_expected(it), it.generation())))
}

fn seals(state: &StateDirectory) -> io::Result<Vec<Founding>> {
    let stem = state.member_file(SEALED);
    let prefix = format!("{}-", stem.file_name().unwrap_or_default().display());
    let mut found = Vec::new();
    for entry in stem.parent().unwrap_or(&stem).read_dir()? {
        let name = entry?.file_name();
        let name = name.to_string_lossy();
        found.extend(
            name.strip_prefix(&prefix)
                .and_then(|it| it.parse::<Founding>().ok()),
        );
    }
    Ok(found)
}

/// A path such as `replica.founding.sealed-2-FOUNDING`.
fn path_of(state: &StateDirectory, kind: &str, founding: Founding) -> PathBuf {
    let mut path = state.member_file(kind).into_os_string();
    path.push(format!("-{founding}"));
    path.into()
}
