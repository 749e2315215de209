//! What the fuzz targets in `src/bin` share. A target that needs a valid file builds one and takes its input as edits
//! to it, so no corpus is stored.

/// Overwrites bytes of `target`. Each three bytes of `edits` are an offset and a value.
pub fn apply_edits(target: &mut [u8], edits: &[u8]) {
    for &[low, high, value] in edits.as_chunks().0 {
        target[usize::from(u16::from_le_bytes([low, high])) % target.len()] = value;
    }
}

/// Fails if `target` has more than 8 MiB allocated at once. libFuzzer's own check needs a sanitizer.
pub fn run_with_allocation_limit(target: impl FnOnce()) {
    let allocated_bytes = allocation_counter::measure(target).bytes_max;
    assert!(allocated_bytes <= 8 << 20, "the input caused an allocation of {allocated_bytes} bytes");
}
