//! Refuses what `wget -r` would save under another name. Pure.

use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use countdown_model::SharePath;

/// wget cuts a longer name short, so one file may replace another.
const MAX_NAME_BYTES: usize = 236;

/// The reply that makes it fail, if it has found `path` on a page and would change that without a word.
pub fn name_refusal(headers: &HeaderMap, path: &SharePath) -> Option<Response> {
    let is_changed = |name: &str| name.len() > MAX_NAME_BYTES || has_an_escape(name);
    let why = "wget would change this name. Fetch its URL alone, with -O.\n";
    (is_copying(headers) && (is_dropped(path.name()) || path.parts().any(is_changed)))
        .then(|| (StatusCode::NOT_ACCEPTABLE, why).into_response())
}

/// Whether the guide's command takes a file of this name for one of the pages, which it does not keep.
pub fn is_dropped(name: &str) -> bool {
    name.ends_with(".countdown.html") || name.starts_with(".countdown?")
}

pub fn is_asking(headers: &HeaderMap) -> bool {
    headers.get(header::USER_AGENT).is_some_and(|it| it.as_bytes().starts_with(b"Wget/1."))
}

/// Whether it has found the URL on a page.
pub fn is_copying(headers: &HeaderMap) -> bool {
    is_asking(headers) && headers.contains_key(header::REFERER)
}

/// wget decodes a name twice, and saves `p%20c` as `p c`.
fn has_an_escape(name: &str) -> bool {
    name.as_bytes().windows(3).any(|it| it[0] == b'%' && it[1..].iter().all(u8::is_ascii_hexdigit))
}
