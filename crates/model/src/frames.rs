//! A range of frames in one sequence.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Refusal, SharePath, escape};

/// An inclusive range of numbered names in one folder, typed `sh010/plate.%04d.exr@1001-1100`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Frames {
    pub folder: SharePath,
    pub prefix: String,
    pub suffix: String,
    /// Numbers are padded with zeros to this many digits.
    pub width: u8,
    pub first: u32,
    pub last: u32,
}

impl Frames {
    /// The path of frame `number`.
    pub fn path(&self, number: u32) -> Result<SharePath, Refusal> {
        let (folder, slash) = (self.folder.as_str(), if self.folder.is_root() { "" } else { "/" });
        SharePath::in_any_form(&format!("{folder}{slash}{}", self.name(number)))
    }

    /// The frame that `name` spells, if it lies in this range.
    pub fn number_of(&self, name: &str) -> Option<u32> {
        // An empty string's pointer dangles, which sends glibc's `memcmp` down a slow path.
        let rest = if self.prefix.is_empty() { name } else { name.strip_prefix(&self.prefix)? };
        let digits = if self.suffix.is_empty() { rest } else { rest.strip_suffix(&self.suffix)? };
        let lengths = self.digits(self.first)..=self.digits(self.last);
        let number: u32 = lengths.contains(&digits.len()).then(|| digits.parse().ok())??;
        let exact = digits.len() == self.digits(number) && !digits.starts_with('+');
        (exact && (self.first..=self.last).contains(&number)).then_some(number)
    }

    /// The bytes of its folder, prefix and suffix.
    pub fn text_bytes(&self) -> usize {
        self.folder.as_str().len() + self.prefix.len() + self.suffix.len()
    }

    pub(crate) fn name(&self, number: u32) -> String {
        let (Self { prefix, suffix, .. }, width) = (self, usize::from(self.width));
        format!("{prefix}{number:0width$}{suffix}")
    }

    /// How many digits `number` is spelled with.
    pub(crate) fn digits(&self, number: u32) -> usize {
        number.checked_ilog10().map_or(1, |log| log + 1).max(self.width.into()) as usize
    }

    pub(crate) fn same_sequence(&self, other: &Self) -> bool {
        (&self.folder, &self.prefix, &self.suffix, self.width)
            == (&other.folder, &other.prefix, &other.suffix, other.width)
    }

    pub(crate) fn check(&self) -> Result<(), Refusal> {
        if self.first > self.last {
            return Err(Refusal::BadInput(format!("the frames `{self}` run backwards")));
        }
        if self.path(self.last)?.parent().as_ref() != Some(&self.folder) {
            return Err(Refusal::BadInput(format!("the frames `{self}` span several folders")));
        }
        Ok(())
    }
}

impl fmt::Display for Frames {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if !self.folder.is_root() {
            write!(f, "{}/", self.folder)?;
        }
        let (prefix, suffix) = (escape(&self.prefix), escape(&self.suffix));
        write!(f, "{prefix}%0{}d{suffix}@{}-{}", self.width, self.first, self.last)
    }
}
