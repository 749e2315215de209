//! Which packs to merge. The same rules serve both tiers; journal/compaction-policy.md has the measurements.

/// Stored pages may reach this multiple of live pages, in percent, before garbage is collected. The margin below 200
/// covers the garbage that appears while a merge runs.
const MAX_STORED_PERCENT: u64 = 180;
/// The limit is lowered, at most to the second value, so that the next promotion leaves stored pages below the first.
const MAX_EXPECTED_PERCENT: u64 = 190;
const MIN_STORED_PERCENT: u64 = 150;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum MergeGoal {
    /// Bound the pack count and the garbage, at a bounded write amplification.
    Amortized,
    /// Leave no garbage and at most one small pack.
    Complete,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct PackSize {
    pub stored_page_count: u64,
    pub live_page_count: u64,
}

pub(super) struct MergeLimits {
    pub fan_in: usize,
    /// A pack with fewer live pages is worth merging for its size alone.
    pub small_page_count: u64,
    /// Limit on the live pages of one merge, unless a single pack has more.
    pub max_input_page_count: u64,
    /// The pages that the tier is expected to gain at once.
    pub expected_page_count: u64,
}

/// Returns the indexes of the packs to merge next, which is none if no merge is worthwhile. Every merge lowers the
/// number of packs or the garbage, so repeating it ends.
pub(super) fn select_packs(packs: &[PackSize], limits: &MergeLimits, goal: MergeGoal) -> Vec<usize> {
    let find_packs = |predicate: &dyn Fn(&PackSize) -> bool| -> Vec<usize> {
        (0..packs.len()).filter(|&index| predicate(&packs[index])).collect()
    };
    let dead_packs = find_packs(&|pack| pack.live_page_count == 0);
    if !dead_packs.is_empty() {
        return dead_packs;
    }

    let stored_page_count: u64 = packs.iter().map(|pack| pack.stored_page_count).sum();
    let live_page_count: u64 = packs.iter().map(|pack| pack.live_page_count).sum();
    let expected_percent = limits.expected_page_count * 100 / live_page_count.max(1);
    let max_percent =
        MAX_EXPECTED_PERCENT.saturating_sub(expected_percent).clamp(MIN_STORED_PERCENT, MAX_STORED_PERCENT);
    let mut sparse_packs = match goal {
        MergeGoal::Complete => find_packs(&|pack| pack.live_page_count < pack.stored_page_count),
        MergeGoal::Amortized if stored_page_count * 100 > live_page_count * max_percent => {
            find_packs(&|pack| pack.stored_page_count * 100 > pack.live_page_count * max_percent)
        }
        MergeGoal::Amortized => Vec::new(),
    };
    if !sparse_packs.is_empty() {
        sparse_packs.sort_by_key(|&index| (packs[index].live_page_count << 16) / packs[index].stored_page_count);
        return limit_input(packs, sparse_packs, limits);
    }

    let mut small_packs = find_packs(&|pack| pack.live_page_count < limits.small_page_count);
    small_packs.sort_by_key(|&index| packs[index].live_page_count);
    let fan_in = limits.fan_in.max(2);
    let selected_count = match goal {
        MergeGoal::Complete => small_packs.len(),
        // The last run of `fan_in` packs within a factor of `fan_in` in size, with all smaller packs.
        MergeGoal::Amortized => small_packs
            .windows(fan_in)
            .rposition(|run| packs[run[fan_in - 1]].live_page_count <= packs[run[0]].live_page_count * fan_in as u64)
            .map_or(0, |start| start + fan_in),
    };
    small_packs.truncate(selected_count);
    let selected = limit_input(packs, small_packs, limits);
    if selected.len() > 1 { selected } else { Vec::new() }
}

fn limit_input(packs: &[PackSize], mut indexes: Vec<usize>, limits: &MergeLimits) -> Vec<usize> {
    let mut page_count = 0;
    let fitting_count = indexes.iter().take_while(|&&index| {
        page_count += packs[index].live_page_count;
        page_count <= limits.max_input_page_count
    });
    indexes.truncate(fitting_count.count().max(1));
    indexes
}
