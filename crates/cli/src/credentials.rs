//! `quirelog certificates` and `quirelog token`. Both work on local files and need no cluster.

use std::path::PathBuf;
use std::time::Duration;

use quirelog::security::{Scope, WorkerScope, create_worker_token};
use quirelog_process::parse_duration;
use quirelog_protocol::net::{CertificateSettings, create_certificate_authority, issue_node_certificate};

#[derive(clap::Args)]
pub struct CertificateOptions {
    /// Directory for ca.crt, ca.key and each node's NAME.crt and NAME.key
    #[arg(long, value_name = "DIR", default_value = "certificates")]
    dir: PathBuf,
    /// Time until the node certificates expire [default: 365days]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    lifetime: Option<Duration>,
    /// Replace the nodes' existing certificates and keys. Without it, no file is overwritten
    #[arg(long)]
    renew: bool,
    /// A node's name and the DNS names or IP addresses at which clients reach it [default host: NAME]
    #[arg(value_name = "NAME[=HOST,...]", required = true)]
    nodes: Vec<String>,
}

#[derive(clap::Subcommand)]
pub enum TokenCommand {
    /// Print a new token and add its hash to the token file
    Create {
        /// The file that `quirelog serve --tokens` reads. It is created if it is missing
        #[arg(long, env = "QUIRELOG_TOKENS", value_name = "FILE")]
        tokens: PathBuf,
        /// Identifies the token in the file
        #[arg(long)]
        name: String,
        #[arg(long)]
        scope: Scope,
        /// Limit the token to the sessions whose id starts with this text
        #[arg(long, value_parser = clap::builder::NonEmptyStringValueParser::new())]
        prefix: Option<String>,
        /// Let a worker run these workflows. A name that ends in * matches every name that starts with the rest
        #[arg(long, value_name = "NAME,...", value_delimiter = ',', value_parser = clap::builder::NonEmptyStringValueParser::new())]
        workflows: Vec<String>,
        /// Let those workflows also send messages to the sessions with these prefixes
        #[arg(long, value_name = "PREFIX,...", value_delimiter = ',', requires = "workflows", value_parser = clap::builder::NonEmptyStringValueParser::new())]
        target_prefixes: Vec<String>,
    },
}

pub fn create_certificates(options: CertificateOptions) -> anyhow::Result<()> {
    let CertificateOptions { dir, lifetime, renew, nodes } = options;
    let lifetime = lifetime.unwrap_or(CertificateSettings::default().lifetime);
    let settings = CertificateSettings { lifetime, is_renewal: renew };
    // A renewal under a new authority would lock the node out of its cluster.
    if !renew && !dir.join("ca.crt").exists() {
        create_certificate_authority(&dir)?;
        println!("created the certificate authority; nodes do not need {}", dir.join("ca.key").display());
    }
    for node in &nodes {
        let (name, hosts) = node.split_once('=').unwrap_or((node, node));
        issue_node_certificate(&dir, name, &hosts.split(',').map(String::from).collect::<Vec<_>>(), settings)?;
        let (ca_path, base_path) = (dir.join("ca.crt"), dir.join(name));
        println!("{name}: --tls-ca {} --tls-cert {1}.crt --tls-key {1}.key", ca_path.display(), base_path.display());
    }
    Ok(())
}

pub fn run_token_command(command: TokenCommand) -> anyhow::Result<()> {
    let TokenCommand::Create { tokens, name, scope, prefix, workflows, target_prefixes } = command;
    let worker_scope = WorkerScope { workflows, target_prefixes };
    println!("{}", create_worker_token(&tokens, &name, scope, &prefix.unwrap_or_default(), worker_scope)?);
    Ok(())
}
