//! The messages that a stream has yet to write.
//!
//! Small messages collect in a batch while the writer is busy or waits for its thread, so the batches grow with the load
//! and no timer delays one. Batches and fragments take turns.

use std::collections::VecDeque;

use bytes::buf::Chain;
use bytes::{Buf, Bytes};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::fragment::split_fragment;
use crate::{MAX_BATCHED_MESSAGE_BYTES, MAX_SOCKET_MESSAGE_BYTES, SocketMessage};

const INITIAL_BATCH_BYTES: usize = 4 << 10;
/// A smaller body is not retained after its copy is in a batch.
const MIN_RETAINED_BODY_BYTES: usize = 8 << 10;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Delivery {
    /// Overtakes a message that waits as fragments.
    Unordered,
    /// As `Unordered`, and `Outbox::cancel_reply` finds it by this id.
    Reply(u64),
    /// Arrives after every earlier message of this kind.
    Ordered,
}

/// One WebSocket message.
pub struct Outgoing {
    pub message: SocketMessage,
    /// The bodies that `message` has copies of. They can own memory permits, so drop them only after the write.
    pub retained_bodies: Vec<Bytes>,
}

#[derive(Default)]
pub struct Outbox {
    state: Mutex<State>,
    message_added: Notify,
    batch_taken: Notify,
    expedited: Notify,
}

#[derive(Default)]
struct State {
    batches: VecDeque<Batch>,
    batched_bytes: usize,
    taken_batch_count: u64,
    large_messages: VecDeque<LargeMessage>,
    /// Those of `large_messages` with `Delivery::Ordered`.
    ordered_count: usize,
    is_fragment_due: bool,
    is_expedited: bool,
    is_closed: bool,
}

struct Batch {
    /// A JSON array without its closing bracket.
    text: Vec<u8>,
    retained_bodies: Vec<Bytes>,
}

struct LargeMessage {
    remainder: Chain<Chain<Bytes, Bytes>, &'static [u8]>,
    delivery: Delivery,
    /// It starts once this many batches have been taken, so that it overtakes no earlier message.
    preceding_batch_count: u64,
    is_started: bool,
}

impl Outbox {
    /// Adds the JSON object whose text is `head`, `body` and a closing brace. Does nothing after `close`.
    pub fn push_message(&self, head: &[u8], body: Bytes, delivery: Delivery) {
        let mut state = self.state.lock();
        if state.is_closed {
            return;
        }
        let was_empty = state.is_empty();
        let is_large = head.len() + body.len() >= MAX_BATCHED_MESSAGE_BYTES;
        if is_large || (delivery == Delivery::Ordered && state.ordered_count > 0) {
            state.push_large_message(head, body, delivery);
        } else {
            state.append_to_batch(head, body);
        }
        drop(state);
        if was_empty {
            self.message_added.notify_one();
        }
    }

    /// Makes the writer take the waiting messages without a wait for more. Call it after a message that holds up other work.
    pub fn expedite_messages(&self) {
        let mut state = self.state.lock();
        state.is_expedited = !state.is_empty();
        drop(state);
        self.expedited.notify_waiters();
    }

    /// Waits for `delay`, unless the waiting messages are or become expedited.
    pub async fn wait_unless_expedited(&self, delay: impl Future<Output = ()>) {
        let expedited = self.expedited.notified();
        if !self.state.lock().is_expedited {
            tokio::select! {
                biased;
                () = delay => {}
                () = expedited => {}
            }
        }
    }

    /// Drops the reply to request `id` if it waits as fragments, also if some of them have been sent.
    pub fn cancel_reply(&self, id: u64) {
        self.state.lock().large_messages.retain(|message| message.delivery != Delivery::Reply(id));
    }

    /// The writer still takes the messages that are waiting.
    pub fn close(&self) {
        self.state.lock().is_closed = true;
        self.message_added.notify_one();
    }

    /// Resolves once there is a message to take. Returns false if there is none and the outbox is closed.
    pub async fn wait_for_message(&self) -> bool {
        loop {
            match &*self.state.lock() {
                state if !state.is_empty() => break,
                state if state.is_closed => return false,
                _ => {}
            }
            self.message_added.notified().await;
        }
        // A woken task runs next on its thread, ahead of the tasks that are about to add their messages.
        self.wait_unless_expedited(tokio::task::yield_now()).await;
        true
    }

    pub fn take_message(&self) -> Option<Outgoing> {
        let mut state = self.state.lock();
        state.is_expedited = false;
        let may_send_fragment =
            state.large_messages.front().is_some_and(|next| next.preceding_batch_count <= state.taken_batch_count);
        if may_send_fragment && (state.is_fragment_due || state.batches.is_empty()) {
            return state.take_fragment();
        }
        let Batch { mut text, retained_bodies } = state.batches.pop_front()?;
        state.batched_bytes -= text.len();
        state.taken_batch_count += 1;
        state.is_fragment_due = true;
        drop(state);
        self.batch_taken.notify_one();
        text.push(b']');
        Some(Outgoing { message: SocketMessage::Text(text.try_into().expect("JSON is UTF-8")), retained_bodies })
    }

    /// Resolves once the batches that are waiting have less than `max_bytes`. Only one task may call it.
    pub async fn wait_for_space(&self, max_bytes: usize) {
        while !self.has_space(max_bytes) {
            self.batch_taken.notified().await;
        }
    }

    pub fn has_space(&self, max_bytes: usize) -> bool {
        self.state.lock().batched_bytes < max_bytes
    }
}

impl State {
    fn is_empty(&self) -> bool {
        self.batches.is_empty() && self.large_messages.is_empty()
    }

