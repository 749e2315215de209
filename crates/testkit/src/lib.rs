//! Test harness for clusters of real processes. It needs the `quirelog` binary of the same Cargo profile, which
//! `cargo test --workspace` builds.

mod backup;
mod bucket;
mod cluster;
mod gateway;
mod probes;
mod proxy;
mod stored_data;
mod tls;
mod wait;

pub use bucket::{StoredObject, read_test_s3_endpoint};
pub use cluster::TestCluster;
pub use gateway::{BucketGateway, build_s3_error};
pub use probes::{BulkProbe, read_metric, sum_samples};
pub use proxy::{LinkFault, StoreNetwork, TcpProxy};
pub use quirelog_dev::{DevOptions, Node, Role, Signal};
pub use quirelog_s3::{FaultSettings, Stats};
pub use stored_data::copy_directory;
pub use tls::enable_tls;
pub use wait::wait_until;
