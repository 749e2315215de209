//! The objects that SQLite has parsed from a schema's SQL, which the other columns of `sqlite_schema` need not match.

use std::ffi::{CStr, c_char, c_int, c_void};

use rusqlite::{Connection, ffi};

type SchemaVisitor = unsafe extern "C" fn(*mut c_void, *const c_char, *const c_char, *const c_char, u32, c_int);

unsafe extern "C" {
    /// Defined in `sqlite.c`.
    fn quirelog_visit_schema(database: *mut ffi::sqlite3, visit: SchemaVisitor, argument: *mut c_void);
}

/// Has the values that SQLite writes in the object's row. They need not be UTF-8.
pub(crate) struct ParsedObject {
    /// `table`, `view`, `index`, `trigger` or `foreign key`. A key has no row, and the names of its child and its parent.
    pub kind: Vec<u8>,
    pub name: Vec<u8>,
    pub table_name: Vec<u8>,
    pub root_page: u32,
    /// Whether it is a virtual table or a shadow table.
    pub is_virtual: bool,
}

/// The main schema must be loaded. The result omits the table `sqlite_schema`, but nothing that is attached to it.
pub(crate) fn list_parsed_objects(connection: &Connection) -> Vec<ParsedObject> {
    let mut objects = Vec::new();
    // SAFETY: the connection is open, and the argument is what `collect_object` expects.
    unsafe { quirelog_visit_schema(connection.handle(), collect_object, (&raw mut objects).cast()) };
    objects
}

unsafe extern "C" fn collect_object(
    objects: *mut c_void,
    kind: *const c_char,
    name: *const c_char,
    table_name: *const c_char,
    root_page: u32,
    is_virtual: c_int,
) {
    // SAFETY: the names are C strings, and `objects` is the vector of `list_parsed_objects`.
    unsafe {
        let [kind, name, table_name] = [kind, name, table_name].map(|text| CStr::from_ptr(text).to_bytes().to_vec());
        let object = ParsedObject { kind, name, table_name, root_page, is_virtual: is_virtual != 0 };
        (*objects.cast::<Vec<ParsedObject>>()).push(object);
    }
}
