//! Lists the files of `web/` for `src/lib.rs`, which embeds them unchanged.

use std::error::Error;
use std::fmt::Write;
use std::path::Path;
use std::{env, fs};

fn main() -> Result<(), Box<dyn Error>> {
    println!("cargo::rerun-if-changed=web");
    let mut paths = Vec::new();
    list_files(Path::new("web"), &mut paths)?;
    paths.sort();
    let mut table = String::from("&[\n");
    for path in paths {
        // Editors leave other files beside the sources.
        let Some(content_type) = find_content_type(&path) else { continue };
        let content = format!("include_bytes!(concat!(env!(\"CARGO_MANIFEST_DIR\"), \"/\", {path:?}))");
        let path = &path["web/".len()..];
        writeln!(table, "File {{ path: {path:?}, content_type: {content_type:?}, content: {content} }},")?;
    }
    Ok(fs::write(Path::new(&env::var("OUT_DIR")?).join("files.rs"), table + "]")?)
}

fn list_files(directory: &Path, paths: &mut Vec<String>) -> std::io::Result<()> {
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        if path.is_dir() {
            list_files(&path, paths)?;
        } else {
            paths.push(path.display().to_string());
        }
    }
    Ok(())
}

fn find_content_type(path: &str) -> Option<&'static str> {
    match path.rsplit_once('.')?.1 {
        "html" => Some("text/html; charset=utf-8"),
        "js" => Some("text/javascript; charset=utf-8"),
        "css" => Some("text/css; charset=utf-8"),
        "svg" => Some("image/svg+xml"),
        _ => None,
    }
}
