"""The files of an import and of an export, which are streamed."""

import os
import tempfile
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext
from io import BytesIO
from pathlib import Path
from typing import BinaryIO

from .messages import Request

CHUNK_BYTES = 1 << 20

Content = tuple[BinaryIO | bytes | None, dict[str, bytes]]
"""The body and the headers of one attempt."""


def open_body(request: Request) -> AbstractContextManager[Content]:
    if request.upload is None:
        return nullcontext((request.body, request.headers))
    return _open_upload(request.upload, request.headers)


@contextmanager
def _open_upload(upload: Path | bytes, headers: dict[str, bytes]) -> Iterator[Content]:
    with BytesIO(upload) if isinstance(upload, bytes) else upload.open("rb") as file:
        size_bytes = file.seek(0, os.SEEK_END)
        file.seek(0)
        yield file, {**headers, "content-length": b"%d" % size_bytes}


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
