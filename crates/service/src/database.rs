//! Whole databases: streamed import and export, and clone.

use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use quirelog_admission::Permit;
use quirelog_api::session::{CloneOptions, EngineState, ImportOptions, LsnReply};
use quirelog_engine::error::{Error, Result};
use quirelog_engine::session::{SMALL_IMPORT_BYTES, StructureMark};
use quirelog_engine::task::run_to_completion;
use quirelog_engine::{BoundSession, Engine};
use quirelog_format::{Lsn, Page, PageNumber, PageSource, SessionId};

use quirelog_workflow::import_engine_state;
use tokio::time::timeout;

use crate::authorization::Grant;
use crate::context::{RequestContext, RequestOptions, parse_session_id};
use crate::export_pin::ExportPin;
use crate::incarnation::{TOMBSTONE_TIMEOUT, fetch_last_delete};
use crate::link::{CopySource, OwnerRequest};
use crate::operation::Operation;
use crate::reply::Reply;
use crate::service::SessionService;
use crate::sessions::fetch_status;
use crate::snapshots::{TemporaryPin, parse_past_point};
use crate::transfer::{TransferTimer, Upload, UploadSlot, check_body_size};

const CHUNK_BYTES: usize = 1 << 20;
/// A clone holds its source's hot bytes as the shard sent them, as pages, and as the packs of the copy.
const CLONE_MEMORY_FACTOR: u64 = 3;
/// Stands for the hot bytes of a past state, which are unknown until it has been loaded.
pub const PAST_STATE_HOT_BYTES: u64 = 16 << 20;
/// How far a file for `engine_state=keep` may exceed the size limit. It covers the workflow tables that an earlier import
/// has added, at the largest page size.
const RESTORE_SIZE_MARGIN_BYTES: u64 = 2 << 20;

/// One committed state of a session, as a SQLite file.
pub struct Export {
    pub lsn: u64,
    pub size_bytes: u64,
    /// The last byte follows the verification of the database's checksum.
    pub chunks: BoxStream<'static, Result<Bytes>>,
}

impl SessionService {
    /// Creates the session from a SQLite file.
    pub async fn import_database(
        &self,
        context: &RequestContext,
        upload: Upload,
        options: &ImportOptions,
    ) -> Result<Reply<LsnReply>> {
        context.authorize_operation(Operation::ImportDatabase)?;
        // A restored outbox can start a workflow in any session, so a token with a prefix may not supply one.
        if options.engine_state == Some(EngineState::Keep) {
            context.grant.check_unrestricted("engine_state=keep")?;
        }
        let (engine, session, upload) = (&self.engine, &context.session, &UploadSlot::new(upload));
        let serve = || import_on_owner(engine, context, upload, *options);
        let import = self.router.route_to_owner(context, OwnerRequest::ImportDatabase { upload, options }, serve);
        if context.is_forwarded() {
            return import.await;
        }
        // A refusal would consume the upload, so the first attempt must know of every earlier delete.
        let sequence = fetch_last_delete(engine, session).await?.unwrap_or_default();
        let target = BoundSession { sequence, ..context.get_write_target() };
        let result = import.await;
        // A delete ends the epoch as a failover does, and an import has no second attempt that would tell them apart.
        if let Err(error @ Error { is_ownership_lost: true, .. }) = &result
            && let Ok(Ok(last_delete)) = timeout(TOMBSTONE_TIMEOUT, fetch_last_delete(engine, session)).await
        {
            target.check_incarnation(last_delete).map_err(|refusal| refusal.with_outcome(error.outcome))?;
        }
        result
    }

    /// Reads from a pin, so the export survives a failover of the session.
    pub async fn export_database(&self, context: &RequestContext) -> Result<Export> {
        context.authorize_operation(Operation::ExportDatabase)?;
        context.reply_memory.reserve_bytes(&self.engine, 2 * CHUNK_BYTES)?;
        let export_pin = self.export_pins.create_pin(&self.engine, &context.session).await?;
        let (state, pages) = (export_pin.pin.view.state(), export_pin.pin.view.stream_pages().fuse());
        let mut reader = ExportReader { pages, next_page: None, _pin: export_pin };
        // An early failure still gets an error reply. A later one can only abort the file.
        let first_chunk = reader.read_chunk().await?;
        let later_chunks = stream::try_unfold(reader, |mut reader| async {
            Ok(reader.read_chunk().await?.map(|chunk| (chunk, reader)))
        });
        let chunks = stream::iter(first_chunk.map(Ok)).chain(later_chunks).boxed();
        Ok(Export { lsn: state.lsn.0, size_bytes: state.size_bytes(), chunks })
    }

    /// Creates `options.target` as a copy of the context's session. The context's sequence applies to the target.
    pub async fn clone_session(&self, context: &RequestContext, options: &CloneOptions) -> Result<Reply<LsnReply>> {
        context.authorize_operation(Operation::CloneSession)?;
        let target = parse_session_id(&options.target)?;
        context.grant.check_session(target.as_str())?;
        let source = CopySource(context.session.clone(), parse_past_point(options.at.as_deref(), options.lsn)?);
        let bound_sequence = context.fixed_sequence.map(|sequence| sequence.0);
        let target_options = RequestOptions { bound_sequence, ..RequestOptions::default() };
        let mut target_context = self.create_context(target, Grant::Peer, target_options);
        (target_context.is_unbound, target_context.has_client_key) = (context.is_unbound, context.has_client_key);
        self.copy_database(&target_context, &source).await
    }

