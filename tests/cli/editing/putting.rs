//! `put` from a copy replaces and deletes only what that copy has had.

use super::*;
use crate::common::copy_folder;

const TRIM: &str = "put reel ana/a --path a --replace --trim a/f.#.exr";

/// Both artists have fetched the frames 1 to 3.
fn shot() -> Cluster {
    let cluster = studio(0);
    (1..=3).for_each(|it| write(cluster.path(format!("reel/a/f.{it}.exr")), format!("frame {it}")));
    cluster.admin().ok("share reel --name reel");
    fetched(&cluster);
    cluster
}

#[test]
fn a_trim_deletes_no_frame_that_a_colleague_has_changed_or_added() {
    for frame in ["a/f.3.exr", "a/f.4.exr"] {
        let cluster = shot();
        let ana = cluster.agent(1);
        write(cluster.path("ben").join(frame), "ben's");
        cluster.agent(2).ok("submit ben");
        write(cluster.path("ana/a/f.1.exr"), "ana's");
        fs::remove_file(cluster.path("ana/a/f.3.exr")).unwrap();
        assert_says(&ana.refused(2, TRIM), &[frame, "agent-2"]);
        assert_eq!(ana.ok(&format!("cat reel {frame}")), "ben's");

        ana.ok(&format!("get reel ana --delete --path {frame}"));
        fs::remove_file(cluster.path("ana").join(frame)).unwrap();
        ana.ok(TRIM);
        assert!(!cluster.path("reel").join(frame).exists());
    }
}

#[test]
fn a_fetched_file_that_nobody_has_touched_is_not_brought_back() {
    let cluster = shot();
    let ana = cluster.agent(1);
    ana.ok("put reel ana");
    fs::remove_file(cluster.path("reel/a/f.2.exr")).unwrap();
    cluster.admin().ok("share reel --name reel");
    assert_says(&ana.refused(2, "put reel ana"), &["a/f.2.exr"]);
    write(cluster.path("ana/a/f.4.exr"), "new");
    assert_says(&ana.refused(2, "put reel ana --trim a/f.#.exr"), &["a/f.2.exr"]);
    assert!(!cluster.path("reel/a/f.2.exr").exists());
    ana.ok(&format!("{TRIM} --allow-revert"));
    assert_eq!(text(&cluster, "reel/a/f.2.exr"), "frame 2");
}

#[test]
fn an_index_that_has_lost_rows_permits_no_more_than_a_whole_one() {
    let cluster = shot();
    write(cluster.path("ben/a/one"), "ben's");
    cluster.agent(2).ok("submit ben");
    write(cluster.path("ana/a/one"), "ana's");
    let indexes = fs::read_dir(cluster.path("homes/agent-1/cache/indexes")).unwrap();
    let index = indexes.map(|it| it.unwrap().path()).next().unwrap();
    let whole = fs::read(&index).unwrap();
    for rest in [&whole[..17], &vec![0; whole.len()], &[]] {
        fs::write(&index, rest).unwrap();
        assert_says(&cluster.agent(1).refused(2, "put reel ana --replace"), &["a/one"]);
    }
}

#[test]
fn a_copy_of_a_fetched_folder_has_that_ones_bases() {
    let cluster = shot();
    let ana = cluster.agent(1);
    write(cluster.path("ben/a/one"), "ben's");
    cluster.agent(2).ok("submit ben");
    copy_folder(&cluster.path("ana/a"), &cluster.path("copied"));
    fs::remove_dir_all(cluster.path("ana")).unwrap();
    write(cluster.path("copied/one"), "ana's");
    assert_says(&ana.refused(2, "put reel copied --path a --replace"), &["a/one", "agent-2"]);
    fs::remove_file(cluster.path("copied/one")).unwrap();
    write(cluster.path("copied/two"), "ana's");
    ana.ok("put reel copied --path a --replace");

    // A folder that has nothing of the copy is none.
    write(cluster.path("render/one"), "a render");
    ana.ok("put reel render --path a --replace");
    assert_eq!([text(&cluster, "reel/a/one"), text(&cluster, "reel/a/two")], ["a render", "ana's"]);
}
