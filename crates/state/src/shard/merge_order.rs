//! Refuses a merge that provably lifts an old version of a page above a newer one.
//!
//! The output takes the position of the newest input, above the kept packs that lie between the inputs. The shard has
//! no page bitmaps, but a `PackInfo` proves that a pack holds its first and last page, and all between if its page count
//! fills that range. Overlapping ranges alone prove nothing; see journal/merge-order-rule.md.

use quirelog_format::PackInfo;
use quirelog_protocol::shard::Rejection;

fn may_hold_page(info: &PackInfo, page: u32) -> bool {
    (info.first_page.0..=info.last_page.0).contains(&page)
}

fn must_hold_page(info: &PackInfo, page: u32) -> bool {
    let (first_page, last_page) = (info.first_page.0, info.last_page.0);
    may_hold_page(info, page) && (page == first_page || page == last_page || info.page_count > last_page - first_page)
}

/// `packs` is the manifest up to the newest input. Warm sets are ignored, since they only repeat other packs' pages.
pub(super) fn validate_merge_order(
    packs: &[PackInfo],
    is_input: impl Fn(&PackInfo) -> bool,
    outputs: &[&PackInfo],
) -> Result<(), Rejection> {
    let packs: Vec<_> = packs.iter().skip_while(|info| !is_input(info)).filter(|info| !info.is_warm_set).collect();
    let outputs: Vec<_> = outputs.iter().filter(|info| !info.is_warm_set).collect();
    // What is known of a page changes only at the ends of ranges.
    let range_ends = packs.iter().chain(outputs.iter().copied()).flat_map(|info| [info.first_page.0, info.last_page.0]);
    let pages = range_ends.flat_map(|page| [page.saturating_sub(1), page, page.saturating_add(1)]);
    for page in pages.filter(|&page| outputs.iter().any(|info| must_hold_page(info, page))) {
        let Some(source_index) = packs.iter().rposition(|info| is_input(info) && may_hold_page(info, page)) else {
            continue;
        };
        if let Some(newer) = packs[source_index + 1..].iter().find(|info| must_hold_page(info, page)) {
            let source = packs[source_index].id;
            let message = format!("merge moves page {page} of pack {source} above the newer pack {}", newer.id);
            return Err(Rejection::Invalid(message));
        }
    }
    Ok(())
}
