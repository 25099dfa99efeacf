//! `submit` deletes folders and links, and puts one kind of thing in another's place.

use std::os::unix::fs::symlink;

use super::*;

/// The owner's folder is just as the share has it.
fn assert_in_step(cluster: &Cluster) {
    let before = cluster.admin().ok("ls reel a");
    let ran = cluster.admin().run("share reel --name reel");
    assert!(ran.code == 0 && !ran.stderr.contains("behind"), "{ran:?}");
    assert_eq!(cluster.admin().ok("ls reel a"), before);
}

#[test]
fn a_renamed_or_deleted_folder_leaves_the_share_unless_a_colleague_has_added_to_it() {
    let cluster = studio(0);
    ["v1/deep/f", "v1/g", "kept/f"]
        .into_iter()
        .for_each(|it| write(cluster.path("reel/a").join(it), it));
    fs::create_dir(cluster.path("reel/a/empty")).unwrap();
    cluster.admin().ok("share reel --name reel");
    let (_, ana, ben) = (fetched(&cluster), cluster.agent(1), cluster.agent(2));
    write(cluster.path("ben/a/kept/new"), "ben's");
    ben.ok("submit ben");

    fs::remove_dir(cluster.path("ana/a/empty")).unwrap();
    assert_says(&ana.refused(2, "submit ana"), &["a/empty", "--delete"]);
    rename(&cluster, "ana/a/v1", "ana/a/v2");
    fs::remove_dir_all(cluster.path("ana/a/kept")).unwrap();
    assert_eq!(ana.ok("submit ana --delete"), "submitted: 2 renamed, 2 deleted");
    assert_eq!([ana.ok("ls reel a"), ana.ok("ls reel a/kept")], ["kept/\none\ntwo\nv2/", "new"]);
    assert_eq!(ana.ok("submit ana"), "nothing has changed");
    ben.ok("get reel ben --delete");
    assert!(["ben/a/v1", "reel/a/v1", "ben/a/empty"].iter().all(|it| !cluster.path(it).exists()));
    assert_in_step(&cluster);

    // The granted folder itself stays.
    fs::remove_dir_all(cluster.path("ben/a")).unwrap();
    ben.ok("submit ben --delete");
    assert_eq!(ana.ok("ls reel a"), "");
    cluster.admin().ok("prune reel --keep 1");
    assert_eq!(fs::read_dir(cluster.path("reel/a")).unwrap().count(), 0);
}

#[test]
fn a_file_and_a_folder_take_each_others_names_in_one_version() {
    let cluster = studio(0);
    write(cluster.path("reel/a/take/deep/frame"), "frame");
    cluster.admin().ok("share reel --name reel");
    let (_, ana, ben) = (fetched(&cluster), cluster.agent(1), cluster.agent(2));
    fs::remove_dir_all(cluster.path("ana/a/take")).unwrap();
    write(cluster.path("ana/a/take"), "movie");
    ["ana/a/one", "ana/a/two"]
        .into_iter()
        .for_each(|it| fs::remove_file(cluster.path(it)).unwrap());
    write(cluster.path("ana/a/one/deep/f"), "below");
    fs::create_dir(cluster.path("ana/a/two")).unwrap();
    assert_says(&ana.refused(2, "submit ana"), &["a/one", "a/two", "a/take/deep/frame"]);
    ana.ok("submit ana --delete");
    assert_eq!(
        [ana.ok("ls reel a"), ana.ok("submit ana")],
        ["one/\ntake\ntwo/", "nothing has changed"]
    );
    assert_in_step(&cluster);
    ben.ok("get reel ben --delete");
    assert_eq!(
        [text(&cluster, "ben/a/take"), text(&cluster, "ben/a/one/deep/f")],
        ["movie", "below"]
    );

    // No file takes the name of a folder that has a colleague's work.
    write(cluster.path("ben/a/two/new"), "ben's");
    ben.ok("submit ben");
    fs::remove_dir(cluster.path("ana/a/two")).unwrap();
    write(cluster.path("ana/a/two"), "a file again");
    assert_says(&ana.refused(2, "submit ana --delete"), &["a/two"]);
    assert_eq!(text(&cluster, "reel/a/two/new"), "ben's");
}

