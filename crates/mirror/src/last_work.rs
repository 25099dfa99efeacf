//! What a device can tell a restored group of the versions that the backup lacks.
//!
//! Each home notes the last version that it published. Only that device tells the group of it, and only as an
//! owner. What a device has merely mirrored can raise a question, and never becomes the newest version.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use countdown_client::Client;
use countdown_content::Library;
use countdown_host::machine;
use countdown_model::group::Endpoint;
use countdown_model::lineage::{Published, Recorded};
use countdown_model::upkeep::{FromMirror, LastWork, Upkeep};
use countdown_model::{Name, Refusal, ShareId};
use countdown_publishing::Sharing;
use countdown_wire::Home;
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};

use crate::calls::serving;
use crate::records::UNLISTED;
use crate::{ShareRecords, blocking};

/// How many of its own versions a home recognises on a mirror that is behind.
const ROOTS_KEPT: usize = 1_024;
const PEERS_ASKED_AT_ONCE: usize = 64;

/// A home's note of its last publication of one share, and of the folders that it has shared. Its methods wait for the disk.
#[derive(Clone, Copy)]
pub struct LastPublished<'a> {
    home: &'a Home,
    share: &'a Name,
}

#[derive(Serialize, Deserialize)]
struct Note {
    published: Published,
    /// See [`LastWork::made`].
    made: Vec<u64>,
    /// The inode and time of birth of the note's own file, which a copy has not.
    identity: (u64, u64),
}

#[derive(Default, Serialize, Deserialize)]
struct Folders {
    folders: BTreeSet<PathBuf>,
}

impl<'a> LastPublished<'a> {
    pub fn of(home: &'a Home, share: &'a Name) -> Self {
        Self { home, share }
    }

    /// Call it once the group has the version. It is not synced: if the note is lost, the library
    /// still has a version that no note names, and a restore asks about that.
    pub fn note(self, published: Published) -> io::Result<()> {
        // If it is not written, it confirms no note from now on.
        if let Ok((witness, text)) = self.witness(&published) {
            fs::write(witness, text).ok();
        }
        let mut made = match self.load() {
            Some((note, true)) if note.published == published => return Ok(()),
            Some((note, _)) => note.made,
            None => Vec::new(),
        };
        made.push(LastWork::short(published.version.root));
        made.dedup();
        made.drain(..made.len().saturating_sub(ROOTS_KEPT));
        self.home.save_unsynced(&self.file(), |file| {
            Ok(Note { published, made, identity: identity(file)? })
        })
    }

    /// So that `receive` need not be told the folder. After a failure it asks.
    pub fn note_folder(self, folder: &Path) {
        let mut folders = self.folders();
        if folder.canonicalize().is_ok_and(|folder| folders.insert(folder)) {
            self.home.save(&self.folders_file(), &Folders { folders }).ok();
        }
    }

    /// Only those that are still there.
    pub fn folders(self) -> BTreeSet<PathBuf> {
        let stored = self.home.load(&self.folders_file()).ok().flatten();
        let Folders { mut folders } = stored.unwrap_or_default();
        folders.retain(|folder| folder.is_dir());
        folders
    }

    /// For the share with this `id`.
    pub fn tell(self, library: &Library, id: ShareId) -> Result<LastWork, Refusal> {
        // A store may be later than its home.
        let is_listed =
            !ShareRecords::new(self.home).unknown_versions(self.share)?.contains(&UNLISTED);
        let newest = match library.newest(id) {
            Ok(newest) if is_listed => newest.map(|it| it.root),
            _ => Some(UNLISTED),
        };
        let Some((Note { published, made, .. }, is_original)) = self.load() else {
            return Ok(LastWork { newest, ..LastWork::default() });
        };
        let is_served = library.catalog(id, published.version.root).is_ok();
        let recorded = self.folders().into_iter().filter_map(|folder| {
            let last = Sharing::new(library).last_shared(self.share, &folder)?;
            Some(Recorded { history: last.history, patterns: last.patterns })
        });
        let mut folders = Vec::from_iter(BTreeSet::from_iter(recorded));
        // The note answers for every earlier version.
        folders.retain(|it| !published.follows(&it.history));
        let is_witnessed = self
            .witness(&published)
            .is_ok_and(|(witness, text)| fs::read(witness).is_ok_and(|it| it == text));
        let published = Some(published);
        Ok(LastWork { published, is_served, is_original, made, newest, folders, is_witnessed })
    }

    /// Has the group take that version up, with this device as its publisher.
    pub async fn hand_in(self, client: &Client) -> Result<(), Refusal> {
        let (home, share) = (self.home.clone(), self.share.clone());
        let (published, has_only_part) = blocking(move || {
            let (note, _) = LastPublished::of(&home, &share).load().ok_or(Refusal::NotHere)?;
            let library = Library::open(home.library_dir())?;
            let has_only_part = library.has_only_part(&share, note.published.version.root);
            Ok::<_, Refusal>((note.published, has_only_part))
        })
        .await?;
        client.take_up(self.share.clone(), published, has_only_part).await
    }

    /// With whether it is the file that was written, and no copy. A damaged note counts as none.
    fn load(self) -> Option<(Note, bool)> {
        let note: Note = self.home.load(&self.file()).ok()??;
        let found = File::open(self.home.path().join(self.file())).and_then(|it| identity(&it));
        let is_original = found.is_ok_and(|it| it == note.identity);
        Some((note, is_original))
    }

    /// A file that does not go back with the home's disk, and what it holds while `published` is the last.
    fn witness(self, published: &Published) -> io::Result<(PathBuf, Vec<u8>)> {
        let note = self.home.path().canonicalize()?.join(self.file());
        let name = format!("published-{}", blake3::hash(note.as_os_str().as_bytes()));
        let mut text = blake3::Hasher::new();
        serde_json::to_writer(text.update(&machine::boot_id()?.0), published)?;
        Ok((machine::runtime_folder()?.join(name), text.finalize().as_bytes().into()))
    }

    fn file(self) -> String {
        format!("last-version-{}.json", self.share)
    }

    fn folders_file(self) -> String {
        format!("folders-{}.json", self.share)
    }
}

fn identity(file: &File) -> io::Result<(u64, u64)> {
    let found = file.metadata()?;
    let born = found.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
    Ok((found.ino(), born.unwrap_or_default().as_nanos() as u64))
}

/// The answer of each serving peer that `is_asked`, with where it listens. The backup may know of neither its
/// appointment nor its ownership.
pub async fn ask_for_last_work(
    client: &Client,
    share: &Name,
    is_asked: impl Fn(&Name) -> bool,
) -> Result<Vec<(Name, Endpoint, LastWork)>, Refusal> {
    let mut peers = serving(client).await?;
    peers.retain(|name, _| is_asked(name));
    let ask = async |(name, at): (Name, Endpoint)| match client
        .ask_peer(&at, share, Upkeep::LastWork)
        .await
    {
        Ok(FromMirror::LastWork(work)) => vec![(name, at, *work)],
        _ => Vec::new(),
    };
    Ok(stream::iter(peers).map(ask).buffered(PEERS_ASKED_AT_ONCE).concat().await)
}
