//! Has the library make a version of the folder, and words what it refuses.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, bail};
use countdown_client::Client;
use countdown_content::{Library, LibraryError, Loss, Places};
use countdown_mirror::held_nowhere;
use countdown_model::command::Version;
use countdown_model::query::{Publication, ShareView, VersionView};
use countdown_model::upkeep::AwaitedFile;
use countdown_model::words::{counted, number, shown};
use countdown_model::{Hash, Refusal, Scope, SharePath};
use countdown_publishing::{Allowed, Excludes, Publishing, ShareOptions, Shared, Sharing};
use indicatif::HumanBytes;
use tokio::task::block_in_place;

use super::round::{Round, proposal};
use super::start::Start;
use super::wording::named;
use super::{Share, changes};
use crate::context::{Context, Output};

impl Share {
    /// Hashes the folder into the library, and lays its changes over the newest version.
    pub(super) async fn make_version(
        &self,
        context: &Context,
        client: &Client,
        library: &Library,
        start: &Start,
        scope: &Scope,
        round: &Round,
    ) -> Result<Shared> {
        let is_first = round.changes.is_none();
        let replaced = match start.live().filter(|_| start.is_by_another()) {
            Some(share) => replaced_versions(client, share).await?,
            None => Vec::new(),
        };
        let allowed = match is_first {
            true => Allowed { revert: self.allow_revert, delete_unseen: self.delete_unseen },
            false => Allowed::default(),
        };
        let (numbered, by_others) = numbered_versions(client, library, start, &self.folder).await?;
        let publishing = Publishing {
            group: client.group().roster().group,
            number: start.share.as_ref().map_or(0, |share| share.number),
            resumed: start.live().map_or(0, |share| share.resumed),
            untraced: start.live().map_or(0, |share| share.untraced),
            is_by_another: start.is_by_another(),
            has_other_owners: start.live().is_some_and(|share| share.owners.len() > 1),
            is_restored: start.live().is_some_and(|share| share.unconfirmed.is_some()),
            ancestors: start.share.iter().flat_map(|it| it.ancestors.clone()).collect(),
            homes_newest: start
                .live()
                .filter(|it| it.unconfirmed.is_some() && start.catalog.is_some())
                .and_then(|it| Some(library.newest(it.id).ok()??.root)),
            withdrawn_since_backup: start.since_backup.withdrawn.clone(),
            patterns: start.rules.published.patterns.clone(),
            ignore_text: start.rules.text_to_record,
            outdated_text: start.rules.outdated.clone(),
            allows_exposure: self.allow_exposure && is_first,
            numbered,
            by_others,
            allowed,
            deletions: round.deletions.clone(),
            held_elsewhere: start.held_elsewhere(),
            held_nowhere: BTreeSet::new(),
            earlier_excludes: start.has_new_rules().then(|| start.rules.earlier().into()),
            last_record: round.last_record.clone(),
            listed: None,
        };
        let mut options = ShareOptions {
            newest: start.newest(),
            publishing: Some(publishing.clone()),
            replaced,
            only: Some(scope.clone()),
            watched: round.watched.clone(),
            excludes: Some(start.rules.excludes.clone()),
            has_new_excludes: start.has_new_rules(),
            skip_unshareable: self.skip_unshareable,
            allow_shrink: self.allow_shrink && is_first,
            // A watch's `--delete` stands in its service's command, and answers nothing about an emptied folder.
            may_lose_half: self.delete && !self.watch,
            settle: self.settle.map(Duration::from_secs),
            private: vec![context.home.path().into(), context.home.key_file()],
            overlay: round.delivered.as_ref().map(|it| it.overlay.clone()),
        };
        let read = |options: &ShareOptions| {
            let progress = self.progress(context.out);
            block_in_place(|| {
                Sharing::new(library).share_with(&self.name, &self.folder, options, &progress)
            })
        };
        let mut shared = read(&options);
        if let (Err(LibraryError::NoBase), Some(share)) = (&shared, start.live()) {
            let allowed = if round.only.is_none() { allowed } else { Allowed::default() };
            let listed = super::newest::list(context, client, share, allowed).await?;
            options.publishing = Some(Publishing { listed: Some(listed.into()), ..publishing });
            shared = read(&options);
        }
        if let (Ok(draft), Some(share), Some(publishing)) =
            (&shared, start.live(), &mut options.publishing)
        {
            let spared = block_in_place(|| self.spared_files(library, draft))?;
            publishing.held_nowhere =
                held_nowhere((client, library), share, scope, &spared).await?;
            if !publishing.held_nowhere.is_empty() {
                shared = read(&options);
            }
        }
        if let (Err(LibraryError::Conflicts(paths)), Some(_)) = (&shared, &round.delivered) {
            bail!(changes::Undeliverable::differing(super::wording::deepest(paths.clone())));
        }
        let shared = shared.map_err(|error| self.refusal(error, context.out))?;
        self.review_omissions(&shared, start, round, context.out).map(|()| shared)
    }

