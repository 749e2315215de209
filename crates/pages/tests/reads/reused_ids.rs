//! A shard that was restored from a backup allocates its pack ids again, while the caches still hold the earlier packs.

use quirelog_format::{PackId, PackInfo, Tier};
use quirelog_pages::read::ReadConfig;

use crate::fixture::*;

const REUSED_ID: PackId = PackId(1);

/// Writes the pages of pack `contents` under `REUSED_ID`.
async fn write_reused_pack(fixture: &Fixture, contents: u64, tier: Tier) -> PackInfo {
    fixture.write_pages(REUSED_ID, tier, (1..=40).map(|number| build_page(contents, number))).await
}

#[tokio::test(start_paused = true)]
async fn reused_pack_id_gets_no_cached_page_or_block_of_the_earlier_pack() {
    for tier in [Tier::Hot, Tier::Bulk] {
        let fixture = Fixture::new(build_config());
        let earlier = fixture.open_packs(vec![write_reused_pack(&fixture, 1, tier).await]);
        assert!(fetch_page(&earlier, 1).await.unwrap() == build_page(1, 1));
        let later = fixture.open_packs(vec![write_reused_pack(&fixture, 2, tier).await]);
        // Page 1 is cached by itself, and page 2 as part of its block.
        for number in [1, 2] {
            assert!(fetch_page(&later, number).await.unwrap() == build_page(2, number), "{tier:?} page {number}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn reused_pack_id_does_not_join_a_read_of_the_earlier_pack() {
    // The index is read by itself, so loading it caches no block.
    let fixture = Fixture::new(ReadConfig { hot_read_bytes: 0, ..build_config() });
    let earlier = fixture.open_packs(vec![write_reused_pack(&fixture, 1, Tier::Hot).await]);
    earlier.load_index(REUSED_ID).await.unwrap();
    let mut earlier_fetch = std::pin::pin!(fetch_page(&earlier, 1));
    assert!(futures::poll!(&mut earlier_fetch).is_pending());
    let later = fixture.open_packs(vec![write_reused_pack(&fixture, 2, Tier::Hot).await]);
    assert!(fetch_page(&later, 1).await.unwrap() == build_page(2, 1));
}
