//! The files and folders that the kernel knows, by number, and their attributes.

use std::mem::discriminant;
use std::time::SystemTime;

use countdown_client::{FileEntry, Kind, Modified};
use countdown_model::SharePath;
use foldhash::HashMap;
use fuser::{FileAttr, FileType, INodeNo};
use rustix::process::{getgid, getuid};

use crate::dates::digest;

/// What `stat` suggests as a buffer size: the kernel's own read-ahead.
const BUFFER_BYTES: u32 = 128 << 10;
/// The numbers of private nodes start here, above all hashes.
const FIRST_PRIVATE: u64 = 3 << 62;

/// A number is a hash of the path and a file's entry, so it is the same in every mount and version,
/// and a file that changes gets another. A node lives only as long as the kernel refers to it.
///
/// No two names share a number. A version does not say which names are one file, and `cp -a` would
/// link any that did.
pub struct Inodes {
    nodes: HashMap<INodeNo, Node>,
    /// The node that each path had in the latest version in which it was seen, and that version.
    by_path: HashMap<SharePath, (INodeNo, u64)>,
    owner: (u32, u32),
    next_private: u64,
    /// See [`crate::Mount::show_as_writable`].
    pub looks_writable: bool,
}

/// Tells apart the ways in which the kernel has spelled one path. The default is the composed form.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Spelling(u64);

/// A name as one version has it.
#[derive(Clone, PartialEq)]
pub struct Seen {
    pub path: SharePath,
    pub kind: Kind,
    pub date: Modified,
    /// That of the version.
    pub number: u64,
}

struct Node {
    /// In the latest version that it was seen in.
    seen: Seen,
    spelling: Spelling,
    references: u64,
    /// The page cache may hold its bytes.
    opened: bool,
    /// The kernel was allowed to keep a name for it, and so may reach it without asking.
    is_name_kept: bool,
    private: Option<Private>,
}

/// A second node for a file, which serves one `open` on a pinned mount. See `pinned.rs`.
struct Private {
    /// The number that `stat` shows.
    shared: INodeNo,
    /// One of its reads was allowed, so it is open like any other file.
    is_admitted: bool,
}

impl Inodes {
    pub fn new() -> Self {
        let owner = (getuid().as_raw(), getgid().as_raw());
        let (nodes, by_path) = Default::default();
        Self { nodes, by_path, owner, next_private: FIRST_PRIVATE, looks_writable: false }
    }

    pub fn seen(&self, inode: INodeNo) -> Option<Seen> {
        self.nodes.get(&inode).map(|node| node.seen.clone())
    }

    pub fn seen_at(&self, path: &SharePath) -> Option<Seen> {
        let &(inode, number) = self.by_path.get(path)?;
        Some(Seen { path: path.clone(), number, ..self.seen(inode)? })
    }

    /// How `path` is spelled, if it is reached as `name` in `parent`. An overlay copies a node up under
    /// one name, and then refuses it under any other. So below one, each spelling has a node of its own.
    pub fn spelling(&self, parent: INodeNo, name: &str, path: &SharePath) -> Spelling {
        let above = self.spelling_of(parent);
        if !self.looks_writable || name == path.name() {
            return above;
        }
        Spelling(digest(&[&above.0.to_le_bytes(), path.as_str().as_bytes(), name.as_bytes()]))
    }

    pub fn spelling_of(&self, inode: INodeNo) -> Spelling {
        self.nodes.get(&inode).map(|it| it.spelling).unwrap_or_default()
    }

    /// Counts one reference by the kernel. `inode` must come from [`Self::attributes`].
    pub fn refer(&mut self, inode: INodeNo, seen: &Seen, spelling: Spelling, is_name_kept: bool) {
        let node = self.nodes.entry(inode).or_insert_with(|| Node { spelling, ..Node::new(seen) });
        node.references += 1;
        node.is_name_kept |= is_name_kept;
        self.update(inode, seen);
    }

    /// Makes a private node for the file `shared`, with one reference by the kernel.
    pub fn refer_privately(&mut self, shared: INodeNo, seen: &Seen) -> INodeNo {
        self.next_private += 1;
        let (inode, private) = (INodeNo(self.next_private), Private { shared, is_admitted: false });
        self.nodes.insert(inode, Node { references: 1, private: Some(private), ..Node::new(seen) });
        inode
    }

    pub fn is_private(&self, inode: INodeNo) -> bool {
        self.private(inode).is_some()
    }

    /// Whether it is private, and none of its reads was allowed yet.
    pub fn awaits_admission(&self, inode: INodeNo) -> bool {
        self.private(inode).is_some_and(|private| !private.is_admitted)
    }

    pub fn mark_admitted(&mut self, inode: INodeNo) {
        if let Some(Node { private: Some(private), .. }) = self.nodes.get_mut(&inode) {
            private.is_admitted = true;
        }
    }

    pub fn is_name_kept(&self, inode: INodeNo) -> bool {
        self.nodes.get(&inode).is_none_or(|node| node.is_name_kept)
    }

    /// Notes what a version has at a path. False if that is not what `inode` stands for.
    pub fn update(&mut self, inode: INodeNo, seen: &Seen) -> bool {
        let Seen { path, number, .. } = seen;
        let Some(node) = self.nodes.get_mut(&inode).filter(|node| node.is(seen)) else {
            return false;
        };
        if *number >= node.seen.number {
            node.seen = seen.clone();
        }
        if self.by_path.get(path).is_none_or(|(_, latest)| latest <= number) {
            self.by_path.insert(path.clone(), (inode, *number));
        }
        true
    }

