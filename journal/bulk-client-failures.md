# Three failures of the S3 client that were not the service's

## A throttled HEAD

`backup restore` and `verify` gave up after ten attempts under `SlowDown`, and outlasted 20 s of 429. The runner looked for the code in the body, and a HEAD's response has none.
Counting every 503 of a HEAD as `SlowDown` would be a guess, and would hold a restore for ten minutes in a plain outage. So a GET asks for the code, as it already did after a 404. A refused HEAD thus costs two requests.

## Connections that are cut

A model tester had seen a cold export give up while each connection was cut after 0 to 4 MiB. With release 0.3.0 and a ledger of 200 MB, that did not recur in 13 exports of about 115 cuts each. With cuts after 0 to 2 MiB, every export failed.
Each attempt started its range again, so a range was lost if ten connections in a row were shorter than it.

| Option | Why not, or why |
| --- | --- |
| More attempts | Never finishes a range that no connection carries |
| `object_store`'s own resumption | It shares one limit with its retries of whole requests, which the runner must own |
| **Continue the body from where it stopped, for as long as each request delivers a byte** | In `S3Store`, so the backup has it too. The entity tag must be unchanged, since a purge rewrites segments |

Uploads are not resumed within a part.

## Renewal of credentials

`object_store` renews credentials in the last five minutes of their life, inside a request, and returns the error of a failed renewal. Its provider also had the S3 client's settings: no retry, and a timeout of an hour.
A mock issuer on loopback reproduced the failure. The credentials' expiry is not exposed, so the wrapper cannot tell whether the old ones are valid, and does not need to: S3 refuses expired ones.
Requests take the last credentials, and a task renews them, with three retries and a timeout of 10 s. Falling back only after an error was rejected, because an issuer that hangs would still stall every request.
A process that was suspended beyond the expiry sends its first requests with expired credentials, and those fail with a retryable error.

## Afterwards

With these changes, `backup verify` and `restore` outlast 20 s of `SlowDown`, and 8 of 8 exports finish with cuts after 0 to 2 MiB, at about 175 cuts each. Release 0.3.0 had finished 0 of 8.
