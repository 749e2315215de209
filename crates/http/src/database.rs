//! Whole databases: streamed import and export, and clone.

use std::sync::Arc;

use axum::body::{Body, HttpBody};
use bytes::{Bytes, BytesMut};
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use http::header::{CONTENT_LENGTH, CONTENT_TYPE};
use http::{HeaderValue, Method};
use quirelog_engine::error::{Error, Result};
use quirelog_engine::session::SMALL_IMPORT_BYTES;
use quirelog_engine::task::run_to_completion;
use quirelog_engine::{Engine, PastPoint};
use quirelog_format::{Page, PageSource, SessionId};
use quirelog_workflow::{EngineState, import_engine_state};
use serde::Deserialize;
use serde_json::json;

use super::body::{check_body_size, discard_body, read_chunk};
use super::incarnation::BoundSequence;
use super::request::parse_session_id;
use super::sessions::fetch_status;
use super::snapshots::{TemporaryPin, parse_past_point};
use super::transfer::TransferTimer;
use super::{Response, SessionRequest, build_json_response};
use crate::security::SessionPrefix;

const CHUNK_BYTES: usize = 1 << 20;
/// A clone holds its source's hot bytes as the shard sent them, as pages, and as the packs of the copy.
const CLONE_MEMORY_FACTOR: u64 = 3;
/// Stands for the hot bytes of a past state, which are unknown until it has been loaded.
const PAST_STATE_HOT_BYTES: u64 = 16 << 20;
/// How far a file for `engine_state=keep` may exceed the size limit. It covers the workflow tables that an earlier import
/// has added, at the largest page size.
const RESTORE_SIZE_MARGIN_BYTES: u64 = 2 << 20;

#[derive(Deserialize, schemars::JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ImportQuery {
    /// Required if the file is an export that holds idempotency keys, workflows or receipts of messages.
    engine_state: Option<EngineState>,
}

/// A restored outbox can start a workflow in any session, so a token with a prefix may not supply one.
pub fn authorize_import(request: &SessionRequest, prefix: &SessionPrefix) -> Result<()> {
    match request.parse_query::<ImportQuery>()?.engine_state {
        Some(EngineState::Keep) => prefix.check_unrestricted("engine_state=keep"),
        _ => Ok(()),
    }
}

pub async fn import_database(engine: &Arc<Engine>, request: &SessionRequest) -> Result<Response> {
    let ImportQuery { engine_state } = request.parse_query()?;
    // A session that exists is refused before the upload, and again when the import commits.
    let open = async {
        let session = engine.open_bound_session(request.get_target(), true).await?;
        session.require_absent().await.map(|()| session)
    };
    let session = open.await.inspect_err(|error| {
        if !error.is_ownership_lost
            && let Some(upload) = request.take_upload()
        {
            discard_body(upload);
        }
    })?;
    let mut upload = request.take_upload().ok_or_else(|| Error::invalid_request("an import needs a body"))?;
    let pool = &engine.resources.admission.request_memory;
    let mut permit = pool.create_permit(session.get_key());
    let margin_bytes = if engine_state == Some(EngineState::Keep) { RESTORE_SIZE_MARGIN_BYTES } else { 0 };
    let max_size_bytes = engine.config.limits.sqlite.max_database_size_bytes.saturating_add(margin_bytes);
    let staging = async {
        check_body_size(upload.size_hint().lower(), max_size_bytes)?;
        let timer = TransferTimer::new(pool, engine.config.limits.transfer_timeout);
        let chunks = stream::try_unfold((&mut upload, timer), async |(upload, mut timer)| {
            Ok(read_chunk(upload, &mut timer).await?.map(|chunk| (chunk, (upload, timer))))
        });
        let charge_chunk = |chunk: Result<Bytes>| {
            let size_bytes = permit.amount() + chunk.as_ref().map_or(0, Bytes::len);
            permit.try_resize(size_bytes.min(SMALL_IMPORT_BYTES))?;
            chunk
        };
        session.stage_import(chunks.map(charge_chunk), max_size_bytes).await
    };
    let import = staging.await.inspect_err(|_| discard_body(upload))?;
    let commit = async move {
        session.commit_import(import, move |session, step| import_engine_state(session, step, engine_state)).await
    };
    let lsn = run_to_completion(commit).await??;
    Ok(build_json_response(&json!({"lsn": lsn})))
}

