//! The journal's column `kind`, which also names the token of the step's request. See journal/workflow-inspection.md.

use std::borrow::Cow;

/// No kind contains it. The name of a token may.
const SEPARATOR: char = ':';

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StepKind<'a> {
    pub name: &'a str,
    pub token_name: Option<&'a str>,
}

impl<'a> StepKind<'a> {
    pub fn new(name: &'a str, token_name: Option<&'a str>) -> Self {
        Self { name, token_name }
    }

    pub fn decode(column: &'a str) -> Self {
        column.split_once(SEPARATOR).map_or(column.into(), |(name, token_name)| Self::new(name, Some(token_name)))
    }

    pub(super) fn encode(self) -> Cow<'a, str> {
        self.token_name.map_or(self.name.into(), |token_name| format!("{}{SEPARATOR}{token_name}", self.name).into())
    }
}

/// The kind of a step that no token has requested.
impl<'a> From<&'a str> for StepKind<'a> {
    fn from(name: &'a str) -> Self {
        Self::new(name, None)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn column_grows_only_by_the_token_name_and_decodes_again() {
        for (token_name, column) in [(None, "transaction"), (Some("eu:billing"), "transaction:eu:billing")] {
            let kind = StepKind::new("transaction", token_name);
            assert_eq!(kind.encode(), column);
            assert_eq!(StepKind::decode(column), kind);
        }
    }
}
