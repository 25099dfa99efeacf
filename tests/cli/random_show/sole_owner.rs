//! One owner edits, copies and renames its project, shares it whole or in part from any of those
//! folders, and restores its group. Each `share` publishes just what it read. It is refused if it would
//! undo work beside a job, which is a folder that was never shared whole, and at no other time.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};

use super::faults::Grantors;
use super::list;
use crate::common::{Cluster, copy_folder, write};

const STEPS: usize = 60;
const SHOTS: [&str; 3] = ["a", "b", "c"];

/// Each file's text is the step in which it was made. Its time says the same.
type Files = BTreeMap<String, usize>;

/// The step in which each shot last changed.
type Dates = BTreeMap<&'static str, usize>;

#[derive(Default)]
struct Folder {
    files: Files,
    dates: Dates,
    /// `None` until it is shared.
    known: Option<Known>,
}

struct Known {
    /// The share as it was before this folder's first version, with all that this published since.
    base: Files,
    read: BTreeSet<&'static str>,
    /// Its last `--path`, if it is a job's.
    job: Option<&'static str>,
    /// Whether a job has come since it was last shared whole.
    is_behind: bool,
    /// The same, unless a `--path` has since left it with all the share's files. The times of its
    /// folders then decide whether it is still behind, and this record has none.
    lacks_a_job: bool,
}

#[derive(Default)]
struct Project {
    folders: BTreeMap<String, Folder>,
    published: Files,
    dates: Dates,
    /// What is published, without the jobs' work.
    main: Files,
}

#[test]
fn a_sole_owner_is_refused_only_what_would_undo_work_beside_a_job() {
    super::for_each_seed(play);
}

fn play(seed: u64) {
    let (cluster, mut random) = (Cluster::with(0, 1), StdRng::seed_from_u64(seed));
    let files = Files::from_iter(SHOTS.map(|shot| (format!("{shot}/plate"), 0)));
    files.keys().for_each(|path| write(cluster.path("first").join(path), "0"));
    SHOTS.iter().for_each(|shot| date(&cluster.path("first"), &format!("{shot}/plate"), 0));
    let dates = Dates::from_iter(SHOTS.map(|shot| (shot, 0)));
    let (mut project, mut grantors) = (Project::default(), Grantors::default());
    let (mut has_backup, mut is_restored) = (false, false);
    project.folders.insert("first".into(), Folder { files, dates, known: None });
    for step in 0..STEPS {
        let (name, folder) = project.folders.iter_mut().choose(&mut random).unwrap();
        let (name, shot) = (name.clone(), *SHOTS.choose(&mut random).unwrap());
        let (top, other) = (cluster.path(&name), format!("folder-{step}"));
        let path = format!("{shot}/{}", random.random_range(0..3));
        let done = match random.random_range(0..20) {
            0..2 => {
                copy_folder(&top, &cluster.path(&other));
                let (files, dates) = (folder.files.clone(), folder.dates.clone());
                project.folders.insert(other, Folder { files, dates, known: None });
                "is copied".into()
            }
            2 => {
                fs::rename(top, cluster.path(&other)).unwrap();
                let folder = project.folders.remove(&name).unwrap();
                project.folders.insert(other, folder);
                "is renamed".into()
            }
            3..5 if folder.files.remove(&path).is_some() => {
                fs::remove_file(top.join(&path)).unwrap();
                date(&top, &path, step);
                folder.dates.insert(shot, step);
                format!("loses {path}")
            }
            5 if !project.published.is_empty() => {
                Grantors::back_up(&cluster);
                has_backup = true;
                "is there at a backup".into()
            }
            6 if has_backup => {
                grantors.restore(&cluster, &["admin"]);
                is_restored = true;
                "is there at a restore".into()
            }
            7 if !project.published.is_empty() => {
                format!("is pruned, with exit {}", cluster.admin().run("prune reel --keep 1").code)
            }
            8..15 => {
                // `--path` would build on the backup's version.
                let part = (!std::mem::take(&mut is_restored) && random.random()).then_some(shot);
                let option = part.map_or(String::new(), |shot| format!(" --path {shot}"));
                // An old folder may well have under half of the files.
                let mut line = format!("share {name} --name reel --allow-shrink{option}");
                let undone = project.undone_by(&name, part, |it| it.lacks_a_job);
                let perhaps_undone = project.undone_by(&name, part, |it| it.is_behind);
                let mut ran = cluster.admin().once_available(&line);
                if !undone.is_empty() || (ran.code != 0 && !perhaps_undone.is_empty()) {
                    let is_named = |it: &&String| ran.stderr.contains(*it);
                    let named = Vec::from_iter(perhaps_undone.iter().filter(is_named).cloned());
                    let is_right = !named.is_empty()
                        && (named == undone || named.len() == perhaps_undone.len().min(10));
                    assert!(ran.code == 2 && is_right, "`{line}` undoes {undone:?}: {ran:?}");
                    line += " --allow-revert";
                    ran = cluster.admin().once_available(&line);
                }
                assert_eq!(ran.code, 0, "`{line}`: {ran:?}");
                project.publish(&name, part);
                assert_newest_is(&cluster, &project.published);
                format!("is shared{option}, undoing {undone:?}")
            }
            _ => {
                write(top.join(&path), step.to_string());
                folder.files.insert(path.clone(), step);
                date(&top, &path, step);
                folder.dates.insert(shot, step);
                format!("gets {path}")
            }
        };
        eprintln!("seed {seed}, step {step}: {name} {done}");
    }
}