    /// The lost files that the `draft` keeps, each with the number of a version that has it.
    fn spared_files(&self, library: &Library, draft: &Shared) -> Result<Vec<(AwaitedFile, u64)>> {
        let (spared, mut files) = (&proposal(draft).spared_since, Vec::new());
        if !spared.is_empty() {
            let version = library.unbound_catalog(&self.name, draft.version.root)?;
            for (path, number) in spared {
                let file = version.kind_of(path)?.and_then(|it| it.file());
                files.extend(
                    file.map(|it| (AwaitedFile::new(path.clone(), it.size, it.hash), *number)),
                );
            }
        }
        Ok(files)
    }

    /// Refuses a version that lacks what was asked for, and names what else it leaves out.
    fn review_omissions(
        &self,
        shared: &Shared,
        start: &Start,
        round: &Round,
        out: Output,
    ) -> Result<()> {
        let is_typed = round.changes.is_none() && round.delivered.is_none();
        // A link that the watch covers is a change of its own, and has its own event.
        let is_outside = |link: &&SharePath| round.only.as_ref().is_some_and(|it| !it.covers(link));
        if let Some(link) = shared.links_on_the_way.iter().find(is_outside) {
            bail!(Refusal::BadInput(format!(
                "nothing was published, as --path leads through the link `{link}`, and no link is \
                 followed; put the folder in its place, or mount it there"
            )));
        }
        let mut by_old_lines = shared.withheld.clone();
        by_old_lines.retain(|path| !start.rules.withheld().0.contains_key(path));
        if !by_old_lines.is_empty() {
            let (paths, file) = (named(&by_old_lines), Excludes::FILE);
            let why = format!(
                "`{file}` no longer leaves out {paths}; put its patterns back, or publish that with \
                 `share --allow-exposure`"
            );
            if !self.watch {
                bail!(Refusal::BadInput(format!("nothing was published, as {why}")));
            }
            out.note(format_args!("still left out: {why}"));
        }
        if let Some(item) = shared.unmatched.as_ref().filter(|_| is_typed) {
            let why =
                format!("`{item}` matches nothing in the folder or the share; check its spelling");
            bail!(Refusal::NoSuchName(why));
        }
        if let Some(item) = proposal(shared).unknown.as_ref().filter(|_| is_typed) {
            bail!(Refusal::BadInput(format!(
                "nothing was published, as this folder has no `{item}`, and never had it; check the \
                 folder and --path, or delete it with --delete-unseen"
            )));
        }
        for skipped in &shared.skipped {
            out.note(format_args!("skipped {skipped}"));
        }
        if !shared.damaged.is_empty() {
            out.note(format_args!(
                "this folder's {} is damaged, and the share keeps the sound bytes; put those back, or \
                 `touch` a file to publish it as it is",
                named(&shared.damaged)
            ));
        }
        for left_out in &shared.left_out {
            out.note(format_args!("left out `{}`: it is {}", left_out.path, left_out.what));
        }
        Ok(())
    }

