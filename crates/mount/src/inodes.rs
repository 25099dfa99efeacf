//! The files and folders that the kernel knows, by number, and their attributes.

use std::collections::HashMap;
use std::mem::discriminant;
use std::time::SystemTime;

use countdown_client::{FileEntry, Kind};
use countdown_model::SharePath;
use fuser::{FileAttr, FileType, INodeNo};
use rustix::process::{getgid, getuid};

use crate::Dates;
use crate::views::Stamp;

/// What `stat` suggests as a buffer size: the kernel's own read-ahead.
const BUFFER_BYTES: u32 = 128 << 10;

/// A number is a hash of the path and a file's entry, so it is the same in every mount and version,
/// and a file that changes gets another. The names of a hard-linked file share one, a hash of its
/// entry alone. A node lives only as long as the kernel refers to it.
pub struct Inodes {
    nodes: HashMap<INodeNo, Node>,
    /// The node that each path had in the latest version in which it was seen.
    by_path: HashMap<SharePath, INodeNo>,
    owner: (u32, u32),
}

/// A node as it was last seen.
#[derive(Clone)]
pub struct Seen {
    pub path: SharePath,
    pub kind: Kind,
    /// That of the version.
    pub number: u64,
}

struct Node {
    seen: Seen,
    date: SystemTime,
    references: u64,
    /// The page cache may hold its bytes.
    opened: bool,
}

impl Inodes {
    pub fn new() -> Self {
        let owner = (getuid().as_raw(), getgid().as_raw());
        Self { nodes: HashMap::new(), by_path: HashMap::new(), owner }
    }

    pub fn seen(&self, inode: INodeNo) -> Option<Seen> {
        self.nodes.get(&inode).map(|node| node.seen.clone())
    }

    pub fn seen_at(&self, path: &SharePath) -> Option<Seen> {
        self.seen(*self.by_path.get(path)?)
    }

    /// Counts one reference by the kernel. `inode` must come from [`Self::attributes`].
    pub fn refer(&mut self, inode: INodeNo, path: SharePath, kind: Kind, stamp: Stamp) {
        let node = self.nodes.entry(inode).or_insert_with(|| Node {
            seen: Seen { path: path.clone(), kind: kind.clone(), number: stamp.number },
            date: date(&kind, stamp),
            references: 0,
            opened: false,
        });
        node.references += 1;
        self.update(inode, &path, &kind, stamp);
    }

    /// Notes that `path` is `kind` in some version. False if that is not what `inode` stands for.
    pub fn update(&mut self, inode: INodeNo, path: &SharePath, kind: &Kind, stamp: Stamp) -> bool {
        let date = self.date_of(inode, path, kind, stamp);
        let is_latest = self.seen_at(path).is_none_or(|seen| seen.number <= stamp.number);
        let Some(node) = self.nodes.get_mut(&inode).filter(|node| node.is(path, kind)) else {
            return false;
        };
        if stamp.number >= node.seen.number {
            node.date = date;
            node.seen.kind = kind.clone();
        }
        if stamp.number > node.seen.number {
            node.seen.number = stamp.number;
            // A hard-linked file may have lost the name that it was first seen under.
            let before = std::mem::replace(&mut node.seen.path, path.clone());
            if before != *path && self.by_path.get(&before) == Some(&inode) {
                self.by_path.remove(&before);
            }
        }
        if is_latest && node.seen.path == *path {
            self.by_path.insert(node.seen.path.clone(), inode);
        }
        true
    }

    pub fn forget(&mut self, inode: INodeNo, references: u64) {
        let Some(node) = self.nodes.get_mut(&inode) else { return };
        node.references = node.references.saturating_sub(references);
        if node.references == 0 && inode != INodeNo::ROOT {
            if self.by_path.get(&node.seen.path) == Some(&inode) {
                self.by_path.remove(&node.seen.path);
            }
            self.nodes.remove(&inode);
        }
    }

    pub fn mark_opened(&mut self, inode: INodeNo) {
        self.nodes.entry(inode).and_modify(|node| node.opened = true);
    }

    /// The files whose bytes the page cache may hold.
    pub fn opened(&self) -> Vec<INodeNo> {
        self.nodes.iter().filter(|(_, node)| node.opened).map(|(inode, _)| *inode).collect()
    }

    /// With the number that `path` has, or would get now.
    pub fn attributes(&self, path: &SharePath, kind: &Kind, stamp: Stamp) -> FileAttr {
        let inode = self.number(path, kind);
        self.describe(inode, kind, self.date_of(inode, path, kind, stamp))
    }

    pub fn attributes_of(&self, inode: INodeNo) -> Option<FileAttr> {
        self.nodes.get(&inode).map(|node| self.describe(inode, &node.seen.kind, node.date))
    }

    /// A node keeps its date while nothing else has been seen at its path.
    fn date_of(&self, inode: INodeNo, path: &SharePath, kind: &Kind, stamp: Stamp) -> SystemTime {
        let is_unbroken = |node: &&Node| {
            let has_path = self.by_path.get(path) == Some(&inode);
            node.seen.kind == *kind && (has_path || node.seen.number >= stamp.number)
        };
        self.nodes.get(&inode).filter(is_unbroken).map_or_else(|| date(kind, stamp), |it| it.date)
    }

