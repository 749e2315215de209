"""A connection to a cluster. Without `autocommit`, a read begins a transaction too, so that no update is lost."""

import re
import time
from collections.abc import Callable

from ..client import Client, Session
from ..client_transaction import ClientTransaction
from ..messages import QuirelogError
from ..operations import Operation, generate_key
from ..savepoints import parse_savepoint_statement
from ..transaction_state import FunctionRuns
from ..values import Result, Statement, decode_reply, encode_statement
from .connection import Connection
from .errors import ProgrammingError

DISABLE_FOREIGN_KEYS = "PRAGMA foreign_keys = OFF"
FOR_UPDATE_COMMENT = "/* FOR UPDATE */"
"""With it, a statement takes a lock that its transaction keeps until it ends."""
# It only selects a route with one round trip. Any other statement runs in an interactive transaction.
_KEYWORD_PATTERN = re.compile(r"\s*(?:(?P<read>SELECT)|INSERT|UPDATE|DELETE)\b", re.IGNORECASE)
_FOREIGN_KEYS_PATTERN = re.compile(r"\s*PRAGMA\s+foreign_keys\s*=\s*(?:ON|OFF|TRUE|FALSE|0|1)\s*;?\s*", re.IGNORECASE)


def _get_sql(statements: list[Statement]) -> str:
    """A cursor sends only statements with the same SQL together."""
    assert isinstance(statements[0], tuple)
    return statements[0][0]


class ClientConnection(Connection):
    """`get_session_id` is called for each statement, and its result may change between transactions."""

    def __init__(
        self, client: Client, get_session_id: Callable[[], str], *, is_read_only: bool, owns_client: bool
    ) -> None:
        self._client = client
        self._get_session_id = get_session_id
        self._is_read_only = is_read_only
        self._owns_client = owns_client
        self._is_autocommit = False
        self._has_foreign_keys = True
        self._transaction: ClientTransaction | None = None
        # A `PRAGMA foreign_keys` for the next transaction.
        self._pending_pragma: str | None = None

    @property
    def autocommit(self) -> bool:
        """Whether each statement commits by itself."""
        return self._is_autocommit

    @autocommit.setter
    def autocommit(self, is_enabled: bool) -> None:
        if is_enabled and self._transaction:
            raise ProgrammingError("commit or roll back the open transaction before you enable autocommit")
        self._is_autocommit = is_enabled

    @property
    def has_failed_transaction(self) -> bool:
        """Whether an error has ended the transaction, so that every statement and the commit fail."""
        return self._transaction is not None and not self._transaction.is_active

    def set_foreign_keys(self, is_enabled: bool) -> None:
        """As `PRAGMA foreign_keys`, for the open transaction and all later ones."""
        self._has_foreign_keys, self._pending_pragma = is_enabled, None
        if self._transaction and self._transaction.is_active:
            self._transaction.defer_statement(f"PRAGMA foreign_keys = {int(is_enabled)}")

    def _roll_back_transaction(self) -> None:
        transaction, self._transaction, self._pending_pragma = self._transaction, None, None
        if transaction:
            transaction.rollback()

    def close(self) -> None:
        super().close()
        if self._owns_client:
            self._client.close()

    def _send_statements(self, statements: list[Statement]) -> list[Result]:
        session_id = self._get_session_id()
        if self._is_autocommit:
            return self._commit_statements(self._client.get_session(session_id), statements)
        if self._transaction is None:
            # Hooks that run after a connect have this pragma, and do not end a transaction.
            if len(statements) == 1 and _FOREIGN_KEYS_PATTERN.fullmatch(sql := _get_sql(statements)):
                self._pending_pragma = sql
                return [Result([], [], 0)]
            self._transaction = self._begin_transaction(self._client.get_session(session_id), self._is_read_only)
            if self._pending_pragma and not self._is_read_only:
                self._transaction.defer_statement(self._pending_pragma)
            if FOR_UPDATE_COMMENT in _get_sql(statements) and not self._is_read_only:
                # A repeat of a first request begins another transaction, which would wait for the abandoned one.
                self._transaction.execute_batch([])
        elif self._transaction._session_id != session_id:
            raise ProgrammingError(
                f"cannot use session {session_id!r} while a transaction on {self._transaction._session_id!r} is open"
            )
        return self._transaction.execute_batch(statements)

    def _commit_transaction(self) -> None:
        try:
            if self._transaction:
                self._transaction.commit()
        finally:
            self.rollback()

    def _begin_transaction(self, session: Session, is_read_only: bool) -> ClientTransaction:
        transaction = session.begin(is_read_only=is_read_only, statement_mode="driver")
        if not (self._has_foreign_keys or is_read_only):
            transaction.defer_statement(DISABLE_FOREIGN_KEYS)
        return transaction

    def _commit_statements(self, session: Session, statements: list[Statement]) -> list[Result]:
        """Has the effect of committing each statement by itself, up to the first that fails."""
        if parse_savepoint_statement(_get_sql(statements)):
            raise ProgrammingError(
                "a savepoint needs a transaction, but with autocommit each statement commits by itself"
            )
        try:
            return self._commit_batch(session, statements)
        except (QuirelogError, TypeError, ValueError, OverflowError) as error:
            is_refusal = not isinstance(error, QuirelogError) or (error.sqlite_code and error.outcome != "unknown")
            if len(statements) == 1 or not is_refusal:
                raise
        halves = statements[: len(statements) // 2], statements[len(statements) // 2 :]
        return [result for half in halves for result in self._commit_statements(session, half)]

    def _commit_batch(self, session: Session, statements: list[Statement]) -> list[Result]:
        keyword = _KEYWORD_PATTERN.match(_get_sql(statements))
        is_read_only = self._is_read_only or bool(keyword and keyword["read"])
        if keyword:
            try:
                return self._run_batch(session, statements, is_read_only)
            except QuirelogError as error:
                # Only a transaction reads an absent session as an empty database.
                if not (is_read_only and error.code == "not_found"):
                    raise
        runs = FunctionRuns(self._client._transport, None, is_read_only)
        while True:
            try:
                with (transaction := self._begin_transaction(session, is_read_only)):
                    return transaction.execute_batch(statements)
            except QuirelogError as error:
                time.sleep(runs.handle_error(transaction, error))

    def _run_batch(self, session: Session, statements: list[Statement], is_read_only: bool) -> list[Result]:
        prelude = [] if self._has_foreign_keys or is_read_only else [DISABLE_FOREIGN_KEYS]
        encoded = [encode_statement(statement, "driver") for statement in [*prelude, *statements]]
        if is_read_only:
            operation = Operation(
                "POST", f"{session._path}/query", decode_reply, statements=encoded, needs_sequence=False
            )
        else:
            operation = Operation("POST", f"{session._path}/transactions", decode_reply, None, generate_key(), encoded)
        return self._client._transport.run_operation(session.id, operation).results[len(prelude) :]
