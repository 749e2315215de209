//! Admits a request to the process's memory and CPU, before its payload is read.

use std::pin::Pin;

use quirelog_admission::{Admission, Class, Permit, Refusal, SessionKey, estimate_parsed_bytes};
use quirelog_engine::error::{Error, Result};

/// What a request costs besides its payload: its connection, its future and a small reply.
pub const REQUEST_OVERHEAD_BYTES: usize = 8 << 10;
const MAX_PARSED_BYTES: usize = 128 << 20;

pub enum AdmissionError {
    Memory(Error),
    /// Without a message, because refusals compete with steps for the saturated CPU. A transport encodes each kind once.
    Cpu(Refusal),
}

/// The admission of one request for a session.
pub struct RequestAdmission<'a> {
    pub(crate) admission: &'a Admission,
    pub(crate) session: SessionKey,
}

impl RequestAdmission<'_> {
    /// Waits for the session's share of the CPU. `buffered_bytes` is what the transport holds of the request meanwhile.
    /// The transport resizes the permit as it reads the payload, and drops it once it has the reply.
    pub async fn admit_request(&self, buffered_bytes: usize) -> Result<Permit, AdmissionError> {
        let mut permit = self.admission.request_memory.create_permit(self.session);
        let reservation = permit.try_resize(REQUEST_OVERHEAD_BYTES + buffered_bytes);
        reservation.map_err(|error| AdmissionError::Memory(error.into()))?;
        self.admission.cpu.admit_request(self.session).await.map_err(AdmissionError::Cpu)?;
        Ok(permit)
    }

    /// Charges the session for the CPU time of `work`, which decodes, serves and encodes the admitted request.
    pub fn measure_work<F: Future>(&self, work: Pin<&mut F>) -> impl Future<Output = F::Output> {
        self.admission.cpu.measure_work(Class::Request, self.session, work)
    }

    /// Call it before sending any `overloaded` error, so that clients that retry at once cannot starve admitted requests.
    pub async fn wait_for_refusal_turn(&self, is_on_stream: bool) {
        let class = if is_on_stream { Class::StreamRefusal } else { Class::Refusal };
        self.admission.cpu.wait_for_turn(class, self.session).await;
    }
}

/// Adds the memory of the parsed form of `json` to `permit`.
pub fn reserve_parsed_memory(json: &[u8], permit: &mut Permit) -> Result<()> {
    let parsed_bytes = estimate_parsed_bytes(json);
    if parsed_bytes > MAX_PARSED_BYTES {
        return Err(Error::limit_exceeded(format!(
            "the request body has too many values: parsed, they would exceed the limit of {MAX_PARSED_BYTES} bytes"
        )));
    }
    Ok(permit.try_resize(permit.amount() + parsed_bytes)?)
}
