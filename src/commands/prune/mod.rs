//! `prune` and `unshare`: giving disk back, but never a share's last copy unasked.

mod replaced;

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use anyhow::{Result, bail};
use countdown_client::{Cleared, Client, Deletion};
use countdown_mirror::{
    ShareRecords, Wanted, ask_for_missing_manifests, ask_what_is_set_aside, describe_other_groups,
    fetched_folder, find_other_groups, in_stores, other_groups_folders, wait_for_copies,
};
use countdown_model::history::{Asker, Chosen, Search, VersionName};
use countdown_model::limits::MISSED_VERSIONS;
use countdown_model::mirror::{Appointment, CopyState};
use countdown_model::query::{KeptVersion, ShareView};
use countdown_model::{Hash, Name, Refusal, SharePath};
use futures::future::join_all;
use indicatif::HumanBytes;
use serde_json::json;

use self::replaced::Replaced;
use super::revoke::describe;
use super::typed_time::TypedTime;
use super::version::dated;
use super::{on_demand, pinning};
use crate::context::Context;
use crate::input::shown;
use crate::output::{Output, counted, time};

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("kept").required(true).multiple(true))]
pub struct Prune {
    /// The share
    share: Name,
    /// How many of the newest versions to keep, besides those that a tag or a live capability names
    #[arg(long, value_name = "N", group = "kept")]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=MISSED_VERSIONS as u64))]
    keep: Option<u64>,
    /// Keep each version that was the newest at some time within this age, such as 12h, 7d or 6mo, or since a date
    #[arg(long, value_name = "AGE", group = "kept", value_parser = TypedTime::read_for_deletion)]
    keep_within: Option<TypedTime>,
    /// List the versions that would go, and delete nothing
    #[arg(long)]
    dry_run: bool,
    /// Go ahead even if no peer would be left with a whole version
    #[arg(long)]
    last_copy: bool,
}

#[derive(clap::Args)]
pub struct Unshare {
    /// The share
    share: Name,
    /// Revoke its live capabilities and delete the tags of its newest version, rather than refuse
    #[arg(long)]
    revoke: bool,
    /// Go ahead even if the mirrors have the only copy, also of a tagged version
    #[arg(long)]
    last_copy: bool,
}

impl Prune {
    pub async fn run(self, context: &Context) -> Result<()> {
        let (client, name) = (context.client()?, self.share.clone());
        let (share, kept) =
            tokio::try_join!(client.share(name.clone()), client.kept_versions(name.clone()))?;
        let number = |kept: &KeptVersion| kept.view.map(|view| view.number);
        let cut = self.cut(&client, &share, &kept, context.out).await?;
        if self.dry_run && share.unconfirmed.is_some() {
            let why =
                format!("`{name}` was not shared since the restore, so nothing can be pruned");
            bail!(Refusal::Unavailable(why));
        }
        if self.dry_run {
            self.clear(context, &client, &share, cut).await?;
            let in_age = self.roots_within_age(&client, &share, cut).await?;
            let (staying, going): (Vec<&KeptVersion>, Vec<_>) = kept.iter().partition(|kept| {
                cut.deletion.keeps(kept, cut.as_of) || in_age.contains(&kept.root)
            });
            let mut going: Vec<u64> = going.into_iter().filter_map(number).collect();
            going.sort_unstable();
            let lines = going.iter().map(|number| format!("would delete version {number}"));
            let total = format!("would keep {}", counted(staying.len() as u64, "version"));
            let value = json!({"share": name, "kept": staying.len(), "kept_from": cut.oldest(), "would_delete": going});
            return context.out.lines(&value, lines.chain([total]));
        }
        let freed = self.delete(context, &client, &share, cut).await?.unless_withheld()?;
        if !share.ancestors.is_empty() {
            note_other_groups_copies(&client, &name, context.out).await;
        }
        let left = client.kept_versions(name.clone()).await?;
        let left = HashSet::<_>::from_iter(left.iter().map(|it| it.root));
        let text = if kept.iter().all(|it| left.contains(&it.root)) {
            format!("no version of {name} had to go; {}", freed.here())
        } else {
            format!("pruned {name} to {}; {freed}", counted(left.len() as u64, "version"))
        };
        let value = json!({"share": name, "kept": left.len(), "kept_from": cut.oldest(), "freed_bytes": freed.bytes, "kept_replaced_bytes": freed.replaced, "mirrors": freed.mirrors});
        context.out.result(&value, text)
    }

