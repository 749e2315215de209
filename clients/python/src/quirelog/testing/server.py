"""The `quirelog test-server` process, and its control requests."""

import json
import os
import shutil
import subprocess
from contextlib import closing
from http.client import HTTPConnection
from typing import Any
from urllib.parse import urlsplit


class ServerProcess:
    """It ends when its standard input is closed, so also when the test's process is killed."""

    def __init__(self, binary: str | os.PathLike[str] | None) -> None:
        binary = binary or os.environ.get("QUIRELOG_BINARY") or shutil.which("quirelog")
        if binary is None:
            raise FileNotFoundError("TestEngine needs the `quirelog` binary on PATH, or its path in QUIRELOG_BINARY")
        environment = {"QUIRELOG_LOG": "error", **os.environ}
        command = [binary, "test-server"]
        self._process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, env=environment)
        assert self._process.stdout is not None
        if not (line := self._process.stdout.readline()):
            self.close()
            raise RuntimeError(f"`{binary} test-server` exited with status {self._process.returncode}")
        urls = json.loads(line)
        self.url: str = urls["url"]
        self._control_address: str = urlsplit(urls["control_url"]).netloc

    def send_request(self, request_type: str, **fields: object) -> dict[str, Any]:
        """Returns the engine's state after the request."""
        with closing(HTTPConnection(self._control_address)) as connection:
            body = json.dumps({"type": request_type, **fields})
            connection.request("POST", "/", body, {"content-type": "application/json"})
            response = connection.getresponse()
            text = response.read().decode()
        if response.status != 200:
            raise RuntimeError(f"{request_type} failed: {text}")
        state: dict[str, Any] = json.loads(text)
        return state

    def close(self) -> None:
        self._process.kill()
        self._process.communicate()
