//! Tags, and what a prune keeps.

use super::*;
use crate::true_copies::shell;

fn kept(cluster: &Cluster) -> Vec<u64> {
    rows(&cluster.admin().json("versions reel"))
        .iter()
        .map(|it| it["number"].as_u64().unwrap())
        .collect()
}

/// The time at which a version was published, as the commands take it.
pub fn date_of(cluster: &Cluster, number: u64) -> String {
    let all = cluster.admin().json("versions reel");
    let version = rows(&all).iter().find(|it| it["number"] == number).unwrap();
    let date = jiff::Timestamp::from_millisecond(version["published_unix_ms"].as_i64().unwrap());
    format!("{:.3}", date.unwrap())
}

#[test]
fn a_tag_keeps_its_version_from_every_prune_and_can_be_granted() {
    let cluster = studio();
    let admin = cluster.admin();
    assert_eq!(admin.ok("tag reel review"), "tagged version 1 of reel as review");
    admin.ok("tag reel review 1");
    ["second", "third"].into_iter().for_each(|take| save(&cluster, &["a/one"], take));
    assert_says(&admin.refused(2, "tag reel review"), &["version 1 already"]);
    for name in ["12", "7d", "deadbeef"] {
        admin.refused(2, &format!("tag reel {name}"));
    }

    assert_eq!(admin.json("prune reel --keep 1 --dry-run")["would_delete"], json!([2]));
    let by_age = format!("--keep-within {}", date_of(&cluster, 3));
    for options in ["--keep 1", &by_age, "--keep 1 --last-copy"] {
        admin.ok(&format!("prune reel {options}"));
        assert_eq!(kept(&cluster), [3, 1]);
    }
    assert_says(&admin.refused(2, "unshare reel"), &["has tags"]);
    assert_says(&admin.refused(2, "unshare reel --revoke"), &["`review`", "--last-copy"]);
    admin.refused(6, "tag reel pruned 2");
    let cap = admin.ok("grant reel --to agent-1 --version review --reads 9");
    assert_eq!(cluster.agent(1).ok(&format!("cat {cap} a/one")), "a/one");
    assert_eq!(changes(&admin.json("diff reel review")), ["changed a/one"]);
    let tag = &admin.json("tag reel")[0];
    assert_eq!(json!([tag["tag"], tag["number"], tag["mirrors"]]), json!(["review", 1, 1]));

    admin.ok(&format!("revoke {cap}"));
    admin.ok("tag reel review --delete");
    admin.refused(3, "tag reel review --delete");
    admin.ok("prune reel --keep 1");
    assert_eq!(kept(&cluster), [3]);
    assert!(!cluster.object("peer-1", "a/one").exists());
}

#[test]
fn a_tag_needs_a_mirror_and_a_later_mirror_copies_its_version() {
    let cluster = Cluster::with(2, 1);
    let admin = cluster.admin();
    write(cluster.path("reel/one"), "first");
    admin.ok("share reel --name reel");
    assert_says(&admin.refused(2, "tag reel review"), &["mirror add"]);
    admin.ok("mirror add reel --to peer-1 --no-wait");
    admin.ok("tag reel review");
    save(&cluster, &["one"], "second");
    admin.ok("mirror add reel --to peer-2");
    crate::common::eventually("a second copy", || {
        (admin.json("tag reel")[0]["mirrors"] == 2).then_some(())
    });
    admin.ok("mirror remove reel --to peer-1");
    admin.ok("revert reel --to review");
    assert_eq!(admin.ok("cat reel one"), "first");
}

#[test]
fn a_tag_keeps_the_files_that_deliveries_replace_before_its_mirror_is_back() {
    let cluster = studio();
    let (admin, ana) = (cluster.admin(), cluster.agent(1));
    grant_edit(&cluster, "agent-1", "a");
    ana.ok("get reel ana --delete");
    cluster.stop("peer-1");
    let deliver = |paths: &[&str], take: &str| {
        paths.iter().for_each(|it| write(cluster.path("ana").join(it), format!("{take} {it}")));
        ana.ok("submit ana --delete");
    };
    deliver(&["a/one"], "take 1");
    deliver(&["a/one", "a/caf\u{e9}/deep/three"], "take 2");
    admin.refused(6, "tag reel review");
    std::fs::remove_dir_all(cluster.path("ana/a/caf\u{e9}")).unwrap();
    deliver(&["a/one"], "take 3");
    deliver(&["a/one"], "take 4");
    assert_says(&admin.refused(6, "prune reel --keep 1 --last-copy"), &["peer-1 is not serving"]);

    cluster.restart("peer-1");
    crate::common::eventually("the mirror has the version", || {
        (admin.json("tag reel")[0]["mirrors"] == 1).then_some(())
    });
    admin.ok("revert reel --to review");
    for path in ["a/one", "a/caf\u{e9}/deep/three"] {
        assert_eq!(admin.ok(&format!("cat reel {path}")), format!("take 2 {path}"));
    }
}

#[test]
fn a_prune_by_age_keeps_the_version_of_that_time_and_says_which() {
    let cluster = studio();
    let admin = cluster.admin();
    (2..=20).for_each(|take| save(&cluster, &["a/one"], &take.to_string()));
    assert_says(&admin.run("prune reel --keep-within 7d").stderr, &["all stay"]);
    assert_eq!(kept(&cluster).len(), 20);

    let line = format!("prune reel --keep-within {} --last-copy", date_of(&cluster, 3));
    assert_eq!(admin.json(&format!("{line} --dry-run"))["would_delete"], json!([1, 2]));
    assert_says(&admin.run(&line).stderr, &["the newest was version 3"]);
    assert_eq!(kept(&cluster), Vec::from_iter((3..=20).rev()));
    assert!(cluster.object("peer-1", "3").exists() && !cluster.object("peer-1", "2").exists());

    for (typed, why) in [("2100-01-01", "in the future"), ("6m", "`mo`"), ("09:00:00", "its date")]
    {
        assert_says(&admin.refused(2, &format!("prune reel --keep-within {typed}")), &[why]);
    }
    assert_eq!(kept(&cluster).len(), 18);
    let line = format!("prune reel --keep-within {} --keep 2", date_of(&cluster, 20));
    assert_eq!(admin.json(&line)["kept_from"], 19);
    assert_eq!(kept(&cluster), [20, 19]);
    admin.refused(2, "prune reel");
}

#[test]
fn a_prune_by_age_keeps_a_repeated_version_that_the_mirror_missed() {
    let cluster = studio();
    let admin = cluster.admin();
    shell(&cluster, "cp -p reel/a/one first");
    save(&cluster, &["a/one"], "second");
    cluster.stop("peer-1");
    shell(&cluster, "cp -p first reel/a/one");
    admin.ok("share reel --name reel --allow-revert");
    assert_eq!(kept(&cluster), [3, 2], "version 3 has the root of version 1");
    let line = format!("prune reel --keep-within {}", date_of(&cluster, 3));
    for take in 4..=21 {
        write(cluster.path("reel/a/one"), take.to_string());
        admin.ok("share reel --name reel");
    }
    cluster.restart("peer-1");
    admin.ok("mirror add reel --to peer-1");

    assert_eq!(admin.json(&format!("{line} --dry-run"))["would_delete"], json!([2]));
    admin.ok(&line);
    let cap = admin.ok("grant reel --to agent-1 --version 3 --reads 9");
    assert_eq!(cluster.agent(1).ok(&format!("cat {cap} a/one")), "a/one");
}