    /// A time only chooses a version, here and once. The group is then asked by that one's number.
    async fn cut(
        &self,
        client: &Client,
        share: &ShareView,
        kept: &[KeptVersion],
        out: Output,
    ) -> Result<Cut> {
        let counted = Cut::keeping(self.keep.unwrap_or(1), share, kept);
        let Some(typed) = self.keep_within.filter(|_| !share.ended) else { return Ok(counted) };
        typed.require_past(client, &share.name).await?;
        if !self.dry_run && !typed.is_borne_out(client, &share.name).await? {
            // A prune that keeps every version leaves a record with the group's time.
            let keeping_all = client.clear_as_of(share.name.clone(), counted.deletion, 1).await?;
            client.delete(&keeping_all).await?;
            if !typed.is_borne_out(client, &share.name).await? {
                bail!(Refusal::BadInput(
                    "this device's clock is ahead of the grantors', so no version was deleted; set the \
                     clocks, or give a date"
                        .into()
                ));
            }
        }
        let since = typed.first;
        let chosen = match client.choose(share.name.clone(), VersionName::At(since)).await {
            // The group has no record of a version that no mirror held under release 0.7.
            Err(Refusal::NoSuchName(_)) => last_kept_before(since, kept),
            chosen => Some(chosen?),
        };
        match chosen {
            Some(chosen) => out.note(format_args!(
                "at {}, the newest was {}; it and all later ones stay",
                time(since),
                dated(chosen)
            )),
            None => out.note(format_args!(
                "no version is known to be from before {}, so all stay",
                time(since)
            )),
        }
        let oldest = chosen.map_or(1, |it| it.number);
        Ok(Cut { deletion: Deletion::Prune { keep: 1 }, as_of: oldest.min(counted.oldest()) })
    }

    /// A mirror that missed a revert holds such a root only under an earlier number.
    async fn roots_within_age(
        &self,
        client: &Client,
        share: &ShareView,
        cut: Cut,
    ) -> Result<HashSet<Hash>> {
        let asker = Asker { device: client.group().network().device(), cap: None };
        let mut roots = HashSet::new();
        let mut next = (self.keep_within.is_some() && !share.ended).then_some(share.number + 1);
        while let Some(end) = next {
            let search = Search {
                share: share.name.clone(),
                asker,
                paths: vec![SharePath::root()],
                numbers: cut.oldest()..end,
                limit: u32::MAX,
            };
            let page = client.search_history(search).await?;
            roots.extend(page.rows.iter().map(|it| it.root));
            next = page.next;
        }
        Ok(roots)
    }

    async fn clear(
        &self,
        context: &Context,
        client: &Client,
        share: &ShareView,
        cut: Cut,
    ) -> Result<Cleared> {
        let mut tries = Tries::new(client, share);
        if self.last_copy {
            return Ok(
                Cleared::to_take_last_copy(share.name.clone(), cut.deletion).as_of(cut.as_of)
            );
        }
        loop {
            match clear_once_copied(context, client, share, cut).await {
                Err(Refusal::BadInput(_)) if tries.has_another().await? => {}
                cleared => return Ok(cleared?),
            }
        }
    }

    async fn delete(
        &self,
        context: &Context,
        client: &Client,
        share: &ShareView,
        cut: Cut,
    ) -> Result<Freed> {
        let (name, mut tries, mut bytes) = (&share.name, Tries::new(client, share), 0);
        loop {
            let cleared = self.clear(context, client, share, cut).await?;
            client.delete(&cleared).await?;
            let caches = client.on_demand_mirrors(name.clone()).await?;
            on_demand::refresh(client, name, &caches, "free its disk", context.out).await;
            let replaced = Replaced::delete_unnamed(context, client, share).await?;
            let freed = free(context, client, name, &cleared).await;
            let is_last = match &freed {
                Ok(freed) => !(freed.has_withheld && tries.has_another().await?),
                Err(_) => true,
            };
            let replaced = replaced.delete_copied(client, name).await;
            if is_last {
                replaced.note_kept(context.out);
            }
            let freed = freed?;
            bytes += replaced.freed + freed.bytes;
            if is_last {
                return Ok(Freed { bytes, replaced: replaced.kept_bytes(), ..freed });
            }
        }
    }
}

