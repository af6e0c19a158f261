//! Parses and validates a whole CSV file, so that every malformed line is reported before any money
//! moves.

use std::collections::HashMap;
use std::str::FromStr;

use mendlog_client::{Account, MAX_ITEMS, Transfer, TransferKind, Uuid};

use super::amount_comma::may_be_one_number;
use super::derived_id::{DerivedId, Ids};
use super::records::{Fault, Field, Records};
use crate::error::{Error, Exit, Result};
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
        "named_by_date",
    ],
};
const MOST_FAULTS_SHOWN: usize = 50;
/// How many records are searched for a header that is not the first, to say where it is.
const MOST_TITLE_LINES: usize = 20;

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
    pub fn read(bytes: &[u8], name: Option<&str>) -> Result<Self> {
        let text = mendlog_text::decode(bytes).map_err(|cause| {
            malformed(format!("the file cannot be read as text: {cause}"))
                .help("in a spreadsheet, save it as \"CSV UTF-8\"")
        })?;
        let mut records = Records::new(&text);
        let header = Header::read(&mut records)?;
        if !text.trim_end_matches(' ').ends_with(['\r', '\n']) {
            return Err(malformed(
                "nothing was imported, because the last line has no line ending, so the file may have been cut short",
            )
            .help("if the file is whole, add a line ending to it, which changes no line's ID"));
        }
        if header.is_for_accounts() {
            return Lines::read(records, &header, account).map(Self::Accounts);
        }
        if name.is_none() && header.index_of("id").is_none() {
            return Err(malformed(
                "the file has no id column, so a second run could pay its lines again",
            )
            .help("add a column of UUIDs, or name this import, as in --name payroll-2027-01"));
        }
        let has_commas = records.delimiter() == ',';
        let mut ids = name.map(Ids::new);
        let mut derived = Vec::new();
        let lines = Lines::read(records, &header, |row| {
            if has_commas {
                check_amount_is_whole(row)?;
            }
            let (transfer, id) = transfer(row, ids.as_mut())?;
            derived.push(id);
            Ok(transfer)
        })?;
        if let Some(number) = lines.row_of_totals() {
            let fault = "its accounts and its amount are the sums of the lines above".to_owned();
            return Err(report(&[(number, fault)])
                .help("take out a row of totals; if it really is a payment, move it up"));
        }
        Ok(Self::Transfers(lines, derived))
    }
}

fn malformed(message: impl std::fmt::Display) -> Error {
    Error::new(message).exit(Exit::Usage)
}

struct Columns {
    needed: &'static [&'static str],
    optional: &'static [&'static str],
}

impl Columns {
    fn knows(&self, name: &str) -> bool {
        self.needed.contains(&name) || self.optional.contains(&name)
    }
}

/// The names of a file's columns, in lower case and with `_` between words. A column with no name
/// must be empty.
struct Header(Vec<String>);

impl Header {
    fn new(fields: &[Field]) -> Self {
        let name = |field: &Field| field.text.trim().to_lowercase().replace([' ', '-'], "_");
        Self(fields.iter().map(name).collect())
    }

    /// Reads and checks the first record.
    fn read(records: &mut Records) -> Result<Self> {
        let first = records
            .next()
            .ok_or_else(|| malformed("the file is empty"))?;
        let header = Self::new(
            &first
                .fields
                .map_err(|fault| report(&[(first.line, fault)]))?,
        );
        let Some(fault) = header.fault() else {
            return Ok(header);
        };
        let is_header = |fields: &[Field]| Self::new(fields).fault().is_none();
        let mut following = records.take(MOST_TITLE_LINES);
        if let Some(found) = following.find(|it| it.fields.as_deref().is_ok_and(is_header)) {
            let cause = format!(
                "the columns are named on line {}, and not at the top",
                found.line
            );
            return Err(malformed(cause).help("move that line to the top, and take out any title"));
        }
        let needed = header.columns().needed.join(",");
        let optional = header.columns().optional.join(",");
        Err(
            malformed(format!("line {}: {fault}", first.line)).help(format!(
                "the first line must name {needed}, and may name {optional}"
            )),
        )
    }

    fn index_of(&self, name: &str) -> Option<usize> {
        self.0.iter().position(|it| it == name)
    }

