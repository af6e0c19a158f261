//! Code shared by the commands that open a data directory: their flags, and the advice for a
//! directory that cannot be used.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use clap::ValueEnum;
use mendlog_base::ReplicaId;
use mendlog_ledger::IdWindow;
use mendlog_replica::{Cluster, OpenError};
use mendlog_server::{DirectoryError, FileDisk};
use mendlog_store::{Disk, FORMAT_VERSION, Geometry};

use crate::error::{Error, Exit, Result};

/// The flags that identify one replica of one cluster, and its data directory.
#[derive(clap::Args)]
pub struct Member {
    /// The replica's data directory
    #[arg(long, value_name = "DIR", env = "MENDLOG_DATA")]
    pub data: PathBuf,
    /// The cluster's name, the same on all its replicas
    #[arg(long, value_name = "NAME", env = "MENDLOG_CLUSTER", value_parser = cluster_name)]
    pub cluster: String,
    /// This replica's number, from 0
    #[arg(long, value_name = "I", env = "MENDLOG_REPLICA")]
    pub replica: u8,
    /// The sizes of files and epochs, the same on all replicas. It cannot be changed after `format`
    #[arg(
        long,
        value_name = "SIZE",
        env = "MENDLOG_GEOMETRY",
        default_value = "standard"
    )]
    pub geometry: GeometryName,
}

/// The choices for `--geometry`.
#[derive(Clone, Copy, Default, clap::ValueEnum)]
pub enum GeometryName {
    /// For production
    #[default]
    Standard,
    /// For trials at a hundredth of the size: an epoch lasts a few seconds at a million transfers a second
    Medium,
    /// For trials: an epoch lasts a few seconds at 150,000 transfers a second
    Small,
    /// For trials: an epoch lasts a few seconds at 5,000 transfers a second
    Tiny,
}

impl GeometryName {
    /// The value of `MENDLOG_GEOMETRY`, for commands that have no flag for it. An invalid value
    /// gives the default here, and `start` reports it.
    pub fn from_environment() -> Self {
        let name = crate::settings::get("MENDLOG_GEOMETRY");
        name.and_then(|name| Self::from_str(&name, false).ok())
            .unwrap_or_default()
    }

    /// The sizes that this name stands for.
    pub fn sizes(self) -> Geometry {
        match self {
            Self::Standard => Geometry::STANDARD,
            Self::Medium => Geometry::MEDIUM,
            Self::Small => Geometry::SMALL,
            Self::Tiny => Geometry::TINY,
        }
    }

    /// The `--geometry` value that gives these sizes, if there is one.
    pub fn flag_for(sizes: Geometry) -> Option<String> {
        let found = Self::value_variants()
            .iter()
            .find(|name| name.sizes() == sizes)?;
        Some(found.to_possible_value()?.get_name().into())
    }
}

/// Parses `--id-window`: a duration, optionally followed by a comma and a count of entries.
pub fn parse_id_window(text: &str) -> Result<IdWindow, &'static str> {
    const FORM: &str =
        "give whole seconds or more, and if you like a count of entries: 48h, or 30s,100000";
    let (duration, entries) = match text.split_once(',') {
        Some((duration, entries)) => (duration, Some(entries.trim().parse().map_err(|_| FORM)?)),
        None => (text, None),
    };
    let duration = humantime::parse_duration(duration).map_err(|_| FORM)?;
    let seconds = u32::try_from(duration.as_secs()).map_err(|_| FORM)?;
    if seconds == 0 || duration.subsec_nanos() > 0 {
        return Err(FORM);
    }
    let window = IdWindow::of_seconds(seconds);
    Ok(IdWindow {
        entries: entries.unwrap_or(window.entries),
        ..window
    })
}

/// Parses a cluster's name.
pub fn cluster_name(name: &str) -> Result<String, String> {
    if (1..=Cluster::MAX_NAME).contains(&name.len()) && !name.contains(char::is_control) {
        Ok(name.into())
    } else {
        Err(format!(
            "a name is from 1 to {} bytes of printable text",
            Cluster::MAX_NAME
        ))
    }
}

impl Member {
    /// This replica's number.
    pub fn id(&self) -> ReplicaId {
        ReplicaId(self.replica)
    }

    /// The cluster's configuration, given its number of replicas. `flag` is the flag that gave that
    /// number, such as `--peers`, and is quoted in error messages.
    pub fn cluster_of(&self, replicas: usize, flag: &str) -> Result<Cluster> {
        if !(1..=usize::from(ReplicaId::LIMIT)).contains(&replicas) {
            let error = format!(
                "{flag} gives {replicas} replicas, but a cluster has from 1 to {}",
                ReplicaId::LIMIT
            );
            return Err(Error::new(error).exit(Exit::Usage));
        }
        Ok(Cluster {
            name: self.cluster.clone(),
            replicas: replicas as u8,
            geometry: self.geometry.sizes(),
        })
    }

    /// Like [`Self::cluster_of`], for a cluster of which this replica must be a founder.
    pub fn cluster(&self, replicas: usize, flag: &str) -> Result<Cluster> {
        let cluster = self.cluster_of(replicas, flag)?;
        if usize::from(self.replica) >= replicas {
            return Err(Error::new(format!(
                "--replica is {}, but {flag} makes a cluster of {replicas}",
                self.replica
            ))
            .help(format!("replicas are numbered from 0 to {}", replicas - 1))
            .exit(Exit::Usage));
        }
        Ok(cluster)
    }

