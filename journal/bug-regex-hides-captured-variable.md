# A quote in a regular expression hid a captured variable

**Found by** an independent model tester, in [the bounded checks](bounded-closure-checks.md) and before any release. Under tsx, a step with `.replace(/"/g, "")` before `results.push(name)` did not pause, and its workflow returned `[]`.

**Cause.** The SDK's own tokenizer took the quote for the start of a string. tsx puts a function on one line, so the rest of its code counted as text.

**Fix.** The tokenizer is deleted, since only a parser can tell a regular expression from a division. For each variable in scope whose name is in the source, the worker appends a character to the name that is invalid only in code, and lets V8 compile the result without running it.
The variable is ignored only if that succeeds, so any other failure counts it as captured.

**Test.** "a variable is found in a one-line function after any mix of literals, and never inside them" in `production-closures.test.ts`, with 100 seeds.

**Cost.** Up to two compilations for each function's source and variable, once in a process.
