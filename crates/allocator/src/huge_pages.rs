//! Backs a growing heap with 2 MiB pages, from a thread of its own.
//!
//! Huge pages save up to a tenth of a step's CPU time. But the fault that maps one takes 8 ms in some virtual machines, so no other
//! thread may take it. They stay disabled for the process, except while this thread maps the regions that mimalloc is about to
//! use. A region that it reaches too late has small pages. journal/step-path.md has the measurements.

use std::collections::BTreeSet;
use std::ffi::c_ulong;
use std::ops::Range;
use std::sync::Once;
use std::time::{Duration, Instant};
use std::{io, ptr};

use libmimalloc_sys::{mi_any_heap_contains, mi_option_arena_purge_min_size, mi_option_set};

const REGION_BYTES: usize = 2 << 20;
/// mimalloc grows at a few addresses at once, and each gets this many regions ahead.
const LEAD_REGION_COUNT: usize = 6;
/// A smaller heap mostly fits the TLB.
const MIN_HEAP_BYTES: usize = 64 << 20;
/// The interval of the checks while the heap grows.
const GROWTH_INTERVAL: Duration = Duration::from_millis(25);
const IDLE_INTERVAL: Duration = Duration::from_secs(1);

/// Starts the thread on the first call. Free memory then returns to the operating system only in whole regions.
pub fn start_huge_page_thread() -> io::Result<()> {
    static START: Once = Once::new();
    let mut result = Ok(());
    START.call_once(|| {
        let is_available = std::fs::read_to_string("/sys/kernel/mm/transparent_hugepage/enabled")
            .is_ok_and(|modes| !modes.contains("[never]"));
        // SAFETY: `sysconf` has no preconditions. With other base pages, a huge page has another size.
        if is_available && unsafe { libc::sysconf(libc::_SC_PAGESIZE) } == 4096 {
            // SAFETY: the option is an integer, in KiB, that mimalloc reads on each use.
            unsafe { mi_option_set(mi_option_arena_purge_min_size, (REGION_BYTES >> 10) as _) };
            result = std::thread::Builder::new().name("huge-pages".to_owned()).spawn(follow_heap).map(drop);
        }
    });
    result
}

fn follow_heap() {
    let (mut visited_regions, mut grown_at) = (BTreeSet::new(), Instant::now());
    loop {
        let mappings = list_large_mappings(&std::fs::read_to_string("/proc/self/maps").unwrap_or_default());
        let listed_at = Instant::now();
        while listed_at.elapsed() < IDLE_INTERVAL {
            // SAFETY: it accepts any address, and only looks it up.
            let is_used = |region| unsafe { mi_any_heap_contains(ptr::without_provenance(region * REGION_BYTES)) };
            for region in choose_regions(&mappings, &mut visited_regions, is_used) {
                map_huge_page(region);
                grown_at = Instant::now();
            }
            std::thread::sleep(if grown_at.elapsed() < 5 * IDLE_INTERVAL { GROWTH_INTERVAL } else { IDLE_INTERVAL });
        }
    }
}

/// Returns the numbers of the whole regions in each run of adjacent anonymous, writable mappings.
fn list_large_mappings(maps: &str) -> Vec<Range<usize>> {
    let parse_line = |line: &str| {
        let [range, "rw-p", _, _, "0"] = line.split_whitespace().take(5).collect::<Vec<_>>()[..] else { return None };
        let (start, end) = range.split_once('-')?;
        Some(usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?)
    };
    let mut mappings = Vec::<Range<usize>>::new();
    for mapping in maps.lines().filter_map(parse_line) {
        match mappings.last_mut() {
            Some(last) if last.end == mapping.start => last.end = mapping.end,
            _ => mappings.push(mapping),
        }
    }
    mappings.retain(|mapping| mapping.len() >= MIN_HEAP_BYTES);
    mappings.into_iter().map(|mapping| mapping.start.div_ceil(REGION_BYTES)..mapping.end / REGION_BYTES).collect()
}

/// Returns the regions that closely follow one in use, and that were neither in use nor returned before.
fn choose_regions(
    mappings: &[Range<usize>],
    visited_regions: &mut BTreeSet<usize>,
    is_used: impl Fn(usize) -> bool,
) -> Vec<usize> {
    let mut candidates = Vec::new();
    for mapping in mappings {
        let mut lead_end = 0;
        for region in mapping.clone() {
            if is_used(region) {
                visited_regions.insert(region);
                lead_end = region + LEAD_REGION_COUNT;
            } else if region <= lead_end {
                candidates.push(region);
            }
        }
    }
    let is_heap_large = visited_regions.len() * REGION_BYTES >= MIN_HEAP_BYTES;
    candidates.retain(|&region| is_heap_large && visited_regions.insert(region));
    candidates
}

/// After any failure the region gets small pages.
fn map_huge_page(region: usize) {
    let start = ptr::without_provenance_mut(region * REGION_BYTES);
    let (zero, one): (c_ulong, c_ulong) = (0, 1);
    // SAFETY: none of these calls changes the contents or the protection of memory, whatever is mapped at `start` by now.
    unsafe {
        let was_disabled = libc::prctl(libc::PR_GET_THP_DISABLE, zero, zero, zero, zero) == 1;
        if was_disabled {
            libc::prctl(libc::PR_SET_THP_DISABLE, zero, zero, zero, zero);
        }
        libc::madvise(start, REGION_BYTES, libc::MADV_HUGEPAGE);
        libc::madvise(start, 1, libc::MADV_POPULATE_WRITE);
        // The page stays. If mimalloc releases it, the thread that touches the region next gets small ones.
        libc::madvise(start, REGION_BYTES, libc::MADV_NOHUGEPAGE);
        if was_disabled {
            libc::prctl(libc::PR_SET_THP_DISABLE, one, zero, zero, zero);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_large_runs_of_anonymous_writable_mappings_are_listed() {
        let maps = "10000000-20000000 rw-p 00000000 fe:00 17 /a file\n\
            20100000-21000000 rw-p 00000000 00:00 0\n\
            21000000-30100000 rw-p 00000000 00:00 0 [anon:mimalloc]\n\
            30100000-40000000 ---p 00000000 00:00 0\n\
            40000000-40400000 rw-p 00000000 00:00 0\n";
        assert_eq!(list_large_mappings(maps), [Range { start: 0x101, end: 0x180 }]);
    }

    #[test]
    fn each_region_ahead_of_a_large_heap_is_chosen_once() {
        let (mappings, mut visited_regions) = ([100..200, 300..400], BTreeSet::new());
        let mut choose = |used: &[Range<usize>]| {
            choose_regions(&mappings, &mut visited_regions, |region| used.iter().any(|range| range.contains(&region)))
        };
        assert_eq!(choose(&[100..110, 150..160]), []);
        assert_eq!(choose(&[100..130, 190..198]), [130, 131, 132, 133, 134, 135, 198, 199]);
        assert_eq!(choose(&[100..132, 190..200]), [136, 137]);
        assert_eq!(choose(&[100..110, 190..191]), []);
    }
}
