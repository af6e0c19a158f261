//! Writes rows to a Parquet or CSV file, from one list of columns.

use std::borrow::Cow;
use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use bytes::Bytes;
use parquet::basic::{Compression, Encoding};
use parquet::column::writer::ColumnCloseResult;
use parquet::data_type::{
    BoolType, ByteArray, ByteArrayType, DataType, FixedLenByteArrayType, Int64Type,
};
use parquet::file::metadata::ColumnChunkMetaData;
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use parquet::file::writer::{SerializedColumnWriter, SerializedFileWriter};
use parquet::schema::parser::parse_message_type;
use uuid::Uuid;

use crate::error::{Context, Result};
use crate::{output, spreadsheet};

/// A kind of file.
#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FileFormat {
    /// Typed and compressed, with all text exactly as it was sent
    Parquet,
    /// For spreadsheets. Users' text is escaped, and follows an apostrophe
    Csv,
}

impl FileFormat {
    /// The name of a file of this kind.
    pub fn file_name(self, stem: &str) -> String {
        match self {
            Self::Parquet => format!("{stem}.parquet"),
            Self::Csv => format!("{stem}.csv"),
        }
    }
}

/// The type of a column, and how to get its value from a row.
///
/// A number is never null. A reader of CSV guesses each type from the first rows, and would take a
/// column that begins with nulls for text.
pub enum Field<R> {
    Unsigned(fn(&R) -> u64),
    Signed(fn(&R) -> i64),
    /// A sum, which can exceed 64 bits.
    Sum(fn(&R) -> i128),
    Flag(fn(&R) -> bool),
    /// Nanoseconds since 1970.
    Time(fn(&R) -> u64),
    Id(fn(&R) -> Option<Uuid>),
    /// One of mendlog's own words. It is null if it is empty, like the next two.
    Word(fn(&R) -> Cow<str>),
    /// Text that a spreadsheet must not take for a formula, a number or a date.
    Text(fn(&R) -> Cow<str>),
    Binary(fn(&R) -> &[u8]),
}

/// The columns of a table, each with its name.
pub type Columns<R> = &'static [(&'static str, Field<R>)];

/// A file that is being written.
pub struct Table<R: 'static> {
    columns: Columns<R>,
    path: PathBuf,
    writer: Writer,
}

enum Writer {
    Parquet(Box<SerializedFileWriter<File>>),
    Csv(File),
}

/// Rows that are ready to be appended to a [`Table`]. Any thread can make them.
pub struct Encoded {
    bytes: Bytes,
    rows: u64,
    /// In Parquet, where each column is in `bytes`.
    chunks: Vec<ColumnChunkMetaData>,
}

impl Encoded {
    /// Encodes rows. In Parquet, they are one row group.
    pub fn new<R>(format: FileFormat, columns: Columns<R>, rows: &[R]) -> Result<Self> {
        let mut bytes = Vec::new();
        let chunks = match format {
            FileFormat::Parquet => write_parquet(&mut bytes, columns, rows)?,
            FileFormat::Csv => write_csv(&mut bytes, columns, rows).map(|()| Vec::new())?,
        };
        Ok(Self {
            bytes: bytes.into(),
            rows: rows.len() as u64,
            chunks,
        })
    }
}

impl<R> Table<R> {
    /// Creates a file, or replaces one.
    pub fn create(path: &Path, format: FileFormat, columns: Columns<R>) -> Result<Self> {
        let create = || -> Result<Writer> {
            let file = File::create(path)?;
            Ok(match format {
                FileFormat::Parquet => Writer::Parquet(Box::new(start_parquet(file, columns)?)),
                FileFormat::Csv => {
                    let mut header = csv_writer(file);
                    header.write_record(columns.iter().map(|it| it.0))?;
                    Writer::Csv(header.into_inner()?)
                }
            })
        };
        Ok(Self {
            columns,
            path: path.to_owned(),
            writer: create().context(failure(path))?,
        })
    }

