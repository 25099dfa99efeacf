//! What a request's headers show of the program that sent it. Pure.
//!
//! A program that is not known here is held to [the rule for all readers](crate::resuming).

use axum::http::{HeaderMap, header};

/// Every program that is built on ffmpeg's libraries probes under this name, whatever it is told.
pub fn is_ffmpeg(headers: &HeaderMap) -> bool {
    is_called(headers, "Lavf")
}

/// A player follows redirects, and takes no part of a file from one URL to another.
pub fn is_player(headers: &HeaderMap) -> bool {
    is_ffmpeg(headers)
        || ["VLC", "AppleCoreMedia"].iter().any(|name| is_called(headers, name))
        // ffmpeg's libraries send this under any name, as in mpv.
        || headers.contains_key("icy-metadata")
        || is_browsers_player(headers)
}

pub fn is_browsers_player(headers: &HeaderMap) -> bool {
    headers.get("sec-fetch-dest").is_some_and(|element| element == "video" || element == "audio")
}

pub fn is_rclone(headers: &HeaderMap) -> bool {
    is_called(headers, "rclone/")
}

/// The Python package names the hash whenever it goes on in a file, and says so with this header.
pub fn always_names_the_bytes(headers: &HeaderMap) -> bool {
    headers.get("countdown-resumes").is_some_and(|how| how == "by-hash")
}

fn is_called(headers: &HeaderMap, name: &str) -> bool {
    headers.get(header::USER_AGENT).is_some_and(|it| it.as_bytes().starts_with(name.as_bytes()))
}
