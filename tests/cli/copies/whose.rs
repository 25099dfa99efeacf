//! Equal bytes do not make a file the copy's.

use std::fs;

use serde_json::json;

use super::shared;
use crate::common::{BINARY, Cluster, Ran, eventually, write};
use crate::living::{grant_following, publish};
use crate::true_copies::shell;

#[test]
fn a_render_that_was_handed_in_outlasts_its_time_in_the_share() {
    let cluster = Cluster::new();
    cluster.share(&[("scene", 5)]);
    let get = format!("get {} out --delete", grant_following(&cluster, "--reads 99"));
    let agent = cluster.agent(1);
    agent.ok(&get);
    shell(
        &cluster,
        "cd out; mkdir renders; echo mine | tee renders/1 renders/2; ln -s 1 renders/3",
    );
    publish(&cluster, "cp -a ../out/renders .; echo theirs > renders/4");
    agent.ok(&get);

    publish(&cluster, "echo retake > renders/2");
    let kept = json!([{"path": "renders/2", "kept_as": "renders/2.kept-1"}]);
    assert_eq!(agent.json(&get)["kept"], kept);
    publish(&cluster, "rm -r renders");
    let done = agent.json(&get);
    assert_eq!(done["deleted"], json!(["renders/2", "renders/4"]));
    assert_eq!(done["left"], json!(["renders/1", "renders/3"]));
    assert_eq!(shell(&cluster, "cat out/renders/*"), "mine\nmine\nmine\n");
}

/// Release 0.4 wrote that record. It fetched all but `render`, which the user had made.
#[test]
fn a_copy_of_release_0_4_is_updated_and_loses_nothing_until_it_is_adopted() {
    let (cluster, get) = shared(
        "mkdir sh1 sh2; for f in sh1/redone sh1/cut sh1/edited sh2/frame; do echo $f > $f; done
        echo mine > render",
    );
    shell(&cluster, "cp -a reel out; echo edit > out/sh1/edited");
    let (agent, out) = (cluster.agent(1), cluster.path("out").canonicalize().unwrap());
    let (out, record) = (out.to_str().unwrap(), include_bytes!("record-of-0.4"));
    let rows = &record[record.iter().position(|byte| *byte == 0).unwrap()..];
    // This share is not from 0.4, so the name says whose record it is.
    let roster: serde_json::Value =
        serde_json::from_slice(&std::fs::read(agent.home.join("group.json")).unwrap()).unwrap();
    let (folder, group) = (blake3::hash(out.as_bytes()), roster["group"].as_str().unwrap());
    let place = agent.home.join(format!("cache/copies/{folder}-0-{group}"));
    write(place, [b"countdown copy 1\n", out.as_bytes(), rows].concat());

    publish(&cluster, "rm -r render sh1/cut sh1/edited sh2; echo retake > sh1/redone");
    let done = agent.json(&format!("{get} --delete"));
    assert_eq!(
        (&done["deleted"], &done["left"]),
        (&json!([]), &json!(["render", "sh1/cut", "sh2", "sh1/edited", "sh2/frame"]))
    );
    let texts = shell(&cluster, "cd out; cat render sh1/redone* sh1/.countdown-kept-1.redone");
    assert_eq!(texts, "mine\nretake\nsh1/redone\n");
    shell(&cluster, "mv out/render .");
    assert_eq!(
        agent.json(&format!("{get} --delete --adopt"))["deleted"],
        json!(["sh1/cut", "sh2"])
    );
    assert_eq!(shell(&cluster, "cat out/sh1/edited"), "edit\n");
}

#[test]
fn a_moved_copy_is_adopted_though_a_newer_version_was_listed_since() {
    for mover in ["mv", "cp -a"] {
        let (cluster, get) = shared("mkdir sh1; echo cut | tee sh1/cut sh1/edited");
        let (agent, moved) = (cluster.agent(1), get.replace(" out", " plates"));
        agent.ok(&get);
        shell(
            &cluster,
            &format!("{mover} out plates; echo mine | tee plates/own plates/sh1/edited"),
        );
        publish(&cluster, "rm sh1/*");
        agent.ok(&get.replace("get ", "ls ").replace(" out", " sh1"));
        agent.ok(&moved);
        assert_eq!(agent.json(&format!("{moved} --delete"))["deleted"], json!([]));
        assert_eq!(agent.json(&format!("{moved} --delete --adopt"))["deleted"], json!(["sh1/cut"]));
    }
}