    /// Encodes and appends rows.
    pub fn write(&mut self, rows: &[R]) -> Result {
        let format = match self.writer {
            _ if rows.is_empty() => return Ok(()),
            Writer::Parquet(_) => FileFormat::Parquet,
            Writer::Csv(_) => FileFormat::Csv,
        };
        self.append(Encoded::new(format, self.columns, rows)?)
    }

    /// Appends rows that were encoded with this table's format and columns, and flushes them. One flush
    /// of a whole file would stall any replica that shares the disk.
    pub fn append(&mut self, encoded: Encoded) -> Result {
        let append = || -> Result {
            let file = match &mut self.writer {
                Writer::Parquet(writer) => {
                    append_row_group(writer, encoded)?;
                    writer.inner()
                }
                Writer::Csv(file) => {
                    file.write_all(&encoded.bytes)?;
                    file
                }
            };
            Ok(file.sync_data()?)
        };
        append().context(failure(&self.path))
    }

    /// Ends the file, and flushes it to its disk.
    pub fn finish(self) -> Result {
        let finish = || -> Result {
            let file = match self.writer {
                Writer::Parquet(writer) => writer.into_inner()?,
                Writer::Csv(file) => file,
            };
            Ok(file.sync_all()?)
        };
        finish().context(failure(&self.path))
    }
}

fn failure(path: &Path) -> String {
    format!("cannot write {}", path.display())
}

fn csv_writer<W: Write>(out: W) -> csv::Writer<W> {
    // A reader that sees no quotation mark in the first rows takes a later one for text.
    csv::WriterBuilder::new()
        .quote_style(csv::QuoteStyle::NonNumeric)
        .from_writer(out)
}

fn write_csv<R>(out: &mut Vec<u8>, columns: Columns<R>, rows: &[R]) -> Result {
    let mut writer = csv_writer(out);
    let mut number = itoa::Buffer::new();
    let mut id = Uuid::encode_buffer();
    for row in rows {
        for (_, field) in columns {
            let cell: Cow<str> = match field {
                Field::Unsigned(get) => number.format(get(row)).into(),
                Field::Signed(get) => number.format(get(row)).into(),
                Field::Sum(get) => number.format(get(row)).into(),
                Field::Flag(get) => if get(row) { "true" } else { "false" }.into(),
                Field::Time(get) => output::time(get(row)).into(),
                Field::Id(get) => get(row)
                    .map_or("", |it| it.hyphenated().encode_lower(&mut id))
                    .into(),
                Field::Word(get) => get(row),
                Field::Text(get) => spreadsheet::always_text(&get(row)).into(),
                Field::Binary(get) => spreadsheet::always_text(&STANDARD.encode(get(row))).into(),
            };
            writer.write_field(&*cell)?;
        }
        writer.write_record(None::<&[u8]>)?;
    }
    Ok(writer.flush()?)
}

fn start_parquet<W: Write + Send, R>(
    file: W,
    columns: Columns<R>,
) -> Result<SerializedFileWriter<W>> {
    let mut schema = String::new();
    let mut properties = WriterProperties::builder()
        .set_compression(Compression::SNAPPY)
        .set_statistics_enabled(EnabledStatistics::None)
        .set_dictionary_enabled(false)
        .set_offset_index_disabled(true)
        .set_encoding(Encoding::PLAIN);
    for &(name, ref field) in columns {
        schema += &match field {
            Field::Unsigned(_) => format!("required int64 {name} (INTEGER(64, false));"),
            Field::Signed(_) => format!("required int64 {name};"),
            Field::Sum(_) => format!("required fixed_len_byte_array(16) {name} (DECIMAL(38, 0));"),
            Field::Flag(_) => format!("required boolean {name};"),
            Field::Time(_) => format!("required int64 {name} (TIMESTAMP(NANOS, true));"),
            Field::Id(_) => format!("optional fixed_len_byte_array(16) {name} (UUID);"),
            Field::Word(_) | Field::Text(_) => format!("optional binary {name} (STRING);"),
            Field::Binary(_) => format!("optional binary {name};"),
        };
        properties = match field {
            Field::Word(_) => properties.set_column_dictionary_enabled(name.into(), true),
            Field::Unsigned(_) | Field::Signed(_) | Field::Time(_) => {
                properties.set_column_statistics_enabled(name.into(), EnabledStatistics::Chunk)
            }
            _ => properties,
        };
    }
    let schema = parse_message_type(&format!("message mendlog {{ {schema} }}"))?;
    Ok(SerializedFileWriter::new(
        file,
        Arc::new(schema),
        Arc::new(properties.build()),
    )?)
}

