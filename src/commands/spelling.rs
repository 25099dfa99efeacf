//! What the paths of `revoke` or `access` are in the share: a link's name, or a typo.
//!
//! The ledger compares names alone. A link's name meets none of the grants of its target, and a mistyped
//! path meets only those of folders above it. So the paths are looked up in the share's latest versions,
//! and in each that a capability pins.

mod deleted_links;

use std::cmp::Reverse;
use std::collections::BTreeMap;

use anyhow::{Result, bail};
use countdown_client::Client;
use countdown_mirror::ask_where_links_led;
use countdown_model::limits::{PATH_BYTES, SCOPE_BYTES};
use countdown_model::query::{KeptVersion, ShareView};
use countdown_model::{Hash, Name, Refusal, Scope, SharePath, escape};
use countdown_publisher::{Contents, with_contents};
use futures::stream::{self, StreamExt};

use self::deleted_links::{DeletedLink, VERSIONS_SEARCHED};
use super::link_targets::{self, joined};
use super::scope::Compare;
use crate::context::Context;
use crate::input::{Selection, with_whole_sequences};

/// A device that has no copy of a version takes several round trips to list it.
const VERSIONS_AT_ONCE: usize = 16;

/// What a search of the share made of some paths.
#[derive(Default)]
pub struct Lookup {
    /// Where the links on those paths lead.
    pub targets: Vec<Scope>,
    /// Where else they led in earlier versions. That concerns only the capabilities that pin those.
    pub earlier_targets: Vec<(Hash, Scope)>,
    /// The pinned versions that no appointed peer can list. A dismissed mirror may bring one back.
    pub unlisted: Vec<Hash>,
    /// The items that are neither found nor known to be spelled right.
    missing: Vec<Scope>,
    /// Why the search stopped early.
    failure: Option<anyhow::Error>,
    has_live_grants: bool,
    /// What is left once the newest version has been searched.
    earlier: Option<Earlier>,
}

/// The versions before the newest, and the paths to seek in them.
struct Earlier {
    share: ShareView,
    versions: Vec<KeptVersion>,
    typed: Scope,
    /// What to list of a version that no peer has whole.
    parts: Vec<Scope>,
    /// The items that no grant names.
    unnamed: Vec<Scope>,
}

/// How far peers could look paths up in a version.
enum Listed {
    Fully,
    Not,
}

/// A path that could not be looked up.
pub struct Doubt {
    pub item: String,
    pub why: anyhow::Error,
    /// Without live grants, no look-up could have found more.
    pub has_live_grants: bool,
}

impl Lookup {
    /// Searches the newest version. A failure is kept for [`Self::verdict`], so that what was found can
    /// still be acted on.
    pub async fn of(
        context: &Context,
        client: &Client,
        share: &Name,
        typed: Option<Scope>,
    ) -> Self {
        let Some(typed) = typed.filter(|it| *it != Scope::everything()) else {
            return Self::default();
        };
        let missing = typed.apart().collect();
        let mut lookup = Self { missing, has_live_grants: true, ..Self::default() };
        lookup.failure = lookup.search_newest(context, client, share, typed).await.err();
        lookup
    }

    /// `scope`, and all that its links lead to. That is one scope, unless it is too large for one.
    pub async fn with_targets(&self, scope: &Scope) -> Result<Vec<Scope>, Refusal> {
        in_parts(&[&self.targets[..], std::slice::from_ref(scope)].concat()).await
    }

    /// Says where the links lead, if there are any.
    pub fn note_targets(&self, context: &Context) {
        if let Some(first) = self.first_target() {
            let more = if self.targets.len() > 1 { " and other paths" } else { "" };
            context.out.note(format_args!("this includes `{first}`{more}, where a link leads"));
        }
    }

    fn first_target(&self) -> Option<String> {
        let first = self.targets.first()?;
        let item = match first.frames() {
            [frame] if frame.first == frame.last => frame.path(frame.first).ok()?.to_string(),
            _ => first.items().next()?,
        };
        Some(escape(&item).to_string())
    }

    /// Whether an item is known to match nothing.
    pub fn has_a_typo(&self) -> bool {
        self.failure.is_none() && !self.missing.is_empty()
    }

