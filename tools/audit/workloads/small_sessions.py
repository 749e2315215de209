"""Sessions that stay under 100 KiB while their steps write 4.6 MiB of incompressible data. One client uses each."""

import time
import uuid

from audit.client import Client, Request

STEP_COUNT = 200
STEPS_PER_STATUS = 20
STATEMENTS = [
    "CREATE TABLE IF NOT EXISTS counter(id INTEGER PRIMARY KEY, step_count, content)",
    "REPLACE INTO counter SELECT 1, coalesce(max(step_count), 0) + 1, randomblob(24000) FROM counter RETURNING step_count",
]


def run_small_session(client: Client, prefix: str) -> None:
    session, body = f"{prefix}-small-{uuid.uuid4().hex[:12]}", {"statements": [{"sql": sql} for sql in STATEMENTS]}
    for step_count in range(1, STEP_COUNT + 1):
        arguments = {"step_count": step_count}
        step = Request("small_step", session, "POST", "/transactions", body, arguments, str(step_count))
        if not client.send_until_definite(step).is_success:
            return
        if step_count % STEPS_PER_STATUS == 0:
            client.send_until_definite(Request("small_status", session, "GET", ""))
        time.sleep(0.03)
    client.send_until_definite(Request("delete", session, "DELETE", ""))
