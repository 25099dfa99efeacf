//! How people type frame sequences. Every notation comes down to plain [`Frames`] ranges.
//!
//! A step is one range for each frame. Negative frames are a range whose prefix ends in `-`.

use std::ops::RangeInclusive;

use crate::{FrameKind, Frames, Refusal, SharePath, limits};

const UDIM_TOKENS: [&str; 3] = ["<UDIM>", "<udim>", "%(UDIM)d"];
const UDIM_TILES: RangeInclusive<i64> = 1001..=9999;
const LAST_FRAME: i64 = u32::MAX as i64;

/// A name with a placeholder for a number.
struct Pattern<'a> {
    folder: SharePath,
    prefix: &'a str,
    suffix: &'a str,
    width: u8,
    is_udim: bool,
}

/// One item of a frame list: `7`, `1-9` or `1-9x2`.
struct Span {
    first: i64,
    last: i64,
    step: usize,
}

/// The ranges that `path` stands for, if its last name is a pattern, `@` and a frame list.
pub(crate) fn listed_frames(path: &SharePath) -> Option<Result<Vec<Frames>, Refusal>> {
    let (pattern, list) = path.name().rsplit_once('@')?;
    let pattern = Pattern::find(path.parent()?, pattern)?;
    let spans: Vec<_> = list.split(',').map(Span::parse).collect::<Option<_>>()?;
    let mut ranges = Vec::new();
    for Span { first, last, step } in spans {
        let fault = |fault| Some(Err(Refusal::BadInput(format!("the frames `{path}` {fault}"))));
        match step {
            _ if first > last => return fault("run backwards"),
            0 => return fault("have a step of 0"),
            1 => ranges.extend(pattern.ranges(first..=last)),
            _ => {
                let frames = (first..=last).step_by(step).take(limits::SCOPE_ITEMS + 1);
                ranges.extend(frames.flat_map(|frame| pattern.ranges(frame..=frame)));
            }
        }
        if ranges.len() > limits::SCOPE_ITEMS {
            return Some(Err(Refusal::over_limit("separate frames", limits::SCOPE_ITEMS)));
        }
    }
    Some(Ok(ranges))
}

impl Frames {
    /// Every frame or tile of a pattern that has no frame list, such as `plate.####.exr`. A file
    /// may have that very name, so only a caller that has looked for it should take it so.
    pub fn whole_sequence(path: &SharePath) -> Option<Vec<Self>> {
        let pattern = Pattern::find(path.parent()?, path.name()).filter(Pattern::stands_apart)?;
        let numbers = if pattern.is_udim {
            UDIM_TILES
        } else if pattern.prefix.ends_with(char::is_alphanumeric) {
            // `take-1` is another sequence than `take1`.
            0..=LAST_FRAME
        } else {
            -LAST_FRAME..=LAST_FRAME
        };
        Some(pattern.ranges(numbers))
    }

    /// What the ranges of one sequence have in common, whatever their sign and padding.
    pub(crate) fn family(&self) -> (&SharePath, &str, &str) {
        (&self.folder, self.prefix.trim_end_matches('-'), &self.suffix)
    }

    /// Whether it only spells the negative frames of `other` with another padding.
    pub(crate) fn respells(&self, other: &Self) -> bool {
        self.prefix.ends_with('-')
            && self.width.checked_sub(1) == Some(other.width)
            && *self == Self { width: self.width, ..other.clone() }
    }
}

impl<'a> Pattern<'a> {
    /// `%04d` goes first, so that the rest of such a name may hold anything.
    fn find(folder: SharePath, name: &'a str) -> Option<Self> {
        let pattern = |(prefix, width, suffix), is_udim| Self {
            folder: folder.clone(),
            prefix,
            suffix,
            width,
            is_udim,
        };
        if let Some(parts) = printf(name) {
            return Some(pattern(parts, false));
        }
        let udim = UDIM_TOKENS.iter().find_map(|token| name.rsplit_once(token));
        match udim {
            Some((prefix, suffix)) => Some(pattern((prefix, 4, suffix), true)),
            None => [houdini(name), hashes(name)]
                .into_iter()
                .flatten()
                .map(|parts| pattern(parts, false))
                .find(Self::stands_apart),
        }
    }

    /// False for names such as `take#1` and `50%done`.
    fn stands_apart(&self) -> bool {
        self.is_udim || !self.suffix.starts_with(char::is_alphanumeric)
    }

    fn ranges(&self, numbers: RangeInclusive<i64>) -> Vec<Frames> {
        let range = |sign, width, first: i64, last: i64| {
            Some(Frames {
                folder: self.folder.clone(),
                prefix: format!("{}{sign}", self.prefix),
                suffix: self.suffix.into(),
                width,
                kind: FrameKind::Unstated,
                first: first.try_into().ok()?,
                last: last.try_into().ok().filter(|_| first <= last)?,
            })
        };
        let (first, last) = numbers.into_inner();
        let negative = |width| range("-", width, (-last).max(1), -first);
        // Some programs count the sign as a digit, and others do not.
        let narrower = (self.width > 1).then(|| negative(self.width - 1)).flatten();
        let all = [range("", self.width, first.max(0), last), negative(self.width), narrower];
        all.into_iter().flatten().collect()
    }
}

