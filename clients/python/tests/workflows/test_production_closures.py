"""The checks of closures in production: they pause no correct program, take linear time, and still find changed data."""

import asyncio
import hashlib
import io
import random
import threading
import time
import uuid
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field, make_dataclass
from decimal import Decimal
from functools import cache, cached_property, partial
from typing import Any
from unittest.mock import Mock

import pydantic
import pytest
from fake_core import FakeCore
from test_closures import CHANGES, Invoice, insert_line, read_lines, run_until_pause, start_engine

from quirelog import App, Context
from quirelog.aio import AsyncClient
from quirelog.testing import TestEngine
from quirelog.workflow import capture_limits
from quirelog.workflow.argument_hash import ValueHasher
from quirelog.workflow.members import OuterValues
from quirelog.workflow.variable_watch import VariableWatch

# A client or a cache that is created in a run looks the same, so only a test engine's replay checks report these.
INSTANCE_CHANGES = ["instance", "attribute that is no field", "native object", "generator of random numbers"]


def start_production_engine(function: Callable[..., Any]) -> TestEngine:
    engine = start_engine(function)
    engine.set_replay_checks(False)
    engine.set_eviction(True)
    return engine


@pytest.mark.parametrize("kind", ["transact", "run"])
@pytest.mark.parametrize("name", [name for name in CHANGES if name not in INSTANCE_CHANGES])
def test_changed_data_pauses(name: str, kind: str) -> None:
    async def main(context: Context) -> None:
        change = CHANGES[name]()
        await getattr(context, kind)("post", lambda _: change())

    with start_production_engine(main) as engine:
        assert f'a variable of the workflow that {kind} "post" uses' in run_until_pause(engine)


class Client:
    def __init__(self) -> None:
        self.token, self.lock, self.checksum = uuid.uuid4(), threading.Lock(), hashlib.sha256()

    def record_call(self) -> None:
        self.token = uuid.uuid4()
        self.checksum.update(b"call")


@dataclass
class Repository:
    client: Client = field(default_factory=Client)
    _rates: dict[str, float] = field(default_factory=dict)
    call_count: int = field(default=0, compare=False)

    def record_call(self) -> None:
        self._rates["NOK"] = random.random()
        self.call_count += 1
        self.client.record_call()


class Settings(pydantic.BaseModel):
    _token: str = ""

    @cached_property
    def client(self) -> Client:
        return Client()

    def record_call(self) -> None:
        self._token = str(uuid.uuid4())
        self.client.record_call()


CLIENTS = [Client()]
get_client = cache(lambda region: Client())
SERVICE_GETTERS = [Client, Repository, Settings, lambda: CLIENTS[0], lambda: get_client("eu")]
MISTAKES = ["append", "field", "assignment", "random value", "random field"]


def create_program(seed: int, line_type: Any, mistake: str | None) -> Callable[..., Any]:
    """Its steps capture services and its data, in a random mix of transactions, attempts and concurrent attempts."""

    async def main(context: Context) -> int:
        generator = random.Random(seed)
        lines = [line_type(cents) for cents in range(1, 1 + generator.choice([3, 40, 3_000]))]
        tags, results, last_cents = {f"tag {index}" for index in range(generator.choice([2, 500]))}, [0] * 5_000, 0
        reference = uuid.uuid4() if mistake == "random value" else None
        invoice = Invoice([random.getrandbits(60) if mistake == "random field" else 0])

        def create_function(index: int, service: Any) -> Callable[[object], int]:
            def post_line(_: object) -> int:
                nonlocal last_cents
                service.record_call()
                if mistake == "append":
                    results.append(index)
                elif mistake == "field":
                    lines[index].cents += 1
                elif mistake == "assignment":
                    last_cents += 1
                return int(lines[index].cents + 0 * len([tags, reference, invoice]))

            return post_line

        total = 0
        for index in range(3):
            shape, service = generator.choice(["transact", "run", "gather"]), generator.choice(SERVICE_GETTERS)()
            if shape == "gather":
                steps = [context.run("post", create_function(index, service)) for _ in range(8)]
                total += (await asyncio.gather(*steps))[0]
            else:
                total += await getattr(context, shape)("post", create_function(index, service))
            results.append(total)
        await context.wait_for_signal("approval")
        return total

    return main


