//! Finds what a local file or folder holds, and where in the share each part goes.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use countdown_content::{FileEntry, map_on_all_cores};
use countdown_copies::{Fetched, Item, ItemKind};
use countdown_model::delivery::{
    Action, Content, Replace, Spelled, is_a_deleted_files_name, is_a_hidden_name, require_writable,
};
use countdown_model::{Refusal, Scope, SharePath, escape};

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
    /// That file's, from before it was hashed.
    pub(super) stamp: Option<Stamp>,
}

/// Changes whenever a file's bytes do, and also with its times or links.
pub(super) type Stamp = (u64, u64, [i64; 4]);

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
    pub(super) fn of(Item { path, local, kind }: &Item) -> Result<Self, Refusal> {
        if *kind == ItemKind::Other {
            return Err(is_special(local));
        }
        Self::hashing(path.clone(), local.clone(), *kind != ItemKind::EmptyFolder, Replace::Nothing)
    }

    fn hashing(
        path: Spelled,
        local: PathBuf,
        is_file: bool,
        replace: Replace,
    ) -> Result<Self, Refusal> {
        let content =
            is_file.then(|| content_of(&local)).transpose().map_err(unreadable(&local))?;
        let (content, stamp) = content.unzip();
        let action = content.map_or(Action::MakeFolder, Action::Write);
        Ok(Self { path, action, replace, may_revert: false, moved_from: None, local, stamp })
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
            let is_last = offset + piece.len() as u64 == content.size;
            let is_in_doubt = is_last && self.stamp != Some(stamp(&file.metadata()?));
            Ok((!is_in_doubt || content_of(&self.local)?.0.hash == content.hash).then_some(piece))
        };
        read().map_err(unreadable(&self.local))?.ok_or_else(|| changed(&self.local))
    }
}

/// Checks every name before it hashes any file. `local` itself may be a link, and nothing in it.
/// Of a fetched `copy`, it leaves out the folders and links that it had, and does not check the names of its files.
pub fn changes(
    local: &Path,
    to: &Spelled,
    scope: &Scope,
    replace: Replace,
    copy: Option<&Fetched>,
) -> Result<Vec<Change>, Refusal> {
    let kind = fs::metadata(local).map_err(unreadable(local))?.file_type();
    let (mut found, mut waiting) = (Vec::new(), vec![(local.to_owned(), to.clone(), kind)]);
    while let Some((local, path, kind)) = waiting.pop() {
        if kind.is_dir() {
            let before = waiting.len();
            for entry in fs::read_dir(&local).map_err(unreadable(&local))? {
                let entry = entry.map_err(unreadable(&local))?;
                let name = entry.file_name();
                if is_a_deleted_files_name(&name) || is_a_hidden_name(&name) {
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
        found.push((path, local, kind.is_file()));
    }
    found.sort_unstable();
    if let Some([(path, ..), _]) =
        found.windows(2).find(|pair| pair[0].0.path() == pair[1].0.path())
    {
        let why = format!("two names for `{path}` differ only in Unicode form; rename one");
        return Err(Refusal::BadInput(why));
    }
    let change = |(path, local, is_file)| Change::hashing(path, local, is_file, replace);
    map_on_all_cores(found, change).into_iter().collect()
}

/// The path that `local` gets in `folder`.
pub fn within(folder: &Spelled, local: &Path) -> Result<Spelled, Refusal> {
    let name = local.file_name().and_then(|name| name.to_str()).ok_or_else(|| {
        Refusal::BadInput(format!("the name `{}` is not valid UTF-8; rename it", shown(local)))
    })?;
    folder.join(name)
}

fn content_of(local: &Path) -> io::Result<(Content, Stamp)> {
    let file = File::open(local)?;
    let status = file.metadata()?;
    let (size, executable) = (status.len(), status.permissions().mode() & 0o100 != 0);
    let hash = FileEntry::of_file(&file, size)?.hash;
    // A file in `/proc` states the size 0, and never changes its stamp.
    if file.read_at(&mut [0], size)? > 0 {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    Ok((Content { size, hash, executable }, stamp(&status)))
}

fn stamp(status: &fs::Metadata) -> Stamp {
    (
        status.ino(),
        status.len(),
        [status.mtime(), status.mtime_nsec(), status.ctime(), status.ctime_nsec()],
    )
}

fn is_special(local: &Path) -> Refusal {
    Refusal::BadInput(format!(
        "`{}` is a link or a special file; put a copy in its place",
        shown(local)
    ))
}

fn changed(local: &Path) -> Refusal {
    let local = shown(local);
    Refusal::BadInput(format!(
        "`{local}` changed while it was sent, or misstates its size; put it again once it is finished, \
         or put a copy"
    ))
}

pub fn unreadable(local: &Path) -> impl Fn(io::Error) -> Refusal {
    move |error| match error.kind() {
        io::ErrorKind::NotFound | io::ErrorKind::NotADirectory => {
            Refusal::BadInput(format!("there is no `{}`; check its name", shown(local)))
        }
        io::ErrorKind::UnexpectedEof => changed(local),
        _ => Refusal::LocalFault(format!("cannot read `{}`: {error}", shown(local))),
    }
}

fn shown(local: &Path) -> String {
    escape(&local.to_string_lossy()).into_owned()
}
