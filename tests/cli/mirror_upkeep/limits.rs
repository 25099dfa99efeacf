//! `mirror allow --bytes` counts what the disk will hold.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, UNIX_EPOCH};

use countdown_client::Client;
use countdown_model::Scope;
use countdown_model::command::Issue;

use crate::common::{Cluster, MIB, Process, assert_same_folders, eventually, noise, write};
use crate::full_disk::Disk;

#[test]
fn equal_bytes_count_once_and_empty_folders_only_as_names() {
    let cluster = Cluster::with(1, 0);
    let admin = cluster.admin();
    for number in 0..600 {
        fs::create_dir_all(cluster.path(format!("folders/{number}"))).unwrap();
    }
    write(cluster.path("folders/f"), "f");
    for frame in 0..4 {
        let path = cluster.path(format!("frames/hold.{frame}"));
        write(&path, vec![7; MIB]);
        let time = UNIX_EPOCH + Duration::from_secs(1_700_000_000 + frame);
        fs::File::open(path).unwrap().set_modified(time).unwrap();
    }
    admin.ok("mirror allow admin --bytes 2MiB --on peer-1");
    for share in ["folders", "frames"] {
        admin.ok(&format!("share {share} --name {share}"));
        admin.ok(&format!("mirror add {share} --to peer-1"));
        assert_same_folders(&cluster.path(share), &cluster.export("peer-1", share));
    }
    let used = crate::true_copies::shell(&cluster, "du -sk homes/peer-1/mirrors | cut -f1");
    assert!(used.trim().parse::<usize>().unwrap() << 10 <= 2 * MIB, "{used}");
}

#[test]
fn a_file_that_was_cut_off_counts_once() {
    let cluster = Cluster::with(1, 0);
    let admin = cluster.admin();
    write(cluster.path("reel/a/master"), vec![7; 3 * MIB]);
    admin.ok("share reel --name reel");
    let partial = cluster.object("peer-1", vec![7; 3 * MIB]).with_extension("part");
    write(&partial, vec![1; 3 * MIB]);
    assert!(partial.metadata().unwrap().blocks() > 0);

    admin.ok("mirror allow admin --bytes 4MiB --on peer-1");
    admin.ok("mirror add reel --to peer-1");
    assert!(!partial.exists());
}

#[test]
fn the_records_of_versions_count_though_the_mirror_holds_none_of_their_files() {
    let cluster = Cluster::with(1, 0);
    let admin = cluster.admin();
    cluster.share(&[("held/f", 1)]);
    admin.ok("mirror allow admin --bytes 256KiB --on peer-1");
    admin.ok("mirror add reel --to peer-1 --path held");
    let names = Vec::from_iter((0..1500).map(|number| format!("other/{number:0200}")));
    names.iter().for_each(|name| write(cluster.path("reel").join(name), ""));
    let refusal = admin.refused(6, "share reel --name reel");
    assert!(refusal.contains("mirror allow admin --bytes"), "{refusal}");
    admin.ok("share reel --name reel --allow-unmirrored");
    let refusal = admin.refused(6, "mirror add reel --to peer-1 --path held");
    assert!(refusal.contains("mirror allow admin --bytes"), "{refusal}");

    admin.ok("mirror allow admin --bytes 700KiB --on peer-1");
    admin.await_any_mirrors("share reel --name reel");
    // It would fit, but for the records.
    cluster.share(&[("held/g", 500 << 10)]);
    admin.refused(6, "mirror add reel --to peer-1 --path held");
    fs::remove_dir_all(cluster.path("reel/other")).unwrap();
    admin.ok("share reel --name reel --allow-shrink");
    admin.ok("prune reel --keep 1");
    admin.ok("share reel --name reel --wait");
}

#[test]
fn holes_do_not_count() {
    let cluster = Cluster::with(1, 0);
    write(cluster.path("reel/image"), "header");
    let image = fs::File::options().write(true).open(cluster.path("reel/image")).unwrap();
    image.set_len(60 << 20).unwrap();
    drop(image);
    cluster.admin().ok("share reel --name reel");
    cluster.admin().ok("mirror allow admin --bytes 10MiB --on peer-1");
    cluster.admin().ok("mirror add reel --to peer-1");
}

