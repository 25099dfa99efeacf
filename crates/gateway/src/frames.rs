//! What a player needs to read a sequence of images over HTTP.
//!
//! It measures the sequence with probes, and takes any failed one for a missing frame. [`Misled`]
//! keeps it from playing the result, and this tells that rule which requests are probes.
//!
//! A HEAD is one. ffmpeg's are GETs at which it hangs up after the headers, so each name that it
//! asks for the first time counts as one. Once it has asked for two names of a sequence, a refused
//! probe also finds a frame, whose body is broken. Then even ffprobe gives no short length.

use std::collections::VecDeque;
use std::num::NonZeroUsize;
use std::time::Duration;

use axum::extract::ConnectInfo;
use axum::http::Method;
use axum::http::request::Parts;
use countdown_client::misled::{Misled, differing_numbers, hides_a_name, is_numbered};
use countdown_client::{BlockReader, Kind};
use countdown_host::process::Process;
use countdown_model::{Outcome, Refusal, SharePath};
use lru::LruCache;
use parking_lot::Mutex;
use tokio::task::spawn_blocking;
use tokio::time::Instant;

use crate::callers::Caller;
use crate::tools::is_ffmpeg;

/// ffmpeg gives up on a sequence with no end after 30 probes. They must not each wait out an outage.
const REFUSAL_MEMORY: Duration = Duration::from_millis(250);
const MAX_PLAYERS: NonZeroUsize = NonZeroUsize::new(256).unwrap();
/// ffmpeg measures a sequence of a million frames with about 230 probes.
const MAX_NAMES: usize = 512;

/// What each process has asked for.
pub struct Players {
    misled: Mutex<Misled>,
    /// Only ffmpeg's. The processes that `/proc` does not show are all `None`.
    asked: Mutex<LruCache<Option<Process>, Asked>>,
    /// The folder whose listing was last found to be unavailable.
    refused: Mutex<Option<(SharePath, Instant, Refusal)>>,
}

/// The latest numbered names that one process has asked for, newest first.
#[derive(Default)]
struct Asked {
    found: VecDeque<SharePath>,
    missing: VecDeque<SharePath>,
    refused: VecDeque<SharePath>,
}

/// What earlier requests of the same process say about one of ffmpeg's. For others, nothing.
#[derive(Default)]
pub struct Frame {
    process: Option<Process>,
    is_repeat: bool,
    /// It may be the next probe of a sequence.
    may_be_probe: bool,
    /// It has taken a refused frame of this sequence for a missing one, so it must find no end.
    has_skipped: bool,
    /// It has asked for another frame in this folder, so a listing is cheaper than more probes.
    pub is_worth_listing: bool,
    /// It has sought the end of this sequence, so this is an image and not a movie.
    pub is_measured: bool,
    /// The frame before it, if that was found.
    pub previous: Option<SharePath>,
}

impl Players {
    pub fn new() -> Self {
        let asked = Mutex::new(LruCache::sparse(MAX_PLAYERS));
        Self { misled: Mutex::default(), asked, refused: Mutex::default() }
    }

    /// Looks at a request before it is answered. Fails if its process is misled.
    pub async fn admit(&self, path: &SharePath, request: &Parts) -> Result<Frame, Refusal> {
        let is_ffmpeg = is_ffmpeg(&request.headers);
        if !is_numbered(path) || (!is_ffmpeg && self.misled.lock().is_empty()) {
            return Ok(Frame::default());
        }
        let process = self.process_of(request).await;
        let mut frame = Frame { process, ..Frame::default() };
        if is_ffmpeg {
            frame = self.asked.lock().get_or_insert(process, Asked::default).frame(process, path);
        }
        // A request with a query follows a redirect, or goes on in a file that is open.
        let is_plain = request.method == Method::GET && request.uri.query().is_none();
        let is_open = is_plain && (!is_ffmpeg || frame.is_repeat);
        if let Some(process) = process.filter(|_| is_open) {
            self.misled.lock().on_open(process, path)?;
        }
        Ok(frame)
    }

