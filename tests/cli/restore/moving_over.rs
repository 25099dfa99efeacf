//! How a device, and what runs on it, leaves its former group.

use std::fs;

use super::Group;
use crate::common::{Process, Sandbox, eventually, write};
use crate::hosts::{endpoints, start_grantors};

#[test]
fn a_restore_takes_no_device_out_of_a_working_group_unasked() {
    let sandbox = Sandbox::new();
    let mut group = Group::found(&sandbox, 71);
    let admin = sandbox.device("admin");
    group.back_up();
    let before = fs::read(admin.home.join("group.json")).unwrap();
    let spare = start_grantors(&sandbox, &admin, 74..77);
    let restore = format!("grantor restore backup {}", endpoints(&spare));
    assert!(admin.refused(2, &restore).contains("still works"));
    assert_eq!(fs::read(admin.home.join("group.json")).unwrap(), before);

    admin.ok(&format!("{restore} --leave-group"));
    admin.ok(&restore);
    let files = admin.home.read_dir().unwrap().flatten();
    let mut kept = files.filter(|it| it.file_name().to_string_lossy().starts_with("group-"));
    assert_eq!(fs::read(kept.next().unwrap().path()).unwrap(), before);
}

#[test]
fn what_runs_until_it_is_stopped_ends_when_its_home_moves_to_the_restored_group() {
    let sandbox = Sandbox::new();
    let mut group = Group::found(&sandbox, 81);
    let (admin, relay) = (sandbox.device("admin"), group.admit("relay --relay"));
    write(sandbox.path("folder/f"), "plate");
    let mut own = vec![admin.start("serve"), admin.start("share folder --name reel --watch")];
    let cap = admin.ok("grant reel --to admin --reads 100 --follow");
    for line in ["get CAP copy --watch", "gateway CAP"] {
        own.push(admin.start(&line.replace("CAP", &cap)));
    }
    let mut mount = admin.start(&format!("mount {cap} mnt --foreground"));
    assert_eq!(fs::read(sandbox.path("mnt/f")).unwrap(), b"plate");
    own.push(admin.start("portal --listen 127.0.0.1:0"));
    let mut relaying = relay.start("relay --listen 127.0.0.1:0");
    group.back_up();

    group.restore(" --trust relay", &[]);
    let ends = |process: &mut Process| {
        eventually("it has ended", || (!process.is_running()).then_some(()));
        assert_eq!(process.exit_code(), Some(6));
    };
    own.iter_mut().for_each(ends);
    let state = || admin.json("status")["relays"][0]["state"].clone();
    fs::copy(admin.home.join("group.json"), relay.home.join("group.json")).unwrap();
    ends(&mut relaying);
    let _relaying = relay.start("relay");
    assert_eq!(state(), "relaying");
    assert!(mount.is_running(), "a job must not find an empty folder");
    let refused = eventually("its cache ends", || fs::read(sandbox.path("mnt/f")).err());
    assert_ne!(refused.kind(), std::io::ErrorKind::NotFound);
    admin.ok("unmount mnt");
}