    /// Formats the data directory, as an initial member of the new `cluster`.
    pub fn format(&self, cluster: &Cluster, id_window: Option<IdWindow>) -> Result {
        let disk = FileDisk::open(&self.data).map_err(|error| unusable(&self.data, error))?;
        if self.has_leftovers(&disk) {
            return Err(unreadable(&self.data, OpenError::NotEmpty));
        }
        mendlog_offline::format(&disk, cluster, self.id(), id_window, rand::random())
            .map_err(|error| unreadable(&self.data, error))
    }

    /// Whether the data directory is empty or absent, so that it could be formatted.
    pub fn is_blank(&self) -> Result<bool> {
        let disk = FileDisk::open(&self.data).map_err(|error| unusable(&self.data, error))?;
        let files = disk.list().map_err(|it| unusable(&self.data, it.into()))?;
        Ok(files.is_empty() && !self.has_leftovers(&disk))
    }

    /// Whether a replica has left files in the directory, besides those that `disk` lists.
    fn has_leftovers(&self, disk: &FileDisk) -> bool {
        disk.has_recycled_files() || self.data.join(mendlog_server::RECEIPT_KEY_FILE).exists()
    }

    /// Explains why the directory cannot be opened as this member of the cluster `wanted`.
    pub fn explain(&self, wanted: &Cluster, error: OpenError) -> Error {
        let OpenError::Mismatch { cluster, replica } = error else {
            return unreadable(&self.data, error);
        };
        let owner = format!(
            "{} belongs to replica {replica} of {:?}",
            self.data.display(),
            cluster.name
        );
        let me = self.replica;
        let or_rebuild =
            format!("or give replica {me} an empty directory to rebuild from its peers");
        if cluster.name != wanted.name {
            Error::new(format!("{owner}, but --cluster is {:?}", wanted.name)).help(format!(
                "start it with --cluster {}, {or_rebuild}",
                cluster.name
            ))
        } else if replica != self.id() {
            Error::new(format!("{owner}, but --replica is {me}"))
                .help(format!("start it with --replica {replica}, {or_rebuild}"))
        } else if cluster.replicas != wanted.replicas {
            Error::new(format!(
                "{owner}, a cluster of {}, but --peers has {}",
                cluster.replicas, wanted.replicas
            ))
            .help("give --peers an address for each replica, this one included, in order")
        } else if let Some(name) = GeometryName::flag_for(cluster.geometry) {
            Error::new(format!(
                "{owner}, which was formatted with another --geometry"
            ))
            .help(format!("start it with --geometry {name}"))
        } else {
            Error::new(format!(
                "{owner}, but was formatted with other block and file sizes"
            ))
            .help("run the build of mendlog that formatted it")
        }
    }
}

/// The advice for a directory that an older version wrote.
const NO_UPGRADE: &str = "there is no upgrade between formats: run the older mendlog that wrote it. \
    If it was only a trial, delete the whole cluster's data and begin again";

/// Adds advice to an error from opening the directory `data`.
pub fn unusable(data: &Path, error: DirectoryError) -> Error {
    let failure = Error::new(format!("cannot use {}: {error}", data.display()));
    failure.help(match error {
        DirectoryError::InUse => {
            "stop the replica that is running on it; each needs a directory of its own"
        }
        DirectoryError::Foreign(_) => {
            "give --data one replica's own directory, or one that is empty or absent"
        }
        DirectoryError::OldFormat => NO_UPGRADE,
        DirectoryError::Io(error) if error.kind() == ErrorKind::PermissionDenied => {
            "run mendlog as the user who owns the directory"
        }
        DirectoryError::Io(_) => {
            "check that --data is a replica's directory, and that its disk is mounted"
        }
    })
}

/// Adds advice to an error from reading or formatting the replica's files in `data`.
pub fn unreadable(data: &Path, error: OpenError) -> Error {
    let mut failure = Error::new(format!("cannot use {}: {error}", data.display()));
    // Exit with code 2 after an I/O error. Code 1 would be misleading, since for `verify` it means
    // damage and for `inspect` it means that the entry is absent.
    // A directory that can never start also gives 2, so that the service manager does not try again.
    if matches!(
        error,
        OpenError::Io(_) | OpenError::Superseded(_) | OpenError::LevelTooOld(_)
    ) {
        failure = failure.exit(Exit::Usage);
    }
    failure.help(match error {
        OpenError::NotEmpty => {
            "a replica is formatted only once; to run this one, use `mendlog start`. To replace its disk, \
             start it on an empty directory, and it rebuilds from its peers"
        }
        OpenError::Version(..FORMAT_VERSION) => NO_UPGRADE,
        OpenError::Version(_) => "run the version of mendlog that wrote it, or a newer one",
        OpenError::Level { .. } => {
            "the cluster's level has been raised, so run the release that the other replicas run; nothing in this \
             directory has been changed"
        }
        OpenError::LevelTooOld(_) => {
            "nothing in this directory has been changed. Start it with mendlog 0.5.0, and run `mendlog level raise 5` \
             before you upgrade; or stop every replica and run `mendlog recover`, which migrates the ledger. If the \
             other replicas are already at level 5 or above, start this one on an empty directory"
        }
        OpenError::Superseded(by) => mendlog_replica::StopReason::Superseded(by).advice(),
        OpenError::NoSuperblock => {
            "check that --data is one replica's own directory; if it is, start the replica, and it will rebuild \
             from its peers"
        },
        OpenError::Mismatch { .. } => "check --data and --cluster",
        OpenError::Io(error) if error.kind() == ErrorKind::PermissionDenied => {
            "run mendlog as the user who owns the directory's files"
        }
        OpenError::Tuning(_) => "leave the flag out to use its default",
        OpenError::Io(_) => "check the files and the disk; only if the disk has failed, start the replica on an empty directory",
    })
}
