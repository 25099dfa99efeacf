//! Tells an owner or an administrator where a deleted link led.
//!
//! Only the publishers may still have a version with the link, and they serve none that no capability names.
//! The answer has paths alone, so it brings back no file that was excluded since.

use std::collections::BTreeMap;
use std::iter::successors;

use countdown_client::Client;
use countdown_content::{Catalog, Kind, Library};
use countdown_model::query::ShareView;
use countdown_model::upkeep::{FromMirror, Upkeep};
use countdown_model::{Frames, Hash, Name, Refusal, Scope, ShareId, SharePath};
use futures::future::join_all;

use crate::calls::serving;

/// As in Linux.
const MAX_LINKS: usize = 40;

/// Where the links on `paths` last led in the versions `roots`, by each owner that answers.
pub async fn ask_where_links_led(
    client: &Client,
    share: &ShareView,
    roots: Vec<Hash>,
    paths: Scope,
) -> Result<BTreeMap<Name, Option<Scope>>, Refusal> {
    let mut peers = serving(client).await?;
    peers.retain(|name, _| share.owners.contains(name));
    let request = Upkeep::FormerLinks { roots, paths };
    let ask = |at| client.ask_peer(at, &share.name, request.clone());
    let mut all = BTreeMap::new();
    for (owner, answer) in peers.keys().zip(join_all(peers.values().map(ask)).await) {
        match answer {
            Ok(FromMirror::Targets(targets)) => drop(all.insert(owner.clone(), targets)),
            // They are too many for one answer.
            Err(Refusal::BadInput(why)) => return Err(Refusal::Unavailable(why)),
            _ => {}
        }
    }
    Ok(all)
}

/// Each item of `paths` is sought in the first of the versions `roots` that has it.
pub(crate) fn former_targets(
    library: &Library,
    share: ShareId,
    roots: &[Hash],
    paths: &Scope,
) -> Result<Option<Scope>, Refusal> {
    let versions = Vec::from_iter(roots.iter().filter_map(|it| library.catalog(share, *it).ok()));
    let (mut ends, mut ranges) = (Vec::new(), Vec::new());
    for item in paths.apart() {
        for version in &versions {
            let known = (ends.len(), ranges.len());
            for path in item.paths() {
                ends.extend(followed(version, path)?);
            }
            for range in item.frames() {
                let moved = followed(version, &range.folder)?;
                let moved = moved.map(|folder| Frames { folder, ..range.clone() });
                let reached = moved.as_ref().unwrap_or(range);
                for (path, kind) in
                    version.entries(&Scope::new(Vec::new(), vec![reached.clone()])?)?
                {
                    if matches!(kind, Kind::Link(_))
                        && path.parent().as_ref() == Some(&reached.folder)
                    {
                        ends.extend(followed(version, &path)?);
                    }
                }
                ranges.extend(moved);
            }
            if known != (ends.len(), ranges.len()) || version.first_unmatched(&item)?.is_none() {
                break;
            }
        }
    }
    if ends.is_empty() && ranges.is_empty() {
        return Ok(None);
    }
    Scope::new(ends, ranges).map(Some).map_err(|_| {
        let why =
            "deleted links on these paths had very many targets; repeat this on the publisher";
        Refusal::BadInput(why.into())
    })
}

/// `None` if no link lies on `path`, or if the links make a loop.
fn followed(version: &Catalog, path: &SharePath) -> Result<Option<SharePath>, Refusal> {
    let mut reached = path.clone();
    for _ in 0..=MAX_LINKS {
        let mut above = successors(Some(reached.clone()), SharePath::parent);
        let deepest = above.find_map(|at| Some((version.kind_of(&at).transpose()?, at)));
        match deepest {
            Some((Ok(Kind::Link(link)), at)) => {
                let rest = &reached.as_str()[at.as_str().len()..];
                reached = format!("{}{rest}", link.resolved(&at)).parse()?;
            }
            Some((Err(error), _)) => return Err(error.into()),
            _ => return Ok(Some(reached).filter(|it| it != path)),
        }
    }
    Ok(None)
}
