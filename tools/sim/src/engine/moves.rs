//! Moves of sessions. One may be refused as `superseded` only if another move of its slot can have overtaken it.

use http::Method;
use parking_lot::Mutex;
use quirelog_format::SessionId;
use serde_json::{Value, json};

use super::client::Client;
use crate::Check;

pub struct Move {
    session: SessionId,
    body: Value,
    /// When it succeeded. After any other result it may still take effect.
    succeeded_at_ms: Option<u64>,
}

impl Client {
    /// `moves` are those of all clients.
    pub async fn move_session(&self, session: &str, moves: &Mutex<Vec<Move>>) {
        let world = &self.scenario.world;
        let body = json!({"server": format!("{:?}", world.draw_item(&self.scenario.list_servers()))});
        let id = self.scenario.sessions.iter().find(|id| id.as_str() == session).expect("the scenario has the session");
        let (index, started_at_ms) = (moves.lock().len(), world.get_time_ms());
        moves.lock().push(Move { session: id.clone(), body: body.clone(), succeeded_at_ms: None });
        let is_concurrent = |other: &Move| {
            other.session.slot() == id.slot()
                && other.body != body
                && other.succeeded_at_ms.is_none_or(|time_ms| time_ms >= started_at_ms)
        };
        match self.send_request(Method::POST, &format!("/{session}/move"), None, &body).await {
            Ok(_) => {
                moves.lock()[index].succeeded_at_ms = Some(world.get_time_ms());
                world.count_event("sessions.moved");
            }
            Err(failure) if failure.code == "superseded" && !moves.lock().iter().any(is_concurrent) => {
                let detail =
                    format!("a move of {session} was superseded, but no move to another server was concurrent");
                world.record_violation(Check::ErrorClasses, detail);
            }
            Err(_) => {}
        }
    }
}
