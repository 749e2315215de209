import asyncio
import os
from collections.abc import Iterator
from typing import Any

import django
import pytest
from asgiref.sync import sync_to_async
from django.db import connections

from quirelog.django import use_session
from quirelog.django.base import _get_shared_client

os.environ["DJANGO_SETTINGS_MODULE"] = "books"
django.setup()


@pytest.fixture(scope="module")
def django_url(servers: list[dict[str, Any]]) -> Iterator[str]:
    """Points Django at the module's cluster."""
    connections.settings["default"]["OPTIONS"]["urls"] = url = servers[0]["url"]
    yield url
    connections.close_all()
    # The thread that runs async code's queries has a connection to this cluster too.
    asyncio.run(sync_to_async(connections.close_all)())
    # The next module's cluster can get the same port, and a client refuses another cluster.
    _get_shared_client.cache_clear()


@pytest.fixture
def ledger(django_url: str, request: pytest.FixtureRequest) -> Iterator[None]:
    """Selects a new session that has the tables of `books`."""
    from books.models import Account, Entry

    with use_session(request.node.name):
        with connections["default"].schema_editor() as editor:
            editor.create_model(Account)
            editor.create_model(Entry)
        yield
