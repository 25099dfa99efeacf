//! Compares the paths that a user asks for with what a share holds.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use countdown_client::{Capability, Client, Inventory, Listed};
use countdown_content::{Kind, Link, Measure};
use countdown_model::{FrameKind, Frames, Hash, Name, Refusal, Scope, SharePath, escape};
use countdown_publisher::entries_of;
pub use countdown_publisher::{Contents, not_an_owner};
use futures::stream::{self, StreamExt, TryStreamExt};

use super::passes::pass_of_link;
use crate::context::Context;
use crate::input::Selection;
use crate::output::{Output, counted, number};

const LISTINGS_AT_ONCE: usize = 8;

/// Some entries of each of some folders.
type Named = BTreeMap<SharePath, Vec<(SharePath, Kind)>>;

/// For an owner of `share`: refuses paths that are ambiguous or match nothing in the version `root`,
/// or else in the newest. Returns the scope that they stand for.
pub async fn check(
    context: &Context,
    client: &Client,
    share: &Name,
    root: Option<Hash>,
    asked: &Selection,
) -> Result<Option<Scope>> {
    if asked.scope.is_none() {
        return Ok(None);
    }
    as_owner(context, client, share, root, asked, async |contents| {
        checked(contents, asked, context.out).await
    })
    .await
}

/// Like [`check`], for a grant. It also notes the links that the holder could not follow.
pub async fn check_grant(
    context: &Context,
    client: &Client,
    share: &Name,
    root: Option<Hash>,
    asked: &Selection,
) -> Result<Option<Scope>> {
    if asked.scope.is_none() {
        return Ok(None);
    }
    as_owner(context, client, share, root, asked, async |contents| {
        contents.check_grant(asked, context.out).await
    })
    .await
}

/// For an owner: runs `work` on the version `root`, or else on the newest.
pub async fn as_owner<T>(
    context: &Context,
    client: &Client,
    name: &Name,
    root: Option<Hash>,
    asked: &Selection,
    work: impl AsyncFnOnce(&Contents) -> Result<T, Refusal>,
) -> Result<T> {
    let parts = asked.scope.as_slice();
    countdown_publisher::as_owner(&context.publishing(), client, name, root, parts, work).await
}

/// What the commands ask of a version about the paths that a user has typed.
pub trait Compare {
    /// The scope that `asked` stands for. It looks up only what could be read in two ways.
    async fn resolve(&self, asked: &Selection) -> Result<Option<Scope>, Refusal>;

    /// Whether `item` matches anything.
    async fn has(&self, item: &Scope) -> Result<bool, Refusal>;

    /// How much `scope` covers, and what one pass over it costs a holder of just that.
    async fn measure(&self, scope: &Scope) -> Result<Measure, Refusal>;

    /// Like [`Self::measure`], for a grant. A pass costs more if that `is_link`.
    async fn measure_pass(&self, scope: &Option<Scope>, is_link: bool) -> Result<Measure, Refusal>;

    /// The symbolic links that `scope` shows.
    async fn links(&self, scope: &Scope) -> Result<Vec<(SharePath, Link)>, Refusal>;

    /// Like [`checked`], and notes the links that lead outside the paths.
    async fn check_grant(&self, asked: &Selection, out: Output) -> Result<Option<Scope>, Refusal>;

    /// Looks at the sequences that were typed with no slash, and are `in_doubt`. One that names folders, but
    /// no file and no link to one, gets the slash. All others are files.
    async fn with_kinds(
        &self,
        scope: Scope,
        in_doubt: impl Fn(&Frames) -> bool,
        out: Output,
    ) -> Result<Scope, Refusal>;
}

impl Compare for Contents {
    async fn resolve(&self, asked: &Selection) -> Result<Option<Scope>, Refusal> {
        let matches = async |item: &Scope| Ok(first_unmatched(self, item).await?.is_none());
        asked.require_unambiguous(matches).await?;
        let has_pattern =
            |scope: &&Scope| scope.paths().iter().any(|it| Frames::whole_sequence(it).is_some());
        if asked.scope.as_ref().filter(has_pattern).is_none() {
            return Ok(asked.scope.clone());
        }
        let held = match self {
            Self::Local(_) => Scope::everything(),
            Self::Listed(capability) => capability.terms().await?.scope,
        };
        let exists =
            async |path: &SharePath| matches(&Scope::new(vec![path.clone()], Vec::new())?).await;
        asked.with_whole_sequences(&held, exists).await
    }