    fn refusal(&self, error: LibraryError, out: Output) -> Refusal {
        match error {
            LibraryError::Shrunk(loss) => shrunk(&self.folder, loss),
            LibraryError::Stranger if self.delete_unseen => Refusal::BadInput(format!(
                "nothing was published, as {error}; check the folder, its disk and --name. Only if it is \
                 to replace the share, add --allow-shrink"
            )),
            LibraryError::Stranger => Refusal::BadInput(format!(
                "nothing was published, as `{}` is new to the share `{}`, and does not look like \
                 it; check the folder, its disk and --name. Only if every reader of `{1}` may see \
                 this folder's files, add them with a --path for each top name",
                shown(&self.folder),
                self.name
            )),
            LibraryError::Conflicts(paths) => changes::undoing(paths, &self.name),
            LibraryError::Unshareable(all) => {
                all.iter().for_each(|one| out.note(format_args!("cannot share {one}")));
                let others = if all.len() > 1 {
                    format!(", and {} more", number(all.len() as u64 - 1))
                } else {
                    String::new()
                };
                Refusal::BadInput(format!(
                    "nothing was published because of {}{others}; mend what is named, leave it out with \
                     --exclude or `.countdownignore`, or add --skip-unshareable",
                    all[0]
                ))
            }
            other => other.into(),
        }
    }
}

/// The earlier versions that the group remembers, oldest first, each with the time of its end.
async fn replaced_versions(client: &Client, share: &ShareView) -> Result<Vec<(u64, Version)>> {
    let kept = client.kept_versions(share.name.clone()).await?;
    let mut dated: Vec<_> =
        kept.iter().filter_map(|it| Some((it.view?, it.published.as_ref()?))).collect();
    dated.sort_by_key(|(view, _)| view.number);
    // Where the next version is forgotten, only the time of its own start is known.
    let end = |pair: &[(VersionView, &Publication)]| {
        let is_next = pair[1].0.number == pair[0].0.number + 1;
        (pair[usize::from(is_next)].1.unix_ms, pair[0].0.version)
    };
    Ok(dated.windows(2).map(end).collect())
}

/// For [`Publishing::numbered`] and [`Publishing::by_others`].
async fn numbered_versions(
    client: &Client,
    library: &Library,
    start: &Start,
    folder: &Path,
) -> Result<(Vec<(u64, Hash)>, BTreeSet<u64>)> {
    let group = client.group().roster().group;
    let is_old = |name| {
        Sharing::new(library).has_old_bases(name)
            || Sharing::new(library).has_old_record(name, folder, group)
    };
    let Some(share) = start.live().filter(|it| is_old(&it.name)) else {
        return Ok(Default::default());
    };
    let kept = client.kept_versions(share.name.clone()).await?;
    let numbered = kept.iter().filter_map(|it| Some((it.view?.number, it.root)));
    let by_others =
        kept.iter().filter(|it| it.published.iter().any(|it| it.by != start.myself.name));
    Ok((numbered.collect(), by_others.filter_map(|it| Some(it.view?.number)).collect()))
}

fn shrunk(folder: &Path, loss: Loss) -> Refusal {
    let holds =
        |now, before| format!("`{}` holds {now}, but a recent version has {before}", shown(folder));
    let loss = match loss {
        Loss::Files { before, now } => holds(counted(now, "file"), number(before)),
        Loss::Bytes { before, now } => {
            holds(HumanBytes(now).to_string(), HumanBytes(before).to_string())
        }
        Loss::Hidden(path) => format!(
            "a disk is now mounted on `{}`, and hides files that were shared from there",
            shown(&Places::of(folder).find(&path))
        ),
        Loss::Disk(path) => format!(
            "a disk was mounted on `{}`, and its files are gone",
            shown(&Places::of(folder).find(&path))
        ),
    };
    Refusal::BadInput(format!(
        "{loss}, so nothing was published; check that every disk in the folder is mounted as it was, or add \
         --allow-shrink, which counts for one version"
    ))
}
