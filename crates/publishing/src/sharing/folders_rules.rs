//! What a folder and its record say about excludes, before the folder is read.

use std::path::Path;

use countdown_content::{FileEntry, Kind, LibraryError};
use countdown_model::{GroupId, Hash, Name, Scope, SharePath};

use crate::base::{LastShared, State};
use crate::disks::record_of;
use crate::{Excludes, Sharing};

/// A folder's ignore file, compared with its record.
#[derive(Clone, Debug, Default)]
pub struct FoldersRules {
    /// See [`Excludes::read`].
    pub text: String,
    /// The hash of that text, if the folder has the file.
    pub text_hash: Option<Hash>,
    /// Whether the file was made, edited or deleted since the folder was last shared or fetched.
    pub is_changed: bool,
    /// The group in which that was, and the number of a version that the folder had seen.
    pub seen: Option<(GroupId, u64)>,
    pub last: Option<LastShared>,
    /// Whether the record says nothing of the file, so that its text may be of any age.
    pub is_unrecorded: bool,
    /// Whether the folder was ever shared whole.
    pub is_main: bool,
    /// The files in the record, if the folder is no main one and has an unrecorded text. Otherwise empty.
    pub recorded_files: Vec<SharePath>,
    bytes: Option<Hash>,
    recorded: Option<State>,
}

impl Sharing<'_> {
    /// What the record in `folder` says of its last publication, in whichever group. It changes nothing.
    pub fn last_shared(&self, name: &Name, folder: &Path) -> Option<LastShared> {
        record_of(&self.library.layout().share_dir(name), folder, GroupId::default())
            .head()
            .ok()?
            .shared
    }

    /// A record that cannot be read counts as none here. Sharing the folder then says what is wrong.
    pub fn folders_rules(
        &self,
        name: &Name,
        folder: &Path,
        group: GroupId,
    ) -> Result<FoldersRules, LibraryError> {
        let (text, path) = (Excludes::read(folder)?, SharePath::canonical(Excludes::FILE)?);
        let bytes =
            std::fs::read(folder.join(Excludes::FILE)).ok().map(|it| FileEntry::of(&it).hash);
        let text_hash = bytes.map(|_| FileEntry::of(text.as_bytes()).hash);
        let folder = folder.canonicalize().unwrap_or_else(|_| folder.into());
        let record = record_of(&self.library.layout().share_dir(name), &folder, group);
        let (head, rows) =
            record.read(&Scope::new(vec![path.clone()], Vec::new())?).unwrap_or_default();
        let row = rows.into_iter().find(|it| it.0 == path).unwrap_or_default().1;
        let is_unrecorded = head.ignore_text.is_none() && row.had.is_none();
        let mut recorded_files = Vec::new();
        if is_unrecorded && !head.is_main && !text.is_empty() {
            let rows = record.read(&Scope::everything()).unwrap_or_default().1.into_iter();
            let files = rows.filter(|it| State::content(it.1.had).is_some() && !it.1.is_former());
            recorded_files.extend(files.map(|it| it.0));
        }
        Ok(FoldersRules {
            text,
            text_hash,
            is_changed: head.ignore_text.map_or(!is_file(row.had, bytes), |it| it != text_hash),
            seen: match head.shared.as_ref().and_then(|it| it.history.last()) {
                Some(&(group, number)) if Some(group) == head.group => {
                    Some((group, number.max(row.seen_in)))
                }
                _ => head.group.map(|group| (group, row.seen_in)),
            },
            last: head.shared,
            is_unrecorded,
            recorded_files,
            is_main: head.is_main,
            bytes,
            recorded: row.had,
        })
    }
}

impl FoldersRules {
    /// Whether the folder has just the ignore file that a version has as `shared`, or lacks it as that does.
    pub fn equals(&self, shared: Option<&Kind>) -> bool {
        is_file(shared.map(State::of), self.bytes)
    }

    /// Whether the folder and the share have changed the file in different ways.
    pub fn conflicts_with(&self, shared: Option<&Kind>) -> bool {
        self.is_changed && self.recorded != shared.map(State::of) && !self.equals(shared)
    }
}

fn is_file(state: Option<State>, bytes: Option<Hash>) -> bool {
    [false, true].iter().any(|&executable| state == bytes.map(|it| State::of_file(it, executable)))
}
