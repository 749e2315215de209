"""The outside world. A real application calls its mail service and its bank here."""

from dataclasses import dataclass
from datetime import date
from pathlib import Path


@dataclass(frozen=True)
class BankLine:
    reference: str
    message: str
    cents: int


def send_reminder(customer: str, invoice_number: str, idempotency_key: str) -> None:
    print(f"reminding {customer} of invoice {invoice_number} under the key {idempotency_key}")


def fetch_statement(ledger: str, day: date) -> list[BankLine]:
    """Reads `statements/LEDGER/DAY.tsv`, whose lines have a reference, a message and an amount in cents."""
    rows = (line.split("\t") for line in Path("statements", ledger, f"{day}.tsv").read_text().splitlines())
    return [BankLine(reference, message, int(cents)) for reference, message, cents in rows]
