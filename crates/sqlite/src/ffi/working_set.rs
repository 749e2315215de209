//! The memory of a connection that its next transaction will probably use.
//!
//! A session with its own root pages has its own connection, which leaves the CPU's caches between two steps. SQLite would
//! follow its pointers one cache miss at a time. From a list of the addresses, all those loads overlap.
//!
//! The addresses are only prefetched and never dereferenced, so an outdated list costs time and nothing else.

use std::ffi::{c_uint, c_void};

use quirelog_format::{CACHE_LINE_BYTES, prefetch_address};
use rusqlite::ffi;

/// 96 KiB, which is about 40 typical statements.
const MAX_LINE_COUNT: usize = 1536;
/// Of one block. Most of a longer program does not run.
const MAX_BLOCK_LINE_COUNT: usize = CACHE_LINE_BYTES - 1;

type MemoryVisitor = unsafe extern "C" fn(*mut c_void, *const c_void, usize);

unsafe extern "C" {
    /// Defined in `sqlite.c`.
    fn quirelog_visit_working_set(
        database: *mut ffi::sqlite3,
        min_run_count: c_uint,
        visit: MemoryVisitor,
        argument: *mut c_void,
    );
}

#[derive(Default)]
pub(crate) struct WorkingSet {
    /// Each is the address of a cache line, plus the number of lines that start there.
    blocks: Vec<usize>,
    line_count: usize,
}

impl WorkingSet {
    /// Adds the connection's own structures, and the statements that have run at least `min_run_count` times.
    ///
    /// # Safety
    /// `database` must be open.
    pub(super) unsafe fn add_connection(&mut self, database: *mut ffi::sqlite3, min_run_count: u32) {
        // SAFETY: guaranteed by the caller, and the argument is what `collect_block` expects.
        unsafe { quirelog_visit_working_set(database, min_run_count, collect_block, (&raw mut *self).cast()) };
        self.blocks.shrink_to_fit();
    }

    pub(super) fn add_block(&mut self, address: usize, size_bytes: usize) {
        let offset = address % CACHE_LINE_BYTES;
        let line_count = (offset + size_bytes).div_ceil(CACHE_LINE_BYTES).min(MAX_BLOCK_LINE_COUNT);
        let block = address - offset + line_count;
        if address != 0
            && size_bytes != 0
            && self.line_count + line_count <= MAX_LINE_COUNT
            && !self.blocks.contains(&block)
        {
            self.line_count += line_count;
            self.blocks.push(block);
        }
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.blocks.capacity() * size_of::<usize>()
    }

    pub fn prefetch_lines(&self) {
        self.iterate_lines().for_each(prefetch_address);
    }

    fn iterate_lines(&self) -> impl Iterator<Item = usize> {
        self.blocks.iter().flat_map(|block| {
            let line_count = block % CACHE_LINE_BYTES;
            (0..line_count).map(move |index| block - line_count + index * CACHE_LINE_BYTES)
        })
    }
}

unsafe extern "C" fn collect_block(working_set: *mut c_void, start: *const c_void, size_bytes: usize) {
    // SAFETY: `working_set` is the argument of `add_connection`.
    unsafe { &mut *working_set.cast::<WorkingSet>() }.add_block(start.addr(), size_bytes);
}

#[cfg(test)]
mod tests {
    use rusqlite::Connection;

    use super::*;

    fn list_lines(connection: &Connection, min_run_count: u32) -> Vec<usize> {
        let mut working_set = WorkingSet::default();
        // SAFETY: the connection is open.
        unsafe { working_set.add_connection(connection.handle(), min_run_count) };
        working_set.iterate_lines().collect()
    }

    /// Returns the cache line at which the statement starts.
    fn run_statement(connection: &Connection, sql: &str, run_count: u32) -> usize {
        for _ in 0..run_count {
            connection.prepare_cached(sql).unwrap().execute([]).unwrap();
        }
        // SAFETY: the connection is open. Its list starts with the statement that was compiled last.
        let address = unsafe { ffi::sqlite3_next_stmt(connection.handle(), std::ptr::null_mut()) }.addr();
        address - address % CACHE_LINE_BYTES
    }

    fn open_connection() -> Connection {
        crate::initialize_sqlite();
        let connection = Connection::open_in_memory().unwrap();
        connection.set_prepared_statement_cache_capacity(1000);
        connection.execute_batch("CREATE TABLE t (a UNIQUE)").unwrap();
        connection
    }

    #[test]
    fn working_set_has_the_statements_that_run_often_enough() {
        let connection = open_connection();
        let line_count = list_lines(&connection, 5).len();
        let rare_line = run_statement(&connection, "DELETE FROM t WHERE a < 0", 4);
        assert_eq!(list_lines(&connection, 5).len(), line_count);
        let frequent_line = run_statement(&connection, "INSERT INTO t VALUES (random())", 5);
        assert!(list_lines(&connection, 5).contains(&frequent_line));
        assert!(list_lines(&connection, 4).contains(&rare_line));
    }

    #[test]
    fn working_set_of_many_statements_is_bounded() {
        let connection = open_connection();
        for value in 0..500 {
            run_statement(&connection, &format!("INSERT INTO t VALUES ({value})"), 1);
        }
        let line_count = list_lines(&connection, 1).len();
        assert!((MAX_LINE_COUNT - MAX_BLOCK_LINE_COUNT..=MAX_LINE_COUNT).contains(&line_count), "{line_count}");
    }
}
