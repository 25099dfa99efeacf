//! The files that a receiver keeps among the owner's, under names that no share takes.
//!
//! Each lies in the folder that it is for, or in the deepest one on the way. So that folder's disk, group
//! and ACL are its own, and one rename gives it its name.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use countdown_content::RECORD_FOLDER;
use countdown_host::deep;
use countdown_mirror::{HiddenFile, Past};
use countdown_model::delivery::{Content, REPLACED_PREFIX, STAGED_PREFIX, end_in_hidden_names};
use countdown_model::{CapId, GroupId, Name, SharePath};
use serde::{Deserialize, Serialize};

/// What tells a file from a later save. Its inode does not, on sshfs and exFAT, or in a backup.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seen {
    pub size: u64,
    /// Seconds and nanoseconds.
    pub modified: (i64, i64),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hidden {
    /// From the top, as the disk spells it.
    pub folder: String,
    pub name: String,
}

impl Hidden {
    pub fn path(&self) -> String {
        join(&self.folder, &self.name)
    }
}

/// `folder` is empty for the top.
pub fn join(folder: &str, name: &str) -> String {
    if folder.is_empty() { name.into() } else { format!("{folder}/{name}") }
}

/// It comes from what the file will be, so a repeat finds the file and goes on.
pub fn staged_name(cap: CapId, path: &SharePath, content: Content) -> String {
    format!("{STAGED_PREFIX}{}-{}-{cap}", end_in_hidden_names(path), key_of(path, content))
}

/// For a second name of another file. No writer of bytes may take that for its own, as the first name would stay.
pub fn moved_name(cap: CapId, path: &SharePath, content: Content) -> String {
    format!("{STAGED_PREFIX}{}-moved{}-{cap}", end_in_hidden_names(path), key_of(path, content))
}

pub fn key_of(path: &SharePath, content: Content) -> String {
    let key = serde_json::to_vec(&(path, content)).expect("it is plain data");
    blake3::hash(&key).to_hex()[..32].into()
}

/// The capability that staged the file with this `name`, if it is a staged one.
pub fn stager_of(name: &str) -> Option<CapId> {
    name.strip_prefix(STAGED_PREFIX)?.rsplit_once('-')?.1.parse().ok()
}

/// A new name for the file that a delivery has `seen` at `path`, and replaces.
pub fn replaced_name(path: &SharePath, seen: Seen, group: GroupId, share: &Name) -> String {
    let seconds = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    let random = rand::random::<u64>();
    format!(
        "{REPLACED_PREFIX}{}-{seconds}-{random:016x}{}{}",
        end_in_hidden_names(path),
        digest_of(seen),
        mark_of(group, share)
    )
}

/// The files in `top` that deliveries to `share` have replaced, and all that are staged. A rehearsal's group, and
/// another share, may have the same folder.
pub fn all_replaced_or_staged(top: &Path, group: GroupId, share: &Name) -> Vec<PathBuf> {
    let mark = mark_of(group, share);
    let is_replaced = |name: &str| name.starts_with(REPLACED_PREFIX) && name.ends_with(&mark);
    search(top, |name| is_replaced(name) || stager_of(name).is_some())
}

/// The files whose names match, wherever the owner has moved their folders. It follows no link.
pub fn search(top: &Path, matches: impl Fn(&str) -> bool) -> Vec<PathBuf> {
    let (mut found, mut folders) = (Vec::new(), vec![top.to_owned()]);
    while let Some(folder) = folders.pop() {
        for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
            let name = entry.file_name();
            if entry.file_type().is_ok_and(|it| it.is_dir()) {
                folders.extend((name != RECORD_FOLDER).then(|| entry.path()));
            } else if name.to_str().is_some_and(&matches) {
                found.push(entry.path());
            }
        }
    }
    found
}

/// `None` if it has gone, or is a folder.
pub fn look_at(place: PathBuf, past: Past) -> Option<HiddenFile> {
    let status = deep::look(&place).ok().filter(|it| !it.is_dir())?;
    Some(HiddenFile { place, status, past })
}

/// The same for one with a [`replaced_name`]. Those of release 0.8 have no digest.
pub fn look_at_replaced(place: PathBuf) -> Option<HiddenFile> {
    let file = look_at(place, Past::Unknown)?;
    let modified = (file.status.mtime(), file.status.mtime_nsec());
    let (name, _mark) = file.place.file_name()?.to_str()?.rsplit_once('-')?;
    let is_unchanged = name.ends_with(&digest_of(Seen { size: file.status.len(), modified }));
    Some(if is_unchanged { HiddenFile { past: Past::Replaced, ..file } } else { file })
}

/// It shows whether a program that had the file open has written to it under its hidden name.
fn digest_of(Seen { size, modified: (seconds, nanoseconds) }: Seen) -> String {
    let digest = blake3::hash(format!("{size} {seconds} {nanoseconds}").as_bytes());
    format!("_{}", &digest.to_hex()[..12])
}

fn mark_of(group: GroupId, share: &Name) -> String {
    format!("-{}", &blake3::hash(format!("{group} {share}").as_bytes()).to_hex()[..12])
}
