//! Files that were withdrawn after the backup.

use std::fs;

use super::Group;
use crate::common::{Sandbox, write};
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
