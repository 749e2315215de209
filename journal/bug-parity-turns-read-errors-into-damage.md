# Parity turned read errors into damage

**Found by** an independent model tester of the fix for unreadable sectors.

**How it showed.** Reads failed with `EIO` for 3 s during a start. The node renamed an intact shard to `N.corrupt` and continued with an empty one.

**Cause.** Unreadable sectors are filled with zeros. If a parity group had an odd number of them, the rebuilt sector was the XOR of an odd number of valid ones, which passes the CRC.
The footer's checksum then failed, which counts as damage.

**Fix.** Parity reads the other sectors of a group without the zero filling, so a second unreadable one is `EIO`. Also, any failed check of a value file is `EIO` if a sector of that read was unreadable.

**Test.** The case of three sectors per group in the unit test of `crates/store/src/disk/unreadable.rs`.

**Cost.** None.
