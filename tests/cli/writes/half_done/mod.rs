//! The folders of receivers of earlier releases, which were killed between their renames and their version.
//! `out/f` was confirmed as `one`. It and `new/g` then got their names as `two`.

use std::fs;

use super::{grant, log_of, names, published, put, receiving};
use crate::common::{Cluster, eventually, write};

const HERE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cli/writes/half_done");
const SHARE: &str = "share reel --name reel";
const FILES: [&str; 2] = ["out/f", "new/g"];

fn shell(cluster: &Cluster, script: &str) {
    assert!(cluster.command("sh").args(["-ec", script]).status().unwrap().success());
}

/// `admin` is down, and has that release's files. The share has these `texts` at [`FILES`].
fn upgraded(release: &str, texts: [Option<&str>; 2]) -> Cluster {
    let cluster = receiving(0);
    for (path, text) in FILES.into_iter().zip(texts) {
        text.iter().for_each(|text| write(cluster.path("reel").join(path), text));
    }
    cluster.admin().ok(SHARE);
    cluster.kill("admin");
    let area = log_of(&cluster).with_file_name("");
    let unpack = format!("mkdir old; tar -xzf {HERE}/release-{release}.tar.gz -C old");
    shell(
        &cluster,
        &format!(
            "{unpack}; cp -a old/* reel; cp -a old/.countdown/.received/*/* {}",
            area.display()
        ),
    );
    cluster
}

/// The texts of all files that the area keeps.
fn kept(cluster: &Cluster) -> String {
    let texts = cluster
        .command("sh")
        .args(["-c", "grep -rh . reel/.countdown/.received/*/replaced"])
        .output();
    String::from_utf8(texts.unwrap().stdout).unwrap().replace('\n', " ")
}

fn is_settled(log: &str) -> bool {
    FILES.iter().all(|path| {
        log.lines().rfind(|it| it.contains(path)).is_none_or(|it| !it.contains("noted"))
    })
}

#[test]
fn the_receiver_or_a_share_takes_back_what_was_never_published_and_keeps_the_rest() {
    let outcomes = [([Some("one"), None], "two two "), ([Some("two"); 2], "one ")];
    for (release, is_shared_first) in [("0.6", false), ("0.6", true), ("0.7", false), ("0.7", true)]
    {
        for (texts, set_aside) in outcomes {
            let cluster = upgraded(release, texts);
            if is_shared_first {
                cluster.admin().ok(SHARE);
            }
            cluster.restart("admin");
            let log = || fs::read_to_string(log_of(&cluster)).ok();
            eventually("it is settled", || log().filter(|it| is_settled(it)));
            cluster.admin().ok(SHARE);
            let expected = texts.map(|it| it.map(Vec::from));
            assert_eq!(
                FILES.map(|it| fs::read(cluster.path("reel").join(it)).ok()),
                expected,
                "{release}"
            );
            assert_eq!(FILES.map(|it| published(&cluster, it)), expected, "{release}");
            assert_eq!(kept(&cluster), set_aside, "{release}");
            assert_eq!(
                put(&cluster, &grant(&cluster, "9 --overwrite"), "three", "out/f --replace").code,
                0
            );
        }
    }
}

#[test]
fn an_unconfirmed_file_is_found_where_its_owner_has_moved_it() {
    let cluster = upgraded("0.7", [Some("one"), None]);
    // Unpacking has given the file another inode.
    let renumber = r#"sed -i "/new\/g/s/\"inode\":[0-9]*/\"inode\":$(stat -c %i reel/new/g)/" reel/.countdown/.received/*/log"#;
    shell(&cluster, &format!("{renumber}; mv reel/new/g reel/moved"));
    assert!(cluster.admin().run(SHARE).stderr.contains("took back"));
    assert_eq!(names(&cluster, "reel"), ["out", "plate"]);
}
