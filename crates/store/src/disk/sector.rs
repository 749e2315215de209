//! The sectors of log files and value files: a CRC-32, then the payload that it covers.
//!
//! The CRC locates a single flipped bit, so a replica that holds the only copy of a record does not depend on a peer
//! for it. Heavier damage can be miscorrected, so the payload always has a checksum of its own. A device writes a
//! sector atomically, so a torn write separates no payload from its CRC.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::sync::LazyLock;

use quirelog_faults::{Defect, has_defect};
use rustix::io::Errno;

pub const SECTOR_BYTES: usize = 512;
const CRC_BYTES: usize = 4;
pub const PAYLOAD_BYTES: usize = SECTOR_BYTES - CRC_BYTES;

pub type Sector = [u8; SECTOR_BYTES];

/// The syndrome of each flipped bit. They are distinct, and that of several bits is the XOR of theirs.
pub(super) static BIT_SYNDROMES: LazyLock<Vec<u32>> = LazyLock::new(|| {
    let compute_bit_syndrome = |bit_index| {
        let mut sector = create_empty_sector();
        flip_bit(&mut sector, bit_index);
        compute_syndrome(&sector)
    };
    (0..8 * SECTOR_BYTES).map(compute_bit_syndrome).collect()
});

/// A file of sectors. Its last sector may lack trailing zeros.
pub trait SectorFile {
    fn get_size_bytes(&self) -> io::Result<u64>;

    /// Returns the number of bytes read, which is less than the size of `buffer` only at the end of the file.
    fn read_range(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize>;
}

impl SectorFile for File {
    fn get_size_bytes(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn read_range(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        read_or_zero_sectors(buffer, offset, |buffer, offset| self.read_at(buffer, offset), || self.get_size_bytes())
    }
}

pub(super) fn is_media_error(error: &io::Error) -> bool {
    error.raw_os_error() == Some(Errno::IO.raw_os_error())
}

/// A sector that the device cannot read is returned as zeros. Those fail their CRC, so it is handled as any other damage.
fn read_or_zero_sectors(
    buffer: &mut [u8],
    offset: u64,
    read_at: impl Fn(&mut [u8], u64) -> io::Result<usize>,
    get_file_bytes: impl Fn() -> io::Result<u64>,
) -> io::Result<usize> {
    let (mut size_bytes, mut has_failed) = (0, false);
    while size_bytes < buffer.len() {
        let position = offset + size_bytes as u64;
        let end = if has_failed { size_bytes + SECTOR_BYTES - position as usize % SECTOR_BYTES } else { usize::MAX };
        let end = end.min(buffer.len());
        let part = &mut buffer[size_bytes..end];
        match read_at(part, position) {
            Ok(0) => break,
            Ok(read_bytes) => size_bytes += read_bytes,
            Err(error) if !is_media_error(&error) => return Err(error),
            Err(_) if !has_failed => has_failed = true,
            Err(_) => {
                part.fill(0);
                size_bytes = end;
            }
        }
    }
    Ok(if has_failed { size_bytes.min(get_file_bytes()?.saturating_sub(offset) as usize) } else { size_bytes })
}

impl SectorFile for &[u8] {
    fn get_size_bytes(&self) -> io::Result<u64> {
        Ok(self.len() as u64)
    }

