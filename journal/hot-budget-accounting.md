# Accounting for the hot tier budget

## Problem

The hot tier must never exceed its budget, a step that has run must not be refused afterwards, and a full tier must still
be able to drain. With 60 servers and 64 MiB over 16 shards, a shard has about 35 KB per server and credit class.
[hot-tier-pressure.md](hot-tier-pressure.md) covers how a shard frees space.

## Decision

A shard limits committed bytes: stored bytes plus unspent credit. Spending credit leaves that sum unchanged, so it cannot
fail. Everything else is checked against a limit for its purpose:

| Purpose | Limit, of the shard's share |
| --- | --- |
| Credit and pins of large sessions | 78% |
| Their growing checkpoints and staged blobs | 82% |
| Credit and pins of small sessions | 90% |
| Their growing checkpoints and staged blobs | 92% |
| Edits that shrink a session once their inputs are released; compactions | 97% |
| The same with only bulk packs (promotions) | 100% |

One shared maintenance reserve would not do: growing checkpoints would fill it, and leave no room for the index of the
promotion that frees space.

## Wrong guesses about credit

- The first version granted spare credit out of a quarter of the free room, to save round trips. Servers that asked early
  could then hold well over a tenth of the share unspent, and steps would be refused with the tier under 75% full. Spare
  credit is now at most 3% in total, and a request states separately the minimum that it needs at once. In the test with
  60 servers and a 4 MiB share, the first refusal comes within one record of 75% use or later. At that size a server
  needs a credit round trip for nearly every step.
- That was not enough. Admitting a step asked for 4 KiB as a minimum, in both classes, which for 60 servers is 480 KiB
  outside the 3%. Admission now only checks the free room that the last grant reported, and a minimum is requested for a
  record that exists.
- Letting a request set a lower balance looked like a cheap way to return credit, but a delayed copy could revoke credit
  that a step relies on. So balances fell only by spending, or after 10 s without a request. But each request renews the
  whole balance, so a slow server kept what it had been granted under a larger budget for as long as it ran steps.
- The next attempt was a separate command that named the grant's sequence number. The state machine's property test
  rejected it: a copy of a request must get the same reply. A request now carries the running total of what its server
  has given up, and the shard deducts the increase. Copies and delayed requests change nothing.

## Lowering the budget

After the budget is lowered below current use, no promotion could store its index. The first fix let shrinking edits use
the previous share until use fitted the new one. The shard then reported a budget that it did not enforce, could exceed it
by any amount up to the old one, and the manual told operators to lower it in steps.

Refusing a budget that does not fit was the alternative. It would make an operator who needs the disk space find the
steps by trial, since only a lower budget makes a shard drain. Instead a shard has a second number, the enforced limit.
It is the share, or while draining the lowest value so far of committed bytes / 0.92, which leaves the usual 8% for
merges and promotions. It is what the shard reports and never exceeds. Steps are judged against the new share at once.

## Limits

Databases under 2 MiB (less in a share under 64 MiB) are never promoted, so a budget smaller than their compressed total
stays full until it is raised. A server that goes silent keeps its credit for 10 s. Session metadata is not counted. On
disk, a partly checkpointed segment keeps up to 256 KiB of dropped records.
