//! Shares the room on the disks between banks, so that one bank cannot fill them.
//!
//! No fixed rate would do: the busiest honest bank may write 80 MB a second, which fills 2 TB in seven
//! hours if nothing is deleted. So the primary uses the dynamic threshold of
//! [`WindowRoom`](super::WindowRoom). It refuses a bank whose entries take [`SHARE_PER_FREE_BYTE`] times
//! the room that is left. Only what the disk cannot give up counts: history that is not archived, and the
//! index of the ID window.
//!
//! The primary knows only its own disk. If something else fills that, no bank is refused, so that the disk
//! becomes full and another replica leads.

use std::collections::VecDeque;
use std::time::Duration;

use mendlog_base::Instant;
use mendlog_ledger::Request;
use mendlog_replica_api::context::Context;
use mendlog_state::StateMachine;

/// How many bytes a bank may have on the disk, for each byte that is free above the reserve.
const SHARE_PER_FREE_BYTE: u64 = 8;
/// About how many bytes an entry takes in the ID index.
const INDEX_BYTES: u64 = 32;
/// About how many bytes an entry takes besides its operation: its label, its outcome and its indexes.
const ENTRY_OVERHEAD: u64 = 64;
/// A bank's part of the index counts once it has this many entries in the ID window, which is more than
/// all banks send in a day at the planned peak. Archived history is deleted to make room for fewer.
const LARGE_WINDOW_SHARE: u64 = 16_000_000_000;
/// The archive is behind once this many epochs have ended and are not archived.
const LAGGING_EPOCHS: u32 = 2;
/// The disk is being filled by something else if the free room and this view's entries together take
/// less than one part in this many of what they once did.
const UNEXPLAINED_LOSS: u64 = 3;
/// How often the state of the disk and the archive is read.
const REFRESH_PERIOD: Duration = Duration::from_millis(100);

/// The bytes that a sender has been admitted to write in this view, in each epoch that is not archived.
#[derive(Default)]
pub(super) struct Unarchived {
    epochs: VecDeque<(u32, u64)>,
    bytes: u64,
}

impl Unarchived {
    fn add(&mut self, epoch: u32, bytes: u64) {
        self.bytes += bytes;
        match self.epochs.back_mut() {
            Some((last, sum)) if *last == epoch => *sum += bytes,
            _ => self.epochs.push_back((epoch, bytes)),
        }
    }

    /// Forgets the first `archived` epochs of the log, and returns the bytes in the others.
    fn beyond(&mut self, archived: u32) -> u64 {
        while let Some((_, bytes)) = self.epochs.pop_front_if(|it| it.0 < archived) {
            self.bytes -= bytes;
        }
        self.bytes
    }
}

/// The state of the primary's disk and of the archive.
#[derive(Clone, Copy, Default)]
struct Disk {
    /// The free bytes above the reserve. `None` if they are unknown, or if the disk is full, which is left
    /// to the rules that consider the other replicas too.
    spare: Option<u64>,
    open_epoch: u32,
    archived_epochs: u32,
}

/// What the primary knows of the room on its disk, in one view.
#[derive(Default)]
pub(super) struct DiskShares {
    disk: Disk,
    refresh_at: Instant,
    all_senders: Unarchived,
    /// The most that the spare bytes and `all_senders` have come to since the archive last kept up.
    most_room: u64,
    /// Whether history is piling up, and that is what takes the room.
    is_piling_up: bool,
}

impl DiskShares {
    /// Reads the state of the disk and the archive, unless it has just done so.
    pub fn refresh(&mut self, cx: &Context, state_machine: &StateMachine, free_bytes: Option<u64>) {
        if cx.now >= self.refresh_at {
            self.refresh_at = cx.now + REFRESH_PERIOD;
            self.observe(Disk {
                spare: free_bytes.and_then(|it| it.checked_sub(cx.tuning.reserve_bytes)),
                open_epoch: state_machine.ended_epochs(),
                archived_epochs: state_machine.stats().archive.archived_epochs,
            });
        }
    }

    fn observe(&mut self, disk: Disk) {
        self.disk = disk;
        let room = disk.spare.unwrap_or(0) + self.all_senders.beyond(disk.archived_epochs);
        let is_behind =
            disk.archived_epochs == 0 || disk.open_epoch >= disk.archived_epochs + LAGGING_EPOCHS;
        self.most_room = room.max(if is_behind { self.most_room } else { 0 });
        self.is_piling_up = is_behind && room >= self.most_room / UNEXPLAINED_LOSS;
    }

