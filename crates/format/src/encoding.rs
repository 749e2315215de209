//! Primitives that the stored encodings share. Every read is bounds-checked, so decoders accept arbitrary bytes.

const MIN_PAGE_SIZE: u32 = 512;
const MAX_PAGE_SIZE: u32 = 65_536;

/// Why stored bytes could not be encoded or decoded.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FormatError {
    #[error("{format} has format version {version}, which this build does not support")]
    UnsupportedVersion { format: &'static str, version: u8 },
    #[error("checksum mismatch in {0}")]
    ChecksumMismatch(String),
    #[error("malformed encoding: {0}")]
    Malformed(String),
    /// The caller broke a precondition, such as ascending page order.
    #[error("invalid argument: {0}")]
    InvalidArgument(String),
}

/// Returns `Malformed` with the formatted message unless the condition holds.
macro_rules! ensure_well_formed {
    ($condition:expr, $($message:tt)+) => {
        let is_well_formed: bool = $condition;
        if !is_well_formed {
            return Err($crate::FormatError::Malformed(format!($($message)+)));
        }
    };
}
pub(crate) use ensure_well_formed;

pub(crate) fn check_page_size(page_size: u32) -> Result<(), FormatError> {
    ensure_well_formed!(
        page_size.is_power_of_two() && (MIN_PAGE_SIZE..=MAX_PAGE_SIZE).contains(&page_size),
        "page_size {page_size} is not a power of two from {MIN_PAGE_SIZE} to {MAX_PAGE_SIZE}"
    );
    Ok(())
}

/// Appends `value` as unsigned LEB128.
pub(crate) fn write_varint(output: &mut Vec<u8>, mut value: u32) {
    while value >= 0x80 {
        output.push(value as u8 | 0x80);
        value >>= 7;
    }
    output.push(value as u8);
}

/// Consumes a byte slice from the front.
pub(crate) struct Decoder<'a>(pub &'a [u8]);

impl<'a> Decoder<'a> {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn read_bytes(&mut self, size_bytes: usize) -> Result<&'a [u8], FormatError> {
        ensure_well_formed!(size_bytes <= self.0.len(), "field needs {size_bytes} bytes, but {} remain", self.0.len());
        let (field, rest) = self.0.split_at(size_bytes);
        self.0 = rest;
        Ok(field)
    }

    pub fn read_u8(&mut self) -> Result<u8, FormatError> {
        Ok(self.read_bytes(1)?[0])
    }

    pub fn read_u32(&mut self) -> Result<u32, FormatError> {
        Ok(u32::from_le_bytes(self.read_array()?))
    }

    pub fn read_u64(&mut self) -> Result<u64, FormatError> {
        Ok(u64::from_le_bytes(self.read_array()?))
    }

    pub fn read_varint(&mut self) -> Result<u32, FormatError> {
        let mut value = 0u64;
        for shift in (0..u32::BITS).step_by(7) {
            let byte = self.read_u8()?;
            value |= u64::from(byte & 0x7f) << shift;
            if let (true, Ok(value)) = (byte < 0x80, u32::try_from(value)) {
                return Ok(value);
            }
        }
        Err(FormatError::Malformed("varint exceeds 32 bits".into()))
    }

    pub fn check_version(&mut self, format: &'static str, expected: u8) -> Result<(), FormatError> {
        match self.read_u8()? {
            version if version == expected => Ok(()),
            version => Err(FormatError::UnsupportedVersion { format, version }),
        }
    }

    fn read_array<const SIZE: usize>(&mut self) -> Result<[u8; SIZE], FormatError> {
        Ok(self.read_bytes(SIZE)?.try_into().expect("read_bytes returns SIZE bytes"))
    }
}
