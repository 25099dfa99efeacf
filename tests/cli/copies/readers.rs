//! Who may read a file's new version, and its working file.

use super::shared;
use crate::common::{BINARY, Cluster, skip};
use crate::living::publish;
use crate::true_copies::shell;

/// Makes `out`, where a colleague may read every new file.
fn has_default_acl(cluster: &Cluster) -> bool {
    let script = "mkdir out && setfacl -d -m u:61002:rx out && unshare --map-root-user true";
    let is_made = cluster.command("bash").args(["-c", script]).status().unwrap().success();
    if !is_made {
        skip("setfacl, a disk with ACLs, and user namespaces");
    }
    is_made
}

#[test]
fn an_update_neither_adds_nor_drops_an_acl_even_in_a_container() {
    for container in ["", "unshare --map-root-user"] {
        let (cluster, get) = shared("echo 1 | tee closed open");
        if !has_default_acl(&cluster) {
            return;
        }
        let get = format!("{container} {BINARY} --home homes/agent-1 {get} --delete 2>&1");
        shell(&cluster, &format!("{get}; setfacl -b out/closed; chmod 640 out/closed"));
        let readers = || shell(&cluster, "getfacl out/closed out/open");
        let before = readers();
        publish(&cluster, "echo 22 | tee closed open");
        assert!(shell(&cluster, &format!("{get}; cat out/closed")).ends_with("22\n"));
        assert_eq!(readers(), before);
    }
}

#[test]
fn the_working_file_of_a_private_file_is_private() {
    let (cluster, get) = shared("echo 1 > cut");
    cluster.agent(1).ok(&get);
    shell(&cluster, "chmod 600 out/cut");
    publish(&cluster, "head -c 30M /dev/urandom > cut");
    cluster.agent(1).refused(5, &format!("get {} out --delete", cluster.grant(25)));
    assert_eq!(shell(&cluster, "stat -c %a out/.countdown-*.part"), "600\n");
}

#[test]
fn a_chmod_between_a_failed_get_and_its_repeat_stays() {
    let (cluster, get) = shared("echo 1 | tee hook plate; echo 2 >> plate");
    shell(&cluster, "echo unshared > reel/plate");
    assert_ne!(cluster.agent(1).run(&get).code, 0);
    shell(&cluster, "chmod 755 out/hook");
    publish(&cluster, "true");
    cluster.agent(1).ok(&get);
    assert_eq!(shell(&cluster, "stat -c %a out/hook"), "755\n");
}

#[test]
fn root_without_the_right_to_leases_sees_a_users_writer() {
    if !rustix::process::geteuid().is_root() {
        return skip("root");
    }
    let (cluster, get) = shared("echo 1 | tee open closed");
    cluster.agent(1).ok(&get);
    publish(&cluster, "rm open closed; chown 61002 ../out/open ../out/closed");
    let get = format!("setpriv --bounding-set -lease {BINARY} --home homes/agent-1 {get} --delete");
    let said = shell(&cluster, &format!("exec 9>> out/open; {get} >&2 || echo $?; ls out"));
    assert_eq!(said, "2\nkeep\nopen\n");
}

#[test]
fn roots_update_keeps_a_files_owner_and_the_old_file_only_if_it_cannot_see_its_writers() {
    if !rustix::process::geteuid().is_root() {
        return skip("root");
    }
    let (cluster, get) = shared("echo 1 > cut");
    cluster.agent(1).ok(&get);
    shell(&cluster, "chown 61002:61003 out/cut; chmod 640 out/cut");
    let update = |(limit, option)| {
        publish(&cluster, "echo more >> cut");
        let get = format!("{limit} {BINARY} --home homes/agent-1 {get} {option} >&2");
        shell(&cluster, &format!("{get}; cmp out/cut reel/cut; stat -c %u:%g:%a out/cut; ls out"))
    };
    let (alone, both) =
        ("61002:61003:640\ncut\nkeep\n", "61002:61003:640\ncut\ncut.kept-1\nkeep\n");
    let (docker, blind) =
        ("setpriv --bounding-set -lease", "setpriv --bounding-set -lease,-setuid");
    let steps = ["", "", docker, docker, blind].map(|limit| (limit, "--delete"));
    assert_eq!(steps.map(update), [alone, alone, alone, alone, both]);

    shell(&cluster, "rm out/cut.kept-1");
    assert_eq!(update((blind, "--delete --replace")), alone);
    publish(&cluster, "rm cut");
    let get = format!("{blind} {BINARY} --home homes/agent-1 {get} --delete --replace >&2");
    assert_eq!(shell(&cluster, &format!("{get}; ls out")), "keep\n");
}
