//! What owners ask of a mirror directly. See [`countdown_model::upkeep`].

use std::collections::hash_map::{Entry, HashMap};
use std::time::Duration;

use countdown_client::{ANSWER_LIMIT, Client};
use countdown_content::Pass;
use countdown_model::group::Endpoint;
use countdown_model::mirror::Appointment;
use countdown_model::query::ShareView;
use countdown_model::upkeep::{Authority, Check, FromMirror, Held, Upkeep};
use countdown_model::{DeviceId, Hash, Name, Refusal, ShareId};
use countdown_wire::Connection;
use futures::{Stream, StreamExt};
use parking_lot::Mutex;
use tokio::time::timeout;

use crate::calls::{Gains, LONGEST_EXCHANGE, exchange, lost, serving};
use crate::claims::check_as_publisher;
use crate::former_links::former_targets;
use crate::store::Store;
use crate::turns::{self, RequestTurns};
use crate::{LastPublished, Replicator, ShareRecords, WithdrawnList, blocking, while_awaited};

/// Anyone may call, and each call costs the grantors a question.
const QUESTIONS_AT_ONCE: usize = 8;
/// How many requests of one device may be under way or waiting. Each holds a connection.
const REQUESTS_OF_ONE: usize = 64;
/// Few enough to cross a thin link within [`ANSWER_LIMIT`].
const MARKS_PER_FRAME: usize = 4096;
/// On a busy disk, one sync can wait for much that other programs have written.
const SLOWEST_SYNC: Duration = Duration::from_secs(60);

/// What `mirror` holds of `share` on demand. With `refresh`, it first reads its appointments and
/// deletes what they no longer cover. Fails with [`Refusal::NoPeer`] if it is not serving.
pub async fn ask_what_is_held(
    client: &Client,
    mirror: &Endpoint,
    share: &Name,
    refresh: bool,
) -> Result<Held, Refusal> {
    let request = if refresh { Upkeep::Refresh } else { Upkeep::Report };
    match client.ask_peer(mirror, share, request).await? {
        FromMirror::Holds(held) => Ok(held),
        _ => Err(Refusal::NoPeer),
    }
}

/// The granted versions for want of whose manifests `mirror` has put off a deletion. None if it does
/// not answer.
pub async fn ask_for_missing_manifests(client: &Client, mirror: &Appointment) -> Vec<Hash> {
    let Some(at) = &mirror.endpoint else { return Vec::new() };
    match client.ask_peer(at, &mirror.share, Upkeep::MissingManifests).await {
        Ok(FromMirror::Versions(roots)) => roots,
        _ => Vec::new(),
    }
}

/// Whether a mirror whose copy has failed says that it has freed its disk all the same.
pub(crate) async fn has_pruned(client: &Client, mirror: &Appointment) -> bool {
    let Some(at) = &mirror.endpoint else { return false };
    let request = Upkeep::HasPruned { asked: mirror.asked };
    client.ask_peer(at, &mirror.share, request).await == Ok(FromMirror::Checked(true))
}

/// Has the publisher of `share` hash the earlier versions that it holds, if it was once a mirror.
/// Fails with [`Refusal::NoPeer`] if it is not serving.
pub async fn verify_former_copy(client: &Client, share: &Name) -> Result<(), Refusal> {
    let publisher = publisher(client, &client.share(share.clone()).await?).await?;
    client.ask_peer(&publisher, share, Upkeep::Verify).await.map(drop)
}

pub(crate) async fn publisher(client: &Client, share: &ShareView) -> Result<Endpoint, Refusal> {
    serving(client).await?.remove(&share.publisher).ok_or(Refusal::NoPeer)
}

