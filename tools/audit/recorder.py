"""Runs the workloads in several processes, then reads the final state of every session."""

import multiprocessing
import random
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial

from audit.bank import BankServer
from audit.client import Client, Cluster, Request
from audit.workloads import copies, deletions, ledgers, payments, schedules, small_sessions, workflows
from audit.workloads.ledgers import Ledger

Workload = Callable[[Client], None]
LEDGER_COUNT = 32
COMPANY_COUNT = 8
SMALL_ROW_COUNT = 20


@dataclass
class RunOptions:
    prefix: str
    duration_s: float
    settle_s: float
    process_count: int
    large_row_count: int
    bulk_url: str | None
    bank: BankServer


def list_ledgers(options: RunOptions) -> list[Ledger]:
    small, large = SMALL_ROW_COUNT, options.large_row_count
    row_counts = [small, large // 8, small, 100, large, small, 100, small]
    return [Ledger(f"{options.prefix}-ledger-{index}", row_counts[index % 8]) for index in range(LEDGER_COUNT)]


def list_companies(options: RunOptions) -> list[str]:
    return [f"{options.prefix}-company-{index}" for index in range(COMPANY_COUNT)]


def sample_cluster(client: Client) -> None:
    client.send_once(Request("cluster", "", "GET", "/v1/cluster"))
    time.sleep(1)


def list_workloads(options: RunOptions) -> list[Workload]:
    """Returns one entry for each thread of a process."""
    all_ledgers, companies = list_ledgers(options), list_companies(options)
    max_delay_s = min(options.settle_s / 12, 5)
    small_ledgers = [ledger for ledger in all_ledgers if ledger.row_count == SMALL_ROW_COUNT]
    other_ledgers = [ledger for ledger in all_ledgers if ledger not in small_ledgers]
    return [
        # No client forces the promotion of a small ledger, so these clients keep running during a bulk outage.
        *[partial(ledgers.send_step, ledgers=small_ledgers)] * 2,
        *[partial(ledgers.send_step, ledgers=all_ledgers)] * 4,
        *[partial(ledgers.send_query, ledgers=all_ledgers)] * 2,
        *[partial(ledgers.send_query_after_idling, ledgers=all_ledgers)] * 12,
        *[partial(ledgers.read_snapshot, ledgers=all_ledgers, max_delay_s=max_delay_s)] * 2,
        partial(ledgers.send_step, ledgers=all_ledgers, is_large=True),
        partial(ledgers.export_ledger, ledgers=all_ledgers),
        partial(ledgers.request_maintenance, ledgers=other_ledgers),
        partial(copies.run_copy_cycles, ledgers=all_ledgers, prefix=options.prefix, max_delay_s=max_delay_s / 2),
        partial(workflows.run_script, companies=companies, max_delay_s=max_delay_s),
        partial(workflows.run_transfer, companies=companies),
        partial(payments.run_payments, companies=companies, bank_address=options.bank.address),
        partial(small_sessions.run_small_session, prefix=options.prefix),
        *[partial(deletions.run_deletion_race, prefix=options.prefix)] * 3,
        sample_cluster,
    ]


def run_process(cluster: Cluster, options: RunOptions) -> None:
    random.seed()
    deadline = time.monotonic() + options.duration_s

    def repeat_workload(workload: Workload) -> None:
        client = Client(cluster)
        while time.monotonic() < deadline:
            workload(client)

    workloads = list_workloads(options)
    with ThreadPoolExecutor(len(workloads)) as pool:
        list(pool.map(repeat_workload, workloads))


def record_run(cluster: Cluster, options: RunOptions) -> None:
    client = Client(cluster)
    for index, ledger in enumerate(list_ledgers(options)):
        ledgers.create_ledger(client, ledger, is_imported=index % 3 != 0)
    for company in list_companies(options):
        workflows.create_company(client, company)
        payments.create_tables(client, company)
    schedule_sessions = schedules.start_schedules(client, options.prefix, options.duration_s)
    print(f"load runs for {options.duration_s} s", flush=True)
    context = multiprocessing.get_context("fork")
    # A daemon process ends with the recorder, so the bank also answers while workflows settle.
    context.Process(target=options.bank.serve_forever, daemon=True).start()
    processes = [context.Process(target=run_process, args=(cluster, options)) for _ in range(options.process_count)]
    for process in processes:
        process.start()
    for process in processes:
        process.join()
    # No request is sent meanwhile, because workflows must finish without one.
    time.sleep(options.settle_s)
    client = Client(cluster)
    for company in list_companies(options):
        workflows.read_final_state(client, company)
        payments.read_final_state(client, company)
    for session in schedule_sessions:
        schedules.read_final_state(client, session)
    for ledger in list_ledgers(options):
        ledgers.read_final_state(client, ledger)
    if options.bulk_url:
        client.send_until_definite(Request("bulk_stats", "", "GET", "/_stats", url=options.bulk_url))
    if any(process.exitcode for process in processes):
        raise RuntimeError("a workload raised an exception, so the load was incomplete")
