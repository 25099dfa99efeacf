//! The `Range` header of RFC 9110. Pure.

use std::ops::Range;

use axum::http::request::Parts;
use axum::http::{Method, header};

use crate::resuming::Reader;

/// A request for more is refused.
const MAX_RANGES: usize = 256;

/// The byte ranges that a request names, before the file's size is known.
#[derive(Debug, PartialEq, Eq)]
pub struct Wanted(Vec<Spec>);

#[derive(Debug, PartialEq, Eq)]
enum Spec {
    /// Inclusive.
    Between(u64, u64),
    Last(u64),
}

impl Wanted {
    /// Those of `request`. Only a GET has any.
    pub fn of(request: &Parts) -> Option<Self> {
        let range = request.headers.get(header::RANGE).filter(|_| request.method == Method::GET);
        Self::parse(range?.as_bytes())
    }

    /// `None` for a unit other than bytes, which must be ignored. A malformed header wants nothing:
    /// ignoring it would charge for the whole file.
    fn parse(header: &[u8]) -> Option<Self> {
        let (unit, specs) = header.split_at_checked("bytes=".len())?;
        if !unit.eq_ignore_ascii_case(b"bytes=") {
            return None;
        }
        let specs = str::from_utf8(specs).unwrap_or("").split(',').map(str::trim);
        let specs: Option<Vec<Spec>> = specs.filter(|s| !s.is_empty()).map(Spec::parse).collect();
        Some(Self(specs.filter(|specs| specs.len() <= MAX_RANGES).unwrap_or_default()))
    }

    /// What the reply will hold at most, if that does not depend on the file's size.
    pub fn span(&self) -> Option<Range<u64>> {
        match self.0[..] {
            [Spec::Between(first, last)] => Some(first..last.saturating_add(1)),
            _ => None,
        }
    }

    /// What the ranges alone say of the reader of a file of this size.
    pub fn reader(&self, size: u64) -> Reader {
        match self.0[..] {
            [Spec::Between(0, last)] if last.saturating_add(1) < size => Reader::Peeks,
            [] | [Spec::Between(0, _)] => Reader::Begins,
            [Spec::Between(_, u64::MAX)] => Reader::Resumes,
            _ => Reader::Seeks,
        }
    }

    /// The satisfiable ranges in the order asked, each merged with the one before if they touch.
    pub fn within(&self, size: u64) -> Vec<Range<u64>> {
        let clipped = self.0.iter().map(|spec| match *spec {
            Spec::Between(first, last) => first..last.saturating_add(1).min(size),
            Spec::Last(count) => size.saturating_sub(count)..size,
        });
        let mut ranges: Vec<_> = clipped.filter(|range| !range.is_empty()).collect();
        ranges.dedup_by(|next, kept| {
            let touches = next.start <= kept.end && kept.start <= next.end;
            if touches {
                *kept = kept.start.min(next.start)..kept.end.max(next.end);
            }
            touches
        });
        ranges
    }
}

impl Spec {
    fn parse(text: &str) -> Option<Self> {
        // Digits that overflow still name a position, past the end of any file.
        let number = |digits: &str| {
            let valid = !digits.is_empty() && digits.bytes().all(|byte| byte.is_ascii_digit());
            valid.then(|| digits.parse().unwrap_or(u64::MAX))
        };
        match text.split_once('-')? {
            ("", count) => Some(Self::Last(number(count)?)),
            (first, "") => Some(Self::Between(number(first)?, u64::MAX)),
            (first, last) => {
                let (first, last) = (number(first)?, number(last)?);
                (first <= last).then_some(Self::Between(first, last))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_of_a_100_byte_file_are_read_as_the_rfc_says() {
        let cases: [(&str, &[(u64, u64)]); 13] = [
            ("bytes=0-0", &[(0, 1)]),
            ("Bytes=90-", &[(90, 100)]),
            ("bytes=90-99999999999999999999999", &[(90, 100)]),
            ("bytes=-10", &[(90, 100)]),
            ("bytes=-1000", &[(0, 100)]),
            ("bytes=50-59, ,0-9,5-19", &[(50, 60), (0, 20)]),
            ("bytes=100-,1-1", &[(1, 2)]),
            ("bytes=100-", &[]),
            ("bytes=-0", &[]),
            ("bytes=9-1,0-5", &[]),
            ("bytes=+1-5", &[]),
            ("bytes=-", &[]),
            ("bytes=", &[]),
        ];
        for (header, expected) in cases {
            let ranges = Wanted::parse(header.as_bytes()).unwrap().within(100);
            assert!(
                ranges.iter().map(|r| (r.start, r.end)).eq(expected.iter().copied()),
                "{header}"
            );
        }
        assert_eq!(Wanted::parse(b"frames=1-2"), None);
    }
}
