//! Makes the plan's files and their hashes, or takes them from a folder that outlasts the run.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use countdown_check::Plan;
use countdown_check::plan::FileIndex;
use countdown_model::Hash;
use rayon::prelude::*;

use crate::verdict::Story;

/// The name of the list of hashes on a shelf.
const HASHES: &str = "hashes";

/// Hash a scenario's files once, for every machine that is given a copy of the folder
#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    story: Story,
    /// As for `run`
    #[arg(long, value_name = "DIR")]
    shelf: PathBuf,
}

/// A file of the plan in one version.
pub type Item = (FileIndex, u64);

impl Args {
    pub fn run(&self) -> Result<()> {
        let plan = self.story.plan()?;
        let all = (1..=plan.versions()).flat_map(|version| new_in(&plan, version));
        hashes(&plan, &Vec::from_iter(all), Some(&self.shelf)).map(drop)
    }
}

/// The files that a version has other bytes in than the one before.
pub fn new_in(plan: &Plan, version: u64) -> impl Iterator<Item = Item> {
    let files = 0..plan.files.len() as FileIndex;
    files.filter(move |file| version == 1 || plan.changes(*file)).map(move |file| (file, version))
}

/// The hash of each item.
pub fn hashes(plan: &Plan, items: &[Item], shelf: Option<&Path>) -> Result<Vec<Hash>> {
    // A list that is missing or damaged only costs time.
    let kept = shelf.and_then(|shelf| fs::read(shelf.join(HASHES)).ok());
    let mut known: BTreeMap<(u64, u64), Hash> =
        kept.and_then(|bytes| postcard::from_bytes(&bytes).ok()).unwrap_or_default();
    let unknown = items.par_iter().filter(|item| !known.contains_key(&identity(plan, **item)));
    let new = unknown.map(|item| {
        let mut hasher = blake3::Hasher::new();
        generate(plan, *item, &mut hasher)?;
        Ok((identity(plan, *item), Hash(hasher.finalize().into())))
    });
    let new = new.collect::<Result<Vec<_>>>()?;
    known.extend(new.iter().copied());
    if let Some(shelf) = shelf.filter(|_| !new.is_empty()) {
        let bytes = postcard::to_stdvec(&known)?;
        write_whole(&shelf.join(HASHES), |file| file.write_all(&bytes))?;
    }
    Ok(items.iter().map(|item| known[&identity(plan, *item)]).collect())
}

/// Puts an item at `path`. If it comes from `shelf`, nothing may write to it.
pub fn place(plan: &Plan, item: Item, path: &Path, shelf: Option<&Path>) -> Result<()> {
    let fill = |file: &mut File| generate(plan, item, file);
    let Some(shelf) = shelf else { return write_whole(path, fill) };
    let (key, size) = identity(plan, item);
    let kept = shelf.join(format!("{key:016x}-{size}"));
    if !kept.exists() {
        write_whole(&kept, fill)?;
    }
    match fs::hard_link(&kept, path) {
        Err(error) if error.kind() == io::ErrorKind::CrossesDevices => write_whole(path, fill),
        linked => linked.with_context(|| format!("cannot make {}", path.display())),
    }
}

/// Items with the same identity have the same bytes, in any plan.
fn identity(plan: &Plan, (file, version): Item) -> (u64, u64) {
    (plan.content_key(file, version), plan.files[file as usize].size)
}

fn write_whole(path: &Path, fill: impl FnOnce(&mut File) -> io::Result<()>) -> Result<()> {
    let write = || {
        path.parent().map_or(Ok(()), fs::create_dir_all)?;
        let draft = path.with_added_extension(std::process::id().to_string());
        let mut file = File::create(&draft)?;
        fill(&mut file)?;
        // Otherwise it would be written back during the load, in the way of the grantors' logs.
        file.sync_data()?;
        fs::rename(draft, path)
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

fn generate(plan: &Plan, (file, version): Item, out: &mut impl Write) -> io::Result<()> {
    const PIECE_BYTES: u64 = 256 << 10;
    let size = plan.files[file as usize].size;
    let mut buffer = vec![0; size.min(PIECE_BYTES) as usize];
    for offset in (0..size).step_by(PIECE_BYTES as usize) {
        let piece = &mut buffer[..(size - offset).min(PIECE_BYTES) as usize];
        plan.fill(file, version, offset, piece);
        out.write_all(piece)?;
    }
    Ok(())
}
