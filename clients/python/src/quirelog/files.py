"""The files of an import and of an export, which are streamed."""

import os
import tempfile
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext
from io import BytesIO, FileIO
from pathlib import Path
from typing import IO, BinaryIO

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
        return nullcontext((request.build_http_body(), request.headers))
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
def create_export_file(path: Path) -> Iterator[IO[bytes]]:
    """Yields a temporary file, which is removed unless the block passes it to `replace_file`."""
    _check_no_log_files(path)
    with tempfile.NamedTemporaryFile(prefix=f".{path.name}.", dir=path.parent, delete=False) as file:
        try:
            yield file
        finally:
            file.close()
            Path(file.name).unlink(missing_ok=True)


def sync_export_file(file: IO[bytes], url: str, headers: dict[str, str]) -> None:
    """Fails unless `file` is complete. A proxy may end a truncated body like a complete one."""
    announced_size = headers.get("quirelog-size-bytes", headers.get("content-length"))
    if not headers.get("quirelog-lsn", "").isdecimal() or announced_size != str(file.tell()):
        cause = ValueError(f"the reply is no complete export: it has {file.tell()} of {announced_size} bytes")
        raise TransportError(url, cause, was_connected=True)
    file.flush()
    os.fsync(file.fileno())


def replace_file(file: IO[bytes], path: Path) -> None:
    file.close()
    _check_no_log_files(path)
    os.replace(file.name, path)
    # Windows cannot open a directory.
    if os.name == "posix":
        descriptor = os.open(path.parent, os.O_RDONLY)
        try:
            os.fsync(descriptor)
        finally:
            os.close(descriptor)


def _check_no_log_files(database_path: Path) -> None:
    for path in (Path(f"{database_path}-wal"), Path(f"{database_path}-journal")):
        if path.exists() and path.stat().st_size:
            raise ValueError(
                f"{path} belongs to an earlier database, and SQLite would apply it to the export; "
                "remove it, or use another path"
            )
