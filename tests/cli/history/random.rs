//! Random edits, reverts, tags and prunes, beside a model of what `docs/history.md` says.

use std::collections::{BTreeMap, BTreeSet};

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};

use super::*;

/// A name can be a file in one version and a folder in another.
const PATHS: [&str; 7] = ["a/one", "a/two", "a/k", "a/k/x", "a/k/y/z", "b/one", "b/two"];
const STEPS: usize = 24;

/// The text of each file.
type Files = BTreeMap<String, String>;

fn is_within(path: &str, top: &str) -> bool {
    top == "." || path == top || path.starts_with(&format!("{top}/"))
}

fn clash(one: &str, other: &str) -> bool {
    one != other && (is_within(one, other) || is_within(other, one))
}

fn differences(from: &Files, to: &Files) -> BTreeSet<String> {
    let change = |path: &String| match (from.get(path), to.get(path)) {
        (old, new) if old == new => None,
        (None, _) => Some(format!("added {path}")),
        (_, None) => Some(format!("deleted {path}")),
        _ => Some(format!("changed {path}")),
    };
    from.keys().chain(to.keys()).filter_map(change).collect()
}

/// `None` if it must be refused.
fn reverted(now: &Files, then: &Files, top: &str, deletes: bool) -> Option<Files> {
    let mut files = now.clone();
    files.retain(|path, _| !(deletes && is_within(path, top)));
    files.extend(then.clone().into_iter().filter(|it| is_within(&it.0, top)));
    let is_sound = files.keys().all(|one| !files.keys().any(|other| clash(one, other)));
    is_sound.then_some(files)
}

/// Publishes `files` from a new folder, whatever the share has.
fn overwrite(cluster: &Cluster, step: usize, files: &Files) {
    files.iter().for_each(|(path, text)| write(cluster.path(format!("step-{step}/{path}")), text));
    let options = "--allow-revert --delete-unseen --allow-shrink";
    cluster.admin().ok(&format!("share step-{step} --name reel {options}"));
}

fn play(seed: u64) {
    let (cluster, random) = (studio(), &mut StdRng::seed_from_u64(seed));
    let (admin, desk) = (cluster.admin(), cluster.agent(2));
    admin.ok("owners reel --add agent-2");
    admin.ok("grant reel --to agent-1 --path a --follow --reads 1k");
    let first = ["a/one", "a/two", "b/one", "b/two"].map(|it| (it.into(), it.into()));
    let (mut versions, mut tagged) = (BTreeMap::from([(1, Files::from(first))]), BTreeSet::new());
    for step in 0..STEPS {
        let (&number, now) = versions.last_key_value().unwrap();
        let (&earlier, then) = versions.iter().choose(random).unwrap();
        let (now, then, mut writer) = (now.clone(), then.clone(), "admin");
        let diff = desk.json(&format!("diff reel {earlier}"));
        assert_eq!(BTreeSet::from_iter(changes(&diff)), differences(&then, &now), "step {step}");
        let mut next = now.clone();
        match random.random_range(0..10) {
            0..4 => {
                let path = *PATHS.choose(random).unwrap();
                next.retain(|it, _| !clash(it, path));
                next.insert(path.into(), step.to_string());
                overwrite(&cluster, step, &next);
            }
            4..8 => {
                let (top, deletes) =
                    (*[".", "a", "a/one"].choose(random).unwrap(), random.random());
                let option = if deletes { " --delete" } else { "" };
                let line = format!("revert reel --to {earlier} --path {top}{option}");
                match reverted(&now, &then, top, deletes) {
                    Some(files) => (next, writer, _) = (files, "agent-2", desk.ok(&line)),
                    None => _ = desk.refused(2, &line),
                }
            }
            8 => {
                (_, _) = (admin.ok(&format!("tag reel t{step} {earlier}")), tagged.insert(earlier))
            }
            _ => {
                admin.ok("prune reel --keep 2");
                versions.retain(|it, _| it + 2 > number || tagged.contains(it));
            }
        }
        admin.ok("mirror add reel --to peer-1");
        assert_eq!(newest(&cluster), number + u64::from(next != now), "step {step}");
        let own = differences(&now, &next).into_iter().filter(|it| it.contains(" a/"));
        let own = BTreeSet::from_iter(own);
        if !own.is_empty() {
            let part = &cluster.agent(1).json("log reel -n 1")[0]["parts"][0];
            assert_eq!((BTreeSet::from_iter(changes(part)), &part["by"]), (own, &json!([writer])));
        }
        if next != now {
            versions.insert(number + 1, next);
        }
    }
    cluster.stop("admin");
    for (number, files) in versions {
        let cap = desk.ok(&format!("grant reel --to agent-1 --version {number} --reads 99"));
        cluster.agent(1).ok(&format!("get {cap} fetched-{number}"));
        let read =
            |path: &str| fs::read_to_string(cluster.path(format!("fetched-{number}/{path}")));
        let fetched = PATHS.iter().filter_map(|it| Some((it.to_string(), read(it).ok()?)));
        assert_eq!(Files::from_iter(fetched), files, "version {number}");
    }
}

#[test]
fn every_kept_version_is_what_its_edits_and_reverts_made() {
    let seed = std::env::var("SEED").map_or(1, |it| it.parse().unwrap());
    play(seed);
}
