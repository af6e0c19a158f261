//! Reads the pages of a feed that was opened with `compact`.

use crate::entry::OperationView;
use crate::{EntryView, id};

/// Restores what the entries of one `ReadLogResponse` leave out. It reads a page that is not
/// compact just as well. Make a new one for each message.
#[derive(Default)]
pub struct PageReader {
    position: u64,
    time: u64,
    client_id: Option<u128>,
    date: Option<u64>,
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
    /// The date of the entry's transfer, if it has one.
    pub created_at: Option<u64>,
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
        let created_at = match &entry.operation {
            Some(OperationView::Transfer(it) | OperationView::Note(it)) => match it.created_at {
                0 if it.named_by_date || entry.date_step.is_some() => Some(
                    self.date?
                        .checked_add_signed(entry.date_step.unwrap_or(0))?,
                ),
                0 => None,
                date => Some(date),
            },
            _ => None,
        };
        self.date = created_at.or(self.date);
        Some(Heading {
            position: self.position,
            time: self.time,
            client_id,
            created_at,
        })
    }
}