#[test]
fn adopting_names_what_it_cannot_change_in_another_users_files() {
    if !rustix::process::geteuid().is_root() {
        return crate::common::skip("root, to make another user's file");
    }
    let (cluster, get) = shared("echo 1 | tee cut tool");
    cluster.agent(1).ok(&get);
    publish(&cluster, "rm cut; chmod +x tool; chown nobody ../out/cut ../out/tool");
    let mut command = cluster.command("setpriv");
    command.args(["--bounding-set", "-lease,-setuid,-fowner", BINARY, "--home", "homes/agent-1"]);
    let said = Ran::of(command.args(get.split(' ')).args(["--delete", "--adopt"]), "").stderr;
    for name in ["`cut`", "`tool`"] {
        assert!(
            said.lines().any(|it| it.contains(name) && it.contains("another user's")),
            "{said}"
        );
    }
    assert!(!said.contains("--adopt"), "{said}");
}

#[test]
fn originals_are_safe_from_an_older_version_under_any_home() {
    let (cluster, _) = shared("mkdir renders");
    let (admin, agent, old) = (cluster.admin(), cluster.agent(1), cluster.grant(99));
    let empty = admin.ok("grant reel --to admin --reads 99 --path renders");
    publish(&cluster, "echo original | tee final renders/1");
    agent.ok(&format!("ls {}", cluster.grant(9)));
    agent.ok(&format!("get {old} reel --delete"));
    assert!(admin.refused(2, &format!("get {empty} reel --delete")).contains("originals"));
    assert_eq!(shell(&cluster, "cat reel/final reel/renders/1"), "original\noriginal\n");
}

#[test]
fn every_folder_that_a_version_is_served_from_is_refused() {
    let (cluster, _) = shared("true");
    let admin = cluster.admin();
    write(cluster.path("job/audio/mix"), "mix");
    admin.ok("share job --name reel --path audio");
    let cap = admin.ok("grant reel --to admin --reads 99");
    for folder in ["job", "job/audio", "reel", "new/../reel"] {
        let said = admin.refused(2, &format!("get {cap} {folder} --delete --adopt"));
        assert!(said.contains("originals"), "{said}");
    }
    for folder in ["elsewhere", "job/ref", "job/ref"] {
        admin.ok(&format!("get {cap} {folder} --delete"));
    }
    let get_through_a_mount = |folder: &str, option: &str| {
        let cap = admin.ok("grant reel --to admin --reads 99");
        let get = format!("{BINARY} --home homes/admin get {cap} elsewhere --delete{option}");
        let mut unshare = cluster.command("unshare");
        unshare.args(["--map-root-user", "--mount", "sh", "-ec"]);
        Ran::of(unshare.arg(format!("mount --bind {folder} elsewhere; {get}")), "")
    };
    let assert_refused = |folder, option, why: &str| {
        let ran = get_through_a_mount(folder, option);
        assert!(ran.code == 2 && ran.stderr.contains(why), "{ran:?}");
    };
    assert_refused("homes", "", "own data");
    assert_refused("homes", " --adopt", "own data");
    assert_refused("reel", " --adopt", "originals");

    // A folder that is behind may catch up.
    write(cluster.path("reel/draft"), "never shared");
    let originals = || ["reel/keep", "reel/draft"].map(|it| fs::read(cluster.path(it)).unwrap());
    let (before, ran) = (originals(), get_through_a_mount("reel", ""));
    assert_eq!((ran.code, originals()), (0, before), "{ran:?}");
    assert_eq!(shell(&cluster, "cat reel/audio/mix"), "mix");
    admin.ok("share reel --name reel");
    assert_refused("reel", "", "originals");
}

