//! `get` changes only what it wrote itself, and succeeds only when the copy is whole.

use std::fs;
use std::io::Write;

use serde_json::json;

use crate::common::{BINARY, Cluster, MIB, Ran, noise, write};
use crate::living::{await_line, grant_following, publish, watch};
use crate::true_copies::{assert_true_copy, shell};

fn text(cluster: &Cluster, path: &str) -> String {
    fs::read_to_string(cluster.path(path)).unwrap()
}

#[test]
fn a_watch_leaves_an_edit_even_one_that_keeps_size_and_time_and_brings_the_rest() {
    let cluster = Cluster::new();
    cluster.share(&[("comp.nk", 5), ("frame", 5)]);
    let _watching = watch(&cluster, &format!("{} out", grant_following(&cluster, "--reads 99")));
    await_line(&cluster, "version 1:");
    shell(&cluster, "echo mine > out/comp.nk; touch -r reel/comp.nk out/comp.nk");
    publish(&cluster, "echo theirs > comp.nk; echo retake > frame");
    assert!(await_line(&cluster, "version 2 is not complete").contains("`comp.nk`"));
    assert_eq!(shell(&cluster, "cat out/comp.nk out/frame"), "mine\nretake\n");

    shell(&cluster, "mv out/comp.nk saved.nk");
    await_line(&cluster, "version 2:");
    assert_eq!(shell(&cluster, "cat saved.nk out/comp.nk"), "mine\ntheirs\n");
}

#[test]
fn an_edit_made_while_its_replacement_is_on_the_way_stays() {
    let cluster = Cluster::new();
    cluster.share(&[("movie", 5)]);
    let cap = grant_following(&cluster, "--reads 999");
    cluster.agent(1).ok(&format!("get {cap} out"));
    write(cluster.path("reel/movie"), noise("recut", 3 * MIB));
    publish(&cluster, "true");
    let edit = r#"int fdatasync(int file) { return system("echo mine > out/movie"); }"#;
    let get = with_library(&cluster, edit, &format!("get {cap} out --delete"));
    assert!(get.code != 0 && get.stderr.contains("`movie` was changed"), "{get:?}");
    assert_eq!(text(&cluster, "out/movie"), "mine\n");
}

#[test]
fn a_file_that_is_open_for_writing_is_neither_replaced_nor_deleted() {
    let cluster = Cluster::new();
    cluster.share(&[("redone", 0), ("cut", 0)]);
    let cap = grant_following(&cluster, "--reads 99");
    cluster.agent(1).ok(&format!("get {cap} out"));
    let open = |path| fs::File::options().append(true).open(cluster.path(path)).unwrap();
    let files = ["out/redone", "out/cut"].map(open);
    publish(&cluster, "echo retake > redone; rm cut");
    cluster.agent(1).refused(2, &format!("get {cap} out --delete"));
    files.iter().for_each(|mut file| file.write_all(b"mine\n").unwrap());
    assert_eq!(shell(&cluster, "cat out/redone out/cut"), "mine\nmine\n");
}

#[test]
fn no_new_name_in_the_share_costs_the_user_a_folder_a_file_or_a_link() {
    let cluster = Cluster::new();
    cluster.share(&[("frame", 5), ("mixed/theirs", 5)]);
    let cap = grant_following(&cluster, "--reads 999");
    let mut watching = watch(&cluster, &format!("{cap} out --delete"));
    await_line(&cluster, "version 1:");
    shell(
        &cluster,
        "cd out; mkdir renders empty; echo mine | tee renders/1 mixed/mine notes first; ln -s notes link",
    );
    publish(
        &cluster,
        "ln -s frame renders; rm -r mixed; echo new | tee mixed empty first link; ln first second
        mkdir notes; echo new > notes/f",
    );
    assert!(await_line(&cluster, "version 2 is not complete").contains("and 5 more"));
    let mine = "cd out; test -d empty; cat renders/1 mixed/mine notes first link second";
    assert_eq!(shell(&cluster, mine), "mine\nmine\nmine\nmine\nmine\nnew\n");
    assert!(watching.stop());

    let refused = cluster.agent(1).refused(2, &format!("get {cap} out --replace"));
    assert!(refused.contains("`empty` (and 2 more)"), "{refused}");
    let after = "cd out; cat renders/1 mixed/mine notes/f first link";
    assert_eq!(shell(&cluster, after), "mine\nmine\nnew\nnew\nnew\n");
}