#[test]
fn a_repeated_add_charges_the_copy_to_the_owner_with_more_room() {
    for order in [["admin", "agent-1"], ["agent-1", "admin"]] {
        let cluster = Cluster::with(1, 1);
        let admin = cluster.admin();
        cluster.share(&[("note", 10)]);
        admin.ok("mirror allow admin --bytes 100MiB --on peer-1");
        admin.ok("mirror allow agent-1 --bytes 1MiB --on peer-1");
        admin.ok("owners reel --add agent-1");
        for owner in order {
            cluster.device(owner).ok("mirror add reel --to peer-1");
        }
        write(cluster.path("reel/movie"), vec![7; 2 * MIB]);
        admin.ok("share reel --name reel --wait");
    }
}

#[test]
fn no_owner_fills_its_home_because_another_has_published() {
    let cluster = Cluster::with(1, 1);
    let (server, job) = (cluster.admin(), cluster.device("peer-1"));
    let homes = ["admin", "peer-1"].map(|name| {
        cluster.stop(name);
        let disk =
            Disk::mount_as(&cluster, "-t tmpfs -o size=8m small", &format!("homes/{name}/mirrors"));
        (Process::start(&mut disk.command(name, "serve")), disk)
    });
    for name in (0..20).map(|frame| format!("reel/plate.{frame}")) {
        write(cluster.path(&name), noise(&name, MIB / 2));
    }
    server.ok("share reel --name reel");
    server.ok("owners reel --add peer-1");
    write(cluster.path("task/comp/f"), "comp");
    job.ok("share task --name reel --path comp --wait");
    fs::remove_dir_all(cluster.path("task")).unwrap();
    assert!(server.run("mirror verify reel").code != 0, "only its user knows that a folder stays");
    assert_eq!(homes[0].1.run("admin", "mirror adopt reel reel").code, 0);
    assert_eq!(server.ok("mirror verify reel"), "admin holds reel whole");

    cluster.share(&[("plate.0", 10)]);
    eventually("the job says why it makes no copy", || {
        server.ok("mirror list reel").contains("too little disk").then_some(())
    });
    for (_, disk) in &homes {
        let disk = rustix::fs::statvfs(&disk.outside).unwrap();
        assert!(disk.f_bavail * 2 > disk.f_blocks);
    }
    cluster.agent(1).ok(&format!("get {} copy", cluster.grant(1000)));
    assert_eq!(fs::read(cluster.path("copy/comp/f")).unwrap(), b"comp");
}

#[test]
fn a_prune_frees_a_small_home_and_does_not_wait_for_its_copy() {
    let cluster = Cluster::with(1, 0);
    let (server, laptop) = (cluster.admin(), cluster.device("peer-1"));
    cluster.stop("peer-1");
    let disk = Disk::mount_as(&cluster, "-t tmpfs -o size=8m small", "homes/peer-1/mirrors");
    let _serving = Process::start(&mut disk.command("peer-1", "serve"));
    write(cluster.path("draft/script"), "script");
    laptop.ok("share draft --name reel");
    laptop.ok("owners reel --add admin");
    write(cluster.path("reel/script"), "script");
    write(cluster.path("reel/cut"), "first take");
    server.ok("share reel --name reel");
    server.ok("mirror verify reel");
    let has_first_take = || {
        let mut grep = cluster.command("grep");
        grep.args(["-rq", "first take"]).arg(&disk.outside).status().unwrap().success()
    };
    assert!(has_first_take());
    write(cluster.path("reel/cut"), noise("cut", 10 * MIB));
    server.ok("share reel --name reel");
    server.ok("prune reel --keep 1");
    assert!(!has_first_take());
}

#[test]
fn an_owner_with_a_small_home_confirms_no_file_by_the_folder_that_both_owners_share() {
    let cluster = Cluster::with(1, 1);
    cluster.stop("admin");
    let disk = Disk::mount_as(&cluster, "-t tmpfs -o size=8m small", "homes/admin/mirrors");
    let _server = Process::start(&mut disk.command("admin", "serve"));
    cluster.share(&[("plate", 6 * MIB)]);
    cluster.admin().ok("owners reel --add peer-1");
    for shot in ["one", "two"] {
        write(cluster.path(format!("reel/{shot}/frame")), shot);
        cluster.device("peer-1").ok(&format!("share reel --name reel --path {shot} --wait"));
    }
    fs::remove_dir_all(cluster.path("reel/two")).unwrap();
    let read = format!("cat {} two/frame", cluster.grant(100));
    assert_eq!(cluster.agent(1).ok(&read), "two");
}

