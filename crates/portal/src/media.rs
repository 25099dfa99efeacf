//! Which files a browser may show, by their names. Pure.

use axum::http::{HeaderMap, HeaderValue, header};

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

/// Makes any other file a plain download, so that shared HTML or SVG is never a page of the portal's.
pub fn disarm(name: &str, headers: &mut HeaderMap) {
    if element(name).is_some() {
        return;
    }
    headers.insert(header::CONTENT_DISPOSITION, HeaderValue::from_static("attachment"));
    if let Some(media) = headers.get_mut(header::CONTENT_TYPE)
        && !media.as_bytes().starts_with(b"multipart/byteranges")
    {
        *media = HeaderValue::from_static("application/octet-stream");
    }
}