    /// Fails if an item is known to match nothing.
    pub fn verdict(self, share: &Name) -> Result<Option<Doubt>> {
        let Self { missing, failure, has_live_grants, .. } = self;
        let Some(item) = missing.first().and_then(|it| it.items().next()) else { return Ok(None) };
        match failure {
            Some(why) => Ok(Some(Doubt { item, why, has_live_grants })),
            None => bail!(Refusal::NoSuchName(format!(
                "`{item}` matches nothing in `{share}`, so grants of the path that you meant were \
                 not found; check its spelling, and give it from the top of the share"
            ))),
        }
    }

    async fn search_newest(
        &mut self,
        context: &Context,
        client: &Client,
        share: &Name,
        typed: Scope,
    ) -> Result<()> {
        let (unnamed, has_live_grants) = client.not_granted(share.clone(), typed.clone()).await?;
        self.has_live_grants = has_live_grants;
        let (share, mirrors) =
            tokio::try_join!(client.share(share.clone()), client.mirrors(share.clone()))?;
        // Links lead from one partial mirror's paths to another's.
        let current = mirrors.iter().filter(|it| it.versions_behind == 0);
        let partial = current.map(|it| &it.scope).filter(|it| **it != Scope::everything());
        let mirrored = joined(partial.chain([&typed])).ok().filter(|it| *it != typed);
        let parts = Vec::from_iter(mirrored.into_iter().chain([typed.clone()]));
        let versions = earlier_versions(client, &share).await?;
        let look = async |contents: &Contents| self.look_in(contents).await;
        with_contents(&context.publishing(), client, &share, share.newest.root, &parts, look)
            .await?;
        self.earlier = Some(Earlier { share, versions, typed, parts, unnamed });
        Ok(())
    }

    /// Seeks what the newest version lacks in those before it, as it may have been a link. That is slow if a
    /// peer is silent, so a revocation acts on the [`Self::targets`] so far first.
    pub async fn add_targets_of_deleted_links(&mut self, context: &Context, client: &Client) {
        if let Some(earlier) = self.earlier.take() {
            self.failure = self.search_earlier(context, client, &earlier).await.err();
            self.earlier = Some(earlier);
        }
    }

    async fn search_earlier(
        &mut self,
        context: &Context,
        client: &Client,
        earlier: &Earlier,
    ) -> Result<()> {
        let Earlier { share, versions, typed, parts, unnamed } = earlier;
        // What only a writer's grant names has yet to be written.
        if self.missing.iter().any(|item| !unnamed.contains(item)) {
            let unread = client.not_granted_for_reading(share.name.clone(), typed.clone()).await?;
            self.missing.retain(|item| unnamed.contains(item) || !unread.contains(item));
        }
        let mut links = deleted_links::among(client, share, &self.missing).await?;
        let library = context.library()?;
        let may_be_held = |it: &&KeptVersion| {
            it.mirrors > 0 || it.has_holders || library.catalog(share.id, it.root).is_ok()
        };
        for version in versions.iter().filter(may_be_held).take(VERSIONS_SEARCHED - 1) {
            if self.missing.is_empty() {
                break;
            }
            let look = async |contents: &Contents| self.look_in(contents).await;
            let Err(why) =
                with_contents(&context.publishing(), client, share, version.root, parts, look)
                    .await
            else {
                let number = version.view.map_or(0, |it| it.number);
                links.retain(|it| {
                    number < it.last_in || (number > it.last_in && self.missing.contains(&it.item))
                });
                continue;
            };
            let is_gone = match why.downcast_ref() {
                Some(Refusal::NotHere | Refusal::Replaced(_)) => version.mirrors == 0,
                Some(Refusal::Unheld(_)) => !self.missing.iter().any(|it| unnamed.contains(it)),
                _ => false,
            };
            if !is_gone {
                return Err(why);
            }
        }
        // No peer lists a version that only its publisher has.
        let named = Vec::from_iter(self.missing.iter().filter(|item| !unnamed.contains(item)));
        let unheld = versions.iter().filter(|it| library.catalog(share.id, it.root).is_err());
        let roots = Vec::from_iter(unheld.map(|it| it.root).take(VERSIONS_SEARCHED - 1));
        if !named.is_empty() && !roots.is_empty() {
            let paths = widest(Some(joined(named.into_iter())?)).await?;
            let answers = ask_where_links_led(client, share, roots, paths).await?;
            self.targets.extend(answers.into_values().flatten());
        }
        // A path that a grant names was spelled right, even if no version has it.
        self.missing.retain(|item| unnamed.contains(item));
        self.follow_unlisted(client, earlier, links).await
    }

