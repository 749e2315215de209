"""The workflow `record_occurrences` of `audit_server`, in sessions that get no request while the load runs."""

import datetime
import math
import time

from audit.client import Client, Request

# A deadline within 2 s is awaited in memory, a later one by the store, and a session is closed after a minute.
CRON_EXPRESSIONS = {1: "* * * * * *", 3: "*/3 * * * * *", 10: "*/10 * * * * *", 120: "0 */2 * * * *"}
SESSIONS_PER_INTERVAL = 6


def format_time(unix_time: float) -> str:
    return datetime.datetime.fromtimestamp(unix_time, datetime.UTC).isoformat()


def start_schedules(client: Client, prefix: str, duration_s: float) -> list[str]:
    """Returns the sessions. Each schedule has at least one occurrence, which may be in the past."""
    sessions = []
    for interval_s, cron_expression in CRON_EXPRESSIONS.items():
        previous_time, end_time = (
            math.floor((time.time() + offset_s) / interval_s) * interval_s for offset_s in (-interval_s, duration_s)
        )
        times = {"previous_time": format_time(previous_time), "end_time": format_time(end_time)}
        workflow = {"name": "record_occurrences", "input": {"cron_expression": cron_expression, **times}}
        arguments = {"interval_s": interval_s, "previous_time": previous_time, "end_time": end_time}
        table = {"statements": [{"sql": "CREATE TABLE occurrences(deadline, workflow_time, sql_time, system_time)"}]}
        for index in range(SESSIONS_PER_INTERVAL):
            sessions.append(session := f"{prefix}-schedule-{interval_s}-{index}")
            for request in [
                Request("create_schedule_table", session, "POST", "/transactions", table, key="schema"),
                Request("start_schedule", session, "PUT", "/workflows/schedule", workflow, arguments),
            ]:
                if not (attempt := client.send_until_definite(request)).is_success:
                    raise RuntimeError(f"cannot start a schedule: {attempt}")
    return sessions


def read_final_state(client: Client, session: str) -> None:
    body = {"statements": [{"sql": "SELECT * FROM occurrences ORDER BY rowid"}]}
    client.send_until_definite(Request("final_schedule", session, "POST", "/query", body))
