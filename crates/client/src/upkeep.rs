//! Asking a peer about its copy of a share. See [`countdown_model::upkeep`].

use std::time::Duration;

use countdown_model::group::Endpoint;
use countdown_model::read::ToPeer;
use countdown_model::upkeep::{Check, FileMarks, FromMirror, Upkeep};
use countdown_model::{Name, Refusal};
use countdown_wire::{Connection, again_if_paused};
use tokio::time::timeout;

use crate::Client;

/// How long either side of such a question waits for the other's next bytes.
pub const ANSWER_LIMIT: Duration = Duration::from_secs(9);

impl Client {
    /// Waits for as long as the peer makes progress. Fails with [`Refusal::NoPeer`] if it is not
    /// serving.
    pub async fn ask_peer(
        &self,
        peer: &Endpoint,
        share: &Name,
        request: Upkeep,
    ) -> Result<FromMirror, Refusal> {
        Ok(self.ask_for_marks(peer, share, request).await?.0)
    }

    /// `None` unless `peer` has such a copy. For the share's owners and mirrors.
    pub async fn check_copy(
        &self,
        peer: Option<&Endpoint>,
        share: &Name,
        check: Check,
    ) -> Result<Option<FileMarks>, Refusal> {
        let asked = self.ask_for_marks(peer.ok_or(Refusal::NoPeer)?, share, Upkeep::Check(check));
        let (answer, marks) = asked.await?;
        Ok((answer == FromMirror::Checked(true)).then_some(marks))
    }

    async fn ask_for_marks(
        &self,
        peer: &Endpoint,
        share: &Name,
        request: Upkeep,
    ) -> Result<(FromMirror, FileMarks), Refusal> {
        again_if_paused(|| self.ask_once(peer, share, request.clone())).await
    }

    async fn ask_once(
        &self,
        peer: &Endpoint,
        share: &Name,
        request: Upkeep,
    ) -> Result<(FromMirror, FileMarks), Refusal> {
        let dialled = timeout(ANSWER_LIMIT, self.group().network().dial(peer)).await;
        let mut connection = dialled.ok().and_then(Result::ok).ok_or(Refusal::NoPeer)?;
        let Connection { reader, writer, .. } = &mut connection;
        let late = |_| Refusal::Unavailable("it has not answered in time".into());
        let request = ToPeer::Upkeep { share: share.clone(), request };
        let sent = writer.progress().unless_stalled(ANSWER_LIMIT, writer.send(&request)).await;
        sent.map_err(late)?.map_err(|_| Refusal::NoPeer)?;
        let mut marks = FileMarks::new();
        loop {
            let answer = reader.progress().unless_stalled(ANSWER_LIMIT, reader.message()).await;
            match answer.map_err(late)?.map_err(|_| Refusal::NoPeer)? {
                FromMirror::Checking => {}
                FromMirror::Files(more) => marks.extend(more),
                FromMirror::Refused(refusal) => return Err(refusal),
                answer => return Ok((answer, marks)),
            }
        }
    }
}
