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
        let mut size_bytes = 0;
        while size_bytes < buffer.len() {
            match self.read_at(&mut buffer[size_bytes..], offset + size_bytes as u64)? {
                0 => break,
                read_bytes => size_bytes += read_bytes,
            }
        }
        Ok(size_bytes)
    }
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
pub fn create_encoder(parts: impl IntoIterator<Item = impl AsRef<[u8]>>) -> impl FnMut(&mut Sector) {
    let (mut parts, mut part_offset) = (parts.into_iter().peekable(), 0);
    move |sector| {
        let mut end = CRC_BYTES;
        while let Some(part) = parts.peek().filter(|_| end < SECTOR_BYTES) {
            let remainder = &part.as_ref()[part_offset..];
            let size_bytes = remainder.len().min(SECTOR_BYTES - end);
            sector[end..][..size_bytes].copy_from_slice(&remainder[..size_bytes]);
            (part_offset, end) = (part_offset + size_bytes, end + size_bytes);
            if size_bytes == remainder.len() {
                part_offset = 0;
                parts.next();
            }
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