    /// For the `links` whose last versions could not be listed. Goes on after a failure.
    async fn follow_unlisted(
        &mut self,
        client: &Client,
        Earlier { share, versions, .. }: &Earlier,
        links: Vec<DeletedLink>,
    ) -> Result<()> {
        let (mut by_version, mut result) = (BTreeMap::<_, Vec<_>>::new(), Ok(()));
        links.into_iter().for_each(|it| by_version.entry(it.last_in).or_default().push(it.item));
        for (last_in, items) in by_version {
            let parts = in_parts(&items).await?;
            match deleted_links::targets(client, (share, versions), parts, last_in).await {
                Ok(mut targets) => {
                    targets.retain(|it| !self.targets.contains(it));
                    self.targets.extend(targets);
                }
                Err(why) => (self.missing, result) = (items, Err(why.into())),
            }
        }
        result
    }

    /// Follows the paths in each pinned version. That may be as slow, so it comes last.
    pub async fn add_earlier_targets(&mut self, context: &Context, client: &Client) {
        if let Some(earlier) = self.earlier.take()
            && let Err(why) = self.follow_in(context, client, &earlier).await
        {
            (self.missing, self.failure) = (earlier.typed.apart().collect(), Some(why));
        }
    }

    async fn follow_in(
        &mut self,
        context: &Context,
        client: &Client,
        earlier: &Earlier,
    ) -> Result<()> {
        let Earlier { share, versions, typed, .. } = earlier;
        let parts = std::slice::from_ref(typed);
        let lookups = versions.iter().filter(|it| it.has_holders).map(async |version| {
            let mut targets = Vec::new();
            let follow = async |it: &Contents| add_targets(it, version, typed, &mut targets).await;
            let followed =
                with_contents(&context.publishing(), client, share, version.root, parts, follow)
                    .await;
            (version.root, targets, followed)
        });
        let mut result = Ok(());
        for (root, targets, followed) in
            stream::iter(lookups).buffered(VERSIONS_AT_ONCE).collect::<Vec<_>>().await
        {
            if targets != self.targets {
                let parts = in_parts(&targets).await?;
                self.earlier_targets.extend(parts.into_iter().map(|it| (root, it)));
            }
            self.unlisted.extend(matches!(followed, Ok(Listed::Not)).then_some(root));
            result = followed.map(drop).and(result);
        }
        result
    }

    async fn look_in(&mut self, contents: &Contents) -> Result<(), Refusal> {
        let (mut missing, known) = (Vec::new(), self.targets.len());
        for item in &self.missing {
            let targets = link_targets::of(contents, item).await?;
            let mut is_found = contents.has(item).await?;
            for target in &targets {
                is_found = is_found || contents.has(target).await?;
            }
            self.targets.extend(targets);
            missing.extend((!is_found).then(|| item.clone()));
        }
        if let Contents::Listed(capability) = contents {
            let seen = capability.terms().await?.scope;
            if let Some(path) = self.targets[known..].iter().find_map(|it| seen.first_outside(it)) {
                return Err(Refusal::Unheld(format!(
                    "it leads to `{}`, which no peer holds, and which may be a link too",
                    escape(&path)
                )));
            }
            for folder in Vec::from_iter(missing.iter().flat_map(folders_of)) {
                if !seen.covers(&folder) && !has_any_below(contents, &seen, &folder).await? {
                    return Err(Refusal::Unheld(format!(
                        "no peer holds all of `{}`, which may be a link",
                        escape(folder.as_str())
                    )));
                }
            }
        }
        self.missing = missing;
        Ok(())
    }
}

