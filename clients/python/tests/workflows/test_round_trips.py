"""Every value that a workflow stores or sends comes back equal, or the workflow pauses before it."""

import dataclasses
import enum
import json
import random
from collections.abc import Set as AbstractSet
from dataclasses import dataclass, field
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal
from typing import Annotated, Any, Generic, Literal, NamedTuple, Optional, TypedDict, TypeVar
from uuid import UUID

import attrs
import msgspec
import pydantic
import pytest
from fake_core import FakeCore

from quirelog import App, Context, pydantic_json
from quirelog.payloads import PayloadError, encode_payload, get_codec
from quirelog.testing import TestEngine
from quirelog.workflow.definition import WorkflowDefinition
from quirelog.workflow.members import OuterValues

T = TypeVar("T")


class Status(enum.StrEnum):
    OPEN = "open"
    PAID = "paid"


class Side(enum.Enum):
    DEBIT = 1


@dataclass
class Document:
    cents: int


@dataclass
class CreditNote(Document):
    pass


@dataclass
class Posting:
    document: Document


@dataclass
class Lines:
    amounts: list[int]

    def __post_init__(self) -> None:
        self.amounts.append(0)


class Discount(pydantic.BaseModel):
    amount: Decimal = pydantic.Field(default=Decimal(0), serialization_alias="discountAmount")


class Cost(pydantic.BaseModel):
    amount: Decimal | int = pydantic.Field(default=0, exclude=True)


class Mandate(pydantic.BaseModel):
    iban: pydantic.SecretStr


class Payment(pydantic.BaseModel):
    cents: int = 1
    _fee_cents: int = 0
    _created_at: datetime = pydantic.PrivateAttr(default_factory=datetime.now)
    _token: object

    def model_post_init(self, context: Any) -> None:
        self._token = random.random()

    def add_fee(self) -> "Payment":
        self._fee_cents = 7
        return self


LOSSY_VALUES = [
    Discount(amount=Decimal(5)),
    Cost(amount=Decimal(5)),
    Mandate(iban="NO93"),
    Posting(CreditNote(1)),
    Lines([1]),
    Payment().add_fee(),
]
PATHS = ["result", "typed message", "message", "signal", "continue_as_new", "typed output", "output"]


@pytest.fixture(autouse=True)
def skip_search_for_services(monkeypatch: pytest.MonkeyPatch) -> None:
    """It would take 0.1 s for each of these many definitions, none of which has a service."""
    monkeypatch.setattr(WorkflowDefinition, "outer_values", OuterValues([]))


def store_value(path: str, value_type: Any, value: Any) -> str | None:
    """Returns the JSON that leaves the workflow on `path`, or None if the workflow pauses."""

    async def receive(context: Context, received: value_type) -> value_type:
        return value

    async def main(context: Context, received: Optional[value_type]) -> Any:  # noqa: UP045 - it can be a string
        match path:
            case "result":
                await context.run("read", lambda attempt: None, result_type=value_type)
            case "typed message":
                await context.send("bank", WorkflowDefinition("receive", receive), value)
            case "message":
                await context.send("bank", "receive", value)
            case "signal":
                await context.send_signal("bank", "id", "name", value)
            case "continue_as_new":
                await context.continue_as_new(value)
        return value

    async def return_value(context: Context) -> value_type:
        return value

    core = FakeCore(return_value if path == "typed output" else main)
    command = core.commands[-1]
    if command["type"] == "pause":
        assert "cannot be stored" in command["reason"]
        return None
    if path == "result":
        try:
            return core.instance.get_step(command["step"]).encode_result(value)
        except BaseException as error:  # noqa: BLE001 - a defect is no `Exception`
            assert "cannot be stored" in str(error)
            return None
    return command.get("input") or command.get("outcome", {}).get("Ok") or command["request"]["message"]["input"]


@pytest.mark.parametrize("path", PATHS)
@pytest.mark.parametrize("value", LOSSY_VALUES, ids=lambda value: type(value).__name__)
def test_value_that_would_change_pauses(path: str, value: Any) -> None:
    assert store_value(path, dict[str, list[type(value)]], {"items": [value]}) is None


