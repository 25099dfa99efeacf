//! One merger's connection to the leader. See [`countdown_model::merge`].

use std::collections::BTreeMap;
use std::io;

use countdown_model::merge::{FromMerger, ToMerger};
use countdown_model::refill::Batch;
use countdown_model::{DeviceId, RunId, limits};
use countdown_wire::{Cipher, Connection, FrameWriter, decode};
use futures::future::OptionFuture;

use crate::hold::Hold;
use crate::office::{Delivery, ForMerger, Office, Outbox, Peer, Queued, Via};

/// A round goes to the office in parts of about this much, so that none holds it for long.
const DELIVERY_BYTES: usize = 16 << 10;

struct Session<'a> {
    office: &'a Office,
    merger: RunId,
    outbox: &'a Outbox<ForMerger>,
    members: BTreeMap<RunId, (DeviceId, Cipher)>,
    hold: Hold,
    /// The round's batches that have yet to go to the office, and their size.
    gathered: Vec<(DeviceId, Batch)>,
    gathered_bytes: usize,
    /// Those that wait their turn there.
    queued: Option<Queued>,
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
        gathered: Vec::new(),
        gathered_bytes: 0,
        queued: None,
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
        reader.set_limit(limits::FRAME_BYTES);
        let mut has_ended = false;
        loop {
            if self.queued.is_none() && std::mem::take(&mut has_ended) {
                writer.push(&ToMerger::Next)?;
                self.hold.release();
            }
            let has_room = writer.pending() < limits::FRAME_BYTES;
            tokio::select! {
                biased;
                message = self.outbox.next(), if has_room => self.pass_on(message, &mut writer)?,
                Some(()) = OptionFuture::from(self.queued.as_mut()) => self.queued = None,
                frame = reader.frame(), if has_room && self.queued.is_none() => {
                    match decode(&frame?)? {
                        (FromMerger::Batch(run), sealed) => self.gather(run, sealed),
                        (FromMerger::End, _) => has_ended = true,
                    }
                    if has_ended || self.gathered_bytes >= DELIVERY_BYTES {
                        self.deliver();
                    }
                }
                flushed = self.hold.flush(&mut writer), if writer.pending() > 0 => flushed?,
            }
        }
    }

    /// A batch that does not open gets no answer, and nor does any later one. Its member then leaves.
    fn gather(&mut self, run: RunId, sealed: &[u8]) {
        let member = self.members.get_mut(&run).filter(|_| sealed.len() <= limits::BATCH_BYTES);
        let Some((device, cipher)) = member else { return };
        let is_sound =
            |batch: &Batch| batch.run == run && batch.reports.len() <= limits::BATCH_LINES;
        let Some(batch) = cipher.open(sealed).ok().filter(is_sound) else { return };
        self.gathered.push((*device, batch));
        self.gathered_bytes += sealed.len();
    }

    fn deliver(&mut self) {
        let room = Vec::with_capacity(self.gathered.len());
        let batches = std::mem::replace(&mut self.gathered, room);
        self.gathered_bytes = 0;
        self.outbox.expect_message();
        self.queued = self.office.take_in(Delivery { via: Via::Merger(self.merger), batches });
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
                self.hold.before_notice(&notice, self.office.hold(), writer);
                cipher.push(writer, &ToMerger::Notice(notice.run), &(position, &notice))
            }
        }
    }
}
