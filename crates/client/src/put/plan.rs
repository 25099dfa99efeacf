//! Finds what a local file or folder holds, and where in the share each part goes.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use countdown_content::map_on_all_cores;
use countdown_copies::{Fetched, Item, ItemKind, is_never_shared};
use countdown_model::delivery::{
    Action, Replace, Spelled, is_a_deleted_files_name, is_a_hidden_name, require_writable,
};
use countdown_model::words::shown;
use countdown_model::{Refusal, Scope, SharePath};

use super::reading::{Reader, Stamp, changed, content_of, stamp, unreadable};

/// What a delivery does at one path.
#[derive(Clone, Debug)]
pub struct Change {
    pub path: Spelled,
    pub action: Action,
    pub replace: Replace,
    /// Whether it is meant to bring back bytes that a later version has replaced or deleted.
    pub may_revert: bool,
    /// A file that has the same bytes, and that the same delivery deletes. The bytes may then stay unsent.
    pub moved_from: Option<SharePath>,
    /// Where a file's bytes are.
    pub(super) local: PathBuf,
    /// That file's, from before it was hashed. `None` if it had a writer.
    pub(super) stamp: Option<Stamp>,
}

impl Change {
    /// It costs a unit, and needs the right to replace the file.
    pub fn deletion(path: impl Into<Spelled>, replace: Replace) -> Self {
        Self {
            path: path.into(),
            action: Action::Delete,
            replace,
            may_revert: false,
            moved_from: None,
            local: PathBuf::new(),
            stamp: None,
        }
    }

    /// It may replace nothing so far.
    pub(super) fn of(item: &Item, reader: &Reader, is_named: bool) -> Result<Self, Refusal> {
        let (path, local) = (item.path.clone(), item.local.clone());
        let (action, stamp) = match item.kind {
            ItemKind::Other => return Err(is_special(&local)),
            ItemKind::EmptyFolder => (Action::MakeFolder, None),
            ItemKind::File(_) => {
                let (content, stamp) = reader.read(path.path(), &local, is_named)?;
                (Action::Write(content), stamp)
            }
        };
        Ok(Self { action, local, stamp, ..Self::deletion(path, Replace::Nothing) })
    }

    /// The file or folder that it was planned from. Empty for a deletion.
    pub fn local(&self) -> &Path {
        &self.local
    }

    /// The piece at `offset`. The last one fails if the file has changed since it was hashed.
    pub(super) fn read_piece(&self, offset: u64) -> Result<Vec<u8>, Refusal> {
        let Some(content) = self.action.content() else { return Ok(Vec::new()) };
        let read = || {
            let (file, mut piece) = (File::open(&self.local)?, vec![0; content.piece_at(offset)]);
            file.read_exact_at(&mut piece, offset)?;
            if offset + (piece.len() as u64) < content.size {
                return Ok(Some(piece));
            }
            let status = file.metadata()?;
            let is_same = self.stamp == Some(stamp(&status));
            Ok((is_same || content_of(&file, &status)?.hash == content.hash).then_some(piece))
        };
        read().map_err(unreadable(&self.local))?.ok_or_else(|| changed(&self.local))
    }
}

/// Finds all that `source` brings to `to`, and checks the names. `source` itself may be a link, and nothing in it.
/// Of a fetched `copy`, it leaves out the folders and links that it had, and does not check the names of its files.
/// Each item comes with whether it is `source` itself.
pub fn find(
    source: &Path,
    to: &Spelled,
    scope: &Scope,
    copy: Option<&Fetched>,
) -> Result<Vec<(Item, bool)>, Refusal> {
    let kind = fs::metadata(source).map_err(unreadable(source))?.file_type();
    let (mut found, mut waiting) = (Vec::new(), vec![(source.to_owned(), to.clone(), kind)]);
    while let Some((local, path, kind)) = waiting.pop() {
        let is_named = local == source;
        if kind.is_dir() {
            if !is_named && copy.is_some_and(|it| it.is_another_copy(path.path(), &local)) {
                return Err(Refusal::BadInput(format!(
                    "nothing was published, as `{}` was fetched from another share; move it away, or use \
                     `submit`, which leaves it out",
                    shown(&local)
                )));
            }
            let before = waiting.len();
            for entry in fs::read_dir(&local).map_err(unreadable(&local))? {
                let entry = entry.map_err(unreadable(&local))?;
                let name = entry.file_name();
                let is_the_copys = copy.is_some() && is_never_shared(&name);
                if is_the_copys || is_a_deleted_files_name(&name) || is_a_hidden_name(&name) {
                    continue;
                }
                let kind = entry.file_type().map_err(unreadable(&local))?;
                waiting.push((entry.path(), within(&path, &entry.path())?, kind));
            }
            let path = path.path();
            let is_on_the_way = path.is_root() || (!scope.covers(path) && scope.reveals(path));
            if waiting.len() > before || is_on_the_way || copy.is_some_and(|it| it.has_folder(path))
            {
                continue;
            }
        } else if let Some(copy) = copy.filter(|_| kind.is_symlink())
            && copy.has_link(path.path(), &local.read_link().map_err(unreadable(&local))?)
        {
            continue;
        } else if !kind.is_file() {
            return Err(is_special(&local));
        }
        if !copy.is_some_and(|it| it.knows(path.path())) {
            require_writable(&path, scope)?;
        }
        let kind = if kind.is_file() { ItemKind::File(None) } else { ItemKind::EmptyFolder };
        found.push((Item { path, local, kind }, is_named));
    }
    Ok(found)
}

/// Hashes what was [found](find).
pub fn changes(
    mut found: Vec<(Item, bool)>,
    replace: Replace,
    copy: Option<&Fetched>,
) -> Result<Vec<Change>, Refusal> {
    found.sort_unstable_by(|one, other| one.0.path.cmp(&other.0.path));
    if let Some([(Item { path, .. }, _), _]) =
        found.windows(2).find(|pair| pair[0].0.path.path() == pair[1].0.path.path())
    {
        let why = format!("two names for `{path}` differ only in Unicode form; rename one");
        return Err(Refusal::BadInput(why));
    }
    let reader = Reader::new(copy);
    let change = |(item, is_named)| Ok(Change { replace, ..Change::of(&item, &reader, is_named)? });
    map_on_all_cores(found, change).into_iter().collect()
}

/// The path that `local` gets in `folder`.
pub fn within(folder: &Spelled, local: &Path) -> Result<Spelled, Refusal> {
    let name = local.file_name().and_then(|name| name.to_str()).ok_or_else(|| {
        Refusal::BadInput(format!("the name `{}` is not valid UTF-8; rename it", shown(local)))
    })?;
    folder.join(name)
}

fn is_special(local: &Path) -> Refusal {
    Refusal::BadInput(format!(
        "`{}` is a link or a special file; put a copy in its place",
        shown(local)
    ))
}
