//! How the commands reach a cluster.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use quirelog_client::{Client, ClientOptions, Request, encode_path_segment};
use quirelog_process::{parse_duration, read_text_file};
use serde_json::value::RawValue;

use super::output::{Output, RawObject};

/// There is no flag for it, because other users can read a command line.
const TOKEN_VARIABLE: &str = "QUIRELOG_TOKEN";
const MAX_PAGE_SIZE: usize = 1_000;

#[derive(clap::Args)]
#[command(next_help_heading = "Connection and output")]
pub struct ConnectionOptions {
    /// URLs of one or more serving processes, separated by commas
    #[arg(long, global = true, env = "QUIRELOG_URL", value_delimiter = ',', default_value = "http://127.0.0.1:7400")]
    url: Vec<String>,
    /// File that holds the bearer token [default: the token in the variable QUIRELOG_TOKEN]
    #[arg(long, global = true, env = "QUIRELOG_TOKEN_FILE", value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// PEM file with the cluster's CA certificate [default: the system's certificates]
    #[arg(long, global = true, env = "QUIRELOG_CA_FILE", value_name = "FILE")]
    ca_file: Option<PathBuf>,
    /// How long to retry while the cluster is unavailable
    #[arg(long, global = true, env = "QUIRELOG_RETRY_TIMEOUT", value_name = "DURATION", value_parser = parse_duration, default_value = "10s")]
    retry_timeout: Duration,
    /// Print one JSON document instead of tables
    #[arg(long, global = true)]
    json: bool,
}

pub struct Connection {
    pub client: Client,
    pub output: Output,
}

impl ConnectionOptions {
    pub fn connect(self) -> anyhow::Result<Connection> {
        let read_file =
            |path: PathBuf| read_text_file(&path).with_context(|| format!("cannot read {}", path.display()));
        let token = self.token_file.map(read_file).transpose()?.or_else(|| std::env::var(TOKEN_VARIABLE).ok());
        let token = token.map(|token| token.trim().to_owned()).filter(|token| !token.is_empty());
        let options = ClientOptions {
            token,
            ca_certificates: self.ca_file.map(read_file).transpose()?.map(String::into_bytes),
            retry_timeout: self.retry_timeout,
            ..ClientOptions::default()
        };
        Ok(Connection { client: Client::with_options(self.url, options)?, output: Output { is_json: self.json } })
    }
}

#[derive(clap::Args)]
pub struct ListLimit {
    /// Most rows to print
    #[arg(long, value_name = "COUNT", default_value = "1000")]
    limit: std::num::NonZeroUsize,
}

impl Connection {
    /// Follows a listing's cursor and returns the items of each page's array `field`.
    pub async fn fetch_items(
        &self,
        request: Request,
        field: &str,
        limit: ListLimit,
    ) -> anyhow::Result<Vec<Box<RawValue>>> {
        self.fetch_items_from(request, field, String::new(), limit).await
    }

    /// As `fetch_items`, from the percent-encoded `cursor`.
    pub async fn fetch_items_from(
        &self,
        request: Request,
        field: &str,
        cursor: String,
        limit: ListLimit,
    ) -> anyhow::Result<Vec<Box<RawValue>>> {
        self.fetch_readable_items(request, field, cursor, limit, |error| Err(error.into())).await
    }

    /// As `fetch_items_from`. `handle_error` gets each error after which the listing can continue.
    pub async fn fetch_readable_items(
        &self,
        request: Request,
        field: &str,
        mut cursor: String,
        limit: ListLimit,
        mut handle_error: impl FnMut(quirelog_client::Error) -> anyhow::Result<()>,
    ) -> anyhow::Result<Vec<Box<RawValue>>> {
        let (limit, separator) = (limit.limit.get(), if request.path.contains('?') { '&' } else { '?' });
        let mut items = Vec::new();
        while items.len() < limit {
            let page_size = MAX_PAGE_SIZE.min(limit - items.len());
            let path = format!("{}{separator}limit={page_size}&cursor={cursor}", request.path);
            let page: RawObject = match self.client.call(Request { path, ..request.clone() }).await {
                Ok(page) => page,
                Err(error) => {
                    let Some(next_cursor) = error.get_next_cursor() else { return Err(error.into()) };
                    cursor = encode_path_segment(next_cursor);
                    handle_error(error)?;
                    continue;
                }
            };
            let get_json = |field: &str| page.get(field).map_or("null", |value| value.get());
            let page_items = serde_json::from_str::<Vec<_>>(get_json(field));
            items.extend(page_items.with_context(|| format!("the reply has no array `{field}`"))?);
            let Some::<String>(next_cursor) = serde_json::from_str(get_json("next_cursor"))? else { return Ok(items) };
            cursor = encode_path_segment(&next_cursor);
        }
        eprintln!("note: there are more than {limit} {field}; raise --limit to see them");
        Ok(items)
    }
}
