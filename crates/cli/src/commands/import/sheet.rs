//! Parses and validates a whole CSV file, so that every malformed line is reported before any money
//! moves.

use std::collections::HashMap;
use std::io::Read;
use std::str::FromStr;

use csv::StringRecord;
use mendlog_client::{Account, MAX_ITEMS, Transfer, TransferKind, Uuid};

use crate::error::{Context, Error, Exit, Result};
use crate::once::Item;
use crate::times::parse_time;

const ACCOUNT_COLUMNS: Columns = Columns {
    needed: &["id", "bank", "currency"],
    optional: &["overdraft_limit"],
};
const TRANSFER_COLUMNS: Columns = Columns {
    needed: &["from", "to", "amount"],
    optional: &[
        "id",
        "reference",
        "linked",
        "kind",
        "timeout_seconds",
        "hold_id",
        "created_at",
    ],
};
const MOST_FAULTS_SHOWN: usize = 50;
const OPEN_QUOTE: &str = "it opens a quote and does not close it";

/// A description of what is wrong with one line.
pub type Fault = String;

/// The parsed contents of a CSV file.
pub enum Sheet {
    /// Accounts to open.
    Accounts(Lines<Account>),
    /// Transfers to make, and for each one how its ID was derived, unless its line gives the ID.
    Transfers(Lines<Transfer>, Vec<Option<DerivedId>>),
}

/// The items of a file, in order.
pub struct Lines<T> {
    /// One item per line.
    pub items: Vec<T>,
    /// The line number of each item, as an editor shows it.
    pub numbers: Vec<u64>,
}

impl Sheet {
    /// Reads a file. Its header says whether it holds accounts or transfers. `name` is used to
    /// derive IDs for transfers that have none.
    pub fn read(mut file: impl Read, name: Option<&str>) -> Result<Self> {
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes)
            .context("cannot read the file")?;
        let header = reader(&bytes)
            .headers()
            .cloned()
            .map_err(|error| malformed(error.to_string()))?;

        if header.iter().any(|column| column == "currency") {
            ACCOUNT_COLUMNS.check(&header)?;
            return Lines::read(&bytes, &header, account).map(Self::Accounts);
        }
        TRANSFER_COLUMNS.check(&header)?;
        if name.is_none() && header.iter().all(|column| column != "id") {
            return Err(malformed(
                "the file has no id column, so a second run could pay its lines again",
            )
            .help("add a column of UUIDs, or name this import, as in --name payroll-2027-01"));
        }
        let mut ids = name.map(|name| Ids {
            name,
            seen: HashMap::new(),
        });
        let mut derived = Vec::new();
        let lines = Lines::read(&bytes, &header, |row| {
            let (transfer, id) = transfer(row, ids.as_mut())?;
            derived.push(id);
            Ok(transfer)
        })?;
        Ok(Self::Transfers(lines, derived))
    }
}

fn reader(bytes: &[u8]) -> csv::Reader<&[u8]> {
    csv::ReaderBuilder::new()
        .trim(csv::Trim::Headers)
        .flexible(true)
        .from_reader(bytes)
}

/// Whether a quote is still open at the end of `last_record`, which ends with a line ending. The
/// CSV reader accepts that, and takes all the lines that follow the quote for one field.
fn leaves_quote_open(last_record: &[u8]) -> bool {
    let reader = csv::ReaderBuilder::new()
        .has_headers(false)
        .flexible(true)
        .from_reader(last_record.chain(&b"one more line\n"[..]));
    reader.into_byte_records().count() == 1
}

/// Whether a field seems to run from a stray quote on one line to another on a later line. It then
/// has a line break, and the commas of a whole line.
fn swallows_a_line(field: &str, columns: usize) -> bool {
    field.contains(['\r', '\n']) && field.matches(',').count() >= columns - 1
}

fn malformed(message: impl std::fmt::Display) -> Error {
    Error::new(message).exit(Exit::Usage)
}

