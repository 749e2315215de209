"""The messages that a worker receives."""

from typing import Any

import msgspec


class RunInput(msgspec.Struct, gc=False):
    session_id: str
    workflow_id: str
    workflow_name: str
    input: str


class ServerMessage(msgspec.Struct, gc=False):
    """It has the fields of every `type`."""

    type: str
    run_id: int | None = None
    run: RunInput | None = None
    is_short: bool = False
    activations: list[dict[str, Any]] = []
    is_live: bool = False
    step: Any = None
    results: msgspec.Raw = msgspec.Raw()
    error: Any = None
    is_open: bool = False
    number: int = 0
    idempotency_key: str = ""
    restore_id: str = ""
    keeps_attempts: bool = False
    lock_id: int = 0


decode_message = msgspec.json.Decoder(ServerMessage).decode
encode_message = msgspec.json.Encoder().encode
