//! A cluster made by `countdown up`, with faults applied as its `cluster.json` allows.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fs;
use std::ops::Deref;

use rustix::process::{Pid, Signal, kill_process, test_kill_process};
use serde_json::Value;

use super::internet::Host;
use super::{Device, Process, Sandbox, eventually, noise, pause, write};

/// Three grantors, a serving `admin`, `relay-1`, `peer-N` and `agent-N`.
pub struct Cluster {
    restarted: RefCell<BTreeMap<String, Process>>,
    up: RefCell<Process>,
    sandbox: Sandbox,
}

impl Cluster {
    /// Two agents, and no peer but `admin`.
    pub fn new() -> Self {
        Self::with(0, 2)
    }

    pub fn with(peers: usize, agents: usize) -> Self {
        Self::with_options(&format!("--peers {peers} --agents {agents}"))
    }

    pub fn with_options(options: &str) -> Self {
        let sandbox = Sandbox::new();
        // An address of its own, so that no other test takes a killed node's port.
        let ip = std::net::Ipv4Addr::from(rand::random_range(0x7f80_0000..0x7fff_0000));
        let up = up(&sandbox, &format!("up homes {options} --ip {ip}"));
        Self { restarted: RefCell::default(), up: RefCell::new(up), sandbox }
    }

    /// Runs `up` with `options` on `host`, where its devices then are.
    pub fn inside(host: &Host, options: &str) -> Self {
        let sandbox = Sandbox::inside(host);
        let up = up(&sandbox, &format!("up homes {options}"));
        Self { restarted: RefCell::default(), up: RefCell::new(up), sandbox }
    }

    pub fn admin(&self) -> Device<'_> {
        self.device("admin")
    }

    pub fn agent(&self, number: usize) -> Device<'_> {
        self.device(&format!("agent-{number}"))
    }

    /// Shares the folder `reel` as `reel`, with files that hold the [`noise`] of their own path.
    pub fn share(&self, files: &[(&str, usize)]) {
        self.share_with(files, "");
    }

    /// The same, for a test that keeps every mirror from taking the version.
    pub fn share_unmirrored(&self, files: &[(&str, usize)]) {
        self.share_with(files, " --allow-unmirrored");
    }

    fn share_with(&self, files: &[(&str, usize)], options: &str) {
        for (path, size) in files {
            write(self.path("reel").join(path), noise(path, *size));
        }
        self.admin().ok(&format!("share reel --name reel{options}"));
    }

    /// Grants all of `reel` to `agent-1`.
    pub fn grant(&self, reads: u64) -> String {
        self.admin().ok(&format!("grant reel --to agent-1 --reads {reads}"))
    }

    pub fn pause(&self, node: &str) {
        pause(self.pid(node));
    }

    pub fn signal(&self, node: &str, signal: Signal) {
        kill_process(self.pid(node), signal).unwrap();
    }

    pub fn kill(&self, node: &str) {
        self.end(node, Signal::KILL);
    }

    pub fn stop(&self, node: &str) {
        self.end(node, Signal::TERM);
    }

    /// Runs the node's `command`.
    pub fn restart(&self, node: &str) {
        let words: Vec<String> = serde_json::from_value(self.node(node)["command"].take()).unwrap();
        let process = Process::start(self.command(&words[0]).args(&words[1..]));
        self.restarted.borrow_mut().insert(node.into(), process);
    }

    /// Stops everything that still runs, and runs `up` again on the same folder.
    pub fn reopen(&self) {
        self.restarted.borrow_mut().clear();
        assert!(self.up.borrow_mut().stop());
        self.up.replace(up(&self.sandbox, "up homes"));
    }

    pub fn pid(&self, node: &str) -> Pid {
        let first = || Pid::from_raw(self.node(node)["pid"].as_i64().unwrap() as i32).unwrap();
        self.restarted.borrow().get(node).map_or_else(first, Process::pid)
    }

    fn end(&self, node: &str, signal: Signal) {
        let pid = self.pid(node);
        kill_process(pid, signal).unwrap();
        self.restarted.borrow_mut().remove(node);
        eventually("the node is gone", || test_kill_process(pid).err());
    }

    fn node(&self, name: &str) -> Value {
        let file = fs::read(self.path("homes/cluster.json")).unwrap();
        let cluster: Value = serde_json::from_slice(&file).unwrap();
        let mut nodes = cluster["nodes"].as_array().unwrap().iter();
        nodes.find(|node| node["name"] == name).unwrap().clone()
    }
}

impl Deref for Cluster {
    type Target = Sandbox;

    fn deref(&self) -> &Sandbox {
        &self.sandbox
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if !std::thread::panicking() {
            return;
        }
        for home in fs::read_dir(self.path("homes")).into_iter().flatten().flatten() {
            if let Ok(log) = fs::read_to_string(home.path().join("log")) {
                eprintln!("--- {}\n{log}", home.file_name().display());
            }
        }
    }
}

fn up(sandbox: &Sandbox, line: &str) -> Process {
    let up = sandbox.device("default").start(line);
    assert_eq!(up.first_line, "ready");
    up
}
