"""Quirelog's Python client, and its SDK for workflows."""

from .app import App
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
    WorkflowChild,
    WorkflowParent,
    WorkflowSignal,
    WorkflowStart,
    WorkflowTreeNode,
)
from .workflow.context import Context
from .workflow.definition import WorkflowDefinition
from .workflow.errors import NotRunError, OutcomeUnknownError, TerminalError, WorkflowCancelledError, WorkflowError
from .workflow.members import mark_service
from .workflow.options import Attempt, RetryPolicy, Schedule, Signal

__all__ = [
    "App",
    "AsyncTransaction",
    "Attempt",
    "CheckedStatement",
    "Client",
    "ClientTransaction",
    "Context",
    "NotRunError",
    "OutcomeUnknownError",
    "QuirelogError",
    "Reply",
    "Result",
    "RetryPolicy",
    "Schedule",
    "Session",
    "SessionVersion",
    "Signal",
    "SqlValue",
    "Statement",
    "TerminalError",
    "Transaction",
    "Workflow",
    "WorkflowCancelledError",
    "WorkflowChild",
    "WorkflowDefinition",
    "WorkflowError",
    "WorkflowParent",
    "WorkflowSignal",
    "WorkflowStart",
    "WorkflowTreeNode",
    "mark_service",
]
