//! A delivery is one version: its files, its deletions and what each path must still have.

use std::fs;

use countdown_client::{Change, Client, Delivered, Put};
use countdown_model::delivery::Replace;
use countdown_model::{Hash, Outcome, Refusal, SharePath};

use super::faults::inject;
use super::{grant, kept, names, newest, published, put, receiving, served, staged_bytes};
use crate::common::{
    Cluster, MIB, Process, Ran, assert_same_folders, eventually, noise, skip, write,
};

const SHARE: &str = "share reel --name reel";

fn path(text: &str) -> SharePath {
    text.parse().unwrap()
}

fn has(text: &str) -> Replace {
    Replace::If(Hash(blake3::hash(text.as_bytes()).into()))
}

/// `agent-1` delivers each text at its path. Without one it deletes the file.
async fn deliver(
    cluster: &Cluster,
    cap: &str,
    wishes: &[(&str, Option<&str>, Replace)],
    options: Put<'_>,
) -> Result<Delivered, Refusal> {
    let (client, cap) = (Client::open(&cluster.agent(1).home).unwrap(), cap.parse().unwrap());
    let mut changes = Vec::new();
    for (at, &(to, text, replace)) in wishes.iter().enumerate() {
        let local = cluster.path(format!("local{at}"));
        write(&local, text.unwrap_or_default());
        changes.extend(match text {
            Some(_) => client.plan(cap, &local, &path(to), replace).await?,
            None => vec![Change::deletion(&path(to), replace)],
        });
    }
    // A program may spawn it.
    futures::FutureExt::boxed(client.deliver(cap, changes, options)).await
}

#[test]
fn a_take_and_its_retake_are_one_version_each_and_leave_share_nothing_to_do() {
    let cluster = receiving(1);
    cluster.admin().ok("mirror add reel --to peer-1");
    let cap = grant(&cluster, "9999");
    for take in ["a", "b"] {
        for frame in 0..60 {
            write(cluster.path(format!("out/f.{frame}")), noise(take, MIB + frame));
        }
        let before = newest(&cluster);
        cluster.agent(1).ok(&format!("put {cap} out --path sh1/render --wait"));
        assert_eq!(cluster.admin().json(SHARE)["hashed_bytes"], 0);
        assert_eq!(newest(&cluster), before + 1);
    }
}

#[test]
fn a_count_that_runs_out_publishes_nothing_and_the_repeat_pays_for_just_the_rest() {
    let cluster = receiving(0);
    (0..10).for_each(|at| write(cluster.path(format!("out/{at}")), "frame"));
    let (cap, before) = (grant(&cluster, "9"), newest(&cluster));
    let line = &format!("put {cap} out --path sh1/v1");
    // The last two units are for the folders.
    for more in [12, 1] {
        cluster.agent(1).refused(5, line);
        assert_eq!((newest(&cluster), names(&cluster, "reel")), (before, vec!["plate".into()]));
        cluster.admin().ok(&format!("top-up {cap} --writes {more}"));
    }
    cluster.agent(1).ok(line);
    assert_same_folders(&cluster.path("out"), &cluster.path("reel/sh1/v1"));
    assert_eq!(served(&cluster, &cap), 22);
}

#[test]
fn one_taken_name_stops_all_of_a_delivery() {
    let cluster = receiving(0);
    ["a", "plate", "z"].iter().for_each(|name| write(cluster.path("out").join(name), "new"));
    let line = format!("put {} out", grant(&cluster, "99 --overwrite"));
    let refused = cluster.agent(1).refused(2, &line);
    assert!(refused.contains("nothing was published: `plate` is taken"), "{refused}");
    assert!(names(&cluster, "reel") == ["plate"] && published(&cluster, "a").is_none());
    assert_eq!(cluster.agent(1).json(&format!("{line} --replace"))["files"], 3);
}

#[test]
fn a_delivery_of_more_paths_than_a_scope_can_name_is_one_version() {
    let cluster = receiving(0);
    (0..4_200).for_each(|at| write(cluster.path(format!("out/{}/{at}", at % 2)), ""));
    let before = newest(&cluster);
    cluster.agent(1).ok(&format!("put {} out", grant(&cluster, "4202")));
    assert_eq!(newest(&cluster), before + 1);
    assert_eq!(cluster.admin().json("shares")[0]["files"], 4_201);
}

#[test]
fn each_name_keeps_its_writers_spelling_unless_the_folder_has_it_in_another() {
    let cluster = receiving(0);
    cluster.share(&[("d\u{e9}j\u{e0}/old", 1)]);
    let files = ["cafe\u{301}/the\u{301}.png", "cafe\u{301}/n\u{e9}e", "de\u{301}ja\u{300}/new"];
    let cap = grant(&cluster, "99");
    for take in ["one", "two"] {
        files.iter().for_each(|it| write(cluster.path("out").join(it), take));
        cluster.agent(1).ok(&format!("put {cap} out"));
    }
    assert_eq!(put(&cluster, &cap, "x", "typed-e\u{301}").code, 0);
    let before = newest(&cluster);
    cluster.admin().ok(SHARE);
    assert_eq!(newest(&cluster), before);
    cluster.agent(1).ok(&format!("get {} copy", cluster.grant(99)));
    for top in ["reel", "copy"] {
        assert_eq!(
            names(&cluster, top),
            ["cafe\u{301}", "d\u{e9}j\u{e0}", "plate", "typed-e\u{301}"]
        );
        assert_eq!(names(&cluster, &format!("{top}/cafe\u{301}")), ["n\u{e9}e", "the\u{301}.png"]);
    }
}

