//! Times small and large requests, for comparison with `clients/python/benchmark_routes.py`.
//!
//! Usage: `cargo run --release --example time_routes URL`

use std::error::Error;
use std::time::Instant;

use quirelog_client::{Client, EngineState, Statement, build_file_body};

type Result<T> = std::result::Result<T, Box<dyn Error>>;

async fn time_calls<T>(label: &str, call_count: u32, call: impl AsyncFn(u32) -> Result<T>) -> Result<()> {
    let started_at = Instant::now();
    for index in 0..call_count {
        call(index).await?;
    }
    println!("  {label}: {:.3} ms", (started_at.elapsed() / call_count).as_secs_f64() * 1e3);
    Ok(())
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let client = Client::new([std::env::args().nth(1).ok_or("usage: time_routes URL")?])?;
    let session = client.session(format!("{:016x}", rand::random::<u64>()));
    let get_copy = |index| client.session(format!("{}-{index}", session.id()));
    let path = std::env::temp_dir().join(format!("quirelog-{}.db", session.id()));
    let insert_rows = async |row_count: u32| {
        let build_insert = |index: u32| Statement::new("INSERT INTO t VALUES (?, ?)").bind(index).bind("text");
        Ok(session.transact(&(0..row_count).map(build_insert).collect::<Vec<_>>()).await?)
    };
    let query = async |sql| Ok(session.query(&[Statement::new(sql)]).await?);
    session.transact(&[Statement::new("CREATE TABLE t (a, b)")]).await?;
    time_calls("step of 1 row", 1_000, async |_| insert_rows(1).await).await?;
    time_calls("query of 1 row", 1_000, async |_| query("SELECT * FROM t LIMIT 1").await).await?;
    time_calls("step of 100,000 rows", 3, async |_| insert_rows(100_000).await).await?;
    // 300,000 rows of 111 bytes in JSON.
    let large_query = "SELECT rowid, a, a / 8.0, printf('%.84c', 'x') FROM t LIMIT 300000";
    time_calls("query of 32 MiB", 3, async |_| query(large_query).await).await?;
    let fill = "INSERT INTO t SELECT a, randomblob(4000) FROM t LIMIT 16000";
    session.transact(&[Statement::new(fill)]).await?;
    let export = async |_| {
        let (mut response, mut file) = (session.export().await?, std::fs::File::create(&path)?);
        while let Some(chunk) = response.chunk().await? {
            std::io::Write::write_all(&mut file, &chunk)?;
        }
        Ok(())
    };
    time_calls("export of 64 MB", 3, export).await?;
    let import = async |index| {
        Ok(get_copy(index).import_with(build_file_body(tokio::fs::File::open(&path).await?), EngineState::Drop).await?)
    };
    time_calls("import of 64 MB", 3, import).await?;
    for created in (0..3).map(get_copy).chain([session.clone()]) {
        created.delete().await?;
    }
    Ok(std::fs::remove_file(path)?)
}
