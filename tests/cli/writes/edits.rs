//! The `put` of a fetched folder sends only its user's changes, and undoes nobody else's.

use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};

use crate::common::{Cluster, Ran, eventually, write};

/// `agent-1` and `agent-2` have each fetched all of `reel`, into `w1` and `w2`, and may overwrite `comp`.
struct Artists {
    cluster: Cluster,
    reads: [String; 2],
    writes: [String; 2],
}

impl Artists {
    fn new() -> Self {
        let cluster = Cluster::with(0, 2);
        for name in ["comp/a.nk", "comp/b.nk", "plates/p.exr"] {
            write(cluster.path("reel").join(name), "first");
        }
        symlink("../plates/p.exr", cluster.path("reel/comp/plate")).unwrap();
        fs::create_dir(cluster.path("reel/hollow")).unwrap();
        cluster.admin().ok("share reel --name reel");
        cluster.admin().ok("receive reel");
        let grant = |terms: &str| {
            [1, 2].map(|it| cluster.admin().ok(&format!("grant reel --to agent-{it} {terms}")))
        };
        let reads = grant("--reads 999 --follow");
        let writes = grant("--writes 999 --overwrite --path comp");
        let artists = Self { cluster, reads, writes };
        (1..=2).for_each(|artist| assert_eq!(artists.get(artist).code, 0));
        artists
    }

    fn get(&self, artist: usize) -> Ran {
        let line = format!("get {} w{artist} --delete", self.reads[artist - 1]);
        self.cluster.agent(artist).once_available(&line)
    }

    /// A reader may hear of a version a moment after its writer.
    fn update(&self, artist: usize, path: &str, text: &str) {
        let local = self.cluster.path(format!("w{artist}/{path}"));
        eventually("the copy is updated", || {
            (self.get(artist).code == 0 && fs::read(&local).unwrap() == text.as_bytes())
                .then_some(())
        });
    }

    fn edit(&self, path: &str, text: &str) {
        write(self.cluster.path(path), text);
    }

    fn put(&self, artist: usize, rest: &str) -> Ran {
        self.cluster.agent(artist).run(&format!("put {} {rest}", self.writes[artist - 1]))
    }

    fn delivers(&self, artist: usize, rest: &str) {
        let ran = self.put(artist, rest);
        assert_eq!(ran.code, 0, "{ran:?}");
    }

    fn shared(&self) -> [String; 2] {
        ["a.nk", "b.nk"]
            .map(|it| fs::read_to_string(self.cluster.path("reel/comp").join(it)).unwrap())
    }
}

#[test]
fn a_file_that_was_not_changed_is_not_sent() {
    let artists = Artists::new();
    artists.edit("w2/comp/b.nk", "ben");
    artists.delivers(2, "w2 --replace");
    artists.edit("w1/comp/a.nk", "ana");
    assert_eq!(artists.put(1, "w1").code, 2, "another's file still needs --replace");
    let ran = artists.put(1, "w1 --replace");
    assert!(String::from_utf8_lossy(&ran.stdout).contains("did not send 2 files"), "{ran:?}");
    assert_eq!(artists.shared(), ["ana", "ben"]);

    // A part of the copy, a copy that has moved, and a return to the fetched bytes.
    artists.edit("w1/comp/a.nk", "again");
    artists.delivers(1, "w1/comp --path comp --replace");
    fs::rename(artists.cluster.path("w1"), artists.cluster.path("moved")).unwrap();
    artists.edit("moved/comp/a.nk", "first");
    artists.delivers(1, "moved --replace");
    assert_eq!(artists.shared(), ["first", "ben"]);
}

#[test]
fn a_file_that_was_put_never_undoes_a_later_edit() {
    let artists = Artists::new();
    artists.edit("w1/comp/a.nk", "ana");
    artists.edit("w1/comp/new.nk", "ana");
    artists.delivers(1, "w1 --replace");
    artists.delivers(1, "w1 --replace");
    artists.update(2, "comp/a.nk", "ana");
    artists.edit("w2/comp/a.nk", "ben");
    artists.edit("w2/comp/new.nk", "ben");
    artists.delivers(2, "w2 --replace");
    artists.edit("w1/comp/b.nk", "ana");
    assert_eq!(artists.put(1, "w1 --replace").code, 2);
    assert_eq!(artists.shared(), ["ben", "first"]);
    artists.delivers(1, "w1/comp/b.nk --path comp/ --replace");
    assert_eq!(artists.shared(), ["ben", "ana"]);
    assert_eq!(fs::read(artists.cluster.path("reel/comp/new.nk")).unwrap(), b"ben");
}

