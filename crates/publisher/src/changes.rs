//! Tells an owner what a publication has done with the folder's changes, or why it was refused.

use std::path::Path;

use anyhow::bail;
use countdown_content::{Catalog, Places};
use countdown_model::words::counted;
use countdown_model::{Name, Refusal, SharePath};
use countdown_publishing::{Excludes, FoldersRules, Proposal, Shared};
use countdown_receiver::{Batch, Reverting};

use super::ignore_texts::as_meant;
use super::round::proposal;
use super::start::Start;
use super::withdrawals::{Withdrawals, require_no_doubt};
use super::wording::{deepest, named};
use crate::context::Output;

/// The traces of the files that the proposal replaces. Fails if it puts back what a version that the
/// folder has not seen has replaced, unless it `may_revert`.
pub(super) async fn replaced(
    withdrawals: &Withdrawals<'_>,
    share: &Name,
    proposal: &Proposal,
    may_revert: bool,
    delivered: Option<&Batch>,
) -> anyhow::Result<Vec<u64>> {
    let own = proposal
        .merge
        .changes
        .iter()
        .filter(|it| delivered.is_some_and(|batch| batch.needs_own(&it.path)));
    let (mut found, put_back) = tokio::try_join!(
        withdrawals.replacements(&proposal.merge),
        withdrawals.replacing_what_came_back(own.collect())
    )?;
    if !put_back.is_empty() {
        let why = format!(
            "someone has put {} back, so it is no longer its writer's own",
            named(&put_back)
        );
        bail!(Undeliverable {
            refusal: Refusal::BadInput(why),
            blamed: put_back,
            is_outdated: false
        });
    }
    if delivered.is_none() && !may_revert {
        withdrawals.disown_deliveries(&mut found).await?;
    }
    let mut undone = proposal.merge.undoing(&found);
    if let Some(batch) = delivered {
        // What the receiver's folder has seen says nothing of a writer's copy.
        let mut traced = withdrawals.dropped_by_group(&proposal.merge)?;
        traced.extend(&found);
        let mut blamed = proposal.merge.bringing_back(&traced);
        blamed.retain(|it| batch.reverting(it) == Reverting::Refused);
        undone.retain(|it| batch.reverting(it) != Reverting::Allowed);
        blamed.extend(undone.iter().filter(|it| batch.writes(it)).cloned());
        if !blamed.is_empty() {
            let refusal = undoing(blamed.clone(), share);
            bail!(Undeliverable { refusal, blamed, is_outdated: true });
        }
    }
    if !undone.is_empty() && !may_revert {
        bail!(undoing(undone, share));
    }
    if !may_revert {
        require_no_doubt(&proposal.doubtful, share)?;
    }
    Ok(proposal.merge.replaced(&found))
}

/// For a run whose `--path` leaves out the ignore file, and whose new lines take files out of the share.
/// The `version` has the share's ignore file. A job's lines may take out only files that its `folder` has.
pub(super) fn require_current_ignore_file(
    (folder, folders): (&Path, &FoldersRules),
    (proposal, version): (&Proposal, &Catalog),
    share: &Name,
) -> anyhow::Result<()> {
    let path = Excludes::FILE.parse()?;
    let lines = Excludes::new(&as_meant(&folders.text), &[], &[]);
    let is_listed = |it: &SharePath| lines.hide(it, false);
    let places = Places::of(folder);
    let is_anothers = |it: &SharePath| places.status(it).is_err();
    if folders.conflicts_with(version.kind_of(&path)?.as_ref())
        || (folders.is_changed
            && !folders.is_main
            && proposal.excluded.iter().any(|it| is_anothers(it) && is_listed(it)))
    {
        bail!(undoing(vec![path], share));
    }
    Ok(())
}

/// Names what `--keep-deleted` leaves in the share.
pub(super) fn tell_kept(proposal: &Proposal, out: Output) {
    if !proposal.spared.is_empty() {
        out.note(format_args!(
            "as asked, the share keeps {}; to delete a file, give --delete-unseen and its --path",
            named(&deepest(proposal.spared.clone()))
        ));
    }
}

/// `--allow-revert` alone would also undo whatever else the folder is behind at, so it is never advised.
pub(super) fn undoing(paths: Vec<SharePath>, share: &Name) -> Refusal {
    Refusal::BadInput(format!(
        "nothing was published, as this folder would undo changes to {} in the newest version of \
         `{share}`; compare them, and fetch those or use --allow-revert with a --path for each",
        named(&deepest(paths))
    ))
}