#[test]
fn deleting_spares_ignored_files_edits_and_another_shares_files() {
    let cluster = Cluster::new();
    write(cluster.path("reel/.countdownignore"), "cache/\n");
    cluster.share(&[("sh1/cut", 5), ("sh1/edited", 5), ("sh1/cache/sim", 5), ("sh2/f", 5)]);
    write(cluster.path("other/texture"), "other\n");
    cluster.admin().ok("share other --name other");
    let (cap, agent) = (grant_following(&cluster, "--reads 99"), cluster.agent(1));
    agent.ok(&format!("get {} out", cluster.admin().ok("grant other --to agent-1 --reads 9")));
    agent.ok(&format!("get {cap} out"));
    shell(&cluster, "mkdir out/sh1/cache; echo mine | tee out/sh1/cache/sim out/sh1/edited");
    publish(&cluster, "rm -r sh1 sh2");
    assert_eq!(
        agent.json(&format!("get {cap} out --delete"))["deleted"],
        json!(["sh1/cut", "sh2"])
    );
    assert_eq!(
        shell(&cluster, "cd out; cat sh1/cache/sim sh1/edited texture"),
        "mine\nmine\nother\n"
    );
}

#[test]
fn a_copy_outlasts_the_renaming_of_the_shot_that_was_granted() {
    let cluster = Cluster::new();
    cluster.share(&[("sh010/f", 5), ("sh020/p.1.exr", 5), ("sh020/p.2.exr", 5)]);
    let agent = cluster.agent(1);
    let frames = grant_following(&cluster, "--reads 99 --path sh020/p.#.exr@1-2");
    let shot = grant_following(&cluster, "--reads 99 --path sh010");
    agent.ok(&format!("get {frames} out"));
    let _watching = watch(&cluster, &format!("{shot} out --delete"));
    await_line(&cluster, "version 1:");
    publish(&cluster, "mv sh010 sh011; cd sh020; mv p.1.exr q.1.exr; mv p.2.exr q.2.exr");
    assert!(await_line(&cluster, "version 2 is not complete").contains("`sh010` is not in"));
    for cap in [&shot, &frames] {
        agent.refused(3, &format!("get {cap} out --delete"));
    }
    assert_eq!(shell(&cluster, "cat out/sh010/f out/sh020/p.?.exr | wc -c"), "15\n");
    publish(&cluster, "mv sh011 sh010");
    await_line(&cluster, "version 3:");
}

#[test]
fn a_path_that_is_not_there_fails_even_if_it_is_just_what_was_granted() {
    let cluster = Cluster::new();
    cluster.share(&[("sh010/f", 5), ("sh020/f", 5)]);
    let (cap, agent) =
        (grant_following(&cluster, "--reads 99 --path sh010 sh020"), cluster.agent(1));
    publish(&cluster, "rm -r sh010");
    for options in ["", " --dry-run", " --watch"] {
        let refused = agent.refused(3, &format!("get {cap} out{options} --path sh010 sh020"));
        assert!(refused.contains("`sh010`"), "{refused}");
    }
    let the_rest = agent.run(&format!("get {cap} out"));
    assert!(the_rest.code == 0 && the_rest.stderr.contains("`sh010`"), "{the_rest:?}");
}

#[test]
fn the_folder_that_a_share_is_served_from_is_no_copy() {
    let cluster = Cluster::new();
    cluster.share(&[("sh010/f", 5)]);
    let admin = cluster.admin();
    let cap = admin.ok("grant reel --to admin --reads 99 --follow");
    shell(&cluster, "echo unpublished > reel/new; ln -s reel alias");
    for rest in ["reel --delete", "alias --watch", "reel/sh010 --watch"] {
        assert!(admin.refused(2, &format!("get {cap} {rest}")).contains("originals"));
    }
    assert_eq!(text(&cluster, "reel/new"), "unpublished\n");
    admin.ok(&format!("get {cap} . --path sh010 --replace"));
    admin.ok(&format!("get {cap} beside --delete"));
}

