//! Reading by a share's name gives what each path's own capability would, at the same cost.

use std::io::ErrorKind;

use countdown_client::{BlockReader, Capability, Client};
use countdown_model::{Refusal, SharePath};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::common::{MIB, Process, Ran, assert_same_folders, eventually, noise};
use crate::gateway::Reply;
use crate::mount::Unmounts;

fn show(files: impl IntoIterator<Item = impl AsRef<str>>) -> Cluster {
    let cluster = Cluster::with(0, 2);
    files.into_iter().for_each(|it| write(cluster.path("reel").join(it.as_ref()), it.as_ref()));
    cluster.admin().ok("share reel --name reel");
    cluster
}

fn grant(cluster: &Cluster, terms: &str) -> String {
    cluster.admin().ok(&format!("grant reel --to agent-1 {terms}"))
}

fn publish(cluster: &Cluster, file: &str, text: &str) {
    write(cluster.path("reel").join(file), text);
    cluster.admin().ok("share reel --name reel");
}

fn served(cluster: &Cluster, cap: &str) -> u64 {
    cluster.admin().settled(cap)["served"].as_u64().unwrap()
}

fn use_up(cluster: &Cluster, cap: &str, file: &str) {
    eventually("it is used up", || {
        cluster.agent(1).run(&format!("cat {cap} {file}"));
        (cluster.admin().json(&format!("show {cap}"))["state"] == "exhausted").then_some(())
    });
}

fn path(text: &str) -> SharePath {
    text.parse().unwrap()
}

async fn together(cluster: &Cluster, caps: &[&String]) -> Capability {
    let client = Client::open(&cluster.agent(1).home).unwrap();
    client.together(&Vec::from_iter(caps.iter().map(|it| it.parse().unwrap()))).await.unwrap()
}

fn curl(cluster: &Cluster, gateway: &Process, target: &str) -> Reply {
    let mut curl = cluster.command("curl");
    curl.args(["-qsSi", "--noproxy", "*"]).arg(format!("{}{target}", gateway.first_line));
    Reply::of(Ran::of(&mut curl, ""))
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Tool {
    Cat,
    Gateway,
    Mount,
    Run,
    Get,
}

/// One device's way to read under `cap`, which is an id or the name.
struct Reader<'a> {
    cluster: &'a Cluster,
    agent: usize,
    cap: String,
    tool: Tool,
    /// A gateway, or a mount.
    process: Option<Process>,
}

impl<'a> Reader<'a> {
    fn new(cluster: &'a Cluster, agent: usize, cap: &str, tool: Tool) -> Self {
        let process = match tool {
            Tool::Gateway => Some(format!("gateway {cap}")),
            Tool::Mount => Some(format!("mount {cap} at-{cap} --foreground")),
            Tool::Cat | Tool::Run | Tool::Get => None,
        };
        let process = process.map(|line| cluster.agent(agent).start(&line));
        Self { cluster, agent, cap: cap.into(), tool, process }
    }

    /// The file's text, or the exit code of its refusal.
    fn read(&self, file: &str) -> Result<String, i32> {
        let Self { cluster, cap, .. } = self;
        let run = |line: String| {
            let ran = cluster.agent(self.agent).run(&line);
            if ran.code == 0 { Ok(String::from_utf8(ran.stdout).unwrap()) } else { Err(ran.code) }
        };
        match self.tool {
            Tool::Cat => run(format!("cat {cap} {file}")),
            Tool::Run => run(format!("run {cap} --at at-{cap} -- cat at-{cap}/{file}")),
            Tool::Get => run(format!("get {cap} at-{cap} --delete --path {file}"))
                .map(|_| text(cluster, &format!("at-{cap}/{file}"))),
            Tool::Gateway => {
                let reply = curl(cluster, self.process.as_ref().unwrap(), file);
                match reply.outcome() {
                    (200, _) => Ok(String::from_utf8(reply.body).unwrap()),
                    (_, "not_found") => Err(3),
                    (_, "denied") => Err(4),
                    (_, "exhausted") => Err(5),
                    other => panic!("{other:?}"),
                }
            }
            Tool::Mount => {
                fs::read_to_string(cluster.path(format!("at-{cap}/{file}"))).map_err(|error| {
                    match error.kind() {
                        ErrorKind::NotFound => 3,
                        ErrorKind::PermissionDenied => 4,
                        ErrorKind::QuotaExceeded => 5,
                        _ => panic!("{error}"),
                    }
                })
            }
        }
    }
}

