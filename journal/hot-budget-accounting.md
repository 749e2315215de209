# Accounting for the hot tier budget

## Problem

The hot tier must never exceed its budget, a step that has run must not be refused afterwards, and a full tier must still
be able to drain. With 60 servers and 64 MiB over 16 shards, a shard has about 35 KB per server and credit class.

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
promotion that frees space. These limits are reasoned, not tuned under load.

## Wrong guesses

- The first version granted spare credit out of a quarter of the free room, to save round trips. Servers that asked early
  could then hold well over a tenth of the share unspent, and steps would be refused with the tier under 75% full. Spare
  credit is now at most 3% in total, and a request states separately the minimum that it needs at once. In the test with
  60 servers and a 4 MiB share, the first refusal comes within one record of 75% use or later. At that size a server
  needs a credit round trip for nearly every step.
- Letting a request lower a balance looked like a cheap way to return credit, but a delayed copy could revoke credit that
  a step relies on. Balances fall only by spending, or after 10 s without a request; a server trusts a grant for 5 s.
- A fixed floor of 2 MiB for the promotion threshold lets two sessions fill a 4 MiB share for good. The floor is now the
  least of 2 MiB, a quarter of the configured threshold, and 1/32 of the share.
- After the budget is lowered below current use, no promotion could store its index. Shrinking edits therefore use the
  previous share until use fits the new one.

## Limits

Databases under the floor are never promoted, so a budget smaller than their total stays full until it is raised. Session
metadata is not counted. On disk, a partly checkpointed segment keeps up to 256 KiB of dropped records.
