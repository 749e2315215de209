//! Flips bits in a store node's disk as if it were files. The contents pass through the production sector encoding and
//! error correction, and whatever comes back changed is damaged.

use std::sync::Arc;

use bytes::Bytes;
use quirelog_store::disk::parity::{correct_sector, encode_file};
use quirelog_store::disk::sector::{PAYLOAD_BYTES, SECTOR_BYTES, correct_bit, create_encoder, flip_bit, read_payload};
use quirelog_store::memory::DiskImage;

use crate::environment::World;

const MIN_VALUE_FLIP_COUNT: usize = 3;
/// At this density, fewer than one file in a million is beyond correction.
const SECTORS_PER_FLIP: usize = 50;

/// Several bits in each group's values, and one in its log.
pub fn flip_disk_bits(world: &World, image: &mut DiskImage) {
    for map in image.maps.values_mut().map(Arc::make_mut) {
        let pairs: Vec<_> = map.values.iter().filter_map(|(key, value)| Some((key.clone(), value.clone()?))).collect();
        let values = pairs.iter().map(|(_, value)| &value[..]);
        let size_bytes = values.clone().map(<[u8]>::len).sum();
        let mut file: Vec<_> = encode_file(values, size_bytes).flatten().collect();
        let flip_count = MIN_VALUE_FLIP_COUNT.max(file.len() / SECTOR_BYTES / SECTORS_PER_FLIP);
        (0..flip_count).for_each(|_| flip_random_bit(world, &mut file));
        let file = &file[..];
        let payload =
            read_payload(&file, 0, size_bytes, |index, sector| correct_sector(&file, index, sector).map(drop));
        for (key, offset) in find_changes(&pairs, &payload.expect("memory can be read")) {
            map.flip_bit(key, offset);
        }
    }
    for entries in image.entries.values_mut() {
        let pairs: Vec<_> = entries.iter().map(|(&index, entry)| (index, entry.data.clone())).collect();
        let parts = pairs.iter().map(|(_, data)| &data[..]);
        let mut sectors =
            vec![[0; SECTOR_BYTES]; parts.clone().map(<[u8]>::len).sum::<usize>().div_ceil(PAYLOAD_BYTES)];
        sectors.iter_mut().for_each(create_encoder(parts));
        let mut file = sectors.into_flattened();
        flip_random_bit(world, &mut file);
        let payload = read_payload(&&file[..], 0, file.len(), |_, sector| {
            correct_bit(sector);
            Ok(())
        });
        for (index, _) in find_changes(&pairs, &payload.expect("memory can be read")) {
            entries.remove(index);
        }
    }
}

fn flip_random_bit(world: &World, file: &mut [u8]) {
    if !file.is_empty() {
        flip_bit(file, world.draw_number(0..8 * file.len() as u64) as usize);
    }
}

/// The key and the first changed offset of each value that differs from its part of `payload`.
fn find_changes<'a, K>(pairs: &'a [(K, Bytes)], payload: &[u8]) -> Vec<(&'a K, usize)> {
    let mut start = 0;
    let find_change = |(key, value): &'a (K, Bytes)| {
        let offset = value.iter().zip(&payload[start..]).position(|(expected, actual)| expected != actual);
        start += value.len();
        Some((key, offset?))
    };
    pairs.iter().filter_map(find_change).collect()
}