impl Span {
    fn parse(text: &str) -> Option<Self> {
        let number =
            |text: &str| text.parse().ok().filter(|n| (-LAST_FRAME..=LAST_FRAME).contains(n));
        let (range, step) = text.split_once('x').map_or((text, None), |(a, b)| (a, Some(b)));
        // A dash at the start is a sign.
        let Some((dash, _)) = range.match_indices('-').find(|(at, _)| *at > 0) else {
            let frame = number(range).filter(|_| step.is_none())?;
            return Some(Self { first: frame, last: frame, step: 1 });
        };
        let step = step.map_or(Ok(1), str::parse).ok()?;
        Some(Self { first: number(&range[..dash])?, last: number(&range[dash + 1..])?, step })
    }
}

/// `%04d` or `%d`. Like the next two, it gives the prefix, the width and the suffix.
fn printf(name: &str) -> Option<(&str, u8, &str)> {
    let (prefix, rest) = name.rsplit_once('%')?;
    let (digits, suffix) = rest.split_once('d')?;
    Some((prefix, width(digits)?, suffix))
}

/// `$F4` or `$F`.
fn houdini(name: &str) -> Option<(&str, u8, &str)> {
    let (prefix, rest) = name.rsplit_once("$F")?;
    let suffix = rest.trim_start_matches(|c: char| c.is_ascii_digit());
    Some((prefix, width(&rest[..rest.len() - suffix.len()])?, suffix))
}

/// `####`, a digit for each.
fn hashes(name: &str) -> Option<(&str, u8, &str)> {
    let (marked, suffix) = name.split_at(name.rfind('#')? + 1);
    let prefix = marked.trim_end_matches('#');
    Some((prefix, (marked.len() - prefix.len()).try_into().ok()?, suffix))
}

fn width(digits: &str) -> Option<u8> {
    if digits.is_empty() { Some(1) } else { digits.parse().ok() }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Scope;

    /// Those of `names` that `scope` covers.
    fn covered(scope: &Scope, names: &str) -> String {
        let covered = names.split(' ').filter(|name| scope.covers(&name.parse().unwrap()));
        covered.collect::<Vec<_>>().join(" ")
    }

    #[test]
    fn every_notation_covers_exactly_its_frames() {
        let names =
            "p.-0002 p.-002 p.-02 p.-001 p.-000 p.0000 p.0001 p.0002 p.0003 p.0005 p.3 p.1001";
        for (typed, expected, count) in [
            ("p.####@1-2", "p.0001 p.0002", 2),
            ("p.$F4@1-2", "p.0001 p.0002", 2),
            ("p.#@1-2000", "p.3 p.1001", 2000),
            ("p.<UDIM>@1001-1010", "p.1001", 10),
            ("p.%04d@1-6x2", "p.0001 p.0003 p.0005", 3),
            ("p.%04d@5,0-1,1001", "p.0000 p.0001 p.0005 p.1001", 4),
            ("p.%04d@-2--2", "p.-0002 p.-002", 1),
            ("p.%04d@-1-1", "p.-001 p.0000 p.0001", 3),
            ("p.%04d@-2-3x2", "p.-0002 p.-002 p.0000 p.0002", 3),
        ] {
            let scope = Scope::parse([typed]).unwrap();
            assert_eq!(
                (&*covered(&scope, names), scope.frame_count()),
                (expected, count),
                "{typed}"
            );
            assert_eq!(Scope::parse(scope.items()).unwrap(), scope, "{typed} as it is shown");
        }
    }

    #[test]
    fn a_pattern_with_no_list_is_a_whole_sequence_only_on_request() {
        let whole = |typed: &str| {
            assert!(Scope::parse([typed]).unwrap().frames().is_empty(), "{typed}");
            let ranges = Frames::whole_sequence(&typed.parse().unwrap())?;
            let names = "p.-001 p.0000 p.1001 p.10000 p.1 p1 p-1";
            Some(covered(&Scope::new(Vec::new(), ranges).unwrap(), names))
        };
        assert_eq!(whole("p.%04d").unwrap(), "p.-001 p.0000 p.1001 p.10000");
        assert_eq!(whole("p.<UDIM>").unwrap(), "p.1001");
        assert_eq!(whole("p#").unwrap(), "p1");
        for name in ["take#1.mov", "50%done", "$Fee", "logo#@2x.png", "p.%04d@1-2x", "."] {
            assert!(Scope::parse([name]).unwrap().frames().is_empty(), "{name}");
        }
        assert_eq!(["take#1.mov", "50%done", "$Fee"].map(whole), [None, None, None]);
    }

    #[test]
    fn impossible_lists_are_refused_with_the_reason() {
        for (list, reason) in [
            ("5-1", "backwards"),
            ("-1--5", "backwards"),
            ("1-9x0", "step"),
            ("0-4000000000x2", "frames"),
        ] {
            let refusal = Scope::parse([format!("p.#@{list}")]).unwrap_err().to_string();
            assert!(refusal.contains(reason), "{refusal}");
        }
    }
}
