//! The file, beside the founding file, in which a replica keeps its deny list for its next start.
//!
//! Without it, a denied certificate would be let in on both ports until the replica had loaded its
//! state, and on an empty or old disk until it had caught up.

use std::path::{Path, PathBuf};
use std::time::Duration;

use mendlog_replica::Founding;
use mendlog_server::{Handle, Security};

use crate::output::replace_file;

/// How often the deny list is compared with the file.
const PERIOD: Duration = Duration::from_millis(250);

/// The entries in the file, one to a line. A file that cannot be read has none.
pub fn read(path: &Path) -> String {
    std::fs::read_to_string(path).unwrap_or_default()
}

/// Rewrites the file, which now has `written`, whenever the deny list changes. A failed write is tried again.
pub async fn keep(path: PathBuf, mut written: String, security: Security) {
    loop {
        tokio::time::sleep(PERIOD).await;
        let text = security.denials_to_remember();
        if text != written {
            let path = path.clone();
            let write = move || replace_file(&path, &text, 0o644).map(|()| text).ok();
            if let Ok(Some(text)) = tokio::task::spawn_blocking(write).await {
                written = text;
            }
        }
    }
}

/// Forgets the denials of the `former` founding's log, once a later plan's log has been applied. The
/// plan may have undone them, and no view may form while they stand.
pub async fn forget_after_a_plan(former: Founding, replica: Handle, security: Security) {
    loop {
        let status = replica.status().await;
        // Meanwhile the denials that this log has kept come into force.
        tokio::time::sleep(PERIOD).await;
        match status.founding {
            Some(it) if it.ledger != former.ledger || it.generation() <= former.generation() => {
                return;
            }
            Some(it) if it.incarnation == status.incarnation => {
                return security.forget_logged_denials();
            }
            _ => {}
        }
    }
}