    fn number(&self, path: &SharePath, kind: &Kind) -> INodeNo {
        if path.is_root() {
            return INodeNo::ROOT;
        }
        let mut hasher = blake3::Hasher::new();
        if hard_linked(kind).is_none() {
            hasher.update(path.as_str().as_bytes());
        }
        match kind {
            Kind::Folder(_) => &mut hasher,
            Kind::Link(_) => hasher.update(b"\0"),
            Kind::File(FileEntry { hash, attributes, .. }) => {
                let modified = attributes.modified.map_or(0, |it| it.0).to_le_bytes();
                hasher.update(&hash.0).update(&modified).update(&[attributes.executable.into()])
            }
        };
        // Names can be chosen to collide, and must still not share their bytes.
        let mut inode = INodeNo((prefix(hasher.finalize().as_bytes()) >> 1).max(1));
        while self.nodes.get(&inode).is_some_and(|node| !node.is(path, kind)) {
            inode.0 += 1;
        }
        inode
    }

    fn describe(&self, inode: INodeNo, kind: &Kind, date: SystemTime) -> FileAttr {
        let (file_type, size, holes, perm) = match kind {
            Kind::File(FileEntry { size, attributes, .. }) => {
                let perm = if attributes.executable { 0o555 } else { 0o444 };
                (FileType::RegularFile, *size, attributes.holes, perm)
            }
            Kind::Folder(_) => (FileType::Directory, 0, 0, 0o555),
            Kind::Link(link) => {
                let size = link.target().len() as u64;
                (FileType::Symlink, size, size, 0o777)
            }
        };
        FileAttr {
            ino: inode,
            size,
            blocks: (size - holes).div_ceil(512),
            atime: date,
            mtime: date,
            ctime: date,
            crtime: date,
            kind: file_type,
            perm,
            // For a folder, 1 tells `find` that its subfolders are not counted. A version does not
            // count a file's names either, and 2 makes `du` and `cp -a` compare inodes.
            nlink: 1 + u32::from(hard_linked(kind).is_some()),
            uid: self.owner.0,
            gid: self.owner.1,
            rdev: 0,
            blksize: BUFFER_BYTES,
            flags: 0,
        }
    }
}

impl Node {
    /// A folder or a link stays one node while it changes.
    fn is(&self, path: &SharePath, kind: &Kind) -> bool {
        discriminant(&self.seen.kind) == discriminant(kind)
            && self.seen.kind.file() == kind.file()
            && (hard_linked(kind).is_some() || self.seen.path == *path)
    }
}

fn date(kind: &Kind, stamp: Stamp) -> SystemTime {
    kind.modified().filter(|_| stamp.dates == Dates::Owner).map_or(stamp.date, SystemTime::from)
}

fn hard_linked(kind: &Kind) -> Option<FileEntry> {
    kind.file().filter(|file| file.attributes.hard_linked)
}

fn prefix(hash: &[u8; 32]) -> u64 {
    u64::from_le_bytes(std::array::from_fn(|index| hash[index]))
}

#[cfg(test)]
mod tests {
    use super::*;

    const FOLDER: Kind = Kind::Folder(None);

    fn version(number: u64) -> Stamp {
        let date = SystemTime::UNIX_EPOCH + std::time::Duration::from_secs(number);
        Stamp { number, date, dates: Dates::Arrival }
    }

    fn look_up(inodes: &mut Inodes, path: &str, kind: Kind, number: u64) -> FileAttr {
        let path = path.parse().unwrap();
        let attributes = inodes.attributes(&path, &kind, version(number));
        inodes.refer(attributes.ino, path, kind, version(number));
        attributes
    }

    #[test]
    fn a_node_lives_until_its_last_reference_is_forgotten() {
        let mut inodes = Inodes::new();
        let [inode, _] = [(); 2].map(|()| look_up(&mut inodes, "a", FOLDER, 1).ino);
        inodes.forget(inode, 1);
        assert!(inodes.seen(inode).is_some());
        inodes.forget(inode, 1);
        assert!(inodes.seen(inode).is_none() && inodes.by_path.is_empty());
        assert_eq!(look_up(&mut inodes, "a", FOLDER, 1).ino, inode);
    }

    #[test]
    fn a_number_that_is_taken_is_not_given_to_another_path() {
        let (mut inodes, path) = (Inodes::new(), "a".parse::<SharePath>().unwrap());
        let taken = inodes.number(&path, &FOLDER);
        inodes.refer(taken, "b".parse().unwrap(), FOLDER, version(1));
        assert_ne!(inodes.number(&path, &FOLDER), taken);
    }

    #[test]
    fn only_other_bytes_get_another_number_and_date_and_a_late_answer_takes_nothing_back() {
        let (mut inodes, file) = (Inodes::new(), |bytes| Kind::File(FileEntry::of(bytes)));
        let first = look_up(&mut inodes, "a", file(b"1"), 1);
        assert_eq!(look_up(&mut inodes, "a", file(b"1"), 2), first);
        let third = look_up(&mut inodes, "a", file(b"3"), 3);
        assert!(third.ino != first.ino && third.mtime > first.mtime);
        look_up(&mut inodes, "a", file(b"1"), 2);
        assert_eq!(inodes.seen_at(&"a".parse().unwrap()).unwrap().kind, file(b"3"));
        assert_eq!(inodes.attributes_of(first.ino), Some(first));
    }

    #[test]
    fn a_file_that_is_changed_back_is_newer_than_the_one_in_between() {
        let (mut inodes, file) = (Inodes::new(), |bytes| Kind::File(FileEntry::of(bytes)));
        let [_, between, back] = [(b"1", 1), (b"2", 2), (b"1", 3)]
            .map(|(bytes, number)| look_up(&mut inodes, "a", file(bytes), number));
        assert!(back.mtime > between.mtime);
    }
}
