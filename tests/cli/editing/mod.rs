//! Edit capabilities, shares' names and `submit`.

mod advice;
mod backups;
mod bases;
mod by_name;
mod disks;
mod grants;
mod guide;
mod histories;
mod kinds;
mod names;
mod owners;
mod putting;
mod submitted;
mod submitting;

use std::fs;

use crate::common::{Cluster, write};

/// `admin` receives all of `reel`, in which the shots `a`, `b` and `c` each have the files `one` and `two`.
fn studio(peers: usize) -> Cluster {
    let cluster = Cluster::with(peers, 2);
    for path in ["a/one", "a/two", "b/one", "b/two", "c/one", "c/two"] {
        write(cluster.path("reel").join(path), path);
    }
    cluster.admin().ok("share reel --name reel");
    cluster.admin().ok("receive reel");
    cluster
}

fn grant_edit(cluster: &Cluster, to: &str, shot: &str) -> String {
    cluster
        .admin()
        .ok(&format!("grant reel --to {to} --path {shot} --edit --reads 1k --writes 100"))
}

/// Both agents may edit `a`, and have fetched it into `ana` and `ben`. Gives the first one's capability.
fn fetched(cluster: &Cluster) -> String {
    let caps = ["agent-1", "agent-2"].map(|to| grant_edit(cluster, to, "a"));
    cluster.agent(1).ok("get reel ana --delete");
    cluster.agent(2).ok("get reel ben --delete");
    caps[0].clone()
}

fn rename(cluster: &Cluster, from: &str, to: &str) {
    fs::rename(cluster.path(from), cluster.path(to)).unwrap();
}

fn text(cluster: &Cluster, path: &str) -> String {
    fs::read_to_string(cluster.path(path)).unwrap()
}

fn newest(cluster: &Cluster) -> serde_json::Value {
    cluster.admin().json("shares")[0]["version"].clone()
}

#[track_caller]
fn assert_says(told: &str, facts: &[&str]) {
    facts.iter().for_each(|fact| assert!(told.contains(fact), "`{fact}` is not in: {told}"));
}
