//! Laptops behind real routers.

use std::fs::{self, File};
use std::time::Instant;

use countdown_model::MIN_SILENCE;
use rustix::process::{Signal, kill_process};
use serde_json::Value;

use crate::common::internet::{Host, Internet, Router, STUDIO};
use crate::common::{
    Cluster, Device, MIB, Process, assert_same_folders, eventually, noise, pause, write,
};

const METRICS: &str = "127.0.0.1:9100";
const PLATE_BYTES: usize = 3 * MIB;

/// A studio with two relays and the mirror `peer-1`. Its agents' homes serve as laptops.
struct World {
    cluster: Cluster,
    internet: Internet,
}

/// A laptop that serves a folder, named as it is, with no option but for its metrics.
struct Artist<'a> {
    device: Device<'a>,
    host: &'a Host,
    share: String,
    serve: Process,
}

impl World {
    fn new(agents: usize, relays: usize) -> Self {
        let internet = Internet::new();
        let options = format!("--peers 1 --agents {agents} --relays {relays} --ip {STUDIO}");
        Self { cluster: Cluster::inside(&internet.studio, &options), internet }
    }

    fn artist<'a>(&'a self, agent: usize, host: &'a Host) -> Artist<'a> {
        let (device, share) = (self.cluster.agent(agent).inside(host), format!("work-{agent}"));
        let log = File::create(device.home.join("log")).unwrap();
        let serve =
            Process::start(device.command(&format!("serve --metrics {METRICS}")).stderr(log));
        write(self.cluster.path(&share).join("plate"), noise(&share, PLATE_BYTES));
        device.ok(&format!("share {share} --name {share}"));
        Artist { device, host, share, serve }
    }

    /// The relay at which `artist` is called first.
    fn relay_of(&self, artist: &Artist) -> (String, u16) {
        let myself = row(&artist.device.json("devices"), &artist.share.replace("work", "agent"));
        let first = myself["ways"].as_str().unwrap().split(['@', ' ']).nth(2).unwrap();
        let relays = artist.device.json("status")["relays"].take();
        let relay = relays.as_array().unwrap().iter().find(|it| it["address"] == first).unwrap();
        let port = first.rsplit_once(':').unwrap().1.parse().unwrap();
        (relay["name"].as_str().unwrap().into(), port)
    }
}

impl Artist<'_> {
    fn grant(&self, agent: usize) -> String {
        self.device.ok(&format!("grant {} --to agent-{agent} --reads 100k", self.share))
    }

    fn metric(&self, name: &str) -> u64 {
        self.host.metric(METRICS, &format!("countdown_peer_{name}"))
    }

    fn await_relays(&self, count: u64) {
        eventually("it stands by", || (self.metric("relays") >= count).then_some(()));
    }

    #[track_caller]
    fn is_read_by(&self, reader: &Device, cap: &str) {
        assert!(reader.bytes(&format!("cat {cap} plate")) == noise(&self.share, PLATE_BYTES));
    }

    /// For a reader that may be told to try later, while the laptop finds its way back.
    #[track_caller]
    fn is_read_again_by(&self, reader: &Device, cap: &str) {
        let ran = reader.once_available(&format!("cat {cap} plate"));
        assert!(ran.stdout == noise(&self.share, PLATE_BYTES), "{}", ran.stderr);
    }
}

fn row(rows: &Value, name: &str) -> Value {
    rows.as_array().unwrap().iter().find(|row| row["name"] == name).unwrap().clone()
}

fn served(holder: &Device, cap: &str) -> u64 {
    holder.settled(cap)["served"].as_u64().unwrap()
}

fn path_to(peer: &str, from: &Device) -> Value {
    row(&from.json("status")["peers"], peer)["path"].take()
}

