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

The first version of that query still excused two scripts whose result differs from SQLite's: one that drops the children later without using them, and one that had the pragma off earlier,
as Drizzle's do, unless it then writes the child table. Each excuse needed to know what later statements do, and each had a hole:

- The second knew the child by its name. A step that rebuilt the child under another name and restored its rows there committed 4 postings where SQLite has 2.
- The first relied on the authorizer, which does not report the columns of `USING` or `NATURAL`. Such a join saw rows that SQLite would have deleted.

A third suspicion was wrong. SQLite 3.55 reports each source column to the authorizer before it uses the transfer optimization for `INSERT INTO a SELECT * FROM b`.

| Option | Result |
| --- | --- |
| Let SQLite cascade, and refuse if a changed table remains | Not built. A rebuild of both tables would lose every child row without an error |
| Find later uses in the bytecode | Not built. It closes only the second hole. The doubling script is Drizzle's own plus one `INSERT`, so any rule that tells them apart guesses at intent |
| Ignore `ON` after `OFF`, as SQLite does within a transaction | Not built. The doubling script still doubles |
| Run the `DROP` with enforcement and watch the pre-update hook | Not built. It deletes row by row, and a key without an action would stop Drizzle's later rebuilds |
| **Fail the statement if an action matches a row** | Chosen. Nothing depends on later statements, so the authorizer's record of used tables and the walk over grandchildren are gone |

The price is two refusals of scripts that 0.3.0 took: dropping a parent before its cascading child, and Drizzle's second rebuild if that table has cascading child rows. SQLite's shell empties the
child table for that script, so it is ambiguous, and the error says which line to move. The common shape, a parent and then its child, is unaffected.

The statement itself fails, and not the step at its end, because a client in an interactive transaction reads results between statements. No public function fails one statement from the trace callback:
an interrupt rolls back the transaction, and the authorizer runs too early to see the rows. So `sqlite.c` points the program's first jump at its `OP_Halt`, and expires it.

That also refuses a `DROP TABLE` which a later `ROLLBACK TO` would undo. When it starts, nothing says that the rollback will come, and a query before it would return child rows that SQLite has deleted.
A closure or a client could commit that answer after the rollback. The test is `drop_is_refused_in_a_savepoint_that_is_rolled_back_later`.

The rewrite found three more ways to skip an action, each of which has a test:

- A `DROP TABLE IF EXISTS` that was compiled before its table was created was never checked.
- A key of a table to itself was ignored, although its action can fire a trigger, or the `ON UPDATE` action of another table.
- An action compares with the collation of the parent's column, and the check with that of its index. I first also assumed that an action ignores the parent's affinity, as a trigger's `OLD` does. The random test refuted that on its first seed.

### A registered migration from Drizzle

An independent model tester changed a column in each of `account`, `invoice` and `line`, which cascade in that order. drizzle-kit 0.31 put `ON` after the first rebuild. `migrations apply` accepted the file,
because its trial has no rows, and the session with a line then answered `migration_failed` to everything. No row changed, and `apply --replace` ends it. This is open:

| Option | Why not |
| --- | --- |
| Refuse in the trial as if the tables had rows | It refuses the whole history of a project that starts with empty sessions, and `DELETE` before `DROP TABLE` |
| Keep the pragma off for a file with Drizzle's comments, as its libSQL migrator does | A guess: its migrator for `better-sqlite3` cascades on the same file |
| Refuse that way only in a migration that is appended while its prefix has sessions, and only an enforced drop of a cascading parent that the script recreates without a `DELETE` | Untried. It would admit a new project's history |
| Try a new migration on copies of real sessions before it takes effect | It would find every failure that depends on data, but is a new mechanism. Not built |

The same tester compared `DROP TABLE` with `DELETE` for 576 combinations of key types and values, and they agreed. SQLite 3.40 differs in over 100 of them, since its actions ignore the parent's affinity.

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

## Tests

`QUIRELOG_TEST_SEED_COUNT=200` runs six generators of 80,000 steps each against plain SQLite, `foreign_key_check` and `integrity_check`. They cover `REPLACE`, collations, trees, DDL,
imported violations and rebuilds. 306,940 steps committed, each with SQLite's rows and no new violation. 23,070 were refused that plain SQLite commits, and each of those was invalid.

The generators missed the two holes of `DROP TABLE` because they never wrote `ON` or `USING`. Now they do, and on the earlier code they find the two at seeds 11 and 14. A seventh varies the types and collations of a dropped key. The oracle tries each
`DROP TABLE` in plain SQLite under a savepoint, and the engine must refuse exactly those that change another table.

## Cost

`benches/post_invoice.rs`, in the `dev` profile on a loaded machine, with both binaries running at once. The machine has no instruction counters, and valgrind crashes in rustix's reading of the vDSO.

| Case | Before, us per step | After |
| --- | --- | --- |
| `shared pool, 1 thread`, which has no foreign keys | 41.0, 44.6, 42.1 | 38.0, 41.7, 34.0 |
| `foreign keys`: three postings with two keys each | 44.2, 39.1, 38.6 | 51.2, 44.0, 42.4 |

At a load average of about 90, the first case took 45, 46 and 33 us before and 48, 60 and 48 after, so these times cannot resolve a few percent. In `perf` samples, the new work is about 4% of a step without keys.
With keys it is about 12%: 7.5% for the lookups, and 3.9% for the hook. That is the price of not trusting the count. Rust is barely optimized in this profile, and a release build was not measured.
A faster version would keep the record's buffers and the lookup's statement from step to step.
