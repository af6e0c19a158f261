//! Recognises an amount that a comma has split into two fields, as in `25,000 GBP` or `25,50 €`.

/// Letters that can follow a number's digits without being its unit.
const ORDINALS: [&str; 4] = ["st", "nd", "rd", "th"];
/// The letters that end a code, as in `12b`. Any other may be a unit, as in `25,50F`.
const CODE_LETTERS: [&str; 3] = ["a", "b", "x"];
const MONTHS: [&str; 12] = [
    "jan", "feb", "mar", "apr", "may", "jun", "jul", "aug", "sep", "oct", "nov", "dec",
];
/// What stands for no decimals, as in `25,-`.
const DASHES: [char; 4] = ['-', '–', '—', '='];

/// Whether `amount`, a comma and `next` could be one number, with or without a unit.
pub fn may_be_one_number(amount: &str, next: &str) -> bool {
    let (whole, "") = split_digits(amount.trim_start_matches('+')) else {
        return false;
    };
    let (digits, rest) = split_digits(next);
    let after_number = match digits.len() {
        _ if whole.is_empty() => return false,
        0 if rest.starts_with(DASHES) => rest.trim_start_matches(DASHES),
        1 | 2 => rest,
        3 if digits == "000" => return true,
        3 => rest.strip_prefix('.').map_or(rest, |it| split_digits(it).1),
        _ => return false,
    };
    // No list of currencies' names could be complete, so any words after a space may be one.
    let attached = after_number.split(char::is_whitespace).next();
    may_be_unit(&attached.unwrap_or_default().to_lowercase())
}

fn split_digits(text: &str) -> (&str, &str) {
    text.split_at(text.bytes().take_while(u8::is_ascii_digit).count())
}

/// False for the rest of a code or a date, as in `12b`, `1st`, `02-Jan` or `12/2027`.
fn may_be_unit(attached: &str) -> bool {
    let after_separator = attached.strip_prefix(['-', '/', '_', '.']);
    let is_code = attached.contains(|it: char| it.is_ascii_digit())
        || after_separator.is_some_and(|it| MONTHS.contains(&it))
        || CODE_LETTERS.contains(&attached)
        || ORDINALS.contains(&attached);
    !is_code
}
