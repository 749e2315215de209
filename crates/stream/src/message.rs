//! Protocol messages as their receiver reads them. They borrow from the JSON text, and leave each `body` unparsed.
//!
//! serde buffers the content of an internally tagged enum, which costs allocations and cannot keep JSON text. So each
//! direction has one struct with the fields of all its types.

use std::borrow::Cow;
use std::fmt;

use serde::de::{MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ClientMessageType {
    Request,
    Cancel,
    Register,
    Ping,
    Worker,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClientMessage<'a> {
    pub r#type: ClientMessageType,
    pub id: Option<u64>,
    #[serde(borrow, default)]
    pub method: Cow<'a, str>,
    #[serde(borrow, default)]
    pub path: Cow<'a, str>,
    #[serde(borrow, default)]
    pub headers: Headers<'a>,
    #[serde(borrow)]
    pub body: Option<&'a RawValue>,
    #[serde(borrow)]
    pub statements: Option<Vec<&'a RawValue>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ServerMessageType {
    Reply,
    Drain,
    Close,
    /// A `pong`, which only shows that the server is alive, or a type of a later release.
    #[serde(other)]
    Other,
}

#[derive(Deserialize)]
pub struct ServerMessage<'a> {
    pub r#type: ServerMessageType,
    pub id: Option<u64>,
    #[serde(default)]
    pub status: u16,
    #[serde(borrow, default)]
    pub headers: Headers<'a>,
    #[serde(borrow)]
    pub body: Option<&'a RawValue>,
    #[serde(borrow)]
    pub error: Option<&'a RawValue>,
}

/// Names and values.
#[derive(Default)]
pub struct Headers<'a>(pub Vec<(Cow<'a, str>, Cow<'a, str>)>);

impl<'de: 'a, 'a> Deserialize<'de> for Headers<'a> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(HeadersVisitor)
    }
}

struct HeadersVisitor;

/// A bare `Cow` never borrows.
#[derive(Deserialize)]
struct Text<'a>(#[serde(borrow)] Cow<'a, str>);

impl<'de> Visitor<'de> for HeadersVisitor {
    type Value = Headers<'de>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("headers as an object of strings")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut entries: A) -> Result<Self::Value, A::Error> {
        let mut headers = Vec::new();
        while let Some((Text(name), Text(value))) = entries.next_entry()? {
            headers.push((name, value));
        }
        Ok(Headers(headers))
    }
}

pub fn write_json_string(output: &mut Vec<u8>, text: &str) {
    serde_json::to_writer(output, text).expect("writing to a vector cannot fail");
}
