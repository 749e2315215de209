"""The cluster that a client belongs to: the first that a trusted URL names. This module does no I/O.

A URL is trusted if it is given, or was in use before the cluster finished its upgrade and began to name itself.
"""

from dataclasses import replace

from .messages import Request, Response

HEADER = "quirelog-cluster-identity"


class ClusterIdentity:
    def __init__(self) -> None:
        # Empty, or the header with its value. Unlike an assignment, `setdefault` lets only the first thread win.
        self._headers: dict[str, bytes] = {}

    def add_header(self, request: Request) -> Request:
        """A process of another cluster refuses the result."""
        return replace(request, headers=request.headers | self._headers) if self._headers else request

    def adopt_first(self, response: Response) -> bool:
        """Takes the identity in `response` from a trusted URL, unless there is one already. Returns whether there was none."""
        if self._headers or HEADER not in response.headers:
            return False
        self._headers.setdefault(HEADER, response.headers[HEADER].encode())
        return True

    def is_foreign(self, is_given: bool, is_trusted: bool, response: Response) -> bool:
        """A reply without an identity is from a proxy or an older release.

        Only a given URL may succeed with one, unless the whole cluster is of such a release.
        """
        own, other = self._headers.get(HEADER), response.headers.get(HEADER)
        if other is None:
            return own is not None and not is_given and response.is_success
        return not is_trusted if own is None else own != other.encode()
