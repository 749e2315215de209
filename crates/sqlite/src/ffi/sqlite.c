/* SQLite with Quirelog's compile options, the patches of build.rs, and a few added functions. */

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

/* No global mutex for each allocation, or for each cached page. */
#define SQLITE_DEFAULT_MEMSTATUS 0
#define SQLITE_DISABLE_PAGECACHE_OVERFLOW_STATS 1
/* No checks for a shared cache in B-tree operations. */
#define SQLITE_OMIT_SHARED_CACHE 1

/* An application may enable rusqlite's `session` and `unlock_notify` features. A function that is missing here would make
 * the linker load the second copy of SQLite, and fail with duplicate symbols. */
#define SQLITE_ENABLE_SESSION 1

/* The public functions of these names are defined below, so that the sandbox sees a registration. */
#define sqlite3_create_function_v2 original_create_function_v2
#define sqlite3_create_window_function original_create_window_function
#define sqlite3_create_collation_v2 original_create_collation_v2
#define sqlite3_create_module_v2 original_create_module_v2
#define sqlite3_collation_needed original_collation_needed

/* SQLite calls the progress handler only at jumps, so a statement without a loop could run for hours on a large value.
 * These macros of `sqlite3VdbeExec` also call it whenever the instructions since the last call can have read 64 MiB.
 * The statement's values so far have at most 1 KiB << `valueSizeClass` bytes, except in the last class. */
#define QUIRELOG_MAX_SIZE_CLASS 16
#define QUIRELOG_CHECK_INTERVAL (1u << (QUIRELOG_MAX_SIZE_CLASS - p->valueSizeClass))
/* The count continues from the run's earlier rows. */
#define QUIRELOG_SCHEDULE_CHECK() do { \
    if (p->pc == 0) { \
        p->valueSizeClass = 0; \
    } \
    u32 earlier_count = p->pc == 0 ? 0 : p->aCounter[SQLITE_STMTSTATUS_VM_STEP]; \
    nextCheckStep = QUIRELOG_CHECK_INTERVAL - (earlier_count & (QUIRELOG_CHECK_INTERVAL - 1)); \
} while (0)
#define QUIRELOG_RUN_DUE_CHECK() do { \
    if (__builtin_expect(nVmStep >= nextCheckStep, 0)) { \
        nextCheckStep = nVmStep + QUIRELOG_CHECK_INTERVAL; \
        if (db->xProgress && db->xProgress(db->pProgressArg)) { \
            nProgressLimit = LARGEST_UINT64; \
            rc = SQLITE_INTERRUPT; \
            goto abort_due_to_error; \
        } \
    } \
} while (0)
/* Follows each instruction that puts a new string or blob into a register. */
#define QUIRELOG_OBSERVE_VALUE(value) do { \
    if ((value)->flags & (MEM_Str | MEM_Blob)) { \
        i64 size_bytes = (i64)(value)->n + ((value)->flags & MEM_Zero ? (value)->u.nZero : 0); \
        while (size_bytes > (1024 << p->valueSizeClass) && p->valueSizeClass < QUIRELOG_MAX_SIZE_CLASS) { \
            p->valueSizeClass++; \
            nextCheckStep = MIN(nextCheckStep, nVmStep + QUIRELOG_CHECK_INTERVAL); \
        } \
    } \
} while (0)

/* SQLite computes a constant default before the first row, so it would read the time for an INSERT without rows. Such a
 * default now runs once at its first use, as a call does anywhere else. */
#define QUIRELOG_IS_DEFAULT_WITH_CALL(expression) \
    ((expression) && (expression)->op == TK_SPAN && ExprHasProperty((expression)->pLeft, EP_HasFunc))

struct Table;
static int quirelog_refers_to_itself(const struct Table *table);

#include "patched_sqlite3.c"

#undef sqlite3_create_function_v2
#undef sqlite3_create_window_function
#undef sqlite3_create_collation_v2
#undef sqlite3_create_module_v2
#undef sqlite3_collation_needed

/* The functions below use SQLite's internals, and the sandbox depends on the order of its callbacks. Before changing this
 * number, run the tests of this crate with QUIRELOG_TEST_SEED_COUNT=200. */
#if SQLITE_VERSION_NUMBER != 3055000
#error "Quirelog needs SQLite 3.55.0, which libsqlite3-sys 0.41.0 bundles; remove any [patch] of that crate"
#endif

/* An UPDATE keeps the unchanged entries of an index on an expression while their row is deleted. The search for the children
 * of that row must not find them, so a table with a foreign key to itself does not get this optimization. */
static int quirelog_refers_to_itself(const Table *table) {
    for (const FKey *key = IsOrdinaryTable(table) ? table->u.tab.pFKey : 0; key; key = key->pNextFrom) {
        if (sqlite3StrICmp(key->zTo, table->zName) == 0) {
            return 1;
        }
    }
    return 0;
}

/* Replaces the planner's estimate of the rows of `main.name`, as a `LogEst`, and returns the previous one, or -1
 * if the loaded schema has no such table. */
