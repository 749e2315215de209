# A damaged session that kept committing could not be opened after a restore

**Status.** Fixed if the backup has the lost hot pack. Otherwise open.

**Found by** an independent model tester of tiers and disk faults, as a lead. A model developer reproduced it on separate processes.

**How it showed.** A hot pack was damaged on every store node, and the session took 80 MB of steps that did not read it. `backup verify` and `backup restore` succeeded.
Each request to the restored session got 503, "frame of 82307577 bytes exceeds the limit of 67108864 bytes".

**Cause.** Each image of such a session was the previous one plus all records since, so its tail never shrank. An open sends the tail in one frame.

**Fix.** The image is the pinned one, with the lost blob from the previous image.

**What remains.** A pack that is lost before any image holds it, or a lost tail, still leaves only the records. The backup has every step, and in the source cluster
a clone of the last LSN turns them into packs.

**Considered, not built.** A restore could checkpoint the tail, but it needs pack ids that are free and the same in a resumed run, and the pages may need far more of the hot tier than the
records that the plan counted. An omission past the limit would drop steps that the backup can still serve by LSN.

**Tests.** `image_takes_a_lost_hot_pack_from_the_previous_image`, and the expected failure `image_that_is_rebuilt_from_records_fits_in_a_frame`, in `crates/quirelog/tests/http/past_state_faults.rs`.