@pytest.mark.parametrize("path", ["result", "typed message", "continue_as_new", "typed output"])
def test_subclass_of_the_declared_type_pauses(path: str) -> None:
    assert store_value(path, Document, CreditNote(1)) is None


@pytest.mark.parametrize("path", ["result", "typed message", "continue_as_new"])
def test_decimal_that_a_declared_type_reads_as_a_float_pauses(path: str) -> None:
    assert store_value(path, dict[str, Any], {"total": Decimal("1.10")}) is None


@pytest.mark.parametrize("path", ["message", "signal", "typed output", "output"])
def test_reader_of_plain_json_gets_the_json_form(path: str) -> None:
    value = {"total": Decimal("1.10"), "documents": {7: Document(1)}, "day": date(2030, 1, 1), "side": Side.DEBIT}
    expected_text = '{"total":1.10,"documents":{"7":{"cents":1}},"day":"2030-01-01","side":1}'
    assert store_value(path, dict[str, Any], value) == expected_text


@pytest.mark.parametrize("path", ["typed message", "continue_as_new", "typed output"])
def test_plain_json_may_stand_for_the_declared_type(path: str) -> None:
    assert store_value(path, dict[int, Document], {"7": {"cents": 1}}) == '{"7":{"cents":1}}'


class AliasedPosting(pydantic.BaseModel):
    document: Document = pydantic.Field(alias="source")


@pytest.mark.parametrize("path", ["typed message", "continue_as_new", "typed output"])
@pytest.mark.parametrize(("value_type", "key"), [(Posting, "document"), (AliasedPosting, "source")])
def test_subclass_inside_plain_json_pauses(path: str, value_type: Any, key: str) -> None:
    assert store_value(path, dict[int, list[value_type]], {"7": [{key: Document(1)}]}) is not None
    assert store_value(path, dict[int, list[value_type]], {"7": [{key: CreditNote(1)}]}) is None


@pytest.mark.parametrize(
    ("value_type", "value", "expected_text"),
    [
        (int, True, "true"),
        (date, datetime(2030, 1, 1, tzinfo=UTC), '"2030-01-01T00:00:00Z"'),
        (Document, Document(None), '{"cents":null}'),
        (int, Mandate(iban="NO93"), None),
    ],
)
def test_output_that_its_annotation_cannot_read_needs_only_a_full_json_form(
    value_type: Any, value: Any, expected_text: str | None
) -> None:
    assert store_value("typed output", value_type, value) == expected_text


@pytest.mark.parametrize("value_type", [Document | Posting, object, "UndefinedName"])
def test_output_may_have_an_annotation_without_a_json_form(value_type: Any) -> None:
    assert store_value("typed output", value_type, Document(1)) == '{"cents":1}'


def test_lossy_value_is_refused_by_the_client_and_again_after_a_resume() -> None:
    app = App(build_id="1")

    @app.workflow
    async def main(context: Context) -> None:
        await context.sleep("delay", timedelta(seconds=1))
        await context.send("acme", "main", LOSSY_VALUES[0])

    with TestEngine(app, allows_pauses=True) as engine:
        with pytest.raises(PayloadError, match=r"value\['amount'\] would come back as Decimal\('0'\)"):
            engine.start_workflow("acme", "other", "main", LOSSY_VALUES[0])
        engine.start_workflow("acme", "main", "main")
        with pytest.raises(PayloadError, match="would come back"):
            engine.send_signal("acme", "main", "name", LOSSY_VALUES[0])
        engine.advance_clock(timedelta(seconds=1))
        engine.resume_workflow("acme", "main")
        assert [workflow.status for workflow in engine.list_workflows("acme")] == ["paused"]


def test_message_that_was_sent_already_is_replayed_without_a_check() -> None:
    async def main(context: Context) -> None:
        await context.send("bank", "book", LOSSY_VALUES[0])

    assert FakeCore(main, is_replay=True).commands[-1]["type"] == "start"


class Range(NamedTuple):
    label: str
    limit: Decimal


class Page(pydantic.BaseModel, Generic[T]):
    items: list[T]


class Invoice(pydantic.BaseModel, use_enum_values=True):
    status: Status = Status.OPEN
    side: Side = Side.DEBIT


