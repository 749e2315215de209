//! The parity sectors at the end of a value file, which correct what a sector's own CRC cannot.
//!
//! Sector `i` of a file with `n` parity sectors belongs to group `i % n`, and the payloads of a group XOR to zero. So
//! any `n` consecutive sectors can be lost, and `n` is at least a 4 KiB block.

use std::io;

use super::sector::{
    BIT_SYNDROMES, PAYLOAD_BYTES, SECTOR_BYTES, Sector, SectorFile, compute_syndrome, correct_bit, create_empty_sector,
    create_encoder, flip_bit, seal_sector,
};

/// Sectors per group in a large file, with the parity sector.
const GROUP_SECTOR_COUNT: usize = 64;
const MIN_GROUP_COUNT: usize = 8;
/// Bounds the search among the flipped bits of one group, which tries every subset, to about a millisecond.
const MAX_SEARCHED_BIT_COUNT: usize = 20;

fn count_groups(file_bytes: usize) -> usize {
    MIN_GROUP_COUNT.max(file_bytes / SECTOR_BYTES / GROUP_SECTOR_COUNT)
}

/// The payload of a file that [`encode_file`] has produced, with its padding.
pub fn count_payload_bytes(file_bytes: usize) -> usize {
    (file_bytes / SECTOR_BYTES).saturating_sub(count_groups(file_bytes)) * PAYLOAD_BYTES
}

/// The sectors of `parts`, which hold `payload_bytes`, and then the parity sectors.
pub fn encode_file(
    parts: impl Iterator<Item = impl AsRef<[u8]>>,
    payload_bytes: usize,
) -> impl Iterator<Item = Sector> {
    let data_sector_count = payload_bytes.div_ceil(PAYLOAD_BYTES);
    let group_count = MIN_GROUP_COUNT.max(data_sector_count / (GROUP_SECTOR_COUNT - 1));
    let (mut encode_sector, mut parities) = (create_encoder(parts), vec![[0; SECTOR_BYTES]; group_count]);
    (0..data_sector_count + group_count).map(move |index| {
        let (mut sector, parity) = ([0; SECTOR_BYTES], &mut parities[index % group_count]);
        if index < data_sector_count {
            encode_sector(&mut sector);
            xor_sector(parity, &sector);
        } else {
            sector = *parity;
            seal_sector(&mut sector);
        }
        sector
    })
}

/// Returns whether `sector`, which is at `index` in `file` and fails its CRC, passes it now.
pub fn correct_sector(file: &impl SectorFile, index: usize, sector: &mut Sector) -> io::Result<bool> {
    if correct_bit(sector) {
        return Ok(true);
    }
    let errors = find_group_errors(file, index, sector)?;
    let mut rebuilt_sector = *sector;
    xor_sector(&mut rebuilt_sector, &errors);
    if compute_syndrome(&rebuilt_sector) == 0 {
        *sector = rebuilt_sector;
        return Ok(true);
    }
    Ok(correct_bit_subset(sector, &errors))
}

/// The XOR of the errors in the group of `sector`, which is at `index`, apart from single flipped bits.
fn find_group_errors(file: &impl SectorFile, index: usize, sector: &Sector) -> io::Result<Sector> {
    let file_bytes = file.get_size_bytes()? as usize;
    let group_count = count_groups(file_bytes);
    // A CRC is linear apart from a constant, which is the CRC of zeros.
    let (empty_sector, mut errors) = (create_empty_sector(), [0; SECTOR_BYTES]);
    for member_index in (index % group_count..file_bytes / SECTOR_BYTES).step_by(group_count) {
        let mut member = [0; SECTOR_BYTES];
        if member_index == index {
            member = *sector;
        } else {
            file.read_range(&mut member, (member_index * SECTOR_BYTES) as u64)?;
        }
        correct_bit(&mut member);
        xor_sector(&mut errors, &member);
        xor_sector(&mut errors, &empty_sector);
    }
    Ok(errors)
}

/// Several sectors of the group have flipped bits, which `errors` lists together. The CRC selects those of `sector`.
fn correct_bit_subset(sector: &mut Sector, errors: &Sector) -> bool {
    let bit_indexes: Vec<_> = (0..8 * SECTOR_BYTES).filter(|index| errors[index / 8] >> (index % 8) & 1 == 1).collect();
    if bit_indexes.len() > MAX_SEARCHED_BIT_COUNT {
        return false;
    }
    let (mut candidate, mut syndrome) = (*sector, compute_syndrome(sector));
    // In Gray code order, each subset differs from the previous one in one bit.
    for subset_number in 1..1_usize << bit_indexes.len() {
        let bit_index = bit_indexes[subset_number.trailing_zeros() as usize];
        flip_bit(&mut candidate, bit_index);
        syndrome ^= BIT_SYNDROMES[bit_index];
        if syndrome == 0 {
            *sector = candidate;
            return true;
        }
    }
    false
}

fn xor_sector(target: &mut Sector, source: &Sector) {
    target.iter_mut().zip(source).for_each(|(target_byte, source_byte)| *target_byte ^= source_byte);
}