struct Columns {
    needed: &'static [&'static str],
    optional: &'static [&'static str],
}

impl Columns {
    /// Checks the header. An unknown column is an error, because ignoring a misspelled `linked`
    /// would move money wrongly.
    fn check(&self, header: &StringRecord) -> Result {
        let count = |name: &str| header.iter().filter(|&column| column == name).count();
        let known = |column: &&str| self.needed.contains(column) || self.optional.contains(column);
        let fault = if let Some(column) = header.iter().find(|column| !known(column)) {
            let hint = match column {
                _ if column.contains([';', '\t']) => "; columns must be separated by commas",
                _ if known(&column.to_lowercase().as_str()) => "; columns are named in lower case",
                _ => "",
            };
            format!("line 1: the column {column:?} is unknown{hint}")
        } else if let Some(column) = header.iter().find(|column| count(column) > 1) {
            format!("line 1: the column {column:?} is there twice")
        } else if let Some(column) = self.needed.iter().find(|column| count(column) == 0) {
            format!("line 1: there is no column {column:?}")
        } else {
            return Ok(());
        };
        let needed = self.needed.join(",");
        let optional = self.optional.join(",");
        Err(malformed(fault).help(format!(
            "the first line must name {needed}, and may name {optional}"
        )))
    }
}

impl<T: Item> Lines<T> {
    fn read(
        bytes: &[u8],
        header: &StringRecord,
        mut parse: impl FnMut(Row) -> Result<T, Fault>,
    ) -> Result<Self> {
        if bytes.last().is_some_and(|byte| !b"\r\n".contains(byte)) {
            return Err(malformed(
                "nothing was imported, because the last line has no line ending, so the file may have been cut short",
            )
            .help("if the file is whole, add a line ending to it, which changes no line's ID"));
        }
        let mut lines = Self {
            items: Vec::new(),
            numbers: Vec::new(),
        };
        let mut faults = Vec::new();
        let mut owners = HashMap::new();
        let mut counter = LineCounter {
            bytes,
            offset: 0,
            line: 1,
        };
        for record in reader(bytes).into_byte_records() {
            let record = record?;
            let number = counter.line_at(
                record
                    .position()
                    .map_or(0, |position| position.byte() as usize),
            );
            let item = match StringRecord::from_byte_record(record) {
                Err(_) => Err("it is not UTF-8".to_owned()),
                Ok(record) if record.iter().any(|it| swallows_a_line(it, header.len())) => {
                    Err(OPEN_QUOTE.to_owned())
                }
                Ok(record) if record.len() == header.len() => {
                    // Trim as the reader would have: ASCII white space only.
                    let record = record.iter().map(str::trim_ascii).collect();
                    parse(Row {
                        header,
                        record: &record,
                    })
                }
                Ok(record) => Err(format!(
                    "it has {} fields, not {}",
                    record.len(),
                    header.len()
                )),
            };
            match item.map(|item| (*owners.entry(item.id()).or_insert(number), item)) {
                Ok((owner, item)) if owner == number => {
                    lines.items.push(item);
                    lines.numbers.push(number);
                }
                Ok((owner, _)) => faults.push((number, format!("its id is also on line {owner}"))),
                Err(fault) => faults.push((number, fault)),
            }
        }
        if faults.is_empty() && leaves_quote_open(&bytes[counter.offset..]) {
            faults.push((counter.line, OPEN_QUOTE.to_owned()));
        }
        if faults.is_empty() {
            faults.extend(lines.broken_chain());
        }
        if faults.is_empty() {
            Ok(lines)
        } else {
            Err(report(&faults).help("correct them, and run the same command again"))
        }
    }

