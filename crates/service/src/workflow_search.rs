//! Finds workflows across sessions, in the order of session id and then of start.
//!
//! The shards' index names the sessions that may have a match, and has the rows of most. The others are read from their owners.

use std::ops::Bound;

use base64::Engine as _;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use futures::future::try_join_all;
use futures::{StreamExt, stream};
use quirelog_api::workflow::{
    FoundWorkflow, SearchOptions, SearchPage, Status, WorkflowInfo, WorkflowListOptions, WorkflowPage,
};
use quirelog_engine::Engine;
use quirelog_engine::error::{Error, ErrorCode, Result};
use quirelog_format::SessionId;
use quirelog_protocol::shard::{Query, Reply, SearchCandidate, SessionFilter, WorkflowSearch};
use quirelog_workflow::{build_search_terms, list_indexed_workflows};

use crate::authorization::Grant;
use crate::paging::validate_page_size;
use crate::service::SessionService;
use crate::sessions::query_shard;

/// A page visits about twice as many sessions as it has room for workflows, so it may be short or empty before the last.
const MIN_PAGE_SESSION_COUNT: usize = 512;
const MIN_SHARD_SESSION_COUNT: usize = 16;
const MAX_PAGE_BYTES: usize = 4 << 20;
const SESSION_CONCURRENCY: usize = 64;

#[derive(Debug)]
pub struct SearchError {
    pub error: Error,
    /// Where the search can continue after the session that it could not read.
    pub next_cursor: Option<String>,
}

impl From<Error> for SearchError {
    fn from(error: Error) -> Self {
        Self { error, next_cursor: None }
    }
}

/// A session, with the cursor of its listing unless that has ended.
type Position = (SessionId, Option<String>);

impl SessionService {
    pub async fn search_workflows(&self, grant: &Grant, options: &SearchOptions) -> Result<SearchPage, SearchError> {
        let limit = validate_page_size(options.limit)? as usize;
        let (sessions, has_more_sessions) = list_candidates(&self.engine, options, grant, limit).await?;
        let session_count = sessions.len();
        let mut listings = stream::iter(sessions.into_iter().enumerate())
            .map(|(index, (candidate, cursor))| async move {
                let listing = fetch_listing(self, options, &candidate, &cursor, limit).await;
                (index, candidate, cursor, listing)
            })
            .buffered(SESSION_CONCURRENCY);
        let (mut workflows, mut page_bytes, mut next_cursor) = (Vec::new(), 0, None);
        while let Some((index, candidate, cursor, listing)) = listings.next().await {
            let session = candidate.session.clone();
            let (mut page, size_bytes) = match listing {
                Ok(listing) => listing,
                Err(error) if index == 0 => {
                    return Err(SearchError { error, next_cursor: Some(encode_cursor(&(session, None))) });
                }
                // The next page starts with this session.
                Err(_) => break,
            };
            let remaining_count = limit - workflows.len();
            let is_overfull = page.workflows.len() > remaining_count;
            if is_overfull {
                // The listings that are no longer polled may hold a session's lock or a permit.
                drop(listings);
                (page, _) = fetch_listing(self, options, &candidate, &cursor, remaining_count).await?;
                append_workflows(&mut workflows, &session, page.workflows);
                next_cursor = Some(encode_cursor(&(session, page.next_cursor)));
                break;
            }
            append_workflows(&mut workflows, &session, page.workflows);
            page_bytes += size_bytes;
            let has_more_workflows = page.next_cursor.is_some();
            let is_last = !has_more_workflows && !has_more_sessions && index + 1 == session_count;
            next_cursor = (!is_last).then(|| encode_cursor(&(session, page.next_cursor)));
            if has_more_workflows || workflows.len() == limit || page_bytes >= MAX_PAGE_BYTES {
                break;
            }
        }
        Ok(SearchPage { workflows, next_cursor })
    }
}

fn append_workflows(found: &mut Vec<FoundWorkflow>, session: &SessionId, workflows: Vec<WorkflowInfo>) {
    found.extend(workflows.into_iter().map(|workflow| FoundWorkflow { session: session.to_string(), workflow }));
}