#[test]
fn every_pair_of_routers_reads_and_those_that_can_be_punched_go_direct() {
    use Router::{Answering, Home, NoUdp, Public, Symmetric};
    let kinds = [Public, Home, NoUdp, Symmetric, Answering];
    let world = World::new(kinds.len() + 1, 1);
    let homes = kinds.map(|kind| world.internet.host(kind));
    let artists: Vec<_> = (1..).zip(&homes).map(|(n, (host, _))| world.artist(n, host)).collect();
    let caps: Vec<_> = artists.iter().map(|artist| artist.grant(kinds.len() + 1)).collect();
    artists.iter().for_each(|artist| artist.await_relays(1));
    for from in kinds {
        let (host, _site) = world.internet.host(from);
        let reader = world.cluster.agent(kinds.len() + 1).inside(&host);
        let peers = reader.json("status")["peers"].take();
        for (place, to) in kinds.into_iter().enumerate() {
            artists[place].is_read_by(&reader, &caps[place]);
            let expected: &[_] = match (from, to) {
                (Public, _) | (_, Public) | (Home | NoUdp, Home | NoUdp) => &["direct"],
                (Symmetric, _) | (_, Symmetric) => &["relayed"],
                // It depends on whose first packet comes first.
                (Answering, _) | (_, Answering) => &["direct", "relayed"],
            };
            let peer = row(&peers, &format!("agent-{}", place + 1));
            assert!(expected.iter().any(|it| peer["path"] == *it), "{from:?} to {to:?}: {peer}");
        }
    }
}

#[test]
fn an_artist_shares_from_home_the_studio_mirrors_and_a_colleague_reads_until_revoked() {
    let world = World::new(2, 1);
    let [(home, _site), (hotel, _other)] = [(); 2].map(|()| world.internet.host(Router::Symmetric));
    let (artist, colleague) = (world.artist(1, &home), world.cluster.agent(2).inside(&hotel));
    artist.await_relays(1);
    assert!(artist.device.ok("status").contains("This device is reached through relay-1"));
    let cap = artist.grant(2);
    colleague.ok(&format!("get {cap} copy"));
    assert_same_folders(&world.cluster.path("work-1"), &world.cluster.path("copy"));
    assert!(artist.metric("relayed_bytes_total") > PLATE_BYTES as u64);

    artist.device.ok("mirror add work-1 --to peer-1");
    let is_copied = || artist.device.ok("mirror list").contains("complete").then_some(());
    eventually("the mirror has its copy", is_copied);
    let mirrored = world.cluster.export("peer-1", "work-1");
    assert_same_folders(&world.cluster.path("work-1"), &mirrored);

    // Once it knows that one copy is relayed, a reader takes the other.
    for cap in [(); 4].map(|()| artist.grant(2)) {
        let gateway = colleague.start(&format!("gateway {cap} --cache-mib 0"));
        let fetch =
            || hotel.sh(&format!("curl -qfsS --noproxy '*' {}plate | wc -c", gateway.first_line));
        let served_before = artist.metric("served_total");
        world.cluster.pause("peer-1");
        assert_eq!(fetch().trim(), PLATE_BYTES.to_string());
        world.cluster.signal("peer-1", Signal::CONT);
        let charged = served(&colleague, &cap);
        assert!(artist.metric("served_total") > served_before);
        // On a busy machine the mirror may fall silent again. The scheduler's stories have exact times.
        eventually("a whole file comes from the mirror", || {
            let (before, began) = (artist.metric("served_total"), Instant::now());
            assert_eq!(fetch().trim(), PLATE_BYTES.to_string());
            let (took, is_spared) = (began.elapsed(), artist.metric("served_total") == before);
            assert!(is_spared || took > MIN_SILENCE, "it left a mirror that was never silent");
            is_spared.then_some(())
        });
        assert!(served(&colleague, &cap) > charged);
    }
    artist.device.ok(&format!("revoke {cap} --wait"));
    colleague.refused(4, &format!("cat {cap} plate"));
}

#[test]
fn two_laptops_in_one_home_talk_over_its_lan_and_two_with_ipv6_over_that() {
    let world = World::new(2, 1);
    let (site, far_site) = [(); 2].map(|()| world.internet.site(Router::Symmetric)).into();
    let (one, other, far) = (site.host(), site.host(), far_site.host());
    let artist = world.artist(1, &one);
    artist.await_relays(1);
    // A member's `status` shows only the peers that it deals with.
    artist.grant(2);
    assert_eq!(path_to("agent-1", &world.cluster.agent(2).inside(&other)), "direct");
    assert_eq!(path_to("agent-1", &world.cluster.agent(2).inside(&far)), "relayed");

    one.sh(&format!("ip link add name six type veth peer name six netns {}", far.pid()));
    for (host, number) in [(&far, 2), (&one, 1)] {
        host.sh(&format!("ip address add 2001:db8::{number}/64 dev six nodad; ip link set six up"));
    }
    let reader = world.cluster.agent(2).inside(&far);
    eventually("they meet", || (path_to("agent-1", &reader) == "direct").then_some(()));
}

