//! Stories of one mirror's disk, with no process, network or ledger.

mod confirmations;
mod deletions;
mod migration;
mod objects;

use std::collections::BTreeSet;
use std::fs;
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use countdown_content::{
    FileEntry, Library, Manifest, OBJECTS, Source, Survey, Wait, Whence, object_path, verify_read,
};
use countdown_host::deep;
use countdown_model::read::Operation;
use countdown_model::refill::Terms;
use countdown_model::upkeep::Leave;
use countdown_model::{DeviceId, Hash, Scope, SharePath};
use countdown_wire::Home;
use tempfile::TempDir;

use crate::Freed;
use crate::holding::{Holding, LocalShare};

struct Mirror {
    share: LocalShare,
    top: TempDir,
}

impl Mirror {
    fn new() -> Self {
        let top = TempDir::new().unwrap();
        let home = Home::new(top.path().join("home"));
        let library = Arc::new(Library::open(home.library_dir()).unwrap());
        Self { share: LocalShare { home, library, name: "reel".parse().unwrap(), id: 0 }, top }
    }

    /// Forgets all that is not on the disk.
    fn restart(&mut self) {
        self.share.library = Arc::new(Library::open(self.share.home.library_dir()).unwrap());
    }

    fn open(&self) -> Holding<'_> {
        self.share.open(&|_| ControlFlow::Continue(())).unwrap()
    }

    /// Records a newest version whose paths have these texts.
    fn hear_of(&self, files: &[(&str, &str)]) -> Hash {
        let entries = files.iter().map(|(path, text)| (path.parse().unwrap(), entry(text)));
        let manifest = Manifest::build(&[7; 32], entries, []).unwrap();
        self.open().record(&manifest).unwrap();
        self.open().mirrored.set_newest(manifest.root()).unwrap();
        manifest.root()
    }

    /// Does what a download of these texts would.
    fn fetch(&self, texts: &[&str]) {
        texts.iter().for_each(|text| write(&self.object(text), text));
        let mut files = Vec::from_iter(texts.iter().map(|it| (SharePath::root(), entry(it))));
        self.open().take_in(&mut files, Whence::Downloaded).unwrap();
        assert_eq!(files, []);
    }

    fn complete(&self, files: &[(&str, &str)]) -> Hash {
        let root = self.hear_of(files);
        let texts = files.iter().map(|(_, text)| *text);
        self.fetch(&Vec::from_iter(texts.filter(|it| !self.object(it).exists())));
        self.open().mirrored.set_completed(root, &Scope::everything()).unwrap();
        root
    }

    /// The paths that it would have to fetch.
    fn lacks(&self, root: Hash, survey: &mut Survey) -> Vec<String> {
        let mut files = self.open().lacking(root, &Scope::everything(), survey).unwrap().unwrap();
        self.open().gather(&mut files).unwrap();
        files.into_iter().map(|(path, _)| path.to_string()).collect()
    }

    fn is_whole(&self, root: Hash) -> bool {
        self.lacks(root, &mut Survey::default()).is_empty()
    }

    /// What a holder gets, verified.
    fn read(&self, root: Hash, path: &str) -> Option<String> {
        let (holder, scope, length) = (DeviceId([1; 32]), Scope::everything(), 1 << 20);
        let terms = Terms { holder, share: 0, root, scope, for_mirror: false };
        let (path, mut body) = (path.parse::<SharePath>().unwrap(), Vec::new());
        let read = Operation::Read { path: path.clone(), offset: 0, length, known_entry: false };
        self.share.library.answer(&terms, &read, Wait::Yes, &mut body).ok()?;
        let bytes = verify_read(root, &path, 0, length, None, body.into()).unwrap().bytes;
        Some(String::from_utf8(bytes.into()).unwrap())
    }

    fn forget(&self, paths: &str, roots: &[Hash], leave: Leave) -> Freed {
        let LocalShare { home, library, name, id } = self.share.clone();
        crate::forget(&home, library, (&name, id), Scope::parse([paths]).unwrap(), roots, leave)
            .unwrap()
    }

    fn path(&self, in_home: &str) -> PathBuf {
        self.share.home.path().join(in_home)
    }

    fn object(&self, text: &str) -> PathBuf {
        self.path(&format!("mirrors/reel/{OBJECTS}/{}", object_path(entry(text).hash)))
    }

    /// The texts of the objects, sorted and joined.
    fn objects(&self) -> String {
        let (files, _) = deep::all_below(&self.open().own.objects()).unwrap();
        let texts = BTreeSet::from_iter(files.iter().flat_map(fs::read_to_string));
        Vec::from_iter(texts).join(", ")
    }
}

fn entry(text: &str) -> FileEntry {
    FileEntry::new(text.len() as u64, Hash(blake3::hash(text.as_bytes()).into()))
}

fn write(file: &Path, text: &str) {
    fs::create_dir_all(file.parent().unwrap()).unwrap();
    fs::write(file, text).unwrap();
}

/// Changes a file's bytes, and leaves its size and time.
fn rot(file: &Path) {
    let found = file.metadata().unwrap();
    fs::write(file, vec![b'?'; found.len() as usize]).unwrap();
    fs::File::open(file).unwrap().set_modified(found.modified().unwrap()).unwrap();
}