/// Every try counts back from the version numbered `as_of`, so those that are published meanwhile all stay.
#[derive(Clone, Copy)]
struct Cut {
    deletion: Deletion,
    as_of: u64,
}

impl Cut {
    /// Leaves the newest `keep` versions. A restore leaves numbers that no version has, and those do not count.
    fn keeping(keep: u64, share: &ShareView, kept: &[KeptVersion]) -> Self {
        let by_number = Self { deletion: Deletion::Prune { keep }, as_of: share.number };
        let mut numbers = Vec::from_iter(kept.iter().filter_map(|it| Some(it.view?.number)));
        numbers.sort_unstable();
        let oldest = numbers.into_iter().rev().take(keep as usize).next_back();
        let is_before_a_restore = |oldest| share.ancestors.iter().any(|it| oldest < it.1);
        match oldest.filter(|it| *it < by_number.oldest() && is_before_a_restore(*it)) {
            Some(as_of) => Self { deletion: Deletion::Prune { keep: 1 }, as_of },
            None => by_number,
        }
    }

    /// The number of the first version that stays for its age.
    fn oldest(self) -> u64 {
        let Deletion::Prune { keep } = self.deletion else { return self.as_of };
        self.as_of.saturating_sub(keep) + 1
    }
}

/// The `kept` version before the first that is dated later than `since`.
fn last_kept_before(since: u64, kept: &[KeptVersion]) -> Option<Chosen> {
    let dated = kept.iter().filter_map(|it| {
        let unix_ms = Some(it.published.as_ref()?.unix_ms);
        Some(Chosen { number: it.view?.number, root: it.root, unix_ms })
    });
    let mut dated = Vec::from_iter(dated);
    dated.sort_by_key(|it| it.number);
    dated.into_iter().take_while(|it| it.unix_ms <= Some(since)).last()
}

/// While owners publish in turn, no peer may have all of the very newest version. So a search for
/// another copy that a publication has overtaken proves nothing, and is made again.
struct Tries<'a> {
    client: &'a Client,
    share: &'a Name,
    newest: u64,
    left: std::ops::Range<usize>,
}

impl<'a> Tries<'a> {
    /// More only delay the refusal where a busy share really has no other copy.
    const LIMIT: usize = 16;

    fn new(client: &'a Client, share: &'a ShareView) -> Self {
        Self { client, share: &share.name, newest: share.number, left: 1..Self::LIMIT }
    }

    async fn has_another(&mut self) -> Result<bool, Refusal> {
        let newest = self.client.share(self.share.clone()).await?.number;
        Ok(std::mem::replace(&mut self.newest, newest) != newest && self.left.next().is_some())
    }
}

impl Unshare {
    pub async fn run(self, context: &Context) -> Result<()> {
        let (client, name) = (context.client()?, self.share);
        let deletion = Deletion::Unshare { revoke: self.revoke };
        if self.revoke && !self.last_copy {
            require_no_earlier_tag(&client, &name).await?;
        }
        let cleared = if self.last_copy {
            Cleared::to_take_last_copy(name.clone(), deletion)
        } else {
            let _waiting = context.out.waiting("looking for another copy");
            client.clear(name.clone(), deletion).await?
        };
        let caches = client.on_demand_mirrors(name.clone()).await?;
        let receipt = client.delete(&cleared).await?;
        if receipt.revoked > 0 {
            context.out.note(describe(&receipt));
        }
        on_demand::refresh(&client, &name, &caches, "free its disk", context.out).await;
        let freed = free(context, &client, &name, &cleared).await?.unless_withheld()?;
        require_no_other_groups_copy(context, &client, &name).await?;
        let value = json!({
            "share": name,
            "revoked": receipt.revoked,
            "outstanding": receipt.outstanding,
            "freed_bytes": freed.bytes,
            "mirrors": freed.mirrors,
        });
        context.out.result(&value, format_args!("unshared {name}; {freed}"))
    }
}

