//! What a receiver must remember across a restart: the deliveries that it may have renamed and not
//! published, and which capability wrote each file. It does no I/O.

use std::collections::{BTreeMap, HashMap};

use countdown_model::delivery::Content;
use countdown_model::{CapId, SharePath};
use serde::{Deserialize, Serialize};

use crate::rules::Replaceable;

/// A staged file that is about to get its name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Note {
    pub cap: CapId,
    pub path: SharePath,
    pub content: Content,
    /// The staged file's. If the path has this inode and content, the rename has happened.
    pub inode: u64,
    /// The name under which a file that it replaces is kept.
    pub kept_as: String,
    pub replaceable: Replaceable,
    /// The share had these bytes at the path already, so the file does not become the capability's own.
    pub is_a_repeat: bool,
    /// The staged file's. Release 0.6 noted neither this nor what follows.
    pub modified: Option<FileTime>,
    /// The capability that staged the file.
    pub staged_by: Option<CapId>,
    /// The first folder on the way that was missing when the delivery began.
    pub new_folder: Option<SharePath>,
}

/// A file's time, in seconds and nanoseconds.
pub type FileTime = (i64, i64);

/// A file as a capability left it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Written {
    pub content: Content,
    /// Release 0.6 did not log it.
    pub modified: Option<FileTime>,
}

/// One line of the log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Entry {
    /// Synced before the rename.
    Noted(Note),
    /// Synced before the writer hears so. From here on nothing takes the file back.
    Published { cap: CapId, path: SharePath, content: Content, modified: Option<FileTime> },
    /// The noted file was never renamed, was taken back, or was a repeat.
    Abandoned(SharePath),
    /// The capability will write no more.
    Revoked(CapId),
}

/// The log, replayed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Notes {
    /// A path has one delivery at a time.
    unsettled: BTreeMap<SharePath, Note>,
    written: BTreeMap<CapId, HashMap<SharePath, Written>>,
}

impl Notes {
    pub fn apply(&mut self, entry: Entry) {
        match entry {
            Entry::Noted(note) => drop(self.unsettled.insert(note.path.clone(), note)),
            Entry::Published { cap, path, content, modified } => {
                self.unsettled.remove(&path);
                self.written.entry(cap).or_default().insert(path, Written { content, modified });
            }
            Entry::Abandoned(path) => drop(self.unsettled.remove(&path)),
            Entry::Revoked(cap) => drop(self.written.remove(&cap)),
        }
    }

    /// What a restart must take back, if it was renamed and not published.
    pub fn unsettled(&self) -> impl Iterator<Item = &Note> {
        self.unsettled.values()
    }

    /// What `cap` last wrote at `path`.
    pub fn written_by(&self, cap: CapId, path: &SharePath) -> Option<Written> {
        self.written.get(&cap)?.get(path).copied()
    }

    /// What `cap` last wrote at each name in `folder`.
    pub fn written_in(&self, cap: CapId, folder: &SharePath) -> Vec<(SharePath, Written)> {
        let all = self.written.get(&cap).into_iter().flatten();
        let within = all.filter(|(path, _)| path.parent().as_ref() == Some(folder));
        within.map(|(path, written)| (path.clone(), *written)).collect()
    }

    /// What each capability last wrote at each path that has no delivery under way.
    pub fn settled(&self) -> Vec<(CapId, SharePath, Written)> {
        let all = self.written.iter().flat_map(|(&cap, files)| {
            files.iter().map(move |(path, &written)| (cap, path.clone(), written))
        });
        all.filter(|(_, path, _)| !self.unsettled.contains_key(path)).collect()
    }

    /// What each capability last wrote at `paths`.
    pub fn written_at(&self, paths: &[SharePath]) -> Vec<(CapId, SharePath, Written)> {
        let of = |cap| {
            paths.iter().filter_map(move |it| {
                self.written_by(cap, it).map(|written| (cap, it.clone(), written))
            })
        };
        self.writers().flat_map(of).collect()
    }

    pub fn writers(&self) -> impl Iterator<Item = CapId> {
        self.written.keys().copied()
    }

    /// The shortest log that replays to the same.
    pub fn entries(&self) -> impl Iterator<Item = Entry> {
        let published = self.written.iter().flat_map(|(&cap, files)| {
            files.iter().map(move |(path, &Written { content, modified })| Entry::Published {
                cap,
                path: path.clone(),
                content,
                modified,
            })
        });
        let noted = self.unsettled().cloned().map(Entry::Noted);
        published.chain(noted)
    }
}

#[cfg(test)]
pub mod tests {
    use countdown_model::Hash;

    use super::*;

    pub fn note(cap: u8, path: &str) -> Note {
        let content = Content { size: 1, hash: Hash([cap; 32]), executable: false };
        let (cap, path) = (CapId([cap; 8]), path.parse().unwrap());
        Note {
            cap,
            path,
            content,
            inode: 7,
            kept_as: "old".into(),
            replaceable: Replaceable::Nothing,
            is_a_repeat: false,
            modified: None,
            staged_by: None,
            new_folder: None,
        }
    }

    fn published(Note { cap, path, content, .. }: Note) -> Entry {
        Entry::Published { cap, path, content, modified: None }
    }

    fn replay(entries: impl IntoIterator<Item = Entry>) -> Notes {
        let mut notes = Notes::default();
        entries.into_iter().for_each(|entry| notes.apply(entry));
        notes
    }

    #[test]
    fn a_restart_finishes_just_what_was_noted_and_not_settled() {
        let [first, second, other] = [note(1, "a"), note(2, "a"), note(1, "b")];
        let log = [
            Entry::Noted(first.clone()),
            Entry::Noted(other.clone()),
            published(first.clone()),
            Entry::Abandoned(other.path.clone()),
            Entry::Noted(second.clone()),
            Entry::Revoked(second.cap),
        ];
        let expected: [&[&Note]; 7] =
            [&[], &[&first], &[&first, &other], &[&other], &[], &[&second], &[&second]];
        for (length, expected) in expected.into_iter().enumerate() {
            let notes = replay(log[..length].to_vec());
            assert_eq!(Vec::from_iter(notes.unsettled()), expected, "after {length} entries");
            assert_eq!(replay(notes.entries()), notes);
        }
    }

    #[test]
    fn only_a_publication_makes_a_file_a_capabilitys_own() {
        let file = note(1, "a");
        let mut notes = replay([Entry::Noted(file.clone())]);
        assert_eq!(notes.written_by(file.cap, &file.path), None);
        notes.apply(published(file.clone()));
        assert_eq!(notes.written_by(file.cap, &file.path).unwrap().content, file.content);
        assert_eq!(notes.written_by(CapId([2; 8]), &file.path), None);
        notes.apply(Entry::Revoked(file.cap));
        assert_eq!(notes, Notes::default());
    }
}
