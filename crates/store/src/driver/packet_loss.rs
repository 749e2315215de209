//! Tells the partitions how many of its TCP segments this machine has to send again.

use std::convert::Infallible;
use std::time::Duration;

use quirelog_protocol::net::LossMeter;

use super::Driver;
use crate::node::Input;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);

pub async fn report_packet_loss(driver: &Driver) -> Infallible {
    let mut meter = LossMeter::default();
    while let Some(statistics) = driver.links.transport.read_tcp_statistics() {
        let permille = meter.add_sample(&statistics);
        for partition in 0..driver.inputs.len() {
            driver.send_input(partition, Input::PacketLoss { permille }).await;
        }
        tokio::time::sleep(SAMPLE_INTERVAL).await;
    }
    std::future::pending().await
}
