# An imported sender reused sequence numbers after a forced recovery

**Found by** an independent model tester of the operator's tools.

**How it showed.** A ledger from a restored cluster was imported into a new one. A forced recovery there lost one of its messages. Its next transfer was debited, and dropped by the receiver as a duplicate.

**Cause.** A sender skipped its lost history by moving to the start of its shard's generation. The imported `last_sequence` was past that already.

**Fix.** The sender records the generation of its last message, and skips at least 2^32 numbers for each generation since. An import clears the record.
A skip of a fixed size would repeat if a second recovery lost the first skip. A skip of a whole generation would defeat the rule of version 0.2.0.

**Test.** `imported_sender_skips_the_sequences_of_every_lost_history`.

**Cost.** In a recovered or restored shard, one row for each sender and one lookup for each message. An imported sender's lost history must have fewer than 2^32 messages.
