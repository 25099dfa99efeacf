//! Decides what a delivery may do at a name. It does no I/O.

use countdown_model::delivery::{Action, Content, Replace};
use countdown_model::writing::Rights;
use countdown_model::{FrameKind, Hash, Refusal, Scope, SharePath};
use countdown_publishing::Change;

/// What the receiver's folder, or a version, has at a path.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Found {
    Nothing,
    Folder,
    /// A file, with its content if that was needed.
    File(Option<Content>),
    /// With its [hash](countdown_model::delivery::link_hash).
    Link(Hash),
    /// A file or a link has the name of a folder above the path.
    FileOnTheWay,
    /// Something that no delivery may touch, there or on the way.
    Obstacle,
}

impl Found {
    /// That of a file.
    pub fn hash(self) -> Option<Hash> {
        if let Self::File(Some(content)) = self { Some(content.hash) } else { None }
    }
}

/// What a writer asks for at one path, and what entitles it.
#[derive(Clone, Copy, Debug)]
pub struct Claim {
    pub action: Action,
    pub replace: Replace,
    pub rights: Rights,
    /// What the same capability last wrote there.
    pub own: Option<Content>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Create,
    /// The file that is there must go.
    Replace,
    /// The path has just that already.
    Repeat,
    Conflict,
}

/// What a delivery may replace or delete in the share, which the folder may no longer have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Replaceable {
    Nothing,
    File(Hash),
    AnyFile,
    /// This must be there, with its executable bit.
    Exactly(Content),
    Folder,
}

impl Replaceable {
    /// For a writer that has named just what the share has.
    pub fn just(shared: Found) -> Self {
        match shared {
            Found::File(Some(content)) => Self::Exactly(content),
            Found::Link(_) => Self::AnyFile,
            Found::Folder => Self::Folder,
            _ => Self::Nothing,
        }
    }

    pub fn allows(self, change: &Change, may_become_folder: bool) -> bool {
        let may_replace = match self {
            Self::Nothing => false,
            Self::File(hash) => change.replaces(hash),
            Self::AnyFile => !change.replaces_a_folder(),
            Self::Exactly(file) => return change.replaces_just(file.hash, file.executable),
            Self::Folder => return change.is_an_addition() || change.replaces_a_folder(),
        };
        change.is_an_addition()
            || (may_replace && (may_become_folder || change.involves_no_folder()))
    }
}

impl Claim {
    /// The share must have the very file that was named, and `found` in the folder.
    pub fn replaceable(&self, found: Found) -> Replaceable {
        let file =
            |it: Option<Content>| it.map_or(Replaceable::Nothing, |it| Replaceable::File(it.hash));
        match (self.replace, found) {
            (Replace::Any, _) if self.rights == Rights::Overwrite => Replaceable::AnyFile,
            (Replace::Any | Replace::Own | Replace::NewToCopy, _) => file(self.own),
            (_, Found::File(there)) if self.may_replace(there) => file(there),
            (_, Found::Link(_) | Found::Folder) if self.verdict(found) == Verdict::Replace => {
                Replaceable::just(found)
            }
            _ => Replaceable::Nothing,
        }
    }

    /// Whether only its having written `found` lets the writer replace that.
    pub fn needs_own(&self, found: Found) -> bool {
        self.verdict(found) == Verdict::Replace
            && Self { own: None, ..*self }.verdict(found) == Verdict::Conflict
    }

    /// Whether `found` came from the share or from this writer. Any other file may be the owner's unshared work.
    pub fn vouches_for(&self, found: Found) -> bool {
        self.replace.is_exact() || self.own.is_some_and(|own| found.hash() == Some(own.hash))
    }

    /// Whether `found` is the file that the writer's copy had, but for its executable bit.
    pub fn differs_in_mode(&self, found: Found) -> bool {
        matches!((self.replace, found), (Replace::Was(base), Found::File(Some(there)))
            if base.has_bytes(there.hash) && !base.is(there))
    }

    /// Whether the file may come from an old copy, so that it must not bring back what a version has replaced.
    /// Whoever sends one file by itself, or states a hash, has chosen it.
    pub fn may_be_outdated(&self, found: Found, is_alone: bool) -> bool {
        match self.replace {
            Replace::Any => !is_alone && self.verdict(found) == Verdict::Replace,
            Replace::Own | Replace::If(_) => false,
            _ => true,
        }
    }

    /// Whether the verdict depends on the bytes of a file of this size. Others need no hashing.
    pub fn compares(&self, size: u64) -> bool {
        [self.action.content(), self.own].iter().flatten().any(|it| it.size == size)
            || (self.replace.names_a_hash() && self.rights == Rights::Overwrite)
    }