impl Replicator {
    /// Answers each request, if the grantors say that its sender may make it. No device's requests
    /// hold up another's.
    pub async fn answer(&self, callers: impl Stream<Item = (Connection, Name, Upkeep)>) {
        let (turns, open) = (turns::for_requests(), Mutex::new(HashMap::<DeviceId, usize>::new()));
        let judged = callers.map(|(connection, name, request)| async move {
            let authority = self.client.authority(name.clone(), connection.remote).await;
            (connection, name, request, authority)
        });
        let answer = async |(mut connection, name, request, authority): (Connection, _, _, _)| {
            let device = connection.remote;
            let count = *open.lock().entry(device).and_modify(|it| *it += 1).or_insert(1);
            let answer = match authority {
                Ok(_) if count > REQUESTS_OF_ONE => Err(Refusal::Unavailable(
                    "it is at work on too many requests of this device".into(),
                )),
                Ok(it) => self.carry_out(&mut connection, (name, it), request, &turns).await,
                Err(refusal) => Err(refusal),
            };
            let answer = answer.unwrap_or_else(FromMirror::Refused);
            timeout(ANSWER_LIMIT, connection.writer.send(&answer)).await.ok();
            if let Entry::Occupied(mut count) = open.lock().entry(device) {
                *count.get_mut() -= 1;
                if *count.get() == 0 {
                    count.remove();
                }
            }
        };
        judged.buffer_unordered(QUESTIONS_AT_ONCE).for_each_concurrent(None, answer).await;
    }

    async fn carry_out(
        &self,
        connection: &mut Connection,
        (name, authority): (Name, Authority),
        request: Upkeep,
        turns: &RequestTurns,
    ) -> Result<FromMirror, Refusal> {
        let Authority { share, is_owner, is_admin, is_mirror } = authority;
        let is_itself = connection.remote == self.client.group().network().device();
        let is_short = matches!(
            request,
            Upkeep::Permit { .. }
                | Upkeep::Report
                | Upkeep::SetAside
                | Upkeep::LaterWork
                | Upkeep::LastWork
                | Upkeep::FormerLinks { .. }
                | Upkeep::MissingManifests
                | Upkeep::HasPruned { .. }
                | Upkeep::Withdrawals(_)
        );
        // It may last for hours, and has the turn of its copy instead.
        let fetches = matches!(request, Upkeep::HasFiles { fetches: true, .. });
        let mut _turn = None;
        if !is_short && !fetches && (is_owner || is_admin || is_mirror || is_itself) {
            let turn = turns.take((connection.remote, share));
            _turn = Some(Gains::default().tell(connection, LONGEST_EXCHANGE, turn).await?);
        }
        match request {
            Upkeep::Offer(root) if is_owner => {
                self.take_offer(connection, name, root).await.map(|()| FromMirror::Stored)
            }
            Upkeep::Manifest(root) if is_mirror || is_owner => {
                self.pass_on(connection, (name, root), is_owner).await.map(|()| FromMirror::Stored)
            }
            Upkeep::Withdrawals(root) if is_owner || is_mirror => self
                .give_withdrawals(connection, (name, share), root)
                .await
                .map(|()| FromMirror::Stored),
            Upkeep::Check(check) if is_owner || is_mirror => {
                self.check(connection, (name, share), check).await.map(FromMirror::Checked)
            }
            Upkeep::Permit { asked, leave } if is_owner => {
                self.permits.note(share, asked, leave);
                Ok(FromMirror::Permitted)
            }
            Upkeep::HasFiles { is_past, fetches, is_apart } if is_owner => {
                let share = self.local_share(&name, share);
                let question = (is_past, fetches, is_apart);
                self.tell_which_are_lacking(connection, share, question).await
            }
            Upkeep::HasPruned { asked } if is_owner => {
                Ok(FromMirror::Checked(self.permits.has_pruned(share, asked)))
            }
            Upkeep::MissingManifests if is_owner => {
                Ok(FromMirror::Versions(self.permits.missing_manifests(share)))
            }
            Upkeep::Verify if is_owner || is_admin || is_itself => {
                self.verify(connection, &name).await.map(|()| FromMirror::Checked(true))
            }
            Upkeep::Report | Upkeep::Refresh if is_owner || is_admin || is_itself => {
                let cache = self.stand_in.as_ref().ok_or(Refusal::NotHere)?;
                if request == Upkeep::Refresh {
                    cache.refresh().await?;
                }
                Ok(FromMirror::Holds(cache.held(share)))
            }
            Upkeep::SetAside if is_owner || is_admin || is_itself => Ok(FromMirror::SetAside(
                crate::later_work::folders_set_aside(&self.home, name).await,
            )),
            Upkeep::LaterWork if is_owner || is_admin || is_itself => {
                let home = self.home.clone();
                let mut shares =
                    blocking(move || ShareRecords::new(&home).with_later_work()).await?;
                shares.retain(|it| is_admin || is_itself || *it == name);
                Ok(FromMirror::Shares(shares))
            }
            Upkeep::LastWork if is_owner => {
                let (home, library) = (self.home.clone(), self.library.clone());
                let tell = move || LastPublished::of(&home, &name).tell(&library, share);
                Ok(FromMirror::LastWork(blocking(tell).await?.into()))
            }
            Upkeep::FormerLinks { roots, paths } if is_owner || is_admin => {
                let library = self.library.clone();
                let seek = move || former_targets(&library, share, &roots, &paths);
                Ok(FromMirror::Targets(blocking(seek).await?))
            }
            Upkeep::HandIn if is_owner => {
                LastPublished::of(&self.home, &name).hand_in(&self.client).await?;
                Ok(FromMirror::Stored)
            }
            Upkeep::LaterNames(names) if is_owner => {
                let share = self.local_share(&name, share);
                let own = blocking(move || crate::later_work::later_names(&share)).await?;
                Ok(FromMirror::Checked(own == names))
            }
            _ => Err(Refusal::Denied(format!("only the owners of `{name}` may ask that"))),
        }
    }

