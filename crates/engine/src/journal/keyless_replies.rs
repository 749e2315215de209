//! The replies to transactions whose key the server has generated. Only the request's own attempts can ask for such a reply,
//! so a vacuum erases it, and with it the rows that it returned. It also erases any transaction's reply whose retention has
//! ended, since an idle session prunes nothing. See journal/bug-deleted-rows-stay-in-journal-replies.md.

use rusqlite::Connection;

use super::KeyedStep;
use crate::error::{Error, Outcome, Result};

/// Starts such a reply. To earlier releases it is whitespace before JSON.
const MARKER: u8 = b' ';

pub fn mark_keyless_reply(reply: &mut Vec<u8>) {
    reply.insert(0, MARKER);
}

/// Returns the reply of a transaction as it was before `mark_keyless_reply`, or an error if a vacuum has erased it.
pub fn unmark_reply(step: &KeyedStep) -> Result<&[u8]> {
    match &step.reply[..] {
        [] => {
            let detail =
                format!("the transaction has committed at LSN {}, and a vacuum has erased its reply", step.lsn.0);
            Err(Error::internal(detail).with_outcome(Outcome::Unknown))
        }
        [MARKER, reply @ ..] | reply => Ok(reply),
    }
}

/// Erases the keyless replies, and those from before `cutoff_ms`. The entries stay, so that a late attempt does not commit
/// again. A reply without rows or a function's output stays too.
pub fn erase_unclaimable_replies(connection: &Connection, cutoff_ms: u64) -> rusqlite::Result<()> {
    if connection.prepare("SELECT 1 FROM sqlite_schema WHERE name = '_quirelog_journal'")?.exists([])? {
        let sql = "UPDATE _quirelog_journal SET reply = x'' WHERE (kind = 'transaction' OR kind GLOB 'transaction:*') \
            AND (substr(reply, 1, 1) = ?1 OR committed_at_ms < ?2) AND (instr(reply, ?3) OR instr(reply, ?4))";
        connection.execute(sql, ([MARKER], cutoff_ms as i64, br#""rows":[["#, br#""output":""#))?;
    }
    Ok(())
}