    /// What to do in a folder that is behind: it has `found`, where the share has `shared`. The share says whether
    /// the writer may, and the folder what is left to do. `None` if the folder alone decides.
    pub fn verdict_behind(&self, found: Found, shared: Found) -> Option<Verdict> {
        let in_share = self.verdict(shared);
        match (self.action, found) {
            _ if found == shared && in_share == Verdict::Repeat => None,
            (_, Found::Nothing | Found::File(Some(_))) if in_share == Verdict::Conflict => {
                Some(Verdict::Conflict)
            }
            // Catching up has left it, so it is the owner's.
            (_, Found::File(_))
                if !matches!(shared, Found::File(_)) && !self.replace.is_exact() =>
            {
                None
            }
            (Action::MakeFolder, Found::File(Some(_))) => Some(Verdict::Replace),
            (_, Found::Nothing | Found::File(Some(_))) => {
                Some(Self { replace: Replace::Any, ..*self }.verdict(found))
            }
            _ => None,
        }
    }

    pub fn verdict(&self, found: Found) -> Verdict {
        let may_overwrite = self.rights == Rights::Overwrite;
        match (self.action, found) {
            (Action::Delete, Found::Nothing) => Verdict::Repeat,
            (_, Found::Nothing) if self.replace.names_a_hash() => Verdict::Conflict,
            (_, Found::Nothing) => Verdict::Create,
            (Action::MakeFolder, Found::Folder) => Verdict::Repeat,
            (Action::Write(content), Found::File(there)) if there == Some(content) => {
                Verdict::Repeat
            }
            (Action::Write(_) | Action::Delete, Found::File(there)) if self.may_replace(there) => {
                Verdict::Replace
            }
            _ => match (self.replace, found) {
                (Replace::Was(_), Found::File(there))
                    if may_overwrite && self.may_replace(there) =>
                {
                    Verdict::Replace
                }
                (Replace::Was(base), Found::Link(hash))
                    if may_overwrite && base.has_bytes(hash) =>
                {
                    Verdict::Replace
                }
                (Replace::WasFolder, Found::Folder) if may_overwrite => Verdict::Replace,
                (Replace::BelowDeleted, Found::FileOnTheWay) if self.action != Action::Delete => {
                    Verdict::Create
                }
                _ => Verdict::Conflict,
            },
        }
    }

    /// A file that anyone has changed since the capability wrote it is no longer its own. The executable bit
    /// tells nothing, as a disk may set it as it likes.
    fn may_replace(&self, there: Option<Content>) -> bool {
        let is_own = there.zip(self.own).is_some_and(|(there, own)| there.hash == own.hash);
        let is_entitled = is_own || self.rights == Rights::Overwrite;
        match self.replace {
            Replace::Nothing | Replace::WasFolder | Replace::BelowDeleted => false,
            Replace::Own | Replace::NewToCopy => is_own,
            Replace::If(hash) => is_entitled && there.is_some_and(|it| it.hash == hash),
            Replace::Was(base) => is_entitled && there.is_some_and(|it| base.is(it)),
            Replace::Any => is_entitled,
        }
    }

    /// What a writer is told of a conflict at `path`. It says nothing of what is there.
    pub fn refusal(&self, path: &SharePath) -> Refusal {
        let may_overwrite = self.rights == Rights::Overwrite;
        let way_out = match (may_overwrite, self.replace) {
            (true, Replace::Any) => "use another name",
            (true, Replace::NewToCopy) => {
                "this folder has not fetched what is there, so move yours away, `get` the folder, and \
                 compare them. To replace that file unseen, add --allow-revert"
            }
            (true, _) => "use another name, or `put --replace`",
            (false, Replace::Any | Replace::NewToCopy) => {
                "--replace needs a grant with --overwrite, so ask an owner for one, or use another name"
            }
            (false, _) => "use another name, or `put --replace` under a grant with --overwrite",
        };
        let is_of_a_copy = matches!(self.replace, Replace::Was(_));
        Refusal::BadInput(match (self.replace.names_a_hash(), self.action) {
            (true, _) if may_overwrite && is_of_a_copy => format!(
                "`{path}` has been changed or deleted since this folder had it; move yours away, `get` \
                 the folder, and redo your change. To undo that work instead, use `put --replace --allow-revert`"
            ),
            (true, _) if may_overwrite => format!(
                "`{path}` does not have the expected hash, as when someone has changed or deleted it; fetch \
                 it and redo your change, or use another name"
            ),
            (true, _) => format!(
                "`{path}` does not have the expected hash, or is not this capability's own; use another \
                 name, or a grant with --overwrite"
            ),
            (false, Action::Delete) => format!(
                "`{path}` is no file, or is not this capability's own; to delete another's, use --replace \
                 under a grant with --overwrite"
            ),
            (false, _) => format!("`{path}` is taken, or a link or file is in its way; {way_out}"),
        })
    }
}

