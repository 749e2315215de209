"""Times small and large requests through both Python clients, as the other clients' `time_routes` do.

Usage: python benchmark_routes.py URL [http]
"""

import asyncio
import inspect
import sys
import tempfile
import time
import uuid
from collections.abc import Callable
from pathlib import Path
from typing import Any

from quirelog import Client
from quirelog.aio import AsyncClient

INSERT = "INSERT INTO t VALUES (?, ?)"
FILL = "INSERT INTO t SELECT a, randomblob(4000) FROM t LIMIT 16000"
# 300,000 rows of 111 bytes in JSON.
LARGE_QUERY = "SELECT rowid, a, a / 8.0, printf('%.84c', 'x') FROM t LIMIT 300000"


async def resolve(result: Any) -> Any:
    return await result if inspect.isawaitable(result) else result


async def time_calls(label: str, call_count: int, call: Callable[[int], Any]) -> None:
    started_at, cpu_before_s = time.monotonic(), time.process_time()
    for index in range(call_count):
        await resolve(call(index))
    wall_s, cpu_s = time.monotonic() - started_at, time.process_time() - cpu_before_s
    print(f"  {label}: {wall_s / call_count * 1e3:.3f} ms, {cpu_s / call_count * 1e3:.3f} ms of CPU")


async def time_routes(client: Client | AsyncClient, path: Path) -> None:
    print(type(client).__name__)
    session = client.get_session(str(uuid.uuid4()))
    copies = [client.get_session(f"{session.id}-{index}") for index in range(3)]
    await resolve(session.transact("CREATE TABLE t (a, b)"))
    await time_calls("step of 1 row", 1_000, lambda index: session.transact((INSERT, [index, "text"])))
    await time_calls("query of 1 row", 1_000, lambda _: session.query("SELECT * FROM t LIMIT 1"))
    await time_calls(
        "step of 100,000 rows", 3, lambda _: session.transact(*((INSERT, (i, "text")) for i in range(100_000)))
    )
    await time_calls("query of 32 MiB", 3, lambda _: session.query(LARGE_QUERY))
    await resolve(session.transact(FILL))
    await time_calls("export of 64 MB", 3, lambda _: session.export_database(path))
    await time_calls("import of 64 MB", 3, lambda index: copies[index].import_database(path, "drop"))
    for created in (session, *copies):
        await resolve(created.delete())
    await resolve(client.close())


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        for client_type in (Client, AsyncClient):
            asyncio.run(
                time_routes(
                    client_type(sys.argv[1], uses_stream=sys.argv[2:] != ["http"]), Path(directory, "export.db")
                )
            )
