"""The record: one JSON line for each HTTP attempt. All processes of a run share one monotonic clock."""

import json
import os
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Json = Any
NO_REPLY = 0


@dataclass(slots=True)
class Attempt:
    operation: str
    session: str
    arguments: dict[str, Json]
    start_time: float
    end_time: float
    status: int
    reply: dict[str, Json]

    @property
    def is_success(self) -> bool:
        return self.status == 200

    @property
    def is_not_committed(self) -> bool:
        return self.reply.get("outcome") == "not_committed"

    @property
    def is_retryable(self) -> bool:
        return self.status in (NO_REPLY, 429, 503)

    @property
    def error_code(self) -> str | None:
        return None if self.is_success else self.reply.get("code")

    def __str__(self) -> str:
        interval = f"{self.start_time:.3f}..{self.end_time:.3f}"
        return f"{self.operation} {self.session} {self.arguments} at {interval}: {self.status} {self.reply!s:.400}"


class RecordWriter:
    """Appends each line with one `write`, so threads and processes can share the file."""

    def __init__(self, path: Path) -> None:
        self.descriptor = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o644)

    def append_attempt(self, attempt: Attempt) -> None:
        fields = [getattr(attempt, name) for name in Attempt.__slots__]
        line = json.dumps(fields, separators=(",", ":")).encode() + b"\n"
        if os.write(self.descriptor, line) != len(line):
            raise OSError("short write to the record file")


def read_record(path: Path) -> list[Attempt]:
    with path.open() as lines:
        return sorted((Attempt(*json.loads(line)) for line in lines), key=lambda attempt: attempt.start_time)