    async fn give_withdrawals(
        &self,
        connection: &mut Connection,
        (name, share): (Name, ShareId),
        root: Option<Hash>,
    ) -> Result<(), Refusal> {
        if let Some(root) = root
            && !self.has_version(share, root).await
        {
            return Err(Refusal::NotHere);
        }
        let creator = self.client.share(name.clone()).await?.creator;
        connection.writer.push(&FromMirror::Stored).map_err(lost)?;
        let said = exchange(connection).await?;
        WithdrawnList::of(&self.home, &name, &creator).give(connection, said).await.map(drop)
    }

    async fn check(
        &self,
        connection: &mut Connection,
        (name, share): (Name, ShareId),
        check: Check,
    ) -> Result<bool, Refusal> {
        if matches!(check, Check::Adopted { .. }) && !Store(&self.home).is_adopted_apart(&name)? {
            return Ok(false);
        }
        let (library, gains) = (self.library.clone(), Gains::default());
        // Only that one syncs files, and a prune should not wait long for a disk that hangs.
        let patience =
            if matches!(check, Check::Outside { .. }) { SLOWEST_SYNC } else { Duration::ZERO };
        let noted = gains.clone();
        let work = while_awaited(move |awaited| {
            library.confirms((&name, share), &check, || {
                noted.note();
                awaited()
            })
        });
        let Some(marks) = gains.tell(connection, patience, work).await? else { return Ok(false) };
        for part in Vec::from_iter(marks).chunks(MARKS_PER_FRAME) {
            connection.writer.send(&FromMirror::Files(part.to_vec())).await.map_err(lost)?;
        }
        Ok(true)
    }

    async fn verify(&self, connection: &mut Connection, name: &Name) -> Result<(), Refusal> {
        let gains = Gains::default();
        let noted = gains.clone();
        let device = (&self.client, &self.home, &self.library);
        let work = check_as_publisher(device, name, Some(Pass::Fast), move |_| noted.note());
        gains.tell(connection, Duration::ZERO, work).await?
    }
}
