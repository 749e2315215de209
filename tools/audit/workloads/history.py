"""Writes and reads around a loss of store disks. Every row names its session and its step, and every reply counts them."""

from audit.client import Client, Request
from audit.record import Attempt

TIMEOUT_S = 3.0
COUNT_ROWS = {"sql": "SELECT session, key, count(*) FROM history GROUP BY session, key"}
CREATE_TABLE = {"sql": "CREATE TABLE IF NOT EXISTS history(session, key, padding)"}
INSERT_ROWS = """WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < ?3)
    INSERT INTO history SELECT ?1, ?2, randomblob(1000) FROM n"""


def build_step(session: str, key: str, row_count: int) -> Request:
    body = {"statements": [CREATE_TABLE, {"sql": INSERT_ROWS, "params": [session, key, row_count]}, COUNT_ROWS]}
    arguments = {"key": key, "row_count": row_count}
    return Request("history_step", session, "POST", "/transactions", body, arguments, key, TIMEOUT_S)


def read_session(client: Client, session: str) -> Attempt:
    """Reads from a snapshot, which uses the receiving process's own caches, and then from the owner."""
    body = {"statements": [COUNT_ROWS]}
    snapshot = client.send_once(Request("history_snapshot", session, "POST", "/snapshots", timeout_s=TIMEOUT_S))
    if snapshot.is_success:
        path = f"/snapshots/{snapshot.reply['snapshot_id']}/query"
        arguments = {"snapshot_time": snapshot.start_time}
        client.send_once(Request("history_read", session, "POST", path, body, arguments, timeout_s=TIMEOUT_S))
    return client.send_once(Request("history_read", session, "POST", "/query", body, timeout_s=TIMEOUT_S))
