//! `log`, `diff`, `tag`, `revert` and `prune --keep-within`.

mod logs;
mod random;
mod reverting;
mod tags;
mod times;

use std::fs;

use serde_json::{Value, json};

use crate::common::{Cluster, Device, write};

/// `admin` receives all of `reel`, which `peer-1` mirrors. Its shots `a` and `b` each have `one` and `two`.
fn studio() -> Cluster {
    let cluster = Cluster::with(1, 2);
    for path in ["a/one", "a/two", "b/one", "b/two"] {
        write(cluster.path("reel").join(path), path);
    }
    cluster.admin().ok("share reel --name reel");
    cluster.admin().ok("mirror add reel --to peer-1");
    cluster.admin().ok("receive reel");
    cluster
}

/// Publishes a version in which each of `paths` has `text`, and waits for the mirror.
fn save(cluster: &Cluster, paths: &[&str], text: &str) {
    paths.iter().for_each(|path| write(cluster.path("reel").join(path), text));
    publish(cluster, "");
}

fn publish(cluster: &Cluster, options: &str) {
    cluster.admin().ok(&format!("share reel --name reel{options}"));
    cluster.admin().ok("mirror add reel --to peer-1");
}

fn grant_edit(cluster: &Cluster, to: &str, shot: &str) -> String {
    let line = format!("grant reel --to {to} --path {shot} --edit --reads 1k --writes 100");
    cluster.admin().ok(&line)
}

/// The agent with this number catches up, changes `paths`, and submits that.
fn submit(cluster: &Cluster, agent: usize, paths: &[&str], message: &str) {
    let copy = format!("copy-{agent}");
    cluster.agent(agent).ok(&format!("get reel {copy} --delete"));
    paths.iter().for_each(|path| write(cluster.path(&copy).join(path), message));
    cluster.agent(agent).ok(&format!("submit {copy} -m {message} --wait"));
}

/// Each part of a log, as `NUMBER WRITER MESSAGE: CHANGE...`.
fn log(device: &Device, words: &str) -> Vec<String> {
    let mut lines = Vec::new();
    for entry in rows(&device.json(&format!("log {words}"))) {
        for part in rows(&entry["parts"]) {
            let (by, message) =
                (part["by"][0].as_str().unwrap(), part["message"].as_str().unwrap());
            lines.push(format!("{} {by} {message}: {}", entry["number"], changes(part).join(", ")));
        }
    }
    lines
}

fn changes(of: &Value) -> Vec<String> {
    let text = |it: &Value| ["change", "path"].map(|key| it[key].as_str().unwrap()).join(" ");
    rows(&of["changes"]).iter().map(text).collect()
}

fn rows(list: &Value) -> &[Value] {
    list.as_array().unwrap()
}

fn newest(cluster: &Cluster) -> Value {
    cluster.admin().json("shares")[0]["number"].clone()
}

#[track_caller]
fn assert_says(told: &str, facts: &[&str]) {
    facts.iter().for_each(|fact| assert!(told.contains(fact), "`{fact}` is not in: {told}"));
}
