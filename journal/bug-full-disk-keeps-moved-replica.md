# A store node with a full disk cannot delete a replica that has moved away

**Status.** Open. The shards serve without that node, and nothing is lost.

**Found by** the model developer of [the wait for space](repair-within-capacity.md#a-full-disk).

**Cause.** By reading: the deletion installs an empty map, which creates files. It also waits behind the group's flush, which itself waits for space and holds the value files open.

| Option, not built | Why |
| --- | --- |
| A reserve file that the deletion frees | The log's waiting writes, up to 64 MiB for each shard, would take that space first |
| Unlink the files without installing a map | Frees nothing while the flush holds them. The flush would have to fail, and no caller can undo a failed write |

**Related.** A replica's size is estimated from its current hot bytes, so near a disk's limit a swing of over 10% can move it back and forth. Each move is correct for the report that caused it.

**Test.** None. It needs a file system that can fill, which the tests cannot mount.
