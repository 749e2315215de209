"""Valid SQL that needs a fraction of a second of CPU time, so that a pause of the server falls within its execution."""

from audit.client import Client, Request

STEP_COUNT = 4
SLOW_QUERY = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 2000000) SELECT count(*) FROM n"
SLOW_STEP = {"statements": [{"sql": SLOW_QUERY}, {"sql": "UPDATE counter SET value = value + 1 RETURNING value"}]}
STATUS_POLL_COUNT = 6


def create_session(client: Client, session: str) -> None:
    body = {"statements": [{"sql": "CREATE TABLE counter AS SELECT 0 AS value"}]}
    client.send_until_definite(Request("slow_create", session, "POST", "/transactions", body, key="schema"))


def run_slow_workflow(client: Client, session: str) -> None:
    body = {"name": "sql_script", "input": {"steps": [SLOW_STEP] * STEP_COUNT}}
    request = Request("slow_workflow", session, "PUT", "/workflows/slow?wait_ms=20000", body)
    for _ in range(STATUS_POLL_COUNT):
        if client.send_until_definite(request).reply.get("status") not in ("running", "waiting"):
            return


def run_slow_transactions(client: Client, session: str) -> None:
    for index in range(STEP_COUNT):
        request = Request("slow_request", session, "POST", "/transactions", SLOW_STEP, key=str(index))
        client.send_until_definite(request)


def run_slow_queries(client: Client, session: str) -> None:
    body = {"statements": [{"sql": SLOW_QUERY}]}
    for _ in range(STEP_COUNT):
        client.send_until_definite(Request("slow_request", session, "POST", "/query", body))