impl Drop for Reader<'_> {
    fn drop(&mut self) {
        self.process.iter_mut().for_each(|it| _ = it.stop());
    }
}

/// Two devices get the same random grants. One reads by name, and the other by each path's own id.
/// No count reaches 16, so nothing is read ahead, and the cost does not depend on timing.
fn compare_with_ids(tool: Tool, seed: u64) {
    let (mut dice, shots) = (StdRng::seed_from_u64(seed), ["ep1/a", "ep1/b", "ep2/a"]);
    let file = |shot: usize, frame: u32| format!("{}/f.{frame}.exr", shots[shot]);
    let cluster = show((0..9).map(|it| file(it / 3, it as u32 % 3 + 1)));
    let terms = shots.map(|shot| {
        let frames = ["", "/f.#.exr@1-4"].choose(&mut dice).unwrap();
        format!("--follow --path {shot}{frames} --reads {}", [1, 2, 15].choose(&mut dice).unwrap())
    });
    let [named, plain] = [1, 2].map(|agent| {
        terms
            .each_ref()
            .map(|it| cluster.admin().ok(&format!("grant reel --to agent-{agent} {it}")))
    });
    let by_name = Reader::new(&cluster, 1, "reel", tool);
    let by_id = plain.each_ref().map(|cap| Reader::new(&cluster, 2, cap, tool));
    for step in 0..14 {
        let shot = dice.random_range(0..3);
        let file = file(shot, dice.random_range(1..=4));
        assert_eq!(by_name.read(&file), by_id[shot].read(&file), "{terms:?}: {step}, {file}");
        // A running mount or gateway would hear of a version at a moment of its own.
        if by_name.process.is_none() && dice.random_ratio(1, 6) {
            publish(&cluster, &file, &format!("take {step}"));
        }
    }
    let costs = |caps: &[String; 3]| caps.each_ref().map(|it| served(&cluster, it));
    assert_eq!(costs(&named), costs(&plain), "{terms:?}");

    let shot = dice.random_range(0..3);
    if by_name.process.is_some() {
        cluster.admin().ok(&format!("revoke {}", named[shot]));
        eventually("it is denied", || (by_name.read(&file(shot, 1)) == Err(4)).then_some(()));
    }
}

#[test]
fn cat_gives_and_costs_what_the_ids_do() {
    (0..2).for_each(|seed| compare_with_ids(Tool::Cat, seed));
}

#[test]
fn a_gateway_gives_and_costs_what_the_ids_do() {
    (2..4).for_each(|seed| compare_with_ids(Tool::Gateway, seed));
}

#[test]
fn a_mount_gives_and_costs_what_the_ids_do() {
    (4..6).for_each(|seed| compare_with_ids(Tool::Mount, seed));
}

#[test]
fn run_gives_and_costs_what_the_ids_do() {
    (6..8).for_each(|seed| compare_with_ids(Tool::Run, seed));
}

#[test]
fn get_gives_and_costs_what_the_ids_do() {
    (8..10).for_each(|seed| compare_with_ids(Tool::Get, seed));
}

