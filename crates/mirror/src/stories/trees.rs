use std::fs;

use countdown_host::deep;
use countdown_model::consent::Sponsor;
use countdown_model::{DeviceId, GroupId, Hash, Scope};

use super::Mirror;
use crate::allowance::Allowance;
use crate::tree::{self, Shown};

/// Updates the tree from `shown` to what the mirror has of `root`, and lists it.
fn show(mirror: &Mirror, shown: &mut Option<Shown>, root: Hash) -> String {
    let (holding, name) = (mirror.open(), mirror.share.name.clone());
    let lacking = mirror.lacks(root, &mut Default::default());
    let lacking = Vec::from_iter(lacking.iter().map(|it| it.parse().unwrap()));
    let record = tree::record(&holding.own.store, &name, GroupId(Default::default()));
    let sponsor = Sponsor { name: name.clone(), key: DeviceId([1; 32]), bytes: None };
    let allowance =
        Allowance { home: mirror.share.home.clone(), share: name.clone(), peer: name, sponsor };
    let wanted = (root, &Scope::everything(), &lacking[..]);
    *shown = Some(tree::update(&holding, shown.take(), wanted, (&allowance, &record)).unwrap());
    let top = mirror.path("mirrors/reel/newest");
    let (mut files, _) = deep::all_below(&top).unwrap();
    files.retain(|file| !file.starts_with(top.join(".countdown")));
    files.sort();
    let line = |it: &std::path::PathBuf| {
        format!("{}={}", it.strip_prefix(&top).unwrap().display(), fs::read_to_string(it).unwrap())
    };
    Vec::from_iter(files.iter().map(line)).join(" ")
}

#[test]
fn a_version_that_lacks_a_file_adds_its_others_and_takes_nothing_away() {
    let (mirror, shown) = (Mirror::new(), &mut None);
    let store = mirror.path("mirrors/reel");
    let first = mirror.complete(&[("a/f", "1"), ("b/old", "old")]);
    assert_eq!(show(&mirror, shown, first), "a/f=1 b/old=old");

    let second = mirror.hear_of(&[("a/f", "2"), ("b/new", "new")]);
    mirror.fetch(&["new"]);
    assert_eq!(show(&mirror, shown, second), "a/f=1 b/new=new b/old=old");
    assert_eq!(tree::unfinished(&store), Some(second));

    let third = mirror.hear_of(&[("a/f", "2"), ("b/new", "new"), ("c/f", "lost")]);
    mirror.fetch(&["2"]);
    assert_eq!(show(&mirror, shown, third), "a/f=2 b/new=new b/old=old");

    mirror.fetch(&["lost"]);
    assert_eq!(show(&mirror, shown, third), "a/f=2 b/new=new c/f=lost");
    assert_eq!(tree::unfinished(&store), None);
}
