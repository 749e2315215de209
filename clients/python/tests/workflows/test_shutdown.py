"""The end of a worker that is asked to drain."""

import asyncio

from quirelog import App
from quirelog.worker.worker import Worker

WAIT_TIMEOUT_S = 30


def test_worker_ends_if_a_stream_ends_in_the_same_turn_as_its_drain_begins() -> None:
    async def run_worker() -> bool:
        worker = Worker(App(build_id="1"), ["http://127.0.0.1:1"])
        has_read_map = asyncio.Event()

        async def list_server_urls() -> list[str]:
            has_read_map.set()
            return []

        worker.client.list_server_urls = list_server_urls  # type: ignore[method-assign]
        task = asyncio.create_task(worker.run())
        await has_read_map.wait()
        await asyncio.sleep(0)
        worker._is_map_stale.set()
        worker.request_drain()
        done, _ = await asyncio.wait([task], timeout=WAIT_TIMEOUT_S)
        return task in done and task.exception() is None

    assert asyncio.run(run_worker())
