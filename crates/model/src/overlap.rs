//! The names that two sequences of one folder both spell, wherever each has its number.
//!
//! Lay two names of one length over each other. Where only one has its number, the other's text fixes
//! the digits. Where both have it, the digits are free. So each sequence's number is a fixed amount
//! plus a multiple of those free digits, and the two lists of ranges can be walked together.

use std::iter::from_fn;
use std::ops::{Range, RangeInclusive};

use crate::{Effort, Frames};

/// Past every frame number. Sums and powers stop here.
const TOO_LARGE: u64 = 1 << 32;

/// A sequence's names of one length.
struct Spelling<'a> {
    ranges: &'a [Frames],
    /// Where the number is in such a name.
    digits: Range<usize>,
}

/// A spelling laid over another. Its numbers are `fixed + free * scale`.
struct Numbers<'a> {
    ranges: &'a [Frames],
    fixed: u64,
    scale: u64,
    /// Those that take as many digits as the spelling has.
    spelled: RangeInclusive<u64>,
    /// How many digits follow the free ones.
    fixed_digits: usize,
}

/// The frames of the sequence `own` that are also in the sequence `other`.
pub fn overlap<'a>(
    own: &'a [Frames],
    other: &'a [Frames],
    effort: &'a Effort,
) -> impl Iterator<Item = Frames> {
    let (first, last) = (&own[0], &own[own.len() - 1]);
    let lengths = first.digits(first.first)..=last.digits(last.last);
    let laid = lengths.filter_map(move |digits| {
        let length = first.prefix.len() + digits + first.suffix.len();
        // Digits are read one by one, which is slower than comparing texts.
        effort.add(2 + digits / 4, length);
        let (own, other) = (Spelling::new(own, length)?, Spelling::new(other, length)?);
        let free = own.digits.start.max(other.digits.start)..own.digits.end.min(other.digits.end);
        let numbers = own.has_text_of(&other).then(|| own.laid_over(&other))??;
        Some((numbers, other.laid_over(&own)?, free.len(), digits))
    });
    laid.flat_map(move |(own, other, free_digits, digits)| {
        let mut next = 0;
        from_fn(move || {
            while next < power(free_digits) {
                let (mine, theirs) = (own.next(next, effort)?, other.next(next, effort)?);
                let last = *mine.end().min(theirs.end()).min(&(power(free_digits) - 1));
                next = *mine.start().max(theirs.start());
                if next <= last {
                    effort.add(8, first.text_bytes());
                    return Some(own.frames(std::mem::replace(&mut next, last + 1), last, digits));
                }
            }
            None
        })
    })
}

impl<'a> Spelling<'a> {
    fn new(ranges: &'a [Frames], length: usize) -> Option<Self> {
        let (first, last) = (&ranges[0], &ranges[ranges.len() - 1]);
        let digits = first.prefix.len()..length.checked_sub(first.suffix.len())?;
        let lengths = first.digits(first.first)..=last.digits(last.last);
        lengths.contains(&digits.len()).then_some(Self { ranges, digits })
    }

    /// The byte at `place`, unless the number is there.
    fn byte(&self, place: usize) -> Option<u8> {
        let Frames { prefix, suffix, .. } = &self.ranges[0];
        match place.checked_sub(self.digits.end) {
            Some(place) => suffix.as_bytes().get(place).copied(),
            None => prefix.as_bytes().get(place).copied(),
        }
    }

    /// Whether the two are alike where neither has its number.
    fn has_text_of(&self, other: &Self) -> bool {
        let (left, right) =
            if self.digits.start <= other.digits.start { (self, other) } else { (other, self) };
        let (early, late) = (&left.ranges[0], &right.ranges[0]);
        let between = late.prefix.as_bytes().get(left.digits.end..).unwrap_or_default();
        late.prefix.starts_with(&early.prefix)
            && (late.suffix.ends_with(&early.suffix) || early.suffix.ends_with(&late.suffix))
            && early.suffix.as_bytes().starts_with(between)
    }

    /// `None` if the other's text has anything but digits where this has its number.
    fn laid_over(&self, other: &Self) -> Option<Numbers<'a>> {
        let (mut fixed, count) = (0, self.digits.len());
        for place in self.digits.clone() {
            let digit = other.byte(place).map_or(Some(0), |it| char::from(it).to_digit(10))?;
            fixed = (fixed * 10 + u64::from(digit)).min(TOO_LARGE);
        }
        let has_free = self.digits.start < other.digits.end;
        let fixed_digits = self.digits.end.saturating_sub(other.digits.end) * usize::from(has_free);
        let is_padded = count == usize::from(self.ranges[0].width).max(1);
        let spelled = if is_padded { 0 } else { power(count - 1) }..=power(count) - 1;
        Some(Numbers {
            ranges: self.ranges,
            fixed,
            scale: power(fixed_digits),
            spelled,
            fixed_digits,
        })
    }
}

impl Numbers<'_> {
    fn number(&self, free: u64) -> u64 {
        free.saturating_mul(self.scale).saturating_add(self.fixed)
    }

    /// The next stretch of free digits, from `free` on, that gives frames of the sequence. It is
    /// empty if a range lies between two such numbers, and then starts after that range.
    fn next(&self, free: u64, effort: &Effort) -> Option<RangeInclusive<u64>> {
        let least = self.number(free).max(*self.spelled.start());
        let (_, later) = effort.split(self.ranges, 0, |range| u64::from(range.last) < least);
        let range = later.first()?;
        let first = least.max(range.first.into());
        let last = u64::from(range.last).min(*self.spelled.end());
        (first <= last)
            .then(|| (first - self.fixed).div_ceil(self.scale)..=(last - self.fixed) / self.scale)
    }

    /// Frames that are not neighbours in the sequence end alike, so those digits join the suffix.
    fn frames(&self, first: u64, last: u64, digits: usize) -> Frames {
        let (first, last, sequence) = (self.number(first), self.number(last), &self.ranges[0]);
        if first == last || self.fixed_digits == 0 {
            return Frames { first: first as u32, last: last as u32, ..sequence.clone() };
        }
        let (ending, width) = (first % self.scale, self.fixed_digits);
        Frames {
            suffix: format!("{ending:0width$}{}", sequence.suffix),
            width: (digits - width) as u8,
            first: (first / self.scale) as u32,
            last: (last / self.scale) as u32,
            ..sequence.clone()
        }
    }
}

fn power(digits: usize) -> u64 {
    10u64.pow(digits.min(10) as u32).min(TOO_LARGE)
}