    /// Notes how a request that was admitted has ended, as its status shows it.
    pub async fn on_answer(
        &self,
        path: &SharePath,
        request: &Parts,
        frame: &Frame,
        refusal: Option<&Refusal>,
    ) {
        let is_ffmpeg = is_ffmpeg(&request.headers);
        if !is_numbered(path) || !(is_ffmpeg || request.method == Method::HEAD) {
            return;
        }
        let mut process = frame.process;
        if is_ffmpeg {
            self.asked.lock().get_or_insert_mut(process, Asked::default).note(path, refusal);
        } else if process.is_none() && refusal.is_some_and(hides_a_name) {
            process = self.process_of(request).await;
        }
        if let Some(process) = process {
            self.misled.lock().on_look_up(process, path, refusal, frame.is_repeat);
        }
    }

    /// Finds `path` in its folder's listing. Once that is cached, not even a revocation refuses it.
    pub async fn look_up(&self, blocks: &BlockReader, path: &SharePath) -> Result<Kind, Refusal> {
        if let Some(kind) = blocks.capability().cached_kind(path) {
            return kind;
        }
        let folder = path.parent().unwrap_or_default();
        if let Some((refused, at, refusal)) = &*self.refused.lock()
            && *refused == folder
            && at.elapsed() < REFUSAL_MEMORY
        {
            return Err(refusal.clone());
        }
        blocks.capability().stat_in_folder(path).await.inspect_err(|refusal| {
            if refusal.outcome() == Outcome::Unavailable {
                *self.refused.lock() = Some((folder, Instant::now(), refusal.clone()));
            }
        })
    }

    async fn process_of(&self, request: &Parts) -> Option<Process> {
        let socket = request.extensions.get::<ConnectInfo<Caller>>()?.socket?;
        let likely: Vec<_> = self.asked.lock().iter().filter_map(|(it, _)| *it).collect();
        spawn_blocking(move || Process::with_socket(socket, likely)).await.ok()?
    }
}

impl Frame {
    /// Whether `refusal` must be sent as a frame with a broken body, and not as a status.
    pub fn hides(&self, refusal: &Refusal) -> bool {
        let is_end = refusal.outcome() == Outcome::NotFound;
        (self.may_be_probe && hides_a_name(refusal)) || (self.has_skipped && is_end)
    }
}

impl Asked {
    fn frame(&self, process: Option<Process>, path: &SharePath) -> Frame {
        let is_sibling = |other: &&SharePath| differing_numbers(path, other).is_some();
        let is_previous = |other: &&SharePath| {
            differing_numbers(path, other).is_some_and(|(own, its)| own.checked_sub(1) == Some(its))
        };
        let all = self.found.iter().chain(&self.missing).chain(&self.refused);
        let (folder, mut siblings) = (path.parent(), all.filter(is_sibling).peekable());
        Frame {
            process,
            is_repeat: self.found.contains(path),
            // The rule cannot hold back a process that it cannot recognize.
            may_be_probe: siblings.peek().is_some() || process.is_none(),
            has_skipped: self.refused.iter().any(|other| is_sibling(&other)),
            is_worth_listing: siblings.any(|other| other.parent() == folder),
            is_measured: self.missing.iter().any(|other| is_sibling(&other)),
            previous: self.found.iter().find(is_previous).cloned(),
        }
    }

    fn note(&mut self, path: &SharePath, refusal: Option<&Refusal>) {
        self.refused.retain(|other| other != path);
        let names = match refusal {
            None => &mut self.found,
            Some(refusal) if hides_a_name(refusal) => &mut self.refused,
            Some(_) => &mut self.missing,
        };
        names.retain(|other| other != path);
        names.truncate(MAX_NAMES - 1);
        names.push_front(path.clone());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Without it, each frame of a sequence waits to see whether it is only a probe.
    #[test]
    fn a_frame_follows_the_one_that_was_found_before_it() {
        for (found, path, follows) in [
            ("s1/v2.0999_l.EXR", "s1/v2.1000_l.EXR", true),
            ("1/a.png", "2/a.png", true),
            ("0001.jp2", "0000.jp2", false),
            ("p.1.exr", "p.3.exr", false),
            ("p.1.exr", "q.2.exr", false),
        ] {
            let (found, mut asked) = (found.parse().unwrap(), Asked::default());
            asked.note(&found, None);
            let previous = asked.frame(None, &path.parse().unwrap()).previous;
            assert_eq!(previous, follows.then_some(found), "{path}");
        }
    }
}
