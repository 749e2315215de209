import asyncio
from collections.abc import AsyncIterator, Callable, Iterator

from django.contrib import admin
from django.http import HttpRequest, HttpResponse, StreamingHttpResponse
from django.urls import path

from quirelog.django import BaseSessionRouter

from .models import Account, Entry

admin.site.register(Entry, date_hierarchy="posted_at")


class HeaderSessionRouter(BaseSessionRouter):
    def get_session_id(self, request: HttpRequest) -> str | None:
        return request.headers.get("Ledger")


def forward_request(get_response: Callable[[HttpRequest], HttpResponse]) -> Callable[[HttpRequest], HttpResponse]:
    """A middleware that is only synchronous."""
    return lambda request: get_response(request)


def read_name(_: HttpRequest) -> HttpResponse:
    return HttpResponse(Account.objects.get().name)


async def read_name_later(_: HttpRequest) -> HttpResponse:
    await asyncio.sleep(0)
    return HttpResponse((await Account.objects.aget()).name)


def stream_name(_: HttpRequest) -> StreamingHttpResponse:
    def generate_chunks() -> Iterator[str]:
        yield ""
        yield Account.objects.get().name

    return StreamingHttpResponse(generate_chunks())


async def stream_name_later(_: HttpRequest) -> StreamingHttpResponse:
    async def generate_chunks() -> AsyncIterator[str]:
        yield ""
        yield (await Account.objects.aget()).name

    return StreamingHttpResponse(generate_chunks())


urlpatterns = [
    path("admin/", admin.site.urls),
    path("sync", read_name),
    path("async", read_name_later),
    path("sync-stream", stream_name),
    path("async-stream", stream_name_later),
]
