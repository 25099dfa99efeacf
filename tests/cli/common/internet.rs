//! A small internet of network namespaces, with real nftables routers and no way out.
//!
//! It lives in a user namespace of its own, so it needs no root, and ends with the test.

use std::cell::Cell;
use std::ffi::OsStr;
use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};

use super::Ran;

/// Where the grantors, the relays and the studio's peers listen.
pub const STUDIO: &str = "198.51.100.2";

/// The backbone, and the studio on it.
pub struct Internet {
    backbone: Host,
    pub studio: Host,
    sites: Cell<u8>,
}

/// One network namespace.
pub struct Host(Child);

/// What stands between a site's hosts and the backbone.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Router {
    /// Nothing: its hosts have public addresses.
    Public,
    /// It keeps a connection's port where it can, and lets nothing in unasked.
    Home,
    /// The same, but each connection gets a random port.
    Symmetric,
    /// A home router that also drops all UDP.
    NoUdp,
    /// A home router that answers unasked packets itself, and remembers them.
    Answering,
}

/// A router, and the network behind it. Every home numbers its hosts alike.
pub struct Site {
    pub router: Host,
    number: u8,
    /// The first three parts of its hosts' addresses.
    network: String,
    hosts: Cell<u8>,
}

impl Internet {
    pub fn new() -> Self {
        let backbone = Host::start(Command::new("unshare").arg("--map-root-user"));
        backbone.sh("echo 1 > /proc/sys/net/ipv4/ip_forward; ip route add blackhole default");
        let studio = backbone.neighbour();
        backbone.sh(&format!(
            "ip link add name studio type veth peer name eth netns {}
             ip address add 198.51.100.1/24 dev studio; ip link set studio up",
            studio.pid()
        ));
        studio.sh(&format!(
            "ip address add {STUDIO}/24 dev eth; ip link set eth up
             ip route add default via 198.51.100.1"
        ));
        Self { backbone, studio, sites: Cell::new(0) }
    }

    pub fn site(&self, kind: Router) -> Site {
        let (number, router) =
            (self.sites.replace(self.sites.get() + 1), self.backbone.neighbour());
        let network = match kind {
            Router::Public => format!("198.19.{number}"),
            _ => "192.168.1".into(),
        };
        self.backbone.sh(&format!(
            "ip link add name site{number} type veth peer name wan netns {}
             ip address add 198.18.{number}.1/24 dev site{number}; ip link set site{number} up
             ip route add 198.19.{number}.0/24 via 198.18.{number}.2",
            router.pid()
        ));
        router.sh(&format!(
            "echo 1 > /proc/sys/net/ipv4/ip_forward
             ip address add 198.18.{number}.2/24 dev wan; ip link set wan up
             ip route add default via 198.18.{number}.1
             ip link add name lan type bridge
             ip address add {network}.1/24 dev lan; ip link set lan up"
        ));
        if kind != Router::Public {
            router.nft(&kind.rules());
        }
        Site { router, number, network, hosts: Cell::new(0) }
    }

    /// A host that is alone behind a new router. The router must be kept too.
    pub fn host(&self, kind: Router) -> (Host, Site) {
        let site = self.site(kind);
        (site.host(), site)
    }
}

impl Router {
    fn rules(self) -> String {
        let only = |applies: bool, rule| if applies { rule } else { "" };
        let random = only(self == Self::Symmetric, "fully-random");
        let silent = only(self != Self::Answering, "iifname wan ct state new drop;");
        let no_udp = only(self == Self::NoUdp, "meta l4proto udp drop;");
        format!(
            "table ip home {{
               chain post {{ type nat hook postrouting priority 100; oifname wan masquerade {random}; }}
               chain inp {{ type filter hook input priority 0; {silent} }}
               chain thru {{ type filter hook forward priority 0; {no_udp} iifname wan ct state new drop; }}
             }}"
        )
    }
}

impl Site {
    pub fn host(&self) -> Host {
        let host = self.router.neighbour();
        self.plug_in(&host);
        host
    }

    /// Takes `host` off any other network, and gives it an address on this one.
    pub fn plug_in(&self, host: &Host) {
        let (network, number) = (&self.network, self.hosts.replace(self.hosts.get() + 1) + 2);
        host.sh("! ip link show eth >/dev/null 2>&1 || ip link delete eth");
        self.router.sh(&format!(
            "ip link add name port{number} type veth peer name eth netns {}
             ip link set port{number} master lan up",
            host.pid()
        ));
        host.sh(&format!(
            "ip address add {network}.{number}/24 dev eth; ip link set eth up
             ip route add default via {network}.1"
        ));
    }

    /// The router gets another public address and forgets every mapping. Its hosts are not told.
    pub fn renumber(&self) {
        let number = self.number;
        self.router.sh(&format!(
            "ip address flush dev wan; ip address add 198.18.{number}.3/24 dev wan
             ip route add default via 198.18.{number}.1"
        ));
    }
}

impl Host {
    /// `program`, to be run in the namespace that the process `pid` is in.
    pub fn enter(pid: u32, program: impl AsRef<OsStr>) -> Command {
        let mut command = Command::new("nsenter");
        command.args(["--user", "--net", "--preserve-credentials", "--target", &pid.to_string()]);
        command.arg(program);
        command
    }

    pub fn pid(&self) -> u32 {
        self.0.id()
    }

    /// The output of a script that must succeed.
    #[track_caller]
    pub fn sh(&self, script: &str) -> String {
        let script = format!("PATH=$PATH:/usr/sbin:/sbin\n{script}");
        let ran = Ran::of(Self::enter(self.pid(), "sh").args(["-ec", &script]), "");
        assert_eq!(ran.code, 0, "{script}: {}", ran.stderr);
        String::from_utf8(ran.stdout).unwrap()
    }

    #[track_caller]
    pub fn nft(&self, rules: &str) {
        self.sh(&format!("nft -f - <<'END'\n{rules}\nEND"));
    }

    /// One figure from a monitoring port of this host.
    #[track_caller]
    pub fn metric(&self, address: &str, name: &str) -> u64 {
        let page = self.sh(&format!("curl -qsS --noproxy '*' http://{address}/metrics"));
        let value = page.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' '));
        value.unwrap_or_else(|| panic!("no {name} in {page}")).parse().unwrap()
    }

    fn neighbour(&self) -> Self {
        Self::start(&mut Self::enter(self.pid(), "unshare"))
    }

    /// The namespace lasts until `cat` sees this process close its input.
    fn start(unshare: &mut Command) -> Self {
        unshare.args(["--net", "sh", "-c", "echo ready; exec cat"]);
        let mut host = Self(unshare.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap());
        let ready = BufReader::new(host.0.stdout.take().unwrap()).lines().next();
        assert!(ready.is_some(), "cannot make a network namespace; see scripts/test");
        host.sh("ip link set lo up");
        host
    }
}

impl Drop for Host {
    fn drop(&mut self) {
        self.0.wait().unwrap();
    }
}