    /// Whether a bank may add entries, when it has written `own`. `in_window` counts its entries in the ID window.
    pub fn admits(&self, own: &mut Unarchived, in_window: impl FnOnce() -> u64) -> bool {
        let Some(spare) = self.disk.spare else {
            return true;
        };
        let history = own.beyond(self.disk.archived_epochs) * u64::from(self.is_piling_up);
        let index = match in_window() {
            ..LARGE_WINDOW_SHARE => 0,
            entries => entries.saturating_mul(INDEX_BYTES),
        };
        history.max(index) <= spare.saturating_mul(SHARE_PER_FREE_BYTE)
    }

    /// Counts a request that has been admitted. `own` is its bank's count, unless the operator sent it.
    pub fn charge(&mut self, own: Option<&mut Unarchived>, request: &Request) {
        self.add(
            own,
            request.size() as u64 + request.count() as u64 * ENTRY_OVERHEAD,
        );
    }

    fn add(&mut self, own: Option<&mut Unarchived>, bytes: u64) {
        for count in own.into_iter().chain([&mut self.all_senders]) {
            count.add(self.disk.open_epoch, bytes);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GB: u64 = 1_000_000_000;
    const EPOCH_BYTES: u64 = 45 * GB;

    /// What happens to a disk of 2 TB while three banks offer these bytes in each minute.
    struct Run {
        offered: [u64; 3],
        has_archive: bool,
        /// The minute at which another program takes all but 10 GB.
        crowded_at: u64,
    }

    impl Run {
        /// The first minute at which each bank is refused, and then that at which the disk is full.
        fn stops(&self) -> [Option<u64>; 4] {
            let mut shares = DiskShares::default();
            let mut banks = [(); 3].map(|()| Unarchived::default());
            let mut stops = [None; 4];
            let mut spare = 2000 * GB;
            let mut written = 0;
            for minute in 0..7 * 24 * 60 {
                let open_epoch = (written / EPOCH_BYTES) as u32;
                if minute == self.crowded_at {
                    spare = 10 * GB;
                } else if self.has_archive && minute < self.crowded_at {
                    spare = spare.max(3 * EPOCH_BYTES);
                }
                shares.observe(Disk {
                    spare: Some(spare),
                    open_epoch,
                    archived_epochs: open_epoch.saturating_sub(1) * u32::from(self.has_archive),
                });
                for (nth, own) in banks.iter_mut().enumerate() {
                    let bytes = self.offered[nth];
                    if !shares.admits(own, || 0) {
                        stops[nth].get_or_insert(minute);
                    } else if let Some(left) = spare.checked_sub(bytes) {
                        shares.add(Some(own), bytes);
                        spare = left;
                        written += bytes;
                    } else {
                        stops[3] = Some(minute);
                        return stops;
                    }
                }
            }
            stops
        }
    }

    /// The busiest bank and all the small ones at the planned load, and a bank that sends nothing.
    const PLANNED: Run = Run {
        offered: [60 * 48_000 * 131, 60 * 12_000 * 131, 0],
        has_archive: true,
        crowded_at: u64::MAX,
    };

    #[test]
    fn no_bank_is_refused_at_a_million_entries_a_second_while_the_archive_keeps_up() {
        let offered = [60 * 800_000 * 97, 60 * 200_000 * 97, 0];
        assert_eq!(Run { offered, ..PLANNED }.stops(), [None; 4]);
    }

    #[test]
    fn a_flood_with_no_archive_leaves_the_other_banks_hours_of_room() {
        let mut flooded = PLANNED;
        flooded.has_archive = false;
        flooded.offered[2] = 60 * (1_000_000 * 97 + 10_000_000);
        let [busiest, _, flooder, _] = flooded.stops().map(Option::unwrap_or_default);
        assert!(flooder > 0 && busiest > flooder + 5 * 60);
    }

    #[test]
    fn a_disk_that_something_else_fills_gets_no_bank_refused() {
        for has_archive in [false, true] {
            let run = Run {
                has_archive,
                crowded_at: 10 * 60,
                ..PLANNED
            };
            assert!(matches!(run.stops(), [None, None, None, Some(_)]));
        }
    }

    #[test]
    fn a_bank_whose_ids_alone_would_fill_the_disk_is_refused() {
        let mut shares = DiskShares::default();
        shares.observe(Disk {
            spare: Some(3 * EPOCH_BYTES),
            open_epoch: 500,
            archived_epochs: 500,
        });
        let admits = |entries| shares.admits(&mut Unarchived::default(), || entries);
        assert!(admits(120_000 * 86_400));
        assert!(!admits(500_000 * 86_400));
    }
}
