//! Reads and checks the files of a load, and puts their transfers in the order of their times.

use std::fmt;
use std::path::PathBuf;
use std::time::{SystemTime, UNIX_EPOCH};

use ahash::HashMap;
use mendlog_client::{Account, AccountId, Transfer, TransferKind, Uuid};
use rayon::iter::Either;
use rayon::prelude::*;

use crate::commands::import::derived_id::DerivedId;
use crate::commands::import::records::{Fault, Records};
use crate::commands::import::sheet::{ACCOUNT_COLUMNS, account, undated_transfer};
use crate::commands::import::table::{
    self, Columns, Form, Header, NUMBER, Row, UUID, check_amount_is_whole, malformed,
};
use crate::error::{Error, Result};
use crate::times::{parse_time, parse_with_offset};

const TRANSFER_COLUMNS: Columns = Columns {
    needed: &["from", "to", "amount"],
    optional: &[
        "created_at",
        "id",
        "reference",
        "kind",
        "hold_id",
        "expires_at",
        "timeout_seconds",
        "linked",
        "named_by_date",
    ],
};
const FORM: Form = Form {
    kinds: &[TRANSFER_COLUMNS, ACCOUNT_COLUMNS],
    done: "loaded",
};
/// How many bytes of a file one thread reads at a time.
const PART_SIZE: usize = 1 << 20;
const NANOS_PER_SECOND: u64 = 1_000_000_000;

/// How to read the files' times.
#[derive(clap::Args)]
pub struct Times {
    /// The time of the transfers that have no created_at, such as opening balances. Give the same
    /// time on every run
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    created_at: Option<SystemTime>,
    /// Read the files' times as UTC if they have no offset, instead of refusing them
    #[arg(long)]
    assume_utc: bool,
}

/// A line of one of the files.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place {
    file: u32,
    line: u64,
}

/// A transfer to load, in half the memory of a [`Transfer`].
pub struct Line {
    pub id: Uuid,
    /// Its kept time, in nanoseconds since 1970.
    pub time: u64,
    pub debit: AccountId,
    pub credit: AccountId,
    amount: u64,
    kind: Kind,
    is_derived: bool,
    reference: Box<str>,
    pub place: Place,
}

#[derive(Clone, Copy)]
enum Kind {
    Pay,
    Fund,
    Hold(u32),
    Post(Uuid),
    Void(Uuid),
}

/// All that one run is to load.
#[derive(Default)]
pub struct Files {
    paths: Vec<PathBuf>,
    pub accounts: Vec<(Account, Place)>,
    /// In the order of their times, and then in that of the files.
    pub transfers: Vec<Line>,
    /// Whether any file has the columns of transfers, even with no line.
    pub has_transfers_file: bool,
    /// The indexes of the transfers whose IDs other lines have too. Those with one ID are in order.
    sharing_ids: Vec<usize>,
}

impl Files {
    /// Reads the files, and fails if any line is malformed.
    pub fn read(paths: &[PathBuf], times: &Times) -> Result<Self> {
        let mut files = Self {
            paths: paths.to_vec(),
            ..Self::default()
        };
        let mut faults = Vec::new();
        for (path, file) in paths.iter().zip(0..) {
            let bytes = table::read_file(path)?;
            let added = files.add(&bytes, file, times, &mut faults);
            added.map_err(|it| it.during(path.display()))?;
        }
        files.transfers.par_sort_by_key(|it| it.time);
        faults.extend(files.separate_ids());
        faults.extend(files.repeated_ids(&HashMap::default()));
        faults.extend(files.repeated_accounts());
        files.refuse(faults)?;
        Ok(files)
    }

    /// Fails, and names the lines, if there are any faults.
    pub fn refuse(&self, mut faults: Vec<(Place, Fault)>) -> Result {
        if faults.is_empty() {
            return Ok(());
        }
        faults.sort();
        let named = Vec::from_iter(faults.into_iter().map(|it| (self.name(it.0), it.1)));
        let error = FORM.report(&named);
        Err(error.help("correct them, and run the same command again"))
    }

    /// What follows the word "line" in a message about a place.
    pub fn name(&self, place: Place) -> impl fmt::Display {
        let path = self.paths[place.file as usize].display();
        fmt::from_fn(move |f| write!(f, "{} of {path}", place.line))
    }