#[test]
fn frames_that_a_small_home_has_confirmed_are_granted_after_their_job_has_left_and_no_others() {
    let cluster = Cluster::with(1, 1);
    let (admin, job) = (cluster.admin(), cluster.device("peer-1"));
    cluster.stop("admin");
    let disk = Disk::mount_as(&cluster, "-t tmpfs -o size=8m small", "homes/admin/mirrors");
    let mut server = Process::start(&mut disk.command("admin", "serve"));
    cluster.share(&[("plate", 6 * MIB)]);
    admin.ok("owners reel --add peer-1");
    for (shot, wait) in [("lost", ""), ("kept", " --wait")] {
        write(cluster.path(format!("job/{shot}/frame")), shot);
        job.ok(&format!("share job --name reel --path {shot}{wait}"));
    }
    job.ok("leave");
    let grant = |options| format!("grant reel --to agent-1 --reads 9{options}");
    for options in [" --path kept", " --path kept --follow"] {
        let cap = admin.ok(&grant(options));
        assert_eq!(cluster.agent(1).ok(&format!("cat {cap} kept/frame")), "kept");
    }
    for options in [" --path lost", " --path kept --path lost", ""] {
        assert!(admin.refused(6, &grant(options)).contains("no peer holds"));
    }
    assert!(server.stop());
    admin.refused(6, &grant(" --path lost"));
}

#[test]
fn the_library_grants_no_file_that_the_command_refuses_as_lost() {
    let cluster = Cluster::with(1, 1);
    cluster.share(&[("plate", 10)]);
    cluster.admin().ok("owners reel --add peer-1");
    write(cluster.path("job/shot/frame"), "frame");
    cluster.device("peer-1").ok("share job --name reel --path shot");
    cluster.admin().ok("mirror remove reel --to admin");
    let refusal = cluster.admin().refused(6, "grant reel --to agent-1 --reads 9 --path plate");
    assert!(refusal.contains("no peer holds"), "{refusal}");
    let granted = tokio::runtime::Runtime::new().unwrap().block_on(async {
        let (to, scope) = (vec!["agent-1".parse().unwrap()], Scope::parse(["plate"]).ok());
        let client = Client::open(cluster.admin().home).unwrap();
        client.grant("reel".parse().unwrap(), Issue { to, reads: 9, scope, leaves: None }).await
    });
    assert!(granted.is_err(), "a lost file was granted");
    assert_eq!(cluster.admin().json("access reel")["count"], 0);
}

#[test]
fn a_sparse_twin_hides_no_file_from_the_limit() {
    let cluster = Cluster::with(1, 0);
    write(cluster.path("reel/a"), vec![0; 8 * MIB]);
    fs::File::create(cluster.path("reel/b")).unwrap().set_len(8 << 20).unwrap();
    cluster.admin().ok("share reel --name reel");
    cluster.admin().ok("mirror allow admin --bytes 1MiB --on peer-1");
    cluster.admin().refused(6, "mirror add reel --to peer-1");
    assert!(!cluster.object("peer-1", vec![0; 8 * MIB]).exists());
}

#[test]
fn a_limit_that_is_raised_later_counts_for_a_copy_that_two_owners_asked_for() {
    let cluster = Cluster::with(1, 1);
    let admin = cluster.admin();
    cluster.share(&[("note", 10)]);
    admin.ok("mirror allow admin agent-1 --bytes 1MiB --on peer-1");
    admin.ok("owners reel --add agent-1");
    for owner in ["agent-1", "admin"] {
        cluster.device(owner).ok("mirror add reel --to peer-1");
    }
    admin.ok("mirror allow admin --bytes 100MiB --on peer-1");
    write(cluster.path("reel/movie"), vec![7; 2 * MIB]);
    admin.ok("share reel --name reel --wait");
}