#[test]
fn a_reader_starts_through_the_relay_and_moves_when_the_punch_gets_through() {
    let world = World::new(2, 1);
    let [(home, site), (other, _site)] = [(); 2].map(|()| world.internet.host(Router::Home));
    let artist = world.artist(1, &home);
    artist.await_relays(1);
    // The first packet to the reader is lost, so the router opens only when the kernel repeats it.
    site.router.nft(
        "table ip lossy { chain thru { type filter hook forward priority -1;
           iifname lan ip daddr 198.18.0.0/16 quota until 70 bytes drop; }; }",
    );
    let reader = world.cluster.agent(2).inside(&other);
    let gateway = reader.start(&format!("gateway {} --cache-mib 0", artist.grant(2)));
    let fetch = format!(
        "curl -qfsS --noproxy '*' {}plate | cmp - {}",
        gateway.first_line,
        world.cluster.path("work-1/plate").display()
    );
    other.sh(&fetch);
    assert!(artist.metric("relayed_bytes_total") > 0);
    eventually("a whole file comes directly", || {
        let [relayed, sent] =
            ["relayed_bytes_total", "sent_bytes_total"].map(|it| artist.metric(it));
        other.sh(&fetch);
        let is_direct = artist.metric("relayed_bytes_total") == relayed;
        (is_direct && artist.metric("sent_bytes_total") > sent).then_some(())
    });
}

#[test]
fn a_laptop_turns_to_another_relay_when_its_own_is_killed_and_says_when_it_has_none() {
    let world = World::new(2, 2);
    let [(home, _site), (hotel, _other)] = [(); 2].map(|()| world.internet.host(Router::Symmetric));
    let (artist, reader) = (world.artist(1, &home), world.cluster.agent(2).inside(&hotel));
    let cap = artist.grant(2);
    artist.await_relays(1);
    let (first, _) = world.relay_of(&artist);
    world.cluster.kill(&first);
    artist.is_read_by(&reader, &cap);

    world.cluster.kill(if first == "relay-1" { "relay-2" } else { "relay-1" });
    reader.refused(6, &format!("cat {cap} plate"));
    let status = artist.device.json("status");
    assert_eq!(row(&status["peers"], "agent-1")["state"], "silent");
    assert_eq!(row(&status["relays"], &first)["state"], "unreachable");
    assert!(artist.device.ok("status").contains("No other machine can reach this device"));

    world.cluster.restart(&first);
    artist.is_read_again_by(&reader, &cap);
}

#[test]
fn a_laptop_in_a_group_with_no_relay_says_so_and_finds_one_that_is_added() {
    let world = World::new(2, 0);
    let (home, _site) = world.internet.host(Router::Home);
    let (artist, reader) = (world.artist(1, &home), world.cluster.agent(2));
    let cap = artist.grant(2);
    assert_eq!(row(&artist.device.json("status")["peers"], "agent-1")["state"], "unreachable");
    assert!(artist.device.ok("status").contains("the group has no relay"));
    let shared = artist.device.run("share work-1 --name again");
    assert!(shared.stderr.contains("no other machine can reach"), "{}", shared.stderr);

    fs::write(world.cluster.path("invitation"), world.cluster.admin().ok("invite new --relay"))
        .unwrap();
    world.cluster.device("new").ok("join invitation");
    let relay = world.cluster.device("new").start(&format!("relay --listen {STUDIO}:7402"));
    assert_eq!(relay.first_line, format!("relaying {STUDIO}:7402"));
    artist.is_read_again_by(&reader, &cap);
}

/// The relay still answers pings, so the laptop has no reason to leave it.
#[test]
fn a_reader_gets_round_a_relay_that_stalls() {
    let world = World::new(2, 2);
    let [(home, _site), (hotel, _other)] = [(); 2].map(|()| world.internet.host(Router::Symmetric));
    let (artist, reader) = (world.artist(1, &home), world.cluster.agent(2).inside(&hotel));
    artist.await_relays(1);
    let (cap, (_, port)) = (artist.grant(2), world.relay_of(&artist));
    world.internet.studio.nft(&format!(
        "table ip bad {{ chain out {{ type filter hook output priority 0;
           tcp sport {port} ct bytes > 100000 meta length > 1000 counter drop; }}; }}"
    ));
    artist.is_read_by(&reader, &cap);
    assert!(!world.internet.studio.sh("nft list table ip bad").contains("packets 0 "));
}

