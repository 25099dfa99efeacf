//! What a name in a share stands for: a file, a folder or a symbolic link.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use countdown_model::limits::{OPERATION_BYTES, PATH_BYTES};
use countdown_model::{Hash, SharePath};

/// One row of a listing. Escape its names before showing them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    /// One canonical part of a path.
    pub name: String,
    /// The name at its owner's, if that is in another Unicode form.
    pub spelling: Option<Box<str>>,
    pub kind: Kind,
    /// A folder's hash. It stays the same from version to version until something below it changes.
    pub digest: Option<Box<Hash>>,
}

/// What a name stands for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Kind {
    File(FileEntry),
    Folder(Option<Modified>),
    Link(Link),
}

/// A file's size, its plain BLAKE3 hash, and what else tools depend on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct FileEntry {
    pub size: u64,
    pub hash: Hash,
    pub attributes: Attributes,
}

/// What a version keeps of a file besides its bytes. Those from before release 0.3 keep nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Attributes {
    pub modified: Option<Modified>,
    pub executable: bool,
    /// Whether it has several names. Equal entries that say so are one file.
    pub hard_linked: bool,
    /// How many of its bytes take no disk at its owner's.
    pub holes: u64,
}

/// A modification time, in nanoseconds since 1970.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Modified(pub i64);

/// A symbolic link that cannot lead out of its share.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Link {
    target: Arc<str>,
    pub modified: Modified,
}

impl Entry {
    /// The name as its owner spells it.
    pub fn spelled(&self) -> &str {
        self.spelling.as_deref().unwrap_or(&self.name)
    }
}

impl Kind {
    /// Whether a path that went from one to the other is unchanged. Times do not count, as many a copy
    /// loses them. Versions before release 0.3 have no modes.
    pub fn are_same(one: Option<&Self>, other: Option<&Self>) -> bool {
        match (one, other) {
            (Some(Self::File(one)), Some(Self::File(other))) => {
                let [one_has, other_has] = [one, other].map(|it| it.attributes);
                let lacks_a_mode = one_has.modified.is_none() || other_has.modified.is_none();
                one.content() == other.content()
                    && (lacks_a_mode || one_has.executable == other_has.executable)
            }
            (Some(Self::Link(one)), Some(Self::Link(other))) => one.target() == other.target(),
            (Some(Self::Folder(_)), Some(Self::Folder(_))) | (None, None) => true,
            _ => false,
        }
    }

    /// The entry, if this is a file.
    pub fn file(&self) -> Option<FileEntry> {
        match self {
            Self::File(entry) => Some(*entry),
            _ => None,
        }
    }

    pub fn is_folder(&self) -> bool {
        matches!(self, Self::Folder(_))
    }

    /// When it was last changed, if its version says.
    pub fn modified(&self) -> Option<Modified> {
        match self {
            Self::File(entry) => entry.attributes.modified,
            Self::Folder(modified) => *modified,
            Self::Link(link) => Some(link.modified),
        }
    }
}

impl FileEntry {
    /// The largest size that a file can have.
    pub(crate) const MAX_SIZE: u64 = i64::MAX as u64;

    /// An entry without attributes.
    pub fn new(size: u64, hash: Hash) -> Self {
        Self { size, hash, attributes: Attributes::default() }
    }

    /// The entry of a file with these bytes.
    pub fn of(bytes: &[u8]) -> Self {
        Self::new(bytes.len() as u64, Hash(blake3::hash(bytes).into()))
    }

    /// What files with the same bytes have in common.
    pub fn content(&self) -> (u64, Hash) {
        (self.size, self.hash)
    }

    /// The units that reading the whole file costs. Reading an empty file costs one.
    pub fn reads(&self) -> u64 {
        self.size.div_ceil(OPERATION_BYTES.into()).max(1)
    }
}

impl Modified {
    const SECOND: i64 = 1_000_000_000;

    /// A time before 1678 or after 2262 becomes the nearest that fits.
    pub fn new(seconds: i64, nanoseconds: u32) -> Self {
        let exact = i128::from(seconds) * i128::from(Self::SECOND) + i128::from(nanoseconds);
        Self(exact.clamp(i64::MIN.into(), i64::MAX.into()) as i64)
    }

