use std::cell::RefCell;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use quirelog_admission::{Class, Refusal, Scheduler};
use tokio::runtime::Handle;
use tokio::task::unconstrained;

use crate::get_key;

/// Queues requests of `sessions` in that order, and returns the sessions in the order in which they started.
async fn record_starts(scheduler: &Scheduler, sessions: impl IntoIterator<Item = u64>) -> Vec<u64> {
    let starts = RefCell::new(Vec::new());
    let requests = sessions.into_iter().map(async |session| {
        if scheduler.admit_request(get_key(session)).await.is_ok() {
            starts.borrow_mut().push(session);
        }
    });
    unconstrained(join_all(requests)).await;
    starts.into_inner()
}

#[tokio::test(start_paused = true)]
async fn request_behind_a_flood_of_another_session_starts_at_once() {
    let scheduler = Scheduler::new(&Handle::current());
    let starts = record_starts(&scheduler, [0; 1_000].into_iter().chain([1])).await;
    assert_eq!((starts.len(), starts.iter().position(|session| *session == 1)), (1_001, Some(16)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn session_with_slow_work_gets_fewer_starts() {
    // On the only worker, so that no round starts before all requests are queued.
    let test = tokio::spawn(async {
        let scheduler = Scheduler::new(&Handle::current());
        scheduler.charge_time(Class::Request, get_key(0), Duration::from_millis(20));
        let [mut slow, fast] = [0, 1].map(|session| Box::pin(scheduler.admit_request(get_key(session))));
        assert_eq!((slow.as_mut().now_or_never(), fast.now_or_never()), (None, Some(Ok(()))));
        assert_eq!(slow.await, Ok(()));
    });
    test.await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn lasting_queue_refuses_requests_but_never_workflows() {
    let scheduler = Scheduler::new(&Handle::current());
    let mut requests: Vec<_> = (0..8_000).map(|session| Box::pin(scheduler.admit_request(get_key(session)))).collect();
    let mut steps: Vec<_> = (0..100).map(|_| Box::pin(scheduler.wait_for_turn(Class::Workflow, get_key(0)))).collect();
    requests.retain_mut(|request| request.now_or_never().is_none());
    steps.retain_mut(|step| step.now_or_never().is_none());
    assert!(!steps.is_empty());
    tokio::time::advance(Duration::from_secs(1)).await;
    assert_eq!(scheduler.admit_request(get_key(9_000)).await, Err(Refusal::ProcessBusy));
    join_all(steps).await;
    assert!(join_all(requests).await.iter().all(Result::is_ok));
    assert_eq!(scheduler.admit_request(get_key(9_000)).await, Ok(()));
}

/// Offers 1,000 refusals and 1,000 connections for 100 ms, and returns how many of each started.
async fn run_overloaded_round(scheduler: &Scheduler) -> [usize; 2] {
    let mut waiters = [Class::Refusal, Class::Connection].map(|class| {
        let mut waiters: Vec<_> =
            (0..1_000).map(|index| Box::pin(scheduler.wait_for_turn(class, get_key(index)))).collect();
        waiters.retain_mut(|waiter| unconstrained(waiter).now_or_never().is_none());
        waiters
    });
    tokio::time::advance(Duration::from_millis(100)).await;
    waiters.each_mut().map(|waiters| {
        waiters.retain_mut(|waiter| unconstrained(waiter).now_or_never().is_none());
        1_000 - waiters.len()
    })
}

#[tokio::test(start_paused = true)]
async fn refusals_that_cannot_catch_up_give_way_to_steps_and_hold_back_connections() {
    let scheduler = Scheduler::new(&Handle::current());
    let (mut requests, mut started_counts) = (Vec::new(), Vec::new());
    for _ in 0..30 {
        for session in 0..1_000 {
            let mut request = Box::pin(scheduler.admit_request(get_key(session)));
            requests.extend(unconstrained(&mut request).now_or_never().is_none().then_some(request));
        }
        started_counts.push(run_overloaded_round(&scheduler).await);
    }
    let ([first_refusals, first_connections], [last_refusals, last_connections]) =
        (started_counts[1], started_counts[29]);
    assert!(first_connections == 1_000 && last_connections < 100, "{started_counts:?}");
    assert!(last_refusals * 5 < first_refusals, "{started_counts:?}");
}
