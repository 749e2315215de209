//! Copying and damaging the files of stopped nodes.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use quirelog_store::disk::sector::{SECTOR_BYTES, read_payload, seal_sector, to_file_bytes};

/// Every file below `directory`, in path order.
pub fn list_files(directory: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    let mut paths: Vec<_> =
        entries.flat_map(|path| if path.is_dir() { list_files(&path) } else { vec![path] }).collect();
    paths.sort();
    paths
}

/// Makes `target` hold exactly the files of `source`.
pub fn replace_directory(source: &Path, target: &Path) {
    if target.exists() {
        fs::remove_dir_all(target).unwrap();
    }
    for path in list_files(source) {
        let target_path = target.join(path.strip_prefix(source).unwrap());
        fs::create_dir_all(target_path.parent().unwrap()).unwrap();
        fs::copy(&path, target_path).unwrap();
    }
}

/// Changes the file in place, so a process that has it open sees the change.
pub fn flip_bit(path: &Path, offset: u64) {
    let file = File::options().read(true).write(true).open(path).unwrap();
    let mut byte = [0];
    file.read_exact_at(&mut byte, offset).unwrap();
    file.write_all_at(&[byte[0] ^ 1], offset).unwrap();
}

/// Gives the sector at `offset` of a store node's file a matching CRC, so that the node cannot correct it alone.
pub fn reseal_sector(path: &Path, offset: u64) {
    let file = File::options().read(true).write(true).open(path).unwrap();
    let (mut sector, start) = ([0; SECTOR_BYTES], offset - offset % SECTOR_BYTES as u64);
    let size_bytes = file.read_at(&mut sector, start).unwrap();
    seal_sector(&mut sector);
    file.write_all_at(&sector[..size_bytes], start).unwrap();
}

/// The file and offset of each occurrence of `text` in the sectors below a store node's `directory`.
pub fn find_text(directory: &Path, text: &str) -> Vec<(PathBuf, u64)> {
    let mut matches = Vec::new();
    for path in list_files(directory) {
        // A running node may have removed the file.
        let contents = fs::read(&path).unwrap_or_default();
        let payload = read_payload(&&contents[..], 0, contents.len(), |_, _| Ok(())).unwrap();
        let windows = (1..).map(|end| to_file_bytes(end) as u64 - 1).zip(payload.windows(text.len()));
        matches
            .extend(windows.filter(|(_, window)| *window == text.as_bytes()).map(|(offset, _)| (path.clone(), offset)));
    }
    matches
}
