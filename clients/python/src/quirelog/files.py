"""The files of an import and of an export, which are streamed."""

import os
import tempfile
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext
from io import BytesIO, FileIO
from pathlib import Path
from typing import BinaryIO

from .messages import Request, TransportError

CHUNK_BYTES = 1 << 20

Content = tuple[BinaryIO | bytes | None, dict[str, bytes]]
"""The body and the headers of one attempt."""


class ImportSource(FileIO):
    """A SQLite file whose last bytes can be read only if the file by itself holds one committed state."""

    def __init__(self, path: Path) -> None:
        # SQLite keeps its other files beside the target of a symbolic link.
        self._path = path.resolve()
        super().__init__(self._path)
        self.initial_status = os.fstat(self.fileno())
        self.error: ValueError | None = None

    def read(self, size: int | None = -1, /) -> bytes:
        chunk = super().read(size)
        has_reached_end = self.tell() >= self.initial_status.st_size
        # The last chunk, or an early end of a file that has shrunk.
        if bool(chunk) == has_reached_end:
            self.check_unchanged()
        return chunk

    def check_unchanged(self) -> None:
        if self._read_first_byte("-wal"):
            cause = "-wal may hold commits that the database file lacks"
        # SQLite fills in the journal's header before it writes the database file, and a commit removes or zeroes it.
        elif self._read_first_byte("-journal").strip(b"\0"):
            cause = "-journal shows that the database file may hold part of a transaction"
        elif os.fstat(self.fileno()).st_mtime_ns != self.initial_status.st_mtime_ns:
            cause = " changed during the upload"
        else:
            return
        self.error = ValueError(f"{self._path}{cause}; import a copy made with `VACUUM INTO`")
        raise self.error

    def _read_first_byte(self, suffix: str) -> bytes:
        try:
            with open(f"{self._path}{suffix}", "rb") as file:
                return file.read(1)
        except FileNotFoundError:
            return b""


def open_body(request: Request) -> AbstractContextManager[Content]:
    if request.upload is None:
        return nullcontext((request.body, request.headers))
    if isinstance(request.upload, bytes):
        return nullcontext((BytesIO(request.upload), _add_length(request.headers, len(request.upload))))
    return _open_import_source(request.upload, request.headers)


def _add_length(headers: dict[str, bytes], size_bytes: int) -> dict[str, bytes]:
    return {**headers, "content-length": b"%d" % size_bytes}


@contextmanager
def _open_import_source(path: Path, headers: dict[str, bytes]) -> Iterator[Content]:
    with ImportSource(path) as source:
        source.check_unchanged()
        try:
            yield source, _add_length(headers, source.initial_status.st_size)
        except TransportError:
            # aiohttp reports an error of the body as one of the connection.
            if source.error:
                raise source.error from None
            raise


@contextmanager
def replace_file(path: Path) -> Iterator[BinaryIO]:
    """Yields a temporary file, which replaces `path` unless the block raises an exception."""
    descriptor, temporary_name = tempfile.mkstemp(prefix=f".{path.name}.", dir=path.parent)
    try:
        with open(descriptor, "wb") as file:
            yield file
        os.replace(temporary_name, path)
    finally:
        Path(temporary_name).unlink(missing_ok=True)
