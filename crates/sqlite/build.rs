//! Compiles the SQLite source that `libsqlite3-sys` bundles, with the options of `src/ffi/sqlite.c` and `PATCHES`.
//!
//! A library cannot set a compile option of its dependency, and that crate's feature for the pre-update hook needs
//! libclang. This crate's archive precedes that crate's on the linker's command line, so it supplies every `sqlite3_*`
//! symbol, and the other copy is never loaded. See `journal/sqlite-build.md`.

use std::path::{Path, PathBuf};
use std::{env, fs};

const SOURCE_PATH: &str = "src/ffi/sqlite.c";

/// Each has a text that occurs once in SQLite's source, and its replacement. `SOURCE_PATH` defines and explains the macros.
/// None changes the file format.
const PATCHES: [(&str, &str); 7] = [
    ("  u32 aCounter[9]; ", "  u8 valueSizeClass;\n  u32 aCounter[9]; "),
    ("  int iCompare = 0;          /*", "  u64 nextCheckStep;\n  int iCompare = 0;          /*"),
    ("  sqlite3VdbeIOTraceSql(p);\n", "  QUIRELOG_SCHEDULE_CHECK();\n"),
    ("\n    nVmStep++;\n", "\n    nVmStep++;\n    QUIRELOG_RUN_DUE_CHECK();\n"),
    ("# define UPDATE_MAX_BLOBSIZE(P)\n", "# define UPDATE_MAX_BLOBSIZE(P) QUIRELOG_OBSERVE_VALUE(P)\n"),
    ("if( pIdx->bHasExpr && aRegIdx ){", "if( pIdx->bHasExpr && aRegIdx && !quirelog_refers_to_itself(pTab) ){"),
    (
        "if( pParse->okConstFactor && sqlite3ExprIsConstantNotJoin(pParse,pExpr) ){",
        "if( pParse->okConstFactor && !QUIRELOG_IS_DEFAULT_WITH_CALL(pExpr) && sqlite3ExprIsConstantNotJoin(pParse,pExpr) ){",
    ),
];

fn write_patched_source(source_directory: &Path, output_directory: &Path) {
    let mut source = fs::read_to_string(source_directory.join("sqlite3.c")).expect("cannot read sqlite3.c");
    for (text, replacement) in PATCHES {
        assert_eq!(source.matches(text).count(), 1, "Quirelog needs SQLite 3.55.0, whose source has {text:?} once");
        source = source.replace(text, replacement);
    }
    fs::write(output_directory.join("patched_sqlite3.c"), source).expect("cannot write patched_sqlite3.c");
}

fn main() {
    let source_directory = PathBuf::from(env::var_os("DEP_SQLITE3_INCLUDE").unwrap_or_default());
    assert!(
        source_directory.ends_with("sqlite3") && source_directory.join("sqlite3.c").is_file(),
        "Quirelog needs the SQLite that libsqlite3-sys bundles, but DEP_SQLITE3_INCLUDE is {source_directory:?}; unset \
         LIBSQLITE3_SYS_USE_PKG_CONFIG, and enable no SQLCipher feature of rusqlite"
    );
    println!("cargo::rerun-if-changed={SOURCE_PATH}");
    let output_directory = PathBuf::from(env::var_os("OUT_DIR").expect("Cargo sets OUT_DIR"));
    write_patched_source(&source_directory, &output_directory);
    // The execution timeout and the stack limit assume optimized code, also in a debug build.
    let optimization_level = if env::var("OPT_LEVEL").is_ok_and(|level| level == "3") { 3 } else { 2 };
    cc::Build::new()
        .file(SOURCE_PATH)
        .include(source_directory)
        .include(output_directory)
        .opt_level(optimization_level)
        .warnings(false)
        .compile("quirelog_sqlite3");
}
