//! An owner that waits asks a mirror which files it lacks. See [`Upkeep::HasFiles`].

use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;

use countdown_client::Client;
use countdown_content::{FileEntry, Files, originals_in};
use countdown_model::mirror::Appointment;
use countdown_model::upkeep::{AwaitedFile, FromMirror, Original, Upkeep};
use countdown_model::{Refusal, SharePath, limits};
use countdown_wire::Connection;
use tokio::time::{sleep, timeout};

use crate::attempt::Attempt;
use crate::calls::{Gains, LONGEST_EXCHANGE, SIGN_OF_LIFE, call, exchange_while_at_work, lost};
use crate::holding::{Holding, LocalShare};
use crate::manifests::{ask_for_frame, dial};
use crate::store::Store;
use crate::tended::Memory;
use crate::wait::SILENCE_LIMIT;
use crate::{Replicator, blocking};

/// What tells a mirror's copy from the original, where the mirror has adopted a folder.
#[derive(Clone, Copy)]
pub(crate) enum Apart<'a> {
    /// It is not the very file that this shared folder has.
    From(&'a Path),
    /// It lies in the mirror's store.
    InStore,
}

/// So many fit a frame, however long their paths.
const FILES_PER_FRAME: usize = limits::FRAME_BYTES / AwaitedFile::MAX_BYTES;

/// Takes out of `files` those that the `mirror` holds. If it `fetches`, it first gets the others.
/// `is_past` says that the mirror has completed a version that is no older than the files.
/// With `apart`, the mirror has confirmed all `files`, and only such copies count.
pub(crate) async fn ask_which_are_lacking(
    client: &Client,
    mirror: &Appointment,
    (is_past, fetches): (bool, bool),
    apart: Option<Apart<'_>>,
    files: &mut Vec<&AwaitedFile>,
) -> Result<(), Refusal> {
    let mut connection = dial(client, mirror.endpoint.as_ref()).await?;
    let request = Upkeep::HasFiles { is_past, fetches, is_apart: apart.is_some() };
    let places_in = |said| match said {
        FromMirror::Lacks(places) => Ok(places),
        FromMirror::Refused(refusal) => Err(refusal),
        _ => Err(Refusal::NoPeer),
    };
    match call(&mut connection, &mirror.share, request).await? {
        FromMirror::Checked(true) if apart.is_some() => files.clear(),
        said => drop(places_in(said)?),
    }
    let mut lacking = Vec::new();
    for page in files.chunks(FILES_PER_FRAME) {
        let originals = match apart {
            Some(Apart::InStore) => vec![Original::Unmarked; page.len()],
            Some(Apart::From(folder)) => {
                let folder = folder.to_owned();
                let files = page.iter().copied().map(with_entry).collect();
                blocking(move || originals_in(&folder, &files)).await
            }
            None => vec![Original::Absent; page.len()],
        };
        connection.writer.push(&Vec::from_iter(page.iter().zip(originals))).map_err(lost)?;
        for place in places_in(exchange_while_at_work(&mut connection).await?)? {
            lacking.push(*page.get(place as usize).ok_or(Refusal::NoPeer)?);
        }
    }
    *files = lacking;
    Ok(())
}

fn with_entry(file: &AwaitedFile) -> (SharePath, FileEntry) {
    (file.path.clone(), FileEntry::new(file.size, file.hash))
}

impl Replicator {
    /// Answers for one page of files after another, until the owner hangs up.
    pub(crate) async fn tell_which_are_lacking(
        &self,
        connection: &mut Connection,
        share: LocalShare,
        (is_past, fetches, is_apart): (bool, bool, bool),
    ) -> Result<FromMirror, Refusal> {
        if is_apart && !share.work(drop, |it| Ok(it.mirrored.has_adopted())).await? {
            return Ok(FromMirror::Checked(true));
        }
        connection.reader.set_limit(limits::FRAME_BYTES);
        let mut places = Vec::new();
        loop {
            let asked = ask_for_frame(connection, FromMirror::Lacks(places));
            let frame = timeout(LONGEST_EXCHANGE, asked).await.map_err(lost)??;
            let (files, _) =
                countdown_wire::decode::<Vec<(AwaitedFile, Original)>>(&frame).map_err(lost)?;
            let (files, originals): (Files, Vec<_>) =
                files.iter().map(|(file, original)| (with_entry(file), *original)).unzip();
            let gains = Gains::default();
            let look = || {
                let (files, originals, gains) = (files.clone(), originals.clone(), gains.clone());
                share.work(
                    move |_| gains.note(),
                    move |it| unconfirmed(it, &files, &originals, is_past),
                )
            };
            places = gains.tell(connection, LONGEST_EXCHANGE, look()).await??;
            if fetches && !places.is_empty() {
                let lacking = places.iter().map(|it| files[*it as usize].clone()).collect();
                let fetch = self.fetch_awaited(&share, lacking, is_apart, &gains);
                gains.tell(connection, SILENCE_LIMIT, fetch).await??;
                places = gains.tell(connection, LONGEST_EXCHANGE, look()).await??;
            }
        }
    }

    /// An attempt from before this device published may still be under way, and then goes first.
    async fn fetch_awaited(
        &self,
        share: &LocalShare,
        files: Files,
        is_apart: bool,
        gains: &Gains,
    ) -> Result<(), Refusal> {
        let copying = self.copying.of(share.id);
        let (own, name, turn) = (self.clone(), share.name.clone(), copying.clone());
        // In a task of its own, so that it revokes its capability also if the owner hangs up.
        let mut fetch = tokio::spawn(async move {
            let _alone = turn.take().await;
            let appointment = own.own_appointment(&name).await?;
            let attempt = Attempt::new(&own, &appointment, Memory::default());
            attempt.counting_in(&turn.bytes_done).bring_files(files, is_apart).await
        });
        loop {
            let before = copying.bytes_done.load(Relaxed);
            tokio::select! {
                biased;
                fetched = &mut fetch => return fetched.map_err(lost)?,
                () = sleep(SIGN_OF_LIFE) => {}
            }
            if copying.bytes_done.load(Relaxed) != before {
                gains.note();
            }
        }
    }
}

/// The places in `files` of those that an owner must not yet rely on this device for.
///
/// The store may have a file's bytes only for an old version, which a prune is about to delete. No prune
/// deletes the newest that is stored here, so that one must name the file. If this device `is_past` the
/// files' version and it does not, then the file has left the share since, and is as any earlier one.
pub(crate) fn unconfirmed(
    Holding { share, mirrored, gain, .. }: &Holding,
    files: &Files,
    originals: &[Original],
    is_past: bool,
) -> Result<Vec<u32>, Refusal> {
    let newest = share.library.newest(share.id)?.ok_or(Refusal::NotHere)?;
    let newest = share.library.catalog(share.id, newest.root)?;
    mirrored.reread_reused(files.iter().cloned(), *gain)?;
    let mut places = Vec::new();
    // In this order, as an original that goes or changes meanwhile is no longer held.
    let shared = mirrored.may_be_originals(files, originals);
    let held =
        mirrored.holds(files, *gain)?.into_iter().zip(shared).map(|(held, shared)| held && !shared);
    for ((place, (path, file)), is_held) in (0..).zip(files).zip(held) {
        let is_named = || newest.kind_of(path).map(|it| it.and_then(|it| it.file()));
        if !is_held || !(is_past || is_named()?.is_some_and(|it| it.hash == file.hash)) {
            places.push(place);
        }
    }
    // A disk that is away may have them.
    if !places.is_empty() {
        Store(&share.home).require_in_reach(&share.name)?;
    }
    Ok(places)
}
