**Status.** Replaced by [one SQLite in every build](sqlite-build.md).

# SQL math functions

## Problem

`libsqlite3-sys` builds SQLite without `SQLITE_ENABLE_MATH_FUNCTIONS`. This repository set the option in
`.cargo/config.toml`, which Cargo ignores for a dependent crate and for `cargo install --git`. The install check found
that such a build has no `floor` or `pow`. In a cluster of mixed builds, a `transact` step would have recorded "no such
function" as its permanent result, depending on which process owned the session.

## Options

| Option | Result |
| --- | --- |
| Tell users to set `LIBSQLITE3_FLAGS` | Done first. The default build stays wrong |
| Refuse to start without the option | Not built: a plain `cargo install` would give a program that does not run |
| Register the functions only where SQLite lacks them | Not built: the tests would never run that code |
| Always register the engine's own | Chosen: 30 functions in one table |

## Choice

An imported database may have an index on `sqrt(x)`, so results must equal SQLite's exactly. The option stays on in this
repository as the reference: `math_functions_equal_those_of_sqlite` compares every function on about 70 arguments, and
on every pair of them. `acosh`, `asinh` and `atanh` call the C library, as SQLite does. The added cost of opening a
connection was not measured.
