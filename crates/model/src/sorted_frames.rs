//! Searches the frame ranges of a scope. They are sorted by folder, prefix, suffix, width, kind and
//! number, and those of one sequence do not touch.

use std::cmp::Ordering;
use std::iter::from_fn;

use crate::{Effort, FrameKind, Frames};

/// Which ranges a search may find.
#[derive(Clone, Copy)]
pub enum Among {
    All,
    /// Those that cover a folder.
    Folders,
}

impl Among {
    /// Those that cover all that a range of `kind` does.
    pub fn covering(kind: FrameKind) -> Self {
        if kind.has_folders() { Self::Folders } else { Self::All }
    }

    fn has(self, range: &Frames) -> bool {
        matches!(self, Self::All) || range.kind.has_folders()
    }
}

/// The ranges of `folder` itself.
pub fn in_folder<'a>(ranges: &'a [Frames], folder: &str, effort: &Effort) -> &'a [Frames] {
    effort.find(ranges, folder.len(), |range| range.folder.as_str().cmp(folder))
}

/// The ranges of each folder.
pub fn folders<'a>(ranges: &'a [Frames], effort: &Effort) -> impl Iterator<Item = &'a [Frames]> {
    stretches(ranges, effort, |one, other| one.folder == other.folder)
}

/// The ranges of each sequence.
pub fn sequences<'a>(ranges: &'a [Frames], effort: &Effort) -> impl Iterator<Item = &'a [Frames]> {
    stretches(ranges, effort, Frames::same_sequence)
}

/// A range that has `path` or a folder on the way to it. It is sought among `at` for the path itself, and
/// among `above` for such a folder.
pub fn covering<'a>(
    ranges: &'a [Frames],
    path: &str,
    (at, above): (Among, Among),
    effort: &Effort,
) -> Option<&'a Frames> {
    beginnings(ranges, |range| range.folder.as_str(), path, effort).find_map(|ranges| {
        let below = match ranges[0].folder.as_str().len() {
            0 => path,
            end => path[end..].strip_prefix('/')?,
        };
        let (name, among) = below.split_once('/').map_or((below, at), |(name, _)| (name, above));
        naming(ranges, name, among, effort)
    })
}

/// The one of `ranges`, which are of one folder, that has the frame `name`.
pub fn naming<'a>(
    ranges: &'a [Frames],
    name: &str,
    among: Among,
    effort: &Effort,
) -> Option<&'a Frames> {
    beginnings(ranges, |range| &range.prefix, name, effort).find_map(|ranges| {
        let rest = &name[ranges[0].prefix.len()..];
        let most = ranges.len().min(u8::MAX.into());
        let digits = rest.bytes().take(most).take_while(u8::is_ascii_digit).count();
        effort.add(digits, name.len());
        if digits == ranges.len() {
            return ranges.iter().find(|it| among.has(it) && it.number_of(name).is_some());
        }
        let numbers = rest.bytes().take(digits).scan(0u32, |number, digit| {
            *number = number.checked_mul(10)?.checked_add((digit - b'0').into())?;
            Some(*number)
        });
        let with = |(number, end)| with_number(ranges, number, rest.split_at(end), among, effort);
        numbers.zip(1..).find_map(with)
    })
}

/// The sequences of one folder that may spell a name of `range`: one's prefix begins the other's.
pub fn beside<'a>(
    ranges: &'a [Frames],
    range: &'a Frames,
    effort: &Effort,
) -> impl Iterator<Item = &'a [Frames]> {
    let prefix = range.prefix.as_str();
    let longer = effort.find(ranges, prefix.len(), |own| match own.prefix.strip_prefix(prefix) {
        Some(rest) if rest.starts_with(|next: char| next.is_ascii_digit()) => Ordering::Equal,
        Some(rest) => rest.cmp("0"),
        None => own.prefix.as_str().cmp(prefix),
    });
    let near = beginnings(ranges, |own| &own.prefix, prefix, effort).chain([longer]);
    near.flat_map(|ranges| sequences(ranges, effort))
}

