"""TLS and tokens, on real serving processes."""

import json
import os
import signal
import ssl
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from pathlib import Path

import httpx
import pytest

from conformance.cluster import BINARY, read_metric, run_cluster
from conformance.driver import ClientError, Connect, Statement, expect_error

TLS_ARGUMENTS = ["--tls-ca=tls/ca.crt", "--tls-cert=tls/node.crt", "--tls-key=tls/node.key"]


@dataclass
class SecureCluster:
    directory: Path
    url: str

    @property
    def ca_file(self) -> str:
        return str(self.directory / "tls/ca.crt")

    def run_command(self, *arguments: str) -> str:
        return subprocess.check_output([BINARY, *arguments], cwd=self.directory, text=True).strip()

    def create_token(self, name: str, *options: str) -> str:
        return self.run_command("token", "create", "--tokens=tokens.toml", f"--name={name}", *options)

    def create_http_client(self, token: str) -> httpx.Client:
        context = ssl.create_default_context(cafile=self.ca_file)
        return httpx.Client(verify=context, headers={"authorization": f"Bearer {token}"}, timeout=60)

    def wait_for_status(self, token: str, expected_status: int) -> None:
        deadline = time.monotonic() + 100
        with self.create_http_client(token) as http:
            while True:
                with suppress(httpx.TransportError):
                    if http.get(f"{self.url}/v1/slots").status_code == expected_status:
                        return
                assert time.monotonic() < deadline
                time.sleep(0.05)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[SecureCluster]:
    """`quirelog dev` has no TLS, so this starts its nodes again."""
    directory = tmp_path_factory.mktemp("secure")
    with run_cluster(directory, "--servers=1", "--stores=1", "--no-restart") as [server], ExitStack() as stack:
        cluster = SecureCluster(directory, server.url.replace("http:", "https:"))
        cluster.run_command("certificates", "--dir=tls", "node=127.0.0.1")
        token = cluster.create_token("fixture", "--scope=read")
        for node in json.loads((directory / "cluster.json").read_text())["nodes"]:
            if node["role"] != "s3":
                stop_process(node["pid"])
                arguments = TLS_ARGUMENTS + ["--tokens=tokens.toml"] * (node["role"] == "server")
                process = stack.enter_context(subprocess.Popen(node["command"] + arguments, cwd=directory))
                stack.callback(process.kill)
        cluster.wait_for_status(token, 200)
        yield cluster


def stop_process(pid: int) -> None:
    os.kill(pid, signal.SIGKILL)
    with suppress(ProcessLookupError):
        while True:
            os.kill(pid, 0)
            time.sleep(0.02)


def test_requests_of_any_size_get_their_own_replies_over_tls(
    cluster: SecureCluster, connect: Connect, session_id: str, transport: str
) -> None:
    token = cluster.create_token(session_id[:36], "--scope=write")
    cluster.wait_for_status(token, 200)
    session = connect(cluster.url, token=token, ca_file=cluster.ca_file).get_session(session_id)
    session.transact("SELECT 1")

    def check_reply(index: int) -> None:
        text, repeat_count = f"{index}é" * 10 ** (index % 5), 1 + index % 3 * 15
        statement = Statement("SELECT replace(printf('%.*c', ?, 'x'), 'x', ?)", [repeat_count, text])
        assert session.query(statement) == [(text * repeat_count,)]

    with cluster.create_http_client(token) as http, ThreadPoolExecutor(8) as executor:
        message_count = read_metric(http, cluster.url, "quirelog_stream_messages_total")
        list(executor.map(check_reply, range(60)))
        has_used_stream = read_metric(http, cluster.url, "quirelog_stream_messages_total") > message_count
    assert has_used_stream == (transport == "stream")


def test_token_is_limited_to_its_scope_and_prefix_until_it_is_revoked(
    cluster: SecureCluster, connect: Connect, session_id: str
) -> None:
    token_file = cluster.directory / "tokens.toml"
    other_tokens = token_file.read_text()
    token = cluster.create_token(session_id[:36], "--scope=write", f"--prefix={session_id}")
    cluster.wait_for_status(token, 200)
    client = connect(cluster.url, token=token, ca_file=cluster.ca_file)
    session = client.get_session(session_id)
    session.transact("SELECT 1")
    with expect_error("forbidden", "not_committed"):
        client.get_session("other").transact("SELECT 1")
    with expect_error("forbidden", "not_committed"):
        session.call("delete")
    assert session.transact("SELECT 1").lsn == 2
    token_file.write_text(other_tokens)
    cluster.wait_for_status(token, 401)
    with expect_error("unauthenticated"):
        session.transact("SELECT 1")


def test_certificate_of_an_unknown_authority_is_refused(
    cluster: SecureCluster, connect: Connect, session_id: str
) -> None:
    with pytest.raises(ClientError, match="(?i)certificate") as caught:
        connect(cluster.url, token="secret", retry_timeout_s=0).get_session(session_id).transact("SELECT 1")
    assert caught.value.outcome == "not_committed"
