//! What a receiver must remember across a restart: the commits whose files may lack their names, and
//! where and what each capability has written. It does no I/O.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use countdown_model::command::RequestName;
use countdown_model::delivery::{Action, Content, Spelled};
use countdown_model::{CapId, GroupId, SharePath};
use serde::{Deserialize, Serialize};

use crate::hidden::Hidden;
pub use crate::hidden::Seen;
use crate::rules::Found;

/// A version that the group may have accepted, and what the folder then needs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Intent {
    /// Stays the same through the tries to publish.
    pub id: u64,
    pub group: GroupId,
    /// The name of the last try.
    pub request: RequestName,
    pub steps: Vec<Step>,
}

/// One change to the folder.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Step {
    pub cap: CapId,
    /// Whose own the file becomes.
    pub author: Option<CapId>,
    pub path: Spelled,
    pub action: Action,
    pub staged: Option<Hidden>,
    /// The file that it may replace or delete, and the name under which that is kept.
    pub replaces: Option<(Seen, String)>,
    /// Whether a folder must first leave the path. Earlier steps empty it.
    #[serde(default)]
    pub removes_folder: bool,
    /// Whether the version changes the path, so that the path shows whether the version was accepted.
    pub is_news: bool,
    /// Whether the version changes only the file's executable bit, so that its bytes show nothing.
    #[serde(default)]
    pub is_a_chmod: bool,
}

impl Step {
    /// Whether it deletes what the folder never had. All that is left to do is to make the folders above.
    pub fn only_makes_folders(&self) -> bool {
        self.action == Action::Delete && self.replaces.is_none() && !self.removes_folder
    }

    /// Whether a version that has `found` at the path is as this step leaves it.
    pub fn has_led_to(&self, found: Option<Found>) -> bool {
        match (self.action, found) {
            // Otherwise the bit is no evidence, as a disk may set it as it likes.
            (Action::Write(content), _) if self.is_a_chmod => {
                found == Some(Found::File(Some(content)))
            }
            (Action::Write(content), _) => found.and_then(Found::hash) == Some(content.hash),
            (Action::MakeFolder, _) => found == Some(Found::Folder),
            // The same delivery may have made a folder in a file's place.
            (Action::Delete, Some(Found::Folder)) => !self.removes_folder,
            (Action::Delete, _) => found.is_none(),
        }
    }
}

/// A file that release 0.6 or 0.7 was about to give its name, and then to publish.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OldNote {
    pub cap: CapId,
    pub path: SharePath,
    pub content: Content,
    /// The staged file's.
    pub inode: u64,
    /// The name under which a file that it replaces is kept.
    pub kept_as: String,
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
    /// The capability may have staged files in this folder.
    Staging {
        cap: CapId,
        folder: String,
    },
    /// Synced before the group is asked. It takes the place of an earlier one with its id, and ends that if
    /// it has no steps.
    Intended(Arc<Intent>),
    /// The file has its name, and is the capability's own.
    Published {
        cap: CapId,
        path: SharePath,
        content: Content,
        modified: Option<FileTime>,
    },
    /// The capability will write no more.
    Revoked(CapId),
    /// See `old_notes.rs`. `Published` or `Abandoned` ends it.
    Noted(OldNote),
    Abandoned(SharePath),
}

/// The log, replayed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Notes {
    staging: BTreeMap<CapId, BTreeSet<String>>,
    intents: BTreeMap<u64, Arc<Intent>>,
    written: BTreeMap<CapId, HashMap<SharePath, Written>>,
    old: BTreeMap<SharePath, OldNote>,
}

impl Intent {
    /// The entry that leaves only these `steps` to be done.
    pub fn with_only(&self, steps: Vec<Step>) -> Entry {
        Entry::Intended(Arc::new(Self { steps, ..*self }))
    }
}

impl Notes {
    pub fn apply(&mut self, entry: Entry) {
        match entry {
            Entry::Staging { cap, folder } => {
                _ = self.staging.entry(cap).or_default().insert(folder)
            }
            Entry::Intended(intent) if intent.steps.is_empty() => {
                _ = self.intents.remove(&intent.id)
            }
            Entry::Intended(intent) => _ = self.intents.insert(intent.id, intent),
            Entry::Published { cap, path, content, modified } => {
                self.old.remove(&path);
                self.written.entry(cap).or_default().insert(path, Written { content, modified });
            }
            Entry::Revoked(cap) => _ = (self.written.remove(&cap), self.staging.remove(&cap)),
            Entry::Noted(note) => _ = self.old.insert(note.path.clone(), note),
            Entry::Abandoned(path) => _ = self.old.remove(&path),
        }
    }

    pub fn intents(&self) -> impl Iterator<Item = &Arc<Intent>> {
        self.intents.values()
    }

    pub fn steps(&self) -> impl Iterator<Item = &Step> {
        self.intents().flat_map(|it| &it.steps)
    }

    pub fn old_notes(&self) -> impl Iterator<Item = &OldNote> {
        self.old.values()
    }

    /// The paths at which the folder may not be as the share has it.
    pub fn unsettled(&self) -> BTreeSet<SharePath> {
        self.steps().map(|it| it.path.path()).chain(self.old.keys()).cloned().collect()
    }

