# `query-all` omitted live sessions without an error

Found by an independent model tester of the command line.

**Symptom.** Behind nginx with a path prefix, `session query-all` printed one of three sessions and exited with 0. `migrate-all` shares the code.

**Cause.** Such a proxy decodes `%2F`, so the id `acme/2025` matched no route. The commands took every `not_found` and `session_deleted` for a delete since the listing.

**Fix.** After either code, they list that id again, and omit the session only if its `uid` is gone. Otherwise they report the error. The manual now says how a proxy must forward the path.

**Test.** `a_command_for_all_sessions_omits_one_only_if_it_is_no_longer_listed`.

**Cost.** One more request for each session that is deleted during the command.
