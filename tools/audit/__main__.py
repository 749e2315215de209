"""The command line: `python3 -m audit record`, `mark-healthy`, `check` and `run-local`."""

import argparse
import gc
import signal
import ssl
import sys
import uuid
from collections import Counter
from pathlib import Path

from audit.bank import BankServer
from audit.checker import check_record
from audit.client import Cluster
from audit.healthy_period import record_healthy_period
from audit.local.cluster import Binaries
from audit.local.driver import SCENARIO_NAMES, LocalRun, run_scenarios
from audit.record import RecordWriter, read_record
from audit.recorder import RunOptions, record_run

PRINTED_VIOLATIONS_PER_RULE = 5


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m audit")
    commands = parser.add_subparsers(required=True)
    record = commands.add_parser("record", help="put load on `audit_server` processes and record every request")
    record.add_argument("record_file", type=Path, help="file to create")
    record.add_argument("--urls", required=True, help="serving processes, separated by commas")
    record.add_argument("--ca-file", help="the cluster's CA certificate")
    record.add_argument("--token-file", type=Path, help="file with an admin token")
    record.add_argument("--bulk-url", help="URL of `quirelog s3`, to read its count of overwritten keys")
    record.add_argument(
        "--bank-address", default="127.0.0.1:0", help="where the servers reach the mock bank on this host"
    )
    record.add_argument("--duration", type=float, default=600, help="seconds of load; end all faults within them")
    record.add_argument("--settle", type=float, default=60, help="seconds for workflows to finish after the load")
    record.add_argument("--processes", type=int, default=3, help="client processes")
    record.add_argument("--large-rows", type=int, default=6000, help="rows, of one page each, in the largest ledgers")
    record.set_defaults(run_command=run_recorder)
    mark = commands.add_parser("mark-healthy", help="declare that no fault is in force until this command returns")
    mark.add_argument("record_file", type=Path, help="file that `record` is writing on this host")
    mark.add_argument("--duration", type=float, default=40, help="seconds without faults; end them within the load")
    mark.add_argument("--timeout", type=float, default=20, help="seconds for recovery, and for any request or workflow")
    mark.set_defaults(run_command=run_marker)
    check = commands.add_parser("check", help="check a record; the exit code is 1 if a promise is violated")
    check.add_argument("record_file", type=Path)
    check.set_defaults(run_command=run_checker)
    local = commands.add_parser("run-local", help="start local clusters, inject faults, record and check; needs Linux")
    local.add_argument("output_directory", type=Path, help="directory to create, for the records and the nodes' logs")
    local.add_argument("--binary", type=Path, required=True, help="the `quirelog` binary")
    local.add_argument("--server-binary", type=Path, required=True, help="the `audit_server` binary")
    local.add_argument("--duration", type=float, default=240, help="seconds of load with recoverable faults")
    local.add_argument("--seed", type=int, default=0, help="fixes the order, targets and lengths of the faults")
    local.add_argument(
        "--scenario", action="append", choices=SCENARIO_NAMES, help="run only this scenario; may be repeated"
    )
    local.set_defaults(run_command=run_local)
    return parser.parse_args()


def run_recorder(arguments: argparse.Namespace) -> int:
    arguments.record_file.touch(exist_ok=False)
    token = arguments.token_file.read_text().strip() if arguments.token_file else None
    tls_context = ssl.create_default_context(cafile=arguments.ca_file)
    cluster = Cluster(arguments.urls.split(","), token, tls_context, RecordWriter(arguments.record_file))
    options = RunOptions(
        prefix=f"audit-{uuid.uuid4().hex[:6]}",
        duration_s=arguments.duration,
        settle_s=arguments.settle,
        process_count=arguments.processes,
        large_row_count=arguments.large_rows,
        bulk_url=arguments.bulk_url,
        bank=BankServer(arguments.bank_address, cluster.writer),
    )
    record_run(cluster, options)
    return 0


def run_marker(arguments: argparse.Namespace) -> int:
    record_healthy_period(RecordWriter(arguments.record_file), arguments.duration, arguments.timeout)
    return 0


def run_local(arguments: argparse.Namespace) -> int:
    # The exception stops the processes that the run has started.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("the run was aborted"))
    binaries = Binaries(arguments.binary.resolve(strict=True), arguments.server_binary.resolve(strict=True))
    arguments.output_directory.mkdir(parents=True)
    names = list(dict.fromkeys(arguments.scenario or SCENARIO_NAMES))
    run = LocalRun(binaries, arguments.output_directory.resolve(), names, arguments.duration, arguments.seed)
    violation_counts = {}
    for record_path in run_scenarios(run):
        print(f"\n{record_path}", flush=True)
        violation_counts[record_path.parent.name] = report_violations(record_path)
    print(f"\nseed {run.seed}")
    for name, counts in violation_counts.items():
        print(f"{name}: {dict(counts) or 'no violation'}")
    return 1 if any(violation_counts.values()) else 0


def run_checker(arguments: argparse.Namespace) -> int:
    # A record is millions of objects without cycles, which the collector would scan repeatedly.
    gc.disable()
    return 1 if report_violations(arguments.record_file) else 0


def report_violations(record_path: Path) -> Counter[str]:
    """Prints counts of the record's replies and examples of its violations. Returns their count for each rule."""
    attempts = read_record(record_path)
    replies: dict[str, Counter[str]] = {}
    for attempt in attempts:
        result = "ok" if attempt.is_success else f"{attempt.error_code or attempt.status or 'no_reply'}"
        outcome = f"/{attempt.reply['outcome']}" if "outcome" in attempt.reply else ""
        replies.setdefault(attempt.operation, Counter())[result + outcome] += 1
    for operation, counts in sorted(replies.items()):
        print(operation, dict(counts.most_common()))
    violation_counts: Counter[str] = Counter()
    for rule, detail in check_record(attempts):
        violation_counts[rule] += 1
        if violation_counts[rule] <= PRINTED_VIOLATIONS_PER_RULE:
            print(f"VIOLATION {rule}: {detail}")
    print(f"{len(attempts)} attempts, {violation_counts.total()} violations {dict(violation_counts)}", flush=True)
    return violation_counts


if __name__ == "__main__":
    parsed_arguments = parse_arguments()
    sys.exit(parsed_arguments.run_command(parsed_arguments))
