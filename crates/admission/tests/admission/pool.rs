use futures::FutureExt;
use quirelog_admission::{Admission, AdmissionLimits, Permit, Pool};

use crate::get_key;

fn acquire_for_new_sessions(pool: &Pool, first_index: u64, amount: usize) -> Vec<Permit> {
    (first_index..).map_while(|index| pool.try_acquire(get_key(index), amount).ok()).collect()
}

#[test]
fn any_number_of_heavy_sessions_leaves_capacity_for_a_lighter_one() {
    let pool = Pool::new("memory", 100_000);
    let mut permits = Vec::new();
    for (index, amount) in [(0, 30_000), (1_000, 4_000), (2_000, 500), (3_000, 10)] {
        let acquired = acquire_for_new_sessions(&pool, index, amount);
        assert!(!acquired.is_empty(), "no room for {amount}");
        permits.extend(acquired);
        assert!(pool.get_used_amount() <= pool.capacity());
    }
    drop(permits);
    assert_eq!(pool.get_used_amount(), 0);
}

#[test]
fn session_gets_one_permit_of_any_size_or_several_up_to_its_limit() {
    let pool = Pool::new("memory", 1_000);
    let oversized = pool.try_acquire(get_key(0), 5_000).unwrap();
    assert!(pool.try_acquire(get_key(1), 1).is_err());
    drop(oversized);

    let permits: Vec<_> = std::iter::from_fn(|| pool.try_acquire(get_key(0), 50).ok()).collect();
    assert_eq!(permits.len(), 5);
    let mut large = pool.try_acquire(get_key(1), 500).unwrap();
    assert!(large.try_resize(501).is_err());
    assert_eq!((large.amount(), pool.get_used_amount()), (500, 750));
}

#[test]
fn every_unit_can_be_used_by_different_sessions() {
    assert_eq!(acquire_for_new_sessions(&Pool::with_session_limit("threads", 64, 4), 0, 1).len(), 64);
}

#[test]
fn waiters_that_fit_go_first_and_cancelled_ones_keep_nothing() {
    let pool = Pool::with_session_limit("threads", 2, 1);
    let [first, second] = [0, 1].map(|index| pool.try_acquire(get_key(index), 1).unwrap());
    let [mut same_session, mut cancelled, mut other_session, mut last] =
        [0, 2, 3, 4].map(|index| Box::pin(pool.acquire(get_key(index), 1)));
    for waiter in [&mut same_session, &mut cancelled, &mut other_session, &mut last] {
        assert!(waiter.now_or_never().is_none());
    }
    drop((cancelled, second));
    assert!(same_session.as_mut().now_or_never().is_none());
    let permit = other_session.now_or_never().unwrap();
    // This waiter leaves after it was granted its permit.
    drop(first);
    drop(same_session);
    drop((last.now_or_never().unwrap(), permit));
    assert_eq!(pool.get_used_amount(), 0);
}

fn create_work_memory(work_memory_bytes: usize) -> Pool {
    Admission::new(&AdmissionLimits { request_memory_bytes: 1, work_memory_bytes, thread_count: 1 }).work_memory
}

#[tokio::test]
async fn waiter_for_work_memory_is_admitted_when_the_earlier_holders_end() {
    for (large_amount, small_amount, client_count) in [(256, 150, 2), (150, 22, 16), (128, 1, 400)] {
        let pool = create_work_memory(512);
        let earlier_permits: Vec<_> =
            (1..=client_count).map(|index| pool.try_acquire(get_key(index), small_amount).unwrap()).collect();
        let mut large = Box::pin(pool.acquire(get_key(0), large_amount));
        assert!(large.as_mut().now_or_never().is_none());
        // Each client replaces its request with one that never ends.
        let mut later_requests = Vec::new();
        for (index, permit) in (1_000..).zip(earlier_permits) {
            drop(permit);
            let mut request = Box::pin(pool.acquire(get_key(index), small_amount));
            later_requests.push((request.as_mut().now_or_never(), request));
            tokio::task::yield_now().await;
        }
        assert!(large.now_or_never().is_some(), "requests for {small_amount} starve one for {large_amount}");
        drop(later_requests);
        assert_eq!(pool.get_used_amount(), 0);
    }
}

#[tokio::test]
async fn waiter_for_work_memory_delays_only_requests_that_need_its_capacity_and_only_until_it_is_cancelled() {
    let pool = create_work_memory(512);
    let _holder = pool.try_acquire(get_key(0), 150).unwrap();
    let [mut large, mut medium] =
        [(1, 256), (2, 150)].map(|(index, amount)| Box::pin(pool.acquire(get_key(index), amount)));
    assert!(large.as_mut().now_or_never().is_none());
    assert!(medium.as_mut().now_or_never().is_none());
    for index in 3..10 {
        assert!(pool.acquire(get_key(index), 100).now_or_never().is_some());
    }
    drop(large);
    assert!(medium.now_or_never().is_some());
}

#[tokio::test]
async fn waiter_beyond_its_session_limit_reserves_no_work_memory() {
    let pool = create_work_memory(512);
    let _holder = pool.try_acquire(get_key(0), 150).unwrap();
    let mut same_session = Box::pin(pool.acquire(get_key(0), 256));
    assert!(same_session.as_mut().now_or_never().is_none());
    assert!(pool.acquire(get_key(1), 150).now_or_never().is_some());
}
