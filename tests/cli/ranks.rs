//! The rank that real commands name to a grantor. The tests of `countdown_wire`'s limiter count how
//! many of a crowd go before a caller of each rank.

use std::io::Read;
use std::net::{TcpListener, TcpStream};
use std::process::Stdio;

use countdown_wire::Home;

use crate::common::{Cluster, Device, Process, eventually};

/// The first TLS record, unless the caller gives up before it has sent one.
fn hello(mut caller: TcpStream) -> Option<String> {
    let mut header = [0; 5];
    caller.read_exact(&mut header).ok()?;
    let mut record = vec![0; u16::from_be_bytes([header[3], header[4]]).into()];
    caller.read_exact(&mut record).ok()?;
    Some(String::from_utf8_lossy(&record).into())
}

/// Runs `line` against grantors that hang up on each hello, until one hello `is_expected`.
fn await_hello(device: &Device, line: &str, is_expected: impl Fn(&str) -> bool) {
    // On the usual address, another test's process could still be dialing this port.
    let listener = TcpListener::bind("127.19.0.1:0").unwrap();
    listener.set_nonblocking(true).unwrap();
    let (home, address) = (Home::new(&device.home), listener.local_addr().unwrap());
    let mut roster = home.roster().unwrap().unwrap();
    roster.members.iter_mut().for_each(|member| member.address = address.to_string());
    home.save_roster(&roster).unwrap();

    let mut command = Process::spawn(device.command(line).stderr(Stdio::null()));
    eventually(&format!("`{line}` names its rank"), || {
        let was_running = command.is_running();
        let mut hellos = listener.incoming().map_while(Result::ok).filter_map(hello);
        let is_heard = hellos.any(|hello| is_expected(&hello));
        assert!(is_heard || was_running, "`{line}` ended, and never named its rank");
        is_heard.then_some(())
    });
    command.kill();
}

#[test]
fn a_command_that_ends_access_goes_before_a_crowd_from_its_first_question_on() {
    let cluster = Cluster::with(0, 1);
    let device = cluster.agent(1);
    for line in [
        "revoke 0123456789abcdef",
        // It has to ask for the whole id first.
        "revoke 0123",
        "revoke --holder node",
        "revoke --share reel --path sh010",
        "remove node",
        "remove --team farm",
        "team member farm node --remove",
        "mirror remove reel --to nas",
        "owners reel --remove ann",
        "unshare reel --revoke",
    ] {
        await_hello(&device, line, |hello| hello.contains("rank/command"));
    }
    await_hello(&device, "show 0123", |hello| !hello.contains("rank/"));
}