#[test]
fn a_return_to_the_bytes_from_before_an_update_is_an_edit() {
    let artists = Artists::new();
    artists.edit("w1/comp/a.nk", "ana");
    artists.delivers(1, "w1 --replace");
    artists.update(2, "comp/a.nk", "ana");
    artists.edit("w2/comp/a.nk", "first");
    artists.edit("w2/comp/b.nk", "ben");
    // It looks just like a backup that was copied over the folder.
    let asked = artists.put(2, "w2 --replace");
    assert!(asked.code == 2 && asked.stderr.contains("`comp/a.nk`"), "{asked:?}");
    artists.delivers(2, "w2 --replace --allow-revert");
    assert_eq!(artists.shared(), ["first", "ben"]);
}

#[test]
fn an_edit_replaces_only_the_version_that_was_fetched() {
    let artists = Artists::new();
    artists.edit("w2/comp/a.nk", "ben");
    artists.delivers(2, "w2 --replace");
    assert_eq!(
        artists.put(1, "w1 --replace").code,
        2,
        "with no edit, it cannot go back in silence"
    );
    artists.edit("w1/comp/a.nk", "ana");
    artists.edit("w1/comp/b.nk", "ana");
    for rest in ["w1 --replace", "w1/comp/a.nk --path comp/ --replace"] {
        let ran = artists.put(1, rest);
        assert!(ran.code == 2 && ran.stderr.contains("comp/a.nk"), "{ran:?}");
        // Her edit stays, and is still not built on his.
        assert_eq!(artists.get(1).code, 2);
    }
    assert_eq!(artists.shared(), ["ben", "first"]);

    artists.edit("w1/comp/a.nk", "merged");
    artists.delivers(1, &format!("w1/comp/a.nk --path comp/ --if {}", blake3::hash(b"ben")));
    artists.delivers(1, "w1 --replace");
    assert_eq!(artists.shared(), ["merged", "ana"]);
}

#[test]
fn a_new_mode_is_an_edit_and_no_edit_is_left_out_in_silence() {
    let artists = Artists::new();
    let path = |name| artists.cluster.path(name);
    fs::set_permissions(path("w1/comp/a.nk"), fs::Permissions::from_mode(0o755)).unwrap();
    artists.edit("w1/comp/b.nk", "ana");
    artists.delivers(1, "w1 --replace");
    assert_ne!(path("reel/comp/a.nk").metadata().unwrap().permissions().mode() & 0o100, 0);

    artists.edit("w1/plates/p.exr", "outside her paths");
    assert_eq!(artists.put(1, "w1 --replace").code, 4);
    fs::remove_file(path("w2/comp/plate")).unwrap();
    symlink("b.nk", path("w2/comp/plate")).unwrap();
    assert_eq!(artists.put(2, "w2 --replace").code, 2);
}

#[test]
fn fetched_files_that_go_to_another_path_are_all_sent() {
    let artists = Artists::new();
    artists.delivers(1, "w1/plates --path comp/plates");
    assert!(artists.cluster.path("reel/comp/plates/p.exr").exists());
}

#[test]
fn the_users_own_work_is_never_left_out() {
    let artists = Artists::new();
    for name in ["frame", "log"] {
        artists.edit(&format!("w1/comp/{name}"), "ana");
    }
    artists.delivers(1, "w1");
    for log in ["ana", "another log"] {
        fs::remove_file(artists.cluster.path("reel/comp/frame")).unwrap();
        artists.cluster.admin().ok("share reel --name reel");
        artists.edit("w1/comp/log", log);
        assert_eq!(artists.put(1, "w1 --replace").code, 2, "somebody has deleted that version");
        artists.delivers(1, "w1");
        assert!(artists.cluster.path("reel/comp/frame").exists());
    }
}

#[test]
fn a_deleted_file_can_be_put_back_from_a_copy() {
    let artists = Artists::new();
    fs::remove_file(artists.cluster.path("reel/comp/a.nk")).unwrap();
    artists.cluster.admin().ok("share reel --name reel");
    artists.delivers(1, "w1/comp/a.nk --path comp/");
    assert_eq!(artists.shared(), ["first", "first"]);
}

#[test]
fn another_folder_at_a_copys_path_has_no_file_left_out() {
    let artists = Artists::new();
    artists.edit("w2/comp/a.nk", "ben");
    artists.delivers(2, "w2 --replace");
    fs::rename(artists.cluster.path("w1"), artists.cluster.path("earlier")).unwrap();
    artists.edit("w1/comp/a.nk", "first");
    artists.edit("w1/comp/b.nk", "ana");
    let ran = artists.put(1, "w1 --replace");
    assert!(ran.code == 2 && ran.stderr.contains("comp/a.nk"), "{ran:?}");
    assert_eq!(artists.shared(), ["ben", "first"]);
}