    async fn has(&self, item: &Scope) -> Result<bool, Refusal> {
        let resolved = self.resolve(&Selection::of(item.clone())).await?;
        Ok(first_unmatched(self, resolved.as_ref().unwrap_or(item)).await?.is_none())
    }

    async fn measure(&self, scope: &Scope) -> Result<Measure, Refusal> {
        match self {
            Self::Local(catalog) => Ok(catalog.measure(scope)?),
            Self::Listed(capability) => {
                Ok(measure_alone(&capability.walk(Some(scope)).await?, scope))
            }
        }
    }

    async fn measure_pass(&self, scope: &Option<Scope>, is_link: bool) -> Result<Measure, Refusal> {
        let scope = scope.clone().unwrap_or_else(Scope::everything);
        let mut measure = self.measure(&scope).await?;
        if is_link {
            let entries = entries_within(self, &scope).await?;
            measure.reads = pass_of_link(&entries, measure.reads - measure.blocks)?;
        }
        Ok(measure)
    }

    async fn links(&self, scope: &Scope) -> Result<Vec<(SharePath, Link)>, Refusal> {
        let link = |(path, kind)| if let Kind::Link(it) = kind { Some((path, it)) } else { None };
        Ok(match self {
            Self::Local(catalog) => catalog.entries(scope)?.into_iter().filter_map(link).collect(),
            Self::Listed(capability) => capability.walk(Some(scope)).await?.links,
        })
    }

    async fn check_grant(&self, asked: &Selection, out: Output) -> Result<Option<Scope>, Refusal> {
        let Some(scope) = checked(self, asked, out).await? else { return Ok(None) };
        let scope = self.with_kinds(scope, |_| true, out).await?;
        // It is only a note, so it is no reason to refuse.
        let links = self.links(&scope).await.unwrap_or_default();
        let by_path = BTreeMap::from_iter(links.iter().map(|(path, link)| (path.as_str(), link)));
        let targets = links.iter().filter_map(|(path, link)| {
            Some((path, link.followed(path, |it| by_path.get(it).map(|it| it.target().into()))?))
        });
        let is_inside = |it: SharePath| scope.covers(&it) || scope.leads_through(&it);
        let mut outside = targets.filter(|(_, it)| !it.parse().is_ok_and(is_inside));
        if let Some((link, target)) = outside.next() {
            out.note(format!(
                "these paths have {} to outside them, such as `{link}` to `{}`; grant the targets \
                 too, or the holder's `get` will fail",
                counted(1 + outside.count() as u64, "link"),
                escape(&target)
            ));
        }
        Ok(Some(scope))
    }

    async fn with_kinds(
        &self,
        scope: Scope,
        in_doubt: impl Fn(&Frames) -> bool,
        out: Output,
    ) -> Result<Scope, Refusal> {
        let sought =
            scope.frames().iter().filter(|it| it.kind == FrameKind::Unstated && in_doubt(it));
        let Ok(sought) = Scope::new(Vec::new(), sought.cloned().collect()) else {
            return Ok(scope);
        };
        let (named, mut folders) = (named_by(self, &sought).await?, BTreeSet::new());
        for sequence in sought.apart() {
            let beside = named.get(&sequence.frames()[0].folder).into_iter().flatten();
            if are_only_folders(self, beside.filter(|it| sequence.covers(&it.0)), out).await? {
                folders.extend(sequence.frames().iter().cloned());
            }
        }
        let kind = |it| if folders.contains(it) { FrameKind::Folders } else { FrameKind::Files };
        let frames = scope.frames().iter().map(|it| it.stated_as(kind(it)));
        Scope::new(scope.paths().to_vec(), frames.collect())
    }
}