#[test]
fn what_is_served_as_another_share_is_neither_deleted_nor_replaced() {
    // The served folder is the destination, lies in it, or holds it.
    for (served, way) in
        [("job/out --path sh", "sh"), ("job/out/sh", ""), ("job --path out/sh", "out/sh")]
    {
        let (cluster, _) = shared("mkdir sh; for f in sh/cut sh/redone gone; do echo 1 > $f; done");
        let (peer, reader) = (cluster.admin(), cluster.agent(1));
        let get = format!(
            "get {} job/out --delete",
            peer.ok("grant reel --to admin --reads 99 --follow")
        );
        peer.ok(&get);
        peer.ok(&format!("share --name delivery {served}"));
        let cap = peer.ok("grant delivery --to agent-1 --reads 99");

        publish(&cluster, "rm sh/cut gone; echo 2 | tee keep sh/new");
        let foreseen = peer.run(&format!("{get} --dry-run")).stderr;
        assert!(foreseen.contains("`gone`") && !foreseen.contains("sh/cut"), "{foreseen}");
        let done = peer.json(&get);
        assert_eq!((&done["deleted"], &done["spared"]), (&json!(["gone"]), &json!(["sh/cut"])));
        publish(&cluster, "echo 2 > sh/redone");
        for options in ["", " --adopt"] {
            assert!(peer.refused(2, &format!("{get}{options}")).contains("in another share"));
        }
        for name in ["cut", "redone"] {
            assert_eq!(reader.ok(&format!("cat {cap} {way}/{name}")), "1");
        }

        peer.ok(&format!("{get} --replace"));
        shell(&cluster, "diff -r -x .countdown reel job/out");
    }
}

#[test]
fn what_only_a_granted_version_has_is_spared_until_the_grant_is_revoked() {
    let (cluster, _) = shared("echo 1 | tee cut redone replaced");
    let (peer, reader) = (cluster.admin(), cluster.agent(1));
    let get = format!("get {} out --delete", peer.ok("grant reel --to admin --reads 99 --follow"));
    peer.ok(&get);
    peer.ok("share out --name delivery");
    let pinned = peer.ok("grant delivery --to agent-1 --reads 99");
    peer.ok("share out --name delivery --exclude /cut --exclude /re* --allow-shrink");

    // Bytes that the grant has lost are not held in its name.
    publish(&cluster, "echo 2 > replaced");
    peer.ok(&format!("{get} --replace"));
    publish(&cluster, "rm cut replaced");
    shell(&cluster, "touch out/cut");
    let done = peer.json(&get);
    assert_eq!((&done["deleted"], &done["spared"]), (&json!(["replaced"]), &json!(["cut"])));
    publish(&cluster, "echo 2 > redone");
    assert!(peer.refused(2, &get).contains("a granted version"));
    for name in ["cut", "redone"] {
        assert_eq!(reader.ok(&format!("cat {pinned} {name}")), "1");
    }

    peer.ok(&format!("revoke {pinned}"));
    peer.ok(&get);
    assert_eq!(shell(&cluster, "ls out; cat out/redone"), "keep\nredone\n2\n");
}

#[test]
fn a_watch_spares_what_is_shared_after_its_start_until_that_is_unshared() {
    let (cluster, get) = shared("echo 1 | tee cut redone");
    let (agent, text) =
        (cluster.agent(1), |name| fs::read_to_string(cluster.path("out").join(name)).ok());
    let _watch = agent.start(&format!("{get} --delete --watch"));
    agent.ok("share out --name delivery");
    for name in ["first", "second"] {
        publish(&cluster, &format!("rm -f cut; echo 2 | tee redone {name}"));
        eventually("the rest arrives", || text(name));
    }
    assert_eq!([text("cut"), text("redone")].map(Option::unwrap), ["1\n", "1\n"]);

    agent.ok("unshare delivery");
    publish(&cluster, ": > third");
    eventually("the copy is true", || text("cut").is_none().then_some(()));
    assert_eq!(text("redone").unwrap(), "2\n");
}