/// Fails if the writer's `scope` has `path`, or a folder above it, only as the name of a frame. Those are files,
/// also in a capability from before scopes said so.
pub fn require_no_frame(path: &SharePath, is_folder: bool, scope: &Scope) -> Result<(), Refusal> {
    let scope = scope.stated_as(FrameKind::Files)?;
    let is_covered = if is_folder { scope.covers_all(path) } else { scope.covers(path) };
    if is_covered {
        return Ok(());
    }
    Err(Refusal::no_frame(&scope.frame_above(path).unwrap_or_else(|| path.clone())))
}

#[cfg(test)]
mod tests {
    use countdown_model::delivery::Base;

    use super::*;

    fn content(byte: u8) -> Content {
        Content { size: byte.into(), hash: Hash([byte; 32]), executable: false }
    }

    /// Every way to ask for the file `content(1)`.
    fn claims() -> impl Iterator<Item = Claim> {
        let named =
            [2, 3].map(|it| [Replace::If(content(it).hash), Replace::Was(Base::of(content(it)))]);
        let replaces = [Replace::Nothing, Replace::Own, Replace::NewToCopy, Replace::Any]
            .into_iter()
            .chain(named.concat());
        let with_rights = |it| [(it, Rights::Create), (it, Rights::Overwrite)];
        replaces.flat_map(with_rights).flat_map(|(replace, rights)| {
            let claim =
                move |own| Claim { action: Action::Write(content(1)), replace, rights, own };
            [None, Some(content(2)), Some(content(3))].map(claim)
        })
    }

    #[test]
    fn anothers_file_is_replaced_or_deleted_only_with_the_right_and_the_wish() {
        let there = content(2);
        for claim in claims().flat_map(|it| [it, Claim { action: Action::Delete, ..it }]) {
            let is_own = claim.own == Some(there);
            let expected = match (claim.replace, claim.rights) {
                (Replace::If(hash), _) if hash != there.hash => Verdict::Conflict,
                (Replace::Was(Base { hash_start: [3, ..], .. }) | Replace::Nothing, _) => {
                    Verdict::Conflict
                }
                _ if is_own => Verdict::Replace,
                (Replace::Own | Replace::NewToCopy, _) | (_, Rights::Create) => Verdict::Conflict,
                _ => Verdict::Replace,
            };
            assert_eq!(claim.verdict(Found::File(Some(there))), expected, "{claim:?}");
        }
    }

    #[test]
    fn a_base_with_another_executable_bit_is_a_conflict() {
        let (replace, there) = (Replace::Was(Base::of(content(2))), content(2));
        for action in [Action::Write(content(1)), Action::Delete] {
            let claim = Claim { action, replace, rights: Rights::Overwrite, own: Some(there) };
            let found = Found::File(Some(Content { executable: true, ..there }));
            assert!(claim.verdict(found) == Verdict::Conflict && claim.differs_in_mode(found));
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
    fn only_its_exact_base_replaces_a_link_or_changes_a_kind_and_every_repeat_succeeds() {
        for claim in claims() {
            let is_named = (claim.replace, claim.rights)
                == (Replace::Was(Base::of(content(2))), Rights::Overwrite);
            let if_named = if is_named { Verdict::Replace } else { Verdict::Conflict };
            assert_eq!(claim.verdict(Found::Link(content(2).hash)), if_named);
            assert_eq!(claim.verdict(Found::FileOnTheWay), Verdict::Conflict);
            let of_a_folder = Claim { replace: Replace::WasFolder, ..claim }.verdict(Found::Folder);
            assert_eq!(of_a_folder == Verdict::Replace, claim.rights == Rights::Overwrite);
            assert_eq!(claim.verdict(Found::Obstacle), Verdict::Conflict);
            assert_eq!(claim.verdict(Found::Folder), Verdict::Conflict);
            assert_eq!(claim.verdict(Found::File(claim.action.content())), Verdict::Repeat);
            let deletion = Claim { action: Action::Delete, ..claim };
            let verdicts =
                [Found::Nothing, Found::Folder, Found::Obstacle].map(|it| deletion.verdict(it));
            assert_eq!(verdicts, [Verdict::Repeat, Verdict::Conflict, Verdict::Conflict]);
            let folder = Claim { action: Action::MakeFolder, ..claim };
            assert_eq!(folder.verdict(Found::File(None)), Verdict::Conflict);
            assert_eq!(folder.verdict(Found::File(Some(content(2)))), if_named);
            assert_eq!(folder.verdict(Found::Folder), Verdict::Repeat);
        }
    }
}
