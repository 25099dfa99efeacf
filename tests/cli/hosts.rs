//! Groups made without `up`, by the commands in docs/hosts.md. Each host is a loopback address.

use rustix::process::{Signal, kill_process};

use crate::common::{BINARY, Device, Process, Ran, Sandbox, eventually, noise, pause, write};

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
fn a_grantor_that_was_down_during_a_replacement_makes_a_majority_with_the_newcomer() {
    let sandbox = Sandbox::new();
    let admin = sandbox.device("admin");
    let mut grantors = start_grantors(&sandbox, &admin, 15..=18);
    admin.ok(&format!("grantor init {}", endpoints(&grantors[..3])));
    grantors[2].kill();
    admin.ok(&format!("grantor add {}", endpoints(&grantors[3..])));
    admin.ok(&format!("grantor remove {}", &endpoints(&grantors)[..12]));

    grantors[..2].iter_mut().for_each(Process::kill);
    grantors[2] = host(&sandbox, 17).start("grantor run");
    assert_eq!(admin.once_available("invite anybody").code, 0);
}

#[test]
fn founding_waits_for_a_grantor_that_is_slow_to_answer() {
    let sandbox = Sandbox::new();
    let admin = sandbox.device("admin");
    let grantors = start_grantors(&sandbox, &admin, 41..=43);
    let slow = grantors[0].pid();
    pause(slow);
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
    assert_eq!(admin.json(&init)["group"], group);
    admin.refused(2, &format!("{init} --name other"));
    assert_eq!(admin.json("status")["group"], group);
}

#[test]
fn a_peer_with_nothing_to_do_follows_grantors_that_move_one_by_one() {
    let sandbox = Sandbox::new();
    let admin = sandbox.device("admin");
    let mut grantors = start_grantors(&sandbox, &admin, 51..=53);
    admin.ok(&format!("grantor init {}", endpoints(&grantors)));
    let storage = admit(&sandbox, &admin, "storage");
    write(sandbox.path("reel/f"), noise("f", 100));
    storage.ok("share reel --name reel");
    let cap = storage.ok("grant reel --to admin --reads 10");
    let _peer = storage.start("serve");
    // Longer than a link that does not follow its group stays open without work.
    std::thread::sleep(std::time::Duration::from_secs(16));

    for (n, grantor) in (51..).zip(&mut grantors) {
        move_grantor(&sandbox, n, grantor);
        let moved = endpoints(std::slice::from_ref(grantor));
        assert_eq!(admin.once_available(&format!("grantor add {moved}")).code, 0);
    }
    assert_eq!(admin.once_available(&format!("cat {cap} f")).stdout, noise("f", 100));
}

#[test]
fn a_grantor_that_leads_from_a_new_address_is_replaced_or_else_can_be_added() {
    for others in [1, 2] {
        let sandbox = Sandbox::new();
        let admin = sandbox.device("admin");
        let mut grantors = start_grantors(&sandbox, &admin, 81..=83);
        admin.ok(&format!("grantor init {}", endpoints(&grantors)));
        let leader = eventually("a leader", || {
            let leader = admin.json("status")["leader"].as_str()?.to_owned();
            grantors.iter().position(|grantor| grantor.first_line.contains(&leader))
        });
        let followers = [1, 2].map(|turn| (leader + turn) % 3);
        followers.iter().for_each(|at| grantors[*at].kill());
        // The leader logs this alone, so no other can be elected with its vote.
        admin.refused(6, "invite early");
        move_grantor(&sandbox, 81 + leader as u8, &mut grantors[leader]);
        for at in &followers[..others] {
            grantors[*at] = host(&sandbox, 81 + *at as u8).start("grantor run");
            std::thread::sleep(std::time::Duration::from_secs(1));
        }
        if others == 1 {
            let moved = endpoints(&grantors[leader..=leader]);
            assert_eq!(admin.once_available(&format!("grantor add {moved}")).code, 0);
        }
        assert_eq!(admin.once_available("invite late").code, 0);
    }
}