/// The two laptops go on trying to meet directly, for seconds in which the relay may work again.
#[test]
fn a_call_that_breaks_at_the_relay_is_repeated_while_its_meeting_lasts() {
    let world = World::new(2, 1);
    let [(home, _site), (hotel, _other)] = [(); 2].map(|()| world.internet.host(Router::Symmetric));
    let (artist, reader) = (world.artist(1, &home), world.cluster.agent(2).inside(&hotel));
    artist.await_relays(1);
    let (cap, (_, port)) = (artist.grant(2), world.relay_of(&artist));
    // A leg's second long packet is the hello that the relay should pass on.
    hotel.nft(&format!(
        "table ip bad {{ chain out {{ type filter hook output priority 0; tcp dport {port} \
           ct original bytes > 2600 meta length > 1000 reject with tcp reset; }}; }}"
    ));
    let mut cat = None::<Process>;
    eventually("it listens for two meetings", || {
        if cat.as_mut().is_none_or(|it| it.exit_code().is_some()) {
            cat = Some(Process::spawn(&mut reader.command(&format!("cat {cap} plate"))));
        }
        (hotel.sh("ss -4Htln").lines().count() > 1).then_some(())
    });
    hotel.nft("delete table ip bad");
    artist.is_read_again_by(&reader, &cap);
}

#[test]
fn a_laptop_serves_on_after_roaming_a_silent_change_of_address_and_sleep() {
    let world = World::new(2, 1);
    let [(laptop, _site), (other, _other)] = [(); 2].map(|()| world.internet.host(Router::Home));
    let (artist, reader) = (world.artist(1, &laptop), world.cluster.agent(2).inside(&other));
    let (cap, hotspot) = (artist.grant(2), world.internet.site(Router::Symmetric));
    let run = || row(&reader.json("devices"), "agent-1")["run"].take();
    let first_run = run();
    // This reader keeps its connections through it all.
    let gateway = reader.start(&format!("gateway {cap} --cache-mib 0"));
    let (url, plate) = (&gateway.first_line, world.cluster.path("work-1/plate"));
    let fetch =
        format!("curl -qfs --noproxy '*' {url}plate | cmp -s - {} || echo no", plate.display());
    let is_read_again = || {
        let before = artist.metric("served_total");
        eventually("it is read", || other.sh(&fetch).is_empty().then_some(()));
        assert!(artist.metric("served_total") > before);
    };
    is_read_again();

    hotspot.plug_in(&laptop);
    is_read_again();
    hotspot.renumber();
    is_read_again();

    pause(artist.serve.pid());
    laptop.sh("ip link delete eth");
    reader.refused(6, &format!("cat {cap} plate"));
    hotspot.plug_in(&laptop);
    kill_process(artist.serve.pid(), Signal::CONT).unwrap();
    is_read_again();

    assert_eq!((reader.settled(&cap)["forfeited"].take(), run()), (0.into(), first_run));
}

#[test]
fn a_download_carries_on_while_its_laptop_changes_network_and_strands_no_unit() {
    let world = World::new(2, 1);
    let [(laptop, home), (other, _site)] = [(); 2].map(|()| world.internet.host(Router::Home));
    let (artist, reader) = (world.artist(1, &laptop), world.cluster.agent(2).inside(&other));
    let (cap, hotspot) = (artist.grant(2), world.internet.site(Router::Symmetric));
    artist.await_relays(1);
    // The home's uplink dies in the middle of the file, with replies waiting in the laptop.
    home.router.nft(
        "table ip dying { chain thru { type filter hook forward priority -1;
           iifname lan quota over 1500 kbytes counter drop; }; }",
    );
    let mut get = Process::spawn(&mut reader.command(&format!("get {cap} copy")));
    let is_dead = || !home.router.sh("nft list table ip dying").contains("packets 0 ");
    eventually("the uplink dies", || is_dead().then_some(()));
    hotspot.plug_in(&laptop);

    assert_eq!(eventually("the download ends", || get.exit_code()), 0);
    assert_same_folders(&world.cluster.path("work-1"), &world.cluster.path("copy"));
    assert_eq!(reader.settled(&cap)["forfeited"], 0);
}
