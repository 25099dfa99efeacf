//! The people and renderers that change the shared folder, and the list of all that they finished.

use std::collections::{BTreeMap, HashSet};
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};

use crate::common::{MIB, noise, write};

const SIZES: [usize; 6] = [0, 3, 4096, 70_000, 70_000, MIB + 5];
const MAX_RENDERS: usize = 3;

/// Each path with the hash of every file that was ever complete there. A file is entered just
/// before its last byte is written or it gets that name, so no reader can be ahead of the list.
#[derive(Default)]
pub struct Finished(Mutex<HashSet<(String, blake3::Hash)>>);

pub struct Studio<'a> {
    top: PathBuf,
    finished: &'a Finished,
    /// The last finished file at each path.
    files: BTreeMap<String, blake3::Hash>,
    renders: Vec<Render>,
    made: usize,
}

/// A file that is open, and written a part at a time.
struct Render {
    path: String,
    file: File,
    bytes: Vec<u8>,
    written: usize,
}

impl Finished {
    pub fn add(&self, path: &str, hash: blake3::Hash) {
        self.0.lock().unwrap().insert((path.into(), hash));
    }

    pub fn has(&self, path: &str, bytes: &[u8]) -> bool {
        self.0.lock().unwrap().contains(&(path.into(), blake3::hash(bytes)))
    }
}

impl<'a> Studio<'a> {
    pub fn new(top: PathBuf, finished: &'a Finished, random: &mut StdRng) -> Self {
        let mut studio = Self { top, finished, files: BTreeMap::new(), renders: vec![], made: 0 };
        studio.save(".countdownignore", b"*.tmp\n");
        for number in 0..12 {
            let bytes = studio.new_bytes(random);
            studio.save(&format!("sh{}/first{number}", number % 3), &bytes);
        }
        studio
    }

    /// Makes one change, and says which.
    pub fn work(&mut self, random: &mut StdRng) -> String {
        let old = self.any_file(random);
        match (random.random_range(0..20), old) {
            (0..3, Some(path)) => {
                let bytes = self.new_bytes(random);
                self.save(&path, &bytes);
                format!("overwrite {path}")
            }
            (3..5, Some(path)) => {
                // Under a name that the share leaves out, as editors do.
                let (bytes, draft) = (self.new_bytes(random), self.top.join(format!("{path}.tmp")));
                write(&draft, &bytes);
                self.finish(&path, &bytes);
                fs::rename(draft, self.top.join(&path)).unwrap();
                format!("replace {path}")
            }
            (5..8, old) if self.renders.len() < MAX_RENDERS => {
                let path = old.filter(|_| random.random()).unwrap_or_else(|| self.new_path(random));
                self.start_render(path, random)
            }
            (5..11, _) if !self.renders.is_empty() => {
                self.render(random.random_range(0..self.renders.len()))
            }
            (11..13, Some(path)) => {
                let to = self.new_path(random);
                self.rename(&path, &to)
            }
            (13..15, _) if let Some(folder) = self.any_folder(random) => {
                let to = self.new_name("sh");
                self.rename(&folder, &to)
            }
            (15, Some(path)) => {
                self.delete(&path);
                format!("delete {path}")
            }
            (16, Some(path)) => self.change_kind(&path, random),
            _ => {
                let (path, bytes) = (self.new_path(random), self.new_bytes(random));
                self.save(&path, &bytes);
                format!("add {path}")
            }
        }
    }

    pub fn finish_renders(&mut self) {
        while !self.renders.is_empty() {
            self.render(0);
        }
    }

    pub fn save(&mut self, path: &str, bytes: &[u8]) {
        self.finish(path, bytes);
        write(self.top.join(path), bytes);
    }

    /// A finished file that nobody is writing.
    pub fn any_file(&self, random: &mut StdRng) -> Option<String> {
        let is_free = |path: &&String| path.contains('/') && !self.is_rendering(path);
        self.files.keys().filter(is_free).choose(random).cloned()
    }