#[test]
fn readers_get_a_committed_file_before_it_has_its_name_and_after() {
    let cluster = receiving(0);
    let (cap, name) = (grant(&cluster, "99"), "the\u{301}");
    assert_eq!(put(&cluster, &cap, "one", name).code, 0);
    // The second stall comes between the renames and the library's note of them.
    for (text, call) in [("two", "renameat2"), ("six", "renameat")] {
        let Some(stall) = inject(&cluster, &format!("{call}:delay_enter=600s"), Some("reel"))
        else {
            return skip("strace, and leave to attach it");
        };
        let before = newest(&cluster);
        write(cluster.path(name), text);
        let mut writer =
            Process::spawn(&mut cluster.agent(1).command(&format!("put {cap} {name}")));
        let is_named = || fs::read(cluster.path("reel").join(name)).unwrap() == text.as_bytes();
        eventually("it is committed", || {
            (newest(&cluster) > before && is_named() == (text == "six")).then_some(())
        });
        assert_eq!(published(&cluster, name).unwrap(), text.as_bytes());
        assert!(writer.is_running());
        drop(stall);
        assert_eq!(eventually("the put ends", || writer.exit_code()), 0);
    }
}

#[tokio::test]
async fn a_deletion_costs_a_unit_and_needs_the_right_to_replace() {
    let cluster = receiving(0);
    cluster.share(&[("folder/f", 1)]);
    let [weak, strong] = ["99", "99 --overwrite"].map(|it| grant(&cluster, it));
    assert_eq!(put(&cluster, &weak, "own", "own").code, 0);
    for (cap, path, replace, deleted) in [
        (&weak, "plate", Replace::Any, None),
        (&strong, "plate", Replace::Own, None),
        (&strong, "plate", has("another"), None),
        (&strong, "folder", Replace::Any, None),
        (&weak, "own", Replace::Own, Some(1)),
        (&weak, "own", Replace::Own, Some(0)),
        (&strong, "plate", Replace::Any, Some(1)),
    ] {
        let delivered = deliver(&cluster, cap, &[(path, None, replace)], Put::default()).await;
        let expected = deleted.ok_or(Outcome::BadInput);
        assert_eq!(
            delivered.map(|it| it.deleted).map_err(|it| it.outcome()),
            expected,
            "{path} {replace:?}"
        );
    }
    assert_eq!([served(&cluster, &weak), served(&cluster, &strong)], [2 + 3, 4]);
    assert_eq!(names(&cluster, "reel"), ["folder"]);
    assert_eq!(cluster.admin().json("shares")[0]["files"], 1);
    assert_eq!(kept(&cluster.path("reel"), "replaced").len(), 2);
}

#[tokio::test]
async fn a_commit_needs_each_path_to_be_as_expected_in_the_folder_and_in_the_share() {
    let cluster = receiving(0);
    ["edited", "deleted", "drafted"]
        .iter()
        .for_each(|it| write(cluster.path("reel").join(it), "old"));
    cluster.admin().ok(SHARE);
    write(cluster.path("reel/drafted"), "a draft");
    let (cap, before) = (grant(&cluster, "99 --overwrite"), newest(&cluster));
    let sound = [
        ("added", Some("new"), Replace::Nothing),
        ("edited", Some("new"), has("old")),
        ("deleted", None, has("old")),
    ];
    let options = Put { message: "fix the edge", ..Put::default() };
    for unsound in [
        ("plate", Some("new"), Replace::Nothing),
        ("absent", Some("new"), has("old")),
        ("drafted", Some("new"), has("old")),
        ("drafted", Some("new"), has("a draft")),
        ("drafted", None, has("a draft")),
    ] {
        let refusal =
            deliver(&cluster, &cap, &[&sound[..], &[unsound]].concat(), options).await.unwrap_err();
        assert!(refusal.to_string().contains(&format!("`{}`", unsound.0)), "{refusal}");
        assert_eq!(newest(&cluster), before);
        assert_eq!(names(&cluster, "reel"), ["deleted", "drafted", "edited", "plate"]);
    }
    let delivered = deliver(&cluster, &cap, &sound, options).await.unwrap();
    assert_eq!((delivered.files, delivered.deleted, newest(&cluster)), (2, 1, before + 1));
    let owner = Client::open(&cluster.admin().home).unwrap();
    let [(author, delivery)] =
        &owner.authors("reel".parse().unwrap(), before + 1).await.unwrap()[..]
    else {
        panic!()
    };
    assert_eq!((author.as_str(), &*delivery.message), ("agent-1", "fix the edge"));
    assert_eq!(deliver(&cluster, &cap, &sound, options).await.unwrap().unchanged, 2);
    cluster.admin().ok(SHARE);
    let expected = [Some(b"new".into()), Some(b"new".into()), None];
    assert_eq!(sound.map(|it| published(&cluster, it.0)), expected);
}

