//! `get` brings all that it can, names what it cannot, and changes nothing that the share has not.

use std::fs::File;

use serde_json::{Value, json};

use super::shared;
use crate::common::{BINARY, Cluster, eventually, skip, write};
use crate::living::publish;
use crate::true_copies::shell;

#[test]
fn frames_outside_the_grant_are_refused_and_gaps_inside_it_are_not() {
    let (cluster, _) = shared("touch p.1.exr p.2.exr p.4.exr p.5.exr p.6.exr p.7.exr");
    let cap =
        cluster.admin().ok("grant reel --to agent-1 --reads 99 --path p.#.exr@2-5 --path p.7.exr");
    for (frames, code) in [("1-5", 3), ("2-6", 3), ("2-7", 3), ("2-5", 0), ("4-5", 0), ("7-7", 0)] {
        for option in ["", " --delete", " --dry-run"] {
            let ran =
                cluster.agent(1).run(&format!("get {cap} out --path p.#.exr@{frames}{option}"));
            assert_eq!(ran.code, code, "{frames}{option}: {}", ran.stderr);
        }
    }
}

#[test]
fn a_users_chmod_stays_and_the_owners_arrives() {
    let names = "made-runnable made-plain private gains loses";
    let (cluster, get) = shared(&format!("echo 1 | tee {names}; chmod +x made-plain loses"));
    let modes = || shell(&cluster, &format!("cd out; stat -c %A {names} | cut -c 4 | xargs"));
    cluster.agent(1).ok(&get);
    shell(&cluster, "cd out; chmod +x made-runnable; chmod -x made-plain; chmod 600 private");
    publish(&cluster, "echo 22 > private; chmod +x gains; chmod -x loses; touch made-*");
    for _ in 0..2 {
        let updated = cluster.agent(1).json(&format!("{get} --delete"));
        assert_eq!(updated["untouched"], serde_json::json!(["made-plain", "made-runnable"]));
        assert_eq!(modes(), "x - - x -\n");
        assert_eq!(shell(&cluster, "stat -c %a out/private; cat out/private"), "600\n22\n");
    }
    cluster.agent(1).ok(&format!("{get} --replace"));
    assert_eq!(modes(), "- x - x -\n");
}

/// Makes the record of `out` as release 0.6 wrote it: without the rows of the two marks about modes.
fn drop_modes(cluster: &Cluster) {
    const ROW_BYTES: usize = 33;
    let path = shell(cluster, "grep -rl '^countdown copy' homes/agent-1/cache/copies");
    let record = std::fs::read(cluster.path(path.trim())).unwrap();
    let (head, rows) = record.split_at(record.iter().position(|byte| *byte == 0).unwrap() + 1);
    let is_old = |row: &&[u8]| !row.windows(16).any(|mark| mark == [2; 16] || mark == [3; 16]);
    let old = Vec::from_iter(rows.chunks(ROW_BYTES).filter(is_old)).concat();
    assert!(old.len() < rows.len());
    write(cluster.path(path.trim()), [head, &old].concat());
}

#[test]
fn a_copy_whose_record_has_no_modes_follows_the_share() {
    let (cluster, get) = shared("echo 1 > hook; chmod +x hook");
    let agent = cluster.agent(1);
    agent.ok(&get);
    drop_modes(&cluster);
    publish(&cluster, "chmod -x hook");
    agent.ok(&format!("{get} --delete --path keep"));
    agent.ok(&format!("{get} --delete"));
    assert_eq!(shell(&cluster, "stat -c %A out/hook | cut -c 4"), "-\n");
}

#[test]
fn a_users_chmod_outlasts_the_first_update_of_such_a_copy_or_is_named() {
    let all = json!(["given", "taken", "their-given", "their-taken"]);
    let later_listing = format!("{BINARY} --home homes/agent-1 ls CAP");
    let cases = [
        ("", "true", "given\ntheir-given\n", Value::Null),
        (" --delete", "true", "given\ntheir-given\n", Value::Null),
        (" --delete", "rm -r homes/agent-1/cache/listings", "taken\ntheir-given\n", all.clone()),
        (" --delete", &later_listing, "taken\ntheir-given\n", all),
    ];
    for (option, meanwhile, executable, reset) in cases {
        let (cluster, get) =
            shared("echo 1 | tee given taken their-given their-taken; chmod +x *taken");
        cluster.agent(1).ok(&get);
        drop_modes(&cluster);
        shell(&cluster, "chmod +x out/given; chmod -x out/taken");
        publish(&cluster, "chmod +x their-given; chmod -x their-taken");
        shell(&cluster, &meanwhile.replace("CAP", get.split(' ').nth(1).unwrap()));
        for reset in [reset, Value::Null] {
            assert_eq!(cluster.agent(1).json(&format!("{get}{option}"))["reset"], reset);
            let found = shell(&cluster, "find out -type f -perm -100 -printf '%f\\n' | sort");
            assert_eq!(found, executable, "{option} after {meanwhile}");
        }
    }
}

#[test]
fn a_new_version_has_the_group_and_acl_that_shut_users_out_of_the_old_one() {
    let (cluster, get) = shared("echo 1 | tee grouped listed open");
    cluster.agent(1).ok(&get);
    let close = "cd out; chgrp 61003 grouped && chmod 640 grouped && chmod 600 listed \
        && setfacl -m u:61002:r listed";
    if !cluster.command("bash").args(["-c", close]).status().unwrap().success() {
        return skip("root, setfacl, and a disk with ACLs");
    }
    let readers = || shell(&cluster, "getfacl out/grouped out/listed out/open | tr -d w-");
    let before = readers();
    publish(&cluster, "echo 22 | tee grouped listed open");
    cluster.agent(1).ok(&format!("{get} --delete"));
    assert_eq!(shell(&cluster, "cat out/grouped out/listed"), "22\n22\n");
    assert_eq!(readers(), before);
}

