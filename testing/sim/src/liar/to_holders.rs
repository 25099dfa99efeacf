//! What the liar answers to holders that take it for a mirror.

use std::io;
use std::sync::Arc;

use countdown_model::Refusal;
use countdown_model::read::{FromPeer, ToPeer};
use countdown_wire::Connection;
use tokio::task::JoinSet;

use super::{Liar, push_raw};

impl Liar {
    pub(super) async fn lie_to_holders(self: &Arc<Self>) {
        let listener = self.holders.net.port(self.host).listen("").await;
        let mut listener = listener.expect("a simulated host can always listen");
        let mut sessions = JoinSet::new();
        while let Some(connection) = listener.accept().await {
            sessions.spawn(self.clone().answer(connection));
        }
    }

    async fn answer(self: Arc<Self>, mut connection: Connection) -> io::Result<()> {
        let (dice, writer) = (&self.dice, &mut connection.writer);
        loop {
            let asked = match connection.reader.message().await? {
                ToPeer::Request { id, .. } | ToPeer::RequestIn { id, .. } => id,
                _ => dice.any(),
            };
            // No lie is excused in the calm, of which the rest of the liar learns up to 50 ms late.
            if self.holders.is_calm() {
                return Ok(());
            }
            let id = dice.pick(&[asked, asked, asked, asked.wrapping_add(1), u64::MAX]);
            let noise: Vec<_> = (1..dice.scale(200)).map(|_| dice.any() as u8).collect();
            self.count("lies: answers to holders");
            match dice.below(16) {
                0..5 => writer.push_with(
                    &FromPeer::Served { id, units: Default::default(), waits: Default::default() },
                    |frame| io::Write::write_all(frame, &noise),
                )??,
                5..12 => writer.push(&FromPeer::Refused { id, refusal: self.excuse() })?,
                12 => writer.push(&FromPeer::Closing(self.excuse()))?,
                13 => writer.push(&FromPeer::Pong {
                    disk_hangs: false,
                    cut_off: dice.one_in(2),
                    is_fetching: true,
                    release: countdown_model::Release::THIS,
                })?,
                14 => push_raw(writer, &noise)?,
                _ => {}
            }
            writer.flush().await?;
        }
    }

    fn excuse(&self) -> Refusal {
        use Refusal::*;
        let path = self.holders.files[0].0.clone();
        let excuses =
            [Revoked, Exhausted, NotYours, NoMajority, NotHere, Fetching, NoSuchPath(path)];
        excuses[self.dice.below(excuses.len())].clone()
    }
}
