//! Paths inside a share.

use std::borrow::{Borrow, Cow};
use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, de};
use unicode_normalization::{UnicodeNormalization, is_nfc};

use crate::{Refusal, limits};

/// A relative, `/`-separated path in Unicode NFC, with no empty, `.` or `..` part. The share's top
/// folder is the empty path. Cheap to clone. `Display` escapes it; [`Self::as_str`] does not.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
pub struct SharePath(Arc<str>);

impl SharePath {
    /// The share's top folder.
    pub fn root() -> Self {
        Self::default()
    }

    /// Accepts only the canonical form, as manifests must hold it.
    pub fn canonical(text: &str) -> Result<Self, Refusal> {
        let path = Self::in_any_form(text)?;
        if text.is_ascii() || is_nfc(text) {
            return Ok(path);
        }
        Err(Refusal::BadInput(format!("the path `{path}` is not in Unicode form NFC")))
    }

    /// For a path that was stored or sent. No Unicode table takes part, so every build reads the
    /// same. A path that is not in NFC matches nothing in a manifest.
    pub(crate) fn in_any_form(text: &str) -> Result<Self, Refusal> {
        let mut parts = text.as_bytes().split(|byte| *byte == b'/');
        let fault = if text.len() > limits::PATH_BYTES {
            return Err(Refusal::over_limit("bytes in a path", limits::PATH_BYTES));
        } else if !text.is_empty() && parts.any(|part| matches!(part, b"" | b"." | b"..")) {
            "has an empty, `.` or `..` part"
        } else if text.contains('\0') {
            "holds a NUL character"
        } else {
            return Ok(Self(text.into()));
        };
        Err(Refusal::BadInput(format!("the path `{}` {fault}", escape(text))))
    }

    /// The raw text. Use `Display` for anything that a person will see.
    #[inline]
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// Whether this is the share's top folder.
    pub fn is_root(&self) -> bool {
        self.0.is_empty()
    }

    /// The names from the top folder down.
    pub fn parts(&self) -> impl DoubleEndedIterator<Item = &str> {
        self.0.split('/').filter(|part| !part.is_empty())
    }

    /// The last name; empty for the top folder.
    pub fn name(&self) -> &str {
        self.parts().next_back().unwrap_or("")
    }

    /// The folder that holds this path.
    pub fn parent(&self) -> Option<Self> {
        (!self.is_root()).then(|| Self(self.0[..self.0.rfind('/').unwrap_or(0)].into()))
    }

    /// This path followed by `rest`, which must be canonical.
    pub fn join(&self, rest: &str) -> Result<Self, Refusal> {
        if self.is_root() {
            return Self::canonical(rest);
        }
        Self::canonical(&format!("{}/{rest}", self.0))
    }

    /// The top folder, each folder on the way down, and this path itself.
    pub fn lineage(&self) -> impl Iterator<Item = &str> {
        let folders = self.0.match_indices('/').map(|(end, _)| &self.0[..end]);
        // Not the literal `""`: its pointer dangles, which sends glibc's `memcmp` down a slow path.
        [&self.0[..0]].into_iter().chain(folders).chain((!self.is_root()).then_some(self.as_str()))
    }

    /// The last number before the name's extension, with what precedes and follows it.
    pub fn sequence(&self) -> Option<(&str, &str, &str)> {
        let (stem, _) = self.name().rsplit_once('.')?;
        let (numbered, suffix) =
            self.name().split_at(stem.rfind(|c: char| c.is_ascii_digit())? + 1);
        let prefix = numbered.trim_end_matches(|c: char| c.is_ascii_digit());
        Some((prefix, &numbered[prefix.len()..], suffix))
    }

    /// The frame `step` places on, if the last number before the extension counts frames.
    pub fn frame_after(&self, step: i64) -> Option<Self> {
        let (prefix, digits, suffix) = self.sequence()?;
        let number = digits.parse::<u64>().ok()?.checked_add_signed(step)?;
        self.parent()?.join(&format!("{prefix}{number:0width$}{suffix}", width = digits.len())).ok()
    }

    /// Whether this path is `folder` or lies below it.
    pub fn is_within(&self, folder: &Self) -> bool {
        let rest = self.0.strip_prefix(folder.as_str());
        folder.is_root() || rest.is_some_and(|rest| rest.is_empty() || rest.starts_with('/'))
    }
}

/// Reads a path as people type it: in any Unicode form, with spare slashes or `.` parts.
impl FromStr for SharePath {
    type Err = Refusal;

    fn from_str(text: &str) -> Result<Self, Refusal> {
        let parts: Vec<&str> = text.split('/').filter(|part| !matches!(*part, "" | ".")).collect();
        Self::canonical(&parts.join("/").nfc().collect::<String>())
    }
}

impl<'de> Deserialize<'de> for SharePath {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_str(PathVisitor)
    }
}

/// Copies the text once, where a `String` on the way would copy it twice.
struct PathVisitor;

impl de::Visitor<'_> for PathVisitor {
    type Value = SharePath;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a path")
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<SharePath, E> {
        SharePath::in_any_form(text).map_err(E::custom)
    }
}

impl Borrow<str> for SharePath {
    fn borrow(&self) -> &str {
        &self.0
    }
}

impl fmt::Display for SharePath {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.is_root() { f.pad(".") } else { f.pad(&escape(&self.0)) }
    }
}

/// Spells out the characters that would steer a terminal or reorder a line, and backslashes.
pub fn escape(text: &str) -> Cow<'_, str> {
    if !text.contains(steers) {
        return text.into();
    }
    let mut shown = String::new();
    for c in text.chars() {
        if steers(c) { shown.extend(c.escape_default()) } else { shown.push(c) }
    }
    shown.into()
}

pub(crate) fn steers(c: char) -> bool {
    c.is_control() || matches!(c, '\\' | '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_canonical_paths_enter_a_manifest() {
        for bad in ["../x", "/x", "a//b", "a/", "a/./b", "a\0", "cafe\u{301}"] {
            assert!(SharePath::canonical(bad).is_err(), "{bad:?}");
        }
    }

    #[test]
    fn typed_paths_are_tidied_but_never_climb() {
        assert_eq!("./a//cafe\u{301}/".parse::<SharePath>().unwrap().as_str(), "a/caf\u{e9}");
        assert!("a/../b".parse::<SharePath>().is_err());
    }

    #[test]
    fn display_escapes_terminal_controls() {
        assert_eq!(SharePath::canonical("a\x1b[2J\nb").unwrap().to_string(), r"a\u{1b}[2J\nb");
    }
}
