//! Publishes the deliveries that have their names, many in one version.
//!
//! A version that the share refuses is split in halves, which take turns with new deliveries. A single
//! path that it refuses is taken back. So no writer can stop another, or leave its owner a conflict.

use std::collections::{HashMap, HashSet, VecDeque};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use countdown_content::Kind;
use countdown_model::delivery::Content;
use countdown_model::{Backoff, Outcome, Refusal, Scope, SharePath, limits};
use tokio::sync::{mpsc, oneshot};

use crate::disk;
use crate::locks::Lock;
use crate::notes::{Entry, Note};
use crate::owner::{Delivered, Owner};
use crate::rules::Replaceable;
use crate::spot::Spot;
use crate::store::Store;

const RETRIES: Backoff = Backoff::new(Duration::from_millis(50), Duration::from_secs(2));

/// A file or an empty folder that is in place, and waits for a version.
pub struct Landed {
    pub path: Lock<SharePath>,
    /// `None` for a folder.
    pub content: Option<Content>,
    pub replaceable: Replaceable,
    /// `None` unless a file was renamed.
    pub note: Option<Note>,
    /// `None` once the writer has had an answer, and after a restart.
    pub reply: Option<oneshot::Sender<Result<(), Refusal>>>,
}

/// What became of one path.
#[derive(Clone)]
enum Fate {
    Published,
    /// The folder no longer has the delivered file, or never had it.
    Gone,
    Refused(Refusal),
}

pub async fn run(
    store: Arc<Store>,
    owner: Arc<dyn Owner>,
    mut queue: mpsc::UnboundedReceiver<Landed>,
) {
    let (mut fresh, mut again, mut retries) = (Vec::new(), VecDeque::new(), RETRIES);
    loop {
        if fresh.is_empty()
            && again.is_empty()
            && queue.recv_many(&mut fresh, usize::MAX).await == 0
        {
            return;
        }
        fresh.extend(std::iter::from_fn(|| queue.try_recv().ok()));
        let groups = [Some(one_version_of(&mut fresh)), again.pop_front()];
        for mut group in groups.into_iter().flatten().filter(|it| !it.is_empty()) {
            let settled = match publish(&store, &*owner, &group).await {
                Ok(fates) => settle(&store, &group, fates).await,
                Err(refusal) if !is_final(&refusal) => Err(passing(&store, refusal)),
                Err(_) if group.len() > 1 => {
                    again.extend([group.split_off(group.len() / 2), group]);
                    continue;
                }
                Err(refusal) => settle(&store, &group, vec![Fate::Refused(refusal)]).await,
            };
            match settled {
                Ok(answers) => {
                    retries.reset();
                    group.into_iter().zip(answers).for_each(|(it, answer)| it.conclude(answer));
                }
                Err(refusal) => {
                    let replies = group.iter_mut().filter_map(|it| it.reply.take());
                    replies.for_each(|reply| drop(reply.send(Err(refusal.clone()))));
                    // Apart from new deliveries, as the fault may be with one of its paths.
                    again.push_back(group);
                    tokio::time::sleep(retries.next_delay()).await;
                }
            }
        }
    }
}

/// As many as one scope can name.
fn one_version_of(all: &mut Vec<Landed>) -> Vec<Landed> {
    let mut bytes = 0;
    let fits = |it: &&Landed| {
        bytes += it.path.key.as_str().len();
        bytes <= limits::SCOPE_BYTES
    };
    let count = all.iter().take(limits::SCOPE_ITEMS).take_while(fits).count();
    all.drain(..count).collect()
}

fn is_final(refusal: &Refusal) -> bool {
    matches!(refusal.outcome(), Outcome::BadInput | Outcome::NotFound)
}

/// The owner's reason may name any path of the share, so only its log has that.
fn passing(store: &Arc<Store>, refusal: Refusal) -> Refusal {
    tracing::warn!("deliveries to `{}` are not published yet: {refusal}", store.share);
    match refusal {
        Refusal::NoMajority | Refusal::Overloaded => refusal,
        _ => Refusal::Unavailable(
            "the receiver has stored it, but cannot publish yet; put it again later".into(),
        ),
    }
}

