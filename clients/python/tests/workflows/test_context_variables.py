"""A context variable that one workflow or step sets reaches no other."""

from contextvars import ContextVar
from datetime import timedelta

from quirelog import App, Context
from quirelog.testing import TestEngine

tenant: ContextVar[str | None] = ContextVar("tenant", default=None)


def replace_tenant(_: object, session_id: str) -> str | None:
    previous_tenant = tenant.get()
    tenant.set(session_id)
    return previous_tenant


async def replace_tenant_on_loop(_: object, session_id: str) -> str | None:
    return replace_tenant(None, session_id)


async def list_tenants(context: Context) -> list[str | None]:
    tenants = [replace_tenant(None, context.session_id)]
    await context.sleep("delay", timedelta(seconds=1))
    for function in (replace_tenant, replace_tenant_on_loop):
        tenants.append(await context.transact("audit", function, context.session_id))
        tenants.append(await context.run("audit", function, context.session_id))
    return [*tenants, tenant.get()]


def test_workflows_and_steps_see_no_value_of_another_session() -> None:
    app, session_ids = App(build_id="1"), ["acme", "globex", "initech"]
    app.workflow(list_tenants)
    with TestEngine(app) as engine:
        for session_id in session_ids:
            engine.execute(session_id, "CREATE TABLE audit (tenant)")
            engine.start_workflow(session_id, "main", "list_tenants")
        engine.advance_clock(timedelta(seconds=1))
        for session_id in session_ids:
            *other_tenants, own_tenant = engine.get_output(session_id, "main")
            assert own_tenant == session_id
            assert set(other_tenants) <= {None, session_id}
