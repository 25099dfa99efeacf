//! Refuses what `wget -r` would save under another name, or would use up the count on. Pure.

use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use countdown_client::{Entry, FileOrPage, Kind, Reached};
use countdown_model::SharePath;
use countdown_model::portal::MAX_LINKS_TO_A_FOLDER;

/// wget cuts a longer name short, so one file may replace another.
const MAX_NAME_BYTES: usize = 236;

/// The reply that makes it fail, if it has found `path` on a page and would change that without a word.
pub fn name_refusal(headers: &HeaderMap, path: &SharePath) -> Option<Response> {
    let is_changed = |name: &str| name.len() > MAX_NAME_BYTES || has_an_escape(name);
    let why = "wget would change this name. Fetch its URL alone, with -O.\n";
    (is_copying(headers) && path.parts().any(is_changed))
        .then(|| (StatusCode::NOT_ACCEPTABLE, why).into_response())
}

/// The reply that makes it name a linked folder and leave it out. It would walk every route between
/// folders that link to each other.
pub fn route_refusal(headers: &HeaderMap, reached: &Reached) -> Option<Response> {
    let Reached { path, links, found: FileOrPage::Page(page) } = reached else { return None };
    let holds_a_link = |folder: &SharePath| links.iter().any(|link| link.is_within(folder));
    // A link to a folder above itself is redirected to that folder, which wget has seen.
    if !is_copying(headers) || links.is_empty() || holds_a_link(path) {
        return None;
    }
    let target = |entry: &Entry| match &entry.kind {
        Kind::Link(link) => link.resolved(&path.join(&entry.name).ok()?).parse().ok(),
        _ => None,
    };
    let leads_back = |target: SharePath| holds_a_link(&target) && !path.is_within(&target);
    let why = "This folder is reached by a circle of symbolic links, or by too many.\n";
    (links.len() > MAX_LINKS_TO_A_FOLDER || page.entries.iter().filter_map(target).any(leads_back))
        .then(|| (StatusCode::LOOP_DETECTED, why).into_response())
}

fn is_copying(headers: &HeaderMap) -> bool {
    headers.get(header::USER_AGENT).is_some_and(|it| it.as_bytes().starts_with(b"Wget/1."))
        && headers.contains_key(header::REFERER)
}

/// wget decodes a name twice, and saves `p%20c` as `p c`.
fn has_an_escape(name: &str) -> bool {
    name.as_bytes().windows(3).any(|it| it[0] == b'%' && it[1..].iter().all(u8::is_ascii_hexdigit))
}
