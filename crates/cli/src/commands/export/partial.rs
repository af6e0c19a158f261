//! A directory that appears whole or not at all.

use std::fs::{self, File};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use tempfile::TempDir;

use crate::error::{Context, Error, Result};
use crate::output;

/// An export's directory while it is being written, under another name. Dropping it deletes it.
pub struct Partial<'a> {
    parent: &'a Path,
    target: &'a Path,
    directory: TempDir,
}

impl<'a> Partial<'a> {
    /// Begins the directory `target`, which is in `parent`. Fails if it exists.
    pub fn begin(parent: &'a Path, target: &'a Path) -> Result<Self> {
        if target.exists() {
            return Err(exists(target));
        }
        Self::beside(parent, target)
    }

    /// Like [`Self::begin`], although `target` may exist.
    pub fn beside(parent: &'a Path, target: &'a Path) -> Result<Self> {
        let directory = tempfile::Builder::new()
            .prefix(".partial-")
            .permissions(fs::Permissions::from_mode(0o777))
            .tempdir_in(parent);
        let directory = directory.context(format!("cannot write {}", target.display()))?;
        Ok(Self {
            parent,
            target,
            directory,
        })
    }

    /// Where to write its files.
    pub fn path(&self) -> &Path {
        self.directory.path()
    }

    /// Whether the target exists with this very file already. Fails if it exists without it.
    pub fn repeats(&self, name: &str) -> Result<bool> {
        if !self.target.exists() {
            return Ok(false);
        }
        let written = fs::read(self.path().join(name))?;
        match fs::read(self.target.join(name)) {
            Ok(earlier) if earlier == written => Ok(true),
            _ => Err(exists(self.target)),
        }
    }

    /// Adds a file with the export's summary, and gives the directory its name.
    pub fn finish(self, name: &str, summary: &serde_json::Value) -> Result {
        let failure = format!("cannot write {}", self.target.display());
        output::replace_file(&self.path().join(name), &format!("{summary}\n"), 0o666)?;
        fs::rename(self.path(), self.target).context(&failure)?;
        File::open(self.parent)?.sync_all().context(&failure)
    }
}

fn exists(target: &Path) -> Error {
    let problem = format!(
        "{} exists, and an export overwrites nothing",
        target.display()
    );
    Error::new(problem).help("move it aside, or give another --to")
}
