//! Decides what a delivery may do at a name. It does no I/O.

use countdown_content::Change;
use countdown_model::delivery::{Content, Replace};
use countdown_model::writing::Rights;
use countdown_model::{Hash, Refusal, Scope, SharePath};
use serde::{Deserialize, Serialize};

/// What the receiver's folder has at a path.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Found {
    Nothing,
    Folder,
    /// A file, with its content if [`Claim::compares`] it.
    File(Option<Content>),
    /// A link or a special file, or anything but a folder on the way.
    Obstacle,
}

/// What a writer asks for at one path, and what entitles it.
#[derive(Clone, Copy, Debug)]
pub struct Claim {
    /// `None` for a folder.
    pub content: Option<Content>,
    pub replace: Replace,
    pub rights: Rights,
    /// What the same capability last wrote there.
    pub own: Option<Content>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Create,
    Replace,
    /// The path has just that already.
    Repeat,
    Conflict,
}

/// What a delivery may replace in the share, which the folder may no longer have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Replaceable {
    Nothing,
    File(Hash),
    AnyFile,
}

impl Replaceable {
    pub fn allows(self, change: &Change) -> bool {
        let may_replace = match self {
            Self::Nothing => false,
            Self::File(hash) => change.replaces(hash),
            Self::AnyFile => true,
        };
        change.is_an_addition()
            || (may_replace && change.involves_no_folder() && !change.is_a_deletion())
    }
}

impl Claim {
    pub fn replaceable(&self) -> Replaceable {
        if self.rights == Rights::Overwrite && !matches!(self.replace, Replace::Own) {
            return Replaceable::AnyFile;
        }
        self.own.map_or(Replaceable::Nothing, |own| Replaceable::File(own.hash))
    }

    /// Whether the verdict depends on the bytes of a file of this size. Others need no hashing.
    pub fn compares(&self, size: u64) -> bool {
        let is_conditional = matches!(self.replace, Replace::If(_));
        [self.content, self.own].iter().flatten().any(|it| it.size == size)
            || (is_conditional && self.rights == Rights::Overwrite)
    }

    pub fn verdict(&self, found: Found) -> Verdict {
        match (self.content, found) {
            (_, Found::Nothing) if matches!(self.replace, Replace::If(_)) => Verdict::Conflict,
            (_, Found::Nothing) => Verdict::Create,
            (None, Found::Folder) => Verdict::Repeat,
            (Some(_), Found::File(there)) if there == self.content => Verdict::Repeat,
            (Some(_), Found::File(there)) if self.may_replace(there) => Verdict::Replace,
            _ => Verdict::Conflict,
        }
    }

    /// A file that anyone has changed since the capability wrote it is no longer its own. The executable bit
    /// tells nothing, as a disk may set it as it likes.
    fn may_replace(&self, there: Option<Content>) -> bool {
        let is_own = there.zip(self.own).is_some_and(|(there, own)| there.hash == own.hash);
        let is_entitled = is_own || self.rights == Rights::Overwrite;
        match self.replace {
            Replace::Own => is_own,
            Replace::If(hash) => is_entitled && there.is_some_and(|it| it.hash == hash),
            Replace::Any => is_entitled,
        }
    }
}

/// Frames are files. Fails if `scope` covers `folder` only by the name of a frame.
pub fn require_no_frame(folder: &SharePath, scope: &Scope) -> Result<(), Refusal> {
    let is_by_a_path = || scope.paths().iter().any(|it| folder.is_within(it));
    if scope.frames().is_empty() || !scope.covers(folder) || is_by_a_path() {
        return Ok(());
    }
    Err(Refusal::Denied(format!(
        "this capability writes frames, and no folder `{folder}`; check --path"
    )))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn content(byte: u8) -> Content {
        Content { size: byte.into(), hash: Hash([byte; 32]), executable: false }
    }

    /// Every way to ask for the file `content(1)`.
    fn claims() -> impl Iterator<Item = Claim> {
        let named = [2, 3].map(|byte| Replace::If(content(byte).hash));
        let replaces = [Replace::Own, Replace::Any].into_iter().chain(named);
        let with_rights = |it| [(it, Rights::Create), (it, Rights::Overwrite)];
        replaces.flat_map(with_rights).flat_map(|(replace, rights)| {
            let claim = move |own| Claim { content: Some(content(1)), replace, rights, own };
            [None, Some(content(2)), Some(content(3))].map(claim)
        })
    }

    #[test]
    fn anothers_file_is_replaced_only_with_the_right_and_the_wish() {
        let there = content(2);
        for claim in claims() {
            let is_own = claim.own == Some(there);
            let expected = match (claim.replace, claim.rights) {
                (Replace::If(hash), _) if hash != there.hash => Verdict::Conflict,
                _ if is_own => Verdict::Replace,
                (Replace::Own, _) | (_, Rights::Create) => Verdict::Conflict,
                _ => Verdict::Replace,
            };
            assert_eq!(claim.verdict(Found::File(Some(there))), expected, "{claim:?}");
        }
    }

    #[test]
    fn a_file_that_is_not_compared_would_have_got_the_same_verdict() {
        for (claim, there) in claims().flat_map(|it| [1, 2, 3, 4].map(|byte| (it, content(byte)))) {
            let seen = Some(there).filter(|it| claim.compares(it.size));
            let verdicts = [seen, Some(there)].map(|it| claim.verdict(Found::File(it)));
            assert_eq!(verdicts[0], verdicts[1], "{claim:?} at {there:?}");
        }
    }

    #[test]
    fn no_right_replaces_a_link_or_changes_a_kind_and_every_repeat_succeeds() {
        for claim in claims() {
            assert_eq!(claim.verdict(Found::Obstacle), Verdict::Conflict);
            assert_eq!(claim.verdict(Found::Folder), Verdict::Conflict);
            assert_eq!(claim.verdict(Found::File(claim.content)), Verdict::Repeat);
            let folder = Claim { content: None, ..claim };
            assert_eq!(folder.verdict(Found::File(None)), Verdict::Conflict);
            assert_eq!(folder.verdict(Found::Folder), Verdict::Repeat);
        }
    }
}
