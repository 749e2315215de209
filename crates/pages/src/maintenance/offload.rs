//! Offload and onload: a session leaves the hot tier whole, and a large one's indexes and warm set return to it.
//!
//! A small database becomes one cold pack. A larger one keeps its objects, and adds one for its hot pages and one for its
//! warm set. A small one returns by demotion.

use std::time::Duration;

use quirelog_faults::{Defect, has_defect};
use quirelog_format::{Lsn, PackInfo, Tier};
use quirelog_protocol::shard::EditKind;
use tokio::time::timeout;

use super::checkpoint::CapturedTail;
use super::merge::{find_live_pages, get_packs_view, list_pack_ids};
use super::plan::{Lane, TailStatus};
use super::promotion::{is_promotion_input, upload_pages};
use super::runner::JobGuard;
use super::warm_set::replace_warm_set;
use super::{WarmSetBuilder, publish_edit};
use crate::bulk::{Hedging, Priority};
use crate::session::PageSession;
use crate::{Error, Result};

/// A commit signals only a change of the tail's status.
const TAIL_CHECK_INTERVAL: Duration = Duration::from_millis(250);

pub(super) async fn offload_session(guard: &JobGuard) -> Result<()> {
    let (session, services) = (&guard.session, &guard.session.services);
    let tail = CapturedTail::capture(guard).await?;
    let view = match &tail {
        Some(tail) if !has_defect(Defect::OffloadOmitsTail) => tail.view.clone(),
        _ => get_packs_view(session).await?,
    };
    let state = tail.as_ref().map_or(view.0.state, |tail| tail.view.0.state);
    if tail.is_none() && view.0.packs.manifest().packs.iter().all(|info| info.tier == Tier::Cold) {
        return Ok(());
    }
    let is_small = state.size_bytes() <= services.settings.promotion_threshold_bytes;
    // Otherwise each wake would leave another small object.
    let is_input =
        |info: &PackInfo| is_small || is_promotion_input(info) || info.size_bytes <= services.config.warm_set_bytes;
    let upload = async {
        let inputs = find_live_pages(&view, is_input).await?;
        let warm_set = (!is_small).then(|| WarmSetBuilder::for_offload(session, state.page_size));
        Ok::<_, Error>((list_pack_ids(&inputs), upload_pages(session, &view, inputs, Tier::Cold, warm_set).await?))
    };
    let (input_ids, mut packs) = tokio::select! {
        biased;
        () = wait_until_steps_need_checkpoint(session, state.lsn) => return Ok(()),
        output = upload => output?,
    };
    session.wait_until_durable(state.lsn).await.map_err(|error| error.cause)?;
    quirelog_faults::reach("offload.uploaded");
    match publish_edit(session, EditKind::Offload(state), &input_ids, &mut packs).await {
        Err(error) if error.cause == Error::StaleView => return Ok(()),
        result => result.map_err(|error| error.cause)?,
    }
    quirelog_faults::reach("offload.published");
    metrics::counter!("quirelog_offloads_total").increment(1);
    tail.into_iter().for_each(CapturedTail::finish);
    for info in view.0.packs.manifest().packs.iter().filter(|info| info.tier == Tier::Bulk && !is_input(info)) {
        services.pack_store.cache_hot_index(info).await;
    }
    Ok(())
}

/// No checkpoint can run beside an offload, so such steps would wait for bulk storage. A tail that is due but has not grown
/// past `offloaded_lsn` keeps no step waiting.
async fn wait_until_steps_need_checkpoint(session: &PageSession, offloaded_lsn: Lsn) {
    loop {
        let changed = session.changed.notified();
        {
            let state = session.state.lock();
            let is_due = state.current.lsn > offloaded_lsn && state.maintenance.tail_status >= TailStatus::Due;
            if is_due || !state.maintenance.waiters[Lane::Hot as usize].is_empty() {
                return;
            }
        }
        timeout(TAIL_CHECK_INTERVAL, changed).await.ok();
    }
}

/// It takes no hot permit, because it waits for bulk storage.
pub(super) async fn onload_session(guard: &JobGuard) -> Result<()> {
    let session = &guard.session;
    let view = get_packs_view(session).await?;
    let packs = &view.0.packs;
    for info in packs.manifest().packs.iter().filter(|info| info.tier == Tier::Cold && !info.is_warm_set) {
        let index = packs.pack_store().read_bulk_index(view.0.uid, info, Priority::Maintenance, Hedging::Late).await;
        let kind = EditKind::RestoreIndex { pack: info.id, index: view.check_read(index).await?.1 };
        publish_edit(session, kind, &[], &mut []).await.map_err(|error| error.cause)?;
    }
    quirelog_faults::reach("onload.indexed");
    replace_warm_set(session, Tier::Cold).await?;
    metrics::counter!("quirelog_onloads_total").increment(1);
    Ok(())
}