@pytest.mark.parametrize("path", PATHS)
@pytest.mark.parametrize(
    ("value_type", "value"),
    [
        (Page[Decimal], Page(items=[Decimal("1.10")])),
        (str, Status.OPEN),
        (Payment, Payment()),
        (bytes, bytearray(b"a")),
        (Invoice, Invoice()),
        (tuple[str, Decimal], Range("a", Decimal(1))),
        (Range, ("a", Decimal(1))),
        (AbstractSet[int], frozenset([1])),
    ],
)
def test_value_that_matches_its_annotation_is_stored(path: str, value_type: Any, value: Any) -> None:
    assert store_value(path, value_type, value) is not None


def test_only_a_result_without_a_type_gets_the_advice_to_declare_one() -> None:
    for value_type, has_advice in [(Any, True), (Document, False)]:
        with pytest.raises(PayloadError) as error:
            get_codec(value_type).encode_result(CreditNote(1))
        assert ("declare its type" in str(error.value)) == has_advice


@pydantic.dataclasses.dataclass
class Transfer:
    amount: Annotated[Decimal, pydantic.Field(gt=0)]
    tags: list[str] = pydantic.Field(default_factory=list, alias="labels")


@dataclass
class Batch:
    transfers: list[Transfer]


def test_pydantic_dataclass_is_validated_wherever_it_is() -> None:
    batch = get_codec(Batch).decode('{"transfers": [{"amount": 1.10}, {"amount": "2", "labels": ["a"]}]}')
    assert encode_payload(batch) == b'{"transfers":[{"amount":1.10,"tags":[]},{"amount":2,"tags":["a"]}]}'
    with pytest.raises(PayloadError, match="greater than 0"):
        get_codec(Batch).decode('{"transfers": [{"amount": -5}]}')


@pydantic.dataclasses.dataclass(config=pydantic.ConfigDict(extra="forbid"))
class Attachment:
    content: bytes
    page_count: Annotated[int, msgspec.Meta(gt=0)]
    price: Decimal
    size_bytes: int = field(init=False, default=0)

    def __post_init__(self) -> None:
        self.size_bytes = len(self.content)


@pydantic.dataclasses.dataclass
class Order:
    status: str = field(init=False, default="new")
    paid_amount: Decimal = field(init=False, default=Decimal(0))


@pydantic.dataclasses.dataclass
class OrderBatch:
    orders: dict[str, list[Order]]


@pytest.mark.parametrize("path", PATHS)
def test_pydantic_dataclass_keeps_a_field_that_its_constructor_does_not_take(path: str) -> None:
    order = Order()
    order.status, order.paid_amount = "paid", Decimal("1.50")
    for value in (order, OrderBatch({"open": [Order(), order]})):
        assert repr(get_codec(type(value)).decode(store_value(path, type(value), value))) == repr(value)


def test_post_init_of_a_pydantic_dataclass_sees_the_fields_that_its_constructor_does_not_take() -> None:
    @pydantic.dataclasses.dataclass
    class SortedBatch:
        orders: list[Order]
        limit_cents: int = pydantic.Field(gt=0)
        is_approved: bool = field(init=False, default=False)

        def __post_init__(self) -> None:
            self.orders.sort(key=lambda order: order.paid_amount)
            self.is_approved = self.limit_cents > 5

    orders = '[{"status": "paid", "paid_amount": 1.50}, {"status": "open", "paid_amount": 1}]'
    batch = get_codec(SortedBatch).decode(f'{{"orders": {orders}, "limit_cents": 1, "is_approved": true}}')
    assert [(order.status, str(order.paid_amount)) for order in batch.orders] == [("open", "1"), ("paid", "1.50")]
    assert not batch.is_approved
    with pytest.raises(PayloadError, match="limit_cents"):
        get_codec(SortedBatch).decode('{"orders": [], "limit_cents": 0}')


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="journal/bug-round-trip-check-misses-values.md")
def test_known_issue_lost_contents_of_a_private_list_are_refused() -> None:
    class Cart(pydantic.BaseModel):
        _fees: list[int] = pydantic.PrivateAttr(default_factory=list)

    cart = Cart()
    cart._fees.append(7)
    with pytest.raises(PayloadError):
        get_codec(Cart).encode_result(cart)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/python-round-trips.md")