/// Reads from a pin, so the export survives a failover of the session.
pub async fn export_database(engine: &Arc<Engine>, request: &SessionRequest) -> Result<Response> {
    request.reply_memory.reserve_bytes(engine, 2 * CHUNK_BYTES)?;
    let pin = TemporaryPin::create(engine, &request.session).await?;
    let state = pin.view.state();
    let mut export = Export { pages: pin.view.stream_pages().fuse(), next_page: None, _pin: pin };
    // An early failure still gets a problem reply. A later one aborts the body.
    let first_chunk = export.read_chunk().await?;
    let later_chunks = stream::try_unfold(export, |mut export| async {
        Ok::<_, Error>(export.read_chunk().await?.map(|chunk| (chunk, export)))
    });
    let mut response = Response::new(Body::from_stream(stream::iter(first_chunk.map(Ok)).chain(later_chunks)));
    let headers = response.headers_mut();
    headers.insert(CONTENT_TYPE, HeaderValue::from_static("application/vnd.sqlite3"));
    headers.insert(CONTENT_LENGTH, state.size_bytes().into());
    // A proxy may remove or recompute `Content-Length`.
    headers.insert("quirelog-size-bytes", state.size_bytes().into());
    headers.insert("quirelog-lsn", state.lsn.0.into());
    Ok(response)
}

struct Export {
    pages: stream::Fuse<BoxStream<'static, quirelog_pages::Result<Page>>>,
    next_page: Option<Page>,
    _pin: TemporaryPin,
}

impl Export {
    /// Holds one page back, so that the body is complete only after the stream has verified the database checksum.
    async fn read_chunk(&mut self) -> Result<Option<Bytes>> {
        let mut chunk = BytesMut::with_capacity(CHUNK_BYTES);
        while chunk.len() < CHUNK_BYTES {
            let next_page = self.pages.try_next().await.map_err(TemporaryPin::convert_error)?;
            match std::mem::replace(&mut self.next_page, next_page) {
                Some(page) => chunk.extend_from_slice(&page.to_bytes()),
                None if self.next_page.is_none() => break,
                None => {}
            }
        }
        Ok((!chunk.is_empty()).then(|| chunk.freeze()))
    }
}

#[derive(Deserialize, schemars::JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct CloneOptions {
    target: String,
    /// A past time in RFC 3339, for a state from the backup.
    at: Option<String>,
    /// A past LSN, instead of `at`.
    lsn: Option<u64>,
}

pub fn parse_clone_target(clone: &SessionRequest) -> Result<SessionId> {
    parse_session_id(&clone.parse_body::<CloneOptions>()?.target)
}

pub fn build_copy_request(clone: &SessionRequest) -> Result<SessionRequest> {
    let CloneOptions { target, at, lsn } = clone.parse_body()?;
    let target = parse_session_id(&target)?;
    let source = json!((&clone.session, parse_past_point(at.as_deref(), lsn)?)).to_string().into();
    let copy = SessionRequest::new(target, Method::PUT, &["_copy"], clone.idempotency_key.clone(), source)?;
    Ok(SessionRequest { bound_sequence: BoundSequence::from_header(clone.bound_sequence.get_fixed()), ..copy })
}

pub async fn copy_database(engine: &Arc<Engine>, request: &SessionRequest) -> Result<Response> {
    let (source, point): (SessionId, Option<PastPoint>) = request.parse_body()?;
    let hot_bytes = match point {
        Some(_) => PAST_STATE_HOT_BYTES,
        None => {
            let status = fetch_status(engine, &source).await?;
            status.tail_bytes + status.manifest.packs.iter().map(|info| info.hot_size_bytes()).sum::<u64>()
        }
    };
    let pool = &engine.resources.admission.work_memory;
    // A larger permit could wait for an empty pool, and then exclude all others. Two of this size do not fit together.
    let size_bytes = (CHUNK_BYTES + (CLONE_MEMORY_FACTOR * hot_bytes) as usize).min(pool.capacity() / 2);
    let permit = pool.acquire((&request.session).into(), size_bytes).await;
    let source = match point {
        Some(point) => TemporaryPin::create_past(engine, &source, point).await?,
        None => TemporaryPin::create(engine, &source).await?,
    };
    let session = engine.open_bound_session(request.get_target(), true).await?;
    session.require_absent().await?;
    let copy = async move {
        let _permit = permit;
        session.copy_from(&source.view).await.map_err(TemporaryPin::convert_error)
    };
    let lsn = run_to_completion(copy).await??;
    Ok(build_json_response(&json!({"lsn": lsn})))
}