    fn add(
        &mut self,
        bytes: &[u8],
        file: u32,
        times: &Times,
        faults: &mut Vec<(Place, Fault)>,
    ) -> Result {
        let text = table::text_of(bytes)?;
        let (header, records) = FORM.open(&text).map_err(with_help_for_postgresql)?;
        if header.columns == ACCOUNT_COLUMNS {
            let parse = |row: Row, place| Ok((account(row)?, place));
            read_rows(records, &header, file, parse, (&mut self.accounts, faults));
            return Ok(());
        }
        if header.index_of("created_at").is_none() && times.created_at.is_none() {
            return Err(malformed("there is no column \"created_at\"")
                .help("add each transfer's time, or give them all one with --created-at"));
        }
        self.has_transfers_file = true;
        let has_commas = records.delimiter() == ',';
        let parse = |row: Row, place| {
            if has_commas {
                check_amount_is_whole(row, |it| times.line(it, place).is_ok())?;
            }
            times.line(row, place)
        };
        read_rows(records, &header, file, parse, (&mut self.transfers, faults));
        Ok(())
    }

    /// Gives a file's identical lines with no ID different ones, and notes the lines that were given one ID.
    /// Returns the lines with no ID that another file has too.
    fn separate_ids(&mut self) -> Vec<(Place, Fault)> {
        let mut ids = Vec::from_iter(self.transfers.iter().map(|it| it.id).zip(0..));
        ids.par_sort_unstable();
        let mut faults = Vec::new();
        for same in ids.chunk_by(|a, b| a.0 == b.0).filter(|it| it.len() > 1) {
            if same.iter().any(|it| !self.transfers[it.1].is_derived) {
                self.sharing_ids.extend(same.iter().map(|it| it.1));
                continue;
            }
            let first = self.transfers[same[0].1].place;
            let name = self.name(first).to_string();
            for (&(_, index), repeat) in same[1..].iter().zip(2..) {
                let line: &mut Line = &mut self.transfers[index];
                if line.place.file == first.file {
                    line.id = derived_id(&line.transfer(), repeat);
                    continue;
                }
                let fault = format!(
                    "it is the same as line {name}, so a file may have been given twice; if both happened, give them ids"
                );
                faults.push((line.place, fault));
            }
        }
        faults
    }

    /// The lines that take an ID which an earlier line has taken for the same bank. A line takes it for the
    /// debited bank and, if it closes a hold, for the credited one. `unlisted` has the banks of accounts that
    /// the files do not list. An account whose bank is unknown is compared only with itself.
    pub fn repeated_ids(&self, unlisted: &HashMap<AccountId, u32>) -> Vec<(Place, Fault)> {
        if self.sharing_ids.is_empty() {
            return Vec::new();
        }
        let mut banks = unlisted.clone();
        banks.extend(self.accounts.iter().map(|it| (it.0.id, it.0.bank)));
        let mut owners = HashMap::default();
        let mut faults = Vec::new();
        for line in self.sharing_ids.iter().map(|&it| &self.transfers[it]) {
            let payee = matches!(line.kind, Kind::Post(_) | Kind::Void(_)).then_some(line.credit);
            let mut firsts = [line.debit].into_iter().chain(payee).map(|account| {
                let owner = banks.get(&account).ok_or(account);
                *owners.entry((line.id, owner)).or_insert(line.place)
            });
            if let Some(first) = firsts.find(|&it| it != line.place) {
                let name = self.name(first);
                let fault = format!("its id is also on line {name}, for the same bank");
                faults.push((line.place, fault));
            }
        }
        faults
    }

    fn repeated_accounts(&self) -> Vec<(Place, Fault)> {
        let mut ids = Vec::from_iter(self.accounts.iter().map(|it| (it.0.id, it.1)));
        ids.par_sort_unstable();
        let repeats = ids.array_windows().filter(|[a, b]| a.0 == b.0);
        let fault = |first| format!("its id is also on line {}", self.name(first));
        repeats.map(|[a, b]| (b.1, fault(a.1))).collect()
    }
}

/// Adds what to do if a file that PostgreSQL wrote has no header, or the wrong names in it.
pub fn with_help_for_postgresql(error: Error) -> Error {
    error.help("from PostgreSQL, use COPY (SELECT ... AS ...) TO ... WITH (FORMAT csv, HEADER)")
}

