"""Python client for Quirelog's HTTP API."""

from .client import Client, Session
from .client_transaction import ClientTransaction
from .messages import QuirelogError
from .transaction import AsyncTransaction, Transaction
from .values import (
    CheckedStatement,
    Reply,
    Result,
    SessionVersion,
    SqlValue,
    Statement,
    Workflow,
    WorkflowSignal,
    WorkflowStart,
)

__all__ = [
    "AsyncTransaction",
    "CheckedStatement",
    "Client",
    "ClientTransaction",
    "QuirelogError",
    "Reply",
    "Result",
    "Session",
    "SessionVersion",
    "SqlValue",
    "Statement",
    "Transaction",
    "Workflow",
    "WorkflowSignal",
    "WorkflowStart",
]
