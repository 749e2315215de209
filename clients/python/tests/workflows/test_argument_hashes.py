"""Which differences between a step's recorded values and those of a replay pause the workflow."""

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
