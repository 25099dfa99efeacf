//! One merger's connection to the leader. See [`countdown_model::merge`].

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use countdown_model::merge::{FromMerger, ToMerger};
use countdown_model::refill::Batch;
use countdown_model::{DeviceId, RunId, limits};
use countdown_wire::{Cipher, Connection, FrameWriter, decode};

use crate::hold::Hold;
use crate::office::{ForMerger, Office, Outbox, Peer, Via};

/// A busy merger's next round comes sooner than this.
const HOLD: Duration = Duration::from_millis(1);

struct Session<'a> {
    office: &'a Office,
    merger: RunId,
    outbox: &'a Outbox<ForMerger>,
    members: BTreeMap<RunId, (DeviceId, Cipher)>,
    hold: Hold,
}

/// Serves a connection that began with `Hello::Merger`, if this leader has appointed that run.
pub async fn serve(
    office: &Office,
    connection: Connection,
    serial: u64,
    run: RunId,
) -> io::Result<()> {
    let outbox = Outbox::new(serial);
    let Some(_link) = office.link_merger(Peer { run, device: connection.remote }, &outbox) else {
        return Ok(());
    };
    let session = Session {
        office,
        merger: run,
        outbox: &outbox,
        members: BTreeMap::new(),
        hold: Hold::new(),
    };
    tokio::select! {
        biased;
        () = outbox.broken.notified() => Ok(()),
        ended = session.run(connection) => ended,
    }
}

impl Session<'_> {
    async fn run(mut self, connection: Connection) -> io::Result<()> {
        let Connection { mut reader, mut writer, .. } = connection;
        loop {
            let has_room = writer.pending() < limits::FRAME_BYTES;
            tokio::select! {
                biased;
                message = self.outbox.next(), if has_room => self.pass_on(message, &mut writer)?,
                frame = reader.frame(), if has_room => match decode(&frame?)? {
                    (FromMerger::Batch(run), sealed) => self.take_in(run, sealed).await,
                    (FromMerger::End, _) => {
                        writer.push(&ToMerger::Next)?;
                        self.hold.release();
                    }
                },
                flushed = self.hold.flush(&mut writer), if writer.pending() > 0 => flushed?,
            }
        }
    }

    /// A batch that does not open gets no answer, and nor does any later one. Its member then leaves.
    async fn take_in(&mut self, run: RunId, sealed: &[u8]) {
        let member = self.members.get_mut(&run).filter(|_| sealed.len() <= limits::BATCH_BYTES);
        let Some((device, cipher)) = member else { return };
        let is_sound =
            |batch: &Batch| batch.run == run && batch.reports.len() <= limits::BATCH_LINES;
        let Some(batch) = cipher.open(sealed).ok().filter(is_sound) else { return };
        let _turn = if self.office.has_room() { None } else { Some(self.office.turn().await) };
        self.outbox.expect_message();
        self.office.refill(*device, &batch, Via::Merger(self.merger));
    }

    fn pass_on(&mut self, message: ForMerger, writer: &mut FrameWriter) -> io::Result<()> {
        match message {
            ForMerger::Admit(Peer { run, device }, key) => {
                self.members.insert(run, (device, Cipher::for_leader(&key)));
                self.hold.release();
                writer.push(&ToMerger::Admit(run, device))
            }
            ForMerger::Dismiss(run) => {
                self.members.remove(&run);
                writer.push(&ToMerger::Dismiss(run))
            }
            ForMerger::Notice(position, notice) => {
                let Some((_, cipher)) = self.members.get_mut(&notice.run) else { return Ok(()) };
                self.hold.before_notice(&notice, HOLD, writer);
                cipher.push(writer, &ToMerger::Notice(notice.run), &(position, &notice))
            }
        }
    }
}
