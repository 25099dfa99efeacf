//! A share's path reaches the disk only through `Places`, which finds it in any Unicode form.

use std::fs;
use std::path::{Path, PathBuf};

/// What the code calls the names of shares, devices and objects. Only Countdown makes folders of those.
const NAMES: [&str; 3] = ["name", "share", "creator"];

/// Whether `code` has something like `folder.join(path.as_str())`.
fn joins_a_path(code: &str) -> bool {
    let code = String::from_iter(code.split_whitespace());
    let arguments = [".join(", "tree.entry("].into_iter().flat_map(|it| code.split(it).skip(1));
    let mut texts = arguments.filter_map(|it| Some(it.split_once(".as_str())")?.0));
    texts.any(|it| {
        it.replace(".path()", ".path").chars().all(|it| it.is_alphanumeric() || "_.&".contains(it))
            && !NAMES.contains(&it.rsplit('.').next().unwrap())
    })
}

fn sources_in(folder: &Path) -> Vec<PathBuf> {
    let all = fs::read_dir(folder).unwrap().map(|it| it.unwrap().path());
    let all = all.flat_map(|it| if it.is_dir() { sources_in(&it) } else { vec![it] });
    all.filter(|it| it.extension().is_some_and(|it| it == "rs")).collect()
}

#[test]
fn no_path_is_merely_joined_to_a_folder() {
    assert!(
        joins_a_path("top\n.join(change.path().as_str())") && joins_a_path("a.join(it.as_str())")
    );
    assert!(!joins_a_path("top.join(self.share.as_str())"));
    let top = Path::new(env!("CARGO_MANIFEST_DIR"));
    let crates = fs::read_dir(top.join("crates")).unwrap().map(|it| it.unwrap().path());
    let folders = crates.chain([top.into()]).map(|it| it.join("src")).filter(|it| it.is_dir());
    let mut sources = Vec::from_iter(folders.flat_map(|it| sources_in(&it)));
    sources.retain(|it| joins_a_path(&fs::read_to_string(it).unwrap()));
    assert!(sources.is_empty(), "use `countdown_content::Places` in {sources:#?}");
}
