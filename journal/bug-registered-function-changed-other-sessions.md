# A closure's SQL function corrupted another session's index

**Found by** an independent model tester of the embedded library.

**How it showed.** A closure registered `lower` with any number of arguments. Another session with the same schema then stored a duplicate under a unique index on `lower(name)`.

**Cause.** The sandbox allows a function by its name, and a connection was closed only if a registration had expired its statements. SQLite does that for a replacement, but not for an overload.

**Fix.** `sqlite.c` wraps the registration functions that rusqlite calls. In a step, a function with an allowed name is refused, since it would also corrupt the session's own index. Any other function, collation or module closes the connection after the step.
Comparing the connection's function table after each step would have cost every step.

**Test.** `isolation::registered_functions_do_not_reach_other_steps`.

**Cost.** A closure that replaced a built-in function for one step now gets an error.
