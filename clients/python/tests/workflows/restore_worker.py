"""The worker process of test_restores.py. Its arguments are a URL and the directory that stands for a bank."""

import asyncio
import random
import sys
from pathlib import Path

from quirelog import App, Attempt, Context

URL, DIRECTORY = sys.argv[1], Path(sys.argv[2])

app = App(build_id="1")


async def verify_supplier(attempt: Attempt, session_id: str, supplier: str) -> str:
    """Its latency depends on the session's history. It waits for as long as the supplier's hold exists."""
    history = (DIRECTORY / f"{session_id}.history").read_text()
    await asyncio.sleep(random.Random(f"{session_id} {history} {supplier}").uniform(0, 0.1))
    while (DIRECTORY / f"{session_id}.{supplier}.hold").exists():
        await asyncio.sleep(0.01)
    return supplier


def make_payment(attempt: Attempt, session_id: str, purpose: str) -> str:
    with (DIRECTORY / f"{session_id}.requests").open("a") as file:
        file.write(f"{attempt.idempotency_key} {purpose}\n")
    return f"receipt for {purpose}"


@app.workflow
async def pay_supplier(context: Context, supplier: str) -> str:
    return f"{supplier}: " + await context.run("pay", make_payment, context.session_id, supplier)


@app.workflow
async def pay_suppliers(context: Context, order: tuple[str, list[str]]) -> list[str]:
    shape, suppliers = order

    async def verify(supplier: str) -> str:
        return await context.run("verify", verify_supplier, context.session_id, supplier)

    async def pay(supplier: str) -> str:
        if shape == "calls":
            return await context.call(context.session_id, pay_supplier, supplier)
        return await pay_supplier(context, supplier)

    async def verify_and_pay(supplier: str) -> str:
        return await pay(await verify(supplier))

    async def drain_queue() -> list[str]:
        receipts = []
        while suppliers:
            receipts.append(await verify_and_pay(suppliers.pop()))
        return receipts

    await context.wait_for_signal("approval")
    match shape:
        case "sequence":
            return await drain_queue()
        case "queue":
            return [receipt for receipts in await asyncio.gather(drain_queue(), drain_queue()) for receipt in receipts]
        case "completion_order":
            tasks = [asyncio.create_task(verify(supplier)) for supplier in suppliers]
            verified_suppliers: list[str] = []
            for task in tasks:
                task.add_done_callback(lambda done_task: verified_suppliers.append(done_task.result()))
            await asyncio.gather(*tasks)
            return [await pay(supplier) for supplier in verified_suppliers]
        case _:
            return await asyncio.gather(*map(verify_and_pay, suppliers))


@app.workflow
async def collect_invoice(context: Context) -> str:
    (result,) = await context.transact("read", ["SELECT cents FROM invoice"])
    return await pay_supplier(context, str(result.rows[0][0]))


@app.workflow
async def accept_amount(context: Context, cents: object) -> None:
    pass


@app.workflow
async def announce_amount(context: Context, cents: object) -> None:
    pass


@app.workflow
async def forward_invoice(context: Context, target_id: str) -> None:
    (result,) = await context.transact("read", ["SELECT cents FROM invoice"])
    cents = result.rows[0][0]
    await pay_supplier(context, str(cents))
    await context.send(target_id, announce_amount, cents)
    await context.send(target_id, accept_amount, cents)


class OpaqueSupplier:
    """The hash of a step's arguments skips a captured instance."""

    def __init__(self, name: str) -> None:
        self.name = name


@app.workflow
async def pay_opaque_suppliers(context: Context, names: list[str]) -> list[str]:
    session_id = context.session_id

    async def verify_and_pay(supplier: OpaqueSupplier) -> str:
        def pay(attempt: Attempt) -> str:
            return make_payment(attempt, session_id, supplier.name)

        await context.run("verify", verify_supplier, session_id, supplier.name)
        return await context.run("pay", pay)

    await context.wait_for_signal("approval")
    return await asyncio.gather(*(verify_and_pay(OpaqueSupplier(name)) for name in names))


app.run_worker(URL)
