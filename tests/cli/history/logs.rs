//! What `log` and `diff` show, and to whom.

use super::*;

#[test]
fn an_owner_sees_each_change_with_its_real_writer_from_any_desk() {
    let cluster = studio();
    grant_edit(&cluster, "agent-1", "a");
    submit(&cluster, 1, &["a/one"], "edge");
    fs::remove_file(cluster.path("reel/b/two")).unwrap();
    fs::create_dir(cluster.path("reel/b/empty")).unwrap();
    save(&cluster, &["b/one"], "new");
    cluster.admin().ok("owners reel --add agent-2");

    for desk in [cluster.admin(), cluster.agent(2)] {
        let all = [
            "3 admin : added b/empty, changed b/one, deleted b/two",
            "2 agent-1 edge: changed a/one",
            "1 admin : added a/one, added a/two, added b/one, added b/two",
        ];
        assert_eq!(log(&desk, "reel"), all);
        assert_eq!(log(&desk, "reel a/one"), [all[1], "1 admin : added a/one"]);
        assert_eq!(log(&desk, "reel b/two -n 1"), ["3 admin : deleted b/two"]);
        assert_says(&desk.run("log reel -n 2").stderr, &["--limit"]);

        let diff = desk.json("diff reel 1");
        assert_eq!(
            changes(&diff),
            ["changed a/one", "added b/empty", "changed b/one", "deleted b/two"]
        );
        let credit = |at: usize| json!([diff["changes"][at]["number"], diff["changes"][at]["by"]]);
        assert_eq!([credit(0), credit(3)], [json!([2, ["agent-1"]]), json!([3, ["admin"]])]);
        assert_eq!(changes(&desk.json("diff reel 3 2 --path b/two")), ["added b/two"]);
        desk.refused(3, "diff reel 1 9");
    }
}

#[test]
fn a_file_that_went_back_to_its_old_bytes_and_date_has_both_changes() {
    let cluster = studio();
    save(&cluster, &["a/one"], "bad");
    cluster.admin().ok("revert reel --to 1");
    let expected = ["3 admin : changed a/one", "2 admin : changed a/one", "1 admin : added a/one"];
    assert_eq!(log(&cluster.admin(), "reel a/one"), expected);
    assert!(changes(&cluster.admin().json("diff reel 1 3")).is_empty());
}

#[test]
fn frames_fold_as_in_a_listing() {
    let cluster = studio();
    let frames = [1001, 1002, 1003, 1005].map(|it| format!("a/beauty.{it}.exr"));
    save(&cluster, &frames.each_ref().map(String::as_str), "frame");
    assert_says(&cluster.admin().ok("ls reel a --fold"), &["beauty.%04d.exr@1001-1005"]);
    for line in ["log reel -n 1", "diff reel 1 2"] {
        let told = cluster.admin().ok(line);
        assert_says(&told, &["a/beauty.%04d.exr@1001-1005", "4 frames, not 1004", "admin"]);
    }
    let some = log(&cluster.admin(), "reel a/beauty.####.exr@1003-1004");
    assert_eq!(some, ["2 admin : added a/beauty.1003.exr"]);
}

#[test]
fn a_holder_sees_only_its_own_paths_since_its_grant_and_pays_a_unit_a_page() {
    let cluster = studio();
    let (admin, holder) = (cluster.admin(), cluster.agent(1));
    admin.ok("tag reel before-the-grant");
    grant_edit(&cluster, "agent-2", ".");
    submit(&cluster, 2, &["a/one"], "too-early");
    let cap = admin.ok("grant reel --to agent-1 --path a --follow --reads 9");
    submit(&cluster, 2, &["b/one"], "another-shot");
    admin.ok("tag reel of-another-shot");
    submit(&cluster, 2, &["a/two", "b/two"], "both-shots");
    submit(&cluster, 2, &["a/one"], "own-shot");
    admin.ok("tag reel review");

    assert_eq!(
        log(&holder, "reel"),
        ["5 agent-2 own-shot: changed a/one", "4 agent-2 : changed a/two"]
    );
    assert_eq!(admin.settled(&cap)["served"], 1);
    let told = holder.run(&format!("log {cap}"));
    let told = String::from_utf8(told.stdout).unwrap() + &told.stderr;
    assert_says(&told, &["[review]"]);
    for secret in ["too-early", "another-shot", "both-shots", "before-the-grant", "b/"] {
        assert!(!told.contains(secret), "{told}");
    }
    assert_eq!(changes(&holder.json("diff reel 2 review")), ["changed a/one", "changed a/two"]);
    assert_eq!(admin.settled(&cap)["served"], 3);

    for line in ["diff reel 1", "diff reel before-the-grant", "diff reel 2001-01-01", "log reel b"]
    {
        holder.refused(3, line);
    }
    for line in ["tag reel", "tag reel mine", "revert reel --to 2"] {
        holder.refused(4, line);
    }
    assert_eq!(admin.settled(&cap)["served"], 3);
    admin.ok(&format!("revoke {cap}"));
    holder.refused(4, &format!("log {cap}"));

    let last = admin.ok("grant reel --to agent-1 --follow --reads 1");
    assert!(log(&holder, "reel").is_empty());
    admin.settled(&last);
    holder.refused(5, "log reel");
    let pinned = admin.ok("grant reel --to agent-1 --reads 9");
    assert_says(&holder.refused(4, &format!("log {pinned}")), &["--follow"]);
}