#[test]
fn a_withdrawn_file_that_is_open_for_writing_is_named_and_goes_once_it_is_closed() {
    let (cluster, get) = shared("mkdir a b; echo 1 | tee a/open a/other b/open b/edited");
    let agent = cluster.agent(1);
    let _watch = agent.start(&format!("{get} --delete --watch"));
    let open = |name| File::options().write(true).open(cluster.path("out").join(name)).unwrap();
    let (files, _edited) = (["a/open", "b/open"].map(open), open("b/edited"));
    shell(&cluster, "echo mine > out/b/edited");
    publish(&cluster, "rm -r a/* b");
    let is_gone = |name: &str| (!cluster.path("out").join(name).exists()).then_some(());
    eventually("the watch has tried", || is_gone("a/other"));
    assert!(agent.refused(2, &format!("{get} --delete")).contains("open` (and 1 more) has left"));
    drop(files);
    eventually("the watch deletes both", || is_gone("a/open").and(is_gone("b/open")));
    agent.ok(&format!("{get} --delete"));
    assert_eq!(shell(&cluster, "cat out/b/edited"), "mine\n");
}

#[test]
fn a_new_process_copies_renamed_files_locally() {
    let (cluster, get) =
        shared("mkdir -p v1/deep; echo 1 > cut; echo 22 > v1/deep/f; echo 333 > edited");
    cluster.agent(1).ok(&get);
    shell(&cluster, "echo own > out/edited");
    publish(&cluster, "mv cut final; mv v1 v2; mv edited moved");
    assert_eq!(cluster.agent(1).json(&format!("{get} --delete"))["bytes_fetched"], 4);
    assert_eq!(shell(&cluster, "cd out; cat final v2/deep/f moved edited"), "1\n22\n333\nown\n");
}

#[test]
fn a_folder_that_no_peer_lists_stops_no_other_and_loses_nothing() {
    let cluster = Cluster::with(1, 1);
    // Waiting for the publisher at each of these would take minutes.
    shell(&cluster, "mkdir reel; cd reel; mkdir $(seq 500)");
    cluster.share(&[("sh010/plate", 9), ("sh020/plate", 9)]);
    cluster.admin().ok("mirror add reel --to peer-1 --path sh020");
    cluster.agent(1).ok(&format!("get {} old --path sh010", cluster.grant(99)));
    let cap = cluster.grant(9_999);
    cluster.stop("admin");
    for words in ["new --dry-run", "new", "old --delete"] {
        cluster.agent(1).refused(6, &format!("get {cap} {words}"));
    }
    shell(&cluster, "ls new/sh020/plate old/sh010/plate old/sh020/plate");
}

#[test]
fn a_named_path_that_is_cut_stops_no_other_update_but_a_mistyped_one_does() {
    for granted in ["", " --path a b"] {
        let (cluster, _) =
            shared("mkdir a b; for it in a/plate a/bid b/plate; do echo $it > $it; done");
        let cap = crate::living::grant_following(&cluster, &format!("--reads 999{granted}"));
        let get = format!("get {cap} out --delete --path a b");
        cluster.agent(1).ok(&get);
        publish(&cluster, "mv b c; rm a/bid; echo retake > a/plate");
        cluster.agent(1).refused(3, &format!("{get} typo"));
        assert_eq!(shell(&cluster, "cat out/*/*"), "a/bid\na/plate\nb/plate\n");
        assert!(cluster.agent(1).refused(3, &get).contains("`b`"));
        assert_eq!(shell(&cluster, "cat out/*/*"), "retake\nb/plate\n");
    }
}

#[test]
fn nor_do_cut_frames_or_a_cut_folder_that_its_owner_spelled_in_another_form() {
    let (nfc, nfd) = ("caf\u{e9}", "cafe\u{301}");
    let cases = [
        ("b", "b/f.#@1-2".to_owned(), "mv b c"),
        ("b", "b/f.#@1-2".to_owned(), "rm b/f.*"),
        (nfd, nfc.to_owned(), "mv caf* c"),
        (nfd, format!("{nfc}/f.#@1-2"), "mv caf* c"),
    ];
    for (folder, typed, cut) in cases {
        let (cluster, get) = shared(&format!(
            "mkdir a {folder}; echo 1 | tee a/plate a/bid {folder}/f.1 {folder}/notes"
        ));
        let (agent, get) = (cluster.agent(1), format!("{get} --delete --path a {typed}"));
        agent.ok(&get);
        publish(&cluster, &format!("{cut}; rm a/bid"));
        agent.refused(3, &format!("{get} typo.#@1-2"));
        assert_eq!(shell(&cluster, "ls out/a"), "bid\nplate\n");
        assert!(agent.refused(3, &get).contains("is not in this version"), "{typed}");
        assert_eq!(shell(&cluster, &format!("ls out/a; cat out/{folder}/f.1")), "plate\n1\n");
    }
}

#[test]
fn an_update_refuses_a_named_path_that_the_copy_has_and_the_capability_does_not_cover() {
    let (cluster, get) = shared("mkdir a b; echo a > a/plate; echo b > b/plate");
    cluster.agent(1).ok(&get);
    let cap = crate::living::grant_following(&cluster, "--reads 999 --path a");
    let said = cluster.agent(1).refused(3, &format!("get {cap} out --delete --path a b"));
    assert!(said.contains("`b`"), "{said}");
}