int quirelog_replace_row_estimate(sqlite3 *database, const char *name, int estimate) {
    Table *table = sqlite3FindTable(database, name, "main");
    if (!table) {
        return -1;
    }
    int previous_estimate = table->nRowLogEst;
    table->nRowLogEst = (LogEst)estimate;
    return previous_estimate;
}

/* SQLITE_ENABLE_UNLOCK_NOTIFY would lock a global mutex at each commit. Only a shared cache can block a connection, and
 * for one that is not blocked, SQLite calls `notify` at once. */
int sqlite3_unlock_notify(sqlite3 *database, void (*notify)(void **, int), void *argument) {
    if (notify) {
        notify(&argument, 1);
    }
    return SQLITE_OK;
}

/* Whether the FTS table `table` has the option `content=NAME`, and so no shadow table for its content. */
static int has_external_content(const Table *table) {
    char **arguments = table->u.vtab.azArg;
    if (sqlite3_stricmp(arguments[0], "fts5") != 0 && sqlite3_stricmp(arguments[0], "fts4") != 0) {
        return 0;
    }
    /* The module's arguments follow its name, the schema and the table. */
    for (int index = 3; index < table->u.vtab.nArg; index++) {
        const char *text = arguments[index];
        if (sqlite3_strnicmp(text, "content", 7) == 0) {
            text += 7 + strspn(text + 7, " ");
            if (*text++ == '=') {
                text += strspn(text, " ");
                return strlen(text) > (sqlite3Isquote(*text) ? 2 : 0);
            }
        }
    }
    return 0;
}

/* SQLite takes `X_content` for a shadow table of the FTS table `X` by its name alone, whenever it reads the schema. In
 * defensive mode that makes it read-only, and no public function can undo it. */
void quirelog_unmark_external_content_tables(sqlite3 *database) {
    /* This reads the schema if a rollback has discarded it. */
    sqlite3_table_column_metadata(database, "main", "sqlite_schema", 0, 0, 0, 0, 0, 0);
    Hash *tables = &database->aDb[0].pSchema->tblHash;
    for (HashElem *entry = sqliteHashFirst(tables); entry; entry = sqliteHashNext(entry)) {
        const Table *table = sqliteHashData(entry);
        if (IsVirtual(table) && has_external_content(table)) {
            char *name = sqlite3_mprintf("%s_content", table->zName);
            Table *content_table = name ? sqlite3HashFind(tables, name) : 0;
            if (content_table) {
                content_table->tabFlags &= ~TF_Shadow;
            }
            sqlite3_free(name);
        }
    }
}

/* Whether `output`, an argument of `xCurrentTimeInt64`, is the 'now' of a statement. A profile callback reads the clock too. */
int quirelog_is_statement_time(const sqlite3 *database, const sqlite3_int64 *output) {
    /* The search takes a cache miss for each statement of the connection. */
    if (database && !(database->mTrace & (SQLITE_TRACE_PROFILE | SQLITE_TRACE_XPROFILE))) {
        return 1;
    }
    for (const Vdbe *program = database ? database->pVdbe : 0; program; program = program->pVNext) {
        if (output == &program->iCurrentTime) {
            return 1;
        }
    }
    return 0;
}

/* Whether a `DROP TABLE main.name` that the authorizer allows will compile. SQLite makes these checks only afterwards. */
int quirelog_is_droppable_table(sqlite3 *database, const char *name) {
    Table *table = sqlite3FindTable(database, name, "main");
    return table && !IsView(table) && !tableMayNotBeDropped(database, table);
}

/* From the trace callback of a statement's start, makes that run fail as `RAISE(ABORT)` would, and returns 1. No public
 * function fails one statement: an interrupt rolls back the transaction. Returns 0 in the callback of a subprogram. */
int quirelog_fail_statement(sqlite3_stmt *statement, int code, const char *message) {
    Vdbe *program = (Vdbe *)statement;
    if (program->pFrame) {
        return 0;
    }
    /* The first instruction is being traced, and then jumps to the one after the program's final `OP_Halt`. */
    Op *init = &program->aOp[0], *halt = &program->aOp[init->p2 - 1];
    if (init->opcode != OP_Init || halt->opcode != OP_Halt || halt->p4type != P4_NOTUSED) {
        return 0;
    }
    init->p2--;
    halt->p1 = code;
    halt->p2 = OE_Abort;
    sqlite3VdbeChangeP4(program, init->p2, message, P4_TRANSIENT);
    /* The next run compiles the statement again. */
    program->expired = 1;
    return 1;
}

/* Makes the next commit leave the change counter alone, as it does in exclusive locking mode. Write sets omit the counter, so
 * journaling and writing page 1 for it is wasted. SQLite clears the flag when it unlocks the file. */
void quirelog_skip_change_counter(sqlite3 *database) {
    sqlite3BtreePager(database->aDb[0].pBt)->changeCountDone = 1;
}

