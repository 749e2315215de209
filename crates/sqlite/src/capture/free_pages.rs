//! Zeroes the free pages that a transaction wrote, so that rolled-back rows reach no clone or export.
//!
//! `secure_delete` zeroes a page when it is freed. But SQLite does not journal a page that it takes from the freelist,
//! so a savepoint or statement rollback returns that page to the list with its new contents.

use crate::context::Context;
use crate::error::Failure;
use crate::overlay::{Overlay, get_page_offset};
use crate::schema::decode_integer;

/// Returns whether any page changed.
pub(crate) fn zero_written_free_pages(context: &Context) -> Result<bool, Failure> {
    let mut overlay = context.borrow_overlay();
    let mut trunk_number = overlay.get_first_freelist_trunk();
    let mut has_changed = false;
    // The bound ends a cycle in a malformed file.
    for _ in 0..overlay.page_count {
        // SQLite allocates from the start of the list and rewrites each trunk that it uses. Only root page allocation
        // and `incremental_vacuum` in an auto-vacuum database search the rest.
        if !(2..=overlay.page_count).contains(&trunk_number)
            || !(overlay.is_written(trunk_number)
                || (context.sandbox.has_compiled_ddl.get() && is_auto_vacuum(context, &mut overlay)?))
        {
            break;
        }
        let trunk = read_page(context, &mut overlay, trunk_number)?;
        let leaf_count = decode_integer(&trunk[4..8]) as usize;
        for number in trunk[8..].chunks(4).take(leaf_count).map(decode_integer) {
            if number > 1
                && overlay.is_written(number)
                && read_page(context, &mut overlay, number)?.iter().any(|byte| *byte != 0)
            {
                overlay.store_page(context, number, &vec![0; trunk.len()])?;
                has_changed = true;
            }
        }
        trunk_number = decode_integer(&trunk[..4]);
    }
    Ok(has_changed)
}

fn is_auto_vacuum(context: &Context, overlay: &mut Overlay) -> Result<bool, Failure> {
    Ok(decode_integer(&read_page(context, overlay, 1)?[52..56]) != 0)
}

fn read_page(context: &Context, overlay: &mut Overlay, number: u32) -> Result<Vec<u8>, Failure> {
    let mut bytes = vec![0; overlay.page_size as usize];
    overlay.read(context, &mut bytes, get_page_offset(number, overlay.page_size))?;
    Ok(bytes)
}
