# A restore into another shard count

## The problem

The shard count was permanent. A cluster that was created with three shards left new nodes empty, and a restore of 2 shards into 8 was refused. A session's shard is `slot % shard_count`, and
uids and pack ids have their shard in the top bits, above a sequence that only that shard keeps unique.

## What names a shard's numbers

| Number | Stored in | May it change? |
| --- | --- | --- |
| uid | Commit records, object keys | Yes. It must follow the id's tombstone, and precede the shard's new generation |
| Pack id | Manifests, object keys. Neither a pack nor a delta contains one | Yes. The restore copies each object to a new key anyway |
| Tombstone | The bindings of messages and calls **inside other sessions' databases**, and clients' bound sequences | No. A higher one drops messages to a session that was created again. A lower one lets a late write from before the delete through |
| Epoch, timeline, outbox sequence | Records, replies, outboxes | They only need to rise, which a later generation ensures |

## The options for new ids

They were compared by reasoning, not by measurement.

| Option | Result |
| --- | --- |
| Let the target shard allocate them | The objects are copied before the shard knows the session, so it needs a reservation for each. An interrupted restore would copy them again under other ids |
| Number the sessions of the plan | A purge between two runs changes the plan, and with it the numbers. Pack ids are unknown until the images are loaded |
| One generation for each source shard | There are 250 generations for the life of the data |
| **Interleave the counters** | A pure function of the two counts. With *g* their greatest common divisor, a target gets sessions from *n* / *g* sources, and counter *c* of source *s* becomes *c* × *n* / *g* + *s* / *g* |

The last needs no state and no new command, so every rule for an interrupted restore holds as it did. For an equal count it is the identity, so there is one code path. For a multiple, only the shard bits change.
A process that follows a backup can convert each later image or record by itself. Its cost is the range: 39 bits, divided by *n* / *g* in each restore that merges. Beyond that it refuses.

## Tombstones

Merged shards bring equal tombstones for different ids. A shard stored each under its sequence alone, so one would have overwritten the other on disk. The key now has a hash of the id too, and a change deletes the key
of the earlier releases. The first attempt used the id itself, which exceeds the limit on a key's length.

## Reading

Each source shard's archive is still read once, in the same batches, and each session goes to its target from there. Reading by target would fetch every segment once for each of its targets.

One run restored 20,000 sessions (213 MiB hot) from 2 shards into 8 in 6.0 s, with 49 GETs. It used the test profile's build, 30 ms of bucket latency and a shared machine at a load average of about 40,
so it shows that the requests do not multiply, and not how fast a restore is.
