//! Publishes a folder: once, under a watch, or for the files that writers deliver.
//!
//! `countdown-publishing` decides what the folder has changed. This crate takes the folder's turn, asks
//! the group how the share stands, refuses what needs its owner's answer, and announces the version.
//! `publish.rs` has those steps in order. It prints nothing itself, and tells an [`Audience`].

mod announce;
mod answers;
mod changes;
mod contents;
mod context;
mod deliveries;
mod doubts;
mod excludes;
mod hashes;
mod hearing;
mod ignore_texts;
mod lag;
mod late_excludes;
mod later_work;
mod leftovers;
mod links;
mod mirrors;
mod newest;
mod options;
mod patterns;
mod preparing;
mod presence;
mod publish;
mod questions;
mod replaced;
mod revert;
mod round;
mod since_backup;
mod start;
mod turn;
mod version;
mod watch;
mod watcher;
mod withdrawals;
mod wording;

use std::collections::BTreeSet;

use anyhow::{Result, bail};
use countdown_client::Client;
use countdown_content::Library;
use countdown_mirror::{ShareRecords, is_a_mirrors_own};
use countdown_model::words::shown;
use countdown_model::{Refusal, Scope, SharePath};
use countdown_publishing::Deletions;

pub use self::changes::count_deleted;
pub use self::contents::{
    Contents, as_owner, entries_of, held_in_parts, not_an_owner, with_contents,
};
pub use self::context::{Audience, Context, Output};
pub use self::deliveries::Deliveries;
pub use self::leftovers::settle_deliveries;
pub use self::mirrors::{left_to_copy, prompt_mirrors, wait_for_mirrors};
pub use self::options::Share;
pub use self::presence::report_killed_watches;
pub use self::revert::{Revert, Reverted};
use self::round::Round;
pub use self::turn::PublishingTurn;
use self::watch::Watch;
pub use self::wording::hashing;

impl Share {
    /// Refuses a folder or a pattern that no publication could use. Call it first.
    pub fn check(&self, context: &Context) -> Result<()> {
        if is_a_mirrors_own(&context.home, &self.folder) {
            let folder = shown(&self.folder);
            bail!(Refusal::BadInput(format!(
                "`{folder}` is a mirror's own, and changes with its share; share a copy of it"
            )));
        }
        Ok(self.require_patterns_that_can_match(context.out)?)
    }

    /// Publishes the changes in `only`, or in all of the folder, as its files settle. Once it is
    /// `stopped`, it tells the group so and has the audience [exit](Audience::exit).
    pub async fn keep_publishing(
        mut self,
        context: &Context,
        client: &Client,
        library: &Library,
        only: Option<Scope>,
        stopped: impl Future<Output = Result<()>> + Send + 'static,
    ) -> Result<()> {
        // `.` would stay with the folder when another takes its name.
        self.folder = std::path::absolute(&self.folder)?;
        Watch { share: &self, context, client, library, only }.run(stopped).await
    }

    /// Publishes the changes in `only`, or in all of the folder. It fails if it has held some back.
    pub async fn publish_once(
        &self,
        context: &Context,
        client: &Client,
        library: &Library,
        only: Option<Scope>,
    ) -> Result<()> {
        // After a restore this may publish, which must not happen in the middle of a publication.
        ShareRecords::new(&context.home).review(client).await?;
        let round = Round { deletions: self.deletions(&only, None), only, ..Round::default() };
        let shared = self.publish(context, client, library, round).await?;
        Ok(questions::require_none(&round::proposal(&shared).held)?)
    }

    /// Makes the version that [`Self::publish_once`] would, and fails where that would before it tells anyone.
    /// `show` gets its changes.
    pub async fn dry_run(
        &self,
        context: &Context,
        client: &Client,
        library: &Library,
        only: Option<Scope>,
        show: impl FnOnce(&[countdown_publishing::Change]) -> Result<()>,
    ) -> Result<()> {
        let deletions = self.deletions(&only, None);
        let round = Round { deletions, only, is_dry_run: true, ..Round::default() };
        let (_, shared) = self.publish_quietly(context, client, library, &round).await?;
        let proposal = round::proposal(&shared);
        show(&proposal.merge.changes)?;
        Ok(questions::require_none(&proposal.held)?)
    }

    /// A watch that has published says which deletions are `due`.
    fn deletions(&self, only: &Option<Scope>, due: Option<BTreeSet<SharePath>>) -> Deletions {
        match due {
            _ if self.keep_deleted => Deletions::Kept,
            _ if self.delete => Deletions::Stated,
            Some(_) if only.as_ref().is_none_or(|it| it.covers(&SharePath::root())) => {
                Deletions::Published
            }
            Some(due) => Deletions::OnlyDue(due),
            None if self.allow_shrink => Deletions::Confirmed,
            None => Deletions::UnlessEmptied,
        }
    }
}
