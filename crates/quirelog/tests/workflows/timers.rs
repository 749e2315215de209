use std::time::Duration;

use anyhow::Result;
use quirelog::jiff::Timestamp;
use quirelog::testing::TestEngine;
use quirelog::workflow::{Schedule, Status};
use quirelog::{App, Context};

use crate::fixtures::*;

const MILLISECOND: Duration = Duration::from_millis(1);

async fn sleep_between_posts(context: Context, duration: Duration) -> quirelog::Result<()> {
    post_event(&context, "before").await?;
    context.sleep("wait", duration).await?;
    post_event(&context, "after").await.map(drop)
}

#[tokio::test]
async fn timers_from_milliseconds_to_years_fire_once_and_never_early() {
    for duration in [3 * MILLISECOND, 35 * DAY, 3_650 * DAY] {
        check_with_crashes(
            || App::new().workflow("main", sleep_between_posts),
            async |engine| {
                let deadline = engine.now().checked_add(duration)?;
                engine.start_workflow(SESSION, ID, "main", &duration).await?;
                engine.advance_clock(duration - MILLISECOND).await?;
                let workflow = engine.get_workflow(SESSION, ID).await?;
                assert_eq!((workflow.status, workflow.wake_at), (Status::Waiting, Some(deadline)));
                // An unrelated signal makes the runtime look at the workflow just before its deadline.
                engine.send_signal(SESSION, ID, "unrelated", &()).await?;
                assert_eq!(read_events(engine, SESSION).await?, ["before"]);
                engine.advance_clock(MILLISECOND).await?;
                assert_eq!(read_events(engine, SESSION).await?, ["before", "after"]);
                Ok(())
            },
        )
        .await;
    }
}

#[tokio::test]
async fn timer_that_expires_during_an_outage_fires_after_it() -> Result<()> {
    let mut engine = TestEngine::start(App::new().workflow("main", sleep_between_posts)).await?;
    engine.start_workflow(SESSION, ID, "main", &(35 * DAY)).await?;
    engine.run_until_idle().await?;
    engine.simulate_outage(40 * DAY);
    assert_eq!(read_events(&mut engine, SESSION).await?, ["before", "after"]);
    Ok(())
}

/// The workflow's time according to `Context::now` and to SQL.
async fn read_times(context: &Context) -> quirelog::Result<[Timestamp; 2]> {
    let sql = "SELECT strftime('%Y-%m-%dT%H:%M:%fZ', 'now')";
    let sql_time: String = context.transact("read", |db| Ok(db.query_row(sql, [], |row| row.get(0))?)).await?;
    Ok([context.now().await, sql_time.parse()?])
}

#[tokio::test]
async fn time_never_precedes_an_expired_timer_after_the_clock_is_set_back() {
    let read_after_timer = async |context: Context, (): ()| {
        let times_before = read_times(&context).await?;
        context.sleep("day", DAY).await?;
        context.wait_for_signal::<()>("clock is back").await?;
        Ok([times_before, read_times(&context).await?])
    };
    check_with_crashes(
        || App::new().workflow("main", read_after_timer),
        async |engine| {
            let start_time = engine.now();
            start_main(engine).await?;
            engine.advance_clock(DAY).await?;
            let deadline = engine.now();
            engine.set_clock_back(DAY / 2);
            engine.send_signal(SESSION, ID, "clock is back", &()).await?;
            engine.run_until_idle().await?;
            assert_eq!(engine.get_output::<[[Timestamp; 2]; 2]>(SESSION, ID).await?, [[start_time; 2], [deadline; 2]]);
            Ok(())
        },
    )
    .await;
}

#[tokio::test]
async fn continue_as_new_waits_until_the_clock_has_reached_an_expired_timer_again() -> Result<()> {
    let restart_after_timer = async |context: Context, is_restarted: bool| {
        if is_restarted {
            return read_times(&context).await;
        }
        context.sleep("day", DAY).await?;
        context.wait_for_signal::<()>("clock is back").await?;
        context.continue_as_new(&true).await
    };
    let mut engine = TestEngine::start(App::new().workflow("main", restart_after_timer)).await?;
    engine.start_workflow(SESSION, ID, "main", &false).await?;
    engine.advance_clock(DAY).await?;
    let deadline = engine.now();
    engine.set_clock_back(DAY / 2);
    engine.send_signal(SESSION, ID, "clock is back", &()).await?;
    engine.advance_clock(DAY).await?;
    assert_eq!(engine.get_output::<[Timestamp; 2]>(SESSION, ID).await?, [deadline; 2]);
    Ok(())
}

#[tokio::test]
async fn extreme_deadlines_do_not_overflow() -> Result<()> {
    let sleep_forever = async |context: Context, (): ()| {
        context.sleep_until("past", Timestamp::MIN).await?;
        context.sleep("future", Duration::MAX).await
    };
    let mut engine = TestEngine::start(App::new().workflow("main", sleep_forever)).await?;
    start_main(&mut engine).await?;
    engine.advance_clock(DAY).await?;
    assert_eq!(get_status(&mut engine).await?, Status::Waiting);
    assert_eq!(engine.get_journal(SESSION, ID).await?.len(), 3);
    Ok(())
}

