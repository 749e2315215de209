//! The frame: a 16-byte header (protocol version `u32`, payload size `u32`, XXH3 of the payload `u64`, all little
//! endian), then the payload. The version comes first so that its position survives any change to the rest.
//! A handshake frame has `BASE_VERSION`, and every later one the version that the handshake chose.

use std::io;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use tokio::io::{AsyncRead, AsyncReadExt};
use xxhash_rust::xxh3::xxh3_64;

use super::create_invalid_data_error;
use crate::version::BASE_VERSION;

/// Upper bound on the payload of one frame.
pub const MAX_FRAME_BYTES: usize = 64 << 20;

pub(super) const HEADER_BYTES: usize = 16;
const MIN_READ_BYTES: usize = 4 << 10;
const READ_BUFFER_BYTES: usize = 64 << 10;

pub fn encode_frame_header(version: u32, payload: &[u8]) -> [u8; HEADER_BYTES] {
    let mut header = [0; HEADER_BYTES];
    let mut fields = &mut header[..];
    fields.put_u32_le(version);
    fields.put_u32_le(payload.len() as u32);
    fields.put_u64_le(xxh3_64(payload));
    header
}

pub struct FrameReader {
    stream: Box<dyn AsyncRead + Send + Unpin>,
    buffer: BytesMut,
    pub(super) version: u32,
}

impl FrameReader {
    pub fn new(stream: impl AsyncRead + Send + Unpin + 'static) -> Self {
        Self { stream: Box::new(stream), buffer: BytesMut::new(), version: BASE_VERSION }
    }

    /// Returns the next verified payload, or `None` once the remote side has closed the stream. Cancel safe.
    ///
    /// The payload shares the read buffer: a caller that retains a small part for long should copy it.
    pub async fn read_frame(&mut self) -> io::Result<Option<Bytes>> {
        loop {
            if let Some(payload) = self.split_frame()? {
                return Ok(Some(payload));
            }
            // The buffer grows with the bytes received, never with the size that a header claims.
            if self.buffer.capacity() - self.buffer.len() < MIN_READ_BYTES {
                self.buffer.reserve(READ_BUFFER_BYTES.max(self.buffer.len()));
            }
            match self.stream.read_buf(&mut self.buffer).await? {
                0 if self.buffer.is_empty() => return Ok(None),
                0 => return Err(io::Error::new(io::ErrorKind::UnexpectedEof, "connection closed inside a frame")),
                _ => {}
            }
        }
    }

    fn split_frame(&mut self) -> io::Result<Option<Bytes>> {
        let Some(mut header) = self.buffer.get(..HEADER_BYTES) else { return Ok(None) };
        let (version, size_bytes, checksum) = (header.get_u32_le(), header.get_u32_le() as usize, header.get_u64_le());
        if version != self.version {
            return Err(create_invalid_data_error(format!(
                "remote protocol version is {version}, expected {}; \
                 check that the remote node runs a release after 0.1.0, and that both or neither use TLS",
                self.version
            )));
        }
        if size_bytes > MAX_FRAME_BYTES {
            return Err(create_invalid_data_error(format!(
                "frame of {size_bytes} bytes exceeds the limit of {MAX_FRAME_BYTES} bytes"
            )));
        }
        if self.buffer.len() < HEADER_BYTES + size_bytes {
            return Ok(None);
        }
        self.buffer.advance(HEADER_BYTES);
        let payload = self.buffer.split_to(size_bytes).freeze();
        if xxh3_64(&payload) != checksum {
            return Err(create_invalid_data_error(format!("checksum mismatch in a frame of {size_bytes} bytes")));
        }
        Ok(Some(payload))
    }
}
