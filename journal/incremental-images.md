# Images of a session whose promotions are behind

## The problem

An image names all hot packs of its session, and a busy session gets one for every 12 MiB. In an outage of the bucket nothing bounds those packs, so the
[archiver's memory grew with them, and its uploads with their square](bug-backup-images-exhaust-memory.md). The options were compared on paper.

## Memory

| Option | Result |
| --- | --- |
| Reserve the image's size from a budget | An image of 2 GB fits none |
| Split an image over segments | A segment's key is a range of events, and an image is one event |
| **Read each blob from the shard when the upload reaches it, and upload a segment over 48 MiB in parts** | Chosen. The stored bytes are the same, so it needs no cluster version |

A blob that turns out to be lost aborts the upload, and the segment is built again with that image [rebuilt](bug-rebuilt-image-exceeds-a-frame.md). After an outage every shard has a full segment, so
only four segments of a process may exceed 4 MiB at once. An idle session with a large image gets no image object, and stays in the bases.

## Bytes

| Option | Result |
| --- | --- |
| Skip the images that records can replace | A restored tail must fit in a frame, and a staged commit has no records |
| Upload hot packs as bulk objects, and name them as cold | The previous release could read that, but the shard would not retain the objects |
| The shard says which packs are new | New replicated state, or else it knows only the images that are still queued |
| An image has the offsets of earlier blobs | They depend on how a replaced archiver cut its segments, and its late PUT can change them |
| **An image leaves out the blobs of the session's previous image after the same base** | Chosen. A reader finds them by pack id, in whichever segments it has joined. Periods still expire one by one, and a purge zeroes all of a session's extents |

Only images of 16 MiB or more are incremental, so a healthy cluster writes what it did. An image is complete again once its chain would exceed twice its blobs, which bounds what a reader loads.
The archiver remembers the previous manifests only in memory, and a new one starts with a complete image.

**The same key must get the same bytes**, or a late PUT would move the extents under a reader. But one archiver may know the previous image and its rival not. Looking it up in the archive would read
that whole image to verify it. Instead the key decides: a complete large image ends its segment, and an incremental one never does. At the end of the queue it waits for the next event, which a cut supplies
within a second, and otherwise becomes complete.

The previous release cannot decode the new entry, so it waits for cluster version 6. Until then the memory is bounded, and the uploads are still quadratic.

## Tests

`crates/pages/tests/owner/backup_images.rs`. In `random_archivers_keep_every_state_and_write_the_same_bytes_to_each_key`, archivers are replaced and rivals upload without acknowledging, while bases start and packs die.

## Left open

Readers still hold a whole state in memory: a restore, a [query of a past state](bug-past-state-of-a-backlog-exhausts-memory.md) from the outage, and the rebuild of a damaged image.
A staged commit still pays the backup's throttle for its whole image.