def test_known_issue_unset_field_of_a_model_stays_unset() -> None:
    class Patch(pydantic.BaseModel):
        note: str | None = None

    assert not get_codec(Patch).decode(get_codec(Patch).encode_input(Patch())).model_fields_set


@pytest.mark.parametrize("path", PATHS)
def test_pydantic_dataclass_may_have_bytes_and_derived_fields(path: str) -> None:
    attachment = Attachment(b"\xff\x00", 1, Decimal("1.50"))
    assert repr(get_codec(Attachment).decode(store_value(path, Attachment, attachment))) == repr(attachment)


def test_constraint_of_msgspec_holds_beside_and_inside_a_pydantic_dataclass() -> None:
    codec = get_codec(tuple[Annotated[int, msgspec.Meta(gt=0)], Attachment])
    template = '[%d, {"content": "", "page_count": %d, "price": 1}]'
    assert codec.decode(template % (1, 1)) == (1, Attachment(b"", 1, Decimal(1)))
    for numbers in [(-500, 1), (1, -500)]:
        with pytest.raises(PayloadError, match="Expected `int` >= 1"):
            codec.decode(template % numbers)


def test_raw_json_may_be_beside_a_pydantic_dataclass() -> None:
    assert bytes(get_codec(tuple[Transfer, msgspec.Raw]).decode('[{"amount": 1}, [2.5]]')[1]) == b"[2.5]"


def test_generic_pydantic_dataclass_is_validated_in_a_tagged_struct() -> None:
    @pydantic.dataclasses.dataclass
    class Box(Generic[T]):
        item: T
        count: int = pydantic.Field(default=1, gt=0)

    first_type = msgspec.defstruct("First", [("box", int)], tag=True, array_like=True)
    second_type = msgspec.defstruct("Second", [("box", Box[Decimal] | None)], tag=True, array_like=True)
    codec = get_codec(first_type | second_type)
    assert str(codec.decode('["Second", {"item": 1.50}]').box.item) == "1.50"
    with pytest.raises(PayloadError, match="greater than 0"):
        codec.decode('["Second", {"item": 1, "count": 0}]')


@pytest.mark.parametrize("seed", range(60))
def test_code_that_gets_the_input_of_a_model_gets_a_number_for_a_number(seed: int) -> None:
    generator, inputs = random.Random(seed), []

    def record_input(value: Any) -> Any:
        inputs.append(json.dumps(value))
        return value

    class Initialized(pydantic.BaseModel):
        def __init__(self, **fields: Any) -> None:
            super().__init__(**record_input(fields))

    value_type, text, observed_depth = Decimal, "100.50", generator.randrange(3)
    for depth in range(3):
        if depth == observed_depth:
            kind = generator.choice(["before", "wrap", "discriminator", "__init__"])
            if kind == "__init__":
                value_type = pydantic.create_model("Record", __base__=Initialized, value=value_type)
                text = f'{{"value": {text}}}'
            elif kind == "discriminator":
                choices = Annotated[value_type, pydantic.Tag("a")] | Annotated[date, pydantic.Tag("b")]
                value_type = Annotated[choices, pydantic.Discriminator(lambda value: record_input(value) and "a")]
            elif kind == "wrap":
                value_type = Annotated[
                    value_type, pydantic.WrapValidator(lambda value, handler: handler(record_input(value)))
                ]
            else:
                value_type = Annotated[value_type, pydantic.BeforeValidator(record_input)]
        if generator.random() < 0.5:
            value_type, text = list[value_type], f"[{text}]"
        else:
            value_type, text = pydantic.create_model("Record", value=value_type), f'{{"value": {text}}}'
    model_type = pydantic.create_model("Root", value=value_type, total=Decimal)
    assert str(get_codec(model_type).decode(f'{{"value": {text}, "total": 1.50}}').total) == "1.50"
    assert inputs and all("100.5" in text and '"100.5' not in text for text in inputs)


