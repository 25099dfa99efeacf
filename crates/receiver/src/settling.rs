//! Ends the deliveries that have their names: each stays if the share has it, and is otherwise taken back.

use std::io;
use std::sync::Arc;

use countdown_content::Kind;
use countdown_model::delivery::Content;
use countdown_model::{CapId, Refusal, SharePath};
use countdown_peer::Permit;
use tokio::sync::oneshot;

use crate::locks::Lock;
use crate::notes::{Entry, Note};
use crate::owner::Owner;
use crate::rules::Replaceable;
use crate::spot::Spot;
use crate::store::Store;
use crate::whereabouts;
use crate::{disk, disowned};

/// A file or an empty folder that is in place, and waits for a version.
pub struct Landed {
    pub path: Arc<Lock<SharePath>>,
    /// `None` for a folder.
    pub content: Option<Content>,
    pub replaceable: Replaceable,
    /// `None` unless a file was renamed.
    pub note: Option<Note>,
    /// Held for as long as the delivery may yet be published.
    pub unit: Option<Arc<UsedUnit>>,
    /// `None` once the writer has had an answer, and after a restart.
    pub reply: Option<oneshot::Sender<Result<(), Refusal>>>,
}

/// A unit that has had its effect on the disk. It is spent when this is dropped.
pub struct UsedUnit {
    pub cap: CapId,
    permit: Option<Permit>,
}

impl UsedUnit {
    pub fn new(cap: CapId, permit: Permit) -> Self {
        Self { cap, permit: Some(permit) }
    }
}

impl Drop for UsedUnit {
    fn drop(&mut self) {
        self.permit.take().into_iter().for_each(Permit::spend);
    }
}

/// What became of one path.
#[derive(Clone)]
pub enum Fate {
    Published,
    /// The folder no longer has the delivered file.
    Gone,
    /// The share cannot take it.
    Refused(Refusal),
    /// The receiver could not publish it. The file is staged again, so a repeat pays only for its name.
    GivenUp,
}

/// Takes back what was not published, and logs each fate. Returns the writers' answers.
pub async fn settle(
    (store, owner): (Arc<Store>, Arc<dyn Owner>),
    group: &[Landed],
    fates: Vec<Fate>,
) -> Result<Vec<Result<(), Refusal>>, Refusal> {
    let all =
        Vec::from_iter(group.iter().map(|it| (it.path.key.clone(), it.note.clone())).zip(fates));
    disk::wait_for(move || {
        let (mut entries, mut answers, mut taken_back) = (Vec::new(), Vec::new(), Vec::new());
        let unpublished = all.iter().filter(|(_, fate)| !matches!(fate, Fate::Published));
        let notes = unpublished.filter_map(|((_, note), _)| note.as_ref());
        let places = whereabouts::find(&store.area, &store.layout, notes)?;
        let notes = all.iter().filter_map(|((_, note), _)| note.as_ref());
        let overwriting = notes.filter(|it| it.replaceable == Replaceable::AnyFile);
        let overwritten = Vec::from_iter(overwriting.map(|it| it.path.clone()));
        for ((path, note), fate) in all {
            let place = places.get(&path);
            let is_published = matches!(fate, Fate::Published);
            if !is_published && note.is_some() {
                // The file would come back with a missing disk.
                store.require_disks(&*owner, &path)?;
                taken_back.push((place.unwrap_or(&path).clone(), None));
            }
            answers.push(carry_out(&store, &path, note.as_ref().zip(place), &fate)?);
            let Some(note) = note else { continue };
            let (spot, cap, content) = (Spot::find(&store.layout, &path)?, note.cap, note.content);
            entries.push(match is_published && !note.is_a_repeat && spot.is_file_of(&note) {
                true => Entry::Published { cap, path, content, modified: spot.modified() },
                false => Entry::Abandoned(path),
            });
        }
        if !taken_back.is_empty() {
            store.sync_names(taken_back)?;
        }
        store.log.record(entries)?;
        let earlier = store.log.notes().written_at(&overwritten);
        // After a failure, the next `share` marks them.
        disowned::mark_replaced(&store.area, earlier).ok();
        Ok(answers)
    })
    .await
}

fn carry_out(
    store: &Store,
    path: &SharePath,
    file: Option<(&Note, &SharePath)>,
    fate: &Fate,
) -> io::Result<Result<(), Refusal>> {
    let take_back = |may_resume| {
        file.map(|(note, at)| store.take_back(note, at, may_resume))
            .transpose()
            .map(|_| store.tidy(path))
    };
    if matches!(fate, Fate::Gone) && file.is_some_and(|(_, at)| at != path) {
        take_back(true)?;
    }
    Ok(match fate {
        Fate::Published => {
            path.lineage().for_each(|folder| _ = store.new_folders.lock().remove(folder));
            Ok(())
        }
        Fate::Gone => Err(Refusal::Unavailable(format!(
            "`{path}` was changed at the receiver before it was published; put it again"
        ))),
        Fate::GivenUp => take_back(true).map(|()| Err(cannot_publish()))?,
        Fate::Refused(why) => {
            tracing::warn!("refused the delivery of `{path}` to `{}`: {why}", store.share);
            take_back(false)?;
            Err(Refusal::BadInput(format!(
                "the share cannot take `{path}`, as when it has a file there that the receiver's \
                 folder lacks; use another name, or ask its owner to see the log"
            )))
        }
    })
}

pub fn cannot_publish() -> Refusal {
    let why =
        "the receiver cannot publish now; put it again later, or ask its owner to see the log";
    Refusal::Unavailable(why.into())
}

impl Landed {
    /// What an earlier run has noted, and may have renamed.
    pub fn left_in(store: &Store) -> Vec<Self> {
        let landed = |note: &Note| Self {
            path: store.paths.try_lock(&note.path).expect("a path has one note").into(),
            content: Some(note.content),
            replaceable: note.replaceable,
            note: Some(note.clone()),
            unit: None,
            reply: None,
        };
        store.log.notes().unsettled().map(landed).collect()
    }

    /// A disk may set the executable bit as it likes.
    pub fn is(&self, published: Option<&Kind>) -> bool {
        match (self.content, published) {
            (Some(content), Some(Kind::File(file))) => {
                file.content() == (content.size, content.hash)
            }
            (None, Some(Kind::Folder(_))) => true,
            _ => false,
        }
    }

    pub fn conclude(self, answer: Result<(), Refusal>) {
        // First, so that the writer's next delivery finds the path free.
        drop((self.path, self.unit));
        self.reply.map(|reply| reply.send(answer));
    }
}
