//! Records which commit the binary is built from, for `--version`, `mendlog status` and the
//! console.
//!
//! Only this crate has the commit compiled in, and it passes it to the server at run time. So a new
//! commit never rebuilds a library. Outside a git checkout, set `MENDLOG_COMMIT` to name the build.

use std::path::Path;
use std::process::Command;
use std::{env, fs};

const ROOT: &str = "../..";

fn main() {
    println!("cargo:rerun-if-env-changed=MENDLOG_COMMIT");
    watch_sources();
    let is_release = env::var("PROFILE").is_ok_and(|profile| profile == "release");
    // Only a release build reruns this script after every commit. A debug build keeps reporting the
    // commit at which its sources last changed, which saves developers a rebuild.
    if is_release {
        watch_head();
    }

    let named = env::var("MENDLOG_COMMIT").ok().filter(|it| !it.is_empty());
    let commit = named.or_else(commit).unwrap_or("unknown commit".into());
    let profile = if is_release { "" } else { ", debug" };
    let version = env!("CARGO_PKG_VERSION");
    println!("cargo:rustc-env=MENDLOG_VERSION={version} ({commit}{profile})");
}

/// Tells Cargo to rerun this script when `path` changes. A missing path is skipped, because Cargo
/// would then rerun the script on every build.
fn watch(path: &Path) {
    if path.exists() {
        println!("cargo:rerun-if-changed={}", path.display());
    }
}

fn watch_sources() {
    let root = Path::new(ROOT);
    watch(&root.join("Cargo.lock"));
    watch(&root.join("proto"));
    for entry in fs::read_dir(root.join("crates"))
        .into_iter()
        .flatten()
        .flatten()
    {
        watch(&entry.path().join("src"));
    }
}

/// Watches the reflog of `HEAD`, which grows with every commit and checkout.
fn watch_head() {
    if let Some(path) = git(&["rev-parse", "--git-path", "logs/HEAD"]) {
        watch(&Path::new(ROOT).join(path));
    }
}

/// The abbreviated hash of `HEAD`, marked if tracked files differ from it.
fn commit() -> Option<String> {
    let hash = git(&["rev-parse", "--short=10", "HEAD"])?;
    let changes = git(&["status", "--porcelain", "--untracked-files=no"])?;
    let mark = if changes.is_empty() { "" } else { "-modified" };
    Some(format!("{hash}{mark}"))
}

/// The output of a git command, or `None` if it fails or the sources are not a checkout.
fn git(arguments: &[&str]) -> Option<String> {
    // Require a `.git` at the project's root. Otherwise, if the sources were unpacked inside
    // another repository, git would report that repository's commit.
    if !Path::new(ROOT).join(".git").exists() {
        return None;
    }
    let output = Command::new("git")
        .args(["--no-optional-locks", "-C", ROOT])
        .args(arguments)
        .output()
        .ok()?;
    let text = String::from_utf8(output.stdout).ok()?;
    output.status.success().then(|| text.trim().to_owned())
}
