//! What other users of a machine, and clients without credentials, can read.

use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use quirelog_protocol::net::{CertificateSettings, create_certificate_authority, issue_node_certificate};
use quirelog_testkit::wait_until;
use reqwest::{Certificate, Client, Identity, RequestBuilder};
use serde_json::Value;

use crate::corruption::{create_cold_ledger, damage_leader, start_single_store};
use crate::files::list_files;
use crate::nodes::*;

/// Whether the mode of `path`, or of a directory between it and `root`, excludes the group and all others.
fn is_private(path: &Path, root: &Path) -> bool {
    let mut paths = path.ancestors().take_while(|&path| path != root);
    paths.any(|path| path.metadata().is_ok_and(|metadata| metadata.permissions().mode() & 0o077 == 0))
}

#[tokio::test]
async fn files_with_session_data_are_closed_to_other_users() {
    let mut cluster = start_cluster(1, |options| {
        options.wrapper.extend(["sh", "-c", "umask 0 && exec \"$@\"", "sh"].map(String::from));
    })
    .await;
    create_cold_ledger(&mut cluster).await.assert_intact().await;
    let (store, bulk) = (get_data_directory(&cluster, "store-0"), get_data_directory(&cluster, "s3"));
    let cache = cluster.find_node("server-0").unwrap().cache_dir.clone().unwrap();
    for directory in [store.join("log"), store.join("applied"), bulk.join("objects"), cache] {
        let paths = list_files(&directory);
        assert!(!paths.is_empty(), "{} has no file", directory.display());
        for path in paths {
            assert!(is_private(&path, directory.parent().unwrap()), "{}", path.display());
        }
    }
}

/// The `corrupt_sessions` of the replica that has lost a value.
async fn wait_for_corrupt_sessions(build_request: impl Fn() -> RequestBuilder) -> Vec<Value> {
    wait_until("the store reports a lost value", async || {
        let status: Value = build_request().send().await.ok()?.json().await.ok()?;
        let replica = status["replicas"].as_array()?.iter().find(|replica| replica["lost_value_count"] != 0)?;
        replica["corrupt_sessions"].as_array().cloned()
    })
    .await
}

#[tokio::test]
async fn store_status_names_sessions_only_on_loopback_or_to_a_node_certificate() {
    let mut cluster = start_single_store("8KiB").await;
    let ledger = damage_leader(&mut cluster, "applied").await;
    resume_cluster(&mut cluster).await;
    assert_eq!(ledger.check_rows().await.unwrap_err().code(), Some("corrupt_data"));
    let mut store = cluster.find_node("store-0").unwrap().clone();
    let (client, url) = (Client::builder().no_proxy().build().unwrap(), format!("{}/status", store.url));
    assert_eq!(wait_for_corrupt_sessions(|| client.get(&url)).await, ["acme"]);
    assert!(wait_for_corrupt_sessions(|| client.get(&url).header("Host", "page.example")).await.is_empty());

    let directory = cluster.directory().join("tls");
    create_certificate_authority(&directory).unwrap();
    issue_node_certificate(&directory, "node", &["127.0.0.1".into()], CertificateSettings::default()).unwrap();
    stop_node(&mut cluster, "store-0").await;
    for argument in &mut store.command {
        *argument = argument.replace("http-listen=127.0.0.1", "http-listen=0.0.0.0");
    }
    let files = [("ca", "ca.crt"), ("cert", "node.crt"), ("key", "node.key")];
    store.command.extend(files.map(|(flag, file)| format!("--tls-{flag}={}", directory.join(file).display())));
    cluster.define_node(store);
    cluster.start_node("store-0").unwrap();

    let [ca, certificate, key] = files.map(|(_, file)| std::fs::read(directory.join(file)).unwrap());
    let create_builder = || Client::builder().no_proxy().tls_certs_only([Certificate::from_pem(&ca).unwrap()]);
    let identity = Identity::from_pem(&[certificate, key].concat()).unwrap();
    let (node_client, url) = (create_builder().identity(identity).build().unwrap(), url.replace("http:", "https:"));
    assert_eq!(wait_for_corrupt_sessions(|| node_client.get(&url)).await, ["acme"]);
    let anonymous_client = create_builder().build().unwrap();
    assert!(wait_for_corrupt_sessions(|| anonymous_client.get(&url)).await.is_empty());
}
