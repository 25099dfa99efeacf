//! Finds a second copy of each awaited file. A mirror that holds a file may only have adopted the original.

use std::collections::HashSet;
use std::path::Path;

use countdown_model::Refusal;
use countdown_model::mirror::Appointment;
use countdown_model::upkeep::AwaitedFile;
use tokio::time::sleep;

use super::reports::Reports;
use crate::awaited::ask_which_are_lacking;
use crate::second_copy::Apart;
use crate::tended::FIRST_RETRY;

pub(super) struct Copies<'a> {
    reports: &'a Reports<'a>,
    /// Where the originals are.
    folder: &'a Path,
    /// The files that have no second copy so far.
    pub rest: Vec<&'a AwaitedFile>,
    /// The mirrors that hold some of those.
    adopters: Vec<(&'a Appointment, HashSet<&'a AwaitedFile>)>,
}

impl<'a> Copies<'a> {
    pub fn new(reports: &'a Reports<'a>, folder: &'a Path, files: Vec<&'a AwaitedFile>) -> Self {
        Self { reports, folder, rest: files, adopters: Vec::new() }
    }

    /// Counts the files that `mirror` has confirmed, except where it has only the original.
    pub async fn count(
        &mut self,
        mirror: &'a Appointment,
        is_held: impl Fn(&&AwaitedFile) -> bool,
    ) {
        let held = Vec::from_iter(self.rest.iter().copied().filter(is_held));
        // A question that fails is asked again if no other mirror has the files.
        let left =
            self.ask(mirror, &held, false).await.unwrap_or_else(|_| held.into_iter().collect());
        self.adopters.push((mirror, left));
    }

    /// The last resort, as a mirror adopts a folder to spare its disk. Returns what went wrong.
    pub async fn have_adopters_store(&mut self) -> Vec<String> {
        let mut faults = Vec::new();
        for (mirror, held) in std::mem::take(&mut self.adopters) {
            let files = Vec::from_iter(self.rest.iter().copied().filter(|it| held.contains(it)));
            if let Err(fault) = self.have_stored(mirror, &files).await {
                faults.push(format!("{} {fault}", mirror.peer));
            }
        }
        faults
    }

    async fn have_stored(
        &mut self,
        mirror: &Appointment,
        files: &[&'a AwaitedFile],
    ) -> Result<(), String> {
        let mut watch = self.reports.watch(&mirror.peer);
        loop {
            match self.ask(mirror, files, true).await {
                Ok(left) if left.is_empty() => return Ok(()),
                Ok(_) => {
                    return Err("has adopted the shared files themselves, and has no copy".into());
                }
                Err(why) => watch.note_failed_question(0, &why)?,
            }
            sleep(FIRST_RETRY).await;
        }
    }

    /// Returns those of `files` of which the mirror has no copy of its own, and counts the others.
    async fn ask(
        &mut self,
        mirror: &Appointment,
        files: &[&'a AwaitedFile],
        stores: bool,
    ) -> Result<HashSet<&'a AwaitedFile>, Refusal> {
        let mut left = files.to_vec();
        if !left.is_empty() {
            // It may have restarted at another address.
            let now = self.reports.select(|it| it.peer == mirror.peer).pop();
            let (client, mirror) = (self.reports.client, now.as_ref().unwrap_or(mirror));
            let apart = Some(Apart::From(self.folder));
            ask_which_are_lacking(client, mirror, (true, stores), apart, &mut left).await?;
        }
        let left = HashSet::from_iter(left);
        let copied = HashSet::<_>::from_iter(files.iter().filter(|it| !left.contains(*it)));
        self.rest.retain(|it| !copied.contains(it));
        Ok(left)
    }
}