#[tokio::test]
async fn schedule_wakes_within_its_jitter_after_each_occurrence() {
    async fn follow_schedule(context: Context, (): ()) -> quirelog::Result<Vec<(Timestamp, Timestamp)>> {
        let schedule = Schedule::new("0 18 L * *", "America/New_York")?.with_jitter(Duration::from_secs(600));
        let (mut occurrence, mut wake_ups) = (context.now().await, Vec::new());
        for _ in 0..3 {
            occurrence = context.sleep_until_next("month_end", &schedule, occurrence).await?;
            wake_ups.push((occurrence, context.now().await));
        }
        Ok(wake_ups)
    }
    check_with_crashes(
        || App::new().workflow("main", follow_schedule),
        async |engine| {
            start_main(engine).await?;
            engine.advance_clock(100 * DAY).await?;
            let wake_ups: Vec<(Timestamp, Timestamp)> = engine.get_output(SESSION, ID).await?;
            let occurrences: Vec<_> = wake_ups.iter().map(|(occurrence, _)| occurrence.to_string()).collect();
            assert_eq!(occurrences, ["2030-01-31T23:00:00Z", "2030-02-28T23:00:00Z", "2030-03-31T22:00:00Z"]);
            let delays_ms: Vec<_> =
                wake_ups.iter().map(|(occurrence, now)| now.duration_since(*occurrence).as_millis()).collect();
            assert!(delays_ms.iter().all(|delay_ms| (0..=600_000).contains(delay_ms)), "{delays_ms:?}");
            assert!(delays_ms.iter().any(|&delay_ms| delay_ms > 0));
            Ok(())
        },
    )
    .await;
}

#[test]
fn schedule_occurs_once_on_days_when_the_offset_changes() {
    let schedule = Schedule::new("30 2 * * *", "Europe/Oslo").unwrap();
    let find_next = |after: &str| schedule.find_next_occurrence(after.parse().unwrap()).unwrap().to_string();
    assert_eq!(find_next("2030-03-30T12:00:00.5Z"), "2030-03-31T01:00:00Z");
    assert_eq!(find_next("2030-10-26T12:00:00Z"), "2030-10-27T00:30:00Z");
    assert_eq!(find_next("2030-10-27T00:30:00Z"), "2030-10-28T01:30:00Z");
}

#[test]
fn time_that_is_skipped_before_midnight_occurs_on_the_next_day() {
    for (expression, expected) in [
        ("30 23 * * 6", ["03-29T01:00", "04-05T00:30"]),
        ("0,30 23 28 * *", ["03-29T01:00", "04-29T00:00"]),
        ("30 22 * * 6", ["03-29T00:30", "04-04T23:30"]),
        ("*/30 23 * * 6", ["04-05T00:00", "04-05T00:30"]),
    ] {
        let schedule = Schedule::new(expression, "America/Nuuk").unwrap();
        let first = schedule.find_next_occurrence("2026-03-25T00:00:00Z".parse().unwrap()).unwrap();
        let occurrences = [first, schedule.find_next_occurrence(first).unwrap()];
        assert_eq!(occurrences.map(|time| time.strftime("%m-%dT%H:%M").to_string()), expected, "{expression}");
    }
}

#[test]
fn listed_times_occur_once_and_intervals_follow_real_time_when_the_offset_changes() {
    for (expression, after, expected) in [
        ("0 2,14 * * *", "2027-03-27T14:00:00Z", ["03-28T01:00", "03-28T12:00"]),
        ("0 2,14 * * *", "2027-10-30T14:00:00Z", ["10-31T00:00", "10-31T13:00"]),
        ("0,30 2 * * *", "2027-10-31T00:15:00Z", ["10-31T00:30", "11-01T01:00"]),
        ("0 2-3 * * *", "2027-03-27T14:00:00Z", ["03-28T01:00", "03-29T00:00"]),
        ("0 * * * *", "2027-10-30T23:30:00Z", ["10-31T00:00", "10-31T01:00"]),
    ] {
        let schedule = Schedule::new(expression, "Europe/Oslo").unwrap();
        let first = schedule.find_next_occurrence(after.parse().unwrap()).unwrap();
        let occurrences = [first, schedule.find_next_occurrence(first).unwrap()];
        assert_eq!(occurrences.map(|time| time.strftime("%m-%dT%H:%M").to_string()), expected, "{expression}");
    }
}

#[test]
fn invalid_schedule_names_its_cause() {
    assert!(Schedule::new("61 * * * *", "UTC").unwrap_err().message().contains("cron expression \"61 * * * *\""));
    assert!(Schedule::new("0 * * * *", "Europe/Olso").unwrap_err().message().contains("time zone \"Europe/Olso\""));
}
