//! The bounded queue of a partition's inputs from the network. While it is full, connections are not read.
//!
//! Clients' requests queue apart from the peers' messages. In one queue, each hop of replication would wait for a backlog of
//! requests, and a peer would get only one connection's share of a full queue. See journal/store-at-month-end.md.

use tokio::sync::mpsc;

use crate::node::Input;

/// For each of the two kinds.
const MAX_QUEUED_INPUT_COUNT: usize = 1024;

pub struct InputSender {
    peer_inputs: mpsc::Sender<Input>,
    client_inputs: mpsc::Sender<Input>,
}

pub struct InputReceiver {
    peer_inputs: mpsc::Receiver<Input>,
    client_inputs: mpsc::Receiver<Input>,
}

pub fn create_input_queue() -> (InputSender, InputReceiver) {
    let (peer_sender, peer_inputs) = mpsc::channel(MAX_QUEUED_INPUT_COUNT);
    let (client_sender, client_inputs) = mpsc::channel(MAX_QUEUED_INPUT_COUNT);
    (
        InputSender { peer_inputs: peer_sender, client_inputs: client_sender },
        InputReceiver { peer_inputs, client_inputs },
    )
}

impl InputSender {
    /// The inputs of one connection keep their order. An input for a stopped partition is dropped.
    pub async fn send_input(&self, input: Input) {
        let is_from_client = matches!(input, Input::Request { .. } | Input::ClientClosed(_));
        let _ = if is_from_client { &self.client_inputs } else { &self.peer_inputs }.send(input).await;
    }
}

impl InputReceiver {
    pub fn is_empty(&self) -> bool {
        self.peer_inputs.is_empty() && self.client_inputs.is_empty()
    }

    pub async fn receive_input(&mut self) -> Option<Input> {
        tokio::select! {
            biased;
            input = self.client_inputs.recv() => input,
            input = self.peer_inputs.recv() => input,
        }
    }

    /// Removes up to `max_count` inputs of each kind. Requests come first, because an append omits the batches that they carry.
    pub fn take_inputs(&mut self, max_count: usize) -> impl Iterator<Item = Input> {
        let client_inputs = std::iter::from_fn(|| self.client_inputs.try_recv().ok()).take(max_count);
        client_inputs.chain(std::iter::from_fn(|| self.peer_inputs.try_recv().ok()).take(max_count))
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use quirelog_protocol::control::NodeId;
    use quirelog_protocol::envelope::RequestBody;
    use quirelog_protocol::net::ConnectionId;

    use super::*;

    #[test]
    fn peer_inputs_enter_the_next_batch_in_order_while_the_requests_fill_their_queue() {
        let (sender, mut receiver) = create_input_queue();
        let try_send = |input| sender.send_input(input).now_or_never().is_some();
        let create_request =
            || Input::Request { connection: ConnectionId(1), body: RequestBody::GetMap, responder: Box::new(drop) };
        assert!((0..MAX_QUEUED_INPUT_COUNT).all(|_| try_send(create_request())));
        assert!(!try_send(create_request()) && !try_send(Input::ClientClosed(ConnectionId(1))));
        assert!(try_send(Input::Messages { from: NodeId(2), messages: Vec::new() }));
        assert!(try_send(Input::PeerClosed(NodeId(2))));
        let inputs: Vec<_> = receiver.take_inputs(2).collect();
        assert!(matches!(
            inputs[..],
            [Input::Request { .. }, Input::Request { .. }, Input::Messages { .. }, Input::PeerClosed(_)]
        ));
    }
}
