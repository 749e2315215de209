//! Requests for maintenance: from a caller, the memory budget or the shard. Each only records a fact for the planner.

use std::sync::Arc;
use std::time::Duration;

use quirelog_format::Tier;
use quirelog_protocol::shard::{Command, Query, Reply, ShardUsage};
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::schedule::{Listing, Schedule, Waiter};
use super::{Lane, dispatch_jobs};
use crate::error::expect_reply;
use crate::session::{PageSession, State};
use crate::{Error, Result};

/// A job that starts later than this after the shard asked for it first asks the shard again.
const LISTING_VALIDITY: Duration = Duration::from_millis(200);

/// For the memory budget. It does not wait.
pub(crate) fn request_checkpoint(session: &Arc<PageSession>, state: &mut State) {
    state.maintenance.is_checkpoint_requested = true;
    dispatch_jobs(session, state);
}

/// Runs a checkpoint, a promotion of the hot packs, a complete compaction or an offload, depending on `lane`.
pub(crate) async fn run_requested_job(session: &Arc<PageSession>, lane: Lane) -> Result<()> {
    wait_for_result(session, |schedule| &mut schedule.waiters[lane as usize]).await
}

/// Schedules the jobs that end every condition for which a shard lists a session: afterwards its hot bytes are
/// promoted or free of garbage, and its bulk packs hold less than twice its pages.
pub(crate) async fn request_listed_jobs(session: &Arc<PageSession>) -> Result<()> {
    let usage = query_usage(session).await?;
    let state = &mut *session.state.lock();
    let has_bulk_packs = state.manifest.packs.iter().any(|pack| pack.tier.has_object());
    state.maintenance.set_merge_check(Tier::Bulk, has_bulk_packs);
    state.maintenance.listing =
        Some(Listing { usage, confirmed_at: Instant::now(), is_rewrite_refused: false, is_rewritten: false }.into());
    dispatch_jobs(session, state);
    Ok(())
}

/// As `request_listed_jobs`, and waits until the session has no job left or one fails.
pub(crate) async fn run_listed_jobs(session: &Arc<PageSession>) -> Result<()> {
    request_listed_jobs(session).await?;
    wait_for_result(session, |schedule| &mut schedule.idle_waiters).await
}

/// Asks the shard not to list a small session for demotion.
pub(crate) async fn request_bulk_residency(session: &PageSession) -> Result<()> {
    match session.submit_command(Command::KeepInBulk(session.ownership)).await {
        // The cluster version is too low for the command, and so for demotions.
        Err(Error::Internal(_)) => Ok(()),
        result => result.map(drop),
    }
}

async fn wait_for_result(
    session: &Arc<PageSession>,
    get_waiters: impl FnOnce(&mut Schedule) -> &mut Vec<Waiter>,
) -> Result<()> {
    let (sender, receiver) = oneshot::channel();
    {
        let state = &mut *session.state.lock();
        get_waiters(&mut state.maintenance).push(sender);
        dispatch_jobs(session, state);
    }
    receiver.await.unwrap_or_else(|_| Err(Error::StoreUnavailable("maintenance task ended".into())))
}

async fn query_usage(session: &PageSession) -> Result<ShardUsage> {
    expect_reply!(Reply::Usage(usage) = session.send_query(Query::GetUsage).await?);
    Ok(usage)
}

/// Drops an old listing unless the shard repeats it. The jobs of other sessions may have freed enough meanwhile.
pub(super) async fn confirm_listing(session: &PageSession) {
    let is_old = |listing: &Listing| listing.confirmed_at.elapsed() > LISTING_VALIDITY;
    if session.state.lock().maintenance.listing.as_deref().is_some_and(is_old) {
        refresh_listing(session).await;
    }
}

/// Keeps the listing only if the shard repeats it now.
pub(super) async fn refresh_listing(session: &PageSession) {
    let query = Query::ListDue { slots: vec![session.id.slot()], until_ms: 0, limit: u32::MAX };
    let replies = tokio::join!(session.send_query(query), query_usage(session));
    let listing = &mut session.state.lock().maintenance.listing;
    match (replies, listing.as_mut()) {
        ((Ok(Reply::Due { sessions, .. }), Ok(usage)), Some(listing))
            if sessions.iter().any(|due| due.needs_maintenance && due.session == session.id) =>
        {
            (listing.usage, listing.confirmed_at) = (usage, Instant::now());
        }
        _ => *listing = None,
    }
}
