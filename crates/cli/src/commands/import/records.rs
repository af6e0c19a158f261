//! Splits the text of a CSV file into records, numbered as an editor numbers its lines.
//!
//! The `csv` crate never fails: it makes something of any quote, wherever it stands. That would
//! change a reference, or swallow the lines that follow, so each record's quotes are checked here.

use rayon::prelude::*;

/// A description of what is wrong with one line.
pub type Fault = String;

/// What may separate fields. No column's name has any of these, so the header shows which it is.
const DELIMITERS: [char; 4] = [',', ';', '|', '\t'];

const OPEN_QUOTE: &str = "it opens a quote and does not close it";
const SWALLOWED_LINE: &str = "it opens a quote that closes only on a later line, which has enough fields to be a line of its own; take out the stray quotes, or the line break";
const STRAY_QUOTE: &str = "it has quotes that do not enclose a whole field; put no space before an opening quote, and double a quote inside, as in \"6\"\" pipe\"";

/// One field of a record.
#[derive(Clone, Default)]
pub struct Field {
    /// The text, without ASCII white space around it. Derived IDs depend on exactly this trimming.
    pub text: String,
    /// Whether the file has the field in quotes.
    pub is_quoted: bool,
    /// All that is between its quotes, if that is more than `text`.
    pub padded: Option<String>,
}

/// A line of the file, or several if a quoted field has line breaks.
pub struct Record {
    /// The number of its first line.
    pub line: u64,
    /// Its fields, unless its quotes are wrong.
    pub fields: Result<Vec<Field>, Fault>,
}

/// The records of a file, without those in which every field is empty.
pub struct Records<'a> {
    text: &'a str,
    delimiter: char,
    reader: csv::Reader<&'a [u8]>,
    buffer: csv::StringRecord,
    /// Where the last record began.
    offset: usize,
    /// The number of the line at `offset`.
    line: u64,
}

impl<'a> Records<'a> {
    /// Starts to read `text`.
    pub fn new(text: &'a str) -> Self {
        let header = mendlog_text::lines(text).find(|it| it.trim().contains(DELIMITERS));
        let is_used = |delimiter: &char| header.is_some_and(|it| it.contains(*delimiter));
        let delimiter = DELIMITERS.into_iter().find(is_used).unwrap_or(',');
        Self::from_line(text, delimiter, 1)
    }

    fn from_line(text: &'a str, delimiter: char, line: u64) -> Self {
        let reader = csv::ReaderBuilder::new()
            .delimiter(delimiter as u8)
            .has_headers(false)
            .flexible(true)
            .from_reader(text.as_bytes());
        Self {
            text,
            delimiter,
            reader,
            buffer: csv::StringRecord::new(),
            offset: 0,
            line,
        }
    }

    /// What separates this file's fields.
    pub fn delimiter(&self) -> char {
        self.delimiter
    }

    /// Divides the records that are left into parts of about `size` bytes, for threads to read. A part
    /// ends where no quote is open. If a quote is stray, its part reports that.
    pub fn split(self, size: usize) -> Vec<Self> {
        let mut start = self.reader.position().byte() as usize;
        // The reader stops within a CRLF.
        start +=
            usize::from(self.text[..start].ends_with('\r') && self.text[start..].starts_with('\n'));
        let mut line = 1 + mendlog_text::lines(&self.text[..start]).count() as u64;
        let mut rest = &self.text[start..];
        let mut parts = Vec::new();
        while !rest.is_empty() {
            let mut length = rest.floor_char_boundary(size);
            let mut quotes = rest.as_bytes()[..length]
                .iter()
                .filter(|&&it| it == b'"')
                .count();
            for piece in rest[length..].split_inclusive('\n') {
                length += piece.len();
                quotes += piece.matches('"').count();
                // The CSV reader would drop a byte order mark that began a part.
                if quotes.is_multiple_of(2) && !rest[length..].starts_with('\u{feff}') {
                    break;
                }
            }
            let part;
            (part, rest) = rest.split_at(length);
            parts.push(part);
        }
        let count = |part: &&str| mendlog_text::lines(part).count() as u64;
        let counts: Vec<u64> = parts.par_iter().map(count).collect();
        let numbered = parts.into_iter().zip(counts).map(|(part, count)| {
            line += count;
            Self::from_line(part, self.delimiter, line - count)
        });
        numbered.collect()
    }

