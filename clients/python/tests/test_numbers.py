"""Numbers in a reply are not rounded."""

from decimal import Decimal

from quirelog.messages import Response
from quirelog.values import parse_payload


def test_number_is_a_decimal_only_if_a_float_would_round_it() -> None:
    response = Response(200, {}, b"[123456789012345.678, 1e400, 0.10, 1e-7, 100000000000000000001]")
    actual = parse_payload(response, uses_decimals=False)
    expected = [Decimal("123456789012345.678"), Decimal("1e400"), 0.1, 1e-7, 100000000000000000001]
    assert [(type(value), value) for value in actual] == [(type(value), value) for value in expected]
