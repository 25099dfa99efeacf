//! One verified read.

use bytes::Bytes;
use countdown_content::{FileEntry, Kind, Verified, verify_read};
use countdown_model::group::Endpoint;
use countdown_model::read::Operation;
use countdown_model::refill::Terms;
use countdown_model::{Refusal, SharePath, limits};
use countdown_scheduler::{Event, Wanted};
use tokio::time::Instant;

use crate::Capability;
use crate::capability::Known;
use crate::peers::Mail;
use crate::timing::PROGRESS_LIMIT;

impl Capability {
    /// Sends exactly one request to exactly this peer, whatever its health and the capability's
    /// state or scope, and verifies the reply. For tools that test peers. A following capability's
    /// handle must be [fixed](Self::fixed).
    pub async fn read_from(
        &self,
        peer: &Endpoint,
        path: &SharePath,
        offset: u64,
        length: u64,
    ) -> Result<Bytes, Refusal> {
        let deadline = (Instant::now() + PROGRESS_LIMIT).into_std();
        let (length, entry) = (u32::try_from(length).unwrap_or(u32::MAX), self.known(path).entry);
        let wanted = Wanted::test(self.leaf(), self.pool().peer(peer), deadline);
        let ticket =
            self.pool().submit(wanted, self.request(operation(path, offset, length, entry)));
        let body = loop {
            match ticket.next().await {
                Mail::Answer(_, answer) => break answer?,
                Mail::Event(Event::Troubled) => {}
                Mail::Event(_) => return Err(Refusal::NoPeer),
            }
        };
        let root = self.terms().await?.root;
        let verified = verify_read(root, path, offset, length, entry.as_ref(), body)
            .map_err(|_| Refusal::Corrupt(path.clone()))?;
        self.remember_entry(path, verified.entry);
        Ok(verified.bytes)
    }

    /// Like [`Self::read_once`], for the file that `path` leads to. Also gives that file's path.
    pub(crate) async fn read_first(
        &self,
        path: &SharePath,
        offset: u64,
        length: u64,
    ) -> Result<(SharePath, Verified), Refusal> {
        let read =
            |path| async move { self.read_once(&path, offset, length).await.map(|it| (path, it)) };
        self.following(path, read).await
    }

    /// One operation: the first MiB of the range, with the file's entry.
    pub(crate) async fn read_once(
        &self,
        path: &SharePath,
        offset: u64,
        length: u64,
    ) -> Result<Verified, Refusal> {
        let length = length.min(limits::OPERATION_BYTES.into()) as u32;
        if self.named().is_some() {
            return Box::pin(self.read_or_carry_over(path, offset, length)).await;
        }
        self.read_as_known(path, self.known(path), offset, length).await
    }

    /// For a following capability, whose version may go while the file stays the same.
    async fn read_or_carry_over(
        &self,
        path: &SharePath,
        offset: u64,
        length: u32,
    ) -> Result<Verified, Refusal> {
        let (started, known) = (Instant::now(), self.known(path));
        let mut asked = known.carried_to.or(self.version());
        let mut read = self.read_as_known(path, known, offset, length).await;
        while let (Err(refusal), Some(number)) = (&read, asked)
            && let Some(Ok(Kind::File(entry))) = self.cached_kind(path)
        {
            asked = Some(self.carry_over(path, entry, number, refusal.clone(), started).await?);
            let known = self.remember_carried(path, entry, asked);
            let again =
                |it: Self| async move { it.read_as_known(path, known, offset, length).await };
            read = self.as_if_begun(started, again).await;
        }
        read
    }

    async fn read_as_known(
        &self,
        path: &SharePath,
        known: Known,
        offset: u64,
        length: u32,
    ) -> Result<Verified, Refusal> {
        if let Some(link) = known.link {
            return Err(Refusal::IsLink(link));
        }
        let entry = known.entry;
        let verify = |terms: &Terms, body| {
            verify_read(self.root(terms), path, offset, length, entry.as_ref(), body).ok()
        };
        let verified =
            self.fetch(path, known, operation(path, offset, length, entry), &verify).await?;
        if entry.is_none() {
            self.remember_entry(path, verified.entry);
        }
        Ok(verified)
    }
}

fn operation(path: &SharePath, offset: u64, length: u32, entry: Option<FileEntry>) -> Operation {
    Operation::Read { path: path.clone(), offset, length, known_entry: entry.is_some() }
}
