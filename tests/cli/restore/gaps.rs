//! A restore leaves version numbers and times for which the group knows no version.

use super::Group;
use super::sharing_again::FIRST;
use crate::common::{Sandbox, write};

#[test]
fn a_lost_number_does_not_count_as_kept_and_a_lost_date_names_no_version() {
    let sandbox = Sandbox::new();
    let mut group = Group::found(&sandbox, 141);
    let devices @ [admin, mirror] = &[sandbox.device("admin"), group.admit("mirror")];
    let serving = devices.each_ref().map(|it| it.start("serve"));
    let publish = |take: u64| {
        write(sandbox.path("reel/cut"), take.to_string());
        admin.ok(FIRST);
        admin.ok("mirror add reel --to mirror");
    };
    (1..=2).for_each(publish);
    group.back_up();
    (3..=5).for_each(publish);
    let fifth = admin.json("versions reel")[0]["published_unix_ms"].as_i64().unwrap();
    let fifth = jiff::Timestamp::from_millisecond(fifth).unwrap();
    drop(serving);

    group.restore(" --trust-all", &[mirror]);
    let _serving = devices.each_ref().map(|it| it.start("serve"));
    publish(5);
    let said = admin.refused(2, &format!("revert reel --to {fifth:.3}"));
    assert!(said.contains("lost the dates between versions 2 and 5"), "{said}");
    assert_eq!(admin.json("prune reel --keep 3")["kept"], 3);
    assert_eq!(admin.json("prune reel --keep 2")["kept"], 2);
}
