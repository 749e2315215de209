# A damaged session that kept committing could not be opened after a restore

**Found by** an independent model tester of tiers and disk faults, as a lead. A model developer reproduced it on separate processes.

**How it showed.** A hot pack was damaged on every store node, and the session took 80 MB of steps that did not read it. `backup verify` and `backup restore` succeeded.
Each request to the restored session got 503, "frame of 82307577 bytes exceeds the limit of 67108864 bytes".

**Cause.** Each image of such a session was the previous one plus all records since, so its tail never shrank. An open sends the tail in one frame.

**Fix.** The image is the pinned one, with the lost blob from the previous image.

A pack that is lost before any image holds it, or a lost tail, still leaves only the records. So a store node now sends a response that exceeds a frame in parts of 1 MiB, with other responses
between them (`protocol/src/net/response_parts.rs`). That covers the open, a snapshot, and the restored cluster's own archiver. The first checkpoint then turns the tail into packs.

**Rejected.** A restore could checkpoint the tail, but it needs pack ids that are free and the same in a resumed run, and the pages may need far more of the hot tier than the
records that the plan counted. An omission past the limit would drop steps that the backup can still serve by LSN. A larger frame would hold up a connection's pings until the client closed it.

**Tests.** `image_takes_a_lost_hot_pack_from_the_previous_image` and `restored_session_whose_rebuilt_tail_exceeds_a_frame_opens_and_is_checkpointed`, in `crates/quirelog/tests/http/past_state_faults.rs`.
Those use no connection. `reply_that_exceeds_a_frame_arrives_directly_and_through_a_relay`, in `crates/protocol/tests/protocol/client.rs`, fails without the parts.
On separate processes, a restored session of 80 MiB failed in three of three runs without them, and the restored cluster's backup had no restorable time. With them it opened in two of two.

**Cost and limits.** One kind of response, on connections of version 4. A connection carries one such response at a time, and a second gets `unavailable`, as all did before. The whole tail is in
the memory of both ends. A process of 0.2.0 that gets a part through an upgraded relay cannot decode it, and reconnects until its request times out.

**A slow link.** An independent model reviewer opened a restored session of 80 MiB at 100 Mbit/s, but in none of six attempts at 50 Mbit/s: each retry met the transfer that had timed out and still ran.
Each part now restarts the timeout of its request. The test is `reply_that_exceeds_a_frame_arrives_over_a_slow_link`.