/// How many paths a publication has taken out of the share.
pub fn count_deleted(shared: &Shared) -> usize {
    removed(proposal(shared)).iter().map(|it| it.0.len()).sum()
}

/// The files and links that the proposal takes out of the share, by the reason for it.
fn removed(proposal: &Proposal) -> [(Vec<SharePath>, &'static str); 4] {
    let removals = proposal.merge.removals();
    let deleted = |is_forced| {
        let all = removals.iter().filter(|it| it.is_forced == is_forced);
        all.map(|it| it.path.clone()).collect()
    };
    [
        (deleted(false), "this folder no longer has, or cannot share"),
        (deleted(true), "this folder never had as the share did"),
        (proposal.excluded.clone(), "the excludes now leave out"),
        (proposal.withdrawn_outside.clone(), "a version after the backup withdrew"),
    ]
}

/// Counts every file that has left the share, and names the first few.
pub(super) fn tell_removed(proposal: &Proposal, out: Output) {
    for (paths, why) in removed(proposal).iter().filter(|it| !it.0.is_empty()) {
        let count = counted(paths.len() as u64, "file");
        out.note(format_args!("deleted {}, which {why} ({count})", named(paths)));
    }
}

/// Names what an option has let through, and where the folder is behind.
pub(super) fn tell(proposal: &Proposal, start: &Start, out: Output) {
    let note = |paths: Vec<SharePath>, text: &dyn Fn(String) -> String| {
        if !paths.is_empty() {
            out.note(text(named(&deepest(paths))));
        }
    };
    let forced = proposal.merge.changes.iter().filter(|it| it.is_forced && !it.is_a_deletion());
    note(forced.map(|it| it.path.clone()).collect(), &|paths| {
        format!("replaced {paths}, whose last change this folder had not seen")
    });
    note(proposal.doubtful.clone(), &|paths| {
        format!("published {paths}, which an earlier version may have withdrawn")
    });
    let mut behind = proposal.merge.behind.clone();
    behind.retain(|it| proposal.spared.binary_search(it).is_err());
    behind.retain(|it| !proposal.held.contains_key(it));
    note(behind.into_iter().collect(), &|paths| {
        format!(
            "this folder is behind at {paths}; nothing was published there, as the share has later \
             changes. To fetch those, move away this folder's files there and run `get --delete`. \
             --allow-revert with a --path undoes them"
        )
    });
    if start.live().is_some_and(|it| it.appointments.iter().all(|it| it.0 == start.myself.name)) {
        note(proposal.lost.clone(), &|paths| {
            format!(
                "this folder has lost {paths}, which the share serves from here; put that back, or \
                 give it up with --path and --allow-revert --delete-unseen"
            )
        });
    }
}

/// Refuses a version of deliveries for the `blamed` paths. The others may be published without those.
#[derive(Debug)]
pub(super) struct Undeliverable {
    pub refusal: Refusal,
    pub blamed: Vec<SharePath>,
    pub is_outdated: bool,
}

impl Undeliverable {
    pub fn differing(blamed: Vec<SharePath>) -> Self {
        let refusal = Refusal::BadInput(format!(
            "the folder and the share differ at {}; share the folder's change first, or fetch the share's",
            named(&blamed)
        ));
        Self { refusal, blamed, is_outdated: false }
    }
}

impl std::fmt::Display for Undeliverable {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.refusal.fmt(f)
    }
}

impl std::error::Error for Undeliverable {}

/// A writer must not start a share that has ended. Nor may it remove from the share what it has no right
/// to, where the owner has changed the folder and not shared that.
pub(super) fn require_whole_delivery(
    start: &Start,
    (version, proposal): (&Catalog, &Proposal),
    delivered: &Batch,
) -> anyhow::Result<()> {
    if start.live().is_none() || proposal.is_fresh {
        let refusal = Refusal::BadInput("the share must first be shared from this folder".into());
        bail!(Undeliverable {
            refusal,
            blamed: delivered.overlay.scope().paths().into(),
            is_outdated: false
        });
    }
    let blamed = delivered.faults(version, &proposal.merge.changes)?;
    if blamed.is_empty() {
        return Ok(());
    }
    bail!(Undeliverable::differing(blamed))
}