/// All that `scope` covers, and maybe the folders above it.
async fn entries_within(
    contents: &Contents,
    scope: &Scope,
) -> Result<BTreeMap<SharePath, Kind>, Refusal> {
    match contents {
        Contents::Local(_) => contents.entries(scope).await,
        Contents::Listed(capability) => capability.walk(Some(scope)).await.map(entries_of),
    }
}

/// It notes the folders that lie among files.
async fn are_only_folders(
    contents: &Contents,
    mut named: impl Iterator<Item = &(SharePath, Kind)> + Clone,
    out: Output,
) -> Result<bool, Refusal> {
    let Some((first, _)) = named.clone().find(|it| matches!(it.1, Kind::Folder(_))) else {
        return Ok(false);
    };
    let links = named.clone().filter(|it| matches!(it.1, Kind::Link(_))).map(|it| &it.0);
    let has_file = named.any(|it| matches!(it.1, Kind::File(_)))
        || any_leads_to_a_file(contents, links).await?;
    if has_file {
        out.note(format!("left out the folders that are named like frames, such as `{first}`"));
    }
    Ok(!has_file)
}

/// What has the names of the `frames`, by folder. Peers list nothing below those folders.
async fn named_by(contents: &Contents, frames: &Scope) -> Result<Named, Refusal> {
    let mut named = Named::from_iter(frames.frames().iter().map(|it| (it.folder.clone(), vec![])));
    let entries = match contents {
        Contents::Local(catalog) => Vec::from_iter(catalog.entries(frames)?),
        Contents::Listed(capability) => {
            let listings = named.keys().map(|folder| entries_in(capability, folder));
            stream::iter(listings).buffered(LISTINGS_AT_ONCE).try_concat().await?
        }
    };
    for (path, kind) in entries.into_iter().filter(|it| frames.covers(&it.0)) {
        if let Some(beside) = path.parent().and_then(|folder| named.get_mut(&folder)) {
            beside.push((path, kind));
        }
    }
    Ok(named)
}

/// Like [`Compare::resolve`], but refuses what matches nothing, and notes listed frames that are missing.
async fn checked(
    contents: &Contents,
    asked: &Selection,
    out: Output,
) -> Result<Option<Scope>, Refusal> {
    let Some(scope) = contents.resolve(asked).await? else { return Ok(None) };
    if let Some(item) = first_unmatched(contents, &scope).await? {
        let why = format!("`{item}` matches nothing in the share; check its spelling");
        return Err(Refusal::NoSuchName(why));
    }
    if let Some(frames) = asked.scope.as_ref().and_then(only_frames) {
        let (named, found) = (frames.frame_count(), contents.measure(&frames).await?.files);
        if found < named {
            out.note(format!("only {} of the {} exist", number(found), counted(named, "frame")));
        }
    }
    Ok(Some(scope))
}

async fn first_unmatched(contents: &Contents, scope: &Scope) -> Result<Option<String>, Refusal> {
    let capability = match contents {
        Contents::Local(catalog) => return Ok(catalog.first_unmatched(scope)?),
        Contents::Listed(capability) => capability,
    };
    let looked_up = async {
        for path in scope.paths() {
            match capability.stat(path).await {
                // A scope holds a link, and never what that leads to.
                Err(Refusal::IsLink(_)) => return Err(Refusal::NoSuchPath(path.clone())),
                found => found?,
            };
        }
        if let Some(frames) = only_frames(scope) {
            match capability.walk(Some(&frames)).await {
                Err(Refusal::IsLink(link)) => {
                    let mut folders = frames.frames().iter().map(|range| &range.folder);
                    let behind = folders.find(|folder| folder.is_within(&link));
                    return Err(Refusal::NoSuchPath(behind.unwrap_or(&link).clone()));
                }
                found => found?,
            };
        }
        Ok(())
    };
    match looked_up.await {
        Err(Refusal::NoSuchPath(path)) => Ok(Some(path.to_string())),
        other => other.map(|()| None),
    }
}

