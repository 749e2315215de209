/* Unmodified SQLite with Quirelog's compile options. See build.rs. */

/* The options of libsqlite3-sys. Sessions depend on them: an index or a trigger may use any of these features. */
#define SQLITE_DEFAULT_FOREIGN_KEYS 1
#define SQLITE_ENABLE_API_ARMOR 1
#define SQLITE_ENABLE_COLUMN_METADATA 1
#define SQLITE_ENABLE_DBSTAT_VTAB 1
#define SQLITE_ENABLE_FTS3 1
#define SQLITE_ENABLE_FTS3_PARENTHESIS 1
#define SQLITE_ENABLE_FTS5 1
#define SQLITE_ENABLE_RTREE 1
#define SQLITE_ENABLE_STAT4 1
#define SQLITE_SOUNDEX 1
#define SQLITE_THREADSAFE 1
#define SQLITE_USE_URI 1
#define HAVE_ISNAN 1
#define HAVE_LOCALTIME_R 1
#define HAVE_USLEEP 1

#define SQLITE_ENABLE_MATH_FUNCTIONS 1
#define SQLITE_ENABLE_PREUPDATE_HOOK 1

/* No global mutex for each allocation, or for each page beyond a connection's first 32. */
#define SQLITE_DEFAULT_MEMSTATUS 0
#define SQLITE_DISABLE_PAGECACHE_OVERFLOW_STATS 1
/* No checks for a shared cache in B-tree operations. */
#define SQLITE_OMIT_SHARED_CACHE 1

/* An application may enable rusqlite's `session` and `unlock_notify` features. A function that is missing here would make
 * the linker load the second copy of SQLite, and fail with duplicate symbols. */
#define SQLITE_ENABLE_SESSION 1

#include "sqlite3.c"

/* SQLITE_ENABLE_UNLOCK_NOTIFY would lock a global mutex at each commit. Only a shared cache can block a connection, and
 * for one that is not blocked, SQLite calls `notify` at once. */
int sqlite3_unlock_notify(sqlite3 *database, void (*notify)(void **, int), void *argument) {
    if (notify) {
        notify(&argument, 1);
    }
    return SQLITE_OK;
}
