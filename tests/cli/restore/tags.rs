//! Tags and the log in a restored group.

use super::*;

#[test]
fn a_tag_and_the_log_survive_a_restore() {
    let sandbox = Sandbox::new();
    let mut group = Group::found(&sandbox, 31);
    let (admin, mirror) = (sandbox.device("admin"), group.admit("mirror"));
    let serving = (admin.start("serve"), mirror.start("serve"));
    write(sandbox.path("reel/f"), "first");
    admin.ok("share reel --name reel");
    admin.ok("mirror add reel --to mirror");
    admin.ok("tag reel review");
    write(sandbox.path("reel/f"), "second");
    admin.ok("share reel --name reel --wait");
    group.back_up();
    drop(serving);

    group.restore(" --trust-all", &[&mirror]);
    let _serving = (admin.start("serve"), mirror.start("serve"));
    admin.refused(6, "revert reel --to review");
    admin.ok("share reel --name reel --wait");
    assert_eq!(admin.json("log reel")[0]["parts"][0]["changes"][0]["change"], "changed");
    admin.ok("prune reel --keep 1");
    admin.ok("revert reel --to review");
    assert_eq!(admin.ok("cat reel f"), "first");
}
