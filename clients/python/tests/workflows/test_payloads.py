"""Typed values: what comes back exactly, and what is refused."""

import enum
from dataclasses import dataclass, field
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal
from typing import Any, Generic, TypeVar
from uuid import UUID
from zoneinfo import ZoneInfo

import pydantic
import pytest
from fake_core import FakeCore

from quirelog import Context, TerminalError, WorkflowError
from quirelog.payloads import PayloadError, encode_payload, get_codec
from quirelog.workflow.argument_hash import hash_arguments

T = TypeVar("T")
LONG_DECIMAL = Decimal("12345678901234567890.123456789")


class Currency(enum.Enum):
    EUR = "EUR"


@dataclass
class Invoice:
    cents: int
    currency: Currency = Currency.EUR


@dataclass
class CreditNote(Invoice):
    reason: str = ""


@dataclass
class Page(Generic[T]):
    items: list[T]


class Payment(pydantic.BaseModel):
    model_config = pydantic.ConfigDict(strict=True)
    amount: Decimal
    due_date: date = pydantic.Field(alias="dueDate")
    rate: float = 1.0


PAYMENT = Payment(amount=LONG_DECIMAL, dueDate=date(2030, 1, 1))


@pytest.mark.parametrize(
    ("value_type", "value"),
    [
        (Any, {"ids": [2**64 - 1, -(2**63), 10**30], "rate": 0.1, "text": "NaN null"}),
        (Decimal, LONG_DECIMAL),
        (Decimal, Decimal("1.10")),
        (Page[Invoice], Page([Invoice(2**63 - 1)])),
        (Page[Payment | None], Page([PAYMENT, None])),
        (dict[int, set[UUID]], {1: {UUID(int=7)}}),
        (tuple[bytes, timedelta, datetime], (b"\x00\xff", timedelta(days=3), datetime(2030, 1, 1, tzinfo=UTC))),
    ],
)
def test_value_comes_back_exactly(value_type: Any, value: Any) -> None:
    codec = get_codec(value_type)
    assert repr(codec.decode(codec.encode_result(value))) == repr(value)


def test_field_that_took_its_default_is_sent_and_returned() -> None:
    async def forward_page(context: Context, page: Page[Invoice]) -> Page[Invoice]:
        await context.send("bank", "book", page)
        return page

    core = FakeCore(forward_page, '{"items": [{"cents": 100}]}')
    assert core.commands[0]["request"]["message"]["input"] == '{"items":[{"cents":100,"currency":"EUR"}]}'
    core.deliver('"id"')
    assert core.get_output() == {"items": [{"cents": 100, "currency": "EUR"}]}


def test_field_that_the_constructor_does_not_set_is_encoded() -> None:
    @dataclass(frozen=True)
    class Fee:
        currency: str = field(default="NOK", init=False)

    assert encode_payload([Fee()]) == b'[{"currency":"NOK"}]'


def test_time_in_a_repeated_hour_keeps_its_offset() -> None:
    time = datetime(2030, 10, 27, 2, 30, fold=1, tzinfo=ZoneInfo("Europe/Oslo"))
    assert get_codec(datetime).encode_result(time) == b'"2030-10-27T02:30:00+01:00"'


def test_model_reads_every_digit_of_a_number() -> None:
    assert get_codec(Payment).decode(f'{{"amount": {LONG_DECIMAL}, "dueDate": "2030-01-01"}}') == PAYMENT


@pytest.mark.parametrize(
    ("value_type", "value", "expected_text"),
    [
        (Any, {"total": [Decimal("1.5")]}, r"result\['total'\]\[0\] of type Decimal would come back as float"),
        (Any, Invoice(1), "result of type Invoice would come back as dict"),
        (Any, {1: "one"}, "would lose its key 1"),
        (Invoice, CreditNote(1), "CreditNote would come back as Invoice"),
        (int, "5", "not a valid int"),
        (Any, object(), "type object has no JSON form"),
        (Any, "\ud800", "surrogate"),
    ],
)
def test_result_that_would_change_is_refused(value_type: Any, value: Any, expected_text: str) -> None:
    with pytest.raises(PayloadError, match=expected_text):
        get_codec(value_type).encode_result(value)


@pytest.mark.parametrize(
    "value", [float("nan"), Page([{float("inf")}]), Decimal("NaN"), PAYMENT.model_copy(update={"rate": float("inf")})]
)
def test_number_that_is_not_finite_is_refused(value: Any) -> None:
    with pytest.raises(PayloadError, match="not finite|non-finite"):
        encode_payload(value)


def test_argument_hash_is_stable_and_ignores_only_the_order_of_sets() -> None:
    def compute_hash(*arguments: object) -> int:
        """Returns `values`."""
        return hash_arguments(arguments) % (1 << 32)

    assert hash_arguments(("debit", "credit")) == 790_508_661 != compute_hash("credit", "debit")
    stored_hash = 1_488_818_261
    assert compute_hash({"tags": [None, 1.5, "a"], "ids": {0, 8}}) == stored_hash
    # Those integers collide, so a set keeps them in the order of their insertion.
    assert compute_hash({"tags": [None, 1.5, "a"], "ids": set([8, 0])}) == stored_hash  # noqa: C405
    assert compute_hash({"tags": ["a", 1.5, None], "ids": {0, 8}}) != stored_hash


async def sum_page(context: Context, page: "Page[Invoice]") -> int:
    return sum(invoice.cents for invoice in page.items)


def test_input_has_the_annotated_type() -> None:
    assert FakeCore(sum_page, '{"items": [{"cents": 9007199254740993}]}').get_output() == 9007199254740993
    reason = FakeCore(sum_page, '{"items": [{"cents": "5"}]}').get_pause_reason()
    assert reason.startswith("invalid workflow input") and "$.items[0].cents" in reason


def test_recorded_value_of_another_type_pauses() -> None:
    async def fetch_invoice(context: Context) -> None:
        await context.run("fetch", lambda attempt: Invoice(1), result_type=Invoice)

    core = FakeCore(fetch_invoice)
    core.deliver("[]")
    assert core.get_pause_reason().startswith('run "fetch": the recorded value cannot be used')


def test_invalid_signal_is_rejected_and_fails_the_step() -> None:
    async def wait_for_invoice(context: Context) -> None:
        await context.wait_for_signal("invoice", Invoice, timeout=timedelta(days=1))

    commands = FakeCore(wait_for_invoice).deliver("{}")
    assert [command["type"] for command in commands] == ["drop", "reject_signal", "finish"]
    assert "missing required field `cents`" in commands[-1]["outcome"]["Err"]["message"]


def test_oversized_message_is_not_run() -> None:
    async def send_too_much(context: Context) -> None:
        await context.send("bank", "import", "x" * (1 << 20))

    message = 'the input of send "import" has 1048578 bytes, over the limit of 1048576'
    assert FakeCore(send_too_much).commands == [
        {"type": "finish", "outcome": {"Err": {"kind": "not_run", "message": message}}}
    ]


@pytest.mark.parametrize("base", [WorkflowError, TerminalError])
def test_error_class_that_a_replay_could_not_raise_is_refused(base: type) -> None:
    with pytest.raises(TypeError, match="InsufficientFunds cannot derive"):
        type("InsufficientFunds", (base,), {})
