//! Notes in the data directory where the replica's stores and its watermark are, so that `recover`
//! and `restore` read them even if they are not told to.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use mendlog_replica::Role;
use mendlog_server::Handle;

use crate::output::flush_name;

const CHECK_PERIOD: Duration = Duration::from_millis(50);
const RETRY_PERIOD: Duration = Duration::from_secs(10);

/// Makes the file hold `contents`, and mends it whenever it does not. It waits until the replica has
/// caught up, so a wrong disk is not changed.
pub async fn keep(path: PathBuf, contents: Vec<u8>, replica: Handle) {
    while replica.status().await.role == Role::Recovering {
        tokio::time::sleep(CHECK_PERIOD).await;
    }
    loop {
        let (target, bytes) = (path.clone(), contents.clone());
        if let Ok(Err(error)) = tokio::task::spawn_blocking(move || write(&target, &bytes)).await {
            tracing::warn!(%error, "cannot write {}, and will try again", path.display());
        }
        tokio::time::sleep(RETRY_PERIOD).await;
    }
}

/// The draft has a fixed name, so that one which a crash leaves is known as mendlog's.
fn write(path: &Path, contents: &[u8]) -> io::Result<()> {
    if std::fs::read(path).is_ok_and(|it| it == contents) {
        return Ok(());
    }
    let mut options = File::options();
    options.write(true).create(true).truncate(true).mode(0o600);
    let draft = path.with_added_extension("new");
    let mut file = options.open(&draft)?;
    file.write_all(contents)?;
    file.sync_all()?;
    std::fs::rename(draft, path)?;
    flush_name(path)
}