#[test]
fn a_group_that_moved_at_once_is_located_and_until_then_status_calls_its_peer_cut_off() {
    let sandbox = Sandbox::new();
    let admin = sandbox.device("admin");
    let mut grantors = start_grantors(&sandbox, &admin, 61..=63);
    admin.ok(&format!("grantor init {}", endpoints(&grantors)));
    let [storage, idle] = ["storage", "idle"].map(|name| admit(&sandbox, &admin, name));
    write(sandbox.path("reel/f"), noise("f", 100));
    storage.ok("share reel --name reel");
    let cap = storage.ok("grant reel --to idle --reads 10");
    let _peer = storage.start("serve");

    let old = endpoints(&grantors);
    grantors.iter_mut().for_each(Process::kill);
    (61..=63).for_each(|n| forget_witness(&sandbox, n));
    (61..).zip(&mut grantors).for_each(|(n, grantor)| move_grantor(&sandbox, n, grantor));
    admin.refused(6, &format!("grantor locate {old}"));
    let locate = format!("grantor locate {}", endpoints(&grantors));
    for n in 61..=63 {
        host(&sandbox, n).ok(&locate);
    }
    assert_eq!(admin.ok(&locate), "located 3 grantors");
    for moved in endpoints(&grantors).split(' ') {
        assert_eq!(admin.once_available(&format!("grantor add {moved}")).code, 0);
    }
    admit(&sandbox, &admin, "newcomer");

    let peer_becomes = |state: &str| {
        eventually(state, || (admin.json("status")["peers"][0]["state"] == state).then_some(()));
    };
    peer_becomes("cut_off");
    storage.ok(&locate);
    peer_becomes("serving");
    idle.ok(&format!("grantor locate {}", endpoints(&grantors[..1])));
    assert_eq!(idle.once_available(&format!("cat {cap} f")).stdout, noise("f", 100));
}

#[test]
fn a_grantor_that_moves_while_another_is_down_or_reboots_is_added_by_an_administrator_alone() {
    for reboots in 0..=2 {
        let sandbox = Sandbox::new();
        let admin = sandbox.device("admin");
        let mut grantors = start_grantors(&sandbox, &admin, 65..=67);
        admin.ok(&format!("grantor init {}", endpoints(&grantors)));
        let member = admit(&sandbox, &admin, "member");
        // Its log is then too short for it to be elected.
        grantors[0].stop();
        assert_eq!(admin.once_available("invite anybody").code, 0);
        grantors[1].kill();
        if reboots == 2 {
            grantors[2].kill();
        }
        for (number, grantor) in (66..).zip(&mut grantors[1..=reboots]) {
            forget_witness(&sandbox, number);
            let run = format!("grantor run --founder {}", admin.ok("id"));
            *grantor = host(&sandbox, number).start(&run);
        }
        grantors[0] = host(&sandbox, 65).start("grantor run --listen 127.0.8.65:0");
        let add = format!("grantor add {}", endpoints(&grantors[..1]));
        let hints = host(&sandbox, 67).home.join("addresses.json");
        if reboots == 0 {
            let mut asking = member.command(&add).spawn().unwrap();
            admin.refused(6, "invite nobody");
            admin.refused(6, "invite nobody");
            asking.kill().and(asking.wait()).unwrap();
            assert!(!hints.exists());
        }
        admin.ok(&add);
        admit(&sandbox, &admin, "newcomer");
    }
}

#[test]
fn a_device_that_knows_no_present_grantor_locates_one() {
    let sandbox = Sandbox::new();
    let admin = sandbox.device("admin");
    let mut grantors = start_grantors(&sandbox, &admin, 71..=75);
    admin.ok(&format!("grantor init {}", endpoints(&grantors[..3])));
    let idle = admit(&sandbox, &admin, "idle");
    let locate = format!("grantor locate {}", endpoints(&grantors[3..4]));
    assert_ne!(idle.run(&locate).code, 0, "it belongs to no group yet");
    for newcomer in endpoints(&grantors[3..]).split(' ') {
        admin.ok(&format!("grantor add {newcomer}"));
    }
    for (n, old) in (71..).zip(&mut grantors[..3]) {
        admin.ok(&format!("grantor remove {}", host(&sandbox, n).ok("id")));
        old.kill();
    }
    let running = countdown_client::Client::open(&idle.home).unwrap();
    idle.ok(&locate);
    tokio::runtime::Runtime::new().unwrap().block_on(running.myself()).unwrap();
    assert_eq!(idle.json("status")["grantors"].as_array().unwrap().len(), 2);
}

#[test]
fn a_witness_that_is_deleted_under_its_grantor_still_proves_its_disk() {
    let sandbox = Sandbox::new();
    let admin = sandbox.device("admin");
    let mut grantors = start_grantors(&sandbox, &admin, 81..=83);
    admin.ok(&format!("grantor init {}", endpoints(&grantors)));
    grantors[0].kill();
    assert_eq!(admin.once_available("invite first").code, 0);

    forget_witness(&sandbox, 82);
    let is_back = || std::fs::metadata(witness(&sandbox, 82)).ok().filter(|file| file.len() > 0);
    eventually("the witness is back", is_back);
    admin.ok("invite second");
    grantors[1].kill();
    // Without proof it would wait for the grantor that is down.
    let _again = host(&sandbox, 82).start("grantor run");
    assert_eq!(admin.once_available("invite third").code, 0);
}

#[test]
fn a_killed_run_is_proven_dead_after_its_machine_is_renamed() {
    assert_proven_dead("hostname second", |_| ());
}

