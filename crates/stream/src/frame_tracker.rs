//! Follows the WebSocket frames that are read from a connection, since the library does not say whether it holds part of one.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// Two bytes, the longest length and a mask.
const MAX_HEADER_BYTES: usize = 14;
const FINAL_BIT: u8 = 0x80;
const CONTROL_BIT: u8 = 0x08;
const MASK_BIT: u8 = 0x80;

pub struct FrameTracker<S> {
    pub connection: S,
    header: [u8; MAX_HEADER_BYTES],
    header_bytes: usize,
    remaining_payload_bytes: u64,
    expects_continuation: bool,
}

impl<S> FrameTracker<S> {
    pub fn new(connection: S) -> Self {
        Self { connection, header: [0; _], header_bytes: 0, remaining_payload_bytes: 0, expects_continuation: false }
    }

    pub fn is_between_messages(&self) -> bool {
        self.header_bytes == 0 && self.remaining_payload_bytes == 0 && !self.expects_continuation
    }

    fn record_bytes(&mut self, mut bytes: &[u8]) {
        loop {
            let payload_bytes = self.remaining_payload_bytes.min(bytes.len() as u64);
            self.remaining_payload_bytes -= payload_bytes;
            let Some((&byte, rest)) = bytes[payload_bytes as usize..].split_first() else { return };
            (self.header[self.header_bytes], bytes) = (byte, rest);
            self.header_bytes += 1;
            if let Some(size_bytes) = parse_payload_size(&self.header[..self.header_bytes]) {
                (self.remaining_payload_bytes, self.header_bytes) = (size_bytes, 0);
                if self.header[0] & CONTROL_BIT == 0 {
                    self.expects_continuation = self.header[0] & FINAL_BIT == 0;
                }
            }
        }
    }
}

/// `None` until `header` is complete. See RFC 6455, section 5.2.
fn parse_payload_size(header: &[u8]) -> Option<u64> {
    let [_, length_byte, rest @ ..] = header else { return None };
    let rest = &rest[..rest.len().checked_sub(if length_byte & MASK_BIT == 0 { 0 } else { 4 })?];
    match length_byte & !MASK_BIT {
        126 => Some(u16::from_be_bytes(rest.try_into().ok()?).into()),
        127 => Some(u64::from_be_bytes(rest.try_into().ok()?)),
        size_bytes => Some(size_bytes.into()),
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for FrameTracker<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let start = buffer.filled().len();
        ready!(Pin::new(&mut self.connection).poll_read(context, buffer))?;
        self.record_bytes(&buffer.filled()[start..]);
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for FrameTracker<S> {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.connection).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.connection).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.connection).poll_shutdown(context)
    }
}
