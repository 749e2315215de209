"""A mock bank for the external calls of `make_payments`. It records every call, and fails some after recording them."""

import json
import random
import socketserver
import time
import uuid

from audit.record import NO_REPLY, Attempt, RecordWriter

FAILURE_RATE = 0.15
MAX_DELAY_S = 0.05


class BankServer(socketserver.ThreadingTCPServer):
    allow_reuse_address = daemon_threads = True
    request_queue_size = 1024

    def __init__(self, address: str, writer: RecordWriter) -> None:
        host, port = address.rsplit(":", 1)
        super().__init__((host, int(port)), CallHandler)
        self.address = f"{host}:{self.server_address[1]}"
        self.writer = writer


class CallHandler(socketserver.StreamRequestHandler):
    server: BankServer

    def handle(self) -> None:
        line, call_time = self.rfile.readline(), time.monotonic()
        # A caller that was killed or timed out leaves an incomplete line.
        if not line.endswith(b"\n"):
            return
        status, reply = (NO_REPLY, {}) if random.random() < FAILURE_RATE else (200, {"receipt": uuid.uuid4().hex[:16]})
        call = Attempt("bank_call", "", json.loads(line), call_time, call_time, status, reply)
        self.server.writer.append_attempt(call)
        time.sleep(random.uniform(0, MAX_DELAY_S))
        if call.is_success:
            self.wfile.write(json.dumps(reply["receipt"]).encode())
