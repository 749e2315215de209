# Foreign keys from the rows that changed

## Problem

SQLite keeps a count of violations, and any violation that disappears cancels another: an imported one, or one that SQLite has miscounted. About 20 bugs came from predicting
when the count is wrong, from SQL text, trigger graphs and a list of imported violations. Two still committed an orphan, and two scanned a ledger for a harmless step.
The update hook, which those fixes used, misses `WITHOUT ROWID` tables, the deletes of `REPLACE` and all old values.

## Design

A new orphan was either written or has lost its parent. The pre-update hook reports both, [in every build](sqlite-build.md). At the end of a step the engine looks up the
written child rows and the removed parent keys. A lookup only clears a key. Any other outcome, such as an orphan, a full record or a failed statement, leads to one comparison of the
key's violations before and after the step. So the verdict has one definition, and imported violations need no list.

| Choice | Alternative | Why |
| --- | --- | --- |
| Record a child row by its rowid or primary key | Its key values | A child that is inserted before its parent and then corrected leaves a value without a parent. Only a scan could clear that. Consecutive rowids also form one range, which is one statement |
| The record only grows | Net counts for each value | The hook does not report rollbacks, so an undone delete would cancel a real insert |
| Check every step | Skip steps that only insert | That is a prediction again: an inserted parent cancels violations, and a statement's own count is not visible |
| Read a virtual parent key from the earlier state | A scan, or a query inside the hook | The hook does not compute virtual columns, and a key in a JSON document is a common use |

`UPDATE OR REPLACE` can corrupt an index if the delete's action changes the row being updated. The hook shows that sequence with its depths, and only then does `integrity_check` run.

## DROP TABLE

The old check compared the step's first and last states to guess whether a `DROP TABLE` would have cascaded. It doubled the postings of a rebuild that created or renamed them in the same step,
and refused one that had detached them. The engine now queries the children when the statement starts.

| Option | Result |
| --- | --- |
| Let SQLite cascade, and refuse if a changed table remains | Not built. A rebuild of both tables would lose every child row without an error |
| Refuse at once | Not built. It breaks scripts that drop all tables, parents first |
| **Refuse unless the step drops the children too, without using them** | Chosen. The schema version tells which drops a rollback has undone |

One difference from SQLite remains. Drizzle turns the pragma on again after its first rebuild, and 0.3.0 documented that its later rebuilds keep their children. Refusing would break those
migrations, and SQLite's result would empty their tables. The rows stay, and the step fails if it then writes that table, which is what doubled them.

**Open.** That check knows the child table by its name. A step that rebuilds the child under another name and restores its rows there commits 4 postings where SQLite has 2.
Refusing each read of the child would also refuse Drizzle's rebuild of a parent and then its child.

## What went wrong

- SQLite traces a foreign key action with its statement's text, and does not trace a statement that it has compiled again. The first action then looked like a new statement, and a corrupt
  index committed. An old test found it.
- With the hook installed, SQLite empties a table row by row. `DELETE FROM` 500,000 rows took 3.1 to 5.0 s, against 0.2 to 0.3 s. The authorizer now removes the hook to compile a
  `DELETE` of a table without keys: 0.19 to 0.38 s. A change feed must keep it installed.
- Longer random runs found three more. After a failed `ALTER` and a `ROLLBACK TO`, a `DROP` was checked against an outdated schema. Beside a column rename, an imported violation could move
  to another column. And under `defer_foreign_keys`, SQLite adds two counts but reports whether either is positive, so a valid step was refused.
- A negative count, as after the repair of several imported violations, shows only at `COMMIT`. The engine then resets it, because it has checked the rows.

## What an independent model tester found

| Find | Cause | Fix |
| --- | --- | --- |
| A corrupt index and an orphan committed | In a trigger, `UPDATE OR REPLACE` deleted two rows of a `WITHOUT ROWID` table. All its rows have the rowid 0, so the second delete overwrote the depth of the first one's action | Deletes record no depth |
| A `DELETE` did not cascade, and rows were doubled | The closure had ignored the error of `DROP TABLE` on a view. SQLite refuses that after the authorizer has turned enforcement off, and nothing turned it on again. A test even expected the `DELETE` to fail | `sqlite.c` makes SQLite's two checks first. Turning enforcement on at the `DELETE` is too late: SQLite has chosen its plan before it calls the authorizer |
| An imported violation hid a new orphan in another table or column | All renamed, rebuilt and dropped tables formed one group, and so did the columns of a rebuilt table | A rename keeps the table's rowid in `sqlite_schema`, which identifies it exactly. A rebuilt table and its columns match by name first |
| The orphan `'5'` hid a new orphan 5 | Values were compared as text | Types count too, unless the table was rebuilt. The random tests' oracle had the same flaw |
| With enforcement off, a parent with the key `'Inf'`, or with malformed UTF-16, could be deleted | The lookup's value did not convert back to the child's | The lookup includes the infinities, and such text causes the full comparison |

A rebuild that also renames leaves no record of where a row came from: a copy and a new row with the same value give the same file. So the dropped and the created tables, or columns, whose
names match nothing still form one group. A violation can also move to another row with the same key value, which is equal to an update of that row's other columns.

**Open.** The authorizer does not report the columns of `USING` or `NATURAL`. A join that reads no other column of a child table, between the `DROP` of its parent and its own, sees the rows that
SQLite would have deleted. The statement's bytecode would show the table, at the cost of compiling it again.

## Tests

`QUIRELOG_TEST_SEED_COUNT=200` runs six generators of 80,000 steps each against plain SQLite, `foreign_key_check` and `integrity_check`. They cover `REPLACE`, collations, trees, DDL,
imported violations and rebuilds. 306,940 steps committed, each with SQLite's rows and no new violation. 23,070 were refused that plain SQLite commits, and each of those was invalid.

## Cost

`benches/post_invoice.rs`, in the `dev` profile on a loaded machine, with both binaries running at once. The machine has no instruction counters, and valgrind crashes in rustix's reading of the vDSO.

| Case | Before, us per step | After |
| --- | --- | --- |
| `shared pool, 1 thread`, which has no foreign keys | 41.0, 44.6, 42.1 | 38.0, 41.7, 34.0 |
| `foreign keys`: three postings with two keys each | 44.2, 39.1, 38.6 | 51.2, 44.0, 42.4 |

At a load average of about 90, the first case took 45, 46 and 33 us before and 48, 60 and 48 after, so these times cannot resolve a few percent. In `perf` samples, the new work is about 4% of a step without keys.
With keys it is about 12%: 7.5% for the lookups, and 3.9% for the hook. That is the price of not trusting the count. Rust is barely optimized in this profile, and a release build was not measured.
A faster version would keep the record's buffers and the lookup's statement from step to step.