/// Parses records on every core, and appends the results in order.
fn read_rows<T: Send>(
    records: Records,
    header: &Header,
    file: u32,
    parse: impl Fn(Row, Place) -> Result<T, Fault> + Sync,
    (items, faults): (&mut Vec<T>, &mut Vec<(Place, Fault)>),
) {
    let has_tabs = records.delimiter() == '\t';
    let parts = records.split(PART_SIZE).into_par_iter();
    let results = parts.flatten_iter().map(|record| {
        let line = record.line;
        let place = Place { file, line };
        let parsed = record.fields.and_then(|fields| {
            let row = header.row(&fields)?;
            check_escapes(row, has_tabs)?;
            parse(row, place)
        });
        parsed.map_err(|fault| (place, fault))
    });
    let (parsed, faulty): (Vec<T>, Vec<_>) = results.partition_map(|it| match it {
        Ok(item) => Either::Left(item),
        Err(fault) => Either::Right(fault),
    });
    match items.is_empty() {
        true => *items = parsed,
        false => items.extend(parsed),
    }
    faults.extend(faulty);
}

/// Refuses what PostgreSQL's text format means as a null or an escape. It would be loaded as it is written.
fn check_escapes(row: Row, has_tabs: bool) -> Result<(), Fault> {
    let bare = row.fields.iter().filter(|it| !it.is_quoted);
    let mut texts = bare.map(|it| &it.text);
    match texts.find(|it| *it == "\\N" || has_tabs && it.contains('\\')) {
        Some(text) => Err(format!(
            "{text} may be a null or an escape of PostgreSQL's text format; export the table with (FORMAT csv, HEADER), or put the field in quotes"
        )),
        None => Ok(()),
    }
}

/// The ID of the `repeat`th of some identical lines that have none. It must never change, so it leaves out
/// white space around the reference.
fn derived_id(transfer: &Transfer, repeat: u64) -> Uuid {
    let name = format!("loaded at {}", transfer.created_at.unwrap_or(0));
    let trimmed = Transfer {
        reference: transfer.reference.trim_ascii().to_owned(),
        ..transfer.clone()
    };
    let contents = DerivedId::first(&name, &trimmed).contents;
    DerivedId { contents, repeat }.id()
}

impl Times {
    fn line(&self, row: Row, place: Place) -> Result<Line, Fault> {
        let default = self.created_at.map(nanoseconds).transpose()?;
        let time = self.time(row, "created_at")?.or(default);
        let time = time.ok_or("it has no created_at")?;
        if time > nanoseconds(SystemTime::now())? {
            Err("its time is in the future, by this machine's clock; check its time zone")?;
        }
        let mut transfer = undated_transfer(row, self.timeout(row, time)?)?;
        // A bank's repeat must match the reference, so keep all that is in quotes.
        row.exact_text("reference")
            .clone_into(&mut transfer.reference);
        // The lines of a chain have all happened, so they need no link.
        transfer.linked = false;
        transfer.created_at = Some(time);
        transfer.loaded = true;
        let id = row.optional("id", UUID)?;
        transfer.id = id.unwrap_or_else(|| derived_id(&transfer, 1));
        transfer.check().map_err(|error| error.to_string())?;
        Ok(Line {
            id: transfer.id,
            time,
            debit: transfer.debit,
            credit: transfer.credit,
            amount: transfer.amount,
            kind: match transfer.kind {
                TransferKind::Hold { timeout_seconds } => Kind::Hold(timeout_seconds),
                TransferKind::Post { hold_id } => Kind::Post(hold_id),
                TransferKind::Void { hold_id } => Kind::Void(hold_id),
                _ if transfer.funding => Kind::Fund,
                _ => Kind::Pay,
            },
            is_derived: id.is_none(),
            reference: transfer.reference.into(),
            place,
        })
    }

    /// The timeout of a hold that was placed at `time`. It is rounded up, so that no hold expires early.
    fn timeout(&self, row: Row, time: u64) -> Result<Option<u32>, Fault> {
        let timeout = row.optional("timeout_seconds", NUMBER)?;
        let Some(deadline) = self.time(row, "expires_at")? else {
            return Ok(timeout);
        };
        if timeout.is_some() {
            Err("it has both expires_at and timeout_seconds")?;
        }
        if !row.text("kind").eq_ignore_ascii_case("hold") {
            Err("it has expires_at, so its kind must be hold")?;
        }
        let seconds = deadline.saturating_sub(time).div_ceil(NANOS_PER_SECOND);
        let seconds = u32::try_from(seconds).ok().filter(|&it| it > 0);
        let fault = "expires_at must be after created_at, by under 136 years";
        Ok(Some(seconds.ok_or(fault)?))
    }

