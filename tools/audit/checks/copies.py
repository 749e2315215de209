"""Checks the life cycles of cloned and imported sessions."""

import math
from collections.abc import Iterable

from audit.checks.violation import Violations, group_attempts
from audit.ledger import LedgerModel
from audit.record import Attempt


def list_clone_observations(cycles: Iterable[list[Attempt]]) -> list[Attempt]:
    """Presents each clone's export as a read of its source during the clone request."""
    observations = []
    for creation, *attempts in cycles:
        for export in attempts:
            if creation.operation == "clone" and export.operation == "copy_export" and export.is_success:
                end_time = creation.end_time if creation.is_success else math.inf
                reply = {name: value for name, value in export.reply.items() if name != "lsn"}
                start_time = creation.start_time
                observations.append(Attempt("cloned_state", creation.session, {}, start_time, end_time, 200, reply))
    return observations


def check_copies(cycles: Iterable[list[Attempt]]) -> Violations:
    for creation, *attempts in cycles:
        successes = group_attempts((a for a in attempts if a.is_success), lambda a: a.operation)
        if not successes["copy_export"]:
            if creation.is_success:
                yield "copy_durability", f"an acknowledged session cannot be exported: {creation}"
            continue
        export = successes["copy_export"][0]
        if creation.is_not_committed:
            yield "copy_not_committed", f"a refused session exists: {creation}"
        if creation.operation == "import":
            model = LedgerModel(creation.arguments["cycle"], creation.arguments["row_count"])
            if not model.predict_export().items() <= export.reply.items():
                yield "import_contents", f"the export differs from the imported file: {export}"
        for page in successes["copy_journal"]:
            if any(entry["kind"] == "transaction" for entry in page.reply["entries"]):
                yield "copy_journal", f"a new session has transactions in its journal: {page}"
        for query in successes["copy_snapshot_query"]:
            if query.reply["results"][0]["rows"][0][:2] != export.reply.get("head"):
                yield "copy_snapshot", f"the snapshot differs from {export}: {query}"
        # A step with an unknown outcome could create the session again, but not its tables.
        for query in successes["deleted_query"]:
            yield "deletion", f"a deleted session answered: {query}"
        deletions = [attempt for attempt in attempts if attempt.operation == "delete"]
        if deletions[-1].error_code == "not_found" and all(attempt.is_not_committed for attempt in deletions):
            yield "deletion", f"the session is gone, but every deletion was refused: {deletions[0]}"