#[test]
fn a_device_with_two_capabilities_has_one_log() {
    let cluster = studio();
    ["a", "b"].into_iter().for_each(|shot| _ = grant_edit(&cluster, "agent-1", shot));
    save(&cluster, &["a/one", "b/one"], "both");
    save(&cluster, &["b/two"], "one");
    let expected = ["3 admin : changed b/two", "2 admin : changed a/one, changed b/one"];
    assert_eq!(log(&cluster.agent(1), "reel"), expected);
    assert_eq!(changes(&cluster.agent(1).json("diff reel 1")).len(), 3);
}

#[test]
fn versions_that_the_mirror_missed_or_a_prune_took_still_show() {
    let cluster = studio();
    let admin = cluster.admin();
    grant_edit(&cluster, "agent-1", "a");
    submit(&cluster, 1, &["a/one"], "edge");
    cluster.stop("peer-1");
    for take in ["first", "second"] {
        write(cluster.path("reel/a/two"), take);
        admin.ok("share reel --name reel");
    }
    cluster.restart("peer-1");
    admin.ok("mirror add reel --to peer-1");
    let expected =
        ["4 admin : changed a/two", "3 admin : changed a/two", "2 agent-1 edge: changed a/one"];
    assert_eq!(log(&cluster.agent(1), "reel"), expected);

    admin.ok("prune reel --keep 2");
    assert_eq!(log(&cluster.agent(1), "reel"), [expected[0], "2 agent-1 edge: "]);
    assert_says(
        &cluster.agent(1).run("log reel").stderr,
        &["2 versions up to version 3 are unknown"],
    );
    assert_says(&admin.ok("log reel"), &["its changes are unknown", "delivered to a/one"]);
    assert_says(&admin.refused(6, "diff reel 1"), &["pruned"]);
}

#[test]
fn a_long_diff_comes_in_pages_with_each_change_once() {
    let cluster = studio();
    let cap = cluster.admin().ok("grant reel --to agent-1 --follow --reads 9");
    let folder = ["a", &"d".repeat(250), &"e".repeat(250), &"f".repeat(250)].join("/");
    let paths = Vec::from_iter((0..1_500).map(|it| format!("{folder}/{}/{it:04}", it / 100)));
    paths.iter().for_each(|path| write(cluster.path("reel").join(path), ""));
    publish(&cluster, "");
    let mut listed = changes(&cluster.agent(1).json("diff reel 1"));
    listed.sort();
    let mut expected = Vec::from_iter(paths.iter().map(|it| format!("added {it}")));
    expected.sort();
    assert!(listed == expected, "{} changes", listed.len());
    assert_eq!(cluster.admin().settled(&cap)["served"], 2);
    assert_eq!(cluster.admin().json("log reel -n 1")[0]["listed"], "first");
}

#[test]
fn the_audit_has_a_mirrors_grants_to_itself_only_on_request() {
    let cluster = studio();
    cluster.admin().ok("ls reel");
    let grants_by = |line: &str, device: &str| {
        let is_its = |it: &&Value| it["by"] == device && !it["id"].is_null();
        rows(&cluster.admin().json(line)).iter().filter(is_its).count()
    };
    assert_eq!((grants_by("audit", "peer-1"), grants_by("audit", "admin")), (0, 2));
    assert!(grants_by("audit --mirrors", "peer-1") > 0);
    assert!(grants_by("audit --device peer-1", "peer-1") > 0);
}

#[test]
fn a_frozen_mirror_stops_no_log() {
    let cluster = studio();
    grant_edit(&cluster, "agent-1", "a");
    save(&cluster, &["a/one"], "new");
    cluster.pause("peer-1");
    assert_eq!(log(&cluster.agent(1), "reel"), ["2 admin : changed a/one"]);
}

#[test]
fn a_member_reads_the_log_under_its_teams_grant() {
    let cluster = studio();
    cluster.admin().ok("team add artists");
    cluster.admin().ok("team member artists agent-1");
    let cap = grant_edit(&cluster, "team:artists", "a");
    submit(&cluster, 1, &["a/one"], "edge");
    for name in ["reel", &cap] {
        assert_eq!(log(&cluster.agent(1), name), ["2 agent-1 edge: changed a/one"]);
    }
}
