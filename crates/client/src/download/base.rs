//! Tells a copy's base record what has arrived and gone, so that `share` can tell the user's edits
//! from what was fetched.

use std::collections::BTreeSet;
use std::io;
use std::os::fd::OwnedFd;
use std::path::Path;

use countdown_content::{Kind, LaterWork, RECORD_FOLDER, Record};
use countdown_model::query::CapView;
use countdown_model::{Outcome, Refusal, SharePath};
use rustix::fs::readlinkat;

use super::destination::{Destination, Done};
use super::shortfall::all_folders;
use super::working::{is_folder, look};
use crate::{Capability, Client, Inventory};

impl Capability {
    /// The record that a copy in `folder` should [keep](super::KeptCopy::recording). An owner's copy
    /// has one. A mere holder cannot publish, so it starts none, and only keeps one current.
    pub async fn base_record(&self, folder: &Path) -> Result<Option<Record>, Refusal> {
        let (terms, records) = (self.terms().await?, folder.join(RECORD_FOLDER));
        let shares = Client::new(self.group().clone()).shares().await?;
        let owned = shares.into_iter().find(|it| it.id == terms.share);
        if owned.is_none() && !records.is_dir() {
            return Ok(None);
        }
        let CapView { holder, share, .. } = self.status().await?;
        let number = owned.as_ref().filter(|it| it.newest.root == terms.root).map(|it| it.number);
        let is_earlier = owned.is_some() && number.is_none();
        if !owned.is_some_and(|it| it.owners.contains(&holder))
            && !records.join(share.as_str()).is_dir()
        {
            return Ok(None);
        }
        let group = self.group().roster().group;
        let record = Record::in_folder(folder, &share, group).of_version(number).before_fetching();
        match is_earlier && records.is_dir() {
            true => Ok(Some(record.of_earlier_version(self.number_of_version().await?))),
            false => Ok(Some(record)),
        }
    }

    /// What the folder of `record` has from later versions than this handle's.
    pub(super) async fn later_work(
        &self,
        record: Record,
        overwrites: bool,
    ) -> Result<LaterWork, Refusal> {
        if self.version().is_some() || !overwrites || !record.has_been_shared() {
            return Ok(LaterWork::in_folder_of(record.of_version(self.version())));
        }
        let (root, number) = (self.terms().await?.root, self.number_of_version().await?);
        Ok(LaterWork::since_pinned(record, root, number))
    }

    /// The last number that this handle's version has had. Only an owner is told.
    async fn number_of_version(&self) -> Result<Option<u64>, Refusal> {
        let (root, share) = (self.terms().await?.root, self.status().await?.share);
        match Client::new(self.group().clone()).kept_versions(share).await {
            Ok(all) => {
                let views = all.into_iter().filter(|it| it.root == root).filter_map(|it| it.view);
                Ok(views.map(|it| it.number).max())
            }
            Err(refusal) if refusal.outcome() == Outcome::Unavailable => Err(refusal),
            Err(_) => Ok(None),
        }
    }
}

/// All that `inventory` would put in a copy, with each folder before what it holds.
pub(super) fn entries(inventory: &Inventory) -> Vec<(SharePath, Kind)> {
    let folders = all_folders(inventory).into_iter().map(|path| (path, Kind::Folder(None)));
    let files = inventory.files.iter().map(|(path, file)| (path.clone(), Kind::File(*file)));
    let links = inventory.links.iter().map(|(path, link)| (path.clone(), Kind::Link(link.clone())));
    folders.chain(files).chain(links).collect()
}

/// Records the paths that are `gone`, and those of the `wanted` entries that are in place. Their
/// folders are synced first, unless they are known to be: a name that a power cut took back would
/// pass for the user's deletion.
pub(super) fn note(
    record: &Record,
    to: &Destination,
    (wanted, done): (Vec<(SharePath, Kind)>, &Done),
    gone: Vec<SharePath>,
    is_synced: bool,
) -> io::Result<()> {
    let mut changes = Vec::from_iter(gone.into_iter().map(|path| (path, None)));
    let mut open: Option<(SharePath, Option<OwnedFd>)> = None;
    for (path, kind) in wanted {
        let Some(parent) = path.parent() else { continue };
        if open.as_ref().is_none_or(|(known, _)| *known != parent) {
            open = Some((parent.clone(), to.existing_folder(&parent)?));
        }
        if let Some((_, Some(folder))) = &open
            && (kind.file().is_none() || done.contains_key(&path))
            && let Some(kind) = as_on_disk(folder, to.spelled(&path), kind)?
        {
            changes.push((path, Some(kind)));
        }
    }
    let unsynced = changes.iter().filter(|_| !is_synced).filter_map(|(path, _)| path.parent());
    for path in BTreeSet::from_iter(unsynced) {
        if let Some(folder) = to.existing_folder(&path)? {
            countdown_host::durable::sync_folder(&folder.into())?;
        }
    }
    record.note_fetched(changes)
}

/// `kind`, if `name` is that. A file keeps its mode where it is the user's or the disk has no
/// other, and that must not pass for an edit.
fn as_on_disk(folder: &OwnedFd, name: &str, kind: Kind) -> io::Result<Option<Kind>> {
    let Some(found) = look(folder, name.as_ref())? else { return Ok(None) };
    Ok(match kind {
        Kind::Folder(_) => is_folder(&found).then_some(kind),
        Kind::Link(ref link) => readlinkat(folder, name, Vec::new())
            .is_ok_and(|target| target.as_bytes() == link.target().as_bytes())
            .then_some(kind),
        Kind::File(mut file) => {
            file.attributes.executable = found.st_mode & 0o100 != 0;
            Some(Kind::File(file))
        }
    })
}
