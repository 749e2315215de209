//! Timestamps without an offset, as text. SQLite's own functions keep only milliseconds, and know no time zones.

use jiff::civil::DateTime;
use jiff::fmt::temporal::{DateTimeParser, Pieces};
use jiff::tz::{TimeZone, TimeZoneDatabase};
use jiff::{SignedDuration, ToSpan};
use rusqlite::functions::Context;
use rusqlite::{Connection, Result};

use super::{FLAGS, create_error};

/// Bounds the work of a call, and the text that an error repeats.
const MAX_ARGUMENT_BYTES: usize = 64;

pub(super) fn install_functions(connection: &Connection) -> Result<()> {
    connection.create_scalar_function(c"quirelog_add_microseconds", 2, FLAGS, add_microseconds)?;
    connection.create_scalar_function(c"quirelog_convert_time_zone", 3, FLAGS, convert_time_zone)
}

fn read_text<'a>(context: &'a Context<'_>, index: usize) -> Result<Option<&'a str>> {
    match context.get_raw(index).as_str_or_null() {
        Ok(text) if text.is_none_or(|text| text.len() <= MAX_ARGUMENT_BYTES) => Ok(text),
        _ => Err(create_error(format!("a timestamp or time zone must be text of at most {MAX_ARGUMENT_BYTES} bytes"))),
    }
}

fn read_timestamp(context: &Context<'_>) -> Result<Option<DateTime>> {
    let Some(text) = read_text(context, 0)? else { return Ok(None) };
    // Parsing a `DateTime` would ignore an offset.
    match Pieces::parse(text) {
        // The parser reads second 60 as 59, and results have six fractional digits.
        Ok(pieces) if text.contains(":60") || pieces.time().is_some_and(|time| time.nanosecond() != 0) => {
            Err(create_error(format!("timestamp {text:?} has a leap second or a fraction of a microsecond")))
        }
        Ok(pieces) if pieces.offset().is_none() && pieces.time_zone_annotation().is_none() => {
            Ok(Some(pieces.date().to_datetime(pieces.time().unwrap_or_default())))
        }
        _ => Err(create_error(format!("invalid timestamp {text:?}; expected YYYY-MM-DD HH:MM:SS without an offset"))),
    }
}

/// The bundled database gives every machine the same result.
fn read_time_zone(context: &Context<'_>, index: usize) -> Result<TimeZone> {
    let name = read_text(context, index)?.unwrap_or_default();
    let database = TimeZoneDatabase::bundled();
    // The parser also takes a POSIX rule such as `UTC+05:30`, whose sign is inverted.
    let zone = match name.starts_with(['+', '-']) {
        true => DateTimeParser::new().parse_time_zone_with(&database, name),
        false => database.get(name),
    };
    zone.map_err(|_| create_error(format!("unknown time zone {name:?}; use an IANA name, or an offset such as +05:30")))
}

/// As Python's `str`, so that the result compares correctly with the text that its drivers store.
fn format_timestamp(timestamp: DateTime) -> Result<String> {
    if timestamp.year() < 1 {
        return Err(create_error(format!("timestamp {timestamp} is before the year 1")));
    }
    let (date, time) = (timestamp.date(), timestamp.time());
    Ok(if time.subsec_nanosecond() == 0 { format!("{date} {time}") } else { format!("{date} {time:.6}") })
}

fn add_microseconds(context: &mut Context<'_>) -> Result<Option<String>> {
    let (Some(timestamp), Some(microseconds)) = (read_timestamp(context)?, context.get(1)?) else { return Ok(None) };
    format_timestamp(timestamp.checked_add(SignedDuration::from_micros(microseconds)).map_err(create_error)?).map(Some)
}

fn convert_time_zone(context: &mut Context<'_>) -> Result<Option<String>> {
    let Some(timestamp) = read_timestamp(context)? else { return Ok(None) };
    // `Timestamp` ends before the year 9999 does. The calendar repeats after 400 years, and so do the rules of a zone by then.
    let shift = if timestamp.year() == DateTime::MAX.year() { 400 } else { 0 }.years();
    let shifted_timestamp = timestamp.checked_sub(shift).map_err(create_error)?;
    let instant = read_time_zone(context, 1)?.to_timestamp(shifted_timestamp).map_err(create_error)?;
    format_timestamp(read_time_zone(context, 2)?.to_datetime(instant).checked_add(shift).map_err(create_error)?)
        .map(Some)
}
