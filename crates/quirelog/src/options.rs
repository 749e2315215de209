//! Options of a serving process.

/// Options of a serving process.
#[derive(Clone, Debug, clap::Args)]
pub struct ServeOptions {
    /// Name of this process, unique in the cluster [default: its advertised URL]
    #[arg(long, env = "QUIRELOG_NAME")]
    pub name: Option<String>,
}
