//! Keeps a refused look-up from passing for the start or the end of an image sequence.
//!
//! ffmpeg measures a sequence by looking up frames, and takes any failure for a missing one. Then it
//! goes back and reads the frames that it found, which may all be cached. So a process that was
//! refused while it measured gets that refusal again when it opens a frame, where it does report it.

use std::iter::successors;
use std::num::NonZeroUsize;

use countdown_model::{Outcome, Refusal, SharePath};
use lru::LruCache;

use crate::process::Process;

/// Pairs of a process and a sequence that are remembered.
const MAX_TRACKED: NonZeroUsize = NonZeroUsize::new(4_096).unwrap();

/// What each process has done with each sequence. It does no I/O.
pub struct Probes {
    seen: LruCache<(Process, String), Seen>,
    /// The frames that a process was misled about.
    refused: LruCache<SharePath, ()>,
    /// Where the latest look-up failed, as the last step of measuring does.
    missed: LruCache<(Process, String), ()>,
}

/// A path with a number in it. Any one of its numbered names may be the one that counts frames.
pub struct Frame<'a> {
    path: &'a SharePath,
    /// The path without the digits of one such name, for each. The innermost is first.
    sequences: Vec<String>,
}

enum Seen {
    /// It has opened a frame, so it is not measuring, and meets each refusal where it arises.
    Reading,
    Misled {
        /// The first frame whose look-up was refused, and has not been answered since.
        frame: SharePath,
        refusal: Refusal,
        /// The frame that it looked up last.
        latest: SharePath,
        /// It has found another frame since, so it has taken the refusal for an answer.
        has_gone_on: bool,
    },
}

impl<'a> Frame<'a> {
    pub fn of(path: &'a SharePath) -> Option<Self> {
        let names: Vec<_> = path.parts().collect();
        let without_digits = |at: usize| {
            let bare = names[at].replace(|c: char| c.is_ascii_digit(), "");
            (bare != names[at])
                .then(|| [&names[..at], &[&bare], &names[at + 1..]].concat().join("/"))
        };
        let sequences: Vec<_> = (0..names.len()).rev().filter_map(without_digits).collect();
        (!sequences.is_empty()).then_some(Self { path, sequences })
    }

    fn is_before(&self, other: &SharePath) -> bool {
        let (this, other) = (self.path.as_str(), other.as_str());
        (this.len(), this) < (other.len(), other)
    }
}

impl Probes {
    pub fn new() -> Self {
        let (seen, missed) = (LruCache::new(MAX_TRACKED), LruCache::sparse(MAX_TRACKED));
        Self { seen, refused: LruCache::new(MAX_TRACKED), missed }
    }

    /// Whether every look-up of `path` must be noted, as it may end a process's refusal.
    pub fn awaits(&self, path: &SharePath) -> bool {
        self.refused.contains(path)
    }

    /// Notes a look-up, and its refusal if it failed.
    pub fn on_look_up(&mut self, process: Process, frame: Frame, refusal: Option<&Refusal>) {
        let is_found = refusal.is_none();
        let refusal = refusal.filter(|refusal| refusal.outcome() != Outcome::NotFound);
        let path = frame.path;
        for key in frame.sequences.into_iter().map(|sequence| (process, sequence)) {
            _ = if is_found { self.missed.pop(&key) } else { self.missed.put(key.clone(), ()) };
            match (self.seen.get_mut(&key), refusal) {
                (Some(Seen::Reading), _) => return,
                (Some(Seen::Misled { frame, .. }), None) if frame == path => {
                    self.seen.pop(&key);
                }
                (Some(Seen::Misled { latest, has_gone_on, .. }), _) => {
                    *latest = path.clone();
                    *has_gone_on |= is_found;
                }
                (None, Some(refusal)) => {
                    let (frame, latest, refusal) = (path.clone(), path.clone(), refusal.clone());
                    self.refused.put(path.clone(), ());
                    self.seen.put(key, Seen::Misled { frame, refusal, latest, has_gone_on: false });
                }
                (None, None) => {}
            }
        }
    }

    /// Notes an answered look-up of a name that was known. It is no step of measuring.
    pub fn on_repeat(&mut self, process: Process, Frame { path, sequences }: Frame) {
        for key in sequences.into_iter().map(|sequence| (process, sequence)) {
            if matches!(self.seen.get(&key), Some(Seen::Misled { frame, .. }) if frame == path) {
                self.seen.pop(&key);
            }
        }
    }

