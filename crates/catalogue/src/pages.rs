//! Cuts a long answer into pages that each fit a frame.

use countdown_model::limits::{FRAME_BYTES, PAGE_ROWS};
use countdown_model::query::Page;
use serde::Serialize;

/// Most bytes in the rows of one answer. The rest of a frame is room for a scope and the head.
pub const ANSWER_BYTES: usize = FRAME_BYTES / 2;

/// As many rows as fit one answer, and at least one. Each comes with the cursor that leads to it.
pub fn page<T: Serialize>(rows: impl Iterator<Item = (u64, T)>) -> Page<T> {
    let (mut page, mut bytes) = (Page { rows: Vec::new(), next: None }, 0);
    for (cursor, row) in rows {
        bytes += encoded_size(&row);
        if page.rows.len() == PAGE_ROWS || (bytes > ANSWER_BYTES && !page.rows.is_empty()) {
            page.next = Some(cursor);
            break;
        }
        page.rows.push(row);
    }
    page
}

pub fn encoded_size(value: &impl Serialize) -> usize {
    let counter = postcard::ser_flavors::Size::default();
    postcard::serialize_with_flavor(value, counter).expect("the model's types encode")
}