/// `None` if no link lies on `path`, or if the links make a loop, which leads nowhere.
pub async fn followed(contents: &Contents, path: &SharePath) -> Result<Option<SharePath>, Refusal> {
    /// As in Linux.
    const MAX_LINKS: usize = 40;
    let mut reached = path.clone();
    for _ in 0..=MAX_LINKS {
        let Some((at, link)) = first_link(contents, &reached).await? else {
            return Ok(Some(reached).filter(|it| it != path));
        };
        let rest = &reached.as_str()[at.as_str().len()..];
        reached = format!("{}{rest}", link.resolved(&at)).parse()?;
    }
    Ok(None)
}

/// The link that `path` is, or lies behind.
async fn first_link(
    contents: &Contents,
    path: &SharePath,
) -> Result<Option<(SharePath, Link)>, Refusal> {
    let link = |at, kind| if let Kind::Link(link) = kind { Some((at, link)) } else { None };
    match contents {
        Contents::Local(catalog) => {
            for at in std::iter::successors(Some(path.clone()), SharePath::parent) {
                if let Some(kind) = catalog.kind_of(&at)? {
                    return Ok(link(at, kind));
                }
            }
            Ok(None)
        }
        Contents::Listed(capability) => match capability.stat(path).await {
            Ok(kind) => Ok(link(path.clone(), kind)),
            Err(Refusal::IsLink(at)) if path.is_within(&at) => {
                Ok(link(at.clone(), capability.stat(&at).await?))
            }
            Err(Refusal::NoSuchPath(_)) => Ok(None),
            Err(refusal) => Err(refusal),
        },
    }
}

/// Whether one of `links` is known to lead to a file.
async fn any_leads_to_a_file(
    contents: &Contents,
    links: impl Iterator<Item = &SharePath>,
) -> Result<bool, Refusal> {
    for link in links {
        let kind_at_end = async {
            match (followed(contents, link).await?, contents) {
                (None, _) => Ok(None),
                (Some(end), Contents::Local(catalog)) => Ok(catalog.kind_of(&end)?),
                (Some(end), Contents::Listed(capability)) => capability.stat(&end).await.map(Some),
            }
        };
        match kind_at_end.await {
            Ok(Some(Kind::File(_))) => return Ok(true),
            Ok(_) | Err(Refusal::NoSuchPath(_) | Refusal::NotHere) => {}
            Err(refusal) => return Err(refusal),
        }
    }
    Ok(false)
}

/// None if `folder` is no folder.
async fn entries_in(
    capability: &Capability,
    folder: &SharePath,
) -> Result<Vec<(SharePath, Kind)>, Refusal> {
    match capability.list(folder).await {
        Ok(Listed::Folder { entries, .. }) => {
            entries.iter().map(|it| Ok((folder.join(&it.name)?, it.kind.clone()))).collect()
        }
        Ok(_) | Err(Refusal::NoSuchPath(_) | Refusal::IsLink(_)) => Ok(Vec::new()),
        Err(refusal) => Err(refusal),
    }
}

fn only_frames(scope: &Scope) -> Option<Scope> {
    Scope::new(Vec::new(), scope.frames().to_vec()).ok()
}

/// What a holder of just `scope` pays. It finds each file in the listing of its folder. It also lists the
/// folders on the way, which show it so little that each is one page.
fn measure_alone(inventory: &Inventory, scope: &Scope) -> Measure {
    let tops = scope.paths().iter().chain(scope.frames().iter().map(|range| &range.folder));
    let mut on_the_way: BTreeSet<&str> =
        tops.flat_map(|top| top.lineage().filter(|above| *above != top.as_str())).collect();
    inventory.folders.iter().for_each(|listed| _ = on_the_way.remove(listed.as_str()));
    let leaves =
        inventory.files.iter().map(|it| &it.0).chain(inventory.links.iter().map(|it| &it.0));
    let looked_up = leaves.filter(|path| scope.paths().binary_search(path).is_ok()).count() as u64;
    let (below, above) = (inventory.measure(), on_the_way.len() as u64);
    let reads = below.reads.saturating_add(above) - looked_up;
    Measure { folders: below.folders + above, reads, ..below }
}
