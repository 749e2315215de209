"""Tests for Django's own runner."""

from django.db import connection
from django.test import TestCase, TransactionTestCase

from quirelog.django import use_session

from .models import Account


class RollbackTest(TestCase):
    def test_first_starts_empty(self) -> None:
        Account.objects.create(name="unique")

    test_second_starts_empty = test_first_starts_empty


class FlushTest(TransactionTestCase):
    available_apps = ("books",)

    def test_first_starts_empty(self) -> None:
        Account.objects.create(name="unique").entry_set.create()

    test_second_starts_empty = test_first_starts_empty

    def test_real_sessions_are_out_of_reach(self) -> None:
        with use_session("acme"):
            self.assertEqual(connection.get_session_id(), "test_acme")