def test_schema_of_a_model_is_searched_once_for_all_rows(monkeypatch: pytest.MonkeyPatch) -> None:
    searched_schemas, list_fields = [], pydantic_json._list_fields
    monkeypatch.setattr(
        pydantic_json, "_list_fields", lambda schema: searched_schemas.append(schema) or list_fields(schema)
    )
    codec = get_codec(list[pydantic.create_model("Row", amount=Decimal, rates=dict[str, Decimal])])
    rows = codec.decode("[" + ",".join(f'{{"amount": 1.0, "rates": {{"{index}": 2.0}}}}' for index in range(100)) + "]")
    assert str(rows[99].rates["99"]) == "2.0" and 0 < len(searched_schemas) < 20


class Fee(pydantic.BaseModel):
    kind: Literal["fee"]
    value: Decimal


class Rate(pydantic.BaseModel, strict=True):
    kind: Literal["rate"]
    value: float


class Statement(pydantic.BaseModel):
    total: Decimal = pydantic.Field(alias="grandTotal")
    tax: Decimal | None = pydantic.Field(validation_alias=pydantic.AliasPath("taxes", 0, "amount"))
    charges: list[Annotated[Fee | Rate, pydantic.Field(discriminator="kind")]]
    balances: dict[str, tuple[float, Decimal]]
    range: Range
    note: Any
    previous: "Statement | None" = None


def test_model_keeps_the_scale_of_its_decimals_and_gets_no_string_elsewhere() -> None:
    fields = """"grandTotal": 100.50, "taxes": [{"amount": 2.00}], "balances": {"a": [1.50, 1.50]}, "note": [1.50],
        "charges": [{"kind": "fee", "value": 0.10}, {"kind": "rate", "value": 0.10}], "range": ["a", 9.90]"""
    (outer,) = get_codec(list[Statement]).decode(f'[{{{fields}, "previous": {{{fields}}}}}]')
    for statement in (outer, outer.previous):
        values = [statement.total, statement.tax, *(charge.value for charge in statement.charges)]
        values += [*statement.balances["a"], statement.range.limit, *statement.note]
        assert " ".join(map(str, values)) == "100.50 2.00 0.10 0.1 1.5 1.50 9.90 1.5"
        assert type(statement.note[0]) is float


async def format_fee(context: Context, fee: Fee) -> str:
    return str(fee.value)


async def format_transfer(context: Context, transfer: Transfer) -> str:
    return str(transfer.amount)


@pytest.mark.parametrize(
    ("function", "input_json", "released_output"),
    [(format_fee, '{"kind": "fee", "value": 100.50}', "100.5"), (format_transfer, '{"amount": -5}', "-5")],
)
def test_replay_of_release_0_4_0_decodes_the_values_that_it_had(
    function: Any, input_json: str, released_output: str
) -> None:
    assert FakeCore(function, input_json, is_replay=True).get_output() == released_output


@pytest.mark.parametrize("second_type", [Fee, dataclasses.make_dataclass("Fee", [("value", Decimal)])])
def test_replay_keeps_the_scale_also_after_the_model_has_been_replaced(second_type: Any) -> None:
    def create_app(build_id: str, fee_type: Any) -> App:
        app = App(build_id=build_id)

        @app.workflow
        async def main(context: Context, fee: fee_type) -> str:
            await context.wait_for_signal("paid")
            return str(fee.value)

        return app

    with TestEngine(create_app("1", Fee)) as engine:
        engine.start_workflow("acme", "main", "main", {"kind": "fee", "value": Decimal("100.50")})
        engine.run_until_idle()
        engine.deploy(create_app("2", second_type))
        engine.send_signal("acme", "main", "paid")
        assert engine.get_output("acme", "main") == "100.50"


@dataclass
class Sample:
    """A random type with one of its values, and JSON for it in which some fields are left to their defaults."""

    value_type: Any
    value: Any
    json_value: Any
    is_lossy: bool = False
    is_hashable: bool = field(default=False, kw_only=True)


def generate_scalar(generator: random.Random) -> Sample:
    number = generator.randrange(1, 10 ** generator.choice([2, 6, 25]))
    value = generator.choice(
        [
            number,
            number % 1000 / 8,
            f"null [{number}",
            number % 2 == 0,
            Decimal(f"{number}.{generator.choice(['00', '50', '125'])}"),
            Decimal(f"{number}.10"),
            UUID(int=number),
            date(2030, 1, 1 + number % 28),
            datetime(2030, 1, 1, number % 24, tzinfo=UTC),
            generator.choice(list(Status)),
        ]
    )
    return Sample(type(value), value, value, is_hashable=True)


