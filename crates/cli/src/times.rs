//! Reads times in the spellings of ISO 8601 that have one meaning. A date such as 01/02/2027 has
//! two, and is refused.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use chrono::DateTime;

/// Parses a time. One with no offset is in UTC, and a date means the start of that day.
pub fn parse_time(text: &str) -> Result<SystemTime, &'static str> {
    ["", "Z", "T00:00:00Z"]
        .iter()
        .find_map(|ending| parse_with_offset(&format!("{}{ending}", text.trim())))
        .ok_or("a time begins with the year, from 1970 on, as in 2027-01-31, 2027-01-31T09:30:00Z or 2027-01-31T10:30:00.250+01:00")
}

/// Parses a date, a time of day and an offset, from 1970 on.
pub fn parse_with_offset(text: &str) -> Option<SystemTime> {
    // PostgreSQL leaves out an offset's minutes. The general way is too slow for millions of its rows.
    let with_minutes = || DateTime::parse_from_rfc3339(&[text, ":00"].concat());
    let usual = DateTime::parse_from_rfc3339(text).or_else(|_| with_minutes());
    let time = usual.ok().or_else(|| {
        let text = text.to_ascii_uppercase().replace(',', ".");
        let (date, rest) = text.split_once(['T', ' '])?;
        let (clock, offset) = rest.split_at(rest.find(['Z', 'U', '+', '-'])?);
        let clock = clock.trim_end();
        let offset = if offset == "UTC" { "Z" } else { offset };
        let format = format!("{} {} %#z", date_format(date)?, clock_format(clock)?);
        DateTime::parse_from_str(&format!("{date} {clock} {offset}"), &format).ok()
    })?;
    let seconds = time.timestamp().try_into().ok()?;
    Some(UNIX_EPOCH + Duration::new(seconds, time.timestamp_subsec_nanos()))
}

/// The text with each digit replaced by 0. Formats are chosen by this, because chrono accepts short
/// fields, and would read the month 2027-03 as the third day of 2027.
fn shape(text: &str) -> String {
    text.replace(|it: char| it.is_ascii_digit(), "0")
}

fn date_format(date: &str) -> Option<&'static str> {
    match shape(date).as_str() {
        "0000-00-00" => Some("%Y-%m-%d"),
        "0000/00/00" => Some("%Y/%m/%d"),
        "00000000" => Some("%Y%m%d"),
        "0000-W00-0" => Some("%G-W%V-%u"),
        "0000-000" => Some("%Y-%j"),
        _ => None,
    }
}

fn clock_format(clock: &str) -> Option<&'static str> {
    match shape(clock).split('.').next()? {
        "00:00:00" | "0:00:00" => Some("%H:%M:%S%.f"),
        "00:00" | "0:00" => Some("%H:%M"),
        "000000" => Some("%H%M%S%.f"),
        "0000" => Some("%H%M"),
        _ => None,
    }
}

/// Fails if this machine's clock reads a time that no timestamp can hold. TLS panics on one before 1970.
pub fn check_clock() -> crate::error::Result {
    let nanoseconds = UNIX_EPOCH.elapsed().map(|it| u64::try_from(it.as_nanos()));
    let when = match nanoseconds {
        Ok(Ok(_)) => return Ok(()),
        Ok(Err(_)) => "after 2554",
        Err(_) => "before 1970",
    };
    Err(
        crate::error::Error::new(format!("this machine's clock is {when}"))
            .help("correct the clock"),
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_spelling_of_a_moment_is_read_as_that_moment() {
        let moment = UNIX_EPOCH + Duration::from_millis(1_798_887_512_047);
        for text in [
            "2027-01-02T10:58:32.047Z",
            "2027-01-02T10:58:32.047",
            "2027-01-02 10:58:32.047+00:00",
            "2027-01-02T11:58:32.047+01:00",
            "2027-01-02T16:28:32.047000+05:30",
            "2027-01-01T23:58:32.047-11:00",
            "2027-01-02T11:58:32.047+01",
            "2027-01-02T11:58:32,047+0100",
            "2027-01-02 05:28:32.047 -0530",
            "2027-01-02 10:58:32.047 UTC",
            "2027/01/02 10:58:32.047",
            "20270102T105832.047Z",
            "2026-W53-6T10:58:32.047Z",
            "2027-002T10:58:32.047Z",
        ] {
            assert_eq!(parse_time(text), Ok(moment), "{text}");
        }
        let midnight = parse_time("2027-01-02T01:00:00+01:00").unwrap();
        for text in ["2027-01-02", "20270102", "2027-01-02 0:00"] {
            assert_eq!(parse_time(text), Ok(midnight), "{text}");
        }
    }

    #[test]
    fn a_time_with_no_sure_meaning_is_refused() {
        for text in [
            "2027-01-02T11:58:32.047+01:00[Europe/Paris]",
            "2027-01-02T11:58:32.047Z+01:00",
            "2027-01-02 11:58:32 UTC+1",
            "2027-01-02 11:58:32 PM",
            "2027-01-02 11:58.5",
            "2027-02-30",
            "2027-03",
            "1969-12-31",
            "01/02/2027",
            "27-01-02",
            "1798887512",
            "46389",
        ] {
            assert!(parse_time(text).is_err(), "{text}");
        }
    }
}
