//! Patterns are checked against the `git` program.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::process::Command;

use countdown_publishing::Excludes;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

const NAMES: [&str; 12] =
    ["a", "b", "ab", "a.b", "{a,b}", "a{", "[a]", "a ", "a\t", "!a", "#a", "\u{e9}"];
const PIECES: [&str; 28] = [
    "a",
    "b",
    "a",
    "b",
    ".",
    "/",
    "/",
    "*",
    "*",
    "?",
    "**/",
    "/**",
    "/**/",
    "{a,b}",
    "{",
    "[ab]",
    "[!a]",
    "[^b]",
    "[[:alpha:]]",
    "[b-a]",
    "[",
    "]",
    "\\",
    " ",
    "\t",
    "!",
    "#",
    "\u{e9}",
];

fn git(folder: &Path, arguments: &[&str]) -> String {
    let mut git = Command::new("git");
    git.env_clear().env("PATH", std::env::var_os("PATH").unwrap()).env("GIT_CONFIG_NOSYSTEM", "1");
    let ran = git.current_dir(folder).args(arguments).output().expect("git is installed");
    assert!(ran.stderr.is_empty(), "{}", String::from_utf8_lossy(&ran.stderr));
    String::from_utf8(ran.stdout).unwrap()
}

/// Those of `paths` that are left out, or lie in a folder that is.
fn left_out<'a>(top: &Path, paths: &'a [String]) -> BTreeSet<&'a str> {
    let excludes = Excludes::of(top, &[]).unwrap();
    let is_out = |it: &Path| it != "" && excludes.exclude(it, top.join(it).is_dir());
    paths.iter().map(String::as_str).filter(|it| Path::new(it).ancestors().any(is_out)).collect()
}

#[test]
fn random_patterns_leave_out_what_git_ignores() {
    let (top, mut paths) = (tempfile::tempdir().unwrap(), Vec::new());
    let top = top.path();
    git(top, &["init", "--quiet", "--template=", "--initial-branch=main"]);
    for folder in ["", "a/", "a/a/", "a/a/b/", "ab/", "ab/b/"] {
        fs::create_dir_all(top.join(folder)).unwrap();
        paths.extend(NAMES.map(|name| format!("{folder}{name}")));
    }
    for path in paths.iter().map(|it| top.join(it)).filter(|it| !it.is_dir()) {
        fs::write(path, "").unwrap();
    }
    let mut question = vec!["-c", "core.quotePath=false", "check-ignore", "--"];
    question.extend(paths.iter().map(String::as_str));
    let (mut random, mut telling) = (StdRng::seed_from_u64(1), 0);
    for _ in 0..1_500 {
        let mut text = String::new();
        for _ in 0..random.random_range(1..=4) {
            text += if random.random_ratio(1, 5) { "!" } else { "" };
            (0..random.random_range(1..=3))
                .for_each(|_| text += PIECES.choose(&mut random).unwrap());
            text += "\n";
        }
        // Older releases of git go against its manual here: they let `a**/b` cross folders.
        if text.match_indices("**").any(|(at, _)| !text[..at].ends_with(['/', '\n']) && at > 0) {
            continue;
        }
        for file in [".gitignore", Excludes::FILE] {
            fs::write(top.join(file), &text).unwrap();
        }
        let ignored = git(top, &question).replace('"', "").replace("\\t", "\t");
        assert_eq!(left_out(top, &paths), ignored.lines().collect(), "{text:?}");
        telling += u32::from(!ignored.is_empty());
    }
    assert!(telling > 300, "only {telling} lists matched anything");
}

#[test]
fn an_ignore_file_works_however_it_was_saved_or_says_why_not() {
    let top = tempfile::tempdir().unwrap();
    let (top, file) = (top.path(), top.path().join(Excludes::FILE));
    let paths = ["a.key", "budget", "plate"].map(String::from);
    let utf16 = |text: &str, order: fn(u16) -> [u8; 2]| -> Vec<u8> {
        text.encode_utf16().flat_map(order).collect()
    };
    let marked = "\u{feff}*.key\r\nbudget\r\n";
    for bytes in [
        b"# private\r*.key\rbudget\r".into(),
        b"*.key\rbudget\n".into(),
        marked.into(),
        utf16(marked, u16::to_le_bytes),
        utf16(marked, u16::to_be_bytes),
    ] {
        fs::write(&file, bytes).unwrap();
        assert_eq!(left_out(top, &paths), ["a.key", "budget"].into());
    }
    let refusal = || Excludes::of(top, &[]).unwrap_err().to_string();
    for bytes in [utf16("*.key\n", u16::to_le_bytes), b"caf\xe9\n".into()] {
        fs::write(&file, bytes).unwrap();
        assert!(refusal().contains("save it as UTF-8"));
    }
    fs::File::create(&file).unwrap().set_len(20 << 30).unwrap();
    assert!(refusal().contains("over 32 MiB"));

    fs::remove_file(&file).unwrap();
    std::os::unix::fs::symlink(top.join(".gitignore"), &file).unwrap();
    assert!(refusal().contains("a link to a file that is missing"));
    fs::write(top.join(".gitignore"), "budget").unwrap();
    assert_eq!(left_out(top, &paths), ["budget"].into());
}