    fn time(&self, row: Row, column: &str) -> Result<Option<u64>, Fault> {
        let text = row.text(column);
        if text.is_empty() {
            return Ok(None);
        }
        let time = match parse_with_offset(text) {
            Some(time) => time,
            None => match parse_time(text) {
                Ok(time) if self.assume_utc => time,
                Ok(_) => Err(format!(
                    "{column} {text:?} has no time zone; add its offset, such as +01:00, or give --assume-utc"
                ))?,
                Err(rule) => Err(format!("{column} {text:?} is malformed: {rule}"))?,
            },
        };
        nanoseconds(time).map(Some)
    }
}

fn nanoseconds(time: SystemTime) -> Result<u64, Fault> {
    let nanos = time.duration_since(UNIX_EPOCH).unwrap_or_default();
    let nanos = u64::try_from(nanos.as_nanos()).ok().filter(|&it| it > 0);
    Ok(nanos.ok_or("a time must be after the start of 1970, and before 2554")?)
}

impl Line {
    /// The transfer, as it is sent and as the log gives it back.
    pub fn transfer(&self) -> Transfer {
        Transfer {
            id: self.id,
            kind: match self.kind {
                Kind::Pay | Kind::Fund => TransferKind::Immediate,
                Kind::Hold(timeout_seconds) => TransferKind::Hold { timeout_seconds },
                Kind::Post(hold_id) => TransferKind::Post { hold_id },
                Kind::Void(hold_id) => TransferKind::Void { hold_id },
            },
            debit: self.debit,
            credit: self.credit,
            amount: self.amount,
            linked: false,
            firm: false,
            funding: matches!(self.kind, Kind::Fund),
            reference: self.reference.to_string(),
            attachment: Vec::new(),
            reason: String::new(),
            created_at: Some(self.time),
            named_by_date: false,
            id_checked: false,
            up_to: None,
            despite_freeze: false,
            loaded: true,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STRICT: Times = Times {
        created_at: None,
        assume_utc: false,
    };

    fn read(texts: &[&str], times: &Times) -> Result<Vec<Transfer>, String> {
        let directory = tempfile::tempdir().unwrap();
        let paths =
            Vec::from_iter((0..texts.len()).map(|it| directory.path().join(format!("{it}.csv"))));
        for (path, text) in paths.iter().zip(texts) {
            std::fs::write(path, text).unwrap();
        }
        let files = Files::read(&paths, times).map_err(|it| format!("{it:?}"))?;
        Ok(files.transfers.iter().map(Line::transfer).collect())
    }

    #[test]
    fn every_way_of_saving_a_file_gives_the_same_transfers() {
        let clean = "from,to,amount,created_at,reference\n\
                     1,2,5,2024-06-01T11:00:00.25Z,Zoë\n1,3,7,2024-06-01T10:00:00Z,\n";
        let expected = read(&[clean], &STRICT).unwrap();
        assert_eq!([expected[0].amount, expected[1].amount], [7, 5]);
        for form in [
            format!("\u{feff}{}", clean.replace('\n', "\r\n")),
            clean.replace(',', "\t"),
            clean
                .replace('T', " ")
                .replace('Z', "+00")
                .replace("+00oë", "Zoë"),
            clean.replace("T11:00:00.25Z", " 16:30:00.25+05:30"),
            clean.replace("06-01T10:00:00Z", "05-31 23:00:00-11"),
            clean.replace("Zoë", "\"Zoë\"").replace(",\n", ",\"\"\n"),
        ] {
            assert_eq!(read(&[&form], &STRICT).unwrap(), expected, "{form}");
        }
        let utc = Times {
            assume_utc: true,
            ..STRICT
        };
        assert_eq!(read(&[&clean.replace("Z,", ",")], &utc).unwrap(), expected);
    }

    #[test]
    fn identical_lines_are_different_transfers_and_the_recipe_for_their_ids_is_fixed() {
        let file = "from,to,amount,created_at\n1,2,5,2024-06-01T10:00:00Z\n";
        let error = read(&[file, file], &STRICT).unwrap_err();
        assert!(error.contains("given twice"), "{error}");
        let twice = format!("{file}1,2,5,2024-06-01T10:00:00Z\n");
        let ids = read(&[&twice], &STRICT).unwrap();
        assert_eq!(
            [0, 1].map(|it| ids[it].id.to_string()),
            [
                "693905be-de1f-8a37-98c6-cb1028e5eef5",
                "8436e9a9-068a-86d8-95ba-7bcd816e6b8e"
            ]
        );
    }

    #[test]
    fn a_quoted_reference_is_kept_as_it_is_and_its_derived_id_is_that_of_the_trimmed_one() {
        let read_one = |reference: &str| {
            let file = format!(
                "from,to,amount,created_at,reference\r\n1,2,5,2024-06-01T10:00:00Z,{reference}\r\n"
            );
            read(&[&file], &STRICT).unwrap().remove(0)
        };
        let plain = read_one("No 88");
        for (written, meant) in [
            ("\" No 88 \"", " No 88 "),
            ("\"No 88 \"  ", "No 88 "),
            ("\"No 88\" ", "No 88"),
            (" No 88 ", "No 88"),
        ] {
            let transfer = read_one(written);
            assert_eq!((&*transfer.reference, transfer.id), (meant, plain.id));
        }
    }

    #[test]
    fn only_lines_of_different_banks_may_have_one_id() {
        let accounts = "id,bank,currency\n1,1,GBP\n2,2,GBP\n3,3,GBP\n4,1,GBP\n";
        let id = Uuid::new_v4();
        let legs = |first: &str, second: &str| {
            let rest = format!("5,{id},2024-06-01T10:00:00Z");
            let header = "from,to,kind,hold_id,amount,id,created_at";
            let file = format!("{header}\n{first},{rest}\n{second},{rest}\n");
            read(&[accounts, &file], &STRICT)
        };
        assert_eq!(legs("1,2,,", "2,3,,").unwrap().len(), 2);
        let post = format!("1,2,post,{}", Uuid::new_v4());
        for refused in [legs("1,2,,", "4,3,,"), legs(&post, "2,3,,")] {
            assert!(refused.unwrap_err().contains("for the same bank"));
        }
    }

    #[test]
    fn a_hold_ends_no_earlier_than_its_deadline() {
        let file = "from,to,amount,kind,created_at,expires_at\n\
                    1,2,5,hold,2024-01-01 00:00:00.5+00,2024-12-31 01:00:00+01\n";
        let timeout_seconds = 365 * 24 * 3600;
        let kind = read(&[file], &STRICT).unwrap()[0].kind;
        assert_eq!(kind, TransferKind::Hold { timeout_seconds });
    }

    #[test]
    fn a_refusal_names_its_line_and_its_cause() {
        let header = "from,to,amount,created_at,kind,expires_at,reference\n";
        for (line, cause) in [
            ("1,2,5,2024-06-01 10:00:00,,,", "has no time zone"),
            ("1,2,5,2024-06-01,,,", "has no time zone"),
            ("1,2,5,06/01/2024 10:00:00 BST,,,", "is malformed"),
            ("1,2,5,2400-01-01T00:00:00Z,,,", "in the future"),
            ("1,2,5,1970-01-01T00:00:00Z,,,", "after the start of 1970"),
            ("1,2,5,,,,", "has no created_at"),
            ("1,2,5.00,2024-06-01T10:00:00Z,,,", "minor units"),
            ("1,2,5,2024-06-01T10:00:00Z,,,\\N", "text format"),
            ("1,2,5,2024-06-01T10:00:00Z,hold,infinity,", "is malformed"),
            (
                "1,2,5,2024-06-01T10:00:00Z,hold,2024-05-01T10:00:00Z,",
                "must be after",
            ),
            (
                "1,2,5,2024-06-01T10:00:00Z,,2024-07-01T10:00:00Z,",
                "must be hold",
            ),
        ] {
            let error = read(&[header, &format!("{header}{line}\n")], &STRICT).unwrap_err();
            let names_line = error.contains("line 2 of") && error.contains("1.csv");
            assert!(names_line && error.contains(cause), "{line}: {error}");
        }
        let twice = format!(
            "id,from,to,amount,created_at\n{},1,2,5,2024-06-01T10:00:00Z\n",
            Uuid::new_v4()
        );
        for (files, cause) in [
            (&[&twice[..], &twice][..], "its id is also on line 2 of"),
            (&["id,bank,currency\n7,1,GBP\n7,2,GBP\n"], "also on line 2"),
            (&["1\t2\t5\t2024-06-01 10:00:00+00\n"], "FORMAT csv, HEADER"),
            (&["from,to,amount\n1,2,5\n"], "--created-at"),
            (
                &[
                    "from\tto\tamount\tcreated_at\treference\n1\t2\t5\t2024-06-01 10:00:00+00\ta\\\\b\n",
                ],
                "text format",
            ),
        ] {
            let error = read(files, &STRICT).unwrap_err();
            assert!(error.contains(cause), "{files:?}: {error}");
        }
    }
}