#[test]
fn a_killed_run_is_proven_dead_though_its_lock_was_deleted_under_it() {
    assert_proven_dead("hostname first", |lock| {
        std::fs::remove_file(lock).unwrap();
        eventually("the lock is back", || {
            std::fs::metadata(lock).ok().filter(|file| file.len() > 0)
        });
    });
}

/// The first run is on the host `first`, and the second starts after `script`.
fn assert_proven_dead(script: &str, meanwhile: fn(&std::path::Path)) {
    let sandbox = Sandbox::new();
    let admin = sandbox.device("admin");
    let grantors = start_grantors(&sandbox, &admin, 91..=93);
    admin.ok(&format!("grantor init {}", endpoints(&grantors)));
    share_with_self(&sandbox, &admin);
    let lock = sandbox.path(format!("runtime/peer-{}.lock", admin.ok("id")));

    let mut first = serve_after(&sandbox, &admin, "hostname first");
    meanwhile(&lock);
    let cap = strand_units(&sandbox, &admin, &mut first);
    let _second = serve_after(&sandbox, &admin, script);
    let view = admin.json(&format!("show {cap}"));
    assert!(view["held_by"][0].is_null() && view["forfeited"] != 0, "{view}");
    eventually("the leader gives its credit back", || {
        (admin.json(&format!("show {cap}"))["outstanding"] == 0).then_some(())
    });
}

#[test]
fn another_boot_id_in_a_container_proves_no_run_dead() {
    let sandbox = Sandbox::new();
    let admin = sandbox.device("admin");
    let grantors = start_grantors(&sandbox, &admin, 101..=103);
    admin.ok(&format!("grantor init {}", endpoints(&grantors)));
    share_with_self(&sandbox, &admin);
    let container = |boot: &str| {
        write(sandbox.path(boot), boot);
        let hide = "mount -t tmpfs none /sys/class";
        format!("{hide} && mount --bind {boot} /proc/sys/kernel/random/boot_id")
    };

    let cap = strand_units(&sandbox, &admin, &mut serve_after(&sandbox, &admin, &container("one")));
    let _second = serve_after(&sandbox, &admin, &container("two"));
    let view = admin.json(&format!("show {cap}"));
    assert!(!view["held_by"][0].is_null() && view["forfeited"] == 0, "{view}");
}

/// Serves with a host name and mounts of its own, which `script` first changes.
fn serve_after(sandbox: &Sandbox, device: &Device, script: &str) -> Process {
    let script = format!(r#"{script} && exec "$0" --home "$1" serve"#);
    let mut command = sandbox.command("unshare");
    Process::start(command.args(["-Urmu", "sh", "-c", &script, BINARY]).arg(&device.home))
}

/// Kills `peer` while it holds units of the capability that is returned.
fn strand_units(sandbox: &Sandbox, admin: &Device, peer: &mut Process) -> String {
    // A lone read leaves no spare unit at its peer, so this file takes several.
    write(sandbox.path("reel/long"), noise("long", 4 << 20));
    admin.ok("share reel --name reel");
    let cap = admin.ok("grant reel --to admin --reads 1000");
    // The reader stays connected, as a peer gives its spare units back when that hangs up.
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = runtime.block_on(async { countdown_client::Client::open(&admin.home) }).unwrap();
    let (reader, long) = (client.capability(cap.parse().unwrap()), "long".parse().unwrap());
    eventually("the paused peer holds units", || {
        kill_process(peer.pid(), Signal::CONT).unwrap();
        for mebibyte in 0..4 {
            runtime.block_on(reader.read(&long, mebibyte << 20, 1 << 20)).unwrap();
        }
        pause(peer.pid());
        // A report that it had already sent commits before this does.
        admin.ok("grant reel --to admin --reads 1");
        (admin.json(&format!("show {cap}"))["held_by"][0]["units"].as_u64() > Some(0)).then_some(())
    });
    peer.kill();
    cap
}

fn move_grantor(sandbox: &Sandbox, number: u8, grantor: &mut Process) {
    grantor.stop();
    *grantor = host(sandbox, number).start(&format!("grantor run --listen 127.0.8.{number}:0"));
}

fn witness(sandbox: &Sandbox, number: u8) -> std::path::PathBuf {
    sandbox.path(format!("runtime/witness-{}", host(sandbox, number).ok("id")))
}

fn forget_witness(sandbox: &Sandbox, number: u8) {
    std::fs::remove_file(witness(sandbox, number)).unwrap();
}

fn admit<'a>(sandbox: &'a Sandbox, admin: &Device, name: &str) -> Device<'a> {
    let (device, invitation) = (sandbox.device(name), admin.ok(&format!("invite {name}")));
    assert_eq!(Ran::of(&mut device.command("join"), &invitation).code, 0);
    device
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
