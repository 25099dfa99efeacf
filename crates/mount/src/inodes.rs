//! The files and folders that the kernel knows, by number, and their attributes.

use std::collections::HashMap;
use std::time::SystemTime;

use countdown_client::Kind;
use countdown_model::SharePath;
use fuser::{FileAttr, FileType, INodeNo};
use rustix::process::{getgid, getuid};

/// What `stat` suggests as a buffer size: the kernel's own read-ahead.
const BUFFER_BYTES: u32 = 128 << 10;

/// A number is a hash of the path, so it is the same in every mount. A node lives only as long as
/// the kernel refers to it.
pub struct Inodes {
    nodes: HashMap<INodeNo, Node>,
    owner: (u32, u32),
    /// The date of every file and folder.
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
        let top = Node::new(SharePath::root(), Kind::Folder);
        let owner = (getuid().as_raw(), getgid().as_raw());
        Self { nodes: HashMap::from([(INodeNo::ROOT, top)]), owner, date: SystemTime::UNIX_EPOCH }
    }

    pub fn get(&self, inode: INodeNo) -> Option<(SharePath, Kind)> {
        self.nodes.get(&inode).map(|node| (node.path.clone(), node.kind))
    }

    pub fn kind_of(&self, path: &SharePath) -> Option<Kind> {
        self.nodes.get(&self.number(path)).map(|node| node.kind)
    }

    /// The number that `path` has, or would get now.
    pub fn number(&self, path: &SharePath) -> INodeNo {
        if path.is_root() {
            return INodeNo::ROOT;
        }
        let hash = prefix(blake3::hash(path.as_str().as_bytes()).as_bytes());
        // Names can be chosen to collide, and must still not share their bytes.
        let mut inode = INodeNo((hash >> 1).max(1));
        while self.nodes.get(&inode).is_some_and(|node| node.path != *path) {
            inode.0 += 1;
        }
        inode
    }

    /// Counts one reference by the kernel. `inode` must come from [`Self::number`].
    pub fn refer(&mut self, inode: INodeNo, path: SharePath, kind: Kind) {
        let node = self.nodes.entry(inode).or_insert_with(|| Node::new(path, kind));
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

    pub fn attributes(&self, inode: INodeNo, kind: Kind) -> FileAttr {
        let (size, perm) = match kind {
            Kind::File(file) => (file.size, 0o444),
            Kind::Folder => (0, 0o555),
        };
        FileAttr {
            ino: inode,
            size,
            blocks: size.div_ceil(512),
            atime: self.date,
            mtime: self.date,
            ctime: self.date,
            crtime: self.date,
            kind: file_type(kind),
            perm,
            // For a folder, 1 tells `find` that its subfolders are not counted.
            nlink: 1,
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

fn file_type(kind: Kind) -> FileType {
    if kind == Kind::Folder { FileType::Directory } else { FileType::RegularFile }
}

fn prefix(hash: &[u8; 32]) -> u64 {
    u64::from_le_bytes(std::array::from_fn(|index| hash[index]))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_lives_until_its_last_reference_is_forgotten() {
        let (mut inodes, path) = (Inodes::new(), "a".parse::<SharePath>().unwrap());
        let inode = inodes.number(&path);
        inodes.refer(inode, path.clone(), Kind::Folder);
        inodes.refer(inode, path.clone(), Kind::Folder);
        inodes.forget(inode, 1);
        assert!(inodes.get(inode).is_some());
        inodes.forget(inode, 1);
        assert!(inodes.get(inode).is_none());
        assert_eq!(inodes.number(&path), inode);
    }

    #[test]
    fn a_number_that_is_taken_is_not_given_to_another_path() {
        let (mut inodes, path) = (Inodes::new(), "a".parse::<SharePath>().unwrap());
        let taken = inodes.number(&path);
        inodes.refer(taken, "b".parse().unwrap(), Kind::Folder);
        assert_ne!(inodes.number(&path), taken);
    }
}
