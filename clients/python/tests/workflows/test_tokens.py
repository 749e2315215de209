"""A worker on a cluster with TLS and tokens."""

import asyncio
import json
import os
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import pytest
from conftest import BINARY, run_cluster

from quirelog import App, Context, NotRunError, QuirelogError, Workflow
from quirelog.aio import AsyncClient

TLS_ARGUMENTS = ["--tls-ca=tls/ca.crt", "--tls-cert=tls/node.crt", "--tls-key=tls/node.key"]


@dataclass
class SecureCluster:
    url: str
    ca_file: str
    token: str
    bank_token: str


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[SecureCluster]:
    """Runs the nodes that `quirelog dev` has laid out, with certificates."""
    directory: Path = tmp_path_factory.mktemp("secure")

    def run_command(*arguments: str) -> str:
        return subprocess.run([BINARY, *arguments], cwd=directory, check=True, capture_output=True, text=True).stdout

    for _ in run_cluster(directory, "--servers", "1", "--stores", "1"):
        nodes = json.loads((directory / "cluster.json").read_text())["nodes"]
    run_command("certificates", "--dir=tls", "node=127.0.0.1")
    scope = ["--scope=write", "--prefix=eu/", "--workflows=post_*", "--target-prefixes=bank/"]
    token = run_command("token", "create", "--tokens=tokens.toml", "--name=billing", *scope)
    bank_scope = ["--scope=write", "--prefix=bank/", "--workflows=await_*"]
    bank_token = run_command("token", "create", "--tokens=tokens.toml", "--name=bank", *bank_scope)
    environment = os.environ | {
        "QUIRELOG_TOKENS": "tokens.toml",
        "AWS_ACCESS_KEY_ID": "a",
        "AWS_SECRET_ACCESS_KEY": "b",
    }
    with ExitStack() as processes:
        for node in nodes:
            command = [argument.replace("advertise-url=http:", "advertise-url=https:") for argument in node["command"]]
            command += [] if node["role"] == "s3" else TLS_ARGUMENTS
            processes.callback(processes.enter_context(subprocess.Popen(command, cwd=directory, env=environment)).kill)
        url = next(node["url"] for node in nodes if node["role"] == "server").replace("http:", "https:")
        yield SecureCluster(url, str(directory / "tls/ca.crt"), token, bank_token)


async def run_workflow(cluster: SecureCluster, name: str, prefix: str, token: str) -> Workflow:
    app = App(build_id="1", prefix=prefix)
    app.add_migration(1, "CREATE TABLE invoice (text)")

    @app.workflow(name=name)
    async def post_invoice(context: Context) -> int:
        sql = "INSERT INTO invoice VALUES (?) RETURNING text"
        return await context.transact("post", lambda db: len(db.query_value(sql, ["x" * 1_000_000])))

    async with (
        asyncio.timeout(120),
        app.start_worker(cluster.url, token=token, ca_file=cluster.ca_file),
        AsyncClient(cluster.url, token=token, ca_file=cluster.ca_file) as client,
    ):
        await client.get_session("eu/acme").start_workflow("main", name)
        return await client.get_session("eu/acme").get_workflow("main", 30)


def test_worker_runs_the_workflows_of_its_token(cluster: SecureCluster) -> None:
    workflow = asyncio.run(run_workflow(cluster, "post_invoice", "eu/", cluster.token))
    assert (workflow.output, workflow.token_name) == (1_000_000, "billing")


@pytest.mark.parametrize(
    ("name", "prefix", "token", "expected_code"),
    [
        ("close", "eu/", None, "forbidden"),
        ("post_a", "us/", None, "forbidden"),
        ("post_a", "eu/", "a", "unauthenticated"),
    ],
)
def test_refused_worker_stops_with_the_error(
    cluster: SecureCluster, name: str, prefix: str, token: str | None, expected_code: str
) -> None:
    with pytest.raises(QuirelogError, match=expected_code):
        asyncio.run(run_workflow(cluster, name, prefix, token or cluster.token))


@pytest.mark.parametrize(
    ("kind", "target", "name", "expected_status"),
    [
        ("call", "eu/other", "sql_script", "completed"),
        ("send", "bank/1", "credit", "completed"),
        ("send", "bank/1", "sql_script", "paused"),
        ("call", "bank/1", "sql_script", "paused"),
    ],
)
def test_target_prefix_allows_no_sql(
    cluster: SecureCluster, kind: str, target: str, name: str, expected_status: str
) -> None:
    app, workflow_id = App(build_id="1"), f"{kind}-{name}-{expected_status}"

    @app.workflow
    async def post_message(context: Context) -> None:
        script = {"steps": [{"statements": [{"sql": "SELECT * FROM sqlite_schema"}]}]}
        await getattr(context.with_session_creation(), kind)(target, name, script)

    async def run_sender() -> Workflow:
        async with (
            asyncio.timeout(120),
            app.start_worker(cluster.url, token=cluster.token, ca_file=cluster.ca_file),
            AsyncClient(cluster.url, token=cluster.token, ca_file=cluster.ca_file) as client,
        ):
            await client.get_session("eu/sender").start_workflow(workflow_id, "post_message")
            return await client.get_session("eu/sender").get_workflow(workflow_id, 30)

    assert asyncio.run(run_sender()).status == expected_status


@pytest.mark.parametrize(
    ("target", "name", "is_accepted"),
    [("bank/books", "sql_script", False), ("bank/books", "await_approval", True), ("eu/books", "sql_script", True)],
)
def test_target_prefix_allows_no_signal_to_a_sql_script(
    cluster: SecureCluster, target: str, name: str, is_accepted: bool
) -> None:
    app, bank_app, sender_id = App(build_id="1"), App(build_id="1"), f"approval-{name}-{is_accepted}"

    @app.workflow
    async def post_approval(context: Context) -> str:
        try:
            await context.send_signal(target, name, "approve", None)
        except NotRunError as error:
            return str(error)
        return "accepted"

    @bank_app.workflow
    async def await_approval(context: Context, script: Any) -> None:
        await context.wait_for_signal("approve")

    async def run_sender() -> tuple[Workflow, Workflow]:
        target_token = cluster.bank_token if target.startswith("bank/") else cluster.token
        async with (
            asyncio.timeout(120),
            app.start_worker(cluster.url, token=cluster.token, ca_file=cluster.ca_file),
            bank_app.start_worker(cluster.url, token=cluster.bank_token, ca_file=cluster.ca_file),
            AsyncClient(cluster.url, token=cluster.token, ca_file=cluster.ca_file) as client,
            AsyncClient(cluster.url, token=target_token, ca_file=cluster.ca_file) as target_client,
        ):
            script = {"steps": [{"signal": "approve", "statements": [{"sql": "CREATE TABLE payout (cents)"}]}]}
            await target_client.get_session(target).start_workflow(name, name, script)
            await client.get_session("eu/sender").start_workflow(sender_id, "post_approval")
            sender = await client.get_session("eu/sender").get_workflow(sender_id, 60)
            return sender, await target_client.get_session(target).get_workflow(name, 60 if is_accepted else 0)

    sender, receiver = asyncio.run(run_sender())
    assert (receiver.status == "completed") == is_accepted
    assert ("accepted" if is_accepted else "only under its token's own prefix") in sender.output
