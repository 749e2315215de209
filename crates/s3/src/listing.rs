//! One page of a bucket listing.

use std::collections::BTreeMap;
use std::ops::Bound;

use s3s::dto::{CommonPrefix, ListObjectsV2Input, ListObjectsV2Output};

use crate::api::format_etag;
use crate::catalog::Object;

const MAX_KEY_COUNT: i32 = 1000;

pub fn list_objects(objects: &BTreeMap<String, Object>, input: ListObjectsV2Input) -> ListObjectsV2Output {
    let prefix = input.prefix.as_deref().unwrap_or_default();
    let delimiter = input.delimiter.as_deref().filter(|delimiter| !delimiter.is_empty());
    let after = input.continuation_token.as_deref().or(input.start_after.as_deref()).unwrap_or_default();
    let max_key_count = input.max_keys.unwrap_or(MAX_KEY_COUNT).clamp(0, MAX_KEY_COUNT);

    let mut contents = Vec::new();
    let mut common_prefixes = Vec::new();
    let mut last_name = after;
    let mut is_truncated = false;
    let start = if after < prefix { Bound::Included(prefix) } else { Bound::Excluded(after) };
    let candidates = objects.range::<str, _>((start, Bound::Unbounded));
    for (key, object) in candidates.take_while(|(key, _)| key.starts_with(prefix)) {
        let common_prefix = delimiter.and_then(|delimiter| {
            key[prefix.len()..].find(delimiter).map(|index| &key[..prefix.len() + index + delimiter.len()])
        });
        if common_prefix == Some(last_name) {
            continue;
        }
        if contents.len() + common_prefixes.len() == max_key_count as usize {
            is_truncated = max_key_count > 0;
            break;
        }
        last_name = common_prefix.unwrap_or(key);
        match common_prefix {
            Some(common_prefix) => common_prefixes.push(CommonPrefix { prefix: Some(common_prefix.into()) }),
            None => contents.push(s3s::dto::Object {
                key: Some(key.clone()),
                size: Some(object.size_bytes as i64),
                e_tag: Some(format_etag(object)),
                last_modified: Some(object.modified_at.into()),
                ..Default::default()
            }),
        }
    }
    ListObjectsV2Output {
        key_count: Some((contents.len() + common_prefixes.len()) as i32),
        next_continuation_token: is_truncated.then(|| last_name.to_owned()),
        is_truncated: Some(is_truncated),
        max_keys: Some(max_key_count),
        contents: Some(contents),
        common_prefixes: Some(common_prefixes),
        name: Some(input.bucket),
        prefix: input.prefix,
        delimiter: input.delimiter,
        continuation_token: input.continuation_token,
        start_after: input.start_after,
        ..Default::default()
    }
}
