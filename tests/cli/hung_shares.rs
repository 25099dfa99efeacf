//! A server with many shares, of which some wait for a lock or for a disk that hangs.

use std::fs;
use std::os::unix::fs::symlink;
use std::time::Duration;

use countdown_client::Client;
use countdown_mirror::ShareRecords;
use countdown_wire::Home;
use futures::future::try_join_all;

use crate::common::{Cluster, MIB, Process, eventually, noise, skip, write};
use crate::frozen_disk::{RemoteHome, unless_hung};
use crate::writes::kept;

/// A disk on the folder `disk`, whose files are in `nas`. The kernel caches none of its names.
fn network_disk(cluster: &Cluster) -> Option<RemoteHome> {
    if cluster.command("bindfs").arg("--version").output().is_err() {
        skip("bindfs");
        return None;
    }
    write(cluster.path("nas/up"), "");
    fs::create_dir(cluster.path("disk")).unwrap();
    let words = "-f --no-allow-other -o attr_timeout=0,entry_timeout=0 nas disk".split(' ');
    let server = Process::spawn(cluster.command("bindfs").args(words));
    eventually("bindfs is up", || cluster.path("disk/up").exists().then_some(()));
    Some(RemoteHome(server))
}

/// With one worker, any call that waits on it stops the whole server.
fn serve_on_one_worker(cluster: &Cluster) -> Process {
    Process::start(cluster.device("peer-1").command("serve").env("TOKIO_WORKER_THREADS", "1"))
}

fn await_report_of_a_hung_disk(cluster: &Cluster) {
    eventually("`status` says that the disk hangs", || {
        cluster.admin().ok("status").contains("disk_hangs").then_some(())
    });
}

#[test]
fn a_hung_folder_stops_no_delivery_to_another_share() {
    let cluster = Cluster::with(1, 2);
    let Some(disk) = network_disk(&cluster) else { return };
    let owner = cluster.device("peer-1");
    let [hung, sound] = [("disk/archive", "archive"), ("show", "show")].map(|(folder, name)| {
        write(cluster.path(folder).join("plate"), name);
        owner.ok(&format!("share {folder} --name {name} --settle 0"));
        owner.ok(&format!("receive {name}"));
        move |cluster: &Cluster| {
            cluster.device("peer-1").ok(&format!("grant {name} --to agent-1 --writes 1m"))
        }
    });
    let (agent, sound) = (cluster.agent(1), sound(&cluster));
    let put = |name: &str| {
        write(cluster.path("frame"), name);
        agent.ok(&format!("put {sound} frame --path {name}"));
        assert_eq!(fs::read_to_string(cluster.path("show").join(name)).unwrap(), name);
    };
    cluster.stop("peer-1");
    let mut server = serve_on_one_worker(&cluster);
    // More jobs than the server has threads for deliveries, each with as many files as may be under way.
    (0..2_000).for_each(|it| write(cluster.path(format!("frames/{it}")), format!("{it}")));
    write(cluster.path("movie"), noise("movie", 64 * MIB));
    let start =
        |cap: &str, line: &str| Process::spawn(&mut agent.command(&format!("put {cap} {line}")));
    let caps = Vec::from_iter((0..4).map(|_| hung(&cluster)));
    let mut jobs = vec![start(&caps[0], "movie")];
    jobs.extend((1..4).map(|it| start(&caps[it], &format!("frames --path job{it}"))));
    eventually("the jobs are under way", || {
        (kept(&cluster.path("nas"), "staged").len() > 100).then_some(())
    });
    unless_hung(&disk, || {
        await_report_of_a_hung_disk(&cluster);
        put("beside-jobs");
        jobs.iter_mut().for_each(Process::kill);
        put("after-jobs");
    });
    assert!(server.stop());
    let mut server = None;
    unless_hung(&disk, || {
        server = Some(serve_on_one_worker(&cluster));
        put("after-a-restart");
    });
    agent.ok(&format!("put {} frame", caps[0]));
}

#[test]
fn hung_stores_are_reported_and_stop_no_copy_of_their_owners_other_share() {
    // One more than the turns that an owner can have at a mirror.
    const HUNG: usize = 18;
    let cluster = Cluster::with(1, 1);
    let Some(disk) = network_disk(&cluster) else { return };
    let (admin, stores) = (cluster.admin(), cluster.path("homes/peer-1/mirrors"));
    let names = Vec::from_iter((0..HUNG).map(|it| format!("shot{it}")));
    let publish = |name: &str, take: &str, options: &str| {
        write(cluster.path(name).join("plate"), format!("{name} {take}"));
        admin.ok(&format!("share {name} --name {name}{options}"));
    };
    fs::create_dir_all(&stores).unwrap();
    for name in &names {
        fs::create_dir(cluster.path("disk").join(name)).unwrap();
        symlink(cluster.path("disk").join(name), stores.join(name)).unwrap();
    }
    for name in names.iter().map(String::as_str).chain(["sound"]) {
        publish(name, "first", "");
        admin.ok(&format!("mirror add {name} --to peer-1"));
    }
    cluster.stop("peer-1");
    names.iter().for_each(|it| publish(it, "second", " --allow-unmirrored"));
    let mut server = None;
    unless_hung(&disk, || {
        server = Some(serve_on_one_worker(&cluster));
        await_report_of_a_hung_disk(&cluster);
        publish("sound", "second", " --wait");
    });
    names.iter().for_each(|it| _ = admin.ok(&format!("share {it} --name {it} --wait")));
    eventually("the report ends", || (!admin.ok("status").contains("disk_hangs")).then_some(()));
}

#[test]
fn many_records_are_made_at_once_with_one_thread_in_the_pool() {
    let cluster = Cluster::with(0, 1);
    cluster.share(&[("plate", 10)]);
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    let runtime = runtime.max_blocking_threads(1).enable_all().build().unwrap();
    let home = Home::new(cluster.admin().home);
    let all = async {
        let client = Client::open(home.path()).unwrap();
        let share = client.share("reel".parse().unwrap()).await.unwrap();
        let records = ShareRecords::new(&home);
        let record = |_| records.record(&client, &share.name, share.id, &share.creator);
        tokio::time::timeout(Duration::from_secs(120), try_join_all((0..20).map(record))).await
    };
    let recorded = runtime.block_on(all);
    runtime.shutdown_background();
    recorded.expect("they wait for each other").unwrap();
}
