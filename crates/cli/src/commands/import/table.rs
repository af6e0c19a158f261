//! Reads a CSV file's header and rows, for every command that takes such a file.

use std::borrow::Cow;
use std::io::Read;
use std::path::Path;
use std::str::FromStr;

use super::amount_comma::may_be_one_number;
use super::records::{Fault, Field, Records};
use crate::error::{Context, Error, Exit, Result};

const MOST_FAULTS_SHOWN: usize = 50;
/// How many records are searched for a header that is not the first, to say where it is.
const MOST_TITLE_LINES: usize = 20;

/// Reads a file, or standard input if `path` is `-`.
pub fn read_file(path: &Path) -> Result<Vec<u8>> {
    let mut bytes = Vec::new();
    let read = match path.to_str() {
        Some("-") => std::io::stdin().read_to_end(&mut bytes),
        _ => std::fs::File::open(path).and_then(|mut it| it.read_to_end(&mut bytes)),
    };
    read.context(format!("cannot read {}", path.display()))?;
    Ok(bytes)
}

/// Decodes a file.
pub fn text_of(bytes: &[u8]) -> Result<Cow<'_, str>> {
    mendlog_text::decode(bytes).map_err(|cause| {
        malformed(format!("the file cannot be read as text: {cause}"))
            .help("in a spreadsheet, save it as \"CSV UTF-8\"")
    })
}

/// What a command reads.
pub struct Form {
    /// The kinds of file that it takes. A header is taken for the first that knows most of its columns.
    pub kinds: &'static [Columns],
    /// What it does to a file, as in "nothing was imported".
    pub done: &'static str,
}

impl Form {
    /// Reads and checks a file's header. Returns it, and the records below it.
    pub fn open<'a>(&self, text: &'a str) -> Result<(Header, Records<'a>)> {
        let mut records = Records::new(text);
        let header = Header::read(&mut records, self)?;
        if !text.trim_end_matches(' ').ends_with(['\r', '\n']) {
            return Err(malformed(format!(
                "nothing was {}, because the last line has no line ending, so the file may have been cut short",
                self.done
            ))
            .help("if the file is whole, add a line ending to it, which changes no line's ID"));
        }
        Ok((header, records))
    }

    /// The error that names the faulty lines.
    pub fn report(&self, faults: &[(impl std::fmt::Display, Fault)]) -> Error {
        let mut text = format!("nothing was {}, because of these lines:", self.done);
        for (number, fault) in faults.iter().take(MOST_FAULTS_SHOWN) {
            text += &format!("\n  line {number}: {fault}");
        }
        if faults.len() > MOST_FAULTS_SHOWN {
            text += &format!("\n  and {} more", faults.len() - MOST_FAULTS_SHOWN);
        }
        malformed(text)
    }
}

/// The error for a file that cannot be used.
pub fn malformed(message: impl std::fmt::Display) -> Error {
    Error::new(message).exit(Exit::Usage)
}

/// The columns of one kind of file.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Columns {
    pub needed: &'static [&'static str],
    pub optional: &'static [&'static str],
}

impl Columns {
    fn knows(&self, name: &str) -> bool {
        self.needed.contains(&name) || self.optional.contains(&name)
    }
}

/// The names of a file's columns, in lower case and with `_` between words. A column with no name
/// must be empty.
pub struct Header {
    names: Vec<String>,
    /// The kind of file that it begins.
    pub columns: Columns,
}

impl Header {
    fn new(fields: &[Field], form: &Form) -> Self {
        let name = |field: &Field| field.text.trim().to_lowercase().replace([' ', '-'], "_");
        let names = Vec::from_iter(fields.iter().map(name));
        let unknown = |kind: &&Columns| names.iter().filter(|it| !kind.knows(it)).count();
        let columns = *form
            .kinds
            .iter()
            .min_by_key(unknown)
            .expect("it has a kind");
        Self { names, columns }
    }

