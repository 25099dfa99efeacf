//! Where a typed path leads, if it is a symbolic link or lies behind one.

use countdown_model::{Frames, Refusal, Scope, SharePath};
use futures::future::try_join_all;

use super::scope::{Compare, Contents, followed};
use crate::input::Selection;
use crate::sequences::as_frame;

/// Each may take a round trip to a peer.
const LINKS_AT_ONCE: usize = 64;

/// What `item`, one of [`Scope::apart`], stands for besides itself. Links inside a folder that it
/// names are not followed: they often lead to assets that every other shot uses too.
pub async fn of(contents: &Contents, item: &Scope) -> Result<Vec<Scope>, Refusal> {
    let (mut paths, mut frames) = (Vec::new(), Vec::new());
    for path in item.paths() {
        paths.extend(followed(contents, path).await?);
    }
    for range in item.frames() {
        let folder = followed(contents, &range.folder).await?;
        frames.extend(folder.map(|folder| Frames { folder, ..range.clone() }));
    }
    let is_direct = paths.is_empty() && frames.is_empty();
    let reached = if is_direct { item.clone() } else { Scope::new(paths, frames)? };
    let mut targets = Vec::from_iter((!is_direct).then(|| reached.clone()));
    for links in linked_frames(contents, reached).await?.chunks(LINKS_AT_ONCE) {
        let ends = try_join_all(links.iter().map(|link| followed(contents, link))).await?;
        for end in ends.into_iter().flatten() {
            // A sequence may have more frames than a scope has paths.
            targets.push(match as_frame(&end) {
                Some(frame) => Scope::new(Vec::new(), vec![frame])?,
                None => Scope::new(vec![end], Vec::new())?,
            });
        }
    }
    Ok(targets)
}

/// One scope that covers what any of `scopes` does.
pub fn joined<'a>(scopes: impl Iterator<Item = &'a Scope> + Clone) -> Result<Scope, Refusal> {
    let paths = scopes.clone().flat_map(Scope::paths).cloned().collect();
    Scope::new(paths, scopes.flat_map(Scope::frames).cloned().collect())
}

/// The frames of `item` that are links themselves, as in a sequence that was renumbered.
async fn linked_frames(contents: &Contents, item: Scope) -> Result<Vec<SharePath>, Refusal> {
    let resolved = contents.resolve(&Selection::of(item)).await?;
    let Some(scope) = resolved.filter(|it| !it.frames().is_empty()) else { return Ok(Vec::new()) };
    if !contents.has(&scope).await? {
        return Ok(Vec::new());
    }
    // A number may name a folder, with links of its own.
    let is_frame = |path: &SharePath| {
        scope.frames().iter().any(|range| path.parent().as_ref() == Some(&range.folder))
    };
    Ok(contents.links(&scope).await?.into_iter().map(|(path, _)| path).filter(is_frame).collect())
}
