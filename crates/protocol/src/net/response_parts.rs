//! A response that exceeds one frame, such as the image of a restored session with a long tail, is sent in parts.

use std::time::Duration;

use bytes::Bytes;
use tokio::time::sleep;

use super::{FrameSender, SendError};
use crate::codec::{DecodeError, decode_message};
use crate::envelope::{Response, ResponseBody};

const PART_BYTES: usize = 1 << 20;
/// A part waits while more than this is queued, so other responses, those to pings included, are sent between the parts.
const MAX_QUEUED_BYTES: usize = 4 * PART_BYTES;
const QUEUE_POLL_INTERVAL: Duration = Duration::from_millis(1);

/// Sends `payload`, the encoded response to request `id`.
pub(super) async fn send_parts(sender: &FrameSender, id: u64, mut payload: Bytes) -> Result<(), SendError> {
    while !payload.is_empty() {
        while sender.get_queued_bytes() > MAX_QUEUED_BYTES {
            tokio::select! {
                biased;
                () = sender.wait_until_closed() => return Err(SendError::Closed),
                () = sleep(QUEUE_POLL_INTERVAL) => {}
            }
        }
        let bytes = payload.split_to(payload.len().min(PART_BYTES));
        sender.send_message(&Response { id, body: ResponseBody::Part { bytes, is_last: payload.is_empty() } })?;
    }
    Ok(())
}

/// Decodes the frames of one connection, which carries the parts of one response at a time.
#[derive(Default)]
pub(crate) struct ResponseDecoder {
    partial_payload: Vec<u8>,
}

impl ResponseDecoder {
    /// Returns the `ResponseBody::Part` itself if `payload` is a part other than the last.
    pub fn decode_frame(&mut self, payload: &[u8]) -> Result<Response, DecodeError> {
        let response: Response = decode_message(payload)?;
        let ResponseBody::Part { bytes, is_last } = &response.body else { return Ok(response) };
        self.partial_payload.extend_from_slice(bytes);
        if *is_last { decode_message(&std::mem::take(&mut self.partial_payload)) } else { Ok(response) }
    }
}
