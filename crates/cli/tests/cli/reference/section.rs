//! Checks or rewrites one generated section of `docs/reference.md`.
//!
//! The binary's unit tests generate the flags and events. The metrics need a running cluster, so an
//! integration test generates those. Both include this file.

use std::{env, fs};

const PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/reference.md");

/// Asserts that the section called `name` contains exactly `text`. If the environment variable
/// `UPDATE_REFERENCE` is set, this replaces the section with `text` instead.
pub fn assert_current(name: &str, text: &str) {
    let page = fs::read_to_string(PATH).unwrap();
    let opening = format!("<!-- generated: {name} -->\n");
    let start = page.find(&opening).expect("the section exists") + opening.len();
    let end = start + page[start..].find("<!-- end -->").expect("it is closed");

    if env::var_os("UPDATE_REFERENCE").is_some() {
        fs::write(PATH, [&page[..start], text, &page[end..]].concat()).unwrap();
        return;
    }
    let written = &page[start..end];
    let first_difference = written.lines().zip(text.lines()).find(|(a, b)| a != b);
    assert!(
        written == text,
        "the {name} in docs/reference.md are out of date: run `make reference`\n{first_difference:#?}"
    );
}

/// Formats one row of a Markdown table.
pub fn row(cells: &[&str]) -> String {
    let cells: Vec<_> = cells.iter().map(|it| it.replace('|', "\\|")).collect();
    format!("| {} |\n", cells.join(" | "))
}