    fn start_render(&mut self, path: String, random: &mut StdRng) -> String {
        let bytes = noise(&self.new_name("render"), *SIZES[2..].choose(random).unwrap());
        fs::create_dir_all(self.top.join(&path).parent().unwrap()).unwrap();
        let file = File::create(self.top.join(&path)).unwrap();
        self.renders.push(Render { path, file, bytes, written: 0 });
        self.render(self.renders.len() - 1)
    }

    /// Writes the next third of a render, and closes it after the last.
    fn render(&mut self, index: usize) -> String {
        let Render { path, mut file, bytes, written } = self.renders.remove(index);
        let end = bytes.len().min(written + bytes.len().div_ceil(3));
        if end == bytes.len() {
            self.finish(&path, &bytes);
        }
        file.write_all(&bytes[written..end]).unwrap();
        let told = format!("render {path} to {end} of {}", bytes.len());
        self.renders.extend((end < bytes.len()).then_some(Render {
            path,
            file,
            bytes,
            written: end,
        }));
        told
    }

    fn rename(&mut self, from: &str, to: &str) -> String {
        let moved = |path: &String| match is_within(path, from) {
            true => format!("{to}{}", &path[from.len()..]),
            false => path.clone(),
        };
        self.files = self.files.iter().map(|(path, hash)| (moved(path), *hash)).collect();
        self.files.iter().for_each(|(path, hash)| self.finished.add(path, *hash));
        self.renders.iter_mut().for_each(|render| render.path = moved(&render.path));
        fs::create_dir_all(self.top.join(to).parent().unwrap()).unwrap();
        fs::rename(self.top.join(from), self.top.join(to)).unwrap();
        format!("rename {from} to {to}")
    }

    /// Turns the file `path` into a link or a folder, or its folder into a file.
    fn change_kind(&mut self, path: &str, random: &mut StdRng) -> String {
        let (folder, bytes) = (path.rsplit_once('/').unwrap().0, self.new_bytes(random));
        self.delete(path);
        match random.random_range(0..3) {
            0 => symlink("../.countdownignore", self.top.join(path)).unwrap(),
            1 if folder.contains('/') && !self.is_rendering(folder) => {
                self.delete(folder);
                self.save(folder, &bytes);
            }
            _ => self.save(&format!("{path}/inside"), &bytes),
        }
        format!("change the kind of {path} or its folder")
    }

    fn delete(&mut self, path: &str) {
        self.files.retain(|file, _| !is_within(file, path));
        let place = self.top.join(path);
        fs::remove_file(&place).or_else(|_| fs::remove_dir_all(place)).unwrap();
    }

    fn finish(&mut self, path: &str, bytes: &[u8]) {
        self.finished.add(path, blake3::hash(bytes));
        self.files.insert(path.into(), blake3::hash(bytes));
    }

    fn is_rendering(&self, path: &str) -> bool {
        self.renders.iter().any(|render| is_within(&render.path, path))
    }

    fn any_folder(&self, random: &mut StdRng) -> Option<String> {
        let paths = self.files.keys().chain(self.renders.iter().map(|render| &render.path));
        paths.filter_map(|path| Some(path.rsplit_once('/')?.0.into())).choose(random)
    }

    /// In a folder that exists, or in a new one below that.
    fn new_path(&mut self, random: &mut StdRng) -> String {
        let mut folder = self.any_folder(random).unwrap_or_else(|| self.new_name("sh"));
        if random.random_ratio(1, 3) {
            folder = format!("{folder}/{}", self.new_name("v"));
        }
        format!("{folder}/{}", self.new_name("f"))
    }

    fn new_bytes(&mut self, random: &mut StdRng) -> Vec<u8> {
        noise(&self.new_name("take"), *SIZES.choose(random).unwrap())
    }

    fn new_name(&mut self, start: &str) -> String {
        self.made += 1;
        format!("{start}-{}", self.made)
    }
}

fn is_within(path: &str, folder: &str) -> bool {
    Path::new(path).starts_with(folder)
}
