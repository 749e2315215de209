# A libSQL URL without its final slash reaches another session if the id ends with `/db`

**Status.** Open. No fix keeps the URLs of 0.4.0 working.

**Symptom.** `@libsql/client` with the URL `/libsql/acme%2Fdb/db` inserted a row into the session `acme`, without an error. It takes two mistakes: the id `acme/db` is refused at its correct URL,
and a missing slash is refused for an id without such a segment.

**Cause.** The client decodes `%2F`, and drops the last segment of [the URL](libsql-endpoint.md#the-url). Its request for `/libsql/acme/db/v2/pipeline` is then identical to a correct one for `acme`.

**Not fixed.** No check in the server can tell the two apart. Another fixed segment than `db` moves the problem to other ids. A URL with the id in an encoding that has no slash would end it,
but only if the present form were withdrawn, and every application's URL with it. Refusing the request for `acme` while a session `acme/db` exists would let any writer of that id stop a correct program,
and would still miss an `acme/db` that is yet to be created. A token whose prefix excludes the shorter id gets the request refused.

**Test.** `known_issue_url_without_its_last_slash_reaches_no_ledger_if_the_id_ends_with_db` in `tools/libsql/test/client.test.ts`, on real processes.