    fn broken_chain(&self) -> Option<(u64, Fault)> {
        let mut length = 0;
        for (item, &number) in self.items.iter().zip(&self.numbers) {
            length = if item.is_linked() { length + 1 } else { 0 };
            if length == MAX_ITEMS {
                return Some((
                    number,
                    "its chain is longer than 10,000 transfers".to_owned(),
                ));
            }
        }
        let last = *self.numbers.last()?;
        (length > 0).then(|| (last, "the last line cannot be linked".to_owned()))
    }
}

/// The error that names the faulty lines.
pub fn report(faults: &[(u64, Fault)]) -> Error {
    let mut text = "nothing was imported, because of these lines:".to_owned();
    for (number, fault) in faults.iter().take(MOST_FAULTS_SHOWN) {
        text += &format!("\n  line {number}: {fault}");
    }
    if faults.len() > MOST_FAULTS_SHOWN {
        text += &format!("\n  and {} more", faults.len() - MOST_FAULTS_SHOWN);
    }
    malformed(text)
}

/// Computes line numbers. The CSV reader reports a record as starting where the previous one ended,
/// which is a line too early after CRLF or a blank line.
struct LineCounter<'a> {
    bytes: &'a [u8],
    offset: usize,
    line: u64,
}

impl LineCounter<'_> {
    fn line_at(&mut self, offset: usize) -> u64 {
        let start = offset
            + self.bytes[offset..]
                .iter()
                .take_while(|byte| b"\r\n".contains(byte))
                .count();
        self.line += self.bytes[self.offset..start]
            .iter()
            .filter(|&&byte| byte == b'\n')
            .count() as u64;
        self.offset = start;
        self.line
    }
}

struct Row<'a> {
    header: &'a StringRecord,
    record: &'a StringRecord,
}

impl Row<'_> {
    /// Parses a field. `None` if the column is absent or the field is empty.
    fn optional<T: FromStr>(&self, column: &str, should_be: &str) -> Result<Option<T>, Fault> {
        let field = self
            .header
            .iter()
            .zip(self.record)
            .find(|&(name, text)| name == column && !text.is_empty());
        let parse = |(_, text): (_, &str)| {
            text.parse()
                .map_err(|_| format!("{column} {text:?} is not {should_be}"))
        };
        field.map(parse).transpose()
    }

    fn needed<T: FromStr>(&self, column: &str, should_be: &str) -> Result<T, Fault> {
        self.optional(column, should_be)?
            .ok_or_else(|| format!("it has no {column}"))
    }

    fn word(&self, column: &str) -> Result<String, Fault> {
        Ok(self
            .optional::<String>(column, "text")?
            .unwrap_or_default()
            .to_lowercase())
    }
}

const NUMBER: &str = "a whole number";
const AMOUNT: &str = "a whole number of minor units";
const UUID: &str = "a UUID";

fn account(row: Row) -> Result<Account, Fault> {
    let account = Account {
        id: row.needed("id", NUMBER)?,
        bank: row.needed("bank", NUMBER)?,
        currency: row.needed("currency", "text")?,
        overdraft_limit: row.optional("overdraft_limit", AMOUNT)?.unwrap_or(0),
    };
    account.check().map_err(|error| error.to_string())?;
    Ok(account)
}

