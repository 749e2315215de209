//! The entry point of a serving process, and the services that all of its sessions share.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use quirelog_format::{Lsn, PinId, SessionId, ShardId};
use quirelog_protocol::Store;
use quirelog_protocol::control::{ClusterSettings, ServerId};
use quirelog_protocol::shard::{Command, CreditClass, OpenRequest, Query, Reply, SessionImage, ShardUsage};

use crate::bulk::BulkStore;
use crate::credit::Credit;
use crate::error::expect_reply;
use crate::maintenance::JobLimits;
use crate::memory::MemoryBudget;
use crate::memory_pool::MemoryPools;
use crate::open_pacer::{OpenClass, OpenPacer};
use crate::pack_references::Releaser;
use crate::pin::{PinLease, SharedViews};
use crate::read::PackStore;
use crate::session::{PageSession, ReplyQueues};
use crate::{Error, OwnedSession, PagesConfig, Result, View, archived, pin};

/// The page layer of one serving process. Clones share it.
#[derive(Clone)]
pub struct Pages(Arc<Services>);

pub(crate) struct Services {
    pub store: Arc<dyn Store>,
    pub pack_store: PackStore,
    pub settings: ClusterSettings,
    pub server: ServerId,
    pub config: PagesConfig,
    pub credit: Credit,
    pub memory: MemoryBudget,
    pub memory_pools: MemoryPools,
    pub shared_views: SharedViews,
    open_pacer: Arc<OpenPacer>,
    pub releaser: Releaser,
    pub reply_queues: ReplyQueues,
    pub job_limits: JobLimits,
}

impl Pages {
    /// Must be called inside a tokio runtime. Background tasks end when the last handle and session are dropped.
    pub fn new(
        store: Arc<dyn Store>,
        bulk: Arc<dyn BulkStore>,
        settings: ClusterSettings,
        server: ServerId,
        config: PagesConfig,
    ) -> io::Result<Self> {
        let pack_store = PackStore::new(store.clone(), bulk, settings.cluster_id, config.read.clone())?;
        pack_store.start_disk_cache_sweeps(settings.shard_count);
        let worker_count = tokio::runtime::Handle::current().metrics().num_workers();
        let open_pacer = Arc::new(OpenPacer::new(config.max_opens_per_s, worker_count));
        Ok(Self(Arc::new(Services {
            credit: Credit::new(&store, server, &settings),
            memory: MemoryBudget::start(&config, pack_store.clone(), open_pacer.clone()),
            memory_pools: MemoryPools::new(&config),
            shared_views: SharedViews::default(),
            pack_store,
            open_pacer,
            releaser: Releaser::start(store.clone(), config.retry_delay),
            reply_queues: ReplyQueues::start(settings.shard_count),
            job_limits: JobLimits::new(&config, settings.shard_count),
            store,
            settings,
            server,
            config,
        })))
    }

    /// Starts a new epoch. With `create`, an absent session is opened at LSN 0; without, it is `NotFound`.
    pub async fn open_session(
        &self,
        session: SessionId,
        assignment_version: u64,
        create: bool,
    ) -> Result<OwnedSession> {
        let Services { store, settings, server, config, credit, open_pacer, .. } = &*self.0;
        let shard = session.slot().shard(settings.shard_count);
        let preload_bytes = config.preload_bytes;
        let fetch_class = async {
            match store.query(shard, Query::GetSession(session.clone())).await {
                Ok(Reply::Status(status)) => (OpenClass::from_manifest(&status.manifest), status.hot_bytes),
                _ => (OpenClass::Hot, 0),
            }
        };
        let charge = open_pacer.wait_for_turn(fetch_class).await;
        let request = OpenRequest { session, server: *server, assignment_version, create, preload_bytes };
        let reply = store.submit(shard, Command::Open(request));
        credit.prefetch(shard);
        let reply = reply.await;
        open_pacer.refund_open(charge, if let Ok(Reply::Opened { image, .. }) = &reply { Some(image) } else { None });
        expect_reply!(Reply::Opened { epoch, image } = reply?);
        quirelog_faults::reach("open.accepted");
        metrics::counter!("quirelog_session_opens_total").increment(1);
        Ok(OwnedSession(PageSession::create(self.0.clone(), epoch, *image)?))
    }

