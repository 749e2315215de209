//! Compiles the SQLite source that `libsqlite3-sys` bundles, with the options of `src/ffi/sqlite.c`.
//!
//! A library cannot set a compile option of its dependency, and that crate's feature for the pre-update hook needs
//! libclang. This crate's archive precedes that crate's on the linker's command line, so it supplies every `sqlite3_*`
//! symbol, and the other copy is never loaded. See `journal/sqlite-build.md`.

use std::env;
use std::path::PathBuf;

const SOURCE_PATH: &str = "src/ffi/sqlite.c";

fn main() {
    let source_directory = PathBuf::from(env::var_os("DEP_SQLITE3_INCLUDE").unwrap_or_default());
    assert!(
        source_directory.ends_with("sqlite3") && source_directory.join("sqlite3.c").is_file(),
        "Quirelog needs the SQLite that libsqlite3-sys bundles, but DEP_SQLITE3_INCLUDE is {source_directory:?}; unset \
         LIBSQLITE3_SYS_USE_PKG_CONFIG, and enable no SQLCipher feature of rusqlite"
    );
    println!("cargo::rerun-if-changed={SOURCE_PATH}");
    // The execution timeout and the stack limit assume optimized code, also in a debug build.
    let optimization_level = if env::var("OPT_LEVEL").is_ok_and(|level| level == "3") { 3 } else { 2 };
    cc::Build::new()
        .file(SOURCE_PATH)
        .include(source_directory)
        .opt_level(optimization_level)
        .warnings(false)
        .compile("quirelog_sqlite3");
}
