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

#[test]
fn a_delivery_after_the_backup_is_not_credited_to_its_receiver() {
    let sandbox = Sandbox::new();
    let mut group = Group::found(&sandbox, 31);
    let (admin, artist) = (sandbox.device("admin"), group.admit("artist"));
    let serving = admin.start("serve");
    write(sandbox.path("reel/f"), "first");
    admin.ok("share reel --name reel");
    admin.ok("receive reel");
    let cap = admin.ok("grant reel --to artist --writes 9");
    group.back_up();
    write(sandbox.path("work/g"), "the artist's");
    artist.ok(&format!("put {cap} work"));
    drop(serving);

    group.restore(" --trust-all", &[]);
    let _serving = admin.start("serve");
    admin.ok("share reel --name reel");
    let log = admin.json("log reel");
    let part = &log.as_array().unwrap().iter().find(|it| it["number"] == 2).unwrap()["parts"][0];
    assert_eq!(part["changes"][0]["path"], "g");
    assert_eq!(part["by"], serde_json::json!([]));
    assert_eq!(admin.json("diff reel 1")["changes"][0]["by"], serde_json::json!([]));
}