    fn append_to_batch(&mut self, head: &[u8], body: Bytes) {
        // With the separator before it and the closing brace.
        let size_bytes = head.len() + body.len() + 2;
        if self.batches.back().is_none_or(|batch| batch.text.len() + size_bytes >= MAX_SOCKET_MESSAGE_BYTES) {
            let text = Vec::with_capacity(INITIAL_BATCH_BYTES.max(size_bytes + 1));
            self.batches.push_back(Batch { text, retained_bodies: Vec::new() });
        }
        let Batch { text, retained_bodies } = self.batches.back_mut().expect("a batch was just added");
        text.push(if text.is_empty() { b'[' } else { b',' });
        text.extend_from_slice(head);
        text.extend_from_slice(&body);
        text.push(b'}');
        if body.len() >= MIN_RETAINED_BODY_BYTES {
            retained_bodies.push(body);
        }
        self.batched_bytes += size_bytes;
    }

    fn push_large_message(&mut self, head: &[u8], body: Bytes, delivery: Delivery) {
        self.ordered_count += usize::from(delivery == Delivery::Ordered);
        self.large_messages.push_back(LargeMessage {
            remainder: Bytes::copy_from_slice(head).chain(body).chain(&b"}"[..]),
            delivery,
            preceding_batch_count: self.taken_batch_count + self.batches.len() as u64,
            is_started: false,
        });
    }

    fn take_fragment(&mut self) -> Option<Outgoing> {
        let next = self.large_messages.front_mut()?;
        let fragment = split_fragment(&mut next.remainder, !std::mem::replace(&mut next.is_started, true));
        if !next.remainder.has_remaining() {
            self.ordered_count -= usize::from(next.delivery == Delivery::Ordered);
            self.large_messages.pop_front();
        }
        self.is_fragment_due = false;
        Some(Outgoing { message: SocketMessage::Binary(fragment), retained_bodies: Vec::new() })
    }
}

#[cfg(test)]
mod tests {
    use serde_json::Value;

    use super::*;
    use crate::Reassembler;

    fn push_numbered(outbox: &Outbox, number: u64, size_bytes: usize, delivery: Delivery) {
        let body = format!("\"{}\"", "é".repeat(size_bytes / 2));
        outbox.push_message(format!(r#"{{"number":{number},"body":"#).as_bytes(), body.into(), delivery);
    }

    #[tokio::test]
    async fn expedited_messages_end_a_wait_until_they_are_taken() {
        let outbox = Outbox::default();
        let wait = || outbox.wait_unless_expedited(std::future::pending());
        push_numbered(&outbox, 1, 10, Delivery::Unordered);
        tokio::join!(biased; wait(), async { outbox.expedite_messages() });
        wait().await;
        outbox.take_message().unwrap();
        push_numbered(&outbox, 2, 10, Delivery::Unordered);
        assert!(tokio::time::timeout(std::time::Duration::ZERO, wait()).await.is_err());
    }

    /// Returns the numbers of the protocol messages that each WebSocket message completes.
    fn receive_all(outbox: &Outbox, reassembler: &mut Reassembler) -> Vec<Vec<u64>> {
        let decode_message = |Outgoing { message, .. }| {
            assert!(message.len() <= MAX_SOCKET_MESSAGE_BYTES);
            let messages: Vec<Value> = match message {
                SocketMessage::Text(text) => serde_json::from_str(&text).unwrap(),
                fragment => {
                    let text = reassembler.add_fragment(&fragment.into_data()).unwrap();
                    text.iter().map(|text| serde_json::from_slice(text).unwrap()).collect()
                }
            };
            messages.iter().map(|message| message["number"].as_u64().unwrap()).collect()
        };
        std::iter::from_fn(|| outbox.take_message()).map(decode_message).collect()
    }

    #[test]
    fn waiting_messages_share_one_socket_message() {
        let outbox = Outbox::default();
        (0..3).for_each(|number| push_numbered(&outbox, number, 10, Delivery::Unordered));
        assert_eq!(receive_all(&outbox, &mut Reassembler::default()), [[0, 1, 2]]);
        assert!(outbox.has_space(1));
    }

    #[test]
    fn small_message_overtakes_a_large_one() {
        let outbox = Outbox::default();
        push_numbered(&outbox, 0, 1 << 20, Delivery::Reply(0));
        push_numbered(&outbox, 1, 10, Delivery::Reply(1));
        assert_eq!(receive_all(&outbox, &mut Reassembler::default()).concat(), [1, 0]);
    }

    #[test]
    fn ordered_messages_keep_their_order_at_any_size() {
        let outbox = Outbox::default();
        let sizes = [60 << 10; 20].into_iter().chain([70 << 10, 10, 1 << 20, 10, 10]);
        sizes.zip(0..).for_each(|(size_bytes, number)| push_numbered(&outbox, number, size_bytes, Delivery::Ordered));
        assert_eq!(receive_all(&outbox, &mut Reassembler::default()).concat(), Vec::from_iter(0..25));
        push_numbered(&outbox, 25, 10, Delivery::Ordered);
        assert!(outbox.take_message().unwrap().message.is_text());
    }

    #[test]
    fn reply_that_is_cancelled_in_transfer_does_not_corrupt_the_next() {
        let (outbox, mut reassembler) = (Outbox::default(), Reassembler::default());
        (0..2).for_each(|number| push_numbered(&outbox, number, 1 << 20, Delivery::Reply(number)));
        assert_eq!(reassembler.add_fragment(&outbox.take_message().unwrap().message.into_data()), Ok(None));
        outbox.cancel_reply(0);
        assert_eq!(receive_all(&outbox, &mut reassembler).concat(), [1]);
    }
}