#[test]
fn an_update_links_no_names_and_the_users_links_stay() {
    let (cluster, get) = shared("echo 1 > a; cp -a a b; cp -a a c; echo 2 > d; cp -a d e");
    let (agent, get) = (cluster.agent(1), format!("{get} --delete"));
    let after = |change, names| {
        publish(&cluster, change);
        agent.ok(&get);
        shell(&cluster, &format!("cd out; stat --printf %h {names}"))
    };
    assert_eq!(after("cp -al . ../nightly", "a b c d e"), "11111");
    assert_eq!(after("cp -a a t; mv t a", "a b c d e"), "11111");
    assert_eq!(after("rm -r ../nightly", "a b c d e"), "11111");

    assert_eq!(after("echo 3 > f; cp -a f g", "f g"), "11");
    shell(&cluster, "ln -f out/f out/g; cp -al out mine");
    assert_eq!(agent.json(&get)["bytes_fetched"], 0);
    assert_eq!(after("true", "a b f g"), "2244");
}

#[test]
fn names_that_an_earlier_release_linked_are_parted_for_nothing() {
    ["", " --delete"].into_iter().for_each(parts_linked_names);
}

fn parts_linked_names(options: &str) {
    let (cluster, get) = shared("echo 1 > a; cp -a a b; cp -a a c; cp -al . ../nightly");
    // Adopting them one by one leaves the record that 0.6 did: one file, written at each name.
    shell(&cluster, "mkdir out; cp -a reel/a out; ln out/a out/b; ln out/a out/c");
    for name in ["a", "b", "c", "keep"] {
        cluster.agent(1).ok(&format!("{get} --adopt --path {name}"));
    }
    let links = || shell(&cluster, "cd out; stat --printf %h a b c; cat a b c");
    assert_eq!(links(), "3331\n1\n1\n");
    assert_eq!(cluster.agent(1).json(&format!("{get}{options}"))["bytes_fetched"], 0);
    assert_eq!(links(), "1111\n1\n1\n");
    assert_eq!(shell(&cluster, "ls out"), "a\nb\nc\nkeep\n");
}

#[test]
fn nothing_is_spared_for_a_share_that_another_owner_has_ended() {
    let (cluster, get) = shared("true");
    let (agent, get) = (cluster.agent(1), format!("{get} --delete"));
    agent.ok(&get);
    agent.ok("share out --name delivery");
    agent.ok("owners delivery --add admin");
    publish(&cluster, "echo 2 > keep");
    agent.refused(2, &get);
    cluster.admin().ok("unshare delivery --last-copy");
    agent.ok(&get);
}

#[test]
fn the_users_names_stay_though_they_look_like_the_copys() {
    let (cluster, get) = shared("true");
    let mine = ["out/de\u{301}cor/mine", "out/.countdown-notes.part"].map(|it| cluster.path(it));
    mine.iter().for_each(|path| write(path, "mine"));
    publish(&cluster, "mkdir d\u{e9}cor; : > d\u{e9}cor/theirs");
    cluster.agent(1).ok(&format!("{get} --delete"));
    assert!(mine.iter().all(|path| path.exists()));
}

#[test]
fn a_folder_that_gives_way_to_a_link_is_reported() {
    let (cluster, get) = shared("mkdir plates; : > plates/1");
    let agent = cluster.agent(1);
    agent.ok(&get);
    publish(&cluster, "rm -r plates; ln -s keep plates");
    assert!(agent.run(&format!("{get} --delete --dry-run")).stderr.contains("delete `plates`"));
    assert_eq!(agent.json(&format!("{get} --delete"))["deleted"], json!(["plates"]));
}

