"""What a scenario works with: a cluster, clients that record to one file, and the seeded random numbers."""

import contextlib
import dataclasses
import operator
import random
import time
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from multiprocessing.pool import ThreadPool

from audit.client import Client, Cluster, Request
from audit.local.cluster import LocalCluster, Node
from audit.record import Attempt

Task = Callable[[], object]


@dataclass
class Scenario:
    name: str
    # The start of the id of each session that the scenario creates.
    prefix: str
    cluster: LocalCluster
    endpoints: Cluster
    generator: random.Random

    def create_client(self, server: Node | None = None) -> Client:
        """Returns a client that sends only to `server`, if it is given."""
        return Client(dataclasses.replace(self.endpoints, urls=[server.url]) if server else self.endpoints)

    def move_session(self, session: str, server: Node) -> None:
        self.create_client().send_until_definite(Request("move", session, "POST", "/move", {"server": server.name}))

    @contextlib.contextmanager
    def record_fault(self, operation: str = "fault", is_load_target: bool = False) -> Iterator[None]:
        """Records the interval of a fault that is aimed at the scenario's own requests, or at the background load."""
        start_time = time.monotonic()
        yield
        arguments = {"scenario": self.name, "session_prefix": "" if is_load_target else self.prefix}
        self.endpoints.writer.append_attempt(Attempt(operation, "", arguments, start_time, time.monotonic(), 200, {}))


@contextlib.contextmanager
def start_tasks(tasks: Iterable[Task]) -> Iterator[None]:
    """Runs each task in its own thread, and waits for them at the end of the block."""
    task_list = list(tasks)
    # These are daemon threads, so after an exception a task that waits for a stopped node does not delay the exit.
    with ThreadPool(len(task_list)) as pool:
        results = pool.map_async(operator.call, task_list, chunksize=1)
        yield
        results.get()


def run_tasks(tasks: Iterable[Task]) -> None:
    with start_tasks(tasks):
        pass