/// Release 0.3 kept no record, and cached its listings as they are cached now.
#[test]
fn a_copy_that_has_no_record_goes_on_and_keeps_its_edits() {
    let cluster = Cluster::new();
    cluster.share(&[("sh1/redone", 5), ("sh1/cut", 5), ("sh1/edited", 5), ("sh1/same", 5)]);
    let (first, agent) = (cluster.grant(99), cluster.agent(1));
    agent.ok(&format!("get {first} out"));
    fs::remove_dir_all(agent.home.join("cache/copies")).ok();
    cluster.admin().ok(&format!("revoke {first}"));
    write(cluster.path("out/sh1/edited"), "mine\n");
    publish(&cluster, "cd sh1; rm cut edited; echo retake > redone");
    let cap = grant_following(&cluster, "--reads 99");
    assert!(agent.refused(2, &format!("get {cap} out --delete")).contains("--adopt"));
    assert_eq!(shell(&cluster, "cd out/sh1; cat cut redone | wc -c"), "10\n");
    let done = agent.json(&format!("get {cap} out --delete --adopt"));
    assert_eq!((&done["deleted"], &done["kept"]), (&json!(["sh1/cut"]), &json!(null)));
    assert_eq!(shell(&cluster, "cd out/sh1; cat redone edited"), "retake\nmine\n");

    // With no listings either, only the files that are up to date can be recognised.
    fs::remove_dir_all(agent.home.join("cache")).unwrap();
    publish(&cluster, "echo third > sh1/redone");
    agent.refused(2, &format!("get {cap} out --delete"));
    publish(&cluster, "rm sh1/same");
    let done = agent.json(&format!("get {cap} out --delete --adopt"));
    assert_eq!(done["deleted"], json!(["sh1/same"]));
    assert_eq!(done["kept"], json!([{"path": "sh1/redone", "kept_as": "sh1/redone.kept-1"}]));
    let texts = shell(&cluster, "cd out/sh1; cat redone redone.kept-1 edited");
    assert_eq!(texts, "third\nretake\nmine\n");
}

#[test]
fn a_version_is_complete_only_when_what_has_gone_from_the_copy_is_back() {
    let cluster = Cluster::new();
    cluster.share(&[("a/b/frame", 5), ("a/b/other", 5), ("c/d/frame", 5), ("e/frame", 5)]);
    publish(&cluster, "ln -s frame e/link");
    let _watching = watch(&cluster, &format!("{} out", grant_following(&cluster, "--reads 99")));
    await_line(&cluster, "version 2:");
    shell(&cluster, "cd out; rm -r a/b/frame c e/link");
    publish(&cluster, ": > new");
    await_line(&cluster, "version 3:");
    assert_true_copy(&cluster, "out");

    write(cluster.path("out/e/frame"), "edit\n");
    publish(&cluster, ": > newer");
    assert!(await_line(&cluster, "version 4 is not complete").contains("`e/frame`"));
}

#[test]
fn a_link_that_leads_out_of_what_is_fetched_is_named_and_not_made() {
    let cluster = Cluster::new();
    cluster.share(&[("p.1.exr", 5), ("p.3.exr", 5)]);
    publish(&cluster, "ln -s p.1.exr p.2.exr");
    let (cap, agent) =
        (grant_following(&cluster, "--reads 99 --path p.#.exr@2-3"), cluster.agent(1));
    for options in ["", " --delete"] {
        let refused = agent.refused(3, &format!("get {cap} out{options}"));
        assert!(refused.contains("`p.2.exr` is a link to `p.1.exr`"), "{refused}");
        assert_eq!(shell(&cluster, "ls out"), "p.3.exr\n");
    }
    let _watching = watch(&cluster, &format!("{cap} out"));
    await_line(&cluster, "version 2 is not complete");
    agent.ok(&format!("get {} out --path p.1.exr", cluster.grant(9)));
    await_line(&cluster, "version 2:");
    assert!(fs::read(cluster.path("out/p.2.exr")).unwrap() == noise("p.1.exr", 5));
}