fn append_row_group(writer: &mut SerializedFileWriter<File>, encoded: Encoded) -> Result {
    let mut group = writer.next_row_group()?;
    for metadata in encoded.chunks {
        let column = ColumnCloseResult {
            bytes_written: metadata.compressed_size().cast_unsigned(),
            rows_written: encoded.rows,
            metadata,
            bloom_filter: None,
            column_index: None,
            offset_index: None,
        };
        group.append_column(&encoded.bytes, column)?;
    }
    group.close()?;
    Ok(())
}

/// Writes a file of one row group, and returns where its columns are.
fn write_parquet<R>(
    out: &mut Vec<u8>,
    columns: Columns<R>,
    rows: &[R],
) -> Result<Vec<ColumnChunkMetaData>> {
    let mut writer = start_parquet(out, columns)?;
    let mut group = writer.next_row_group()?;
    for (_, field) in columns {
        let column = group.next_column()?.expect("the schema has these columns");
        match field {
            Field::Unsigned(get) | Field::Time(get) => {
                write_values::<Int64Type>(column, rows.iter().map(|it| get(it).cast_signed()))
            }
            Field::Signed(get) => write_values::<Int64Type>(column, rows.iter().map(get)),
            Field::Flag(get) => write_values::<BoolType>(column, rows.iter().map(get)),
            Field::Sum(get) => {
                let sums = rows.iter().map(|it| get(it).to_be_bytes().to_vec().into());
                write_values::<FixedLenByteArrayType>(column, sums)
            }
            Field::Id(get) => {
                write_bytes::<FixedLenByteArrayType, R>(column, rows, |row, bytes| {
                    if let Some(id) = get(row) {
                        bytes.extend_from_slice(id.as_bytes());
                    }
                })
            }
            Field::Word(get) | Field::Text(get) => {
                write_bytes::<ByteArrayType, R>(column, rows, |row, bytes| {
                    bytes.extend_from_slice(get(row).as_bytes())
                })
            }
            Field::Binary(get) => write_bytes::<ByteArrayType, R>(column, rows, |row, bytes| {
                bytes.extend_from_slice(get(row))
            }),
        }?;
    }
    let chunks = group.close()?.columns().to_vec();
    writer.close()?;
    Ok(chunks)
}

fn write_values<T: DataType>(
    mut column: SerializedColumnWriter,
    values: impl Iterator<Item = T::T>,
) -> Result {
    column
        .typed::<T>()
        .write_batch(&Vec::from_iter(values), None, None)?;
    Ok(column.close()?)
}

/// Writes a column of the bytes that `append` gives for each row, or null if it gives none.
fn write_bytes<T: DataType<T: From<ByteArray>>, R>(
    mut column: SerializedColumnWriter,
    rows: &[R],
    append: impl Fn(&R, &mut Vec<u8>),
) -> Result {
    let mut bytes = Vec::new();
    let mut ranges = Vec::new();
    let mut levels = Vec::with_capacity(rows.len());
    for row in rows {
        let start = bytes.len();
        append(row, &mut bytes);
        let is_present = bytes.len() > start;
        levels.push(i16::from(is_present));
        ranges.extend(is_present.then_some(start..bytes.len()));
    }
    let bytes = Bytes::from(bytes);
    let values = ranges
        .into_iter()
        .map(|it| ByteArray::from(bytes.slice(it)).into());
    column
        .typed::<T>()
        .write_batch(&Vec::from_iter(values), Some(&levels), None)?;
    Ok(column.close()?)
}
