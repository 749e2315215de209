//! The objects of a test cluster's bucket, through the S3 API, and the S3 server that tests may use instead of the emulator.

use std::env;

use reqwest::StatusCode;

use crate::BulkProbe;
use crate::probes::build_http_client;

/// Returns `QUIRELOG_TEST_S3_ENDPOINT`, where the bucket `quirelog` must exist.
pub fn read_test_s3_endpoint() -> Option<String> {
    let endpoint = env::var("QUIRELOG_TEST_S3_ENDPOINT").ok()?;
    // Without static credentials the S3 client would ask the machine's metadata service.
    for name in ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"] {
        assert!(env::var(name).is_ok(), "QUIRELOG_TEST_S3_ENDPOINT requires {name}");
    }
    Some(endpoint)
}

pub struct StoredObject {
    pub key: String,
    pub contents: Vec<u8>,
}

impl StoredObject {
    pub fn find_text(&self, text: &str) -> Option<usize> {
        self.contents.windows(text.len()).position(|window| window == text.as_bytes())
    }
}

impl BulkProbe {
    pub async fn list_keys(&self) -> anyhow::Result<Vec<String>> {
        let (client, mut keys) = (build_http_client()?, Vec::<String>::new());
        loop {
            let request = client.get(format!("{}/quirelog?list-type=2", self.0));
            let request = request.query(&Vec::from_iter(keys.last().map(|key| ("start-after", key))));
            let page = request.send().await?.error_for_status()?.text().await?;
            keys.extend(page.split("<Key>").filter_map(|rest| Some(rest.split_once("</Key>")?.0.to_owned())));
            if !page.contains("<IsTruncated>true") {
                return Ok(keys);
            }
        }
    }

    /// Returns the objects that contain `text`, except those that are deleted meanwhile.
    pub async fn find_objects(&self, text: &str) -> anyhow::Result<Vec<StoredObject>> {
        let (client, mut objects) = (build_http_client()?, Vec::new());
        for key in self.list_keys().await? {
            let response = client.get(format!("{}/quirelog/{key}", self.0)).send().await?;
            if response.status() != StatusCode::NOT_FOUND {
                objects.push(StoredObject { key, contents: response.error_for_status()?.bytes().await?.into() });
            }
        }
        objects.retain(|object| object.find_text(text).is_some());
        Ok(objects)
    }

    pub async fn put_object(&self, key: &str, contents: Vec<u8>) -> anyhow::Result<()> {
        build_http_client()?
            .put(format!("{}/quirelog/{key}", self.0))
            .body(contents)
            .send()
            .await?
            .error_for_status()?;
        Ok(())
    }
}