#[test]
fn folders_that_take_turns_at_one_path_are_each_kept_true() {
    let (cluster, get) = shared(": > withdrawn");
    shell(&cluster, "mkdir odd even");
    for change in ["true", "rm withdrawn", "echo changed > keep"] {
        publish(&cluster, change);
        for disk in ["odd", "even"] {
            shell(&cluster, &format!("mv {disk} out"));
            cluster.agent(1).ok(&format!("{get} --delete"));
            shell(&cluster, &format!("diff -r -x .countdown reel out; mv out {disk}"));
        }
    }
}

#[test]
fn a_grant_that_became_a_link_or_changed_its_name_keeps_its_copy() {
    let (cluster, _) = shared("mkdir -p sh/plates; : > sh/plates/1; : > a.0001.exr; : > a.001.exr");
    let get = |paths| {
        let cap = grant_following(&cluster, &format!("--reads 99 --path {paths}"));
        format!("get {cap} out --delete")
    };
    let (plates, frames) = (get("sh/plates"), get("a.%04d.exr@1-9 a.%03d.exr@1-9"));
    [&plates, &frames].iter().for_each(|get| drop(cluster.agent(1).ok(get)));
    publish(&cluster, "mv a.001.exr b.001.exr; cd sh; mv plates/1 .; rmdir plates; ln -s . plates");
    cluster.agent(1).refused(3, &plates);
    cluster.agent(1).ok(&frames);
    shell(&cluster, "test -f out/sh/plates/1; test -f out/a.001.exr");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_library_keeps_the_users_folder_and_fails_at_a_dead_link() {
    let (cluster, _) = shared("ln -s keep link");
    let client = countdown_client::Client::open(cluster.agent(1).home).unwrap();
    let cap = client.capability(cluster.grant(99).parse().unwrap());
    write(cluster.path("out/keep/mine"), "mine");
    let (all, replace) = (cap.walk(None).await.unwrap(), countdown_client::Existing::Replace);
    let refused = cap.download_inventory(&cluster.path("out"), all, replace, |_| {}).await;
    assert!(refused.is_err() && cluster.path("out/keep/mine").exists());

    let link = countdown_model::Scope::parse(["link"]).unwrap();
    let refused = cap.download(&cluster.path("part"), Some(&link), |_| {}).await;
    assert!(refused.unwrap_err().to_string().contains("`link` is a link to `keep`"));
    cap.download(&cluster.path("whole"), None, |_| {}).await.unwrap();
}

#[test]
fn the_users_equal_file_keeps_its_time_and_mode_until_it_is_given_up() {
    const LOOK: &str = "stat -c '%Y %a' out/run out/link";
    let (cluster, get) =
        shared("echo 1 > run; chmod 755 run; ln -s run link; touch -hd @9 run link");
    let agent = cluster.agent(1);
    for way in ["--replace", "--adopt"] {
        let own = "mkdir out; cd out; echo 1 > run; chmod 644 run; ln -s run link";
        shell(&cluster, &format!("rm -rf out; {own}; touch -hd @5 run link"));
        for options in ["", " --delete"] {
            assert_eq!(agent.json(&format!("{get}{options}"))["untouched"], json!(["run"]));
            assert_eq!(shell(&cluster, LOOK), "5 644\n5 777\n");
        }
        agent.ok(&format!("{get} {way}"));
        assert_eq!(shell(&cluster, LOOK), "9 755\n9 777\n");
    }
}

#[test]
fn a_folder_that_kept_its_old_spelling_goes_once_the_users_file_has() {
    let (old, new) = ("de\u{301}cor", "d\u{e9}cor");
    for options in ["--delete", "--replace"] {
        let (cluster, get) = shared(&format!("mkdir -p {old}/a/b; echo 1 > {old}/a/theirs"));
        let (agent, delete) = (cluster.agent(1), format!("{get} --delete"));
        agent.ok(&get);
        let mine = cluster.path(format!("out/{old}/a/mine"));
        write(&mine, "mine");
        publish(&cluster, &format!("mv {old} {new}"));
        (0..2).for_each(|_| drop(agent.ok(&format!("{get} {options}"))));
        std::fs::remove_file(mine).unwrap();
        agent.ok(&delete);
        shell(&cluster, "diff -r -x .countdown reel out");
    }
}
