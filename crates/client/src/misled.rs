//! Keeps a refused look-up from passing for the start or the end of a sequence.
//!
//! A player measures a sequence by looking up names, and takes any failure for a missing frame.
//! Then it goes back and opens the frames that it found, which may all be cached. So **a process
//! that was refused a name cannot go back in that name's sequence until the name is answered**. It
//! gets the refusal again at its `open`, where programs do report one. A refused `open`
//! therefore misleads nobody, and nor does the refusal of a name that is missing.
//!
//! A sequence is all paths that differ in one number. The mount and the gateway both use this rule.

use std::collections::VecDeque;
use std::num::NonZeroUsize;

use countdown_host::process::Process;
use countdown_model::{Outcome, Refusal, SharePath};
use lru::LruCache;

const MAX_PROCESSES: NonZeroUsize = NonZeroUsize::new(1_024).unwrap();
/// A process's latest refusals that are remembered.
const MAX_DOUBTS: usize = 256;

/// The refused look-ups that each process may have taken for missing frames. It does no I/O.
pub struct Misled(LruCache<Process, VecDeque<Doubt>>);

/// One refused look-up.
struct Doubt {
    /// A frame, or a folder on the way to one.
    refused: SharePath,
    refusal: Refusal,
    /// The name in a sequence with `refused` that the process has sought last.
    latest: SharePath,
}

/// The one number in which `this` differs from `other`, and the number that `other` has there.
/// The longer path is cut to the depth of the shorter, so a frame also compares with a folder.
pub fn differing_numbers(this: &SharePath, other: &SharePath) -> Option<(u128, u128)> {
    let mut differing = this.parts().zip(other.parts()).filter(|(this, other)| this != other);
    let (this, other) = differing.next().filter(|_| differing.next().is_none())?;
    let same = this.bytes().zip(other.bytes()).take_while(|(this, other)| this == other).count();
    let start = this.as_bytes()[..same].iter().rposition(|it| !it.is_ascii_digit());
    let start = start.map_or(0, |before| before + 1);
    let (this, other) = (split_number(this.get(start..)?)?, split_number(other.get(start..)?)?);
    (this.1 == other.1).then_some((this.0, other.0))
}

/// Whether `path` can be in a sequence.
pub fn is_numbered(path: &SharePath) -> bool {
    path.as_str().bytes().any(|byte| byte.is_ascii_digit())
}

/// Whether `refusal` leaves it open that the name exists.
pub fn hides_a_name(refusal: &Refusal) -> bool {
    !matches!(refusal.outcome(), Outcome::NotFound | Outcome::BadInput)
}

fn split_number(text: &str) -> Option<(u128, &str)> {
    let rest = text.trim_start_matches(|c: char| c.is_ascii_digit());
    Some((text[..text.len() - rest.len()].parse().ok()?, rest))
}

impl Default for Misled {
    fn default() -> Self {
        Self(LruCache::sparse(MAX_PROCESSES))
    }
}

impl Misled {
    /// Whether no process is misled. Then only a refusal is worth finding out who calls.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether `process` is misled about the sequence that `path` is in.
    pub fn concerns(&self, process: Process, path: &SharePath) -> bool {
        self.0
            .peek(&process)
            .is_some_and(|doubts| doubts.iter().any(|doubt| doubt.numbers(path).is_some()))
    }

    /// Notes a look-up, and its refusal if it failed. One that `is_repeat` may be only the first
    /// step of an `open`, so it does not say how far the process has measured.
    pub fn on_look_up(
        &mut self,
        process: Process,
        path: &SharePath,
        refusal: Option<&Refusal>,
        is_repeat: bool,
    ) {
        let mut doubts = self.0.pop(&process).unwrap_or_default();
        let is_missing = matches!(refusal, Some(Refusal::NoSuchPath(_)));
        doubts.retain(|doubt| {
            doubt.refused != *path && !(is_missing && doubt.refused.is_within(path))
        });
        for doubt in doubts.iter_mut().filter(|_| !is_repeat || refusal.is_some()) {
            if differing_numbers(path, &doubt.refused).is_some() {
                doubt.latest = path.clone();
            }
        }
        if let Some(refusal) = refusal.filter(|it| hides_a_name(it) && is_numbered(path)) {
            doubts.truncate(MAX_DOUBTS - 1);
            let (refused, latest) = (path.clone(), path.clone());
            doubts.push_front(Doubt { refused, refusal: refusal.clone(), latest });
        }
        self.keep(process, doubts);
    }

    /// The refused name that keeps `process` from opening `path`.
    pub fn blocker(&self, process: Process, path: &SharePath) -> Option<SharePath> {
        let doubt = self.0.peek(&process)?.iter().find(|doubt| doubt.is_after(path))?;
        Some(doubt.refused.clone())
    }

    /// `process` has no wrong idea of `path`: it has failed to open it, or the name is missing.
    pub fn forget(&mut self, process: Process, path: &SharePath) {
        let mut doubts = self.0.pop(&process).unwrap_or_default();
        doubts.retain(|doubt| !doubt.refused.is_within(path));
        self.keep(process, doubts);
    }

