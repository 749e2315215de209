//! Recurring schedules.

use std::time::Duration;

use croner::parser::{CronParser, FixedTimeRule};
use croner::{Cron, JobType};
use jiff::tz::TimeZone;
use jiff::{SignedDuration, Timestamp};
use quirelog_workflow_protocol::Timer;
use serde::{Deserialize, Serialize};

use super::time::convert_to_ms;
use super::{Error, Result};

/// A cron expression in a time zone, for `Context::sleep_until_next`.
///
/// A fixed time that a daylight saving change skips occurs right after the change; one that it repeats occurs once.
/// Lists and ranges are fixed times. A pattern with `*` or `/` in its second, minute or hour follows real time instead.
#[derive(Clone, Debug)]
pub struct Schedule {
    cron: Cron,
    time_zone: TimeZone,
    /// As `new` received them.
    source: (String, String),
    jitter: Duration,
}

/// The recorded value of a scheduled timer.
#[derive(Serialize, Deserialize)]
pub(super) struct ScheduledTimer {
    pub occurrence: Timestamp,
    pub deadline: Timestamp,
}

impl ScheduledTimer {
    /// The value of its `sleep` step.
    pub fn format_output(&self) -> String {
        format!("\"{}\"", self.occurrence)
    }
}

impl Schedule {
    /// Parses `expression` (`minute hour day month weekday`, optionally preceded by seconds; `L` is the last day of
    /// the month) and the IANA name `time_zone`.
    pub fn new(expression: &str, time_zone: &str) -> Result<Self> {
        let cron = CronParser::builder()
            .fixed_time_rule(FixedTimeRule::NoWildcard)
            .build()
            .parse(expression)
            .map_err(|error| Error::terminal(format!("invalid cron expression {expression:?}: {error}")))?;
        let source = (expression.into(), time_zone.into());
        let time_zone = TimeZone::get(time_zone)
            .map_err(|error| Error::terminal(format!("invalid time zone {time_zone:?}: {error}")))?;
        Ok(Self { cron, time_zone, source, jitter: Duration::ZERO })
    }

    /// Delays each wake-up by a random time of at most `jitter`, so that many sessions do not wake at once.
    pub fn with_jitter(self, jitter: Duration) -> Self {
        Self { jitter, ..self }
    }

    /// The first occurrence that is later than `after`.
    pub fn find_next_occurrence(&self, after: Timestamp) -> Result<Timestamp> {
        let after_second = Timestamp::from_second(after.as_second())?.to_zoned_datetime(self.time_zone.clone());
        let occurrence = self.cron.find_next_occurrence(&after_second, false).map_err(|error| {
            Error::terminal(format!(
                "cron expression {:?} has no occurrence after {after}: {error}",
                self.cron.as_str()
            ))
        })?;
        let transitions = self.time_zone.following(after).map(|transition| transition.timestamp());
        let mut earlier_transitions = transitions.take_while(|&time| time < occurrence.timestamp());
        Ok(earlier_transitions.find(|&time| self.is_time_skipped_at(time)).unwrap_or(occurrence.timestamp()))
    }

    /// Whether the change of the offset at `transition` skips a fixed time. croner omits one if the gap ends on another day.
    fn is_time_skipped_at(&self, transition: Timestamp) -> bool {
        let last_second = transition - SignedDuration::from_secs(1);
        let former_offset = self.time_zone.to_offset(last_second);
        let gap_s = self.time_zone.to_offset(transition).seconds() - former_offset.seconds();
        let is_in_gap = |time: Timestamp| time.as_second() - transition.as_second() < i64::from(gap_s);
        gap_s > 0
            && self.cron.determine_job_type() == JobType::FixedTime
            && (self.cron.find_next_occurrence(&last_second.to_zoned_datetime(TimeZone::fixed(former_offset)), false))
                .is_ok_and(|time| is_in_gap(time.timestamp()))
    }

    /// Fails if there is no occurrence after `after`.
    #[doc(hidden)]
    pub fn create_timer(&self, after: Timestamp) -> Result<Timer> {
        self.find_next_occurrence(after)?;
        let (expression, time_zone) = self.source.clone();
        Ok(Timer::Schedule { expression, time_zone, jitter_ms: convert_to_ms(self.jitter), after })
    }

    pub(crate) fn draw_deadline(&self, after: Timestamp) -> Result<ScheduledTimer> {
        let occurrence = self.find_next_occurrence(after)?;
        let delay = Duration::from_millis(quirelog_random::draw_up_to(convert_to_ms(self.jitter)));
        Ok(ScheduledTimer { occurrence, deadline: occurrence.checked_add(delay)? })
    }
}
