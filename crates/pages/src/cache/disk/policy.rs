//! How much disk the cache may use, and which blocks leave when it uses more. No I/O.
//! journal/local-copy.md has the measurements.

use super::table::{BlockTable, MAX_USE_COUNT};

/// Free space that no cache takes, whatever its configured size: a tenth of the file system, up to this.
const MAX_RESERVED_BYTES: u64 = 1 << 30;
/// Without a configured size, a cache holds at most this many times the space that is still free. One process takes
/// four fifths of an empty disk, and N processes converge to equal shares of 4 / (4N + 1) without knowing of each other.
const USED_TO_FREE_RATIO: u64 = 4;

/// Of the file system's `total_bytes`, this cache has `used_bytes`, and `available_bytes` are free.
pub(super) fn compute_capacity_bytes(
    configured_bytes: Option<u64>,
    total_bytes: u64,
    used_bytes: u64,
    available_bytes: u64,
) -> u64 {
    let usable_bytes = (used_bytes + available_bytes).saturating_sub(MAX_RESERVED_BYTES.min(total_bytes / 10));
    configured_bytes.unwrap_or(usable_bytes / (USED_TO_FREE_RATIO + 1) * USED_TO_FREE_RATIO).min(usable_bytes)
}

pub(super) struct EvictionCandidate<'a> {
    pub table: &'a BlockTable,
    /// No session has used the pack for a long time, so its use counts are void.
    pub is_idle: bool,
}

/// Returns, for each of `candidates`, the blocks to evict in order to free `target_bytes`: those of idle packs, then
/// those with the lowest use count. Ties go to the earlier candidate and the lower pages, which hold older rows.
pub(super) fn choose_victims(candidates: &[EvictionCandidate<'_>], mut target_bytes: u64) -> Vec<Vec<u32>> {
    let mut victims = vec![Vec::new(); candidates.len()];
    for rank in std::iter::once(None).chain((0..=MAX_USE_COUNT).map(Some)) {
        for (candidate, blocks) in candidates.iter().zip(&mut victims) {
            let get_rank = |use_count| (!candidate.is_idle).then_some(use_count);
            for block_index in candidate.table.list_blocks() {
                if target_bytes == 0 {
                    return victims;
                }
                if candidate.table.get_use_count(block_index).map(get_rank) == Some(rank) {
                    blocks.push(block_index);
                    target_bytes = target_bytes.saturating_sub(candidate.table.get_block_bytes(block_index));
                }
            }
        }
    }
    victims
}

#[cfg(test)]
mod tests {
    use super::*;

    const GIB: u64 = 1 << 30;

    #[test]
    fn processes_on_one_disk_converge_to_equal_shares_and_leave_space_free() {
        let disk_bytes = 131 * GIB;
        let mut used_bytes = [compute_capacity_bytes(None, disk_bytes, 0, disk_bytes), 0, 0];
        assert_eq!(used_bytes[0], 104 * GIB);
        for index in (0..3).cycle().take(300) {
            let available_bytes = disk_bytes - used_bytes.iter().sum::<u64>();
            assert!(available_bytes > MAX_RESERVED_BYTES);
            used_bytes[index] = compute_capacity_bytes(None, disk_bytes, used_bytes[index], available_bytes);
        }
        assert!(used_bytes.iter().all(|size_bytes| size_bytes.abs_diff(40 * GIB) < GIB / 100), "{used_bytes:?}");
    }

    #[test]
    fn configured_size_applies_until_the_disk_is_nearly_full() {
        assert_eq!(compute_capacity_bytes(Some(90 * GIB), 100 * GIB, 0, 100 * GIB), 90 * GIB);
        assert_eq!(compute_capacity_bytes(Some(90 * GIB), 100 * GIB, 10 * GIB, 0), 9 * GIB);
        assert_eq!(compute_capacity_bytes(None, 100 * GIB, 0, GIB / 2), 0);
        assert_eq!(compute_capacity_bytes(None, 1000, 0, 1000), 720);
    }

    #[test]
    fn idle_packs_are_evicted_first_and_then_the_least_used_blocks() {
        let build_table = |use_counts: [u8; 3]| {
            let table = BlockTable::new([10; 3].into_iter());
            (0..).zip(use_counts).for_each(|(block_index, use_count)| table.mark_present(block_index, use_count));
            table
        };
        let tables = [build_table([5, 1, 1]), build_table([1, 0, 2]), build_table([9, 9, 9])];
        let candidates = [0, 1, 2].map(|index| EvictionCandidate { table: &tables[index], is_idle: index == 2 });
        assert_eq!(choose_victims(&candidates, 20), [vec![], vec![], vec![0, 1]]);
        assert_eq!(choose_victims(&candidates, 50), [vec![1], vec![1], vec![0, 1, 2]]);
        assert_eq!(choose_victims(&candidates, 1000).concat().len(), 9);
    }
}
