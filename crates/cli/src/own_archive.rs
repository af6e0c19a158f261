//! Lets `mendlog dev` start wherever its directory now is.
//!
//! Its archive lies inside that directory, and is moved and copied with the replicas' data. So no other
//! cluster can be using it, and a new path, new ports or a record that 0.5.0 never wrote are no sign of a copy.

use mendlog_archive::{Identity, MetadataError, Reading, Register, RegisterError};
use mendlog_server::{ArchiveUrl, IfAbsent};

use crate::archive::open_bucket;
use crate::error::{Context, Result};

/// Makes the store at `url` the ledger's only anchor, with a record that names no machine or address.
/// It changes nothing if the store is unused, or if the ledger has other anchors. No replica may be running.
pub fn anchor_here(url: &ArchiveUrl) -> Result {
    let bucket = open_bucket(url, IfAbsent::Create)?;
    let write = || -> Result<(), RegisterError> {
        let Some(identity) = MetadataError::allow_lost(Identity::read(&*bucket))? else {
            return Ok(());
        };
        let reading = Reading::read(bucket.clone(), identity.ledger)?;
        let level_5_moves = reading.level_5_moves()?;
        let mut register = Register::new(identity.ledger, vec![reading]);
        register.allow_url(bucket.name());
        let mut record = register.latest().cloned().unwrap_or_default();
        match &mut record.anchors[..] {
            [] => record.anchors = vec![register.enrol(bucket.name(), true, rand::random())?],
            [only] => only.urls = vec![bucket.name().to_owned()],
            _ => return Ok(()),
        }
        record.machines.clear();
        record.addresses.clear();
        record.level_5_moves = level_5_moves;
        register.write(record, rand::random())
    };
    // A bucket's calls block, which a thread of the runtime may not.
    let written = std::thread::scope(|it| it.spawn(write).join().expect("it does not panic"));
    written.context(format!("cannot use {url}"))
}
