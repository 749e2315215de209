//! Durable execution with an embedded SQLite database per session.
