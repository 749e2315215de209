//! Measures the data directory and its file system.

use std::convert::Infallible;
use std::path::Path;
use std::time::Duration;

use metrics::gauge;
use tokio::task::spawn_blocking;
use walkdir::WalkDir;

use crate::driver::Driver;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
/// Only every so many samples visit the files.
const SAMPLES_PER_WALK: u64 = 20;
const UNLIMITED_BYTES: u64 = 1 << 60;

pub async fn report_disk_space(driver: &Driver, data_directory: &Path) -> Infallible {
    let (mut capacity_bytes, mut sample_count) = (None, 0_u64);
    loop {
        let (path, walks) =
            (data_directory.to_owned(), capacity_bytes.is_none() || sample_count.is_multiple_of(SAMPLES_PER_WALK));
        let measure = move || (walks.then(|| measure_directory(&path)), rustix::fs::statvfs(&path));
        if let Ok((directory_bytes, Ok(space))) = spawn_blocking(measure).await {
            // A file system without a fixed size reports no blocks.
            let available_bytes = if space.f_blocks == 0 { UNLIMITED_BYTES } else { space.f_bavail * space.f_frsize };
            capacity_bytes = directory_bytes.map(|bytes| bytes + available_bytes).or(capacity_bytes);
            let capacity_bytes = capacity_bytes.unwrap_or(available_bytes);
            gauge!("quirelog_store_disk_available_bytes").set(available_bytes as f64);
            gauge!("quirelog_store_disk_capacity_bytes").set(capacity_bytes as f64);
            driver.report_disk_space(available_bytes, capacity_bytes).await;
        }
        sample_count += 1;
        tokio::time::sleep(SAMPLE_INTERVAL).await;
    }
}

/// Skips the files that are deleted meanwhile.
fn measure_directory(path: &Path) -> u64 {
    let metadata = WalkDir::new(path).into_iter().filter_map(|entry| entry.ok()?.metadata().ok());
    metadata.filter(|metadata| metadata.is_file()).map(|metadata| metadata.len()).sum()
}