    /// Pins the last accepted state of `session`, on any process.
    pub async fn create_pin(&self, session: SessionId, ttl: Duration) -> Result<(PinId, View)> {
        pin::create_pin(&self.0, session, ttl).await
    }

    /// As `create_pin`, for a pin that outlives its request and is read with `open_pin`. It is subject
    /// to the limits on a session's snapshots.
    pub async fn create_snapshot(&self, session: SessionId, ttl: Duration) -> Result<(PinId, Lsn)> {
        pin::create_snapshot(&self.0, session, ttl).await
    }

    /// Renews `pin` and returns its state, on any process. A pin is also renewed while any of its views lives.
    /// `PinExpired` if it is gone or belongs to another session.
    pub async fn open_pin(&self, session: &SessionId, pin: PinId) -> Result<View> {
        pin::open_pin(&self.0, session, pin).await
    }

    /// As `open_pin`, for a new pin with `ttl_ms`. The view is not shared, and the caller must charge its tail to a budget.
    pub async fn open_uncharged_pin(&self, session: &SessionId, pin: PinId, ttl_ms: u64) -> Result<View> {
        pin::open_uncharged_pin(&self.0, session, pin, ttl_ms).await
    }

    /// Renews the hold `pin` on a past state, and returns the lease that keeps renewing it.
    pub async fn lease_hold(&self, pin: PinId) -> Result<PinLease> {
        Ok(PinLease::start(self.0.store.clone(), pin, pin::renew_pin(&self.0, pin).await?))
    }

    /// As `open_pin`, for the hold `pin` of `session`. `load_image` returns its state as `open_archived_image` needs it, and
    /// must limit its own concurrency.
    pub async fn open_hold<E: From<Error> + Clone + Send + 'static, F: Future<Output = Result<SessionImage, E>>>(
        &self,
        session: &SessionId,
        pin: PinId,
        load_image: impl Fn() -> F,
    ) -> Result<View, E> {
        pin::open_hold(&self.0, session, pin, load_image).await
    }

    /// Returns a view of `image`, which is from the backup and has all of its hot blobs.
    pub fn open_archived_image(&self, image: SessionImage, lease: PinLease) -> Result<View> {
        archived::create_view(&self.0.pack_store, image, Some(lease))
    }

    /// Succeeds also if the pin is already gone.
    pub async fn release_pin(&self, pin: PinId) -> Result<()> {
        if pin.shard().0 < self.0.settings.shard_count {
            self.0.store.submit(pin.shard(), Command::Unpin(pin)).await?;
        }
        Ok(())
    }

    /// Returns once the maintenance jobs that now wait for the pacer of `shard` have had their turns. Call it before
    /// opening a session only to maintain it.
    pub async fn wait_for_maintenance_queue(&self, shard: ShardId) {
        self.0.job_limits.get_pacer(shard).wait_for_queue().await;
    }

    /// The use of `shard` as of this process's last credit for it. It costs no request, and may be old.
    pub fn get_known_usage(&self, shard: ShardId) -> [ShardUsage; 2] {
        [CreditClass::Small, CreditClass::Large].map(|class| self.0.credit.get_account(shard, class).get_usage())
    }

    /// For the garbage collector and the sweeper.
    pub fn pack_store(&self) -> &PackStore {
        &self.0.pack_store
    }

    /// The memory that counts against `PagesConfig::tail_memory_bytes`.
    pub fn get_tail_memory_bytes(&self) -> u64 {
        self.0.memory.get_used_bytes()
    }
}
