//! The entry point of an application that embeds the engine.

use std::process::ExitCode;

use crate::options::ServeOptions;
use crate::workflow::Registry;

/// A serving process and the workflows that it can run.
#[derive(Default)]
pub struct App {
    pub(crate) registry: Registry,
}

impl App {
    pub fn new() -> Self {
        Self::default()
    }

    /// Serves until SIGINT or SIGTERM, with the options on the process's command line.
    pub fn serve(self) -> ExitCode {
        todo!()
    }

    /// Serves until SIGINT or SIGTERM.
    pub fn serve_with(self, options: ServeOptions) -> ExitCode {
        todo!()
    }
}
