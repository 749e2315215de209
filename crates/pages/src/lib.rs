//! Page reads, commit pipeline, checkpoint, promotion, compaction and cleanup.
