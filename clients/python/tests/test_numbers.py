"""Numbers in a reply are not rounded."""

from decimal import Decimal

import httpx

from quirelog.transport import Transport


def test_number_is_a_decimal_only_if_a_float_would_round_it() -> None:
    response = httpx.Response(200, text="[123456789012345.678, 1e400, 0.10, 1e-7, 100000000000000000001]")
    with httpx.Client(transport=httpx.MockTransport(lambda _: response)) as http:
        actual = Transport(http, ["http://127.0.0.1"], 1, 0).send_request("GET", "acme", "/")
    expected = [Decimal("123456789012345.678"), Decimal("1e400"), 0.1, 1e-7, 100000000000000000001]
    assert [(type(value), value) for value in actual] == [(type(value), value) for value in expected]
