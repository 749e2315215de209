# Django's relations and iterators still wrote to another ledger

**Found by** an independent model tester, who tested the preceding fixes of the drivers.

**Symptom.** In 7 of 18 cases an object of one session changed another: a continued `iterator()`, `remove` and `set` of related managers, generic relations, and `QuerySet.create`.

**Cause.** [The binding](bug-django-object-wrote-to-other-ledger.md) checked where Django asks its router or builds a filter from an instance. These paths read the key directly, build another query, or build an instance after the selection has changed.

**Fix.** Every related manager checks its arguments and binds its `QuerySet` to its instance. An iterator builds its rows in the session of its query. `create`, the bulk methods and the operators `|`, `&` and `^` respect their `QuerySet`'s binding.
Checking each read of a primary key would cover all paths at once, but would also refuse logging an id or copying a row.

**Tests.** `test_django_binding.py`.

**Cost.** Each row that a query builds sets and resets a context variable. Not measured.