    fn is_for_accounts(&self) -> bool {
        let known = |columns: Columns| self.0.iter().filter(|it| columns.knows(it)).count();
        known(ACCOUNT_COLUMNS) > known(TRANSFER_COLUMNS)
    }

    fn columns(&self) -> Columns {
        match self.is_for_accounts() {
            true => ACCOUNT_COLUMNS,
            false => TRANSFER_COLUMNS,
        }
    }

    /// An unknown column is a fault, because ignoring a misspelled `linked` would move money wrongly.
    fn fault(&self) -> Option<Fault> {
        let columns = self.columns();
        let named = || self.0.iter().filter(|it| !it.is_empty());
        let count = |name: &str| named().filter(|&it| it == name).count();
        if let Some(column) = named().find(|it| !columns.knows(it)) {
            return Some(format!("the column {column:?} is unknown"));
        }
        if let Some(column) = named().find(|it| count(it) > 1) {
            return Some(format!("the column {column:?} is there twice"));
        }
        let missing = columns.needed.iter().find(|it| count(it) == 0)?;
        Some(format!("there is no column {missing:?}"))
    }

    fn row<'a>(&'a self, fields: &'a [Field]) -> Result<Row<'a>, Fault> {
        if fields.len() != self.0.len() {
            let hint = match fields.len() > self.0.len() {
                true => "; an amount has only digits, and text with a separator in it needs quotes",
                false => "",
            };
            return Err(format!(
                "it has {} fields, not {}{hint}",
                fields.len(),
                self.0.len()
            ));
        }
        let mut columns = self.0.iter().zip(fields);
        match columns.find(|(name, field)| name.is_empty() && !field.text.is_empty()) {
            Some((_, field)) => Err(format!("{:?} is in a column that has no name", field.text)),
            None => Ok(Row {
                header: self,
                fields,
            }),
        }
    }
}