/* The setter of `changes()`, which SQLite has only for `last_insert_rowid()`. */
void quirelog_set_changes(sqlite3 *database, sqlite3_int64 change_count) {
    database->nChange = change_count;
}

/* Whether `sqlite3_stmt_busy` is true for any statement, without reading each one. */
int quirelog_has_running_statement(sqlite3 *database) {
    return database->nVdbeActive > 0;
}

typedef void (*SchemaVisitor)(void *, const char *type, const char *name, const char *table_name, Pgno root_page, int is_virtual);

/* Calls `visit` for each object of the parsed main schema, which must be loaded, with the values that SQLite writes in its
 * row. `is_virtual` includes shadow tables. A foreign key has the type "foreign key", and the names of its child and parent. */
void quirelog_visit_schema(sqlite3 *database, SchemaVisitor visit, void *argument) {
    Schema *schema = database->aDb[0].pSchema;
    for (HashElem *entry = sqliteHashFirst(&schema->tblHash); entry; entry = sqliteHashNext(entry)) {
        const Table *table = sqliteHashData(entry);
        if (strcmp(table->zName, LEGACY_SCHEMA_TABLE) != 0) {
            visit(argument, IsView(table) ? "view" : "table", table->zName, table->zName, IsOrdinaryTable(table) ? table->tnum : 0,
                  IsVirtual(table) || (table->tabFlags & TF_Shadow));
        }
        for (const Index *index = table->pIndex; index; index = index->pNext) {
            /* The primary key of a WITHOUT ROWID table is the table's own B-tree. */
            if (IsOrdinaryTable(table) && (HasRowid(table) || !IsPrimaryKeyIndex(index))) {
                visit(argument, "index", index->zName, table->zName, index->tnum, 0);
            }
        }
        for (const FKey *key = IsOrdinaryTable(table) ? table->u.tab.pFKey : 0; key; key = key->pNextFrom) {
            visit(argument, "foreign key", table->zName, key->zTo, 0, 0);
        }
    }
    for (HashElem *entry = sqliteHashFirst(&schema->trigHash); entry; entry = sqliteHashNext(entry)) {
        const Trigger *trigger = sqliteHashData(entry);
        visit(argument, "trigger", trigger->zName, trigger->table, 0, 0);
    }
}

/* The authorizer of a pooled connection, which handles `REGISTRATION_ACTION`. Defined in hooks.rs. */
extern int quirelog_authorize_action(void *, int, const char *, const char *, const char *, const char *);
#define REGISTRATION_ACTION 1000

/* `function_name` is null for a collation or a module. */
static int is_registration_allowed(sqlite3 *database, const char *function_name) {
    return database->xAuth != quirelog_authorize_action
        || quirelog_authorize_action(database->pAuthArg, REGISTRATION_ACTION, function_name, 0, 0, 0) == SQLITE_OK;
}

/* As SQLite does, a registration that fails destroys its data. */
static int refuse_function(sqlite3 *database, const char *name, void *data, void (*destroy)(void *)) {
    if (destroy) {
        destroy(data);
    }
    sqlite3ErrorWithMsg(database, SQLITE_AUTH, "function %s is built in, and cannot be replaced or overloaded", name);
    return SQLITE_AUTH;
}

typedef void (*RowCallback)(sqlite3_context *, int, sqlite3_value **);
typedef void (*ResultCallback)(sqlite3_context *);

int sqlite3_create_function_v2(sqlite3 *database, const char *name, int argument_count, int flags, void *data,
                               RowCallback call, RowCallback step, ResultCallback finish, void (*destroy)(void *)) {
    return is_registration_allowed(database, name)
        ? original_create_function_v2(database, name, argument_count, flags, data, call, step, finish, destroy)
        : refuse_function(database, name, data, destroy);
}

int sqlite3_create_window_function(sqlite3 *database, const char *name, int argument_count, int flags, void *data,
                                   RowCallback step, ResultCallback finish, ResultCallback value, RowCallback inverse,
                                   void (*destroy)(void *)) {
    return is_registration_allowed(database, name)
        ? original_create_window_function(database, name, argument_count, flags, data, step, finish, value, inverse, destroy)
        : refuse_function(database, name, data, destroy);
}

int sqlite3_create_collation_v2(sqlite3 *database, const char *name, int encoding, void *data,
                                int (*compare)(void *, int, const void *, int, const void *), void (*destroy)(void *)) {
    return is_registration_allowed(database, 0)
        ? original_create_collation_v2(database, name, encoding, data, compare, destroy)
        : SQLITE_AUTH;
}

int sqlite3_create_module_v2(sqlite3 *database, const char *name, const sqlite3_module *module, void *data,
                             void (*destroy)(void *)) {
    return is_registration_allowed(database, 0) ? original_create_module_v2(database, name, module, data, destroy) : SQLITE_AUTH;
}

int sqlite3_collation_needed(sqlite3 *database, void *data, void (*load)(void *, sqlite3 *, int, const char *)) {
    return is_registration_allowed(database, 0) ? original_collation_needed(database, data, load) : SQLITE_AUTH;
}
