# A worker does not start on Node.js 24

**Status.** Fixed.

**Found by** a model developer who ran the TypeScript tests on Node.js 24.16. The package allows every version from 20, but only 20 had run.

**Symptom.** `startWorker` throws `ReferenceError: Cannot access 'engine' from debugger` if a workflow's enclosing scope has a `const` that is not initialized yet, as in `const worker = await app.startWorker(...)`.

**Cause.** The checks of closures read scopes through V8's inspector. Node.js 24 throws for such a variable, where Node.js 20 does not.

**Fix.** Both places that read a scope treat the variable as undefined. The whole TypeScript suite then passed on Node.js 24.16, 430 tests.

**Test.** "runs again if another step has changed what it read" in `clients/typescript/test/worker/transactions.test.ts`, which `.ci/run` repeats on Node.js 24 with the tests of closures.
