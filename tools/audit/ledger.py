"""The audited database: its SQL, and a model that predicts its contents without SQL.

Every step increments `head.sequence` and folds its key into `head.digest`, so a reply identifies the whole history
that the server saw. The step then writes or deletes a range of rows that fill about one page each.
"""

import base64
import functools
import hashlib
import sqlite3
import tempfile
import zlib
from collections.abc import Iterable
from contextlib import closing
from typing import IO

from audit.record import Json

MULTIPLIER = 1_000_003
MODULUS = 2**40 - 87
ROW_SIZE_BYTES = 3000
OFFSET_COUNT = 256
SCHEMA = [
    "CREATE TABLE head(sequence INTEGER, digest INTEGER CHECK (digest >= 0))",
    "CREATE TABLE steps(sequence INTEGER PRIMARY KEY, key TEXT)",
    "CREATE TABLE blobs(id INTEGER PRIMARY KEY, sequence INTEGER, content BLOB)",
    "CREATE INDEX blobs_by_sequence ON blobs(sequence)",
    "INSERT INTO head VALUES (0, 0)",
]
# Each must fail its step after the step's writes: by a constraint, by a rollback or by the SQL sandbox.
FAILING_STATEMENTS = [
    "UPDATE head SET digest = -1",
    "UPDATE OR ROLLBACK head SET digest = -1",
    "UPDATE OR FAIL head SET digest = -1",
    "COMMIT",
    "ATTACH ':memory:' AS other",
    "PRAGMA journal_mode = OFF",
    "DROP VIEW _quirelog_version",
    "CREATE TABLE _Quirelog_other(value)",
]
WRITE_ROWS = f"""WITH RECURSIVE ids(id) AS (SELECT ?1 UNION ALL SELECT id + 1 FROM ids WHERE id < ?2)
    REPLACE INTO blobs SELECT id, sequence, substr(?3, 1 + id % {OFFSET_COUNT}, {ROW_SIZE_BYTES}) FROM ids, head"""


@functools.lru_cache(maxsize=50_000)
def derive_bytes(key: str) -> bytes:
    return hashlib.shake_128(key.encode()).digest(ROW_SIZE_BYTES + OFFSET_COUNT)


def derive_content(key: str, row_id: int) -> bytes:
    return derive_bytes(key)[row_id % OFFSET_COUNT :][:ROW_SIZE_BYTES]


def build_step(step: dict[str, Json]) -> Json:
    key, row_range = step["key"], [step["first_id"], step["last_id"]]
    advance_head = f"UPDATE head SET sequence = sequence + 1, digest = (digest * {MULTIPLIER} + ?) % {MODULUS}"
    statements = [
        {"sql": f"{advance_head} RETURNING sequence, digest", "params": [zlib.crc32(key.encode())]},
        {"sql": "INSERT INTO steps SELECT sequence, ? FROM head", "params": [key]},
        {"sql": "DELETE FROM blobs WHERE id BETWEEN ? AND ?", "params": row_range}
        if step["kind"] == "delete"
        else {"sql": WRITE_ROWS, "params": [*row_range, {"$base64": base64.b64encode(derive_bytes(key)).decode()}]},
    ]
    if step["kind"] == "fail":
        statements.append({"sql": FAILING_STATEMENTS[zlib.crc32(key.encode()) % len(FAILING_STATEMENTS)]})
    return {"statements": statements}


def build_query(first_id: int, last_id: int) -> Json:
    summarize_rows = f"""SELECT count(*), coalesce(sum(id * sequence), 0), hex(max(substr(content, -8)))
        FROM blobs WHERE id BETWEEN {first_id} AND {last_id}"""
    read_head = "SELECT sequence, digest, (SELECT coalesce(max(sequence), 0) FROM steps) FROM head"
    return {"statements": [{"sql": read_head}, {"sql": summarize_rows}]}


def build_file(key: str, row_count: int) -> bytes:
    with closing(sqlite3.connect(":memory:")) as database:
        database.executescript(";".join(SCHEMA))
        rows = ((row_id, derive_content(key, row_id)) for row_id in range(row_count))
        database.executemany("INSERT INTO blobs VALUES (?, 0, ?)", rows)
        database.commit()
        return database.serialize()


def hash_rows(rows: Iterable[tuple[int, int, bytes]]) -> int:
    checksum = 0
    for row_id, sequence, content in rows:
        checksum = zlib.crc32(content, zlib.crc32(f"{row_id},{sequence}".encode(), checksum))
    return checksum


def summarize_export(response: IO[bytes], include_keys: bool = False) -> dict[str, Json]:
    """Reduces an exported file to what the checks need, because a run exports many GiB."""
    with tempfile.NamedTemporaryFile() as file:
        file.write(response.read())
        file.flush()
        try:
            with closing(sqlite3.connect(file.name)) as database:
                keys = [key for (key,) in database.execute("SELECT key FROM steps ORDER BY sequence")]
                return {
                    "integrity": database.execute("PRAGMA integrity_check").fetchone()[0],
                    "head": database.execute("SELECT sequence, digest FROM head").fetchone(),
                    "rows_hash": hash_rows(database.execute("SELECT id, sequence, content FROM blobs ORDER BY id")),
                    "keys_hash": zlib.crc32("".join(keys).encode()),
                    "keys": keys if include_keys else None,
                }
        except sqlite3.Error as error:
            return {"integrity": str(error)}


class LedgerModel:
    def __init__(self, initial_key: str, row_count: int) -> None:
        self.sequence = self.digest = self.keys_hash = 0
        self.rows = dict.fromkeys(range(row_count), (0, initial_key))

    def apply_step(self, step: dict[str, Json]) -> None:
        key = step["key"]
        self.sequence += 1
        self.digest = (self.digest * MULTIPLIER + zlib.crc32(key.encode())) % MODULUS
        self.keys_hash = zlib.crc32(key.encode(), self.keys_hash)
        for row_id in range(step["first_id"], step["last_id"] + 1):
            if step["kind"] == "delete":
                self.rows.pop(row_id, None)
            else:
                self.rows[row_id] = (self.sequence, key)

    def predict_query(self, first_id: int, last_id: int) -> list[Json]:
        rows = [(row_id, *self.rows[row_id]) for row_id in range(first_id, last_id + 1) if row_id in self.rows]
        suffix = max((derive_content(key, row_id)[-8:] for row_id, _, key in rows), default=b"")
        weighted_sum = sum(row_id * sequence for row_id, sequence, _ in rows)
        return [[[self.sequence, self.digest, self.sequence]], [[len(rows), weighted_sum, suffix.hex().upper()]]]

    def predict_export(self) -> dict[str, Json]:
        rows = ((row_id, row[0], derive_content(row[1], row_id)) for row_id, row in sorted(self.rows.items()))
        head = [self.sequence, self.digest]
        return {"integrity": "ok", "head": head, "rows_hash": hash_rows(rows), "keys_hash": self.keys_hash}