impl Project {
    /// The paths for which sharing the folder `name` is refused.
    fn undone_by(
        &self,
        name: &str,
        part: Option<&str>,
        is_behind: fn(&Known) -> bool,
    ) -> Vec<String> {
        let Folder { files, known, .. } = &self.folders[name];
        let mut jobs = self.folders.values().flat_map(|it| it.known.as_ref()?.job);
        let has_whole = self.folders.values().flat_map(|it| &it.known).any(|it| it.job.is_none());
        let is_its_own = |path: &String| {
            let replaced = self.published.get(path).or(self.dates.get(&path[..1]));
            files.get(path) != self.main.get(path) && files.get(path) >= replaced
        };
        let takes_a_turn = jobs.any(|job| Some(job) == part)
            && files.keys().any(|path| is_in(part, path) && is_its_own(path));
        let undoes = |path: &&String| {
            let [own, published, main] =
                [files, &self.published, &self.main].map(|it| it.get(*path));
            let is_unread = known.as_ref().is_none_or(|it| !it.read.contains(&path[..1]));
            let is_a_take =
                part.is_some() && if own.is_some() { is_its_own(path) } else { takes_a_turn };
            let is_an_edit = own.is_some() && is_its_own(path);
            let is_in_doubt = !has_whole && published.is_some() && !is_an_edit;
            let undoes_a_job = is_unread && (main != published || is_in_doubt) && !is_a_take;
            let is_stale = known.as_ref().filter(|it| is_behind(it)).is_some_and(|it| {
                let seen = it.base.get(*path);
                let is_later = published.is_some() && own > published;
                let is_a_retake = part.is_some() && is_unread && is_later && own != seen;
                seen != published && !is_a_retake
            });
            is_in(part, path) && own != published && (undoes_a_job || is_stale)
        };
        let paths = BTreeSet::from_iter(files.keys().chain(self.published.keys()));
        paths.into_iter().filter(undoes).cloned().collect()
    }

    fn publish(&mut self, name: &str, part: Option<&'static str>) {
        let mut folder = self.folders.remove(name).unwrap();
        let lay_over = |files: &mut Files| {
            files.retain(|path, _| !is_in(part, path));
            files.extend(folder.files.clone().into_iter().filter(|(path, _)| is_in(part, path)));
        };
        let known = folder.known.get_or_insert_with(|| Known {
            base: self.published.clone(),
            read: BTreeSet::new(),
            job: part,
            is_behind: false,
            lacks_a_job: false,
        });
        known.job = known.job.and(part);
        known.is_behind &= part.is_some();
        known.read.extend(SHOTS.into_iter().filter(|shot| is_in(part, shot)));
        let others = Vec::from_iter(self.folders.values_mut().flat_map(|it| &mut it.known));
        if known.job.is_none() || others.is_empty() {
            lay_over(&mut self.main);
        }
        for other in others.into_iter().filter(|it| known.job.is_some() && it.job != known.job) {
            (other.is_behind, other.lacks_a_job) = (true, true);
        }
        lay_over(&mut known.base);
        lay_over(&mut self.published);
        self.dates.extend(folder.dates.iter().filter(|(shot, _)| is_in(part, shot)));
        known.lacks_a_job &= known.base != self.published;
        self.folders.insert(name.into(), folder);
    }
}

/// Dates the file `path`, if it is there, and its shot. The clock may not move between two steps.
fn date(top: &Path, path: &str, step: usize) {
    let time = UNIX_EPOCH + Duration::from_secs(1_700_000_000 + step as u64);
    for place in [path, &path[..1]].map(|it| top.join(it)).iter().filter(|it| it.exists()) {
        File::open(place).unwrap().set_modified(time).unwrap();
    }
}

fn is_in(part: Option<&str>, path: &str) -> bool {
    part.is_none_or(|shot| path.starts_with(shot))
}

fn assert_newest_is(cluster: &Cluster, files: &Files) {
    let listed = list(cluster, &cluster.grant(999)).files;
    let listed = listed.iter().map(|(path, entry)| (path.to_string(), entry.hash.0.into()));
    let hash = |step: &usize| blake3::hash(step.to_string().as_bytes());
    let wanted = files.iter().map(|(path, step)| (path.clone(), hash(step)));
    assert_eq!(BTreeMap::from_iter(listed), BTreeMap::from_iter(wanted));
}