#[test]
fn a_put_that_fails_once_it_is_published_can_be_repeated_and_undone() {
    let artists = Artists::new();
    artists.edit("w2/comp/new.nk", "ben");
    artists.delivers(2, "w2");
    artists.update(1, "comp/new.nk", "ben");
    artists.edit("w2/comp/new.nk", "ben again");
    artists.delivers(2, "w2");

    artists.edit("w1/comp/a.nk", "a slip");
    assert_eq!(artists.put(1, "w1 --replace --wait").code, 6, "there is no mirror");
    artists.delivers(1, "w1 --replace");
    artists.edit("w1/comp/b.nk", "a slip");
    assert_eq!(artists.put(1, "w1 --replace --wait").code, 6);
    artists.edit("w1/comp/a.nk", "ana");
    artists.edit("w1/comp/b.nk", "first");
    artists.delivers(1, "w1 --replace");
    assert_eq!(artists.shared(), ["ana", "first"]);
}

/// A `put` that is killed, or loses its receiver, cannot tell whether its edit was published.
#[test]
fn an_edit_that_was_offered_and_then_undone_is_not_left_out() {
    let artists = Artists::new();
    artists.edit("w1/comp/a.nk", "a slip");
    assert_eq!(artists.put(1, "w1").code, 2);
    artists.edit("elsewhere", "a slip");
    artists.delivers(1, "elsewhere --path comp/a.nk --replace");
    artists.edit("w1/comp/a.nk", "first");
    artists.edit("w1/comp/b.nk", "ana");
    assert_eq!(artists.put(1, "w1 --replace").code, 2);
}

#[test]
fn a_new_name_replaces_no_file_that_a_colleague_has_put_there() {
    let artists = Artists::new();
    for name in ["comp/new.nk", "comp/v2/new.nk"] {
        artists.edit(&format!("w2/{name}"), "ben");
        artists.delivers(2, "w2 --replace");
        artists.edit(&format!("w1/{name}"), "ana");
        for rest in ["w1 --replace".into(), format!("w1/{name} --path {name} --replace")] {
            let ran = artists.put(1, &rest);
            assert!(ran.code == 2 && ran.stderr.contains("`get` the folder"), "{ran:?}");
        }
        let shared = || fs::read(artists.cluster.path("reel").join(name)).unwrap();
        assert_eq!(shared(), b"ben");

        fs::rename(artists.cluster.path("w1").join(name), artists.cluster.path("mine")).unwrap();
        artists.delivers(1, &format!("mine --path {name} --replace"));
        assert_eq!(shared(), b"ana");
        fs::remove_file(artists.cluster.path("w2").join(name)).unwrap();
    }
}

#[test]
fn a_folder_that_is_made_again_has_looked_nowhere_unless_it_has_the_fetched_files() {
    let artists = Artists::new();
    artists.edit("w2/comp/new.nk", "theirs");
    artists.delivers(2, "w2 --replace");
    let run = |script| {
        assert!(artists.cluster.command("sh").args(["-ec", script]).status().unwrap().success());
    };
    run("mv w1 old; cp -a old w1; echo mine > w1/comp/new.nk");
    let put = format!("put {} w1 --replace", artists.writes[0]);
    assert!(artists.cluster.agent(1).refused(2, &put).contains("has not fetched"));
    run("mv w1 older; mkdir -p w1/comp; echo render > w1/comp/new.nk");
    artists.delivers(1, "w1 --replace");
}

#[test]
fn a_job_that_fetched_only_its_plates_replaces_an_earlier_render() {
    let artists = Artists::new();
    let (admin, agent) = (artists.cluster.admin(), artists.cluster.agent(1));
    let plates = admin.ok("grant reel --to agent-1 --reads 99 --path plates");
    let gets = [format!("{plates} job0"), format!("{} job1 --path plates", artists.reads[0])];
    for (job, get) in gets.iter().enumerate() {
        assert_eq!(agent.once_available(&format!("get {get}")).code, 0);
        artists.edit(&format!("job{job}/comp/a.nk"), get);
        artists.delivers(1, &format!("job{job} --replace"));
        assert_eq!(artists.shared()[0], *get);
        artists.edit("reel/comp/a.nk", &format!("the owner's fix {job}"));
        admin.ok("share reel --name reel");
    }
}
