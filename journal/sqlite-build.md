# One SQLite in every build

## Problem

The [check of foreign keys](foreign-keys-from-changed-rows.md) needs the pre-update hook, which is a compile option. `libsqlite3-sys` sets it only with a feature
that also runs bindgen, and so needs libclang. `LIBSQLITE3_FLAGS` in `.cargo/config.toml` reached only this repository: an application got another SQLite than the one we tested.
That had already cost [30 math functions written in Rust](math-functions.md).

## Options

| Option | Result |
| --- | --- |
| rusqlite's `preupdate_hook` feature | Rejected: every user would need libclang |
| Set the flag here, and scan tables where the hook is missing | Not built. Applications, which are the main users, would get the slow and less tested path |
| The `in_gecko` feature, which links no SQLite, and a vendored source | Not built. It adds 9 MB to the repository, and Cargo's feature unification would break the other crates of a user's workspace |
| TEMP triggers instead of the hook | Not built. They miss the deletes of `REPLACE`, and close the connection at each step |
| Compare the B-tree pages before and after | Not built. A page does not say which table it belongs to |
| **Compile the source that `libsqlite3-sys` bundles once more, in our `build.rs`** | Chosen |

## Choice

`libsqlite3-sys` tells its direct dependents where its source is, and its bindings already declare the hook's functions. Cargo puts a crate before its dependencies on the linker's
command line, and SQLite is one object file. So our archive supplies all its symbols, and the other copy is never loaded. A wrong order cannot mix the two: it is a duplicate
symbol. An application outside the workspace linked with GNU ld and reported the option. The workspace uses the toolchain's default linker. macOS was not tried.

- A build compiles SQLite twice.
- A symbol that only the other copy has would load it. So ours includes the session extension, and `sqlite3_unlock_notify`, which rusqlite's `modern-full` enables. That function is written in
  four lines, because SQLite's version locks a global mutex at each commit.
- With SQLCipher's source we would silently build a SQLite that ignores `PRAGMA key`, so the build script refuses it.
- `libsqlite3-sys` is pinned, and `sqlite.c` does not compile with another version of SQLite. A patch release could otherwise change the internals or the order of callbacks in an application's build alone.
- The engine's math functions are deleted.

## A table that is named like a shadow table

SQLite takes `receipt_content` for a shadow table of the FTS table `receipt` by its name alone, even if it is that table's external content. Defensive mode then makes it read-only.
No public function undoes that, and turning the mode off would expose the real shadow tables. `sqlite.c` clears the flag, at the start of a step and after each statement that follows DDL.

The first version also let a step create a trigger on that table. Its test then failed at the next step: SQLite refuses such a schema when it reads it, so the session was unreadable.
Release 0.3.0 had the same loss through `ALTER TABLE search RENAME TO receipt`, which we confirmed on its binary. A step with DDL beside a virtual table now makes SQLite read
the schema again, and fails if it cannot. A session that was already in that state stays unreadable: `known_issue_session_with_a_trigger_on_a_name_of_a_shadow_table_is_readable`.
A patch that lets SQLite load such a trigger was not built, because it would also load an imported trigger on a real shadow table.

## Patches

Three bugs had no fix outside SQLite, so `build.rs` replaces a few lines of its source. Each must occur exactly once, or the build fails. None changes the file format. A vendored copy was rejected for its 9 MB, and
because a diff against it would hide the changes.

| Patch | Bug |
| --- | --- |
| The progress handler also runs between jumps | [A statement without a loop ignored the step timeout](bug-statement-without-loop-ignores-timeout.md) |
| An update of a table that refers to itself keeps no index entry | [A miscount, and a false `invalid_database`](bug-expression-index-hides-orphan.md) |
| A default that calls a function runs at its first use | [A read created a ledger](bug-preview-shows-values-that-never-commit.md) |
