"""Which differences between a step's recorded values and those of a replay pause the workflow."""

import itertools
import random
from dataclasses import dataclass, field, make_dataclass
from typing import Any

import attrs
import msgspec
import pydantic
import pytest

from quirelog import App, Context, Transaction
from quirelog.testing import TestEngine
from quirelog.workflow.argument_hash import hash_arguments


@dataclass
class Charge:
    cents: int
    currency: str = "NOK"


class Order(pydantic.BaseModel):
    amounts: list[int]


def compute_hash(*arguments: object) -> tuple[int, int]:
    """Returns `names` and `values`."""
    return divmod(hash_arguments(arguments), 1 << 32)


@pytest.mark.parametrize(
    ("arguments", "released_hash"),
    [((Charge(100),), 3_047_768_021), ((Order(amounts=[1, 2]),), 3_130_472_451), (([Charge(1)], "x"), 284_252_592)],
)
def test_values_of_a_record_have_the_hash_of_release_0_4_0(arguments: tuple[Any, ...], released_hash: int) -> None:
    assert compute_hash(*arguments)[1] == released_hash


def test_hash_of_release_0_4_0_that_lacks_a_default_is_not_compared() -> None:
    names, values = compute_hash(msgspec.json.decode('{"cents":100}', type=Charge))
    assert names != 0 and (names, values) == compute_hash(Charge(100))


def test_field_that_a_model_omits_or_masks_is_hashed() -> None:
    class Mandate(pydantic.BaseModel):
        cents: int = pydantic.Field(exclude=True)
        iban: pydantic.SecretStr

    hashes = {compute_hash(Mandate(cents=cents, iban=iban)) for cents in (1, 2) for iban in ("NO1", "NO2")}
    assert len(hashes) == 4 and len({names for names, _ in hashes}) == 1


@pytest.mark.parametrize("amounts", [5, [5]])
def test_private_attribute_of_a_model_is_not_hashed(amounts: Any) -> None:
    class Payment(pydantic.BaseModel):
        amounts: Any
        _serial: int = pydantic.PrivateAttr(default_factory=itertools.count().__next__)

    names, values = compute_hash(Payment(amounts=amounts))
    assert (names, values) == compute_hash(Payment(amounts=amounts)) and names >> 20
    assert compute_hash(Payment(amounts=6))[0] == names and compute_hash(Payment(amounts=6))[1] != values


def generate_value(seed: int, change: str | None = None) -> Any:
    """Returns nested records whose classes share names. `change` applies to one of them."""
    generator, indexes = random.Random(seed), itertools.count()
    changed_index = generator.randrange(3)

    def generate_record(depth: int) -> Any:
        index, kind = next(indexes), generator.choice(["dictionary", "dataclass", "model"])
        fields: dict[str, Any] = {"cents": 1, "note": ""} if generator.random() < 0.5 else {"cents": 1}
        if depth:
            fields["lines"] = [generate_record(depth - 1) for _ in range(generator.randint(2, 4))]
        if index == changed_index and change == "field":
            fields["currency" if "note" in fields else "note"] = ""
        if index == changed_index and change == "amount":
            fields["cents"] = 2
        if kind == "model":
            return pydantic.create_model("Record", **dict.fromkeys(fields, Any))(**fields)
        return fields if kind == "dictionary" else make_dataclass("Record", fields)(**fields)

    return generate_record(generator.randint(1, 2))


@pytest.mark.parametrize("seed", range(60))
def test_new_field_anywhere_changes_the_names_and_a_new_amount_only_the_values(seed: int) -> None:
    names, values = compute_hash(generate_value(seed))
    assert compute_hash(generate_value(seed, "field"))[0] != names
    changed_names, changed_values = compute_hash(generate_value(seed, "amount"))
    assert changed_names == names and changed_values != values


@pytest.mark.parametrize(
    ("value", "other_value"),
    [
        ({"cash": 100}, {"bank": 100}),
        ({1: 100}, {1: 100, 2: 100}),
        ([Charge(1)], [Charge(1)] * 2),
        ({"line": Charge(1), "tags": None}, {"line": Charge(1), "tags": ["a"]}),
    ],
)
def test_other_key_or_length_is_compared(value: Any, other_value: Any) -> None:
    (names, values), (other_names, other_values) = compute_hash(value), compute_hash(other_value)
    assert names == other_names and values != other_values


RECORD_FACTORIES = {
    "dataclass": lambda defaults: make_dataclass(
        "Invoice", [("amounts", list[int]), *((name, str, field(default=text)) for name, text in defaults.items())]
    ),
    "model": lambda defaults: pydantic.create_model(
        "Invoice", amounts=list[int], **{name: (str, text) for name, text in defaults.items()}
    ),
    "struct": lambda defaults: msgspec.defstruct(
        "Invoice", [("amounts", list[int]), *((name, str, text) for name, text in defaults.items())]
    ),
    "attrs": lambda defaults: attrs.make_class(
        "Invoice",
        {"amounts": attrs.field(type=list[int])}
        | {name: attrs.field(type=str, default=text) for name, text in defaults.items()},
    ),
}


def sum_invoice(db: Transaction, invoice: Any) -> int:
    return sum(invoice.amounts)


def create_app(build_id: str, invoice_type: Any, fee_cents: int = 0) -> App:
    app = App(build_id=build_id)

    @app.workflow
    async def archive(context: Context, invoice: invoice_type) -> None:
        pass

    @app.workflow
    async def collect(context: Context, invoice: invoice_type) -> int:
        invoice.amounts.append(fee_cents)
        total = await context.transact("argument", sum_invoice, invoice)
        total += await context.transact("closure", lambda db: sum(invoice.amounts))
        total += await context.transact("both", lambda db, other: sum_invoice(db, other) * total // total, invoice)
        await context.call("acme", archive, invoice)
        await context.wait_for_signal("paid")
        return total

    return app


@pytest.mark.parametrize("create_record", RECORD_FACTORIES.values(), ids=RECORD_FACTORIES.keys())
@pytest.mark.parametrize(
    ("defaults", "fee_cents", "expected_status"), [({"currency": "EUR"}, 0, "completed"), ({}, 5, "paused")]
)
def test_deployment_may_add_a_field_but_not_change_an_amount(
    create_record: Any, defaults: dict[str, str], fee_cents: int, expected_status: str
) -> None:
    with TestEngine(create_app("1", create_record({})), allows_pauses=True) as engine:
        engine.start_workflow("acme", "invoice", "collect", {"amounts": [1, 2]})
        engine.run_until_idle()
        engine.deploy(create_app("2", create_record(defaults), fee_cents))
        engine.send_signal("acme", "invoice", "paid")
        assert engine.get_workflow("acme", "invoice").status == expected_status
