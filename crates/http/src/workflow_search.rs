//! `GET /v1/workflows`: workflows across sessions, in the order of session id and then of start.
//!
//! The shards index the sessions that have failed or paused workflows, so a search for those opens no other session.

use base64::Engine as _;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use futures::{StreamExt, stream};
use http::{Method, Uri};
use quirelog_engine::error::{Error, ErrorCode, Result};
use quirelog_format::SessionId;
use quirelog_protocol::shard::SessionFilter;
use quirelog_workflow::{Status, WorkflowInfo, WorkflowPage};
use serde::{Deserialize, Serialize};

use super::request::{encode_segment, parse_query};
use super::response::build_search_problem_response;
use super::sessions::fetch_statuses;
use super::transactions::validate_page_size;
use super::{Response, Router, SessionRequest, build_json_response};
use crate::security::SessionPrefix;

/// Bound the time and memory of one page, which may therefore be short or empty before the last.
const MAX_PAGE_SESSION_COUNT: u32 = 1_000;
const MAX_PAGE_BYTES: usize = 4 << 20;
const SESSION_CONCURRENCY: usize = 16;

#[derive(Deserialize, schemars::JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct SearchQuery {
    status: Option<Status>,
    #[serde(default)]
    name: String,
    #[serde(default)]
    prefix: String,
    #[serde(default)]
    cursor: String,
    limit: Option<u32>,
}

#[derive(Serialize, schemars::JsonSchema)]
pub struct SearchPage {
    workflows: Vec<FoundWorkflow>,
    next_cursor: Option<String>,
}

#[derive(Serialize, schemars::JsonSchema)]
struct FoundWorkflow {
    session: String,
    #[serde(flatten)]
    workflow: WorkflowInfo,
}

/// A session, with the cursor of its listing unless that has ended.
type Position = (SessionId, Option<String>);

pub async fn search_workflows(router: &Router, uri: &Uri, prefix: SessionPrefix) -> Result<Response> {
    let query: SearchQuery = parse_query(uri)?;
    let limit = validate_page_size(query.limit)? as usize;
    let (sessions, has_more_sessions) = list_candidates(router, &query, prefix).await?;
    let (query, session_count) = (&query, sessions.len());
    let mut listings = stream::iter(sessions.into_iter().enumerate())
        .map(|(index, (session, cursor))| async move {
            let listing = fetch_listing(router, query, &session, &cursor, limit).await;
            (index, session, cursor, listing)
        })
        .buffered(SESSION_CONCURRENCY);
    let (mut workflows, mut page_bytes, mut next_cursor) = (Vec::new(), 0, None);
    while let Some((index, session, cursor, listing)) = listings.next().await {
        let (mut page, size_bytes) = match listing {
            Ok(listing) => listing,
            Err(error) if index == 0 => {
                return Ok(build_search_problem_response(error, &encode_cursor(&(session, None))));
            }
            // The next page starts with this session.
            Err(_) => break,
        };
        let remaining_count = limit - workflows.len();
        let is_overfull = page.workflows.len() > remaining_count;
        if is_overfull {
            // The listings that are no longer polled may hold a session's lock or a permit.
            drop(listings);
            (page, _) = fetch_listing(router, query, &session, &cursor, remaining_count).await?;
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
    Ok(build_json_response(&SearchPage { workflows, next_cursor }))
}

fn append_workflows(found: &mut Vec<FoundWorkflow>, session: &SessionId, workflows: Vec<WorkflowInfo>) {
    found.extend(workflows.into_iter().map(|workflow| FoundWorkflow { session: session.to_string(), workflow }));
}

/// Returns the sessions to list, each with the cursor to start from, and whether more sessions follow.
async fn list_candidates(
    router: &Router,
    query: &SearchQuery,
    token_prefix: SessionPrefix,
) -> Result<(Vec<(SessionId, String)>, bool)> {
    let prefix = token_prefix.restrict_listing(query.prefix.clone())?;
    let position = (!query.cursor.is_empty()).then(|| decode_cursor(&query.cursor, &prefix)).transpose()?;
    let filter = match query.status {
        Some(Status::Failed) => SessionFilter::HasFailedWorkflows,
        Some(Status::Paused) => SessionFilter::HasPausedWorkflows,
        _ => SessionFilter::All,
    };
    let after = position.as_ref().map(|(session, _)| session.clone());
    let statuses = fetch_statuses(&router.engine, prefix, after, filter, MAX_PAGE_SESSION_COUNT + 1).await?;
    let has_more_sessions = statuses.len() > MAX_PAGE_SESSION_COUNT as usize;
    let unfinished = position.and_then(|(session, cursor)| Some((session, cursor?)));
    let following = statuses.into_iter().take(MAX_PAGE_SESSION_COUNT as usize);
    Ok((
        unfinished.into_iter().chain(following.map(|status| (status.session, String::new()))).collect(),
        has_more_sessions,
    ))
}

/// Returns a page of the session's matching workflows, from its owner, and the size of that reply.
async fn fetch_listing(
    router: &Router,
    query: &SearchQuery,
    session: &SessionId,
    cursor: &str,
    limit: usize,
) -> Result<(WorkflowPage, usize)> {
    let key = quirelog_random::draw_time_ordered_uuid(router.engine.clock.now_ms()).to_string();
    let mut request = SessionRequest::new(session.clone(), Method::GET, &["workflows"], key, Default::default())?;
    let status = query.status.map(|status| format!("&status={status}")).unwrap_or_default();
    let (name, cursor) = (encode_segment(&query.name), encode_segment(cursor));
    let uri = format!("{}?limit={limit}&cursor={cursor}&name={name}{status}", request.uri);
    request.uri = uri.try_into().map_err(|error| Error::invalid_request(format!("invalid name or cursor: {error}")))?;
    let response = match router.call_session(&request).await {
        Ok(response) => response,
        // The session was deleted after the shard listed it.
        Err(Error { code: ErrorCode::NotFound, .. }) => {
            return Ok((WorkflowPage { workflows: Vec::new(), next_cursor: None }, 0));
        }
        Err(error) => {
            return Err(Error { detail: format!("session {:?}: {}", session.as_str(), error.detail), ..error });
        }
    };
    let build_error = |error: &dyn std::error::Error| Error::internal(format!("invalid listing of workflows: {error}"));
    let body = axum::body::to_bytes(response.into_body(), usize::MAX).await.map_err(|error| build_error(&error))?;
    Ok((serde_json::from_slice(&body).map_err(|error| build_error(&error))?, body.len()))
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