    /// The part of a clone that runs on the owner of its target, which is the context's session.
    pub async fn copy_database(&self, context: &RequestContext, source: &CopySource) -> Result<Reply<LsnReply>> {
        let serve = || copy_on_owner(&self.engine, context, source);
        self.router.route_to_owner(context, OwnerRequest::CopyDatabase(source), serve).await
    }
}

async fn import_on_owner(
    engine: &Arc<Engine>,
    context: &RequestContext,
    slot: &UploadSlot,
    options: ImportOptions,
) -> Result<Reply<LsnReply>> {
    // A session that exists is refused before the upload, and again when the import commits.
    let open = async {
        let session = engine.open_bound_session(context.get_write_target(), true).await?;
        session.require_absent().await.map(|()| session)
    };
    let session = open.await.inspect_err(|error| {
        if !error.is_ownership_lost {
            drop(slot.take_upload());
        }
    })?;
    let upload = slot.take_upload()?;
    let _import_token = engine.resources.import_tracker.token();
    let pool = &engine.resources.admission.request_memory;
    let mut permit = pool.create_permit(session.get_key());
    let margin_bytes = if options.engine_state == Some(EngineState::Keep) { RESTORE_SIZE_MARGIN_BYTES } else { 0 };
    let max_size_bytes = engine.config.limits.sqlite.max_database_size_bytes.saturating_add(margin_bytes);
    check_body_size(upload.size_bytes.unwrap_or(0), max_size_bytes)?;
    let timer = TransferTimer::new(pool, engine.config.limits.transfer_timeout);
    let chunks = stream::try_unfold((upload, timer), |(mut upload, mut timer)| async {
        Ok(upload.read_chunk(&mut timer).await?.map(|chunk| (chunk, (upload, timer))))
    });
    let charge_chunk = |chunk: Result<Bytes>| {
        let size_bytes = permit.amount() + chunk.as_ref().map_or(0, Bytes::len);
        permit.try_resize(size_bytes.min(SMALL_IMPORT_BYTES))?;
        chunk
    };
    let import = session.stage_import(chunks.map(charge_chunk), max_size_bytes).await?;
    let commit = async move {
        session.commit_import(import, move |session, step| import_engine_state(session, step, options)).await
    };
    let Lsn(lsn) = run_to_completion(commit).await??;
    Ok(Reply::Value(LsnReply { lsn }))
}

struct ExportReader {
    pages: stream::Fuse<BoxStream<'static, quirelog_pages::Result<Page>>>,
    next_page: Option<Page>,
    _pin: ExportPin,
}

impl ExportReader {
    /// Holds one page back, so that the body is complete only after the stream has verified the database checksum.
    async fn read_chunk(&mut self) -> Result<Option<Bytes>> {
        let mut chunk = BytesMut::with_capacity(CHUNK_BYTES);
        while chunk.len() < CHUNK_BYTES {
            let next_page = self.pages.try_next().await.map_err(TemporaryPin::convert_error)?;
            match std::mem::replace(&mut self.next_page, next_page) {
                Some(page) => {
                    chunk.extend_from_slice(&page.to_bytes());
                    if page.number() == PageNumber(1) {
                        StructureMark::Unchecked.write(&mut chunk);
                    }
                }
                None if self.next_page.is_none() => break,
                None => {}
            }
        }
        Ok((!chunk.is_empty()).then(|| chunk.freeze()))
    }
}

async fn copy_on_owner(
    engine: &Arc<Engine>,
    context: &RequestContext,
    &CopySource(ref source, point): &CopySource,
) -> Result<Reply<LsnReply>> {
    let hot_bytes = match point {
        Some(_) => PAST_STATE_HOT_BYTES,
        None => {
            let status = fetch_status(engine, source).await?;
            status.tail_bytes + status.manifest.packs.iter().map(|info| info.hot_size_bytes()).sum::<u64>()
        }
    };
    let permit = acquire_copy_memory(engine, &context.session, hot_bytes).await;
    let source = match point {
        Some(point) => TemporaryPin::create_past(engine, source, point).await?,
        None => TemporaryPin::create(engine, source).await?,
    };
    let session = engine.open_bound_session(context.get_write_target(), true).await?;
    session.require_absent().await?;
    let copy = async move {
        let _permit = permit;
        session.copy_from(&source.view).await.map_err(TemporaryPin::convert_error)
    };
    let Lsn(lsn) = run_to_completion(copy).await??;
    Ok(Reply::Value(LsnReply { lsn }))
}

/// For a copy of a state with `hot_bytes` into `target`.
pub async fn acquire_copy_memory(engine: &Engine, target: &SessionId, hot_bytes: u64) -> Permit {
    let pool = &engine.resources.admission.work_memory;
    // A larger permit could wait for an empty pool, and then exclude all others. Two of this size do not fit together.
    let size_bytes = (CHUNK_BYTES + (CLONE_MEMORY_FACTOR * hot_bytes) as usize).min(pool.capacity() / 2);
    pool.acquire(target.into(), size_bytes).await
}
