"""Recognizes the statements on savepoints, whose rollback must also undo what the client keeps for the commit."""

import re
from typing import NamedTuple

_GAP = r"(?:\s|--[^\n]*+|/\*.*?\*/)*+"
_NAME = r"""'(?:[^']|'')*+'|"(?:[^"]|"")*+"|`(?:[^`]|``)*+`|\[[^]]*+]|[\w$\x80-\U0010ffff]++"""
_STATEMENT_PATTERN = re.compile(
    rf"(?:{_GAP};)*+{_GAP}(?:(?P<savepoint>SAVEPOINT)|(?:(?P<release>RELEASE)|ROLLBACK\b{_GAP}(?:TRANSACTION\b{_GAP})?TO)"
    rf"\b(?:{_GAP}SAVEPOINT\b)?)\b{_GAP}(?P<name>{_NAME})",
    re.IGNORECASE | re.DOTALL,
)
_READ_PATTERN = re.compile(rf"{_GAP}(?:SELECT|VALUES|EXPLAIN|(?P<with>WITH))\b", re.IGNORECASE | re.DOTALL)
_TOKEN_PATTERN = re.compile(rf"--[^\n]*+|/\*.*?(?:\*/|\Z)|[:@#]?(?:{_NAME})", re.DOTALL)
# They are reserved, and each write that can follow WITH has one.
_WRITE_KEYWORDS = frozenset({"INTO", "UPDATE", "DELETE"})


def may_write(sql: str) -> bool:
    if not (match := _READ_PATTERN.match(sql)):
        return True
    return bool(match["with"]) and not _WRITE_KEYWORDS.isdisjoint(map(str.upper, _TOKEN_PATTERN.findall(sql)))


class SavepointStatement(NamedTuple):
    keyword: str
    """One of "SAVEPOINT", "RELEASE" and "ROLLBACK"."""
    name: bytes
    """Without quotes. Only its ASCII letters are in lower case, as SQLite compares them."""


def parse_savepoint_statement(sql: str) -> SavepointStatement | None:
    if not (match := _STATEMENT_PATTERN.match(sql)):
        return None
    name, quote = match["name"], match["name"][0]
    if quote in "\"'`[":
        name = name[1:-1] if quote == "[" else name[1:-1].replace(quote * 2, quote)
    keyword = "SAVEPOINT" if match["savepoint"] else "RELEASE" if match["release"] else "ROLLBACK"
    return SavepointStatement(keyword, name.encode().lower())
