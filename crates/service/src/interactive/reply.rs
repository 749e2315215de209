//! Writes an `InteractiveReply` around results that are already JSON.

use bytes::Bytes;
use serde::Serialize;

/// For the fields after the results.
const SPARE_BYTES: usize = 128;

pub(super) struct ReplyBuilder(Vec<u8>);

impl ReplyBuilder {
    /// `results` is a JSON list.
    pub fn new(results: &[u8]) -> Self {
        let mut json = Vec::with_capacity(results.len() + SPARE_BYTES);
        json.extend_from_slice(br#"{"results":"#);
        json.extend_from_slice(results);
        Self(json)
    }

    pub fn add_field(mut self, name: &str, value: &impl Serialize) -> Self {
        [r#",""#, name, r#"":"#].iter().for_each(|text| self.0.extend_from_slice(text.as_bytes()));
        serde_json::to_writer(&mut self.0, value).expect("reply types serialize to JSON");
        self
    }

    pub fn finish(mut self) -> Bytes {
        self.0.push(b'}');
        self.0.into()
    }
}