def generate_record(generator: random.Random, depth: int) -> Sample:
    kind = generator.choice(["dataclass", "model", "pydantic dataclass"])
    samples = {f"field_{index}": generate_sample(generator, depth - 1) for index in range(generator.randint(1, 4))}
    defaults = {
        name: sample.value for name, sample in samples.items() if sample.is_hashable and generator.random() < 0.5
    }
    is_lossy = any(sample.is_lossy for sample in samples.values())
    values = {name: sample.value for name, sample in samples.items()}
    if kind == "model":
        fields = {name: (sample.value_type, defaults.get(name, ...)) for name, sample in samples.items()}
        if generator.random() < 0.1:
            options = generator.choice([{"exclude": True}, {"serialization_alias": "feeCents"}])
            fields["fee_cents"], values["fee_cents"], is_lossy = (int, pydantic.Field(0, **options)), 5, True
        record_type = pydantic.create_model("Record", **fields)
    else:
        options = {"frozen": generator.random() < 0.3, "kw_only": True}
        namespace = {"__annotations__": {name: sample.value_type for name, sample in samples.items()}, **defaults}
        if kind == "dataclass":
            record_type = dataclass(type("Record", (), namespace), slots=generator.random() < 0.3, **options)
        else:
            record_type = pydantic.dataclasses.dataclass(type("Record", (), namespace), **options)
    json_value = {name: sample.json_value for name, sample in samples.items() if name not in defaults}
    return Sample(record_type, record_type(**values), json_value, is_lossy)


def generate_sample(generator: random.Random, depth: int) -> Sample:
    shape = generator.choice(["scalar", "scalar", "record", "list", "dict", "optional"]) if depth else "scalar"
    if shape == "scalar":
        return generate_scalar(generator)
    if shape == "record":
        return generate_record(generator, depth)
    item = generate_sample(generator, depth - 1)
    if shape == "list":
        return Sample(list[item.value_type], [item.value] * 2, [item.json_value] * 2, item.is_lossy)
    if shape == "dict":
        return Sample(dict[str, item.value_type], {"key": item.value}, {"key": item.json_value}, item.is_lossy)
    return dataclasses.replace(item, value_type=item.value_type | None)


def describe_value(value: Any) -> str:
    """Pydantic has its own class for UTC."""
    return repr(value).replace("TzInfo(0)", "UTC").replace("TzInfo(UTC)", "UTC").replace("datetime.timezone.utc", "UTC")


def wrap_sample(generator: random.Random, sample: Sample) -> Sample:
    """Returns a record that only msgspec can decode, with `sample` beside another value."""
    other = generator.choice([generate_scalar(generator), Sample(bytes, b"\xff", "/w==")])
    types, values = (
        {"record": sample.value_type, "other": other.value_type},
        {"record": sample.value, "other": other.value},
    )
    record_type = generator.choice(
        [
            TypedDict("Record", types),
            msgspec.defstruct("Record", list(types.items())),
            attrs.define(type("Record", (), {"__annotations__": types})),
        ]
    )
    json_value = {"record": sample.json_value, "other": other.json_value}
    return Sample(record_type, record_type(**values), json_value, sample.is_lossy)


@pytest.mark.parametrize("seed", range(300))
def test_random_record_comes_back_equal_on_every_path_or_pauses_on_every_path(seed: int) -> None:
    generator = random.Random(seed)
    sample = generate_record(generator, 4)
    if seed >= 200:
        sample = wrap_sample(generator, sample)
    codec = get_codec(sample.value_type)
    if sample.is_lossy:
        assert [store_value(path, sample.value_type, sample.value) for path in PATHS] == [None] * len(PATHS)
        return
    decoded = codec.decode(encode_payload(sample.json_value))
    assert describe_value(decoded) == describe_value(sample.value)
    for path in PATHS:
        text = store_value(path, sample.value_type, decoded)
        assert text is not None, path
        assert describe_value(codec.decode(text)) == describe_value(sample.value), path
        # A reader with other defaults needs every field.
        assert json.loads(text) == json.loads(encode_payload(sample.value)), path
