//! Runs `docs/guides/two-artists.md` as it is printed, with a Unix user for each person.

use std::fs::Permissions;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use super::*;
use crate::common::{BINARY, Process, Ran, skip};
use crate::guides::admit;

const PEOPLE: [&str; 3] = ["admin", "ana", "ben"];

fn user(person: &str) -> usize {
    2101 + PEOPLE.iter().position(|it| *it == person).unwrap()
}

/// The user may be unable to reach the program's folder, so `countdown` runs it by a descriptor.
fn shell(cluster: &Cluster, person: &str, script: &str) -> Command {
    let (id, mut command) = (user(person), cluster.command("sh"));
    let script = format!("set -euo pipefail\ncountdown() {{ /proc/self/fd/9 \"$@\"; }}\n{script}");
    let outer =
        format!(r#"exec setpriv --reuid={id} --regid={id} --clear-groups bash -c "$1" 9<"$0""#);
    command.args(["-c", &outer, BINARY, &script]).env("HOME", cluster.path(person));
    command.env("COUNTDOWN_RUNTIME_DIR", cluster.path(person).join("run"));
    command.env("COUNTDOWN_HOME", cluster.path("homes").join(person));
    command
}

#[test]
fn two_artists_go_through_a_day() {
    if !rustix::process::geteuid().is_root() {
        return skip("root");
    }
    let cluster = Cluster::with(1, 0);
    ["ana", "ben"].into_iter().for_each(|it| admit(&cluster, it));
    cluster.stop("admin");
    for path in ["sh010/comp.nk", "sh010/take.mov", "sh020/comp.nk", "sh030/comp.nk"] {
        write(cluster.path("admin/show/shots").join(path), format!("{path}\n"));
    }
    for folder in [".", "homes"] {
        fs::set_permissions(cluster.path(folder), Permissions::from_mode(0o755)).unwrap();
    }
    for person in PEOPLE {
        fs::create_dir_all(cluster.path(person)).unwrap();
        let owner = format!("{0}:{0}", user(person));
        let mut chown = cluster.command("chown");
        assert_eq!(
            Ran::of(chown.args(["-R", &owner, person, &format!("homes/{person}")]), "").code,
            0
        );
    }
    let _serving = Process::start(&mut shell(&cluster, "admin", "exec /proc/self/fd/9 serve"));
    let mut printed = String::new();
    let mut run = |person, block: &str| {
        // Each person's shell keeps its variables from block to block.
        let script = format!("touch ~/kept; . ~/kept\n{block}echo \"BEN=${{BEN-}}\" > ~/kept");
        let ran = Ran::of(&mut shell(&cluster, person, &script), "");
        assert_eq!(ran.code, 0, "{block}{}", ran.stderr);
        printed += &(ran.stderr + &String::from_utf8(ran.stdout).unwrap());
    };
    run("admin", "countdown share ~/show --name show\n");

    let guide = include_str!("../../../docs/guides/two-artists.md");
    let blocks =
        Vec::from_iter(guide.split("```sh\n").skip(1).map(|it| it.split_once("```").unwrap().0));
    let people = ["admin", "ana", "ben", "ana", "ben", "admin", "admin", "ana", "admin", "ana"];
    assert_eq!(blocks.len(), people.len());
    let script = "sh010/comp.nk\nerode 2\nblur 1\ngrain 0.3\n";
    for (person, block) in people.into_iter().zip(blocks) {
        run(person, block);
        if block.contains("countdown revoke") {
            assert_eq!(text(&cluster, "admin/show/shots/sh010/comp.nk"), script);
        }
    }

    let conflict = "`ana` has changed `shots/sh010/comp.nk`";
    let evening =
        [script, "fix the edge", "this is the one", "add grain", "revoked 2 capabilities"];
    assert_says(&printed, &["1 renamed", conflict, "exit code 2"]);
    assert_says(&printed, &evening);
    let next_day = ["ben  [client-review]  add grain", "ana  tidy up", "1 change from version 5"];
    assert_says(&printed, &next_day);
    assert_says(
        &printed,
        &["published version 7 of show: 1 path put back as in version 5", "all stay"],
    );
    for copy in ["ana", "admin"].map(|it| format!("{it}/show/shots/sh010/comp.nk")) {
        assert_eq!(text(&cluster, &copy), format!("{script}defocus 2\n"));
    }
    for folder in ["admin", "ana", "ben"].map(|it| cluster.path(it).join("show/shots/sh010")) {
        assert!(folder.join("final.mov").exists() && !folder.join("take.mov").exists());
    }
    assert!(!cluster.path("ana/show/shots/sh020").exists());
}