    /// Fails if the process comes back to this frame from measuring, with a wrong result. What was
    /// refused may have been a frame's folder.
    ///
    /// Numbered folders may also be shots, which a job looks at until it is refused, and reads once
    /// that is mended. So for those this gives the path that must be looked up again first.
    /// ffmpeg is known to measure only once, so that does not help it.
    pub fn on_open(
        &mut self,
        process: Process,
        frame: Frame,
    ) -> Result<Option<SharePath>, Refusal> {
        let own = frame.path.name().contains(|c: char| c.is_ascii_digit());
        let own = own.then(|| frame.sequences[0].clone());
        let folders = Vec::from_iter(successors(frame.path.parent(), SharePath::parent));
        let frames = Vec::from_iter(folders.iter().filter_map(Frame::of).chain([frame]));
        let keys = frames.iter().flat_map(|frame| {
            frame.sequences.iter().map(move |sequence| (frame, (process, sequence.clone())))
        });
        for (frame, key) in keys.clone() {
            if let Some(Seen::Misled { frame: refused, refusal, latest, has_gone_on }) =
                self.seen.get(&key)
                && frame.is_before(latest)
            {
                let has_found_an_end = keys.clone().any(|(_, key)| self.missed.contains(&key));
                let is_measuring = process.is_ffmpeg
                    || (*has_gone_on && has_found_an_end)
                    || own.as_ref() == Some(&key.1);
                return if is_measuring { Err(refusal.clone()) } else { Ok(Some(refused.clone())) };
            }
        }
        keys.for_each(|(_, key)| drop(self.seen.put(key, Seen::Reading)));
        Ok(None)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// In `steps`, `?N` is an answered look-up, `!N` a refused one, `-N` one of a missing folder,
    /// and `N` an open. A `'` marks another process, which is ffmpeg. Gives the opens that were refused.
    fn refused(steps: &str) -> Vec<&str> {
        refused_in(("sh1/p.#.exr", "sh1/p.#.exr"), true, steps)
    }

    /// With the paths that are looked up and opened, and whether a repeated look-up is answered.
    fn refused_in<'a>(
        (sought, opened): (&str, &str),
        is_mended: bool,
        steps: &'a str,
    ) -> Vec<&'a str> {
        let mut probes = Probes::new();
        let is_refused = |step: &&str| {
            let mut process = Process::numbered(step.ends_with('\'').into());
            process.is_ffmpeg = step.ends_with('\'');
            let pattern = if step.starts_with(['?', '!', '-']) { sought } else { opened };
            let path = pattern.replace('#', step.trim_matches(['?', '!', '-', '\''])).parse();
            let frame = Frame::of(path.as_ref().unwrap()).unwrap();
            match step.as_bytes()[0] {
                b'?' => probes.on_look_up(process, frame, None),
                b'-' => {
                    let mut folder = frame.path.clone();
                    while !folder.name().ends_with(&step[1..]) {
                        folder = folder.parent().unwrap();
                    }
                    let absent = Refusal::NoSuchPath(folder.clone());
                    probes.on_look_up(process, Frame::of(&folder).unwrap(), Some(&absent));
                }
                b'!' => probes.on_look_up(process, frame, Some(&Refusal::Exhausted)),
                _ => match probes.on_open(process, frame) {
                    Ok(Some(_)) => return !is_mended,
                    opened => return opened.is_err(),
                },
            }
            false
        };
        steps.split(' ').filter(is_refused).collect()
    }

    #[test]
    fn a_sequence_that_was_measured_short_cannot_be_opened() {
        assert_eq!(refused("?8 ?9 !10 !10 8 8 9"), ["8", "8", "9"]);
        assert_eq!(refused("!1 ?2 ?3 ?5 ?4 2"), ["2"], "its first frame was missed");
        assert_eq!(refused("?1 !2 ?2' 1' 1"), ["1"], "only for the process that measured");
    }

    #[test]
    fn nor_can_one_that_is_numbered_by_its_folders() {
        for paths in [("#/p.exr", "#/p.exr"), ("s1/#/v2.exr", "s1/#/v2.exr"), ("f#", "f#/p.exr")] {
            assert_eq!(refused_in(paths, true, "?8' ?9' !10' 8'"), ["8'"], "{paths:?}");
            assert!(refused_in(paths, true, "?1' 1' !2' 1'").is_empty(), "{paths:?}");
            assert_eq!(refused_in(paths, false, "?8 ?9 !10 8"), ["8"], "{paths:?}");
            assert_eq!(refused_in(paths, true, "!1 ?2 ?3 -4 2"), ["2"], "{paths:?}");
            assert!(refused_in(paths, true, "!1 ?2 ?3 2").is_empty(), "{paths:?}");
            assert!(refused_in(paths, true, "?8 ?9 !10 !11 8").is_empty(), "{paths:?}");
            assert!(refused_in(paths, false, "?1 1 !2 1").is_empty(), "{paths:?}");
        }
        assert!(refused_in(("#/p.exr", "#/other"), false, "?1 !2 1").is_empty());
    }

    #[test]
    fn readers_that_were_not_misled_carry_on() {
        for steps in ["?1 1 !2 1", "!1 ?2 2 1", "!1 2", "?1 !2 ?2 ?3 1"] {
            assert!(refused(steps).is_empty(), "{steps}");
        }
    }
}
