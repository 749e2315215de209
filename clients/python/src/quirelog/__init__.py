"""Python client for Quirelog's HTTP API."""

from .client import Client, Session
from .messages import QuirelogError
from .values import CheckedStatement, Reply, Result, SessionVersion, SqlValue, Statement, Workflow

__all__ = [
    "CheckedStatement",
    "Client",
    "QuirelogError",
    "Reply",
    "Result",
    "Session",
    "SessionVersion",
    "SqlValue",
    "Statement",
    "Workflow",
]
