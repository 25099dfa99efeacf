//! `If-Match`, `If-Unmodified-Since` and `If-None-Match`.

use std::time::SystemTime;

use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use headers::{ETag, HeaderMapExt, IfMatch, IfNoneMatch, IfUnmodifiedSince};

/// The status to send in place of a reply with this `etag`. Only `*` matches one that has none.
pub fn failed(headers: &HeaderMap, etag: Option<&ETag>) -> Option<StatusCode> {
    let passes = |tags: IfMatch| etag.map_or(tags.is_any(), |etag| tags.precondition_passes(etag));
    if !headers.typed_get().is_none_or(passes) {
        return Some(StatusCode::PRECONDITION_FAILED);
    }
    let tags = headers.typed_get::<IfNoneMatch>()?;
    let passes = etag.map_or(tags != IfNoneMatch::any(), |etag| tags.precondition_passes(etag));
    (!passes).then_some(StatusCode::NOT_MODIFIED)
}

/// The date of `If-Unmodified-Since`, unless `If-Match` takes its place.
pub fn unmodified_since(headers: &HeaderMap) -> Option<SystemTime> {
    let date = headers.typed_get::<IfUnmodifiedSince>().map(SystemTime::from);
    date.filter(|_| !headers.contains_key(header::IF_MATCH))
}

/// `reply`, which has no entity tag, unless a precondition rules it out.
pub fn untagged(headers: &HeaderMap, reply: Response) -> Response {
    match failed(headers, None) {
        Some(status) if reply.status().is_success() => status.into_response(),
        _ => reply,
    }
}
