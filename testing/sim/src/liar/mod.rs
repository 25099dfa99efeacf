//! A serving peer that lies in every message.
//!
//! It is an admitted device, and in most seeds a mirror. It knows every capability, and overhears
//! all that honest devices tell the grantors. What it serves itself is not counted, as it has the
//! bytes anyway. The checker demands that honest peers stay within every promise.

mod to_grantors;
mod to_holders;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use countdown_client::RawPeer;
use countdown_model::CapId;
use countdown_model::group::Hello;
use countdown_model::read::ToPeer;
use countdown_wire::FrameWriter;
use tokio::time::{sleep, timeout};

use crate::dice::Dice;
use crate::holders::Holders;
use crate::net::HostId;

/// The longest that it spends on one connection that it has dialled.
const VISIT_LIMIT: Duration = Duration::from_secs(1);

struct Liar {
    host: HostId,
    holders: Arc<Holders>,
    dice: Dice,
}

/// Lies until the holders calm down.
pub async fn run(holders: Arc<Holders>, host: HostId) {
    let liar = Arc::new(Liar { host, dice: holders.dice.clone(), holders: holders.clone() });
    let calm = async {
        while !holders.is_calm() {
            sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::select! {
        biased;
        () = calm => {}
        () = liar.lie_to_grantors() => {}
        () = liar.lie_to_holders() => {}
        () = liar.pose_as_a_holder() => {}
        () = liar.intrude_on_mergers() => {}
    }
}

impl Liar {
    /// Asks honest peers for reads under other devices' capabilities.
    async fn pose_as_a_holder(&self) {
        loop {
            sleep(self.dice.wait(500)).await;
            let Some(cap) = self.some_cap() else { continue };
            let peer = self.holders.net.endpoint(self.dice.pick(&self.holders.cast.peers));
            let visit = async {
                let mut peer = RawPeer::dial(&*self.holders.net.port(self.host), &peer).await?;
                self.count("lies: another's capability read");
                peer.send(&self.holders.raw_request(0, cap)).await?;
                peer.next().await
            };
            drop(timeout(VISIT_LIMIT, visit).await);
        }
    }

    /// Asks for honest runs' seats at mergers, and for their posts at grantors. Neither may answer.
    async fn intrude_on_mergers(&self) {
        let Holders { net, cast, checker, .. } = &*self.holders;
        loop {
            sleep(self.dice.wait(500)).await;
            let host = self.dice.pick(&cast.peers);
            let Some(run) = checker.lock().advances.run_on(host) else { continue };
            let hosts = if self.dice.one_in(2) { &cast.peers } else { &cast.grantors };
            let to = self.dice.pick(hosts);
            let visit = async {
                let mut link = net.port(self.host).dial(&net.endpoint(to)).await?;
                self.count("lies: another's seat or post");
                match cast.peers.contains(&to) {
                    true => link.writer.send(&ToPeer::Merge { run }).await?,
                    false => link.writer.send(&Hello::Merger { run }).await?,
                }
                link.reader.frame().await
            };
            if let Ok(Ok(_)) = timeout(VISIT_LIMIT, visit).await {
                checker.lock().record(Err(format!("host-{to} took the liar for run {run}")));
            }
        }
    }

    /// Mostly one of the newest, which are being read.
    fn some_cap(&self) -> Option<CapId> {
        let checker = self.holders.checker.lock();
        self.dice.pick_from(checker.issued.iter().rev().copied().take(self.dice.pick(&[4, 4, 99])))
    }

    /// Cuts a message short, lengthens it, or changes one of its bytes.
    fn malform(&self, mut message: Vec<u8>) -> Vec<u8> {
        self.count("lies: malformed frames");
        let at = self.dice.below(message.len().max(1));
        match self.dice.below(4) {
            0 => message.truncate(at),
            1 => drop(message.splice(at..at, [0xff; 9])),
            _ => message.iter_mut().skip(at).take(1).for_each(|byte| *byte = self.dice.any() as u8),
        }
        message
    }

    fn count(&self, lie: &'static str) {
        self.holders.checker.lock().tally.count(lie, 1);
    }
}

/// Queues a frame that holds exactly `bytes`.
fn push_raw(writer: &mut FrameWriter, bytes: &[u8]) -> io::Result<()> {
    writer.push_with(&(), |frame| io::Write::write_all(frame, bytes))?
}
