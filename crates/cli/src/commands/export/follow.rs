//! Follows the log into a series of files, in which each entry appears exactly once.
//!
//! A file is written under another name, then the cursor is moved past it, and then it is renamed. The
//! cursor names the file, so a run that was killed in between is finished by the next. No published file
//! is read or changed again, and a loader may delete it.

use std::fs::{self, File, TryLockError};
use std::io::ErrorKind;
use std::mem::take;
use std::path::PathBuf;

use mendlog_client::Entry;
use serde::{Deserialize, Serialize};
use serde_json::json;
use tokio::time::{Instant, timeout};

use super::Args;
use super::entries::{self, Owners, Row};
use super::source::{PART_ENTRIES, Source, restored};
use super::table::{FileFormat, Table};
use super::totals::Sums;
use crate::error::{Context, Error, Exit, Result};
use crate::output;

/// A file is ended once it has this many entries.
const FILE_ENTRIES: u64 = 4_000_000;
const CURSOR_FILE: &str = "cursor.json";
const LOG_DIRECTORY: &str = "log";

/// How far the log has been exported.
#[derive(Serialize, Deserialize)]
struct Cursor {
    format: FileFormat,
    incarnation: u64,
    position: u64,
    /// The time of the entry at `position`, which tells this ledger from another.
    time: u64,
    /// The name of the file that ends at `position`.
    last_file: Option<String>,
    /// The cycle of the next entry, and the sums of its entries so far.
    cycle: u64,
    sums: Sums,
}

/// A file that has not been published yet.
struct Part {
    table: Table<Row>,
    name: String,
    first: u64,
    began: Instant,
    /// The rows that `table` has yet to be given.
    rows: Vec<Row>,
}

struct Follower<'a> {
    args: &'a Args,
    source: &'a Source,
    owners: Owners,
    /// It is ahead of the stored cursor by the entries in `part`.
    cursor: Cursor,
    part: Option<Part>,
}

/// Follows the log until the process is stopped.
pub async fn run(args: &Args, source: &Source) -> Result {
    let lock = File::open(&args.to)?;
    match lock.try_lock() {
        Err(TryLockError::WouldBlock) => {
            return Err(Error::new(format!(
                "another export is following the log into {}",
                args.to.display()
            )));
        }
        locked => locked?,
    }
    let mut follower = Follower {
        args,
        source,
        owners: Owners::default(),
        cursor: Cursor::load(args, source).await?,
        part: None,
    };
    follower.publish()?;
    follower.follow().await
}

impl Cursor {
    async fn load(args: &Args, source: &Source) -> Result<Self> {
        let log = args.to.join(LOG_DIRECTORY);
        fs::create_dir_all(&log).context(format!("cannot make {}", log.display()))?;
        let path = args.to.join(CURSOR_FILE);
        let failure = format!("cannot read {}", path.display());
        let cursor: Self = match fs::read(&path) {
            Err(error)
                if error.kind() == ErrorKind::NotFound && log.read_dir()?.next().is_none() =>
            {
                return Self::at_cycle(args, source).await;
            }
            bytes => serde_json::from_slice(&bytes.context(&failure)?).context(&failure)?,
        };
        if cursor.format != args.format {
            return Err(Error::new(format!(
                "{} was begun with another --format",
                args.to.display()
            ))
            .exit(Exit::Usage));
        }
        Ok(cursor)
    }

    async fn at_cycle(args: &Args, source: &Source) -> Result<Self> {
        let mut cursor = Self {
            format: args.format,
            incarnation: 0,
            position: 0,
            time: 0,
            last_file: None,
            cycle: args.cycle.unwrap_or(1),
            sums: Sums::default(),
        };
        if cursor.cycle > 1 {
            let before = source.client().cycle(Some(cursor.cycle - 1), None).await?;
            cursor.incarnation = source.incarnation(before.closed_at).await?;
            cursor.position = before.last_position;
            cursor.time = before.closed_at;
        }
        Ok(cursor)
    }
}

