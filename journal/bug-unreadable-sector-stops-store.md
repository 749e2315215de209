# One unreadable file stopped a store node at every start

## Who found it

An independent model tester who reproduced the manual's documented limits.

## How it showed

With `EIO` on reads of one value file, the node exited at 3 of 3 starts beside two healthy peers, which took all of its other replicas down too.

## Cause

Only a failed checksum, a short file and a missing file counted as damage. Any other error of a read was fatal.

## Fix

After `EIO`, a read is repeated sector by sector, and a sector that fails again is returned as zeros. Those fail their CRC, so parity, the copies from peers, the
quarantine and the log's detection of lost writes all apply unchanged, to value files, the log and `log-mark`. The background pass reports such a range as
damage, so the file is rewritten. A failed write or sync still stops the node.

Rejected: mapping `EIO` to `Corrupt` for the whole read. One bad 4 KiB block, which parity can rebuild, would then need a peer.

## Test

`value_file_that_cannot_be_read_is_damage_and_stops_no_other_group` in `crates/store/tests/disk/correction.rs`, which fails without the fix, and
`only_unreadable_sectors_are_read_as_zeros` in `crates/store/src/disk/sector.rs`.

## Cost

A device that fails two reads of a sector in a row and then recovers causes a repair that was not needed.
