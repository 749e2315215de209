**Status.** Fixed.

# Back restored the console's token after Sign out

**Found by** an independent model tester of the console, in 6 of 6 tries.

**Symptom.** Sign in, leave for another site, follow its link to the console, sign out, and go back twice. The rows were shown, and a write committed under the signed-out name.

**Cause.** The first page was in the back/forward cache with its own copy of `sessionStorage`, which the sign-out in the later page did not change. The tests missed it because Playwright turns that cache off.

**Fix.** A sign-out stores a random id in `localStorage`, and a token counts only under the id that it was stored with. A page that sees the id change clears itself and reloads. That also covers duplicated and restored tabs.
`Cache-Control: no-store` was rejected: whether it keeps a page out of the cache is up to the browser, and it does nothing for those tabs.

**Cost.** Sign out now ends the access of every tab of that browser, also one with another token.

**Tests.** Two in `crates/console/test/browser/tokens.test.js`. All browser tests now run with the cache on.
