//! One owner edits, copies and renames its project, shares it whole or in part from any of those
//! folders, and restores its group. Each `share` publishes just what it read. None is refused, but
//! for one that would undo the work of a job: a folder that was never shared whole.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};

use super::faults::Grantors;
use super::list;
use crate::common::{Cluster, copy_folder, write};

const STEPS: usize = 60;
const SHOTS: [&str; 3] = ["a", "b", "c"];

type Files = BTreeMap<String, String>;

#[test]
fn a_sole_owner_is_never_refused() {
    super::for_each_seed(play);
}

fn play(seed: u64) {
    let (cluster, mut random) = (Cluster::with(0, 1), StdRng::seed_from_u64(seed));
    let first = Files::from_iter(SHOTS.map(|shot| (format!("{shot}/plate"), shot.into())));
    first.iter().for_each(|(path, text)| write(cluster.path("first").join(path), text));
    let mut folders = BTreeMap::from([("first".to_owned(), first)]);
    let (mut published, mut grantors) = (Files::new(), Grantors::default());
    let (mut has_backup, mut is_restored) = (false, false);
    // The folders that were shared, each with its last `--path` if it is a job's, and those that a job
    // came after.
    let (mut shared, mut behind) = (BTreeMap::<String, Option<&str>>::new(), BTreeSet::new());
    for step in 0..STEPS {
        let (name, files) = folders.iter_mut().choose(&mut random).unwrap();
        let (name, shot) = (name.clone(), SHOTS.choose(&mut random).unwrap());
        let (top, other) = (cluster.path(&name), format!("folder-{step}"));
        let path = format!("{shot}/{}", random.random_range(0..3));
        let done = match random.random_range(0..20) {
            0..2 => {
                copy_folder(&top, &cluster.path(&other));
                let files = files.clone();
                folders.insert(other, files);
                "is copied".into()
            }
            2 => {
                fs::rename(top, cluster.path(&other)).unwrap();
                let known = shared.remove(&name);
                shared.extend(known.map(|path| (other.clone(), path)));
                if behind.remove(&name) {
                    behind.insert(other.clone());
                }
                let files = folders.remove(&name).unwrap();
                folders.insert(other, files);
                "is renamed".into()
            }
            3..5 if files.remove(&path).is_some() => {
                fs::remove_file(top.join(&path)).unwrap();
                format!("loses {path}")
            }
            5 if !published.is_empty() => {
                Grantors::back_up(&cluster);
                has_backup = true;
                "is there at a backup".into()
            }
            6 if has_backup => {
                grantors.restore(&cluster, &["admin"]);
                is_restored = true;
                "is there at a restore".into()
            }
            7 if !published.is_empty() => {
                format!("is pruned, with exit {}", cluster.admin().run("prune reel --keep 1").code)
            }
            8..15 => {
                // `--path` would build on the backup's version.
                let is_part = !std::mem::take(&mut is_restored) && random.random();
                let option = if is_part { format!(" --path {shot}") } else { String::new() };
                // An old folder may well have under half of the files.
                let line = format!("share {name} --name reel --allow-shrink{option}");
                let mut ran = cluster.admin().once_available(&line);
                if behind.contains(&name) && ran.stderr.contains("would undo") {
                    ran = cluster.admin().once_available(&format!("{line} --allow-revert"));
                }
                assert_eq!(ran.code, 0, "`{line}`: {ran:?}");
                let job = Some(*shot).filter(|_| is_part && shared.get(&name) != Some(&None));
                shared.insert(name.clone(), job);
                if !is_part {
                    behind.remove(&name);
                } else if job.is_some() {
                    behind.extend(shared.iter().filter(|it| *it.1 != job).map(|it| it.0.clone()));
                }
                let is_read = |path: &String| !is_part || path.starts_with(shot);
                published.retain(|path, _| !is_read(path));
                published.extend(files.clone().into_iter().filter(|(path, _)| is_read(path)));
                assert_newest_is(&cluster, &published);
                format!("is shared{option}")
            }
            _ => {
                write(top.join(&path), &other);
                files.insert(path.clone(), other);
                format!("gets {path}")
            }
        };
        eprintln!("seed {seed}, step {step}: {name} {done}");
    }
}

fn assert_newest_is(cluster: &Cluster, files: &Files) {
    let listed = list(cluster, &cluster.grant(999)).files;
    let listed = listed.iter().map(|(path, entry)| (path.to_string(), entry.hash.0.into()));
    let wanted = files.iter().map(|(path, text)| (path.clone(), blake3::hash(text.as_bytes())));
    assert_eq!(BTreeMap::from_iter(listed), BTreeMap::from_iter(wanted));
}
