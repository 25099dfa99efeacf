//! A group restored from a backup that is older than what its devices know.

use countdown_client::Client;
use countdown_model::command::Version;

use crate::common::{Device, Process, Sandbox, copy_folder, noise, write};
use crate::hosts::{endpoints, host, share_with_self, start_grantors};

#[test]
fn a_restored_backup_is_a_new_group_in_which_old_capabilities_do_not_work() {
    let sandbox = Sandbox::new();
    let mut group = Group::found(&sandbox, 31);
    let (admin, agent) = (sandbox.device("admin"), group.admit("agent"));
    let old = share_with_self(&sandbox, &admin);
    group.back_up();

    group.restore("", &[&agent]);
    let _peer = admin.start("serve");
    admin.refused(4, &format!("cat {old} f"));
    let new = admin.ok("grant reel --to agent --reads 1");
    assert_eq!(agent.bytes(&format!("cat {new} f")), noise("f", 100));
}

#[test]
fn only_devices_that_the_operator_names_stay_administrators_and_mirrors() {
    let sandbox = Sandbox::new();
    let mut group = Group::found(&sandbox, 51);
    let admin = sandbox.device("admin");
    let (left, stayed) = (group.admit("left --admin"), group.admit("stayed --admin"));
    share_with_self(&sandbox, &admin);
    admin.ok("mirror add reel --to left stayed --no-wait");
    group.back_up();
    admin.ok("remove left");

    admin.refused(3, "grantor restore backup --dry-run --trust stayd");
    let plan = admin.json("grantor restore backup --dry-run --trust-all");
    assert_eq!(plan[1]["device"]["mirrors"][0], "reel");
    assert_eq!(plan[1]["trusted"], true);
    let told = group.restore(" --trust stayed", &[&left, &stayed]);
    let row = |name| told.lines().find(|line| line.starts_with(name)).unwrap();
    assert!(row("left").ends_with("admin, mirror of reel") && row("stayed").ends_with('-'));
    left.refused(4, "invite friend");
    stayed.ok("invite friend");
    let mirrors = admin.ok("mirror list reel");
    assert!(mirrors.contains("stayed") && !mirrors.contains("left"), "{mirrors}");
}

#[test]
fn whoever_gets_a_lost_shares_name_and_number_is_not_served_its_files() {
    let sandbox = Sandbox::new();
    let mut group = Group::found(&sandbox, 61);
    let (admin, peer, other) = (sandbox.device("admin"), group.admit("peer"), group.admit("other"));
    group.back_up();
    share_with_self(&sandbox, &admin);
    let serving = [admin.start("serve"), peer.start("serve")];
    admin.ok("mirror add reel --to peer");
    let root = admin.json("share reel --name reel")["version"].as_str().unwrap().to_owned();
    drop(serving);

    group.restore("", &[&peer, &other]);
    let _serving = [admin.start("serve"), peer.start("serve")];
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::open(&other.home).unwrap();
        let version = Version { root: root.parse().unwrap(), files: 1, bytes: 100 };
        assert_eq!(client.publish("reel".parse().unwrap(), version).await.unwrap(), 0);
        for name in ["admin", "peer"] {
            let (share, all) = ("reel".parse().unwrap(), countdown_model::Scope::everything());
            client.appoint(share, name.parse().unwrap(), all).await.unwrap();
        }
    });
    let cap = other.ok("grant reel --to other --reads 10");
    other.refused(6, &format!("cat {cap} f"));

    write(sandbox.path("mine/g"), "mine");
    let _owner = other.start("serve");
    other.ok("share mine --name reel --wait");
    assert!(!peer.home.join("mirrors/reel").join(root).exists());
    admin.ok("share reel --name reel-2");
    other.refused(6, &format!("cat {cap} f"));
    let cap = admin.ok("grant reel-2 --to other --reads 10");
    assert_eq!(other.bytes(&format!("cat {cap} f")), noise("f", 100));
}

/// Three grantors on the hosts from `first` on, whose founder is `admin`.
struct Group<'a> {
    sandbox: &'a Sandbox,
    first: u8,
    grantors: Vec<Process>,
}

impl<'a> Group<'a> {
    fn found(sandbox: &'a Sandbox, first: u8) -> Self {
        let admin = sandbox.device("admin");
        let grantors = start_grantors(sandbox, &admin, first..first + 3);
        admin.ok(&format!("grantor init {}", endpoints(&grantors)));
        Self { sandbox, first, grantors }
    }

    /// `words` are those of `invite`.
    fn admit(&self, words: &str) -> Device<'a> {
        let invitation = self.sandbox.device("admin").ok(&format!("invite {words}"));
        write(self.sandbox.path("invitation"), invitation);
        let device = self.sandbox.device(words.split(' ').next().unwrap());
        device.ok("join invitation");
        device
    }

    /// Copies the leader's folder to `backup`, and carries on.
    fn back_up(&mut self) {
        let admin = self.sandbox.device("admin");
        let leader = admin.json("status")["leader"].clone();
        let hosts = (self.first..self.first + 3).map(|n| host(self.sandbox, n));
        let leader = hosts.clone().find(|host| leader == host.ok("id")).unwrap();
        assert!(self.grantors.iter_mut().all(Process::stop));
        copy_folder(&leader.home.join("grantor"), &self.sandbox.path("backup"));
        self.grantors = hosts.map(|host| host.start("grantor run")).collect();
        admin.once_available("devices");
    }

    /// Loses the grantors, restores `backup`, and moves `devices` over. Gives what was noted.
    fn restore(&mut self, options: &str, devices: &[&Device]) -> String {
        let admin = self.sandbox.device("admin");
        self.grantors = start_grantors(self.sandbox, &admin, self.first + 3..self.first + 6);
        let members = endpoints(&self.grantors);
        let ran = admin.run(&format!("grantor restore backup {members}{options}"));
        assert_eq!(ran.code, 0, "{}", ran.stderr);
        for device in devices {
            std::fs::copy(admin.home.join("group.json"), device.home.join("group.json")).unwrap();
        }
        ran.stderr
    }
}
