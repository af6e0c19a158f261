//! The file, beside the founding file, in which a replica remembers the log's addresses of members.
//!
//! With it, a replica on an empty or old disk reaches the cluster although every member in its
//! `--peers` has since been replaced. It is only a cache, so a file that cannot be used is ignored.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use mendlog_base::MemberId;
use mendlog_server::AddressBook;

use super::peers::peer;
use crate::output::replace_file;

/// How often the file is brought up to date.
const PERIOD: Duration = Duration::from_secs(1);

/// Reads the addresses, each of which is a line `MEMBER=HOST:PORT`.
pub fn read(path: &Path) -> BTreeMap<MemberId, String> {
    let text = std::fs::read_to_string(path).unwrap_or_default();
    let peers = text.lines().filter_map(|line| peer(line).ok());
    peers
        .filter_map(|it| Some((it.member?, it.address)))
        .collect()
}

/// Rewrites the file whenever the book has learnt something. Never returns.
pub async fn keep(path: PathBuf, book: AddressBook) {
    let mut written = read(&path);
    let mut has_warned = false;
    loop {
        tokio::time::sleep(PERIOD).await;
        let logged = book.logged();
        if logged == written {
            continue;
        }
        let lines = logged
            .iter()
            .map(|(member, address)| format!("{member}={address}\n"));
        let (target, text) = (path.clone(), lines.collect::<String>());
        match tokio::task::spawn_blocking(move || replace_file(&target, &text, 0o644)).await {
            Ok(Ok(())) => (written, has_warned) = (logged, false),
            Ok(Err(_)) if !std::mem::replace(&mut has_warned, true) => {
                tracing::warn!("cannot write {}, and will try again", path.display());
            }
            _ => {}
        }
    }
}
