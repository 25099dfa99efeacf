//! Requests that wait for a disk, each with its unit.
//!
//! The reader of one whose disk hangs is told so. It can then have its unit back at once, and ask
//! another copy. See `journal/sick-disks.md`.

use std::io;

use countdown_budget::Unit;
use countdown_content::Unserved;
use countdown_host::disk_queue::Queued;
use countdown_model::read::FromPeer;
use countdown_model::refill::Terms;
use tokio::task::AbortHandle;

use super::{COLD_READ_BYTES, Request, Session, cancelled};
use crate::disk;
use crate::shared_budget::Mail;

pub struct Load {
    pub request: Request,
    pub unit: Unit,
    pub followed: Option<Terms>,
    pub task: AbortHandle,
    pub is_cancelled: bool,
    /// Its reader has heard that the disk hangs.
    is_told: bool,
}

impl Session {
    /// Waits for the disk in a task of its own, so that cached reads do not queue behind it.
    pub(super) fn load(
        &mut self,
        request: Request,
        unit: Unit,
        followed: Option<Terms>,
        first: Unserved,
    ) {
        self.sent_this_turn += COLD_READ_BYTES;
        self.loads += 1;
        let (queued, number) = (Queued::new(request.length() as usize), self.loads);
        let (shared, mailbox) = (self.shared.clone(), self.mailbox.clone());
        let terms = followed.as_ref().unwrap_or(unit.terms()).clone();
        self.checks_disks |= shared.disk_threads.is_stalled(terms.share);
        let (cap, operation) = (request.cap, request.operation.clone());
        let task = tokio::spawn(async move {
            let (threads, source) = (&shared.disk_threads, shared.source.clone());
            let body = disk::answer(threads, source, cap, &terms, operation, first, queued).await;
            mailbox.send(Mail::Loaded { number, body }).ok();
        });
        let (task, is_cancelled, is_told) = (task.abort_handle(), false, false);
        self.loading.insert(number, Load { request, unit, followed, task, is_cancelled, is_told });
    }

    /// Gives the load back, unless it was cancelled meanwhile. That one is refused, and costs nothing.
    pub(super) fn end_load(&mut self, number: u64) -> Option<Load> {
        let mut load = self.loading.remove(&number)?;
        load.request.end_wait(|it| &mut it.disk);
        if load.is_cancelled {
            load.task.abort();
            self.unspent.push(load.unit);
            self.ready.push_back((load.request, Err(cancelled())));
            return None;
        }
        Some(load)
    }

    /// Tells of the loads whose disks hang, and ends those of them that are cancelled. At a sound disk a
    /// cancelled load keeps its unit to the end, or a holder could keep the disk busy without any.
    pub(super) fn check_disks(&mut self) -> io::Result<()> {
        let mut given_up = Vec::new();
        for (number, load) in &mut self.loading {
            let is_stalled = || self.shared.disk_threads.is_stalled(load.unit.terms().share);
            if !load.is_told && self.has_pinged && is_stalled() {
                load.is_told = true;
                self.connection.writer.push(&FromPeer::Stalled { id: load.request.id })?;
            }
            given_up.extend((load.is_told && load.is_cancelled).then_some(*number));
        }
        given_up.into_iter().for_each(|number| _ = self.end_load(number));
        Ok(())
    }
}
