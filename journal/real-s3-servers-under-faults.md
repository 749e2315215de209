# The fault tests on real S3 servers

## Problem

Only the end-to-end tiering tests could use a real server. Faults, request counters and the count of overwritten keys were routes of the emulator, so every
fault, backup, restore and erasure test ran on a server that this project wrote, from the same reading of S3 as its client.

## Options

| Option | Result |
| --- | --- |
| A server for each test cluster, as its `s3` node | Not built. It injects only kills, and SeaweedFS instances share sockets |
| A proxy inside the test process | Not built. Tests kill and restart the `s3` node, and only Rust tests could use it |
| Forward the client's signature unchanged | Not built. Each cluster needs a bucket of its own, and many tests name the bucket `quirelog` in unsigned requests |
| **`quirelog s3 --upstream`** | Chosen. It maps the bucket, signs again, and shares its faults and counters with the emulator. One variable moves every local cluster |

Signing again would hide a fault in the engine's own signatures. So the tiering tests and the in-process backup and erasure tests go to the server directly.
Object counts come from the server's listing, because a forwarder that is killed between a write and its record would miscount.

At first 19 of 278 tests on real processes failed on MinIO. All of them read the emulator's files, or load a fixture into its directory. A new bucket now starts with the
directory's objects, and three backup tests damage and search objects through the S3 API. Four tests that need the files stay on the emulator.

## What it found

One difference: [a copy of a missing object on SeaweedFS](bug-copy-of-a-missing-object-on-seaweedfs.md). [Testing](../docs/testing.md#against-another-s3-server) has the runs.

The second run on SeaweedFS, beside two runs of the harness, failed two other tests. Its log had over 200 errors of the form "the client connection is closing", and it
answered the creation of a bucket and a test's own listing with 500. The forwarder now retries its own requests. The in-process tests share the engine's client, which leaves
retries to its callers, so their own requests can still fail there. MinIO gave no such error, and its instances share nothing, so it is the one that runs in CI.
