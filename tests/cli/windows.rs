//! Several windows for one job, on real processes.

use countdown_client::Capability;
use countdown_model::{Outcome, Refusal};
use futures::future::join_all;
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use crate::common::{Cluster, eventually, noise};
use crate::following::library;

/// Makes 200 reads at once. Gives how many were served, and the refusals that are final.
fn burst(runtime: &Runtime, capability: &Capability) -> (usize, Vec<Refusal>) {
    let path = "f".parse().unwrap();
    let answers = runtime.block_on(join_all((0..200).map(|_| capability.read(&path, 0, 10))));
    let served = answers.iter().flatten().inspect(|it| assert_eq!(**it, noise("f", 10))).count();
    let refusals = answers.into_iter().filter_map(Result::err);
    (served, refusals.filter(|it| it.outcome() != Outcome::Unavailable).collect())
}

fn further_windows(cluster: &Cluster, cap: &str) -> Vec<Value> {
    let tree = cluster.admin().json(&format!("tree {cap}"));
    let is_open = |it: &&Value| it["is_window"] == true && it["state"] != "revoked";
    tree.as_array().unwrap().iter().filter(is_open).cloned().collect()
}

/// Reads until two further windows have served, and gives those.
fn keep_busy(cluster: &Cluster, cap: &str, burst: impl Fn()) -> Vec<Value> {
    eventually("both further windows have served", || {
        burst();
        let windows = further_windows(cluster, cap);
        (windows.len() == 2 && windows.iter().all(|it| it["served"] != 0)).then_some(windows)
    })
}

#[test]
fn a_busy_job_reads_through_its_windows_until_one_revocation_ends_them_all() {
    let (cluster, runtime) = (Cluster::new(), Runtime::new().unwrap());
    cluster.share(&[("f", 10)]);
    let granted = cluster.admin().run("grant reel --to agent-1 --reads 1g --windows 3");
    assert!(granted.stderr.contains("can get 192 more reads"), "{}", granted.stderr);
    let cap = cluster.agent(1).json("caps")[0]["id"].as_str().unwrap().to_owned();
    cluster.agent(1).bytes(&format!("cat {cap} f"));
    assert_eq!(further_windows(&cluster, &cap), [] as [Value; 0]);

    let (_client, capability) = runtime.block_on(async { library(&cluster, &cap) });
    let read = || assert_eq!(burst(&runtime, &capability).1, []);
    let windows = keep_busy(&cluster, &cap, read);
    assert_eq!(cluster.agent(1).json("caps").as_array().unwrap().len(), 1);

    // To end one window would not stop the job.
    let revoke = format!("revoke {} --wait", windows[0]["id"].as_str().unwrap());
    assert!(cluster.admin().refused(2, &revoke).contains(&format!("a window of {cap}")));
    keep_busy(&cluster, &cap, read);

    cluster.admin().ok(&format!("revoke {cap} --wait"));
    let (served, refusals) = burst(&runtime, &capability);
    assert!(served == 0 && refusals.iter().all(|it| *it == Refusal::Revoked), "{refusals:?}");
    assert_eq!(further_windows(&cluster, &cap), [] as [Value; 0]);
}

#[test]
fn windows_share_one_count_and_leave_none_of_it_unread() {
    let (cluster, runtime) = (Cluster::new(), Runtime::new().unwrap());
    cluster.share(&[("f", 10)]);
    let cap = cluster.grant(1_500);
    cluster.agent(1).refused(4, &format!("top-up {cap} --windows 3"));
    cluster.admin().refused(2, "grant reel --to agent-1 --reads 9 --leaves 2 --windows 3");
    assert_eq!(cluster.admin().json(&format!("top-up {cap} --windows 3"))["added_windows"], 3);

    let (_client, capability) = runtime.block_on(async { library(&cluster, &cap) });
    let mut got = 0;
    eventually("the count is used up", || {
        let (served, refusals) = burst(&runtime, &capability);
        got += served;
        assert!(refusals.iter().all(|it| *it == Refusal::Exhausted), "{refusals:?}");
        refusals.first().map(drop)
    });
    let view = cluster.admin().settled(&cap);
    assert_eq!([&view["served"], &view["free"]], [&json!(1_500), &json!(0)]);
    assert!(got <= 1_500, "{got}");
}
