//! Finds the frames that a delivery must delete for a sequence to have only its own.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use countdown_model::delivery::{Action, Replace};
use countdown_model::writing::Rights;
use countdown_model::{FrameKind, Refusal, Scope, SharePath};

use crate::change::Change;
use crate::sender::Sender;
use crate::spot::{Spot, names_in};

/// The frames of `trim` that the newest version has in the writer's paths, and in those that are `received` here.
/// The folder may lack them, as when another owner has published them.
pub async fn shared_frames(
    sender: &Sender,
    trim: &Scope,
    received: &Scope,
) -> Result<Vec<SharePath>, Refusal> {
    let clipped = trim.frames().iter().flat_map(|it| sender.writer.terms.scope.clip(it));
    let clipped = Vec::from_iter(clipped.flat_map(|it| received.clip(&it)));
    if clipped.is_empty() {
        return Ok(Vec::new());
    }
    let frames = Scope::new(Vec::new(), clipped)?.stated_as(FrameKind::Files)?;
    sender.owner.frames(&sender.store.area.share, frames).await.map_err(|refusal| {
        // The owner's reason may name any path of the share.
        tracing::warn!("cannot list the frames of `{}`: {refusal}", sender.store.area.share);
        let why = "the receiver cannot list the frames that are to be trimmed; put it again later, or ask \
                   its owner to see the log";
        Refusal::Unavailable(why.into())
    })
}

/// The frames of `trim` in the writer's paths that the `changes` do not name, be they in the folder or only
/// `shared`. Of those that it could not
/// replace, it learns only one: that is enough for its trim to be refused.
pub fn frames_to_trim(
    sender: &Arc<Sender>,
    changes: &[(SharePath, Action)],
    trim: &Scope,
    shared: Vec<SharePath>,
) -> io::Result<Vec<SharePath>> {
    let (named, scope) =
        (BTreeSet::from_iter(changes.iter().map(|it| &it.0)), &sender.writer.terms.scope);
    let (mut left, mut anothers, mut unshared) = (Vec::new(), None, None);
    let mut only_shared = BTreeSet::from_iter(shared.into_iter().filter(|it| !named.contains(it)));
    for ranges in trim.frames().chunk_by(|one, other| one.folder == other.folder) {
        let Ok(frame) = ranges[0].path(ranges[0].first) else { continue };
        let spot = Spot::find(&sender.store.layout, &(&frame).into())?;
        let names = if spot.is_last { names_in(&spot.folder)? } else { Vec::new() };
        // Parsing brings a name to the share's Unicode form.
        let names = names.iter().filter_map(|name| name.parse::<SharePath>().ok());
        let paths = names.filter_map(|name| ranges[0].folder.join(name.name()).ok());
        for path in paths.filter(|it| trim.covers(it) && scope.covers(it) && !named.contains(it)) {
            let is_shared = only_shared.remove(&path);
            let deletion =
                Change::new(sender.clone(), (&path).into(), Action::Delete, Replace::Any);
            if deletion.seems_replaceable()? {
                left.push(path);
            } else if is_shared {
                anothers.get_or_insert(path);
            } else {
                // It may have left the share, and then refuses nothing.
                unshared.get_or_insert(path);
            }
        }
    }
    if sender.writer.rights == Rights::Overwrite {
        left.append(&mut Vec::from_iter(only_shared));
    } else {
        anothers = anothers.or(only_shared.pop_first());
    }
    left.extend(anothers.or(unshared));
    Ok(left)
}
