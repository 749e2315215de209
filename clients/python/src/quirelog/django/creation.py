"""The session of Django's test runner."""

from django.core.management import CommandError
from django.db.backends.base.creation import TEST_DATABASE_PREFIX, BaseDatabaseCreation

from ..messages import QuirelogError

TEST_PREFIX_SETTING = "QUIRELOG_TEST_PREFIX"
"""The key in a database's settings of the prefix that keeps a test's `use_session` away from real sessions."""


class DatabaseCreation(BaseDatabaseCreation):
    def _create_test_db(self, verbosity: int, autoclobber: bool, keepdb: bool = False) -> str:
        session_id: str = self._get_test_db_name()
        self.connection.settings_dict[TEST_PREFIX_SETTING] = TEST_DATABASE_PREFIX
        if not keepdb and self._has_session(session_id):
            if not autoclobber:
                raise CommandError(f"session {session_id!r} exists; pass --noinput to delete it, or --keepdb to use it")
            self._destroy_test_db(session_id, verbosity)
        return session_id

    def set_as_test_mirror(self, primary_settings_dict: dict[str, object]) -> None:
        super().set_as_test_mirror(primary_settings_dict)
        self.connection.settings_dict[TEST_PREFIX_SETTING] = TEST_DATABASE_PREFIX

    def _destroy_test_db(self, test_database_name: str, verbosity: int) -> None:
        if self._has_session(test_database_name):
            self.connection.get_client().get_session(test_database_name).delete()

    def _has_session(self, session_id: str) -> bool:
        try:
            self.connection.get_client().get_session(session_id).get_status()
        except QuirelogError as error:
            if error.code != "not_found":
                raise
            return False
        return True