#[test]
fn a_link_is_deleted_or_replaced_only_while_it_leads_where_it_did() {
    let cluster = studio(0);
    let link =
        |target: &str, name: &str| symlink(target, cluster.path("reel/a").join(name)).unwrap();
    ["gone", "replaced", "latest"].into_iter().for_each(|it| link("one", it));
    cluster.admin().ok("share reel --name reel");
    let (_, ana) = (fetched(&cluster), cluster.agent(1));
    for path in ["ana/a/gone", "ana/a/replaced", "reel/a/latest"] {
        fs::remove_file(cluster.path(path)).unwrap();
    }
    link("two", "latest");
    cluster.admin().ok("share reel --name reel");
    write(cluster.path("ana/a/replaced"), "a file");
    assert_says(&ana.refused(2, "submit ana"), &["a/gone", "--delete"]);
    assert_eq!(ana.ok("submit ana --delete"), "submitted: 1 changed, 1 deleted");
    assert_eq!([text(&cluster, "reel/a/one"), ana.ok("cat reel a/replaced")], ["a/one", "a file"]);
    assert_in_step(&cluster);

    fs::remove_file(cluster.path("ana/a/latest")).unwrap();
    assert_says(&ana.refused(2, "submit ana --delete"), &["`admin` has changed `a/latest`"]);
    assert!(
        cluster.path("reel/a/latest").is_symlink() && !cluster.path("reel/a/gone").is_symlink()
    );
}

#[test]
fn a_deleted_folders_files_stay_as_closed_as_it_was() {
    use std::os::unix::fs::PermissionsExt;
    let cluster = studio(0);
    crate::true_copies::shell(
        &cluster,
        "chmod 644 reel/[ab]/*; chmod 700 reel/a; chmod 755 reel/b",
    );
    cluster.share(&["1", "2", "3", "4"].map(|it| (it, 1)));
    cluster.admin().ok("grant reel --to agent-1 --edit --reads 1k --writes 100");
    cluster.agent(1).ok("get reel ana --delete");
    ["ana/a", "ana/b"].iter().for_each(|it| fs::remove_dir_all(cluster.path(it)).unwrap());
    cluster.agent(1).ok("submit ana --delete");
    let kept = crate::writes::kept(&cluster.path("reel"), "replaced").into_keys();
    let mode = |it: &std::path::Path| it.metadata().unwrap().permissions().mode() & 0o777;
    let mut modes = Vec::from_iter(kept.map(|it| (fs::read_to_string(&it).unwrap(), mode(&it))));
    modes.sort();
    assert_eq!(Vec::from_iter(modes.iter().map(|it| it.1)), [0o600, 0o600, 0o644, 0o644]);
}

#[test]
fn a_moved_file_is_made_anew_only_in_a_folder_that_gives_it_another_group() {
    use std::os::unix::fs::MetadataExt;
    let cluster = studio(0);
    crate::true_copies::shell(&cluster, "chmod g-s reel/a reel/b; chmod g+s reel/c");
    cluster.admin().ok("grant reel --to agent-1 --edit --reads 1k --writes 100");
    cluster.agent(1).ok("get reel ana --delete");
    let inode = |it: &str| cluster.path(it).metadata().unwrap().ino();
    let before = ["reel/a/one", "reel/a/two"].map(inode);
    rename(&cluster, "ana/a/one", "ana/b/moved");
    rename(&cluster, "ana/a/two", "ana/c/moved");
    cluster.agent(1).ok("submit ana --delete");
    assert_eq!(
        ["reel/b/moved", "reel/c/moved"].map(|it| before.contains(&inode(it))),
        [true, false]
    );
}
