//! Which files a browser may show, by their names. Pure.

use axum::http::{HeaderMap, HeaderValue, StatusCode, header};

/// The HTML element that shows a file of this name, if common browsers can. None of them runs
/// anything that is in the file.
pub fn element(name: &str) -> Option<&'static str> {
    match name.rsplit_once('.')?.1.to_ascii_lowercase().as_str() {
        "m4v" | "mkv" | "mov" | "mp4" | "ogv" | "webm" => Some("video"),
        "aac" | "flac" | "m4a" | "mp3" | "ogg" | "opus" | "wav" => Some("audio"),
        "avif" | "gif" | "jpeg" | "jpg" | "png" | "webp" => Some("img"),
        _ => None,
    }
}

/// Tells the browser what it may do with a reply for this file.
pub fn set_handling(name: &str, status: StatusCode, headers: &mut HeaderMap) {
    match element(name) {
        _ if status.is_client_error() => {}
        Some("img") => {}
        // A player drops what it has buffered at each seek. So its browser may keep that, but must
        // ask before each use.
        Some(_) => {
            _ = headers.insert(header::CACHE_CONTROL, HeaderValue::from_static("private, no-cache"))
        }
        None => only_save(headers),
    }
}

/// So shared HTML or SVG is never a page of the portal's.
fn only_save(headers: &mut HeaderMap) {
    headers.insert(header::CONTENT_DISPOSITION, HeaderValue::from_static("attachment"));
    if let Some(media) = headers.get_mut(header::CONTENT_TYPE)
        && !media.as_bytes().starts_with(b"multipart/byteranges")
    {
        *media = HeaderValue::from_static("application/octet-stream");
    }
}