impl<T: Item> Lines<T> {
    fn read(
        records: Records,
        header: &Header,
        mut parse: impl FnMut(Row) -> Result<T, Fault>,
    ) -> Result<Self> {
        let mut lines = Self {
            items: Vec::new(),
            numbers: Vec::new(),
        };
        let mut faults = Vec::new();
        let mut owners = HashMap::new();
        for record in records {
            let number = record.line;
            let item = match record.fields.and_then(|it| parse(header.row(&it)?)) {
                Ok(item) => item,
                Err(fault) => {
                    faults.push((number, fault));
                    continue;
                }
            };
            if let Some(owner) = owners.insert(item.id(), number) {
                faults.push((number, format!("its id is also on line {owner}")));
            }
            lines.items.push(item);
            lines.numbers.push(number);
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

impl Lines<Transfer> {
    /// The number of the last line, if a spreadsheet seems to have summed every column into it.
    fn row_of_totals(&self) -> Option<u64> {
        let (last, above) = self.items.split_last()?;
        let columns: [fn(&Transfer) -> u64; 3] =
            [|it| it.debit.0, |it| it.credit.0, |it| it.amount];
        let is_totals = columns.iter().all(|column| {
            let sum: u128 = above.iter().map(|it| u128::from(column(it))).sum();
            sum == u128::from(column(last))
        });
        (is_totals && above.len() > 1).then(|| self.numbers[above.len()])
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

#[derive(Clone, Copy)]
struct Row<'a> {
    header: &'a Header,
    fields: &'a [Field],
}

impl Row<'_> {
    /// Parses a field. `None` if the column is absent or the field is empty.
    fn optional<T: FromStr>(&self, column: &str, should_be: &str) -> Result<Option<T>, Fault> {
        let text = self
            .header
            .index_of(column)
            .map(|it| &*self.fields[it].text);
        let parse = |text: &str| {
            text.parse().map_err(|_| {
                if should_be != UUID && is_digits(text) {
                    format!("{column} {text} is too large")
                } else if text.contains("E+") {
                    format!("{column} {text:?} has lost digits in a spreadsheet; format the column as text, and enter it again")
                } else {
                    format!("{column} {text:?} is not {should_be}")
                }
            })
        };
        text.filter(|it| !it.is_empty()).map(parse).transpose()
    }

    fn needed<T: FromStr>(&self, column: &str, should_be: &str) -> Result<T, Fault> {
        self.optional(column, should_be)?
            .ok_or_else(|| format!("it has no {column}"))
    }

    fn flag(&self, column: &str) -> Result<bool, Fault> {
        match self.word(column)?.as_str() {
            "" | "false" => Ok(false),
            "true" => Ok(true),
            other => Err(format!("{column} {other:?} is not true or false")),
        }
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

fn is_digits(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|it| it.is_ascii_digit())
}

/// Fails if the comma after the amount may belong to it, as in `25,000` or `25,50`. That is so if
/// the line would also be well formed with those two fields as one, and its last field left out.
fn check_amount_is_whole(row: Row) -> Result<(), Fault> {
    let index = row
        .header
        .index_of("amount")
        .expect("the header is checked");
    let [amount, next, ..] = &row.fields[index..] else {
        return Ok(());
    };
    if !may_be_one_number(&amount.text, &next.text) || amount.is_quoted || next.is_quoted {
        return Ok(());
    }
    let mut fields = row.fields.to_vec();
    fields.remove(index + 1);
    fields.push(Field::default());
    let other_reading = Row {
        fields: &fields,
        ..row
    };
    if transfer(other_reading, Some(&mut Ids::new(""))).is_err() {
        return Ok(());
    }
    Err(format!(
        "{0},{1} may be one number; write the amount in minor units with no comma, or put the {2} in quotes, as \"{1}\"",
        amount.text,
        next.text,
        row.header.0[index + 1]
    ))
}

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
    let word = row.word("kind")?;
    let kind = match (word.as_str(), timeout, hold) {
        ("" | "pay" | "fund", None, None) => TransferKind::Immediate,
        ("hold", Some(timeout_seconds), None) => TransferKind::Hold { timeout_seconds },
        ("post", None, Some(hold_id)) => TransferKind::Post { hold_id },
        ("void", None, Some(hold_id)) => TransferKind::Void { hold_id },
        _ => Err(
            "kind must be pay, fund, hold with a timeout_seconds, or post or void with a hold_id",
        )?,
    };
    let mut transfer = Transfer {
        up_to: None,
        despite_freeze: false,
        firm: false,
        id: Uuid::nil(),
        kind,
        funding: word == "fund",
        debit: row.needed("from", NUMBER)?,
        credit: row.needed("to", NUMBER)?,
        amount: row.needed("amount", AMOUNT)?,
        linked: row.flag("linked")?,
        reference: row.optional("reference", "text")?.unwrap_or_default(),
        reason: String::new(),
        attachment: Vec::new(),
        created_at: None,
        named_by_date: false,
        id_checked: false,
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
    transfer.named_by_date = row.flag("named_by_date")?;
    if transfer.named_by_date && (derived.is_some() || transfer.created_at.is_none()) {
        Err("named_by_date needs the line's own id and created_at")?;
    }
    transfer.check().map_err(|error| error.to_string())?;
    Ok((transfer, derived))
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
            ("1, 2, 5, \"Invoice 7\"\n", "line 2: it has quotes"),
            ("1,2,5,\"Big\" order\n", "line 2: it has quotes"),
            ("1,2,5,Invoice 7\"\n", "line 2: it has quotes"),
            ("1,2,5,\"\n1,2,7,\"\n", "line 2: it opens a quote"),
            ("1,2,5,Gas\n1,2,5,\"Rent for\n", "line 3: it opens a quote"),
        ] {
            let error = error_of(&format!("{header}{lines}"), Some("may"));
            assert!(error.contains(fault), "{lines:?}: {error}");
        }
        assert!(error_of("id,bank,currency,overdraft_limit\n1,1,GBP,10", None).contains("ending"));
        assert_eq!(ids(header, "may"), [] as [Uuid; 0]);
        assert_eq!(
            ids(&format!("{header}1,2,5,\"6\"\" pipe\" \n\n"), "may").len(),
            1
        );
    }

    #[test]
    fn every_form_with_one_meaning_gives_the_ids_of_the_clean_file() {
        let clean = "from,to,amount,reference,hold_id\n1,2,5,Zoë,\n1,3,7,Gas,\n";
        let expected = ids(clean, "may");
        for form in [
            clean.replace(',', ";"),
            clean.replace(',', "\t"),
            clean.replace(',', "\t, "),
            clean.replace('\n', "\r"),
            clean.replace('\n', ",,\r\n"),
            clean.replace('\n', "\n,,,,\n  \n"),
            clean.replace("from", "FROM").replace("hold_id", "Hold ID"),
            format!("sep=;\r\n;;\r\n{}", clean.replace(',', ";")),
        ] {
            assert_eq!(ids(&form, "may"), expected, "{form:?}");
        }
        let marked = format!("\u{feff}{clean}");
        let utf16: Vec<u8> = marked.encode_utf16().flat_map(u16::to_le_bytes).collect();
        let Ok(Sheet::Transfers(lines, _)) = Sheet::read(&utf16, Some("may")) else {
            panic!("UTF-16 is refused")
        };
        assert_eq!(lines.items[0].id, expected[0]);
    }

    #[test]
    fn a_comma_that_may_belong_to_the_amount_is_refused() {
        let header = "from,to,amount,reference";
        for text in [
            format!("{header}\n1,3,25,000\n"),
            format!("{header}\n1,3,1,250.00\n"),
            format!("{header}\n1,3,1250,50\n"),
            format!("{header},linked\n1,3,25,000,\n"),
            "amount,from,to,reference\n1,250,1,3\n".to_owned(),
        ] {
            let error = error_of(&text, Some("may"));
            assert!(error.contains("may be one number"), "{text}: {error}");
        }
        for text in [
            format!("{header}\n1,3,25,\"000\"\n"),
            format!("{header}\n1,3,2500,\"417\"\n"),
            format!("{header}\n1,3,25,0417\n"),
            format!("{header}\n1,3,25,000\n").replace(',', ";"),
            "amount,from,to,reference\n1,250,251,Rent\n".to_owned(),
        ] {
            assert_eq!(ids(&text, "may").len(), 1);
        }
    }

    #[test]
    fn an_amount_with_a_comma_and_a_unit_is_refused() {
        let file = |rest: &str| format!("from,to,amount,reference\n1,3,{rest}\n");
        for amount in [
            "25,000 GBP",
            "25,000GBP",
            "25,000.00 US dollars",
            "25,000/-",
            "25,50 €",
            "25,50€",
            "25,5\u{a0}zł",
            "25,5",
            "2,5k",
            "25,-",
            "25,-- EUR",
            "+25,000",
            "25,000F",
            "25,50F",
            "25,000x12",
            "25,000/month",
            "25,500/month",
            "25,000-GBP",
            "25,50-EUR",
            "1250,000",
            "1250,500 KWD",
            "1250,500",
            "1250,500.00",
        ] {
            let error = error_of(&file(amount), Some("may"));
            assert!(error.contains("may be one number"), "{amount}: {error}");
        }
        for reference in [
            "\"12 High Street\"",
            "2027 rent",
            "1st instalment",
            "12b",
            "02-Jan",
            "12/2027",
            "1.2.2027",
            "GBP",
        ] {
            assert_eq!(ids(&file(&format!("25,{reference}")), "may").len(), 1);
        }
    }

    #[test]
    fn a_closed_quote_is_not_called_open() {
        let file = |reference: &str| format!("from,to,amount,reference\n1,2,70,\"{reference}\"\n");
        assert_eq!(ids(&file("Inv 11, 12,\n13, 14"), "may").len(), 1);
        let error = error_of(&file("Rent\n1,2,7,Gas"), Some("may"));
        assert!(error.contains("closes only on a later line"), "{error}");
    }

    #[test]
    fn a_refusal_names_its_cause() {
        for (text, cause) in [
            ("\r\n", "the file is empty"),
            ("id,bank\n7,1\n", "no column \\\"currency"),
            ("Payroll\n\nfrom;to;amount\n", "named on line 3"),
            ("from,to,amount\n1,4001234567890123456789,5\n", "too large"),
            ("from,to,amount\n1,4.00123E+15,5\n", "lost digits"),
            ("from,to,amount,\n1,3,25,000\n", "column that has no name"),
            ("from,to,amount\n1,2,5\n1,3,7\n2,5,12\n", "row of totals"),
            ("PK\u{3}\u{4}\0", "binary file"),
        ] {
            let error = error_of(text, Some("may"));
            assert!(error.contains(cause), "{text:?}: {error}");
        }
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
        for ending in ["\n", "\r\n", "\r"] {
            let error = error_of(&twice.replace('\n', ending), None);
            assert!(
                error.contains("line 3: its id is also on line 2"),
                "{error}"
            );
        }
    }
}
