//! `run --output` delivers only the whole output of a job that ended by itself.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;

use crate::common::{BINARY, Cluster, Ran, write};

/// Has a leftover process wait until the job's shell has ended.
const OUTLIVE: &str = "while kill -0 $$; do sleep 0.05; done";

struct Node {
    cluster: Cluster,
    run: String,
}

impl Node {
    fn new() -> Self {
        Self::with(&[("plates/f", 9)], "")
    }

    fn with(files: &[(&str, usize)], writable: &str) -> Self {
        let cluster = Cluster::with(0, 1);
        cluster.share(files);
        cluster.admin().ok("receive reel");
        let writes = cluster.admin().ok(&format!("grant reel --to agent-1 --writes 999{writable}"));
        let reads = cluster.grant(999);
        fs::create_dir(cluster.path("tmp")).unwrap();
        Self {
            run: format!("{BINARY} --home homes/agent-1 run {reads} --output {writes}"),
            cluster,
        }
    }

    /// Runs `script` in its output folder. The words of `wrapper` start `run`.
    fn run(&self, wrapper: &str, script: &str) -> Ran {
        let mut shell = self.cluster.command("sh");
        shell.args(["-c", &format!(r#"{wrapper} {} -- bash -c "$0""#, self.run)]);
        shell.arg(format!("exec > /dev/null 2>&1; cd $COUNTDOWN_OUTPUT; {script}"));
        Ran::of(shell.env("TMPDIR", self.cluster.path("tmp")), "")
    }

    fn delivered(&self, path: &str) -> Option<String> {
        fs::read_to_string(self.cluster.path("reel").join(path)).ok()
    }

    fn left(&self) -> Vec<PathBuf> {
        fs::read_dir(self.cluster.path("tmp")).unwrap().map(|it| it.unwrap().path()).collect()
    }
}

#[test]
fn a_job_that_was_asked_to_stop_keeps_its_output_privately_and_a_warned_one_delivers() {
    let node = Node::new();
    for (signal, code) in [("TERM", 143), ("HUP", 129), ("INT", 130), ("QUIT", 131), ("USR1", 0)] {
        // bash 5.2 loses a trap whose signal comes while it parses a `$(...)`.
        let script = format!(
            "trap 'exit 0' {signal}; touch {signal}; kill -{signal} $PPID
            for _ in {{1..1200}}; do sleep 0.1; done; exit 9"
        );
        let ran = node.run("trap : EXIT; env --default-signal", &script);
        assert_eq!((ran.code, node.delivered(signal).is_some()), (code, code == 0), "{ran:?}");
    }
    let modes = node.left().into_iter().map(|it| it.metadata().unwrap().permissions().mode());
    assert_eq!(Vec::from_iter(modes.map(|it| it & 0o777)), [0o700; 4]);
}

#[test]
fn output_stays_private_whatever_mode_its_job_gives_the_folder() {
    let node = Node::new();
    let script = "cd /; rmdir $COUNTDOWN_OUTPUT; mkdir -m 755 $COUNTDOWN_OUTPUT
        touch $COUNTDOWN_OUTPUT/frame; exit 9";
    assert_eq!(node.run("", script).code, 9);
    let [left] = &node.left()[..] else { panic!("{:?}", node.left()) };
    assert_eq!(left.metadata().unwrap().permissions().mode() & 0o777, 0o700);
    assert!(left.join("output/frame").exists());
}

#[test]
fn leftover_writers_are_awaited_through_a_chain_and_under_an_outer_proc() {
    let node = Node::new();
    let chain = "hop() { printf . >> chain; if (($1 > 1)); then hop $(($1 - 1)) & fi; }; hop 500";
    assert_eq!(node.run("", chain).code, 0);
    assert_eq!(node.delivered("chain"), Some(".".repeat(500)));

    let late = format!("printf a > late; ({OUTLIVE}; sleep 0.5; printf b >> late) &");
    let ran = node.run("unshare -Urmpf", &late);
    assert_eq!((ran.code, node.delivered("late")), (0, Some("ab".into())), "{ran:?}");
}

#[test]
fn a_leftover_writer_that_is_killed_amid_its_file_fails_the_job() {
    let node = Node::new();
    let write = "for _ in $(seq 30); do echo a; sleep 0.1; done";
    let ran = node.run("", &format!("({OUTLIVE}; {write}; kill -KILL $BASHPID) > half &"));
    assert!(ran.code == 1 && ran.stderr.contains("was killed"), "{ran:?}");
    assert_eq!(node.delivered("half"), None);
}

#[test]
fn a_helper_that_is_killed_amid_its_file_fails_a_private_job() {
    if !crate::run::has_namespaces() {
        return;
    }
    let node = Node::new();
    let node = Node { run: format!("{} --at show --private --helper sleep", node.run), ..node };
    // `run` opens each orphan's `io` at its next look, so by the second it has seen the open file.
    // The helper dies last, and so has the view to take down.
    let script = format!(
        "sleep 600 > half & helper=$!
        until [ -e half ]; do sleep 0.05; done
        ({OUTLIVE}
        for _ in 1 2; do
            orphan=$(sleep 600 > /dev/null & echo $!); orphans+=\" $orphan\"
            until ls -l /proc/$PPID/fd | grep /$orphan/io; do kill -0 $PPID || break; sleep 0.05; done
        done
        kill $orphans; exec kill -KILL $helper) &"
    );
    for _ in 0..4 {
        let ran = node.run("unshare -Urm", &script);
        assert!(ran.code == 1 && ran.stderr.contains("is kept"), "{ran:?}");
        assert_eq!(node.delivered("half"), None);
    }
}

#[test]
fn delivered_output_is_deleted_even_if_read_only_but_a_disk_inside_it_keeps_its_files() {
    let node = Node::new();
    let unprivileged = "unshare -Urm setpriv --bounding-set -dac_override --inh-caps -dac_override";
    let ran = node.run(unprivileged, "cp -r $COUNTDOWN_INPUT/plates copied");
    assert_eq!((ran.code, node.left()), (0, Vec::new()), "{ran:?}");

    write(node.cluster.path("disk/f"), "frame");
    let disk = node.cluster.path("disk");
    let ran = node.run("unshare -Urm", &format!("mkdir in; mount --bind {} in", disk.display()));
    assert!(ran.code == 0 && !ran.stderr.contains("is kept"), "{ran:?}");
    assert_eq!((node.delivered("in/f"), disk.join("f").exists()), (Some("frame".into()), true));
}

#[test]
fn a_folder_that_the_output_was_linked_to_keeps_its_files() {
    let node = Node::new();
    let project = node.cluster.path("project");
    write(project.join("f"), "frame");
    let link =
        format!("cd /; rmdir $COUNTDOWN_OUTPUT; ln -s {} $COUNTDOWN_OUTPUT", project.display());
    let ran = node.run("", &link);
    assert_eq!((ran.code, node.left()), (0, Vec::new()), "{ran:?}");
    assert_eq!((node.delivered("f"), project.join("f").exists()), (Some("frame".into()), true));
}

#[test]
fn a_job_that_leaves_no_file_fails_and_an_empty_file_is_enough() {
    let node = Node::new();
    for script in ["true", "mkdir -p sh010/v1", "touch ../../elsewhere"] {
        let ran = node.run("", script);
        assert!(ran.code == 2 && ran.stderr.contains("no file"), "{ran:?}");
    }
    assert!(!node.cluster.path("reel/sh010").exists());
    assert_eq!((node.run("", "touch done").code, node.delivered("done")), (0, Some("".into())));
}

#[test]
fn what_a_private_job_writes_beside_its_scene_is_delivered_and_nothing_else() {
    if !crate::run::has_namespaces() {
        return;
    }
    let node = Node::new();
    let node = Node { run: format!("{} --at show --private", node.run), ..node };
    let script =
        "cd plates && [ $(stat -c %a .) = 755 ] && cmp f $COUNTDOWN_INPUT/../reel/plates/f &&
        mkdir ../renders && echo frame > ../renders/new && mv ../renders/{new,1} && echo log > log";
    let ran = node.run("", script);
    assert_eq!(ran.code, 0, "{ran:?}");
    assert_eq!(node.delivered("renders/1").unwrap(), "frame\n");
    assert_eq!(node.delivered("plates/log").unwrap(), "log\n");
    assert!(node.left().is_empty() && node.delivered("renders/new").is_none());

    let plate = || fs::read(node.cluster.path("reel/plates/f")).unwrap();
    let before = plate();
    for script in ["echo more >> plates/f", "rm plates/f; touch plates/g"] {
        let ran = node.run("", script);
        assert!(ran.code != 0 && plate() == before, "{script}: {ran:?}");
    }
}

#[test]
fn a_private_job_that_writes_under_one_spelling_still_reads_under_the_other() {
    if !crate::run::has_namespaces() {
        return;
    }
    let (composed, decomposed) = ("d\u{e9}cor", "de\u{301}cor");
    for (written, read) in [(composed, decomposed), (decomposed, composed)] {
        let node = Node::with(&[(&format!("{decomposed}/maps/wall"), 9)], "");
        let node = Node { run: format!("{} --at show --private", node.run), ..node };
        let script = format!(
            "ls -R >&2 && ls {read}/maps >&2 && mkdir {written}/maps/out && : >> {written}/maps/wall &&
            cmp {read}/maps/wall {written}/maps/wall && ls {read}/maps | grep wall > found"
        );
        let ran = node.run("", &format!("{script} && rmdir {written}/maps/out"));
        assert_eq!((ran.code, node.delivered("found")), (0, Some("wall\n".into())), "{ran:?}");
    }
}

#[test]
fn a_private_job_delivers_despite_locks_and_caches_but_never_drops_a_result_or_a_deletion() {
    if !crate::run::has_namespaces() {
        return;
    }
    let node = Node::with(&[("plates/f", 100_000), ("old/deep/1", 9)], " --path out --path old");
    let node = Node { run: format!("{} --at show --private", node.run), ..node };
    let script = "touch plates/lock && rm plates/lock && : >> plates/f && : >> old/deep/1 &&
        mkdir out plates/{__pycache__,tx} && touch plates/{__pycache__/a,tx/CACHEDIR.TAG} &&
        ln plates/f out/linked && echo frame > out/1";
    let ran = node.run("", script);
    assert_eq!(ran.code, 0, "{ran:?}");
    assert_eq!(node.delivered("out/1").unwrap(), "frame\n");
    assert_eq!(node.cluster.path("reel/out/linked").metadata().unwrap().len(), 100_000);

    let same_date = "cp -p plates/f out/f; printf other 1<> plates/f; touch -r out/f plates/f";
    for (script, code, named) in [
        ("touch plates/result", 4, "`plates/result`"),
        (same_date, 4, "`plates/f`"),
        ("rm -r old; mkdir -p old/deep", 2, "deleted its input `old/deep/1`"),
        ("rm -r old/deep; touch old/deep", 2, "deleted its input `old/deep`"),
        ("rm plates/f", 2, "deleted its input `plates/f`"),
    ] {
        let ran = node.run("", &format!("mkdir -p out; {script}; touch out/2"));
        assert!(ran.code == code && ran.stderr.contains(named), "{script}: {ran:?}");
    }
    assert!(node.delivered("out/2").is_none());
}

#[test]
fn a_private_job_trims_only_the_frames_that_its_folder_lacks() {
    if !crate::run::has_namespaces() {
        return;
    }
    let node = Node::new();
    let writes = node.run.rsplit(' ').next().unwrap().to_owned();
    let reads = node.cluster.admin().ok("grant reel --to agent-1 --reads 999 --follow");
    let options = "--at show --private --trim out/f.#.exr";
    let run = format!("{BINARY} --home homes/agent-1 run {reads} --output {writes} {options}");
    let node = Node { run, ..node };
    for (script, frames) in [
        ("mkdir out; touch out/f.{1,2,3}.exr", "123"),
        ("test -e out/f.3.exr && touch out/f.{4,5}.exr", "12345"),
        ("rm out/f.{2,5}.exr; echo again > out/f.1.exr", "134"),
        ("rm -r out; mkdir out; touch out/f.{3,6}.exr", "36"),
    ] {
        let ran = node.run("", script);
        assert_eq!(ran.code, 0, "{script}: {ran:?}");
        let there = ('1'..='6').filter(|it| node.delivered(&format!("out/f.{it}.exr")).is_some());
        assert_eq!(String::from_iter(there), frames, "{script}");
    }
}
