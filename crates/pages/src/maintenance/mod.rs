//! Background maintenance. `plan` decides which job is next, `schedule` holds a session's requests and running jobs,
//! `runner` admits and runs them, and `pacer` limits their bytes for each shard. The other modules are the jobs.

mod checkpoint;
mod merge;
mod offload;
mod pacer;
mod pack_builder;
mod plan;
mod policy;
mod promotion;
mod publish;
mod requests;
mod runner;
mod schedule;
mod warm_set;

pub(crate) use checkpoint::{load_tail_pages, reserve_rebuilt_pages};
pub(crate) use pack_builder::{BuiltPack, PackBuilder};
pub(crate) use plan::Lane;
pub(crate) use publish::{Removal, publish_edit, publish_with_removal, reserve_pack, stage_pack};
pub(crate) use requests::{
    request_bulk_residency, request_checkpoint, request_listed_jobs, run_listed_jobs, run_requested_job,
};
pub(crate) use runner::{JobLimits, dispatch_after_commit, dispatch_jobs};
pub(crate) use schedule::Schedule;
pub(crate) use warm_set::{PageUsage, WarmSetBuilder, record_page_usage, verify_warm_set};