/// Whether one of `ranges`, which are of those `kinds`, covers all of `range`. Of each kind, only the last
/// that starts in time can.
pub fn surround(ranges: &[Frames], kinds: &[FrameKind], range: &Frames, effort: &Effort) -> bool {
    let has_all_as = |kind| {
        let latest = Frames { kind, last: u32::MAX, ..range.clone() };
        let (before, _) = effort.split(ranges, range.text_bytes(), |own| *own <= latest);
        before.last().is_some_and(|own| own.same_sequence(&latest) && range.last <= own.last)
    };
    kinds.iter().any(|kind| (kind.has_folders() || !range.kind.has_folders()) && has_all_as(*kind))
}

/// The one of `ranges`, which have one prefix, with the frame that goes on with `digits` and `suffix`.
fn with_number<'a>(
    ranges: &'a [Frames],
    number: u32,
    (digits, suffix): (&str, &str),
    among: Among,
    effort: &Effort,
) -> Option<&'a Frames> {
    let is_padded = digits.len() > 1 && digits.starts_with('0');
    let (least, most) = (if is_padded { digits.len() } else { 0 }, digits.len());
    let ranges = effort.find(ranges, suffix.len(), |range| {
        let width = usize::from(range.width);
        order(range.suffix.as_bytes(), suffix.as_bytes()).then(width.cmp(&width.clamp(least, most)))
    });
    let is_alike =
        |one: &Frames, other: &Frames| (one.width, one.kind) == (other.width, other.kind);
    stretches(ranges, effort, is_alike).find_map(|ranges| {
        let (_, later) = effort.split(ranges, 0, |range| range.last < number);
        later.first().filter(|range| range.first <= number && among.has(range))
    })
}

fn stretches<'a>(
    mut ranges: &'a [Frames],
    effort: &Effort,
    is_alike: impl Fn(&Frames, &Frames) -> bool,
) -> impl Iterator<Item = &'a [Frames]> {
    from_fn(move || {
        let (first, stretch) = (ranges.first()?, ranges);
        effort.add(1, first.text_bytes());
        let length = match ranges.get(1).is_some_and(|next| is_alike(first, next)) {
            true => effort.split(ranges, first.text_bytes(), |it| is_alike(first, it)).0.len(),
            false => 1,
        };
        ranges = &ranges[length..];
        Some(&stretch[..length])
    })
}

/// Each stretch of `ranges` whose `key` begins `text`, longest key first.
///
/// A key that begins the text also begins the last key that does not sort after it. So the search
/// goes on with what those two have in common, and never looks at each length of a long text.
fn beginnings<'a>(
    mut ranges: &'a [Frames],
    key: impl Fn(&Frames) -> &str,
    text: &str,
    effort: &Effort,
) -> impl Iterator<Item = &'a [Frames]> {
    let mut text = text.as_bytes();
    from_fn(move || {
        loop {
            (ranges, _) =
                effort.split(ranges, text.len(), |it| order(key(it).as_bytes(), text).is_le());
            let last = key(ranges.last()?).as_bytes();
            if text.starts_with(last) {
                let found;
                (ranges, found) =
                    effort.split(ranges, last.len(), |it| order(key(it).as_bytes(), last).is_lt());
                text = &text[..last.len()];
                return Some(found);
            }
            text = &text[..common_bytes(text, last)];
        }
    })
}

/// An empty string's pointer dangles, which sends glibc's `memcmp` down a slow path.
fn order(one: &[u8], other: &[u8]) -> Ordering {
    if one.is_empty() || other.is_empty() { one.len().cmp(&other.len()) } else { one.cmp(other) }
}

/// How many bytes two texts begin with alike.
pub fn common_bytes(one: &[u8], other: &[u8]) -> usize {
    const BLOCK: usize = 16;
    let blocks = one.as_chunks::<BLOCK>().0.iter().zip(other.as_chunks::<BLOCK>().0);
    let start = BLOCK * blocks.take_while(|(a, b)| a == b).count();
    start + one[start..].iter().zip(&other[start..]).take_while(|(a, b)| a == b).count()
}
