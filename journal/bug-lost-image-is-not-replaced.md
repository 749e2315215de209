# A lost image object stayed lost while its session was idle

**Found by** the model developer of [idle images](idle-images.md), as a limit of that design.

**Symptom.** After the bucket had lost the object, every later base named it again. `verify` reported it, and a restore left the session out, although the store nodes had it.

**Cause.** Only a change of the session retired its image.

**Fix.** With each sweep that finds a new base, the archiver compares that catalog with a listing of the shard's objects, and confirms each absent or resized one with a HEAD. `ReplaceImages` then retires it, so the next base copies the session.
Finding other damage would take a GET for each idle session, which is what `verify` does. An offloaded session's packs have no second copy, so their loss has no repair.

**Cost.** One command at cluster version 6. At most once for each base and sweep, a read of the catalog and one LIST for each thousand objects.

**Test.** `lost_image_is_replaced_although_its_session_stays_idle` in `crates/quirelog/tests/http/idle_images.rs`.
Its first form polled the verification, which takes 10 s while an object is missing, until the old bases had expired. That exceeded its 60 s on MinIO in every run, although the image had been replaced at once.
It now waits for the new object, lets those bases expire, and then requires the same clean verification and restore.
