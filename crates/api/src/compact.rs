//! Reads the pages of a feed that was opened with `compact`.

use crate::{EntryView, id};

/// Restores what the entries of one `ReadLogResponse` leave out. It reads a page that is not
/// compact just as well. Make a new one for each message.
#[derive(Default)]
pub struct PageReader {
    position: u64,
    time: u64,
    client_id: Option<u128>,
}

/// The fields of an entry that may depend on earlier entries of its page.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Heading {
    /// The entry's position.
    pub position: u64,
    /// The entry's time.
    pub time: u64,
    /// The client that sent the entry, if the reader is shown it.
    pub client_id: Option<u128>,
}

impl PageReader {
    /// Returns the heading of the page's next entry, or `None` if that entry is malformed.
    #[inline]
    pub fn read(&mut self, entry: &EntryView) -> Option<Heading> {
        if entry.position_step == 0 {
            self.position = entry.position;
            self.time = entry.time;
        } else {
            self.position = self.position.checked_add(entry.position_step)?;
            self.time = self.time.checked_add(entry.time_step)?;
        }
        if !entry.client_id.is_empty() || !entry.binary_client_id.is_empty() {
            self.client_id = Some(id::from_either(entry.client_id, entry.binary_client_id).ok()?);
        }
        let client_id = match entry.request_number {
            0 => None,
            _ => Some(self.client_id?),
        };
        Some(Heading {
            position: self.position,
            time: self.time,
            client_id,
        })
    }
}