    /// Reads and checks the first record.
    fn read(records: &mut Records, form: &Form) -> Result<Self> {
        let first = records
            .next()
            .ok_or_else(|| malformed("the file is empty"))?;
        let fields = first
            .fields
            .map_err(|it| form.report(&[(first.line, it)]))?;
        let header = Self::new(&fields, form);
        let Some(fault) = header.fault() else {
            return Ok(header);
        };
        let is_header = |fields: &[Field]| Self::new(fields, form).fault().is_none();
        let mut following = records.take(MOST_TITLE_LINES);
        if let Some(found) = following.find(|it| it.fields.as_deref().is_ok_and(is_header)) {
            let cause = format!(
                "the columns are named on line {}, and not at the top",
                found.line
            );
            return Err(malformed(cause).help("move that line to the top, and take out any title"));
        }
        let needed = header.columns.needed.join(",");
        let optional = header.columns.optional.join(",");
        Err(
            malformed(format!("line {}: {fault}", first.line)).help(format!(
                "the first line must name {needed}, and may name {optional}"
            )),
        )
    }

    /// Where a column is, if the file has it.
    pub fn index_of(&self, name: &str) -> Option<usize> {
        self.names.iter().position(|it| it == name)
    }

    /// An unknown column is a fault, because ignoring a misspelled `linked` would move money wrongly.
    fn fault(&self) -> Option<Fault> {
        let columns = self.columns;
        let named = || self.names.iter().filter(|it| !it.is_empty());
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

    /// Pairs a record's fields with the columns.
    pub fn row<'a>(&'a self, fields: &'a [Field]) -> Result<Row<'a>, Fault> {
        if fields.len() != self.names.len() {
            let hint = match fields.len() > self.names.len() {
                true => "; an amount has only digits, and text with a separator in it needs quotes",
                false => "",
            };
            return Err(format!(
                "it has {} fields, not {}{hint}",
                fields.len(),
                self.names.len()
            ));
        }
        let mut columns = self.names.iter().zip(fields);
        match columns.find(|(name, field)| name.is_empty() && !field.text.is_empty()) {
            Some((_, field)) => Err(format!("{:?} is in a column that has no name", field.text)),
            None => Ok(Row {
                header: self,
                fields,
            }),
        }
    }
}

/// A record, whose fields are read by their columns' names.
#[derive(Clone, Copy)]
pub struct Row<'a> {
    header: &'a Header,
    pub fields: &'a [Field],
}

impl<'a> Row<'a> {
    /// Whether the file has a column.
    pub fn has(&self, column: &str) -> bool {
        self.header.index_of(column).is_some()
    }

    /// A field's text. It is empty if the column is absent.
    pub fn text(&self, column: &str) -> &'a str {
        let index = self.header.index_of(column);
        index.map_or("", |it| &self.fields[it].text)
    }

    /// Like [`Self::text`], but with any white space that the field has inside its quotes.
    pub fn exact_text(&self, column: &str) -> &'a str {
        let field = self.header.index_of(column).map(|it| &self.fields[it]);
        field.map_or("", |it| it.padded.as_ref().unwrap_or(&it.text))
    }

    /// Parses a field. `None` if the column is absent or the field is empty.
    pub fn optional<T: FromStr>(&self, column: &str, should_be: &str) -> Result<Option<T>, Fault> {
        let text = Some(self.text(column));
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

    /// Parses a field that must not be empty.
    pub fn needed<T: FromStr>(&self, column: &str, should_be: &str) -> Result<T, Fault> {
        self.optional(column, should_be)?
            .ok_or_else(|| format!("it has no {column}"))
    }

    /// Parses a field that is true or false. PostgreSQL writes only the first letter.
    pub fn flag(&self, column: &str) -> Result<bool, Fault> {
        match self.text(column).to_lowercase().as_str() {
            "" | "false" | "f" => Ok(false),
            "true" | "t" => Ok(true),
            other => Err(format!("{column} {other:?} is not true or false")),
        }
    }
}

/// What fields should be, for the messages about those that are not.
pub const NUMBER: &str = "a whole number";
pub const AMOUNT: &str = "a whole number of minor units";
pub const UUID: &str = "a UUID";

fn is_digits(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|it| it.is_ascii_digit())
}

/// Fails if the comma after the amount may belong to it, as in `25,000` or `25,50`. That is so if
/// the line would also be well formed with those two fields as one, and its last field left out.
pub fn check_amount_is_whole(row: Row, is_well_formed: impl Fn(Row) -> bool) -> Result<(), Fault> {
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
    if !is_well_formed(other_reading) {
        return Ok(());
    }
    Err(format!(
        "{0},{1} may be one number; write the amount in minor units with no comma, or put the {2} in quotes, as \"{1}\"",
        amount.text,
        next.text,
        row.header.names[index + 1]
    ))
}
