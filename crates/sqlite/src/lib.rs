//! SQLite over a page source: VFS, overlay and SQL sandbox.
