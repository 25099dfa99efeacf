//! The list of a share's withdrawn files goes wherever its newest version does.
//!
//! The group keeps only so many traces, and a restored group has lost the last. So a mirror copies the
//! list before it stores a version, and an owner does before it builds on another's.

mod list;

use countdown_client::{ANSWER_LIMIT, Client};
use countdown_model::group::Endpoint;
use countdown_model::limits::{FRAME_BYTES, TRACES_PER_CALL};
use countdown_model::query::ShareView;
use countdown_model::upkeep::{FromMirror, Upkeep, Withdrawal};
use countdown_model::{Hash, Name, Refusal};
use countdown_wire::Connection;
use futures::future::try_join_all;
use futures::{StreamExt, stream};
use tokio::time::timeout;

use self::list::ROW_BYTES;
pub use self::list::WithdrawnList;
use crate::calls::{call, exchange, lost, serving};
use crate::manifests::dial;
use crate::{blocking, local};

/// Pages in one exchange, so that no device can keep another at it for ever. That is 16 million files.
const PAGES: usize = 4_096;
/// How many holders of a version are called at once. With fewer, those that are off cost a wait.
const CALLED_AT_ONCE: usize = 4;

/// Refuses unless so many more bytes may be stored.
pub(crate) trait Room: FnOnce(u64) -> Result<(), Refusal> + Clone + Send + 'static {}
impl<F: FnOnce(u64) -> Result<(), Refusal> + Clone + Send + 'static> Room for F {}

impl WithdrawnList {
    /// For an owner: copies the list of a peer that holds the newest version.
    pub async fn copy_newest(&self, client: &Client, share: &ShareView) -> Result<(), Refusal> {
        let mut mirrors = client.mirrors(share.name.clone()).await?;
        mirrors.sort_by_key(|it| it.versions_behind);
        let publisher = match mirrors.first() {
            Some(mirror) => mirror.publisher.clone(),
            None => serving(client).await?.remove(&share.publisher),
        };
        let peers = publisher.into_iter().chain(mirrors.into_iter().filter_map(|it| it.endpoint));
        let version = (&share.name, share.newest.root);
        self.copy_from_holder(client, peers.collect(), version, |_| Ok(())).await
    }

    /// Copies the list of the first of `peers` to answer that holds the version.
    pub(crate) async fn copy_from_holder(
        &self,
        client: &Client,
        peers: Vec<Endpoint>,
        (share, root): (&Name, Hash),
        room: impl Room,
    ) -> Result<(), Refusal> {
        let calls = Vec::from_iter(peers.into_iter().map(|it| open(client, it, share, Some(root))));
        let mut calls = stream::iter(calls).buffer_unordered(CALLED_AT_ONCE);
        while let Some(opened) = calls.next().await {
            let Ok(connection) = opened else { continue };
            match self.take_and_close(connection, room.clone()).await {
                Err(Refusal::NoPeer) => {}
                done => return done,
            }
        }
        Err(Refusal::NoPeer)
    }

    /// Copies the lists of all `devices`, whichever versions they have. Returns those that answered.
    pub async fn copy_from_all(
        &self,
        client: &Client,
        share: &Name,
        devices: &[Name],
    ) -> Result<Vec<Name>, Refusal> {
        let mut peers = serving(client).await?;
        peers.retain(|name, _| devices.contains(name));
        let copies = peers.into_iter().map(|(name, peer)| async move {
            let Ok(connection) = open(client, peer, share, None).await else { return Ok(None) };
            match self.take_and_close(connection, |_| Ok(())).await {
                Err(Refusal::NoPeer) => Ok(None),
                done => done.map(|()| Some(name)),
            }
        });
        Ok(try_join_all(copies).await?.into_iter().flatten().collect())
    }

    async fn take_and_close(&self, mut from: Connection, room: impl Room) -> Result<(), Refusal> {
        self.take(&mut from, room).await?;
        timeout(ANSWER_LIMIT, from.writer.send(&FromMirror::Stored)).await.ok();
        Ok(())
    }

    /// Asks the other side for the rows that it has gained since it was last asked, and stores them.
    pub(crate) async fn take(&self, from: &mut Connection, room: impl Room) -> Result<(), Refusal> {
        let (list, source) = (self.clone(), from.remote);
        let (mut cursor, list) = blocking(move || (list.cursor(source), list)).await;
        let mut rows = ask_for_rows(from, cursor.map_or(0, |it| it.0 - 1)).await?;
        // The other's home may have been put back from a backup.
        if cursor.take_if(|it| rows.first() != Some(&it.1)).is_some() {
            rows = ask_for_rows(from, 0).await?;
        }
        let new = rows.split_off(cursor.is_some().into());
        let Some(last) = new.last().copied() else { return Ok(()) };
        blocking(move || {
            room((new.len() * ROW_BYTES) as u64)?;
            list.add(&new).map_err(local)?;
            list.set_cursor(source, (cursor.map_or(0, |it| it.0) + new.len() as u64, last));
            Ok(())
        })
        .await
    }

    /// Sends rows for as long as the other side asks for them. Returns what else it has `said`.
    pub(crate) async fn give(
        &self,
        to: &mut Connection,
        mut said: FromMirror,
    ) -> Result<FromMirror, Refusal> {
        for _ in 0..2 * PAGES {
            let FromMirror::WantsWithdrawals { first } = said else { break };
            let list = self.clone();
            let page = blocking(move || list.page(first, TRACES_PER_CALL as u64)).await;
            to.writer.push(&FromMirror::Withdrawals(page.map_err(local)?)).map_err(lost)?;
            said = exchange(to).await?;
        }
        Ok(said)
    }
}

async fn ask_for_rows(from: &mut Connection, first: u64) -> Result<Vec<Withdrawal>, Refusal> {
    let mut rows = Vec::new();
    from.reader.set_limit(FRAME_BYTES);
    for _ in 0..PAGES {
        let first = first.saturating_add(rows.len() as u64);
        from.writer.push(&FromMirror::WantsWithdrawals { first }).map_err(lost)?;
        let Ok(FromMirror::Withdrawals(page)) = exchange(from).await else { break };
        rows.extend(&page);
        if page.len() != TRACES_PER_CALL {
            return Ok(rows);
        }
    }
    Err(Refusal::NoPeer)
}

async fn open(
    client: &Client,
    peer: Endpoint,
    share: &Name,
    root: Option<Hash>,
) -> Result<Connection, Refusal> {
    let mut connection = dial(client, Some(&peer)).await?;
    match call(&mut connection, share, Upkeep::Withdrawals(root)).await? {
        FromMirror::Stored => Ok(connection),
        _ => Err(Refusal::NoPeer),
    }
}