LINE_TYPE = make_dataclass("Line", [("cents", int)])


@pytest.mark.parametrize("seed", range(12))
def test_random_correct_program_completes_across_a_new_field(seed: int) -> None:
    app = App(build_id="2")
    app.add_migration(1, "CREATE TABLE line (value)")
    new_line_type = make_dataclass("Line", [("cents", int), ("currency", str, "EUR")])
    app.workflow(create_program(seed, new_line_type, None), name="main")
    with start_production_engine(create_program(seed, LINE_TYPE, None)) as engine:
        engine.start_workflow("acme", "main", "main")
        assert engine.get_workflow("acme", "main").error is None
        engine.deploy(app)
        engine.send_signal("acme", "main", "approval")
        assert engine.get_output("acme", "main") == 6


@pytest.mark.parametrize("seed", range(15))
def test_random_program_with_a_mistake_pauses(seed: int) -> None:
    mistake = MISTAKES[seed % len(MISTAKES)]
    with start_production_engine(create_program(seed, LINE_TYPE, mistake)) as engine:
        assert ("captured variables" if "random" in mistake else "a step's function changed") in run_until_pause(engine)


@pytest.mark.parametrize("is_concurrent", [False, True])
def test_loop_that_captures_its_list_reads_a_linear_number_of_values(
    is_concurrent: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    read_counts = Counter[int]()

    def count_reads(members: list[Any], *arguments: Any, **keywords: Any) -> Any:
        read_counts[line_count] += 1 + len(members)
        return reading_type(members, *arguments, **keywords)

    reading_type = capture_limits.Reading
    monkeypatch.setattr(capture_limits, "Reading", count_reads)

    async def main(context: Context, count: int) -> None:
        lines, amounts = [{"cents": cents} for cents in range(count)], []

        async def charge_line(index: int) -> None:
            amounts.append(await context.run("charge", lambda attempt: lines[index]["cents"] + 0 * len(amounts)))

        if is_concurrent:
            await asyncio.gather(*map(charge_line, range(count)))
        for index in range(0 if is_concurrent else count):
            await charge_line(index)

    with start_engine(main) as engine:
        engine.set_replay_checks(False)
        for line_count in (100, 600):
            engine.start_workflow("acme", str(line_count), "main", line_count)
            engine.get_output("acme", str(line_count))
            # The hash, the baseline and the comparison each read the budget.
            assert 0 < read_counts[line_count] <= 3 * capture_limits.FUNCTION_BUDGET * line_count


NO_OUTER_VALUES = OuterValues([])


def is_change_among_attempts_noticed(change: Callable[[], object], changing_index: int, attempt_count: int) -> bool:
    watch, shared_lines = VariableWatch(NO_OUTER_VALUES, may_be_replayed=True), [0]
    steps: list[Any] = [Mock(key=("run", "charge", index)) for index in range(attempt_count)]
    for index, step in enumerate(steps):
        watch.begin_call(step, change if index == changing_index else partial(len, [index, shared_lines]))
    for index in range(1, 5):
        watch.end_call(steps[index])
        watch.begin_turn()
        shared_lines += [index] if index == 2 else []
        watch.end_turn()
    assert watch.mistake is None
    change()
    watch.begin_turn()
    return watch.mistake is not None


@pytest.mark.parametrize("changing_index", [0, 19, 63])
@pytest.mark.parametrize("name", [name for name in CHANGES if name not in INSTANCE_CHANGES])
def test_change_among_many_attempts_pauses(name: str, changing_index: int) -> None:
    assert is_change_among_attempts_noticed(CHANGES[name](), changing_index, 200)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bounded-closure-checks.md")
def test_known_issue_change_by_an_attempt_beyond_the_budget_pauses() -> None:
    assert is_change_among_attempts_noticed(CHANGES["dataclass"](), 199, 200)


@pytest.mark.parametrize("is_concurrent", [False, True])
def test_reads_for_each_step_do_not_grow_with_a_captured_list(is_concurrent: bool) -> None:
    read_counts = Counter[int]()

    class Line(dict[str, int]):
        def items(self) -> Any:
            read_counts[line_count] += 1
            return super().items()

    for line_count in (1_000, 10_000):
        lines, watch = [Line(cents=1) for _ in range(line_count)], VariableWatch(NO_OUTER_VALUES, may_be_replayed=True)
        steps: list[Any] = [Mock(key=("run", "charge", index)) for index in range(100)]
        for step in steps if is_concurrent else []:
            watch.begin_call(step, partial(len, lines))
        for step in steps:
            if not is_concurrent:
                watch.begin_call(step, partial(len, lines))
            watch.end_call(step)
            watch.begin_turn()
            watch.end_turn()
    assert 0 < read_counts[10_000] <= read_counts[1_000]


def test_turn_stays_within_the_budget_after_the_values_of_its_attempts_have_grown() -> None:
    read_counts = Counter[str]()

    class Line(dict[str, int]):
        def items(self) -> Any:
            read_counts["items"] += 1
            return super().items()

    watch, lines = VariableWatch(NO_OUTER_VALUES, may_be_replayed=True), []
    for index in range(64):
        watch.begin_call(Mock(key=("run", "charge", index)), partial(len, lines))
    watch.begin_turn()
    lines += [Line(cents=1) for _ in range(250)]
    watch.end_turn()
    assert 0 < read_counts["items"] <= 4 * capture_limits.FUNCTION_BUDGET


@dataclass
class Mailer:
    def __post_init__(self) -> None:
        self.sent_count = 0

    def send_mail(self) -> None:
        self.sent_count += 1


def create_retrying_function() -> Callable[[], object]:
    """As a decorator that keeps its statistics in its wrapper."""

    def send_request() -> None:
        vars(send_request)["started_at"] = time.monotonic()

    return send_request


# Each is a correct use of what `INSTANCE_CHANGES`, or a known issue, shows as a mistake: the workflow never reads it.
HELPERS: dict[str, Callable[[], Callable[[], object]]] = {
    "client": lambda: Client().record_call,
    "counter that is no field": lambda: Mailer().send_mail,
    "buffer of a log": lambda: partial(io.StringIO().write, "sent"),
    "jitter": lambda: random.Random().random,
    "unreadable object": lambda: partial(hashlib.sha256().update, b"sent"),
    "attribute of a function": create_retrying_function,
    "lock that admits one warning": lambda: partial(threading.Lock().acquire, blocking=False),
}


@pytest.mark.parametrize("create_helper", HELPERS.values(), ids=HELPERS.keys())
def test_attempts_may_change_their_own_helper(create_helper: Any) -> None:
    async def main(context: Context) -> str:
        use_helper = create_helper()
        for name in ("reserve", "charge"):
            await context.run(name, lambda attempt: bool(use_helper()))
        return "charged"

    with start_production_engine(main) as engine:
        engine.start_workflow("acme", "main", "main")
        assert engine.get_workflow("acme", "main").status == "completed"


def generate_tree(generator: random.Random, value_count: int, lists: list[list[Any]]) -> Any:
    """Returns a value with `value_count` members in all, in uneven branches. It adds its innermost lists to `lists`."""
    if value_count < 4 or generator.random() < 0.1:
        lists.append([Decimal(1)] * value_count)
        return lists[-1]
    width = generator.randint(1, min(value_count // 2, generator.choice([3, 60])))
    counts = [0] * width
    for _ in range(value_count - width):
        counts[generator.choice([-1, generator.randrange(width)])] += 1
    members = {f"field_{index}": generate_tree(generator, count, lists) for index, count in enumerate(counts)}
    return generator.choice([members, list(members.values()), make_dataclass("Record", members)(**members)])


def is_change_noticed(function: Callable[[], object], change: Callable[[], object]) -> bool:
    """By the check for changes and by the hash, which must agree."""

    def compute_hash() -> int | None:
        return ValueHasher(NO_OUTER_VALUES).hash_function(function, None, is_thorough=False)

    watch, old_hash = VariableWatch(NO_OUTER_VALUES, may_be_replayed=True), compute_hash()
    watch.begin_call("step", function)
    change()
    watch.begin_turn()
    assert (watch.mistake is not None) == (compute_hash() != old_hash)
    return watch.mistake is not None


@pytest.mark.parametrize("seed", range(30))
def test_any_change_to_random_data_within_the_budget_is_noticed(seed: int) -> None:
    generator, lists = random.Random(seed), []
    tree, country, tags = generate_tree(generator, generator.choice([50, 450]), lists), "NO", {(1, 2), (3, 4)}
    for changed_list in generator.sample(lists, min(len(lists), 10)):
        assert is_change_noticed(lambda: (tree, country, tags), partial(changed_list.append, 1))


@pytest.mark.parametrize("line_count", [14, 200, 500, 511, 5_000])
def test_long_list_hides_neither_its_first_element_nor_another_variable(line_count: int) -> None:
    lines = [LINE_TYPE(1) for _ in range(line_count)]
    invoice, other = (
        {"lines": lines, "ids": [[1] for _ in lines], **{f"part {index}": [] for index in range(9)}},
        [[[[[LINE_TYPE(1)]]]]],
    )
    for line in (lines[0], other[0][0][0][0][0]):
        assert is_change_noticed(lambda: (invoice, other), partial(setattr, line, "cents", 2))


def test_wide_rows_hide_no_small_value_beside_them() -> None:
    row_type = make_dataclass("Row", [(f"field_{index}", int, 0) for index in range(35)])
    rows, line = [row_type() for _ in range(20)], LINE_TYPE(1)
    state = {"totals": [line]}
    report = {"rows": rows, "state": state}
    for function in (lambda: (rows, state), lambda: report):
        assert is_change_noticed(function, partial(setattr, line, "cents", line.cents + 1))


@pytest.mark.parametrize("element_count", [5, 100, 400])
def test_order_of_a_set_does_not_change_the_hash(element_count: int) -> None:
    def compute_hash(elements: list[Any]) -> int | None:
        keys, lines = set(elements), [[1]] * 100
        return ValueHasher(NO_OUTER_VALUES).hash_function(lambda: (keys, lines), None, is_thorough=False)

    elements = [tuple(range(index, index + index % 4 + 1)) for index in range(element_count)]
    assert len({compute_hash(random.Random(seed).sample(elements, element_count)) for seed in range(10)}) == 1


def test_hash_says_whether_a_captured_value_was_skipped() -> None:
    def is_incomplete(value: object) -> bool:
        async def main(context: Context, _: None) -> None:
            copy = value()
            await context.run("charge", lambda attempt: str([copy, context]))

        return bool(FakeCore(main).commands[0]["argument_hash"] >> 52)

    values = [Invoice, lambda: [5] * 50, Client, lambda: [5] * 5_000, lambda: "5" * 5_000]
    assert [is_incomplete(value) for value in values] == [False, False, True, True, True]


def test_long_replay_keeps_the_streams_of_a_worker_without_a_watchdog(
    servers: list[dict[str, Any]], caplog: pytest.LogCaptureFixture
) -> None:
    app, replayed_step_count = App(build_id="1"), 0

    @app.workflow
    async def accrue_interest(context: Context) -> None:
        nonlocal replayed_step_count
        for _ in range(100):
            # One message has all of these activations, which together exceed the stream's timeout.
            end_time = time.monotonic() + 0.05 * context.is_replaying
            while time.monotonic() < end_time:
                pass
            replayed_step_count += context.is_replaying
            await context.transact("post", ["SELECT 1"])
        await context.wait_for_signal("approval")

    async def run_twice() -> str:
        async with AsyncClient(servers[0]["url"]) as client:
            session = client.get_session("replay")
            async with app.start_worker(servers[0]["url"]):
                await session.start_workflow("main", "accrue_interest")
                while (await session.get_workflow("main")).status != "waiting":
                    await asyncio.sleep(0.05)
            async with app.start_worker(servers[0]["url"]):
                await session.signal_workflow("main", "approval")
                return (await session.get_workflow("main", wait_s=120)).status

    assert asyncio.run(run_twice()) == "completed"
    assert replayed_step_count >= 100


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bounded-closure-checks.md")
def test_known_issue_dictionary_of_a_lazy_service_may_change() -> None:
    get_rates = cache(lambda currency: {})

    async def main(context: Context) -> None:
        rates = get_rates("NOK")
        await context.transact("post", lambda db: insert_line(db, rates.setdefault("EUR", 5)))

    with start_production_engine(main) as engine:
        engine.start_workflow("acme", "main", "main")
        assert read_lines(engine) == [5]