/// Returns the sessions to list, each with the cursor to start from, and whether more sessions follow.
async fn list_candidates(
    engine: &Engine,
    options: &SearchOptions,
    grant: &Grant,
    limit: usize,
) -> Result<(Vec<(SearchCandidate, String)>, bool)> {
    let prefix = grant.restrict_listing(&options.prefix)?;
    let (start, unfinished) =
        match (!options.cursor.is_empty()).then(|| decode_cursor(&options.cursor, &prefix)).transpose()? {
            Some((session, Some(cursor))) => (Bound::Included(session.clone()), Some((session, cursor))),
            Some((session, None)) => (Bound::Excluded(session), None),
            None => (Bound::Unbounded, None),
        };
    let filter = match options.status {
        Some(Status::Failed) => SessionFilter::HasFailedWorkflows,
        Some(Status::Paused) => SessionFilter::HasPausedWorkflows,
        _ => SessionFilter::All,
    };
    let (terms, includes_completed) = build_search_terms(options)?;
    let shard_limit =
        (2 * limit).max(MIN_PAGE_SESSION_COUNT).div_ceil(engine.list_shards().count()).max(MIN_SHARD_SESSION_COUNT);
    let search = WorkflowSearch { prefix, start, filter, terms, includes_completed, limit: shard_limit as u32 };
    let queries = engine.list_shards().map(|shard| query_shard(engine, shard, Query::SearchWorkflows(search.clone())));
    let (mut candidates, mut last_ids) = (Vec::new(), Vec::new());
    for reply in try_join_all(queries).await? {
        let Reply::SearchCandidates(shard_candidates) = reply else {
            return Err(Error::from_unexpected_reply("SearchWorkflows"));
        };
        last_ids.extend(shard_candidates.get(shard_limit - 1).map(|candidate| candidate.session.clone()));
        candidates.extend(shard_candidates);
    }
    // A shard whose reply is full may have candidates between its last one and those of the others.
    let last_id = last_ids.into_iter().min();
    candidates.retain(|candidate| last_id.as_ref().is_none_or(|last_id| candidate.session <= *last_id));
    candidates.sort_unstable_by(|left, right| left.session.cmp(&right.session));
    let add_cursor = |candidate: SearchCandidate| {
        let position = unfinished.as_ref().filter(|(session, _)| *session == candidate.session);
        (candidate, position.map(|(_, cursor)| cursor.clone()).unwrap_or_default())
    };
    Ok((candidates.into_iter().map(add_cursor).collect(), last_id.is_some()))
}

/// Returns a page of the session's matching workflows, from the index or its owner, and the size of that reply.
async fn fetch_listing(
    service: &SessionService,
    options: &SearchOptions,
    SearchCandidate { session, rows }: &SearchCandidate,
    cursor: &str,
    limit: usize,
) -> Result<(WorkflowPage, usize)> {
    let (status, name, journal_version) = (options.status, options.name.clone(), options.journal_version);
    let listing = WorkflowListOptions {
        status,
        name,
        journal_version,
        cursor: cursor.into(),
        limit: Some(limit as u32),
        keep_open: Some(false),
    };
    if let Some(rows) = rows {
        return Ok((list_indexed_workflows(rows, &listing)?, rows.len()));
    }
    let reply = match service.list_workflows(&service.create_internal_context(session.clone()), &listing).await {
        Ok(reply) => reply,
        // The session was deleted after the shard listed it.
        Err(Error { code: ErrorCode::NotFound, .. }) => {
            return Ok((WorkflowPage { workflows: Vec::new(), next_cursor: None }, 0));
        }
        Err(error) => {
            return Err(Error { detail: format!("session {:?}: {}", session.as_str(), error.detail), ..error });
        }
    };
    let size_bytes = reply.count_json_bytes();
    Ok((reply.into_value()?, size_bytes))
}

fn encode_cursor(position: &Position) -> String {
    BASE64_URL_SAFE_NO_PAD.encode(serde_json::to_vec(position).expect("strings serialize to JSON"))
}

/// A client can forge a cursor, so its session must have `prefix` too.
fn decode_cursor(cursor: &str, prefix: &str) -> Result<Position> {
    let position = BASE64_URL_SAFE_NO_PAD.decode(cursor).ok().and_then(|json| serde_json::from_slice(&json).ok());
    let position = position.filter(|(session, _): &Position| session.as_str().starts_with(prefix));
    position.ok_or_else(|| Error::invalid_request(format!("cursor {cursor:?} is not valid")))
}