    /// Reads the next record into the buffer, and returns it as the file has it.
    fn advance(&mut self) -> Option<&'a str> {
        let after_last = self.reader.position().byte() as usize;
        let read = self.reader.read_record(&mut self.buffer);
        if !read.expect("the text is UTF-8 in memory, and records may have any length") {
            return None;
        }
        let end = self.reader.position().byte() as usize;
        let written = self.text[after_last..end].trim_start_matches(['\r', '\n']);
        let start = end - written.len();
        self.line += mendlog_text::lines(&self.text[self.offset..start]).count() as u64;
        self.offset = start;
        Some(written)
    }

    fn fields(&self, written: &str) -> Result<Vec<Field>, Fault> {
        if self.swallows_a_line(written) {
            let is_closed = written.matches('"').count().is_multiple_of(2);
            return Err(if is_closed {
                SWALLOWED_LINE
            } else {
                OPEN_QUOTE
            }
            .to_owned());
        }
        let mut fields = Vec::with_capacity(self.buffer.len());
        let mut rest = written;
        for text in &self.buffer {
            let is_quoted = rest.starts_with('"');
            // A doubled quote closes one quoted run and opens the next.
            while let Some(inside) = rest.strip_prefix('"') {
                rest = inside.split_once('"').ok_or(OPEN_QUOTE)?.1;
            }
            let (bare, following) = rest.split_once(self.delimiter).unwrap_or((rest, ""));
            if bare.contains('"') || (is_quoted && !bare.trim_ascii().is_empty()) {
                return Err(STRAY_QUOTE.to_owned());
            }
            rest = following;
            let trimmed = text.trim_ascii();
            let quoted = is_quoted.then(|| text.strip_suffix(bare.trim_end_matches(['\r', '\n'])));
            fields.push(Field {
                text: trimmed.to_owned(),
                is_quoted,
                padded: quoted
                    .flatten()
                    .filter(|it| *it != trimmed)
                    .map(String::from),
            });
        }
        Ok(fields)
    }

    /// Whether a field seems to run from a stray quote on one line to another on a later line. It
    /// then has a line break and the delimiters of a whole line, and so has one of the later lines.
    fn swallows_a_line(&self, written: &str) -> bool {
        let is_long = |text: &str| text.matches(self.delimiter).count() + 1 >= self.buffer.len();
        let mut fields = self.buffer.iter();
        fields.any(|it| it.contains(['\r', '\n']) && is_long(it))
            && mendlog_text::lines(written).skip(1).any(is_long)
    }
}

impl Iterator for Records<'_> {
    type Item = Record;

    fn next(&mut self) -> Option<Record> {
        loop {
            let written = self.advance()?;
            // Exports meant for Excel name their delimiter on a first line of its own.
            let names_delimiter = self.line == 1
                && written.trim_end_matches(['\r', '\n']) == format!("sep={}", self.delimiter);
            let fields = self.fields(written);
            let is_empty = |fields: &Vec<Field>| fields.iter().all(|it| it.text.trim().is_empty());
            if !names_delimiter && !fields.as_ref().is_ok_and(is_empty) {
                let line = self.line;
                return Some(Record { line, fields });
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parts_have_the_same_records_and_line_numbers_as_the_whole() {
        let lines = "a,b\n1,\"x\ny\"\n\n2,Zoë\n\u{feff}3,\"\"\"\"\n4,\"\n\n\"\n5,z\n";
        let read = |it: Record| {
            let texts = it.fields.unwrap().into_iter().map(|it| it.text);
            (it.line, Vec::from_iter(texts))
        };
        for ending in ["\n", "\r\n", "\r"] {
            let text = lines.replace('\n', ending);
            let whole = Vec::from_iter(Records::new(&text).skip(1).map(read));
            for size in 1..text.len() {
                let mut records = Records::new(&text);
                records.next();
                let parts = records.split(size).into_iter().flatten();
                assert_eq!(Vec::from_iter(parts.map(read)), whole, "{ending:?}, {size}");
            }
        }
    }
}
