//! What ffmpeg needs to read a sequence of images.
//!
//! It finds a sequence's length by opening URLs and hanging up after the headers, and takes any
//! failure for a missing frame. A refusal there would silently shorten the clip. So its requests
//! for frames get their headers from the folder's listing, and a refusal breaks the body instead.
//!
//! If the listing is refused for now, the next probe may get it, and the clip would lack its first
//! frames. So such a probe also finds a frame, whose body is broken. So does any refused probe of a
//! sequence that is numbered by its folders, where a listing would double the cost of each frame.

use std::time::Duration;

use axum::http::{HeaderMap, header};
use countdown_client::{BlockReader, Kind, Listed};
use countdown_model::{Outcome, Refusal, SharePath};
use parking_lot::Mutex;
use tokio::time::Instant;

/// ffmpeg gives up on a sequence with no end after 30 probes. They must not each wait out an outage.
const REFUSAL_MEMORY: Duration = Duration::from_millis(250);

/// The endings that ffmpeg's image reader knows, and others of formats that it can be told to read.
const STILLS: &[&str] = &[
    "bmp", "cri", "dds", "dng", "dpx", "exr", "hdr", "im1", "im24", "im32", "im8", "img", "j2c",
    "j2k", "jls", "jp2", "jpc", "jpeg", "jpg", "jps", "jxl", "ljpg", "mng", "mpg1-img", "mpg2-img",
    "mpg4-img", "mpo", "pam", "pbm", "pcd", "pct", "pcx", "pfm", "pgm", "pgmyuv", "phm", "pic",
    "pict", "pix", "png", "pnm", "ppm", "ptx", "qoi", "ras", "raw", "rgb", "rs", "sgi", "sun",
    "sunras", "svg", "svgz", "tga", "tif", "tiff", "timg", "vbn", "wbmp", "webp", "xbm", "xface",
    "ximg", "xpm", "xwd", "y", "yuv10", "jfif", "jpe", "mxr", "psd", "sxr", "tex", "tx",
];
/// The endings of what is never a frame. A refusal of these keeps its status.
const STREAMS: &[&str] = &[
    "aac", "aif", "aiff", "avi", "flac", "flv", "m2ts", "m3u8", "m4a", "m4s", "m4v", "mka", "mkv",
    "mov", "mp3", "mp4", "mpd", "mpeg", "mpg", "mts", "mxf", "nut", "ogg", "opus", "ts", "wav",
    "webm", "wmv", "y4m", "3gp", "ac3", "ass", "caf", "dts", "eac3", "f32le", "h264", "h265",
    "hevc", "lrc", "m2v", "pcm", "s16le", "s24le", "sbv", "scc", "srt", "ssa", "stl", "sub", "sup",
    "sw", "ttml", "txt", "vtt", "w64", "yuv",
];

/// A numbered still that ffmpeg asks for.
pub struct Frame {
    /// The frame before it, if it can have one.
    pub previous: Option<SharePath>,
}

/// Answers probes from listings.
#[derive(Default)]
pub struct Probes {
    /// The folder whose listing was last found to be unavailable.
    refused: Mutex<Option<(SharePath, Instant, Refusal)>>,
}

impl Probes {
    /// Once the folder is listed this cannot be refused, even after a revocation.
    pub async fn look_up(&self, blocks: &BlockReader, path: &SharePath) -> Result<Kind, Refusal> {
        let folder = path.parent().unwrap_or_default();
        if let Some((refused, at, refusal)) = &*self.refused.lock()
            && *refused == folder
            && at.elapsed() < REFUSAL_MEMORY
        {
            return Err(refusal.clone());
        }
        let listed = blocks.capability().list(&folder).await.inspect_err(|refusal| {
            if refusal.outcome() == Outcome::Unavailable {
                *self.refused.lock() = Some((folder.clone(), Instant::now(), refusal.clone()));
            }
        })?;
        if let Listed::Link(_) = listed {
            return Err(Refusal::IsLink(folder));
        }
        listed.find(path.name()).ok_or_else(|| Refusal::NoSuchPath(path.clone()))
    }
}

/// Whether other frames may be read although the probe of this one, which may exist, was refused.
pub fn may_pass(refusal: &Refusal) -> bool {
    !matches!(refusal.outcome(), Outcome::NotFound | Outcome::BadInput | Outcome::Denied)
}

pub fn is_ffmpeg(headers: &HeaderMap) -> bool {
    headers.get(header::USER_AGENT).is_some_and(|agent| agent.as_bytes().starts_with(b"Lavf"))
}

/// Whether ffmpeg asks for an image, which it would decode even if it were cut short.
pub fn is_still(path: &SharePath, headers: &HeaderMap) -> bool {
    is_ffmpeg(headers) && ends_in(path, STILLS)
}

/// Whether ffmpeg may take a refusal of `path` for the end of a sequence.
pub fn may_be_probe(path: &SharePath, headers: &HeaderMap) -> bool {
    is_ffmpeg(headers) && !ends_in(path, STREAMS) && has_number(path, path.as_str())
}

/// The number may come after it, as in `plate.exr.1001`.
fn ending(path: &SharePath) -> &str {
    let mut parts = path.name().split_once('.').map_or("", |(_, rest)| rest).rsplit('.');
    parts.find(|part| !part.bytes().all(|byte| byte.is_ascii_digit())).unwrap_or_default()
}

fn ends_in(path: &SharePath, endings: &[&str]) -> bool {
    let ending = ending(path);
    endings.iter().any(|it| it.eq_ignore_ascii_case(ending))
}

/// Whether `tail`, with which `path` ends, has a digit outside a still's ending.
fn has_number(path: &SharePath, tail: &str) -> bool {
    let digits = |text: &str| text.bytes().filter(u8::is_ascii_digit).count();
    digits(tail) > if ends_in(path, STILLS) { digits(ending(path)) } else { 0 }
}

impl Frame {
    /// `None` for any other request.
    pub fn asked_for(path: &SharePath, headers: &HeaderMap) -> Option<Self> {
        (is_still(path, headers) && has_number(path, path.name())).then_some(())?;
        Some(Self { previous: path.frame_after(-1) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn previous(agent: &str, path: &str) -> Option<Option<String>> {
        let headers = HeaderMap::from_iter([(header::USER_AGENT, agent.parse().unwrap())]);
        let frame = Frame::asked_for(&path.parse().unwrap(), &headers)?;
        Some(frame.previous.map(|path| path.to_string()))
    }

    #[test]
    fn only_numbered_stills_that_ffmpeg_asks_for_are_frames() {
        assert_eq!(previous("Lavf/59", "s1/v2.1000_l.EXR"), Some(Some("s1/v2.0999_l.EXR".into())));
        assert_eq!(previous("Lavf/59", "0000.jp2"), Some(None));
        for (agent, path) in [("Lavf/59", "reel7.mov"), ("Lavf/59", "1/a.png"), ("curl", "1.png")] {
            assert_eq!(previous(agent, path), None);
        }
    }
}
