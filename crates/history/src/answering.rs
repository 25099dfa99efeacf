//! A peer answers questions about history. A holder pays a unit for each page.

use std::sync::Arc;

use countdown_client::{ANSWER_LIMIT, Client};
use countdown_content::Library;
use countdown_model::history::{Asker, Question, Told, Topic};
use countdown_model::upkeep::{FromMirror, Upkeep};
use countdown_model::{DeviceId, Name, Refusal, Scope};
use countdown_peer::{Caller, Till};
use countdown_wire::Connection;
use tokio::sync::Semaphore;
use tokio::time::sleep;

use crate::view::View;

/// Anyone may call, and each call costs the grantors a question.
const QUESTIONS_AT_ONCE: usize = 8;
/// Most entries in a page of a log.
const MOST_ENTRIES: u32 = 1_000;
/// How often it tells an asker to go on waiting, before it gives up on a disk that may hang.
const SIGNS_OF_LIFE: usize = 24;

/// Answers for every share of a serving peer.
pub struct Historian {
    client: Client,
    library: Arc<Library>,
    till: Till,
    turns: Semaphore,
}

impl Historian {
    pub fn new(client: Client, library: Arc<Library>, till: Till) -> Arc<Self> {
        Arc::new(Self { client, library, till, turns: Semaphore::new(QUESTIONS_AT_ONCE) })
    }

    /// Returns a call that is not about history.
    pub fn take_call(self: Arc<Self>, caller: Caller) -> Option<Caller> {
        let Caller { mut connection, share, request: Upkeep::History(question) } = caller else {
            return Some(caller);
        };
        tokio::spawn(async move {
            let asker = connection.remote;
            let (held, permit) = match question.cap {
                None => (Ok(Scope::everything()), None),
                Some(cap) => match while_at_work(&mut connection, self.till.take(cap, asker)).await
                {
                    Ok((terms, permit)) => (Ok(terms.scope), Some(permit)),
                    Err(refusal) => (Err(refusal), None),
                },
            };
            let work = async {
                let (held, _turn) = (held?, self.turns.acquire().await);
                answer((&self.client, &self.library), share, (asker, held), *question).await
            };
            let told = while_at_work(&mut connection, work).await;
            let permit = permit.filter(|_| told.is_ok());
            let reply = told.map_or_else(FromMirror::Refused, |it| FromMirror::History(it.into()));
            let writer = &mut connection.writer;
            writer.progress().unless_stalled(ANSWER_LIMIT, writer.send(&reply)).await.ok();
            // Any part of the page may have left.
            permit.into_iter().for_each(|it| it.spend());
        });
        None
    }
}

/// One page for the device `asker`, which holds those paths. The grantors refuse any other asker.
pub(crate) async fn answer(
    (client, library): (&Client, &Arc<Library>),
    share: Name,
    (asker, held): (DeviceId, Scope),
    Question { cap, paths, topic }: Question,
) -> Result<Told, Refusal> {
    let id = client.authority(share.clone(), asker).await?.share;
    let view = View {
        client: client.clone(),
        library: library.clone(),
        share: (share, id),
        asker: Asker { device: asker, cap },
        held,
        asked: paths,
    };
    match topic {
        Topic::Log { end, limit } => {
            view.log(end, limit.clamp(1, MOST_ENTRIES) as usize).await.map(Told::Log)
        }
        Topic::Diff { from, to, after } => view.diff((from, to), after).await.map(Told::Diff),
    }
}

async fn while_at_work<T>(
    connection: &mut Connection,
    work: impl Future<Output = Result<T, Refusal>>,
) -> Result<T, Refusal> {
    let mut work = std::pin::pin!(work);
    for _ in 0..SIGNS_OF_LIFE {
        tokio::select! {
            biased;
            done = &mut work => return done,
            () = sleep(ANSWER_LIMIT / 4) => {}
        }
        connection.writer.send(&FromMirror::Checking).await.map_err(|_| Refusal::NoPeer)?;
    }
    Err(Refusal::Unavailable("a peer has taken too long to compare the versions".into()))
}
