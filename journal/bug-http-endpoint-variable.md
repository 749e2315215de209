# An `http://` URL in `AWS_ENDPOINT_URL` failed

**Found by** an independent model tester of bulk storage.

**How it showed.** Every request failed with "builder error".

**Cause.** Plain HTTP was allowed only with `--bulk-endpoint`.

**Fix.** It is allowed whenever the chosen endpoint starts with `http://`.

**Test.** `endpoint_variable_may_name_a_service_without_tls` in `crates/cli/tests/end_to_end/bucket_gateway.rs`.

**Cost.** None.