    fn read_range(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        self.get(offset as usize..).unwrap_or_default().read(buffer)
    }
}

/// The size of a file that ends with its last byte of payload.
pub fn to_file_bytes(payload_bytes: usize) -> usize {
    payload_bytes + payload_bytes.div_ceil(PAYLOAD_BYTES) * CRC_BYTES
}

pub fn to_payload_bytes(file_bytes: usize) -> usize {
    file_bytes / SECTOR_BYTES * PAYLOAD_BYTES + (file_bytes % SECTOR_BYTES).saturating_sub(CRC_BYTES)
}

pub fn flip_bit(bytes: &mut [u8], bit_index: usize) {
    bytes[bit_index / 8] ^= 1 << (bit_index % 8);
}

/// Sets the CRC.
pub fn seal_sector(sector: &mut Sector) {
    let (crc, payload) = sector.split_at_mut(CRC_BYTES);
    crc.copy_from_slice(&crc32fast::hash(payload).to_le_bytes());
}

/// An intact sector whose payload is zeros.
pub(super) fn create_empty_sector() -> Sector {
    let mut sector = [0; SECTOR_BYTES];
    seal_sector(&mut sector);
    sector
}

/// Zero for an intact sector. A sector of zeros is not intact.
pub fn compute_syndrome(sector: &Sector) -> u32 {
    let [byte_0, byte_1, byte_2, byte_3, payload @ ..] = sector;
    crc32fast::hash(payload) ^ u32::from_le_bytes([*byte_0, *byte_1, *byte_2, *byte_3])
}

/// Returns whether one flipped bit explained the CRC. Otherwise `sector` is unchanged.
pub fn correct_bit(sector: &mut Sector) -> bool {
    let syndrome = compute_syndrome(sector);
    let bit_index = BIT_SYNDROMES.iter().position(|&bit_syndrome| bit_syndrome == syndrome);
    bit_index.inspect(|&bit_index| flip_bit(sector, bit_index)).is_some()
}

/// Returns a function that fills a sector with the next bytes of `parts`, padded with zeros. After the last byte it
/// clears the whole sector, with its CRC.
pub fn create_encoder<'a>(parts: impl IntoIterator<Item = &'a [u8]>) -> impl FnMut(&mut Sector) {
    let (mut parts, mut part) = (parts.into_iter().fuse(), &[][..]);
    move |sector| {
        let mut end = CRC_BYTES;
        while end < SECTOR_BYTES {
            if part.is_empty() {
                let Some(next_part) = parts.next() else { break };
                part = next_part;
            }
            let (fitting_part, remainder) = part.split_at(part.len().min(SECTOR_BYTES - end));
            sector[end..][..fitting_part.len()].copy_from_slice(fitting_part);
            (part, end) = (remainder, end + fitting_part.len());
        }
        if end == CRC_BYTES {
            return sector.fill(0);
        }
        sector[end..].fill(0);
        seal_sector(sector);
    }
}

/// Reads `size_bytes` of payload, or up to the end of the file. Passes each sector that fails its CRC, with its index,
/// to `correct_sector`.
pub fn read_payload(
    file: &impl SectorFile,
    offset: usize,
    size_bytes: usize,
    mut correct_sector: impl FnMut(usize, &mut Sector) -> io::Result<()>,
) -> io::Result<Vec<u8>> {
    let (first_index, skipped_bytes) = (offset / PAYLOAD_BYTES, offset % PAYLOAD_BYTES);
    let mut sectors = vec![[0; SECTOR_BYTES]; (skipped_bytes + size_bytes).div_ceil(PAYLOAD_BYTES)];
    let read_bytes = file.read_range(sectors.as_flattened_mut(), (first_index * SECTOR_BYTES) as u64)?;
    let (mut payload_bytes, is_correcting) = (0, !has_defect(Defect::NoErrorCorrection));
    for index in 0..read_bytes.div_ceil(SECTOR_BYTES) {
        if compute_syndrome(&sectors[index]) != 0 && is_correcting {
            correct_sector(first_index + index, &mut sectors[index])?;
        }
        let start = index * SECTOR_BYTES + CRC_BYTES + if index == 0 { skipped_bytes } else { 0 };
        let source = start..(index + 1) * SECTOR_BYTES;
        sectors.as_flattened_mut().copy_within(source.clone(), payload_bytes);
        payload_bytes += source.len();
    }
    let mut payload = sectors.into_flattened();
    payload.truncate(size_bytes.min(to_payload_bytes(read_bytes).saturating_sub(skipped_bytes)));
    Ok(payload)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_unreadable_sectors_are_read_as_zeros() {
        let (contents, unreadable) = (vec![7; 5 * SECTOR_BYTES + 100], SECTOR_BYTES..3 * SECTOR_BYTES);
        let read_at = |buffer: &mut [u8], offset: u64| {
            let overlaps = unreadable.start < offset as usize + buffer.len() && (offset as usize) < unreadable.end;
            if overlaps { Err(Errno::IO.into()) } else { (&contents[..]).read_range(buffer, offset) }
        };
        let mut buffer = vec![1; 8 * SECTOR_BYTES];
        let size_bytes = read_or_zero_sectors(&mut buffer, 0, read_at, || Ok(contents.len() as u64)).unwrap();
        let mut expected = contents.clone();
        expected[unreadable].fill(0);
        assert_eq!(buffer[..size_bytes], expected);
    }
}
