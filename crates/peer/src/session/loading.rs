//! Requests that wait for a disk or a grantor's signature, each with its unit.
//!
//! The reader of one whose disk hangs is told so. It can then have its unit back at once, and ask
//! another copy. See `journal/sick-disks.md`.

use std::collections::BTreeMap;
use std::sync::Arc;

use countdown_budget::Unit;
use countdown_content::Unserved;
use countdown_host::disk_queue::Queued;
use countdown_model::refill::Terms;
use tokio::sync::mpsc::UnboundedSender;
use tokio::task::AbortHandle;

use super::request::Request;
use crate::disk::{self, Threads};
use crate::findings::question_in;
use crate::shared::Shared;
use crate::shared_budget::Mail;

/// A read that misses the page cache takes about as much processor time as sending this.
pub const COLD_READ_BYTES: usize = 256 << 10;

#[derive(Default)]
pub struct Loads {
    /// By their numbers, of which `count` is the last.
    open: BTreeMap<u64, Load>,
    count: u64,
    /// Something has happened after which a load may have to be told of, or ended.
    has_news: bool,
    has_pinged: bool,
}

pub struct Load {
    pub request: Request,
    pub unit: Unit,
    pub followed: Option<Terms>,
    pub is_cancelled: bool,
    task: AbortHandle,
    /// Its reader has heard that the disk hangs.
    is_told: bool,
}

impl Loads {
    pub fn count(&self) -> usize {
        self.open.len()
    }

    /// Waits for the disk in a task of its own, so that cached reads do not queue behind it.
    pub fn start(
        &mut self,
        (request, unit, followed): (Request, Unit, Option<Terms>),
        first: Unserved,
        shared: Arc<Shared>,
        mailbox: UnboundedSender<Mail>,
    ) {
        self.count += 1;
        let (queued, number) = (Queued::new(request.length() as usize), self.count);
        let terms = followed.as_ref().unwrap_or(unit.terms()).clone();
        self.has_news |= shared.disk_threads.is_stalled(terms.share);
        let (cap, operation) = (request.cap, request.operation.clone());
        let task = tokio::spawn(async move {
            let (threads, source) = (&shared.disk_threads, shared.source.clone());
            let question = question_in(&terms, &operation);
            let body = match first {
                Unserved::Unwitnessed(_) => Err(first),
                _ => disk::answer(threads, source, cap, &terms, operation, first, queued).await,
            };
            let body = match (body, question) {
                (Err(Unserved::Unwitnessed(proof)), Some(question)) => {
                    let signed = shared.findings.signed(&shared.group, terms.root, question, proof);
                    Box::pin(signed).await.map_err(Unserved::from)
                }
                (body, _) => body,
            };
            mailbox.send(Mail::Loaded { number, body }).ok();
        });
        let (task, is_cancelled, is_told) = (task.abort_handle(), false, false);
        self.open.insert(number, Load { request, unit, followed, task, is_cancelled, is_told });
    }

    pub fn on_cancel(&mut self, id: u64) {
        for load in self.open.values_mut().filter(|it| it.request.id == id) {
            (load.is_cancelled, self.has_news) = (true, true);
        }
    }

    pub fn on_ping(&mut self) {
        (self.has_pinged, self.has_news) = (true, true);
    }

    pub fn end(&mut self, number: u64) -> Option<Load> {
        let mut load = self.open.remove(&number)?;
        load.request.end_wait(|it| &mut it.disk);
        if load.is_cancelled {
            load.task.abort();
        }
        Some(load)
    }

    /// Gives the units of all.
    pub fn end_all(&mut self) -> impl Iterator<Item = Unit> {
        self.open.values().for_each(|it| it.task.abort());
        std::mem::take(&mut self.open).into_values().map(|it| it.unit)
    }

    /// Gives the requests whose readers must now hear that the disk hangs, and the loads to end, as they
    /// have heard and cancelled. At a sound disk a cancelled load keeps its unit to the end, or a holder
    /// could keep the disk busy without any.
    pub fn find_stalled(&mut self, threads: &Threads) -> (Vec<u64>, Vec<u64>) {
        let (mut stalled, mut given_up) = (Vec::new(), Vec::new());
        if std::mem::take(&mut self.has_news) && self.has_pinged {
            for (number, load) in &mut self.open {
                if !load.is_told && threads.is_stalled(load.unit.terms().share) {
                    load.is_told = true;
                    stalled.push(load.request.id);
                }
                given_up.extend((load.is_told && load.is_cancelled).then_some(*number));
            }
        }
        (stalled, given_up)
    }
}