    pub fn folders_staged_in(&self, cap: CapId) -> Option<&BTreeSet<String>> {
        self.staging.get(&cap)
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

    /// What each capability last wrote at each path that is not [unsettled](Self::unsettled).
    pub fn settled(&self) -> Vec<(CapId, SharePath, Written)> {
        let all = self.written.iter().flat_map(|(&cap, files)| {
            files.iter().map(move |(path, &written)| (cap, path.clone(), written))
        });
        let unsettled = self.unsettled();
        all.filter(|(_, path, _)| !unsettled.contains(path)).collect()
    }

    /// What each capability last wrote at `paths`.
    pub fn written_at(&self, paths: &BTreeSet<&SharePath>) -> Vec<(CapId, SharePath, Written)> {
        let mut found = Vec::new();
        for (&cap, files) in self.written.iter().filter(|_| !paths.is_empty()) {
            let common = match files.len() < paths.len() {
                true => Vec::from_iter(files.iter().filter(|it| paths.contains(it.0))),
                false => paths.iter().filter_map(|it| files.get_key_value(*it)).collect(),
            };
            found.extend(common.into_iter().map(|(path, it)| (cap, path.clone(), *it)));
        }
        found
    }

    pub fn stagers(&self) -> impl Iterator<Item = CapId> {
        self.staging.keys().copied()
    }

    pub fn writers(&self) -> impl Iterator<Item = CapId> {
        self.written.keys().copied()
    }

    /// The shortest log that replays to the same.
    pub fn entries(&self) -> impl Iterator<Item = Entry> {
        let staging = self.staging.iter().flat_map(|(&cap, folders)| {
            folders.iter().map(move |it| Entry::Staging { cap, folder: it.clone() })
        });
        let published = self.written.iter().flat_map(|(&cap, files)| {
            files.iter().map(move |(path, &Written { content, modified })| Entry::Published {
                cap,
                path: path.clone(),
                content,
                modified,
            })
        });
        let intended = self.intents().cloned().map(Entry::Intended);
        staging.chain(published).chain(intended).chain(self.old_notes().cloned().map(Entry::Noted))
    }
}

#[cfg(test)]
pub mod tests {
    use countdown_model::Hash;

    use super::*;

    /// Of one file.
    pub fn intent(id: u8, path: &str) -> Arc<Intent> {
        let content = Content { size: 1, hash: Hash([id; 32]), executable: false };
        let step = Step {
            cap: CapId([id; 8]),
            author: None,
            path: path.parse().unwrap(),
            action: Action::Write(content),
            staged: None,
            replaces: None,
            removes_folder: false,
            is_news: true,
            is_a_chmod: false,
        };
        let (group, request) = (GroupId::default(), RequestName::from_random(rand::random()));
        Arc::new(Intent { id: id.into(), group, request, steps: vec![step] })
    }

    fn replay(entries: impl IntoIterator<Item = Entry>) -> Notes {
        let mut notes = Notes::default();
        entries.into_iter().for_each(|entry| notes.apply(entry));
        notes
    }

    #[test]
    fn a_restart_settles_just_the_last_try_of_each_intent_that_has_steps_left() {
        let [first, other, retry] = [intent(1, "a"), intent(2, "b"), intent(1, "a")];
        let log = [
            Entry::Intended(first.clone()),
            Entry::Intended(other.clone()),
            Entry::Intended(retry.clone()),
            other.with_only(Vec::new()),
            Entry::Revoked(retry.steps[0].cap),
        ];
        let expected: [&[_]; 6] =
            [&[], &[&first], &[&first, &other], &[&retry, &other], &[&retry], &[&retry]];
        for (length, expected) in expected.into_iter().enumerate() {
            let notes = replay(log[..length].to_vec());
            assert_eq!(Vec::from_iter(notes.intents()), expected, "after {length} entries");
            assert_eq!(replay(notes.entries()), notes);
        }
    }

    #[test]
    fn a_chmod_that_was_refused_does_not_pass_for_published() {
        let step = Step { is_a_chmod: true, ..intent(1, "a").steps[0].clone() };
        let sent = step.action.content().unwrap();
        let earlier = Content { executable: !sent.executable, ..sent };
        assert_eq!(
            [sent, earlier].map(|it| step.has_led_to(Some(Found::File(Some(it))))),
            [true, false]
        );
    }

    #[test]
    fn only_a_publication_makes_a_file_a_capabilitys_own() {
        let intent = intent(1, "a");
        let (cap, path) = (intent.steps[0].cap, intent.steps[0].path.path().clone());
        let content = intent.steps[0].action.content().unwrap();
        let staging = Entry::Staging { cap, folder: String::new() };
        let mut notes = replay([staging, Entry::Intended(intent.clone())]);
        assert_eq!(notes.written_by(cap, &path), None);
        notes.apply(Entry::Published { cap, path: path.clone(), content, modified: None });
        assert_eq!(notes.written_by(cap, &path).unwrap().content, content);
        assert_eq!(notes.written_by(CapId([2; 8]), &path), None);
        assert_eq!(replay(notes.entries()), notes);
        [intent.with_only(Vec::new()), Entry::Revoked(cap)]
            .into_iter()
            .for_each(|it| notes.apply(it));
        assert_eq!(notes, Notes::default());
    }
}
