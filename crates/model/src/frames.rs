//! A range of frames in one sequence.

use std::borrow::Cow;
use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Refusal, SharePath, escape};

/// An inclusive range of numbered names in one folder, typed `sh010/plate.%04d.exr@1001-1100`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Frames {
    pub folder: SharePath,
    pub prefix: String,
    pub suffix: String,
    /// Numbers are padded with zeros to this many digits.
    pub width: u8,
    pub kind: FrameKind,
    pub first: u32,
    pub last: u32,
}

/// Whether a numbered name covers what lies below it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum FrameKind {
    /// Typed with no slash. It selects whatever has the name, but is issued as [`Self::Files`].
    /// Capabilities from before format 9 have it too.
    Unstated,
    /// Only files and links.
    Files,
    /// Folders too, with all that is in them. Typed with a slash at the end.
    Folders,
}

impl FrameKind {
    pub(crate) const ALL: [Self; 3] = [Self::Unstated, Self::Files, Self::Folders];

    /// Whether it covers a folder that has a frame's name.
    pub fn has_folders(self) -> bool {
        self != Self::Files
    }

    /// Ends the stored suffix. No name holds either character.
    fn mark(self) -> Option<char> {
        match self {
            Self::Unstated => None,
            Self::Files => Some('\0'),
            Self::Folders => Some('/'),
        }
    }
}

/// The form in which every release has stored and sent a range.
#[derive(Serialize, Deserialize)]
struct Stored<'a> {
    folder: Cow<'a, SharePath>,
    prefix: Cow<'a, str>,
    suffix: Cow<'a, str>,
    width: u8,
    first: u32,
    last: u32,
}

impl Serialize for Frames {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { ref folder, ref prefix, ref suffix, width, kind, first, last } = *self;
        let suffix = kind.mark().map_or(suffix.into(), |mark| format!("{suffix}{mark}").into());
        Stored { folder: Cow::Borrowed(folder), prefix: prefix.into(), suffix, width, first, last }
            .serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Frames {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let Stored { folder, prefix, suffix, width, first, last } =
            Stored::deserialize(deserializer)?;
        let (folder, prefix, mut suffix) =
            (folder.into_owned(), prefix.into_owned(), suffix.into_owned());
        let marked = FrameKind::ALL.into_iter().find(|it| it.mark() == suffix.chars().next_back());
        let kind = marked.unwrap_or(FrameKind::Unstated);
        if kind.mark().is_some() {
            suffix.pop();
        }
        Ok(Self { folder, prefix, suffix, width, kind, first, last })
    }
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

    /// The same names, as `kind` unless they have one.
    pub fn stated_as(&self, kind: FrameKind) -> Self {
        let kind = if self.kind == FrameKind::Unstated { kind } else { self.kind };
        Self { kind, ..self.clone() }
    }

    /// The bytes of its folder, prefix and suffix.
    pub fn text_bytes(&self) -> usize {
        self.folder.as_str().len() + self.prefix.len() + self.suffix.len()
    }

    /// The name of frame `number`.
    pub fn name(&self, number: u32) -> String {
        let (Self { prefix, suffix, .. }, width) = (self, usize::from(self.width));
        format!("{prefix}{number:0width$}{suffix}")
    }

    /// How many digits `number` is spelled with.
    pub fn digits(&self, number: u32) -> usize {
        number.checked_ilog10().map_or(1, |log| log + 1).max(self.width.into()) as usize
    }

    pub(crate) fn same_sequence(&self, other: &Self) -> bool {
        (&self.folder, &self.prefix, &self.suffix, self.width, self.kind)
            == (&other.folder, &other.prefix, &other.suffix, other.width, other.kind)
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
        let slash = if self.kind == FrameKind::Folders { "/" } else { "" };
        write!(f, "{prefix}%0{}d{suffix}@{}-{}{slash}", self.width, self.first, self.last)
    }
}