/// The copy that an unshare counts on has only the newest version.
async fn require_no_earlier_tag(client: &Client, share: &Name) -> Result<()> {
    let (view, tags) = tokio::try_join!(client.share(share.clone()), client.tags(share.clone()))?;
    let mut earlier = tags.iter().filter(|it| it.version.root != view.newest.root);
    let Some(first) = earlier.next() else { return Ok(()) };
    let more = match earlier.count() {
        0 => String::new(),
        more => format!(" and {more} more"),
    };
    bail!(Refusal::BadInput(format!(
        "the mirrors may have the last copy of what the tag `{}`{more} of `{share}` keeps; nothing was \
         deleted. Delete those tags first, or add --last-copy",
        first.name
    )))
}

/// Such a copy holds on to the disk of the files that it has.
async fn note_other_groups_copies(client: &Client, share: &Name, out: Output) {
    let note = async |Appointment { peer, endpoint, .. }: Appointment| {
        let kept = ask_what_is_set_aside(client, &endpoint?, share).await.ok()?;
        if !kept.of_other_groups.is_empty() {
            out.note(format_args!("{peer}: {}", describe_other_groups(&kept.of_other_groups)));
        }
        Some(())
    };
    let mirrors = client.mirrors(share.clone()).await.unwrap_or_default();
    join_all(mirrors.into_iter().filter(Appointment::is_complete).map(note)).await;
}

/// The mirrors have answered for themselves. A restored group may not know all that were mirrors.
async fn require_no_other_groups_copy(
    context: &Context,
    client: &Client,
    name: &Name,
) -> Result<()> {
    let (share, myself) = tokio::try_join!(client.share(name.clone()), client.myself())?;
    let mut found = BTreeMap::new();
    if client.origin(share.id).await?.group != client.group().roster().group {
        found.extend(find_other_groups(client, name).await?);
    }
    let own = other_groups_folders(&context.home, name);
    if !own.is_empty() {
        found.insert(myself.name, own.iter().map(|it| in_stores(&context.home, it)).collect());
    }
    let found =
        found.iter().map(|(peer, it)| format!("`{peer}` says that {}", describe_other_groups(it)));
    match Vec::from_iter(found).join("; ") {
        found if found.is_empty() => Ok(()),
        found => bail!(Refusal::Unavailable(format!("`{name}` is unshared, but {found}"))),
    }
}

/// A mirror that is still copying may have its latest whole version among those that go. So this waits
/// for such mirrors before it refuses. The versions that are published meanwhile all stay.
async fn clear_once_copied(
    context: &Context,
    client: &Client,
    share: &ShareView,
    cut: Cut,
) -> Result<Cleared, Refusal> {
    let _waiting = context.out.waiting("looking for another copy");
    let clear = || client.clear_as_of(share.name.clone(), cut.deletion, cut.as_of);
    let is_copying = |it: &Appointment| {
        let has_failed =
            it.report.as_ref().is_some_and(|it| matches!(it.state, CopyState::Failed(_)));
        it.endpoint.is_some() && !has_failed
    };
    let mut mirrors = client.mirrors(share.name.clone()).await?;
    let refusal = match clear().await {
        Err(refusal @ Refusal::BadInput(_)) => refusal,
        cleared => return cleared,
    };
    mirrors.retain(|it| it.versions_behind > 0 && is_copying(it));
    if mirrors.is_empty() {
        return Err(refusal);
    }
    let peers = Vec::from_iter(mirrors.into_iter().map(|it| it.peer));
    // The check says what follows from a mirror that fails.
    wait_for_copies(client, &share.name, Wanted::Peers(&peers), |_| ()).await.ok();
    clear().await
}

struct Freed {
    /// By this command. What this device has as a mirror is not counted.
    bytes: u64,
    /// The bytes of the replaced files that stay.
    replaced: u64,
    mirrors: Vec<Name>,
    /// Whether this device has kept files that may be the last copy.
    has_withheld: bool,
}

impl Freed {
    fn here(&self) -> String {
        format!("freed {} in this device's library", HumanBytes(self.bytes))
    }

