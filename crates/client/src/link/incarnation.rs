//! Keeps a client's calls out of a ledger that has been restored since it began.
//!
//! A restore starts new processes, so a connection serves one incarnation for as long as it lasts.
//! It is therefore enough to ask once on each connection, before anything else is sent on it.

use mendlog_api::ReadLogRequest;

use super::{Failure, Services};
use crate::Error;

/// A time after every entry, in nanoseconds since 1970.
const END_OF_TIME: u64 = i64::MAX as u64;

/// An incarnation of the log, and how the caller asks for it.
#[derive(Clone, Copy)]
pub(crate) struct Incarnation {
    pub number: u64,
    is_bank: bool,
}

impl Incarnation {
    /// Reads the present one from an empty feed, which is linearizable and needs no history.
    pub async fn read(services: &Services, is_bank: bool) -> Result<Self, Failure> {
        let request = ReadLogRequest {
            since: Some(END_OF_TIME),
            // Only a bank's feed has messages with no entries.
            bank: u32::from(!is_bank),
            ..Default::default()
        };
        let mut feed = services.ledger.read_log(request).await?;
        let page = feed.message().await?.ok_or_else(Failure::bad_answer)?;
        let number = page.view().incarnation;
        Ok(Self { number, is_bank })
    }

    /// Fails unless the replica is in this incarnation.
    pub async fn expect(self, services: &Services) -> Result<(), Failure> {
        if Self::read(services, self.is_bank).await?.number == self.number {
            return Ok(());
        }
        let why = "the ledger has been restored meanwhile, which may have undone earlier work, so nothing more was sent";
        Err(Failure::Final(Error::Precondition(why.into())))
    }
}
