//! Reads the text files that users write: configuration, tokens, certificates and JSON.

use std::io;
use std::path::Path;

/// Reads UTF-8, or the encoding that a byte order mark names, as Windows editors and PowerShell write one.
pub fn read_text_file(path: impl AsRef<Path>) -> io::Result<String> {
    match encoding_rs::UTF_8.decode(&std::fs::read(path)?) {
        (text, _, false) => Ok(text.into_owned()),
        (_, encoding, true) => {
            Err(io::Error::new(io::ErrorKind::InvalidData, format!("the file is not valid {}", encoding.name())))
        }
    }
}