    /// Fails if `process` goes back to `path` from a refusal. If it goes on instead, it was not
    /// measuring: it opens each name as it comes to it, and has met the refusal as an error.
    pub fn on_open(&mut self, process: Process, path: &SharePath) -> Result<(), Refusal> {
        let Some(doubts) = self.0.get(&process) else { return Ok(()) };
        if let Some(Doubt { refused, refusal, .. }) =
            doubts.iter().find(|doubt| doubt.is_after(path))
        {
            tracing::warn!(
                "`{path}` is withheld from process {}, which may have taken the refusal of \
                 `{refused}` for a missing frame; have it ask for that again, or restart it",
                process.id()
            );
            return Err(refusal.clone());
        }
        let mut doubts = self.0.pop(&process).unwrap_or_default();
        doubts.retain(|doubt| !path.is_within(&doubt.refused) && doubt.numbers(path).is_none());
        self.keep(process, doubts);
        Ok(())
    }

    fn keep(&mut self, process: Process, doubts: VecDeque<Doubt>) {
        if !doubts.is_empty() {
            self.0.put(process, doubts);
        }
    }
}

impl Doubt {
    /// The number of `file` and that of the latest look-up, if `file` is in a sequence with the refused name.
    fn numbers(&self, file: &SharePath) -> Option<(u128, u128)> {
        let is_deep_enough = file.parts().count() >= self.refused.parts().count();
        let (own, refused) = differing_numbers(file, &self.refused).filter(|_| is_deep_enough)?;
        if file.is_within(&self.latest) {
            return Some((own, own));
        }
        differing_numbers(file, &self.latest).or(Some((own, refused)))
    }

    fn is_after(&self, file: &SharePath) -> bool {
        self.numbers(file).is_some_and(|(own, latest)| own < latest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The paths that are looked up and opened, with `#` for the number.
    const LAYOUTS: [(&str, &str); 5] = [
        ("sh1/p.#.exr", "sh1/p.#.exr"),
        ("a.mov.#", "a.mov.#"),
        ("#/p.exr", "#/p.exr"),
        ("s1/#/v2.exr", "s1/#/v2.exr"),
        ("f#", "f#/p.exr"),
    ];

    /// In `steps`, `?N` is an answered look-up, `=N` a repeated one, `!N` a refused one, `-N` one of
    /// a missing name or folder, and `N` an open. A `'` marks another process. Gives the opens that
    /// were refused.
    fn refused<'a>((sought, opened): (&str, &str), steps: &'a str) -> Vec<&'a str> {
        let mut misled = Misled::default();
        let is_refused = |step: &&str| {
            let process = Process::numbered(step.ends_with('\'').into());
            let number = step.trim_matches(|c: char| !c.is_ascii_digit());
            let path = |pattern: &str| pattern.replace('#', number).parse::<SharePath>().unwrap();
            let numbered = sought.split_once("#/").map(|(start, _)| format!("{start}#"));
            let missing = path(numbered.as_deref().unwrap_or(sought));
            let (path, refusal) = match step.as_bytes()[0] {
                b'?' | b'=' => (path(sought), None),
                b'-' => (missing.clone(), Some(Refusal::NoSuchPath(missing))),
                b'!' => (path(sought), Some(Refusal::Exhausted)),
                _ => return misled.on_open(process, &path(opened)).is_err(),
            };
            misled.on_look_up(process, &path, refusal.as_ref(), step.starts_with('='));
            false
        };
        steps.split(' ').filter(is_refused).collect()
    }

    #[test]
    fn a_sequence_that_was_measured_short_cannot_be_opened() {
        for (steps, expected, why) in [
            ("?8 ?9 !10 !10 8 =8 8 9", &["8", "8", "9"][..], "its end was refused"),
            ("!1 ?2 ?3 -5 ?4 2", &["2"], "its first frame was refused"),
            ("!1 ?2 -3 2", &["2"], "one frame is left of it"),
            ("?1 1 !2 1", &["1"], "it looked into the first frame before it measured"),
            ("?1 !2 !3 ?2 1", &["1"], "one of two refusals is left"),
            ("?1 !2 ?2' 1' 1", &["1"], "only the process that measured is misled"),
        ] {
            for layout in LAYOUTS {
                assert_eq!(refused(layout, steps), expected, "{why}: {layout:?}");
            }
        }
    }

    #[test]
    fn readers_that_were_not_misled_carry_on() {
        let all = ["!1 ?2 2 1", "!1 2", "!5 ?2 2 1", "?1 !2 ?2 ?3 1", "?1 !2 -2 1", "!2 2 1"];
        for (steps, layout) in all.into_iter().flat_map(|it| LAYOUTS.map(|layout| (it, layout))) {
            assert!(refused(layout, steps).is_empty(), "{steps}: {layout:?}");
        }
        for other in ["#/other", "#", "#/p.exr.#"] {
            assert!(refused(("#/p.exr", other), "?1 !2 1").is_empty(), "{other}");
        }
    }

    #[test]
    fn paths_of_one_sequence_differ_in_one_whole_number() {
        for (this, other, numbers) in [
            ("p.0999.exr", "p.1000.exr", Some((999, 1000))),
            ("v2/p1", "v2/p10", Some((1, 10))),
            ("é9/a/b", "é10/a", Some((9, 10))),
            ("v1/p1", "v2/p2", None),
            ("v1_p1", "v2_p2", None),
            ("p1", "p1", None),
            ("p", "p1", None),
            ("é1", "è1", None),
        ] {
            let found = differing_numbers(&this.parse().unwrap(), &other.parse().unwrap());
            assert_eq!(found, numbers, "{this} and {other}");
        }
    }
}