#[tokio::test]
async fn a_retake_is_told_of_the_frames_that_it_leaves_and_can_delete_them() {
    let cluster = receiving(0);
    cluster.share(&[("r/b.9.exr", 1)]);
    let cap = grant(&cluster, "99");
    let take = async |text, paths: &[&'static str], options| {
        let wishes = Vec::from_iter(paths.iter().map(|it| (*it, Some(text), Replace::Own)));
        deliver(&cluster, &cap, &wishes, options).await.unwrap()
    };
    let first =
        take("old", &["r/b.1.exr", "r/b.2.exr", "r/b.3.exr", "r/c.2.exr"], Put::default()).await;
    assert_eq!(first.left, []);
    assert_eq!(
        take("new", &["r/b.1.exr"], Put::default()).await.left,
        ["r/b.2.exr", "r/b.3.exr"].map(path)
    );

    let last = countdown_model::Scope::parse(["r/b.%d.exr@3-8"]).unwrap();
    let before = newest(&cluster);
    let trimmed = take("newer", &["r/b.1.exr"], Put { trim: Some(&last), ..Put::default() }).await;
    assert_eq!(
        (trimmed.deleted, trimmed.left, newest(&cluster)),
        (1, vec![path("r/b.2.exr")], before + 1)
    );
    assert_eq!(names(&cluster, "reel/r"), ["b.1.exr", "b.2.exr", "b.9.exr", "c.2.exr"]);
}

#[test]
fn a_disk_that_cannot_rename_is_refused_before_anything_is_published() {
    let cluster = receiving(0);
    let (cap, before) = (grant(&cluster, "99"), newest(&cluster));
    let Some(_unfit) = inject(&cluster, "renameat2:error=EPERM", Some("reel")) else {
        return skip("strace, and leave to attach it");
    };
    let ran = put(&cluster, &cap, "frame", "f");
    assert!(ran.code == 6 && ran.stderr.contains("cannot take deliveries"), "{ran:?}");
    assert_eq!((newest(&cluster), served(&cluster, &cap)), (before, 0));
    assert_eq!(fs::read_dir(cluster.path("reel")).unwrap().count(), ["plate", ".countdown"].len());
}

#[test]
fn a_folder_that_takes_no_name_holds_up_no_other_delivery_of_its_version() {
    let cluster = receiving(0);
    cluster.share(&[("a/old", 1), ("z/old", 1)]);
    let cap = grant(&cluster, "99");
    assert_eq!(put(&cluster, &cap, "frame", "first").code, 0);
    let Some(closed) = inject(&cluster, "renameat2:error=EIO", Some("reel/a")) else {
        return skip("strace, and leave to attach it");
    };
    let turn = fs::File::create(cluster.path("homes/admin/publishing-reel.lock")).unwrap();
    let turn = countdown_host::Turn::take(turn).unwrap();
    let jobs = [(1, "a/f"), (2, "z/f")].map(|(count, path)| {
        let job = Process::spawn(
            &mut cluster.agent(1).command(&format!("put {cap} local --path {path}")),
        );
        eventually("it is staged", || (staged_bytes(&cluster) == 5 * count).then_some(()));
        job
    });
    drop(turn);
    assert_eq!(jobs.map(|mut job| eventually("the put ends", || job.exit_code())), [6, 0]);
    assert_eq!(put(&cluster, &cap, "retake", "z/f").code, 0);
    assert_eq!(published(&cluster, "a/f").unwrap(), b"frame");
    // Nor can `share` give the file its name.
    let (share, mut strace) =
        (cluster.admin().command("share reel --name reel"), cluster.command("strace"));
    strace.args(["-fo/dev/null", "-einject=renameat2:error=EIO", "-P"]).arg(cluster.path("reel/a"));
    let ran = Ran::of(strace.arg(share.get_program()).args(share.get_args()), "");
    assert!(ran.stderr.contains("cannot settle") && !ran.stderr.contains("has lost"), "{ran:?}");
    drop(closed);
    eventually("it gets its name", || fs::read(cluster.path("reel/a/f")).ok());
}

#[test]
fn what_a_kill_leaves_of_a_disks_trial_goes_with_the_capability() {
    let cluster = receiving(0);
    let cap = grant(&cluster, "9");
    let Some(strace) = inject(&cluster, "renameat2:signal=KILL", Some("reel")) else {
        return skip("strace, and leave to attach it");
    };
    write(cluster.path("f"), "frame");
    super::faults::put_until_killed(&cluster, strace, &format!("put {cap} f"));
    let others =
        || fs::read_dir(cluster.path("reel")).unwrap().count() - ["plate", ".countdown"].len();
    assert_eq!(others(), 2);
    cluster.restart("admin");
    cluster.admin().ok(&format!("revoke {cap}"));
    eventually("they are deleted", || (others() == 0).then_some(()));
}