fn transfer(row: Row, ids: Option<&mut Ids>) -> Result<(Transfer, Option<DerivedId>), Fault> {
    let timeout = row.optional("timeout_seconds", NUMBER)?;
    let hold = row.optional("hold_id", UUID)?;
    let kind = match (row.word("kind")?.as_str(), timeout, hold) {
        ("" | "pay", None, None) => TransferKind::Immediate,
        ("hold", Some(timeout_seconds), None) => TransferKind::Hold { timeout_seconds },
        ("post", None, Some(hold_id)) => TransferKind::Post { hold_id },
        ("void", None, Some(hold_id)) => TransferKind::Void { hold_id },
        _ => Err("kind must be pay, hold with a timeout_seconds, or post or void with a hold_id")?,
    };
    let mut transfer = Transfer {
        id: Uuid::nil(),
        kind,
        debit: row.needed("from", NUMBER)?,
        credit: row.needed("to", NUMBER)?,
        amount: row.needed("amount", AMOUNT)?,
        linked: match row.word("linked")?.as_str() {
            "" | "false" => false,
            "true" => true,
            other => Err(format!("linked {other:?} is not true or false"))?,
        },
        reference: row.optional("reference", "text")?.unwrap_or_default(),
        reason: String::new(),
        created_at: None,
    };
    let mut derived = None;
    transfer.id = match (row.optional("id", UUID)?, ids) {
        (Some(id), _) => id,
        (None, Some(ids)) => derived.insert(ids.next(&transfer)).id(),
        (None, None) => Err("it has no id, and the import has no --name to make one from")?,
    };
    if let Some(text) = row.optional::<String>("created_at", "text")? {
        let date = parse_time(&text)
            .map_err(|rule| format!("created_at {text:?} is malformed: {rule}"))?;
        transfer = transfer.clone().with_id_and_date(transfer.id, date);
    }
    transfer.check().map_err(|error| error.to_string())?;
    Ok((transfer, derived))
}

/// What a derived ID is made from.
#[derive(Clone, Copy)]
pub struct DerivedId {
    /// The hash of the import's name and the line's contents. Identical lines share it.
    pub contents: blake3::Hash,
    /// Which of the identical lines this is, from 1.
    pub repeat: u64,
}

impl DerivedId {
    /// The transfer ID.
    pub fn id(self) -> Uuid {
        let hash = blake3::keyed_hash(self.contents.as_bytes(), &self.repeat.to_le_bytes());
        uuid::Builder::from_custom_bytes(
            *hash.as_bytes().first_chunk().expect("a hash is 32 bytes"),
        )
        .into_uuid()
    }
}

/// Derives a transfer's ID from the import's name, the line's contents, and the number of identical
/// lines before it.
///
/// The line number and the file's hash are not used, because adding or correcting one line would
/// then give the others new IDs, and pay them again. For the same reason this derivation must never
/// change.
struct Ids<'a> {
    name: &'a str,
    seen: HashMap<blake3::Hash, u64>,
}

