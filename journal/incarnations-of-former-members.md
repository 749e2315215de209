# What a node outside a group may tell its members

## Problem

Two bugs had one cause. A [repaired node's start](bug-returning-node-marks-voters-lost.md) marked two intact voters as lost, and a node that had
[heard a duplicate process](bug-stopped-duplicate-stops-shard.md) took a voter out of Raft when it joined. [Incarnations](old-disks.md#two-processes-with-one-node-id)
are ballots, and a replica believed every ballot that any node named. That is right only if all of them come from one sequence that never goes back. Neither held:
members forgot a node that left, so it began again at 1, and a node outside the group accepted ballots that the members had refused.

## Invariant

A node's incarnations in a group only rise, across all its periods as a member. Only a voter's knowledge is evidence of a loss, and only a member's takes a verified replica out of Raft.

## Options

None was timed. Each was tried against the scenarios in `returning_nodes.rs` or on paper.

| Option | Verdict |
| --- | --- |
| Only ignore senders outside the membership | Not enough. A former member joins again as a learner with its table, and a voter that was down throughout is a member all along (`lagging_voter_accepts_nodes_that_left_and_rejoined_on_empty_disks`) |
| Only stop forgetting | Not enough. Disks of 0.4.0 already hold incarnations that their groups have forgotten, and it does nothing about the duplicate |
| Keep one number above all forgotten incarnations, instead of each | A bounded table, but a second kind of entry for 8 bytes a node |
| Derive a new member's incarnation from the log index of its addition | The number has 20 bits for each generation |
| Take a higher number without leaving Raft while a quorum accepts the old one | Changes the fence itself, for a case that the chosen rules end |
| Ignore a learner altogether | It would refuse its leader's messages for good, and never catch up |
| **Never forget, and limit what each sender's knowledge counts for** | Chosen |

## Rules

- A replica keeps the incarnations of former members, and a new member takes the voters' whole tables from their reports.
- A voter's message counts in full. A learner's can make the recipient take a higher number, but marks nothing as lost. An outsider's is dropped by a verified replica if it names a higher one.
  An unverified replica takes the higher number, because it is out of Raft anyway.
- The sender may only seem an outsider, because a successor of the recipient's process has added it. The recipient therefore asks it for a report. A newer membership in that report proves its standing.
- An unverified replica without data that no leader or candidate contacts forgets the other nodes' incarnations. Such a replica stores nothing, so every restart already did that, and no argument for safety rests on its memory.
  The first version forgot only the incarnations, and not when it had last heard each node. It then refused three of four requests as a duplicate's, and four tests of forced recoveries hung.
- A replica learns of its removal from any report, also one that it takes for a fenced process's. Without that, the former member in `former_member_neither_marks_a_voter_as_lost_nor_takes_it_out_of_raft` kept its data for good.

## Cost

No format or message changes. A log record has about 8 more bytes for each node that the group has ever had. Evidence of a loss that only a learner or a former member holds is no longer used.
That matters only if most voters were rolled back at once, and no remaining voter knows.

The model check has one process for each node and never forgets an incarnation, so it had assumed the first rule. It is unchanged.