/// Whether one of the `seen` paths exists in `folder`, which is then no link.
async fn has_any_below(
    contents: &Contents,
    seen: &Scope,
    folder: &SharePath,
) -> Result<bool, Refusal> {
    for item in seen.apart().filter(|item| folders_of(item).any(|it| it.is_within(folder))) {
        if contents.has(&item).await? {
            return Ok(true);
        }
    }
    Ok(false)
}

/// The folders in which the paths of `item` lie, other than the top.
fn folders_of(item: &Scope) -> impl Iterator<Item = SharePath> {
    let of_frames = item.frames().iter().map(|range| range.folder.clone());
    item.paths().iter().filter_map(SharePath::parent).chain(of_frames).filter(|it| !it.is_root())
}

/// Adds where the links on `typed` lead in `version`. Fails if no peer has one of the paths, unless the
/// version is gone: it has no mirror, and no peer is stopped that may have it.
async fn add_targets(
    contents: &Contents,
    version: &KeptVersion,
    typed: &Scope,
    targets: &mut Vec<Scope>,
) -> Result<Listed, Refusal> {
    let mut unanswered = None;
    for item in typed.apart() {
        match (link_targets::of(contents, &item).await, contents) {
            // Only the peers that run have said so, and a mirror answers only for its own paths.
            (Err(Refusal::NotHere | Refusal::Replaced(_)), Contents::Listed(capability)) => {
                unanswered = Some(capability);
                if version.mirrors == 0 {
                    break;
                }
            }
            (found, _) => targets.extend(found?),
        }
    }
    let Some(capability) = unanswered else { return Ok(Listed::Fully) };
    match capability.why_not_here().await {
        Refusal::NotHere if version.mirrors == 0 => Ok(Listed::Not),
        Refusal::NotHere => Err(Refusal::Unavailable(format!(
            "no peer can look up all of those paths in the pinned version {}; revoke the capabilities \
             that have it as `keeps` in `countdown access SHARE --json`",
            version.root
        ))),
        stopped => Err(stopped),
    }
}

/// As few scopes as cover `all`.
pub async fn in_parts(all: &[Scope]) -> Result<Vec<Scope>, Refusal> {
    let (mut parts, mut unjoined) = (Vec::new(), Vec::from_iter((!all.is_empty()).then_some(all)));
    while let Some(some) = unjoined.pop() {
        match async { widest(Some(joined(some.iter())?)).await }.await {
            Err(_) if some.len() > 1 => unjoined.extend(some.chunks(some.len().div_ceil(2))),
            part => parts.push(part?),
        }
    }
    Ok(parts)
}

/// Those before the newest, the latest first.
async fn earlier_versions(client: &Client, share: &ShareView) -> Result<Vec<KeptVersion>> {
    let mut versions = client.kept_versions(share.name.clone()).await?;
    versions.retain(|it| it.root != share.newest.root);
    versions.sort_by_key(|it| Reverse(it.view.map(|view| view.number)));
    Ok(versions)
}

/// Fails if a grant names a line of the list with its spaces, since a revocation leaves those out.
pub async fn check_spaces(client: &Client, share: &Name, asked: &Selection) -> Result<()> {
    for items in Vec::from_iter(asked.padded_items()).chunks(SCOPE_BYTES / PATH_BYTES / 2) {
        let scope = Scope::parse(items)?;
        let (unnamed, _) = client.not_granted(share.clone(), scope.clone()).await?;
        let named = scope.apart().find(|item| !unnamed.contains(item));
        if let Some(item) = named.and_then(|it| it.items().next()) {
            bail!(Refusal::BadInput(format!(
                "the revocation stands for the list's lines without their spaces, but a grant names \
                 `{}`; revoke that with --path, or remove the spaces from the list",
                escape(&item)
            )));
        }
    }
    Ok(())
}

/// All that `scope` can mean. Nobody looks at the files, so a pattern with no frame list stands both
/// for its whole sequence and for a file of that very name.
pub async fn widest(scope: Option<Scope>) -> Result<Scope, Refusal> {
    let everything = Scope::everything();
    let Some(scope) = scope else { return Ok(everything) };
    let sequences = with_whole_sequences(&scope, &everything, async |_| Ok(false)).await?;
    Scope::new(scope.paths().to_vec(), sequences.frames().to_vec())
}