    fn unless_withheld(self) -> Result<Self, Refusal> {
        let why = "this device keeps files that may be the last copy; --last-copy frees them";
        if self.has_withheld { Err(Refusal::Unavailable(why.into())) } else { Ok(self) }
    }
}

impl std::fmt::Display for Freed {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&self.here())?;
        match self.mirrors.len() as u64 {
            0 => Ok(()),
            mirrors => write!(f, ", and the copies on {}", counted(mirrors, "mirror")),
        }
    }
}

/// Deletes what the ledger no longer keeps, here and on the mirrors.
async fn free(context: &Context, client: &Client, name: &Name, cleared: &Cleared) -> Result<Freed> {
    let (share, mirrors, myself) = tokio::try_join!(
        client.share(name.clone()),
        client.mirrors(name.clone()),
        client.myself()
    )?;
    let is_a_mirror = mirrors.iter().any(|it| it.peer == myself.name);
    let mirrors =
        super::mirror::worth_awaiting(client, &mirrors, "free its disk", context.out).await;
    let _waiting = context.out.waiting("freeing");
    let is_appointed = share.publisher == myself.name || is_a_mirror;
    let dismissed = fetched_folder(&context.home, name).filter(|_| !is_appointed);
    if let Some(folder) = &dismissed {
        context.out.note(format_args!(
            "this device is no longer a mirror, so its copy stays in `{}`",
            shown(folder)
        ));
    }
    let free_here = async || -> Result<countdown_mirror::Freed> {
        // A mirror's `serve` does it, since that may be fetching into the same folders.
        if is_a_mirror || dismissed.is_some() {
            return Ok(Default::default());
        }
        ShareRecords::new(&context.home).record(client, name, share.id, &share.creator).await?;
        let library = Arc::new(context.library()?);
        Ok(countdown_mirror::prune(client, &context.home, library, (name, share.id), cleared)
            .await?)
    };
    let mut here = free_here().await?;
    let mut bytes = here.bytes;
    for folder in ShareRecords::new(&context.home).set_aside(name) {
        let folder = shown(&folder);
        context.out.note(format_args!("files that the group does not know stay in `{folder}`"));
    }
    if share.publisher != myself.name {
        let publisher = &share.publisher;
        context.out.note(format_args!("to free the library of {publisher}, run this there too"));
    }
    if let Err(refusal) = wait_for_copies(client, name, Wanted::Pruned(&mirrors), |_| ()).await {
        let mut due = client.mirrors(name.clone()).await.unwrap_or_default();
        due.retain(|it| it.must_prune);
        let roots = join_all(due.iter().map(|it| ask_for_missing_manifests(client, it))).await;
        pinning::note_capabilities(client, name, &roots.concat(), context.out).await;
        bail!(refusal);
    }
    // Again, for the versions that were kept only for a mirror's sake.
    if !mirrors.is_empty() {
        here = free_here().await?;
        bytes += here.bytes;
    }
    if !here.missing_manifests.is_empty() {
        pinning::note_capabilities(client, name, &here.missing_manifests, context.out).await;
        let why = "this device's files may be the last copy of a granted version, whose manifest no \
                   serving peer has; start that peer, or revoke the capabilities";
        bail!(Refusal::Unavailable(why.into()));
    }
    Ok(Freed { bytes, replaced: 0, mirrors, has_withheld: here.has_withheld })
}

#[cfg(test)]
mod tests {
    use countdown_model::command::Version;
    use countdown_model::history::Publication;
    use countdown_model::query::VersionView;

    use super::*;

    #[test]
    fn the_cut_falls_back_on_the_last_kept_version_before_the_first_later_date() {
        let kept = [(9, 40), (2, 20), (7, 90), (1, 10)].map(|(number, unix_ms)| {
            let (root, grants, has_holders, is_tagged, mirrors, is_lost) = Default::default();
            let view = Some(VersionView { number, version: Version { root, files: 1, bytes: 1 } });
            let published = Some(Publication { unix_ms, by: "owner".parse().unwrap() });
            KeptVersion { root, view, published, grants, has_holders, is_tagged, mirrors, is_lost }
        });
        let cut = |since| last_kept_before(since, &kept).map(|it| it.number);
        assert_eq!([5, 10, 50, 90].map(cut), [None, Some(1), Some(2), Some(9)]);
    }
}
