//! The files and folders that the kernel knows, by number, and their attributes.

use std::collections::HashMap;
use std::time::SystemTime;

use countdown_client::{FileEntry, Kind};
use countdown_model::SharePath;
use fuser::{FileAttr, FileType, INodeNo};
use rustix::process::{getgid, getuid};

/// What `stat` suggests as a buffer size: the kernel's own read-ahead.
const BUFFER_BYTES: u32 = 128 << 10;

/// A number is a hash of the path, so it is the same in every mount. The names of a hard-linked
/// file share one, a hash of its entry. A node lives only as long as the kernel refers to it.
pub struct Inodes {
    nodes: HashMap<INodeNo, Node>,
    owner: (u32, u32),
    /// The date of whatever has no time of its own.
    pub date: SystemTime,
}

struct Node {
    path: SharePath,
    kind: Kind,
    references: u64,
    /// The page cache may hold its bytes.
    opened: bool,
}

impl Inodes {
    pub fn new() -> Self {
        let top = Node::new(SharePath::root(), Kind::Folder(None));
        let owner = (getuid().as_raw(), getgid().as_raw());
        Self { nodes: HashMap::from([(INodeNo::ROOT, top)]), owner, date: SystemTime::UNIX_EPOCH }
    }

    pub fn get(&self, inode: INodeNo) -> Option<(SharePath, Kind)> {
        self.nodes.get(&inode).map(|node| (node.path.clone(), node.kind.clone()))
    }

    pub fn kind_of(&self, path: &SharePath) -> Option<Kind> {
        self.nodes.get(&self.number(path, &Kind::Folder(None))).map(|node| node.kind.clone())
    }

    /// The number that `path` has, or would get now.
    pub fn number(&self, path: &SharePath, kind: &Kind) -> INodeNo {
        if path.is_root() {
            return INodeNo::ROOT;
        }
        let linked = hard_linked(kind);
        let hash = match linked {
            Some(file) => {
                prefix(&file.hash.0) ^ file.attributes.modified.map_or(0, |it| it.0 as u64)
            }
            None => prefix(blake3::hash(path.as_str().as_bytes()).as_bytes()),
        };
        let is_it = |node: &Node| {
            hard_linked(&node.kind) == linked && (linked.is_some() || node.path == *path)
        };
        // Names can be chosen to collide, and must still not share their bytes.
        let mut inode = INodeNo((hash >> 1).max(1));
        while self.nodes.get(&inode).is_some_and(|node| !is_it(node)) {
            inode.0 += 1;
        }
        inode
    }

    /// Counts one reference by the kernel. `inode` must come from [`Self::number`].
    pub fn refer(&mut self, inode: INodeNo, path: SharePath, kind: Kind) {
        let node = self.nodes.entry(inode).or_insert_with(|| Node::new(path, kind.clone()));
        node.kind = kind;
        node.references += 1;
    }

    pub fn forget(&mut self, inode: INodeNo, references: u64) {
        let Some(node) = self.nodes.get_mut(&inode) else { return };
        node.references = node.references.saturating_sub(references);
        if node.references == 0 && inode != INodeNo::ROOT {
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

    pub fn attributes(&self, inode: INodeNo, kind: &Kind) -> FileAttr {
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
        let date = kind.modified().map_or(self.date, SystemTime::from);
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
    fn new(path: SharePath, kind: Kind) -> Self {
        Self { path, kind, references: 0, opened: false }
    }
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

    #[test]
    fn a_node_lives_until_its_last_reference_is_forgotten() {
        let (mut inodes, path) = (Inodes::new(), "a".parse::<SharePath>().unwrap());
        let inode = inodes.number(&path, &FOLDER);
        inodes.refer(inode, path.clone(), FOLDER);
        inodes.refer(inode, path.clone(), FOLDER);
        inodes.forget(inode, 1);
        assert!(inodes.get(inode).is_some());
        inodes.forget(inode, 1);
        assert!(inodes.get(inode).is_none());
        assert_eq!(inodes.number(&path, &FOLDER), inode);
    }

    #[test]
    fn a_number_that_is_taken_is_not_given_to_another_path() {
        let (mut inodes, path) = (Inodes::new(), "a".parse::<SharePath>().unwrap());
        let taken = inodes.number(&path, &FOLDER);
        inodes.refer(taken, "b".parse().unwrap(), FOLDER);
        assert_ne!(inodes.number(&path, &FOLDER), taken);
    }
}
