use std::cell::RefCell;
use std::pin::Pin;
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
async fn flood_gets_short_turns_only_while_another_session_is_active() {
    for (other_session, expected_count) in [(0, 16), (1, 4)] {
        let scheduler = Scheduler::new(&Handle::current());
        assert_eq!(scheduler.admit_request(get_key(other_session)).await, Ok(()));
        let mut flood = start_all((0..100).map(|_| scheduler.admit_request(get_key(0))));
        tokio::task::yield_now().await;
        tokio::task::yield_now().await;
        assert_eq!(remove_finished(&mut flood), expected_count);
    }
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

#[tokio::test(start_paused = true)]
async fn short_queue_refuses_requests_only_while_the_clients_throttles_last() {
    for (pause_ms, expected) in [(1_500, Some(Err(Refusal::ProcessBusy))), (2_500, None)] {
        let scheduler = Scheduler::new(&Handle::current());
        let offer_after_wait = async |wait_ms| {
            let requests = start_all((0..1_000).map(|session| scheduler.admit_request(get_key(session))));
            tokio::time::advance(Duration::from_millis(wait_ms)).await;
            let decision = scheduler.admit_request(get_key(1_000)).now_or_never();
            join_all(requests).await;
            decision
        };
        assert_eq!(offer_after_wait(300).await, Some(Err(Refusal::ProcessBusy)));
        tokio::time::sleep(Duration::from_millis(pause_ms)).await;
        assert_eq!(offer_after_wait(50).await, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn workflows_get_half_as_many_starts_as_requests_and_twice_as_many_once_they_are_overdue() {
    for (wait_ms, expected_count) in [(300, 32), (500, 128)] {
        let scheduler = Scheduler::new(&Handle::current());
        let mut steps = start_all((0..1_000).map(|session| scheduler.wait_for_turn(Class::Workflow, get_key(session))));
        let mut requests = start_all((0..1_000).map(|session| scheduler.admit_request(get_key(session))));
        tokio::time::advance(Duration::from_millis(wait_ms)).await;
        tokio::task::yield_now().await;
        assert_eq!((remove_finished(&mut steps), remove_finished(&mut requests)), (expected_count, 64));
    }
}

/// Returns the futures that could not finish at once.
fn start_all<F: Future>(futures: impl Iterator<Item = F>) -> Vec<Pin<Box<F>>> {
    let mut futures: Vec<_> = futures.map(Box::pin).collect();
    remove_finished(&mut futures);
    futures
}

/// Returns their number.
fn remove_finished<F: Future + Unpin>(futures: &mut Vec<F>) -> usize {
    futures.extract_if(.., |future| unconstrained(future).now_or_never().is_some()).count()
}

#[tokio::test(start_paused = true)]
async fn under_overload_refusals_and_connections_give_way_to_requests() {
    let scheduler = Scheduler::new(&Handle::current());
    let start_waits = |class| {
        let scheduler = &scheduler;
        start_all((0..1_000).map(move |session| scheduler.wait_for_turn(class, get_key(session))))
    };
    let mut refusals = start_waits(Class::Refusal);
    let mut requests = start_all((0..1_000).map(|session| scheduler.admit_request(get_key(session))));
    assert!(start_waits(Class::Connection).is_empty());

    tokio::time::advance(Duration::from_secs(1)).await;
    assert_eq!(scheduler.admit_request(get_key(1_000)).await, Err(Refusal::ProcessBusy));
    assert!(start_waits(Class::Connection).len() > 900);
    tokio::task::yield_now().await;
    let refusal_count = remove_finished(&mut refusals);
    assert!(refusal_count > 0 && remove_finished(&mut requests) >= 8 * refusal_count);
    join_all(refusals).await;
}

#[tokio::test(start_paused = true)]
async fn round_starts_as_many_refusals_on_streams_as_requests() {
    let scheduler = Scheduler::new(&Handle::current());
    let mut refusals =
        start_all((0..1_000).map(|session| scheduler.wait_for_turn(Class::StreamRefusal, get_key(session))));
    let mut requests = start_all((0..1_000).map(|session| scheduler.admit_request(get_key(session))));
    tokio::task::yield_now().await;
    tokio::task::yield_now().await;
    assert_eq!((remove_finished(&mut refusals), remove_finished(&mut requests)), (64, 64));
}