    pub fn forget(&mut self, inode: INodeNo, references: u64) {
        let Some(node) = self.nodes.get_mut(&inode) else { return };
        node.references = node.references.saturating_sub(references);
        if node.references == 0 && inode != INodeNo::ROOT {
            if self.by_path.get(&node.seen.path).is_some_and(|(it, _)| *it == inode) {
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

    /// The files that have a `wanted` path.
    pub fn files(&self, wanted: impl Fn(&SharePath) -> bool) -> Vec<INodeNo> {
        let is_file = |inode| self.nodes.get(inode).is_some_and(|it| it.seen.kind.file().is_some());
        let files = self.by_path.iter().filter(|(path, (inode, _))| wanted(path) && is_file(inode));
        files.map(|(_, (inode, _))| *inode).collect()
    }

    /// The node that `path` led to last.
    pub fn at(&self, path: &SharePath) -> Option<INodeNo> {
        self.by_path.get(path).map(|(inode, _)| *inode)
    }

    /// With the number that the name has, or would get now.
    pub fn attributes(&self, seen: &Seen, spelling: Spelling) -> FileAttr {
        self.describe(self.number(seen, spelling), seen)
    }

    pub fn attributes_of(&self, inode: INodeNo) -> Option<FileAttr> {
        let shown = self.private(inode).map_or(inode, |private| private.shared);
        self.nodes.get(&inode).map(|node| self.describe(shown, &node.seen))
    }

    fn private(&self, inode: INodeNo) -> Option<&Private> {
        self.nodes.get(&inode)?.private.as_ref()
    }

    fn number(&self, seen @ Seen { path, .. }: &Seen, spelling: Spelling) -> INodeNo {
        if path.is_root() {
            return INodeNo::ROOT;
        }
        let is_it = |node: &Node| node.is(seen) && node.spelling == spelling;
        if let Some(known) = self.at(path).filter(|it| self.nodes.get(it).is_some_and(is_it)) {
            return known;
        }
        // Names can be chosen to collide, and must still not share their bytes.
        let mut inode = INodeNo(((seen.hash() ^ spelling.0) >> 1).max(1));
        while self.nodes.get(&inode).is_some_and(|node| !is_it(node)) {
            inode.0 += 1;
        }
        inode
    }

    fn describe(&self, inode: INodeNo, Seen { kind, date, .. }: &Seen) -> FileAttr {
        let date = SystemTime::from(*date);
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
            perm: if self.looks_writable { perm | 0o200 } else { perm },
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

impl Seen {
    fn hash(&self) -> u64 {
        let Self { path, kind, .. } = self;
        let path = path.as_str().as_bytes();
        match kind {
            Kind::Folder(_) => digest(&[path]),
            Kind::Link(_) => digest(&[path, b"\0"]),
            Kind::File(FileEntry { hash, attributes, .. }) => {
                let time = attributes.modified.map_or(0, |it| it.0);
                digest(&[path, &hash.0, &time.to_le_bytes(), &[attributes.executable.into()]])
            }
        }
    }
}

impl Node {
    fn new(seen: &Seen) -> Self {
        let (seen, spelling) = (seen.clone(), Spelling::default());
        Self { seen, spelling, references: 0, opened: false, is_name_kept: false, private: None }
    }

    /// A folder or a link stays one node while it changes, and a file while it gains or loses names.
    fn is(&self, Seen { path, kind, .. }: &Seen) -> bool {
        let known = &self.seen;
        known.path == *path
            && discriminant(&known.kind) == discriminant(kind)
            && unlinked(&known.kind) == unlinked(kind)
    }
}

/// The file as it would be with one name.
fn unlinked(kind: &Kind) -> Option<FileEntry> {
    let mut file = kind.file()?;
    file.attributes.hard_linked = false;
    Some(file)
}

#[cfg(test)]
mod tests {
    use super::*;

    const FOLDER: Kind = Kind::Folder(None);

    fn seen(path: &str, kind: Kind, number: u64) -> Seen {
        Seen { path: path.parse().unwrap(), kind, date: Modified(0), number }
    }

    fn look_up(inodes: &mut Inodes, path: &str, kind: Kind, number: u64) -> FileAttr {
        let seen = seen(path, kind, number);
        let attributes = inodes.attributes(&seen, Spelling(0));
        inodes.refer(attributes.ino, &seen, Spelling(0), true);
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
        let (mut inodes, name) = (Inodes::new(), seen("a", FOLDER, 1));
        let taken = inodes.number(&name, Spelling(0));
        inodes.refer(taken, &seen("b", FOLDER, 1), Spelling(0), true);
        assert_ne!(inodes.number(&name, Spelling(0)), taken);
    }

    #[test]
    fn only_other_bytes_get_another_number_and_a_late_answer_takes_nothing_back() {
        let (mut inodes, file) = (Inodes::new(), |bytes| Kind::File(FileEntry::of(bytes)));
        let first = look_up(&mut inodes, "a", file(b"1"), 1);
        assert_eq!(look_up(&mut inodes, "a", file(b"1"), 2), first);
        let third = look_up(&mut inodes, "a", file(b"3"), 3);
        assert_ne!(third.ino, first.ino);
        look_up(&mut inodes, "a", file(b"1"), 2);
        assert_eq!(inodes.seen_at(&"a".parse().unwrap()).unwrap().kind, file(b"3"));
        assert_eq!(inodes.attributes_of(first.ino), Some(first));
    }
}