#[test]
fn a_used_up_plain_grant_is_left_out_only_once_it_is_replaced() {
    let cluster = show(["a/one", "b/one"]);
    let ana = cluster.agent(1);
    let old = grant(&cluster, "--path a --reads 1");
    use_up(&cluster, &old, "a/one");
    let other = grant(&cluster, "--path b --reads 99");
    for line in ["cat reel a/one", "ls reel", "get reel copy", "run reel -- true"] {
        assert_says(&ana.refused(2, line), &[&old, &other, "used up"]);
    }
    assert_eq!([ana.ok("cat reel b/one"), ana.ok("ls reel b")], ["b/one", "one"]);
    cluster.admin().ok(&format!("revoke {other}"));

    grant(&cluster, "--reads 99");
    assert_eq!(ana.ok("ls reel"), "a/\nb/");
    write(cluster.path("reel/c"), "new");
    publish(&cluster, "b/two", "new");
    let newer = grant(&cluster, "--reads 1");
    use_up(&cluster, &newer, "c");
    ana.refused(2, "get reel copy --delete");
}

#[test]
fn a_plain_grant_of_a_later_version_replaces_a_used_up_one() {
    let cluster = show(["a/one"]);
    use_up(&cluster, &grant(&cluster, "--reads 1"), "a/one");
    publish(&cluster, "a/one", "a retake");
    grant(&cluster, "--reads 9");
    assert_eq!(cluster.agent(1).ok("cat reel a/one"), "a retake");
}

#[test]
fn a_used_up_grant_stops_only_what_no_other_can_give() {
    let cluster = show(["ep/a/f.1.exr", "ep/a/f.2.exr", "ep/a/notes", "ep/b/one"]);
    let ana = cluster.agent(1);
    use_up(&cluster, &grant(&cluster, "--follow --path ep/a --reads 1"), "ep/a/notes");
    grant(&cluster, "--follow --path ep/a/f.#.exr@1-2 --reads 99");
    assert_eq!(ana.ok("cat reel ep/a/f.2.exr"), "ep/a/f.2.exr");
    assert_eq!(ana.ok("run reel --at in -- cat in/ep/a/f.1.exr"), "ep/a/f.1.exr");
    assert_eq!(ana.ok("ls reel ep"), "a/");
    for line in ["cat reel ep/a/notes", "cat reel ep/a/none", "ls reel ep/a", "get reel copy"] {
        ana.refused(5, line);
    }
    ana.refused(3, "cat reel ep/b/one");

    grant(&cluster, "--follow --path ep --reads 99");
    ana.ok("get reel copy");
    assert_same_folders(&cluster.path("reel/ep"), &cluster.path("copy/ep"));
}

#[test]
fn a_grant_that_runs_out_in_a_mount_leaves_the_rest_to_the_others() {
    let cluster = show(["ep/a/one", "ep/b/one", "ep/b/two"]);
    write(cluster.path("reel/plate"), noise("plate", 6 * MIB));
    cluster.admin().ok("share reel --name reel");
    grant(&cluster, "--follow --path plate --path ep/a --reads 5");
    grant(&cluster, "--follow --path plate --path ep/b --reads 4");
    let _mounted = Unmounts(&cluster, "live");
    cluster.agent(1).ok("mount reel live");
    assert!(fs::read(cluster.path("live/plate")).unwrap() == noise("plate", 6 * MIB));
    assert_eq!(text(&cluster, "live/ep/b/one"), "ep/b/one");
    let refused = fs::read(cluster.path("live/ep/a/one")).unwrap_err();
    assert_eq!(refused.kind(), ErrorKind::QuotaExceeded);
}

#[test]
fn a_folder_that_any_grant_hides_is_denied() {
    let cluster = show(["a/f.1.exr", "a/f.2.exr/part", "a/notes"]);
    grant(&cluster, "--follow --path a/notes --reads 99");
    grant(&cluster, "--follow --path a/f.#.exr@1-2 --reads 50");
    write(cluster.path("job"), "ls in/a; stat in/a/f.2.exr; true");
    assert_eq!(cluster.agent(1).run("run reel --at in -- sh job").code, 4);
}

