"""Schemathesis against every operation of the OpenAPI document: no 500, and every reply matches its schema.

QUIRELOG_EXAMPLE_COUNT sets the requests per operation; setting it also makes them differ from run to run.
"""

import os
import socket
import sqlite3
from collections.abc import Iterator
from typing import Any

import hypothesis
import pytest
import schemathesis
from hypothesis import strategies
from schemathesis.specs.openapi.checks import content_type_conformance, response_schema_conformance

from quirelog import Client

EXAMPLE_COUNT = os.environ.get("QUIRELOG_EXAMPLE_COUNT")
# They can take nodes out of service, so they run last, and from then on 503 is a correct reply.
NODE_CHANGES = ["add_store", "drain_store", "remove_store", "remove_server", "drain_server"]
SCRIPT = {"steps": [{"signal": "go", "statements": [{"sql": "SELECT 1"}]}]}


def create_database_file() -> bytes:
    connection = sqlite3.connect(":memory:")
    connection.execute("CREATE TABLE invoice AS SELECT 1200 AS cents")
    return connection.serialize()


schemathesis.openapi.media_type(
    "application/vnd.sqlite3", strategies.just(create_database_file()) | strategies.binary()
)


@pytest.fixture
def silent_address() -> Iterator[str]:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        yield f"127.0.0.1:{listener.getsockname()[1]}"


def check_operation(operation: Any, existing_names: dict[str, str], silent_address: str, can_be_down: bool) -> None:
    @hypothesis.settings(
        max_examples=int(EXAMPLE_COUNT or 20),
        derandomize=EXAMPLE_COUNT is None,
        database=None,
        deadline=None,
        phases=[hypothesis.Phase.generate],
        suppress_health_check=list(hypothesis.HealthCheck),
    )
    @hypothesis.given(
        operation.as_strategy() | operation.as_strategy(generation_mode=schemathesis.GenerationMode.NEGATIVE),
        strategies.booleans(),
    )
    def check_case(case: Any, uses_existing_names: bool) -> None:
        if uses_existing_names:
            case.path_parameters = {name: existing_names[name] for name in case.path_parameters}
        if isinstance(case.body, dict) and isinstance(case.body.get("address"), str):
            # The store nodes connect to this address, so it must not be a generated one.
            case.body["address"] = silent_address
        if isinstance(case.query, dict) and str(case.query.get("wait_ms")).isdigit():
            case.query["wait_ms"] = int(case.query["wait_ms"]) % 10
        if case.headers:
            # A generated value names another cluster, so the reply would be 503 before the operation runs.
            case.headers.pop("Quirelog-Cluster-Identity", None)
        response = case.call(timeout=60)
        assert response.status_code < 500 or (can_be_down and response.status_code == 503), response.text
        case.validate_response(response, checks=[content_type_conformance, response_schema_conformance])

    check_case()


def test_no_operation_fails_with_a_server_error(servers: list[dict[str, Any]], silent_address: str) -> None:
    schema = schemathesis.openapi.from_url(servers[0]["url"] + "/openapi.json")
    operations = {result.ok().definition.raw["operationId"]: result.ok() for result in schema.get_all_operations()}
    # A generated budget can be too small for the next operation's session.
    last_ids = ["set_hot_budget", *NODE_CHANGES]
    with Client(servers[0]["url"]) as client:
        for operation_id in [*(name for name in operations if name not in last_ids), *last_ids]:
            session = client.get_session(operation_id)
            if operation_id not in last_ids[1:]:
                session.start_workflow("workflow", "sql_script", SCRIPT)
            node_name = "server-1" if "server" in operation_id else "store-0"
            existing_names = {"session": operation_id, "id": "workflow", "name": node_name, "snapshot_id": "1"}
            check_operation(operations[operation_id], existing_names, silent_address, operation_id in NODE_CHANGES)
