"""A temporary PostgreSQL server, which listens only on a Unix socket."""

import os
import shutil
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any


def find_program_directory() -> Path | None:
    """Debian keeps the server's programs off the PATH."""
    paths = [*Path("/usr/lib/postgresql").glob("*/bin/initdb"), shutil.which("initdb")]
    return Path(paths[0]).parent if paths[0] else None


@contextmanager
def run_postgresql(program_directory: Path) -> Iterator[dict[str, Any]]:
    """Yields the database's settings for Django."""
    # PostgreSQL refuses to run as root.
    user = "nobody" if os.geteuid() == 0 else None
    with tempfile.TemporaryDirectory(prefix="postgresql-", dir="/tmp") as directory:
        if user:
            shutil.chown(directory, user)

        def run_program(name: str, *arguments: str) -> None:
            command = [program_directory / name, "--pgdata", f"{directory}/data", *arguments]
            subprocess.run(command, user=user, cwd=directory, stdout=subprocess.DEVNULL, check=True)

        run_program("initdb", "--no-sync", "--no-locale", "--encoding=UTF8", "--auth=trust", "--username=tests")
        options = f"-c listen_addresses= -c unix_socket_directories={directory} -c fsync=off -c jit=off"
        run_program("pg_ctl", "start", "--timeout=600", "--log", f"{directory}/log", "--options", options)
        try:
            yield {"ENGINE": "django.db.backends.postgresql", "HOST": directory, "NAME": "postgres", "USER": "tests"}
        finally:
            run_program("pg_ctl", "stop", "--timeout=600", "--mode=immediate")
