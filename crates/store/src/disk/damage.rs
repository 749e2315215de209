//! Remembers and reports that sectors of a file have failed their CRC.

use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};

#[derive(Default)]
pub struct DamageFlag(AtomicBool);

impl DamageFlag {
    pub fn is_set(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }

    /// Logs only the first sector of a file, since every read meets the same ones again.
    pub fn record_sector(&self, path: &Path, sector_index: usize, is_corrected: bool) {
        if is_corrected {
            metrics::counter!("quirelog_store_corrected_sectors_total").increment(1);
        }
        if !self.0.swap(true, Ordering::Relaxed) {
            tracing::error!(path = %path.display(), sector_index, "a sector fails its CRC; check the disk");
        }
    }
}
