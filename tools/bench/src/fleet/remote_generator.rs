//! Load generators in other processes. The scenario's process gives each a disjoint set of ledgers and starts all at
//! once. Each returns its step samples and its ledgers' histories, so quantiles and the audit cover the whole load.
//!
//! The connection is not authenticated and carries no credentials. Use it on a private network.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use futures::future::try_join_all;
use quirelog_client::{Client, ClientOptions};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use super::generator::{Generator, LoadPhase, LoadReport};
use super::ledger::{History, Ledger};
use crate::credentials::CredentialOptions;

const CONNECT_INTERVAL: Duration = Duration::from_millis(200);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3_600);

#[derive(clap::Args)]
pub struct GeneratorOptions {
    /// The --listen address of the scenario's process
    #[arg(long, value_name = "HOST:PORT")]
    scenario_address: String,
    #[command(flatten)]
    credentials: CredentialOptions,
}

/// What every generator must know.
#[derive(Serialize, Deserialize)]
pub struct FleetDescription {
    pub urls: Vec<String>,
    pub ledgers: Arc<[Ledger]>,
}

impl FleetDescription {
    /// Ledgers are dealt in order of activity, so that the generators' rates are similar.
    pub fn create_generator(&self, index: usize, count: usize, options: ClientOptions) -> anyhow::Result<Generator> {
        Ok(Generator {
            ledgers: self.ledgers.clone(),
            ledger_indexes: (index..self.ledgers.len()).step_by(count).collect(),
            client: Client::with_options(&self.urls, options)?,
        })
    }
}

type PhaseResult = (LoadReport, Vec<(usize, History)>);

/// The scenario's connections to its generators. Dropping it ends them.
pub struct RemoteGenerators(Vec<TcpStream>);

impl RemoteGenerators {
    /// Returns once `count` generators have connected and opened their ledgers.
    pub async fn accept(address: &str, count: usize, fleet: &FleetDescription) -> anyhow::Result<Self> {
        let listener = TcpListener::bind(address).await.with_context(|| format!("cannot use --listen {address}"))?;
        eprintln!("waiting for {count} generators on {}", listener.local_addr()?);
        let mut connections = Vec::new();
        for index in 0..count {
            let (mut connection, _) = listener.accept().await?;
            send_message(&mut connection, &(index, count, fleet)).await?;
            connections.push(connection);
        }
        try_join_all(connections.iter_mut().map(receive_message::<()>)).await.context("a generator failed")?;
        Ok(Self(connections))
    }

    pub async fn apply_load(&mut self, phase: LoadPhase, ledgers: &[Ledger]) -> anyhow::Result<Vec<LoadReport>> {
        let results = self.0.iter_mut().map(async |connection| {
            send_message(connection, &phase).await?;
            let (report, histories): PhaseResult = receive_message(connection).await?;
            for (index, history) in histories {
                ledgers.get(index).with_context(|| format!("no ledger has index {index}"))?.merge_history(history);
            }
            anyhow::Ok(report)
        });
        try_join_all(results).await.context("a generator failed")
    }
}

pub async fn run_generator(options: GeneratorOptions) -> anyhow::Result<()> {
    let client_options = options.credentials.load_client_options()?;
    // The scenario listens only once it has created the ledgers.
    let connect = async {
        loop {
            match TcpStream::connect(&options.scenario_address).await {
                Ok(connection) => return connection,
                Err(_) => tokio::time::sleep(CONNECT_INTERVAL).await,
            }
        }
    };
    let mut connection = tokio::time::timeout(CONNECT_TIMEOUT, connect)
        .await
        .with_context(|| format!("cannot connect to {} within {CONNECT_TIMEOUT:?}", options.scenario_address))?;
    let (index, count, fleet): (usize, usize, FleetDescription) = receive_message(&mut connection).await?;
    let generator = Arc::new(fleet.create_generator(index, count, client_options)?);
    generator.open_ledgers().await?;
    send_message(&mut connection, &()).await?;
    while connection.peek(&mut [0]).await? > 0 {
        let phase = receive_message(&mut connection).await?;
        // The next scenario would count the steps of an abandoned phase as wrong answers.
        let mut next_byte = [0];
        let report = tokio::select! {
            report = generator.apply_load(phase) => report?,
            _ = connection.peek(&mut next_byte) => anyhow::bail!("the scenario ended during a phase of the load"),
        };
        let histories = generator.ledger_indexes.iter().map(|&index| (index, fleet.ledgers[index].take_history()));
        send_message::<PhaseResult>(&mut connection, &(report, histories.collect())).await?;
    }
    Ok(())
}

async fn send_message<T: Serialize>(connection: &mut TcpStream, message: &T) -> anyhow::Result<()> {
    let bytes = quirelog_protocol::codec::encode_message(message);
    connection.set_nodelay(true)?;
    connection.write_u32(bytes.len().try_into()?).await?;
    Ok(connection.write_all(&bytes).await?)
}

async fn receive_message<T: DeserializeOwned>(connection: &mut TcpStream) -> anyhow::Result<T> {
    let size_bytes = connection.read_u32().await?;
    let mut bytes = Vec::new();
    connection.take(size_bytes.into()).read_to_end(&mut bytes).await?;
    Ok(quirelog_protocol::codec::decode_message(&bytes)?)
}
