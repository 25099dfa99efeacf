//! Files that were withdrawn after the backup.

use std::fs;

use super::Group;
use crate::common::{Sandbox, eventually, write};
use crate::reverts::assert_conflict;

const WITHDRAWN: [&str; 3] = ["backed-up", "during-outage", "later"];

#[test]
fn no_copy_brings_back_a_file_that_was_withdrawn_after_the_backup() {
    let sandbox = Sandbox::new();
    let mut group = Group::found(&sandbox, 241);
    let (admin, partner) = (sandbox.device("admin"), group.admit("partner"));
    let fill = |folder: &str, names: &[&str]| {
        names.iter().for_each(|name| write(sandbox.path(folder).join(name), name));
    };
    let delete = |name| fs::remove_file(sandbox.path("reel").join(name)).unwrap();
    let share = || admin.json("share reel --name reel --allow-shrink")["files"].clone();
    fill("reel", &["kept", "backed-up", "during-outage"]);
    share();
    admin.ok("owners reel --add partner");
    group.back_up();
    fill("reel", &["later"]);
    share();
    ["backed-up", "later"].into_iter().for_each(delete);
    share();
    delete("during-outage");

    group.restore(" --trust-all", &[&partner]);
    let _serving = [admin.start("serve"), partner.start("serve")];
    admin.ok("share reel --name reel --allow-shrink --allow-exposure");
    fill("copy", &["kept", "new"]);
    fill("copy", &WITHDRAWN);
    for owner in [&admin, &partner] {
        let line = "share copy --name reel";
        owner.once_available(line);
        assert_conflict(owner, line, "`backed-up`, `during-outage`, `later`");
    }

    // The folder that withdrew them may put them back, and one that was rebuilt may add its work.
    fill("reel", &WITHDRAWN);
    assert_eq!(share(), 4);
    assert_eq!(admin.json("share copy --name reel")["files"], 5);
}

#[test]
fn a_mirror_knows_what_a_lost_device_withdrew_after_the_backup() {
    // The mirror hears of it with the offer, or as it catches up.
    for (hosts, is_away) in [(245, false), (249, true)] {
        let sandbox = Sandbox::new();
        let mut group = Group::found(&sandbox, hosts);
        let (admin, lost, mirror) =
            (sandbox.device("admin"), group.admit("lost"), group.admit("mirror"));
        write(sandbox.path("reel/kept"), "kept");
        let mut serving = vec![admin.start("serve"), lost.start("serve"), mirror.start("serve")];
        admin.ok("share reel --name reel");
        admin.ok("owners reel --add lost");
        admin.ok("mirror add reel --to mirror");
        group.back_up();
        write(sandbox.path("theirs/work"), "work");
        lost.ok("share theirs --name reel --path work --wait");
        drop(serving.remove(0));
        serving.truncate(if is_away { 1 } else { 2 });
        let share = "share theirs --name reel --path bid --allow-unmirrored";
        write(sandbox.path("theirs/bid"), "bid");
        lost.ok(share);
        fs::remove_file(sandbox.path("theirs/bid")).unwrap();
        lost.ok(share);
        serving.extend(is_away.then(|| mirror.start("serve")));
        write(sandbox.path("old/bid"), "bid");
        write(sandbox.path("old/new"), "new");
        eventually("the mirror has the last version", || {
            let rows = admin.json("mirror list reel");
            let mut rows = rows.as_array().unwrap().iter();
            rows.any(|it| it["peer"] == "mirror" && it["state"] == "complete").then_some(())
        });
        drop(serving);

        group.restore(" --trust-all", &[&mirror]);
        let _serving = admin.start("serve");
        let without = "--without lost --without mirror --without admin";
        admin.ok(&format!("share reel --name reel --allow-exposure {without}"));
        let _mirroring = mirror.start("serve");
        assert_conflict(&admin, "share old --name reel --path bid", "`bid`");
        admin.ok("share old --name reel --path new");
    }
}
