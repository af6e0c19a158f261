//! Escapes users' text for a cell of CSV, so that a spreadsheet does not run it as a formula.

use crate::output;

/// The characters with which a spreadsheet's formula can start.
const FORMULA_STARTS: [char; 4] = ['=', '+', '-', '@'];

/// Prefixes any text with an apostrophe, so that it is not taken for a formula, a number or a date.
pub fn always_text(text: &str) -> String {
    match text {
        "" => String::new(),
        _ if text.bytes().all(|it| matches!(it, b' '..=b'~')) => one_cell(text),
        _ => one_cell(&output::printable(text)),
    }
}

/// In many locales a spreadsheet starts a new cell at each semicolon, so one that comes before a
/// formula is escaped.
fn one_cell(text: &str) -> String {
    let mut escaped = String::from("'");
    let mut cells = text.split(';');
    escaped.extend(cells.next());
    for cell in cells {
        let start = cell.trim_start_matches(|c: char| c.is_whitespace() || c == '"');
        let is_formula = start.starts_with(FORMULA_STARTS);
        escaped.push_str(if is_formula { r"\u{3b}" } else { ";" });
        escaped.push_str(cell);
    }
    escaped
}