async fn publish(
    store: &Arc<Store>,
    owner: &dyn Owner,
    group: &[Landed],
) -> Result<Vec<Fate>, Refusal> {
    let wanted = group.iter().map(|it| (it.path.key.clone(), it.note.as_ref().map(|it| it.inode)));
    let (own, wanted) = (store.clone(), Vec::from_iter(wanted));
    let there = disk::wait_for(move || sync_names(&own, wanted)).await?;
    let paths = group.iter().filter(|it| there.contains(&it.path.key));
    let paths = Delivered::from_iter(paths.map(|it| (it.path.key.clone(), it.replaceable)));
    let published = match Scope::new(Vec::from_iter(there), Vec::new()) {
        Ok(only) => owner.publish(&store.share, &store.area.top, only, &paths).await?,
        Err(_) => Vec::new(),
    };
    let published = HashMap::<_, _>::from_iter(paths.keys().zip(published));
    let fate = |landed: &Landed| match published.get(&landed.path.key) {
        None => Fate::Gone,
        Some(kind) if landed.is(kind.as_ref()) => Fate::Published,
        Some(_) => Fate::Refused(Refusal::BadInput("the share keeps something else there".into())),
    };
    Ok(group.iter().map(fate).collect())
}

/// Returns the paths that are still there, with the inode if one is given.
fn sync_names(
    store: &Store,
    wanted: Vec<(SharePath, Option<u64>)>,
) -> io::Result<HashSet<SharePath>> {
    store.require_disk()?;
    store.area.sync_replaced()?;
    let (mut synced, mut there) = (HashSet::new(), HashSet::new());
    for (path, inode) in wanted {
        let spot = Spot::sync_way(&store.area.top, &path, |it| synced.insert(it.to_owned()))?;
        if spot.inode().is_some_and(|now| inode.is_none_or(|then| then == now)) {
            there.insert(path);
        }
    }
    Ok(there)
}

/// Takes back what was refused, and logs each fate. Returns the writers' answers.
async fn settle(
    store: &Arc<Store>,
    group: &[Landed],
    fates: Vec<Fate>,
) -> Result<Vec<Result<(), Refusal>>, Refusal> {
    let all =
        Vec::from_iter(group.iter().map(|it| (it.path.key.clone(), it.note.clone())).zip(fates));
    let store = store.clone();
    disk::wait_for(move || {
        let (mut entries, mut answers) = (Vec::new(), Vec::new());
        for ((path, note), fate) in all {
            answers.push(carry_out(&store, &path, note.as_ref(), &fate)?);
            entries.extend(note.map(|Note { cap, content, is_a_repeat, .. }| match fate {
                Fate::Published if !is_a_repeat => Entry::Published { cap, path, content },
                _ => Entry::Abandoned(path),
            }));
        }
        store.log.record(entries).map(|()| answers)
    })
    .await
}

fn carry_out(
    store: &Store,
    path: &SharePath,
    note: Option<&Note>,
    fate: &Fate,
) -> io::Result<Result<(), Refusal>> {
    Ok(match fate {
        Fate::Published => {
            path.lineage().for_each(|folder| _ = store.new_folders.lock().remove(folder));
            Ok(())
        }
        Fate::Gone => Err(Refusal::Unavailable(format!(
            "`{path}` was changed at the receiver before it was published; put it again"
        ))),
        Fate::Refused(why) => {
            tracing::warn!("refused the delivery of `{path}` to `{}`: {why}", store.share);
            note.map(|note| store.take_back(note)).transpose()?;
            store.tidy(path);
            Err(Refusal::BadInput(format!(
                "the share cannot take `{path}`, as when it has a file there that the receiver's \
                 folder lacks; use another name, or ask its owner to see the log"
            )))
        }
    })
}

impl Landed {
    /// A disk may set the executable bit as it likes.
    fn is(&self, published: Option<&Kind>) -> bool {
        match (self.content, published) {
            (Some(content), Some(Kind::File(file))) => {
                file.content() == (content.size, content.hash)
            }
            (None, Some(Kind::Folder(_))) => true,
            _ => false,
        }
    }

    fn conclude(self, answer: Result<(), Refusal>) {
        // First, so that the writer's next delivery finds the path free.
        drop(self.path);
        self.reply.map(|reply| reply.send(answer));
    }
}