    /// The inverse of [`Self::new`].
    pub fn parts(self) -> (i64, u32) {
        (self.0.div_euclid(Self::SECOND), self.0.rem_euclid(Self::SECOND) as u32)
    }
}

impl From<Modified> for SystemTime {
    fn from(Modified(nanoseconds): Modified) -> Self {
        let distance = Duration::from_nanos(nanoseconds.unsigned_abs());
        if nanoseconds < 0 { Self::UNIX_EPOCH - distance } else { Self::UNIX_EPOCH + distance }
    }
}

impl Link {
    /// The link at `path` that holds `target`, or what keeps it out of a share.
    ///
    /// A target may climb only at its start, through the real folders that hold the link. After
    /// a name, which may be a link itself, `..` could lead anywhere. So no chain of links leads out.
    pub fn new(path: &SharePath, target: &str, modified: Modified) -> Result<Self, &'static str> {
        if target.is_empty() || target.len() >= PATH_BYTES || target.contains('\0') {
            return Err("a link that names no path");
        }
        if target.starts_with('/') {
            return Err("a link to an absolute path");
        }
        let climbs = steps(target).take_while(|step| *step == "..").count();
        if climbs >= path.parts().count() {
            return Err("a link that leads out of the share");
        }
        if steps(target).skip(climbs).any(|step| step == "..") {
            return Err("a link with `..` after a name, which could lead out of the share");
        }
        Ok(Self { target: target.into(), modified })
    }

    /// The text of the link, as `readlink` gives it.
    pub fn target(&self) -> &str {
        &self.target
    }

    /// The text of the path that the link at `path` names. It may lead through further links.
    pub fn resolved(&self, path: &SharePath) -> String {
        let mut parts: Vec<&str> = path.parts().collect();
        parts.pop();
        for step in steps(&self.target) {
            if step == ".." { _ = parts.pop() } else { parts.push(step) }
        }
        parts.join("/")
    }

    /// Like [`Self::resolved`], but it goes on through each path for which `link_at` gives a target.
    /// `None` for a loop, or if one of those leads out of the share.
    pub fn followed(
        &self,
        path: &SharePath,
        link_at: impl Fn(&str) -> Option<String>,
    ) -> Option<String> {
        /// As in Linux.
        const MAX_LINKS: usize = 40;
        let backwards =
            |target: &str| target.rsplit('/').flat_map(steps).map(String::from).collect::<Vec<_>>();
        let (mut reached, mut waiting, mut links) =
            (Vec::new(), backwards(&self.resolved(path)), 0);
        while let Some(step) = waiting.pop() {
            if step == ".." {
                reached.pop()?;
                continue;
            }
            reached.push(step);
            if let Some(target) = link_at(&reached.join("/")) {
                links += 1;
                if links > MAX_LINKS || target.starts_with('/') {
                    return None;
                }
                reached.pop();
                waiting.extend(backwards(&target));
            }
        }
        Some(reached.join("/"))
    }
}

fn steps(target: &str) -> impl Iterator<Item = &str> {
    target.split('/').filter(|step| !matches!(*step, "" | "."))
}

/// The entry called `name` among sorted `entries`.
pub fn find_entry<'a>(entries: &'a [Entry], name: &str) -> Option<&'a Entry> {
    entries.binary_search_by(|entry| entry.name.as_str().cmp(name)).ok().map(|at| &entries[at])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_link_may_climb_only_through_its_own_folders() {
        let at: SharePath = "a/b/link".parse().unwrap();
        let resolved = |target| Link::new(&at, target, Modified(0)).map(|it| it.resolved(&at)).ok();
        for (target, path) in
            [("x", "a/b/x"), ("./x//y/", "a/b/x/y"), ("../x", "a/x"), ("../..", "")]
        {
            assert_eq!(resolved(target).as_deref(), Some(path));
        }
        for target in ["", "/a", "../../..", "../../../a/x", "up/..", "../x/../y", "x\0"] {
            assert_eq!(resolved(target), None, "{target:?}");
        }
    }
}