impl Ids<'_> {
    fn next(&mut self, transfer: &Transfer) -> DerivedId {
        let (kind, detail) = match transfer.kind {
            TransferKind::Immediate => (0, 0),
            TransferKind::Hold { timeout_seconds } => (1, timeout_seconds.into()),
            TransferKind::Post { hold_id } => (2, hold_id.as_u128()),
            TransferKind::Void { hold_id } | TransferKind::Expire { hold_id } => {
                (3, hold_id.as_u128())
            }
            TransferKind::Return { original } => (4, original.position.into()),
        };
        let Transfer {
            debit,
            credit,
            amount,
            reference,
            ..
        } = transfer;
        let name = self.name;
        let length = self.name.len();
        let contents = blake3::hash(
            format!("{length},{name},{kind},{detail},{debit},{credit},{amount},{reference}")
                .as_bytes(),
        );
        let repeats = self.seen.entry(contents).or_default();
        *repeats += 1;
        DerivedId {
            contents,
            repeat: *repeats,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ids(text: &str, name: &str) -> Vec<Uuid> {
        let Ok(Sheet::Transfers(lines, _)) = Sheet::read(text.as_bytes(), Some(name)) else {
            panic!("{text}")
        };
        lines.items.iter().map(|transfer| transfer.id).collect()
    }

    fn error_of(text: &str, name: Option<&str>) -> String {
        format!(
            "{:?}",
            Sheet::read(text.as_bytes(), name)
                .err()
                .expect("it is malformed")
        )
    }

    #[test]
    fn a_line_keeps_its_id_when_others_are_added_or_columns_move() {
        let first = ids("from,to,amount\n1,2,5\n1,2,5\n1,3,7\n", "may");
        let edited = ids(
            "\u{feff}amount,from,to\r\n9,1,4\r\n7,1,3\r\n5,1,2\r\n5,1,2\r\n",
            "may",
        );
        assert_ne!(first[0], first[1]);
        assert_eq!(edited[1..], [first[2], first[0], first[1]]);
        assert_ne!(ids("from,to,amount\n1,2,5\n", "june")[0], first[0]);
    }

    #[test]
    fn the_recipe_for_ids_is_that_of_earlier_versions() {
        assert_eq!(
            ids("from,to,amount,reference\n1,2,5,rent\n", "may")[0].to_string(),
            "c3a961e6-e832-8357-8685-5deee80fa102"
        );
    }

    /// The IDs are those that the release before level 3 gave to these lines.
    #[test]
    fn repeated_padded_quoted_linked_and_dated_lines_keep_the_ids_of_earlier_versions() {
        let text = "from,to,amount,reference,linked,created_at\r\n\
                    1,2,5,rent,,\r\n 1 , 2 ,5,\" rent \",true,2027-01-02\r\n\
                    1,2,5,\"a,\"\"b\"\"\nc\",,\r\n1,2,5,\u{a0}rent\u{a0},,\r\n";
        let ids: Vec<_> = ids(text, "may").iter().map(Uuid::to_string).collect();
        assert_eq!(
            ids,
            [
                "c3a961e6-e832-8357-8685-5deee80fa102",
                "02251909-3b63-8b66-b7cc-0d32440b5426",
                "300f7ab7-519c-8e1d-8f37-3c0884279091",
                "ccf67598-d65b-8cfb-9a95-342ec0b3f495"
            ]
        );
    }

    #[test]
    fn a_file_that_is_cut_short_or_has_a_stray_quote_is_refused() {
        let header = "from,to,amount,reference\n";
        for (lines, fault) in [
            ("1,2,5,Rent\n1,2,250000,", "no line ending"),
            ("1,2,5,\"Rent\n1,2,700,Gas\n", "line 2: it opens a quote"),
            ("1,2,5,\"Rent\n1,2,7,\"Gas\n", "line 2: it opens a quote"),
            ("1,2,5,\"\n1,2,7,\"\n", "line 2: it opens a quote"),
            ("1,2,5,Gas\n1,2,5,\"Rent for\n", "line 3: it opens a quote"),
        ] {
            let error = error_of(&format!("{header}{lines}"), Some("may"));
            assert!(error.contains(fault), "{lines:?}: {error}");
        }
        assert!(error_of("id,bank,currency,overdraft_limit\n1,1,GBP,10", None).contains("ending"));
        assert_eq!(ids(header, "may"), [] as [Uuid; 0]);
        assert_eq!(ids(&format!("{header}1,2,5,6\" pipe\n\n"), "may").len(), 1);
    }

    #[test]
    fn every_bad_line_is_named_as_an_editor_counts() {
        let text = "from,to,amount,reference\r\n1,2,5,\"two\r\nlines\"\r\n\r\n1,2,5.50,\r\n1,1,5,\r\n1,2\r\n";
        let error_of = error_of(text, Some("may"));
        for expected in [
            "line 5: amount",
            "line 6: the debit and credit",
            "line 7: it has 2 fields",
        ] {
            assert!(error_of.contains(expected), "{error_of}");
        }
    }

    #[test]
    fn a_file_that_could_move_money_wrongly_is_refused() {
        let id = Uuid::new_v4();
        assert!(error_of("from,to,amount\n1,2,5\n", None).contains("no id column"));
        assert!(error_of("from,to,amount,linkd\n", Some("may")).contains("linkd"));
        assert!(
            error_of("from,to,amount,linked\n1,2,5,true\n", Some("may"))
                .contains("line 2: the last")
        );
        let twice = format!("id,from,to,amount\n{id},1,2,5\n{id},1,2,5\n");
        assert!(error_of(&twice, None).contains("line 3: its id is also on line 2"));
    }
}
