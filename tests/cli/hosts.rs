//! Groups made without `up`, by the commands in docs/hosts.md. Each host is a loopback address.

use rustix::process::{Signal, kill_process};

use crate::common::{Device, Process, Ran, Sandbox, noise, write};

#[test]
fn a_group_is_founded_joined_and_restarted_by_the_documented_commands() {
    let sandbox = Sandbox::new();
    let (admin, storage) = (sandbox.device("admin"), sandbox.device("storage"));
    let mut grantors = start_grantors(&sandbox, &admin, 1..=3);
    admin.ok(&format!("grantor init {}", endpoints(&grantors)));

    let invitation = admin.ok("invite storage");
    assert!(!storage.refused(2, &format!("join {invitation}")).contains(&invitation));
    assert_eq!(Ran::of(&mut storage.command("join"), &invitation).stdout, b"joined as storage\n");
    assert_eq!(Ran::of(&mut sandbox.device("late").command("join"), &invitation).code, 4);

    write(sandbox.path("reel/f"), noise("f", 100));
    assert!(storage.run("share reel --name reel").stderr.contains("not serving"));
    let cap = storage.ok("grant reel --to admin --reads 10");
    admin.refused(6, &format!("cat {cap} f"));
    let mut peer = storage.start("serve --listen 127.0.7.9:0");
    assert_eq!(admin.bytes(&format!("cat {cap} f")), noise("f", 100));

    assert!(peer.stop() && grantors.iter_mut().all(Process::stop));
    let again: Vec<Process> = (1..=3).map(|n| host(&sandbox, n).start("grantor run")).collect();
    assert_eq!(endpoints(&again), endpoints(&grantors));
    let peer = storage.start("serve");
    assert!(peer.first_line.starts_with("serving 127.0.7.9:"));
    assert_eq!(admin.bytes(&format!("cat {cap} f")), noise("f", 100));
    assert_eq!(admin.settled(&cap)["served"], 2);
}

#[test]
fn a_grantor_is_replaced_and_the_newcomer_counts_toward_the_majority() {
    let sandbox = Sandbox::new();
    let admin = sandbox.device("admin");
    let mut grantors = start_grantors(&sandbox, &admin, 11..=14);
    admin.ok(&format!("grantor init {}", endpoints(&grantors[..3])));
    let cap = share_with_self(&sandbox, &admin);

    admin.ok(&format!("grantor add {}", endpoints(&grantors[3..])));
    admin.ok(&format!("grantor remove {}", &endpoints(&grantors)[..12]));
    let status = admin.json("status");
    assert_eq!(status["grantors"].as_array().unwrap().len(), 3);
    assert!(!status.to_string().contains(&host(&sandbox, 11).ok("id")));

    grantors[0].kill();
    grantors[1].kill();
    let _peer = admin.start("serve");
    assert_eq!(admin.once_available(&format!("cat {cap} f")).stdout, noise("f", 100));
    assert_eq!(admin.once_available(&format!("revoke {cap}")).code, 0);
    admin.refused(4, &format!("cat {cap} f"));
}

#[test]
fn founding_waits_for_a_grantor_that_is_slow_to_answer() {
    let sandbox = Sandbox::new();
    let admin = sandbox.device("admin");
    let grantors = start_grantors(&sandbox, &admin, 41..=43);
    let slow = grantors[0].pid();
    kill_process(slow, Signal::STOP).unwrap();
    // Longer than members give each other to answer.
    let waker = std::thread::spawn(move || {
        std::thread::sleep(std::time::Duration::from_secs(3));
        kill_process(slow, Signal::CONT).unwrap();
    });
    admin.ok(&format!("grantor init {}", endpoints(&grantors)));
    waker.join().unwrap();
    assert_eq!(admin.json("status")["majority"], true);
}

#[test]
fn only_the_founders_key_founds_a_group_and_only_once() {
    let sandbox = Sandbox::new();
    let (admin, other) = (sandbox.device("admin"), sandbox.device("other"));
    let grantors = start_grantors(&sandbox, &admin, 21..=23);
    let init = format!("grantor init {}", endpoints(&grantors));
    assert_ne!(other.run(&init).code, 0);
    admin.refused(2, &format!("grantor init {}", endpoints(&grantors[..2])));
    let group = admin.json(&init)["group"].clone();
    admin.refused(2, &init);
    assert_eq!(admin.json("status")["group"], group);
}

pub fn host(sandbox: &Sandbox, number: u8) -> Device<'_> {
    sandbox.device(&format!("host-{number}"))
}

pub fn start_grantors(
    sandbox: &Sandbox,
    founder: &Device,
    hosts: impl Iterator<Item = u8>,
) -> Vec<Process> {
    let key = founder.ok("id");
    let run = |n| format!("grantor run --listen 127.0.7.{n}:0 --founder {key}");
    hosts.map(|n| host(sandbox, n).start(&run(n))).collect()
}

pub fn endpoints(grantors: &[Process]) -> String {
    let each =
        grantors.iter().map(|grantor| grantor.first_line.strip_prefix("listening ").unwrap());
    each.collect::<Vec<_>>().join(" ")
}

pub fn share_with_self(sandbox: &Sandbox, admin: &Device) -> String {
    write(sandbox.path("reel/f"), noise("f", 100));
    admin.ok("share reel --name reel");
    admin.ok("grant reel --to admin --reads 10")
}