#[test]
fn a_watch_ends_with_any_of_its_grants() {
    for revoked in 0..2 {
        let cluster = show(["a/one", "b/one"]);
        let caps = ["a --reads 99", "b --reads 50"]
            .map(|it| grant(&cluster, &format!("--follow --path {it}")));
        let line = "get reel copy --delete --watch";
        let mut watch = Process::spawn(&mut cluster.agent(1).command(line));
        let has = |file| cluster.path("copy").join(file).exists();
        eventually("it has copied", || (has("a/one") && has("b/one")).then_some(()));
        cluster.admin().ok(&format!("revoke {}", caps[revoked]));
        assert_eq!(eventually("it has ended", || watch.exit_code()), 4);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_unchanged_file_is_not_paid_for_again() {
    let cluster = show(["a/one", "a/two", "b/one"]);
    let [a, b] = ["a", "b"].map(|it| grant(&cluster, &format!("--follow --path {it} --reads 15")));
    let whole = together(&cluster, &[&a, &b]).await;
    let blocks = BlockReader::start(whole.clone(), BlockReader::DEFAULT_BYTES).await.unwrap();
    for take in ["1", "2", "3"] {
        for file in ["a/one", "a/two", "b/one"] {
            assert_eq!(blocks.open(&path(file)).await.unwrap().read(0, 99).await.unwrap(), file);
        }
        let version = whole.fixed().await.unwrap();
        publish(&cluster, "elsewhere", take);
        version.newer().await.unwrap();
    }
    assert_eq!([served(&cluster, &a), served(&cluster, &b)], [2, 1]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pinned_reader_lists_folders_out_of_each_grants_own_sixteenth() {
    let cluster = show((0..150).map(|it| format!("a/{it}/map")).chain(["b/one".into()]));
    let [a, b] = ["a", "b"].map(|it| grant(&cluster, &format!("--follow --path {it} --reads 100")));
    let whole = together(&cluster, &[&a, &b]).await;
    let blocks = BlockReader::start(whole, BlockReader::DEFAULT_BYTES).await.unwrap();
    let pinned = blocks.pinned().await.unwrap();
    publish(&cluster, "elsewhere", "news");
    let served =
        eventually("folders are listed", || Some(served(&cluster, &a)).filter(|it| *it > 0));
    assert!(served <= 100 / 16, "{served}");
    pinned.open(&path("a/149/map")).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_large_grant_lets_no_more_of_a_small_one_be_wasted() {
    let cluster = show(["a/one"]);
    write(cluster.path("reel/b/plate"), noise("plate", 16 * MIB));
    cluster.admin().ok("share reel --name reel");
    let small = grant(&cluster, "--follow --path b --reads 17");
    let large = grant(&cluster, "--follow --path a --reads 100000");
    for caps in [[&small, &large], [&large, &small]] {
        let whole = together(&cluster, &caps).await;
        let blocks = BlockReader::start(whole, BlockReader::DEFAULT_BYTES).await.unwrap();
        let plate = blocks.open(&path("b/plate")).await.unwrap();
        for step in 0..200 {
            plate.read(step * 1_543 % 4_096 * 4_096, 4_096).await.unwrap();
        }
        cluster.admin().ok(&format!("top-up {small} --reads 17"));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_handle_of_several_capabilities_gives_no_ones_id_or_status() {
    let cluster = show(["a/one", "b/one"]);
    let [a, b] = ["a", "b"].map(|it| grant(&cluster, &format!("--follow --path {it} --reads 9")));
    let whole = together(&cluster, &[&a, &b]).await;
    assert_eq!(whole.ids(), [a, b].map(|it| it.parse().unwrap()));
    assert!(matches!(whole.status().await, Err(Refusal::BadInput(_))));
    assert!(tokio::spawn(async move { whole.id() }).await.unwrap_err().is_panic());
}