#[test]
fn a_watch_keeps_no_listing_of_a_folder_that_is_gone() {
    let cluster = Cluster::new();
    cluster.share(&[("take0/in/f", 5)]);
    let cap = grant_following(&cluster, "--reads 999");
    let listings = cluster.agent(1).home.join("cache/listings").join(&cap);
    for takes in [1..6, 6..8] {
        publish(&cluster, &format!("mv take* while-stopped-{}; mkdir take", takes.start));
        let _watching = watch(&cluster, &format!("{cap} out --delete"));
        for take in takes {
            let change =
                format!("rm -rf take* while*; mkdir -p take{take}/in; : > take{take}/in/f");
            await_line(&cluster, &format!("version {}:", publish(&cluster, &change)));
            assert_eq!(fs::read_dir(&listings).unwrap().count(), 3);
        }
    }
}

#[test]
fn a_disk_that_holds_no_links_is_named_as_the_cause() {
    let cluster = Cluster::new();
    cluster.share(&[("frame", 5)]);
    publish(&cluster, "ln -s frame link");
    // Every `symlinkat` gets the answer that FAT gives.
    let like_fat = "__attribute__((constructor)) static void like_fat(void) {
        struct sock_filter rules[] = {
            BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0),
            BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_symlinkat, 0, 1),
            BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EPERM),
            BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
        };
        prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
        prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){4, rules});
    }";
    let get = with_library(&cluster, like_fat, &format!("get {} out", cluster.grant(9)));
    assert!(get.code == 2 && get.stderr.contains("cannot hold links"), "{get:?}");
    assert_eq!(shell(&cluster, "ls -A out"), "frame\n");
}

#[test]
fn a_list_that_is_far_too_long_is_refused_in_little_memory() {
    let cluster = Cluster::new();
    let ranges = (0..4000).map(|shot| format!("sh{shot}/plate.####.exr@1-8000x2\n"));
    write(cluster.path("ranges"), ranges.collect::<String>());
    let limited = |source: &str, line: &str| {
        let get = format!("{BINARY} --home homes/admin {line}");
        let script = format!("ulimit -d 1000000; {source} | timeout 100 {get}");
        let ran = Ran::of(cluster.command("sh").args(["-c", &script]), "");
        assert!(ran.code == 2 && ran.stderr.contains("the limit is"), "{source}: {ran:?}");
    };
    let endless = "seq -f sh%.0f/plate.exr 1 1e12";
    for source in ["cat ranges", "seq 2000000", endless, "cat /dev/zero"] {
        limited(source, "get 0000 out --paths-from -");
    }
    limited("seq -f node-%.0f 1 1e12", "grant reel --reads 1 --to-from -");
}

/// Runs `line` on `agent-1`, with the C in `source` loaded first.
fn with_library(cluster: &Cluster, source: &str, line: &str) -> Ran {
    let headers = "errno stdlib linux/filter linux/seccomp sys/prctl sys/syscall".split(' ');
    let includes: String = headers.map(|name| format!("#include <{name}.h>\n")).collect();
    write(cluster.path("first.c"), includes + source);
    shell(cluster, "cc -shared -fPIC -o first.so first.c");
    Ran::of(cluster.agent(1).command(line).env("LD_PRELOAD", cluster.path("first.so")), "")
}

#[test]
fn a_new_name_is_not_linked_to_a_file_of_the_users_that_has_another_mode() {
    let cluster = Cluster::new();
    shell(&cluster, "mkdir reel out; echo run > reel/a; chmod +x reel/a; ln reel/a reel/b");
    cluster.admin().ok("share reel --name reel");
    shell(&cluster, "cat reel/a > out/a; chmod 600 out/a");
    cluster.agent(1).ok(&format!("get {} out", cluster.grant(9)));
    shell(&cluster, "test -x out/b && cmp out/b reel/b && test $(stat -c %a%h out/a) = 6001");
}
