//! The output gate: nothing leaves the process before the state that it was computed from is durable.

use quirelog_pages::Gate;

use crate::error::{Error, Result};

/// A value that is released once its gate opens.
#[must_use]
pub struct Gated<T> {
    value: T,
    gate: Gate,
}

impl<T> Gated<T> {
    pub(super) fn new(value: T, gate: Gate) -> Self {
        Self { value, gate }
    }

    pub async fn wait(self) -> Result<T> {
        let Err(error) = self.gate.await else { return Ok(self.value) };
        // A gate fails with its epoch, or when the epoch cannot be proved current. Either way, routing may help.
        let error = Error::from(error);
        Err(Error { is_ownership_lost: error.is_retryable(), ..error })
    }

    /// For use inside the session only: a later gate of the same session covers this one.
    pub fn into_ungated(self) -> T {
        self.value
    }

    /// Separates the value, for use inside the session only, from its gate.
    pub fn split(self) -> (T, Gated<()>) {
        (self.value, Gated { value: (), gate: self.gate })
    }
}
