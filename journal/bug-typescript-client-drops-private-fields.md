# The TypeScript client sent an instance with private fields as `{}`

**Found** by a model that checked TypeScript for [Python's changed values](bug-python-message-changes-value.md). A worker refuses every instance. But a client's input, signal or keyed result with a `class Money { #cents }` or a promise became `{}`, and an invalid `Date` became `null`.

**Cause.** `stringifyJson` refused only a `Map`, a `Set` and a number that is not finite.

**Fix.** It also refuses an invalid `Date`, and an instance without `toJSON` that has no public field and is native, or has private fields or getters. The first version also refused an instance whose optional fields were all unset, and an empty `Uint8Array`. One that has both kinds of field is still sent with its public ones, as by `JSON.stringify`.

**Test.** "a random value comes back equal from a worker or a client, or is refused" in `clients/typescript/test/worker/payloads.test.ts`.

**Cost.** One more check for each object that a client encodes.
