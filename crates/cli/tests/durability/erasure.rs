//! Deleted data leaves a store node's files.

use quirelog_client::Statement;
use quirelog_testkit::wait_until;

use crate::files::find_text;
use crate::nodes::*;

#[tokio::test]
async fn idle_store_erases_a_deleted_session_with_the_default_log_retention() {
    const SECRET: &str = "a customer's address";
    let cluster = start_cluster(1, |options| {
        options.shard_count = Some(1);
        options.store_arguments.push("--erasure-interval=2s".into());
    });
    let cluster = cluster.await;
    let (session, directory) = (cluster.client.session("acme"), get_data_directory(&cluster, "store-0"));
    session.transact(&[Statement::new("CREATE TABLE note AS SELECT ? AS text").bind(SECRET)]).await.unwrap();
    wait_until("a file holds the row", async || find_text(&directory, SECRET).pop()).await;
    session.delete().await.unwrap();
    wait_until("no file holds the row", async || find_text(&directory, SECRET).is_empty().then_some(())).await;
}
