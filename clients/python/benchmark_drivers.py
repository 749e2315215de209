"""Times DB-API, SQLAlchemy and Django on a local cluster, alternately with the same layer on PostgreSQL.

Usage: python benchmark_drivers.py QUIRELOG_URL POSTGRES_PORT

It needs `psycopg`, and a server on 127.0.0.1 that trusts the user `postgres`. It replaces the table `benchmark_line`.
"""

import statistics
import sys
import time
from collections.abc import Callable
from contextlib import closing
from functools import partial
from typing import Any

import django
import psycopg
import sqlalchemy as sa
from django.conf import settings
from django.db import models
from sqlalchemy.orm import DeclarativeBase, Mapped, Session, mapped_column

from quirelog import dbapi

RUN_COUNT = 3
SINGLE_ROW_COUNT = 300
ROWS = [(index, index * 7, f"line {index}") for index in range(100_000)]
# With JSON's punctuation, just under the limit of 32 MiB.
WIDE_ROWS = [(index, index * 7, f"{index}".ljust(310, "x")) for index in range(100_000)]
FIELD_NAMES = ("id", "cents", "memo")

Rows = list[tuple[int, int, str]]


class DbapiDriver:
    def __init__(self, connection: Any, placeholder: str) -> None:
        self.connection, self.placeholder = connection, placeholder

    def execute_script(self, *statements: str) -> None:
        for sql in statements:
            self.connection.execute(sql)
        self.connection.commit()

    def insert_rows(self, rows: Rows) -> None:
        sql = f"INSERT INTO benchmark_line VALUES ({', '.join([self.placeholder] * 3)})"
        self.connection.cursor().executemany(sql, rows)
        self.connection.commit()

    def read_rows(self, limit: int) -> Rows:
        rows = self.connection.execute(f"SELECT * FROM benchmark_line ORDER BY id LIMIT {limit}").fetchall()
        self.connection.commit()
        return rows


class Model(DeclarativeBase):
    pass


class MappedLine(Model):
    __tablename__ = "benchmark_line"
    id: Mapped[int] = mapped_column(primary_key=True)
    cents: Mapped[int]
    memo: Mapped[str]


class SqlalchemyDriver:
    def __init__(self, url: str) -> None:
        self.engine = sa.create_engine(url)

    def insert_rows(self, rows: Rows) -> None:
        with Session(self.engine) as session, session.begin():
            session.execute(sa.insert(MappedLine), [dict(zip(FIELD_NAMES, row)) for row in rows])

    def read_rows(self, limit: int) -> Rows:
        with Session(self.engine) as session:
            lines = session.scalars(sa.select(MappedLine).order_by(MappedLine.id).limit(limit))
            return [(line.id, line.cents, line.memo) for line in lines]


class DjangoDriver:
    def __init__(self, model: Any, alias: str) -> None:
        self.model, self.lines = model, model.objects.using(alias)

    def insert_rows(self, rows: Rows) -> None:
        self.lines.bulk_create([self.model(*row) for row in rows])

    def read_rows(self, limit: int) -> Rows:
        return [(line.id, line.cents, line.memo) for line in self.lines.order_by("id")[:limit]]


def create_django_model(url: str, port: str) -> Any:
    postgres = {"NAME": "postgres", "USER": "postgres", "HOST": "127.0.0.1", "PORT": port}
    settings.configure(
        DATABASES={
            "default": {"ENGINE": "quirelog.django", "NAME": "benchmark", "OPTIONS": {"urls": url}},
            "postgres": {"ENGINE": "django.db.backends.postgresql", **postgres},
        }
    )
    django.setup()

    class Line(models.Model):
        id = models.IntegerField(primary_key=True)
        cents = models.IntegerField()
        memo = models.TextField()

        class Meta:
            app_label = "benchmark"

    return Line


def time_call(function: Callable[[], Any]) -> tuple[float, Any]:
    """Returns the milliseconds and the result."""
    start_time = time.perf_counter()
    result = function()
    return 1000 * (time.perf_counter() - start_time), result


def time_cases(driver: Any, setup: DbapiDriver) -> dict[str, float]:
    create_table = "CREATE TABLE benchmark_line (id INTEGER PRIMARY KEY, cents INTEGER, memo TEXT)"
    reset_table = partial(setup.execute_script, "DROP TABLE IF EXISTS benchmark_line", create_table)
    times_ms = {}
    reset_table()
    rows = ROWS[:SINGLE_ROW_COUNT]
    times_ms["one row in"] = statistics.median(time_call(partial(driver.insert_rows, [row]))[0] for row in rows)
    times_ms["one row out"] = statistics.median(time_call(partial(driver.read_rows, 1))[0] for _ in rows)
    reset_table()
    times_ms["100,000 rows in"], _ = time_call(partial(driver.insert_rows, ROWS))
    assert driver.read_rows(len(ROWS) + 1) == ROWS
    reset_table()
    setup.insert_rows(WIDE_ROWS)
    times_ms["32 MiB out"], rows = time_call(partial(driver.read_rows, len(WIDE_ROWS)))
    assert rows == WIDE_ROWS
    return times_ms


def main(url: str, port: str) -> None:
    model, postgres_address = create_django_model(url, port), f"postgres@127.0.0.1:{port}/postgres"
    with (
        closing(dbapi.connect(url, session="benchmark")) as connection,
        psycopg.connect(f"postgresql://{postgres_address}") as postgres_connection,
    ):
        setups = DbapiDriver(connection, "?"), DbapiDriver(postgres_connection, "%s")
        sqlalchemy_urls = f"{url.replace('http', 'quirelog')}/benchmark", f"postgresql+psycopg://{postgres_address}"
        for name, drivers in {
            "DB-API": setups,
            "SQLAlchemy": list(map(SqlalchemyDriver, sqlalchemy_urls)),
            "Django": [DjangoDriver(model, alias) for alias in settings.DATABASES],
        }.items():
            runs = [list(map(time_cases, drivers, setups)) for _ in range(RUN_COUNT)]
            for case in runs[0][0]:
                ours, theirs = (" ".join(f"{run[index][case]:8.2f}" for run in runs) for index in (0, 1))
                print(f"{name:10} {case:16} Quirelog {ours} ms    PostgreSQL {theirs} ms", flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
