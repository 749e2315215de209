"""Every test that uses `connect` runs with each client on each transport."""

import subprocess
import sys
import uuid
from collections.abc import Iterator
from contextlib import ExitStack, closing
from typing import Any

import pytest

from conformance.cluster import BINARY, REPOSITORY, Server, run_cluster
from conformance.driver import Connect, Driver, Session
from conformance.proxy import Proxy

TYPESCRIPT_DIRECTORY = REPOSITORY / "clients/typescript"
PYTHON_DRIVER = [sys.executable, str(REPOSITORY / "clients/conformance/python_driver.py")]
DRIVER_COMMANDS = {
    "rust": [str(BINARY.parent / "examples/conformance_driver")],
    "python": [*PYTHON_DRIVER, "blocking"],
    "asyncio": [*PYTHON_DRIVER, "asyncio"],
    "typescript": ["node", str(TYPESCRIPT_DIRECTORY / "build/test/conformance-driver.js")],
}


@pytest.fixture(scope="session")
def build_typescript_driver() -> None:
    """`npm test` may be rebuilding `dist` meanwhile."""
    subprocess.run(["node_modules/.bin/tsc", "--outDir", "build"], cwd=TYPESCRIPT_DIRECTORY, check=True)


@pytest.fixture(scope="session")
def servers(tmp_path_factory: pytest.TempPathFactory) -> Iterator[list[Server]]:
    with run_cluster(tmp_path_factory.mktemp("cluster")) as servers:
        yield servers


@pytest.fixture(params=DRIVER_COMMANDS)
def client_name(request: pytest.FixtureRequest) -> str:
    return str(request.param)


@pytest.fixture(params=["stream", "http"])
def transport(request: pytest.FixtureRequest) -> str:
    return str(request.param)


@pytest.fixture
def connect(client_name: str, transport: str, request: pytest.FixtureRequest) -> Iterator[Connect]:
    if client_name == "typescript":
        request.getfixturevalue("build_typescript_driver")

    def start_driver(*urls: str, **options: Any) -> Driver:
        defaults = {"timeout_s": 60, "retry_timeout_s": 60, "uses_only_given_urls": True}
        options = defaults | {"urls": urls, "uses_stream": transport == "stream"} | options
        return stack.enter_context(closing(Driver(DRIVER_COMMANDS[client_name], options)))

    with ExitStack() as stack:
        yield start_driver


@pytest.fixture
def proxy(servers: list[Server]) -> Iterator[Proxy]:
    with closing(Proxy(servers[0].url)) as proxy:
        yield proxy


@pytest.fixture
def session_id() -> str:
    return f"{uuid.uuid4()}/../é?%"


@pytest.fixture
def session(proxy: Proxy, connect: Connect, session_id: str) -> Session:
    """Has the empty table `t (a)`, at LSN 1. Its requests pass `proxy`, which has recorded none."""
    session = connect(proxy.url).get_session(session_id)
    session.transact("CREATE TABLE t (a)")
    proxy.attempts.clear()
    return session


@pytest.fixture
def direct_session(servers: list[Server], connect: Connect, session_id: str) -> Session:
    return connect(*(server.url for server in servers), uses_only_given_urls=False).get_session(session_id)
