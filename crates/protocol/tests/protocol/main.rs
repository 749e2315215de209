mod client;
mod decoding;
mod handshake;
mod mock_cluster;
mod tls;