impl Follower<'_> {
    async fn follow(&mut self) -> Result {
        let Cursor {
            position,
            incarnation,
            time,
            ..
        } = self.cursor;
        let client = self.source.client();
        let after = |position| client.read_log(position).in_incarnation(incarnation);
        if let Some(before) = position.checked_sub(1) {
            // The first read fails, and says how far to go back, if a restore has given up the entry.
            let last = match after(position).limit(1).next().await {
                // With no restore since, the cursor is beyond the end of the log.
                Err(mendlog_client::Error::StaleCursor(_))
                    if self.source.incarnation(0).await.ok() == Some(incarnation) =>
                {
                    None
                }
                Err(error) => return Err(explain(error)),
                Ok(_) => after(before).limit(1).next().await.map_err(explain)?,
            };
            if last.is_none_or(|it| it[0].time != time) {
                return Err(Error::new(format!(
                    "{} was exported from another ledger",
                    self.args.to.display()
                ))
                .help("check --addresses, or give another --to"));
            }
        }
        let listing = self
            .source
            .each_account(|_, it| _ = self.owners.add(&it.account));
        listing.await?;

        let mut feed = after(position).follow();
        loop {
            let age = self.part.as_ref().map(|it| it.began.elapsed());
            let next = match age.map(|it| self.args.every.saturating_sub(it)) {
                Some(left) if left.is_zero() => None,
                Some(left) => timeout(left, feed.next()).await.ok(),
                None => Some(feed.next().await),
            };
            let Some(entries) = next else {
                self.end_file()?;
                continue;
            };
            for entry in entries.map_err(explain)?.ok_or_else(restored)? {
                self.cursor.incarnation = feed.incarnation();
                self.add(entry).await?;
            }
        }
    }

    async fn add(&mut self, entry: Entry) -> Result {
        let cursor = &mut self.cursor;
        let row = self.owners.row(cursor.cycle, entry)?;
        if let Some(account) = entries::opened(&row.entry) {
            self.owners.add(account);
        }
        cursor.position = row.entry.position;
        cursor.time = row.entry.time;
        cursor.sums.add(&row);
        let closes_cycle = entries::closes_cycle(&row.entry);
        if closes_cycle {
            let cycle = self.source.client().cycle(Some(cursor.cycle), None).await?;
            take(&mut cursor.sums).check(&cycle)?;
            cursor.cycle += 1;
        }

        let part = match &mut self.part {
            Some(part) => part,
            none => none.insert(Part::begin(self.args, cursor.position)?),
        };
        part.rows.push(row);
        if part.rows.len() == PART_ENTRIES {
            part.table.write(&part.rows)?;
            part.rows.clear();
        }
        if closes_cycle || cursor.position + 1 - part.first == FILE_ENTRIES {
            self.end_file()?;
        }
        Ok(())
    }

    fn end_file(&mut self) -> Result {
        let Some(mut part) = self.part.take() else {
            return Ok(());
        };
        part.table.write(&part.rows)?;
        part.table.finish()?;
        // The file's name must be durable before the cursor passes it.
        File::open(&self.args.to)?.sync_all()?;
        let path = self.args.to.join(LOG_DIRECTORY).join(&part.name);
        self.cursor.last_file = Some(part.name);
        let cursor = serde_json::to_string(&self.cursor)?;
        output::replace_file(&self.args.to.join(CURSOR_FILE), &cursor, 0o666)?;
        self.publish()?;

        let last = self.cursor.position;
        let summary = json!({"file": path.to_string_lossy(), "first_position": part.first, "last_position": last});
        let line = || {
            format!(
                "Wrote positions {} to {last} to {}.",
                part.first,
                path.display()
            )
        };
        self.args.output.print_one(&summary, line)
    }

    /// Moves the cursor's last file into place, unless that has been done.
    fn publish(&self) -> Result {
        let Some(name) = &self.cursor.last_file else {
            return Ok(());
        };
        let log = self.args.to.join(LOG_DIRECTORY);
        match fs::rename(partial_path(self.args, name), log.join(name)) {
            Err(error) if error.kind() == ErrorKind::NotFound && log.exists() => return Ok(()),
            renamed => renamed.context(format!("cannot move {name} to {}", log.display()))?,
        }
        Ok(File::open(log)?.sync_all()?)
    }
}

impl Part {
    fn begin(args: &Args, first: u64) -> Result<Self> {
        let name = args.format.file_name(&format!("entries-{first:020}"));
        Ok(Self {
            table: Table::create(&partial_path(args, &name), args.format, entries::COLUMNS)?,
            name,
            first,
            began: Instant::now(),
            rows: Vec::new(),
        })
    }
}

fn partial_path(args: &Args, name: &str) -> PathBuf {
    args.to.join(format!(".{name}.partial"))
}

fn explain(error: mendlog_client::Error) -> Error {
    match error {
        mendlog_client::Error::StaleCursor(why) => Error::new(why)
            .help("delete the rows of that position's cycle and of later ones from wherever you loaded them")
            .help("then follow into a new directory, with that --cycle"),
        other => other.into(),
    }
}
