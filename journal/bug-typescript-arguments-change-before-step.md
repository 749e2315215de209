# A TypeScript transaction got the later values of its arguments

**Found by** an independent model tester of workers.

**How it showed.** A loop that reused one array for three `transact(name, fn, batch)` steps committed 5 and 6 three times, instead of 1 to 6. A short run did the same.

**Cause.** The step kept references, and its function runs after the turn.

**Fix.** `ArgumentSnapshot` copies the arguments at the call. `structuredClone` would lose classes and refuse functions. A copy of every instance would break those with state in a `WeakMap` or in private fields, and a copy of plain data [loses its identity](bug-typescript-argument-copies-lose-identity.md), so every object is passed itself unless it has changed. The hash still reads the originals at the end of the turn, so the journals of sleeping workflows match.

**Test.** `arguments.test.ts`.

**Cost.** Two passes over the arguments. A change of an instance with private state still reaches the function, as does any change while the function is running.
