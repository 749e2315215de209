//! Conversions between durations, timestamps and the milliseconds that the tables store.

use std::time::Duration;

use jiff::Timestamp;

/// Rounds up, so that no timer is early.
pub fn convert_to_ms(duration: Duration) -> u64 {
    duration.as_nanos().div_ceil(1_000_000).try_into().unwrap_or(u64::MAX)
}

pub fn convert_deadline_to_ms(deadline: Timestamp) -> u64 {
    convert_to_ms(deadline.as_duration().try_into().unwrap_or_default())
}

/// Saturates in the year 9999.
pub fn convert_to_timestamp(time_ms: u64) -> Timestamp {
    i64::try_from(time_ms).ok().and_then(|time_ms| Timestamp::from_millisecond(time_ms).ok()).unwrap_or(Timestamp::MAX)
}
