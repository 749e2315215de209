//! Which pages a session brings into memory, and which it leaves there.

use quirelog_format::{Page, PageNumber, PageSource, WrittenPages};

use crate::fixture::*;
use crate::model::{Model, start_commit};

#[tokio::test(start_paused = true)]
async fn closed_session_leaves_nothing_in_memory() {
    let server = Cluster::new().start_server(create_manual_config());
    let (session, mut model) = (server.open_session("a").await, Model::new(1));
    model.resize(&session, 20).await;
    session.checkpoint().await.unwrap();
    model.update_random_pages(&session, 2).await;
    // The tail is loaded, so its pages are resolved into the cache.
    drop(session);
    let session = server.open_session("a").await;
    model.assert_session_matches(&session).await;
    let get_memory_bytes =
        || [server.pages.get_tail_memory_bytes(), server.pages.pack_store().get_memory_cache_bytes()];
    assert!(!get_memory_bytes().contains(&0));
    session.close().await.unwrap();
    assert_eq!(get_memory_bytes(), [0, 0]);
}

/// Page 2 as an interior page that lists `children`.
fn build_interior_page(page_size: usize, children: &[u32]) -> Page {
    let (rightmost_child, left_children) = children.split_last().unwrap();
    let mut bytes = vec![0x05, 0, 0, 0, left_children.len() as u8, 0, 0, 0];
    bytes.extend(rightmost_child.to_be_bytes());
    let first_cell_offset = 12 + 2 * left_children.len() as u16;
    bytes.extend((0..left_children.len() as u16).flat_map(|index| (first_cell_offset + 4 * index).to_be_bytes()));
    bytes.extend(left_children.iter().flat_map(|child| child.to_be_bytes()));
    bytes.resize(page_size, 0);
    Page::new(PageNumber(2), bytes.into())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn walk_over_scattered_children_reads_their_siblings_ahead() {
    let cluster = Cluster::new();
    let (session, mut model) = (cluster.open_session("a").await, Model::new(1));
    model.resize(&session, 500).await;
    // Far apart, so that no two share a block. A page that only looks like an interior one lists any numbers.
    let children: Vec<u32> = (1..=30).map(|index| 5 + index * 17 % 31 * 16).collect();
    let mut write_set = model.create_write_set(500, [2]);
    let WrittenPages::Memory(writes) = &mut write_set.pages else { unreachable!("the model does not spill") };
    let parent = build_interior_page(writes[0].after.size_bytes(), &[&children[..], &[0, u32::MAX]].concat());
    write_set.checksum ^= parent.hash() ^ std::mem::replace(&mut writes[0].after, parent.clone()).hash();
    start_commit(&session, write_set).await.unwrap().await.unwrap();
    session.promote().await.unwrap();

    let view = cluster.open_session("a").await.get_view().await.unwrap();
    let source = view.create_blocking_source();
    let walk = move || {
        assert_eq!(source.read_page(PageNumber(2)).unwrap(), parent);
        let is_miss = |number: &u32| {
            let is_miss = view.read_page(PageNumber(*number)).is_err();
            assert!(source.read_page(PageNumber(*number)).unwrap() == model.pages[*number as usize - 1]);
            is_miss
        };
        children.into_iter().filter(is_miss).count()
    };
    let miss_count = tokio::task::spawn_blocking(walk).await.unwrap();
    assert!((1..=3).contains(&miss_count), "{miss_count} of 30 children were misses");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn second_scan_needs_no_bulk_request_if_read_ahead_is_cached() {
    let cluster = Cluster::new();
    let (session, mut model) = (cluster.open_session("a").await, Model::new(1));
    model.resize(&session, 300).await;
    session.promote().await.unwrap();
    for is_cached in [false, true] {
        let view = cluster.open_session("a").await.get_view().await.unwrap();
        let count_scan_requests = async || {
            let (source, earlier_count) = (view.create_blocking_source(), cluster.bulk.state.lock().requests.len());
            if is_cached {
                source.cache_read_ahead();
            }
            let read =
                move || (1..=300).map(|number| source.read_page(PageNumber(number)).unwrap()).collect::<Vec<_>>();
            assert!(tokio::task::spawn_blocking(read).await.unwrap() == model.pages);
            cluster.bulk.state.lock().requests.len() - earlier_count
        };
        assert!(count_scan_requests().await > 0);
        assert_eq!(count_scan_requests().await == 0, is_cached);
    }
}
