//! Lets a command notice a restore, which undoes entries and uses their positions again.

use std::time::{Duration, UNIX_EPOCH};

use mendlog_client::{Client, Period};

use crate::error::{Error, Exit, Result};

/// A time after every entry, in seconds since 1970.
const END_OF_TIME: u64 = 1 << 33;

/// The ledger's incarnation, from an empty feed, which needs no history.
pub async fn read(client: &Client, is_bank: bool) -> Result<u64> {
    let mut feed = client.read_log(0).during(Period {
        since: Some(UNIX_EPOCH + Duration::from_secs(END_OF_TIME)),
        until: None,
    });
    // Only a bank's feed has messages with no entries.
    if !is_bank {
        feed = feed.of_bank(1);
    }
    match feed.next_or_progress().await? {
        Some(_) => Ok(feed.incarnation()),
        None => Err(Error::new("the replica did not name the log's incarnation")),
    }
}

/// The incarnation in which a command began its work.
pub struct Watch {
    client: Client,
    is_bank: bool,
    /// That incarnation, which is 0 unless the ledger had already been restored.
    pub first: u64,
}

impl Watch {
    /// Reads the present incarnation.
    pub async fn begin(client: &Client, is_bank: bool) -> Result<Self> {
        Ok(Self {
            client: client.clone(),
            is_bank,
            first: read(client, is_bank).await?,
        })
    }

    /// Fails unless the ledger is still in the first incarnation.
    pub async fn check(&self) -> Result {
        if read(&self.client, self.is_bank).await? == self.first {
            return Ok(());
        }
        let why = "the ledger has been restored since this command began, so some of its work may have been undone";
        Err(Error::new(why).exit(Exit::NoAnswer))
    }
}
