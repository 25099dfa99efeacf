//! `share`: hashes a folder into the home's library, and publishes the version.

mod announce;
mod answers;
mod changes;
mod deliveries;
mod doubts;
mod excludes;
mod hashes;
mod hearing;
mod ignore_texts;
mod late_excludes;
mod later_work;
mod leftovers;
mod links;
mod newest;
mod options;
mod patterns;
mod preparing;
mod presence;
mod publish;
mod questions;
mod report;
mod round;
mod since_backup;
mod start;
mod turn;
mod version;
mod watch;
mod withdrawals;
mod wording;

use std::collections::BTreeSet;

use anyhow::{Result, bail};
use countdown_mirror::{ShareRecords, is_a_mirrors_own};
use countdown_model::{Refusal, Scope, SharePath};
use countdown_publishing::Deletions;

pub use self::deliveries::Deliveries;
pub use self::leftovers::settle_deliveries;
pub use self::options::Share;
pub use self::presence::report_killed_watches;
use self::round::Round;
pub use self::turn::PublishingTurn;
use self::watch::Watch;
pub use self::wording::hashing;
use crate::context::Context;
use crate::input::{require_a_name, shown, with_whole_sequences};

impl Share {
    pub async fn run(mut self, context: &Context) -> Result<()> {
        let (client, library) = (context.client()?, context.library()?);
        if is_a_mirrors_own(&context.home, &self.folder) {
            let folder = shown(&self.folder);
            bail!(Refusal::BadInput(format!(
                "`{folder}` is a mirror's own, and changes with its share; share a copy of it"
            )));
        }
        self.require_patterns_that_can_match(context.out)?;
        let only = self.only().await?;
        if self.watch {
            // `.` would stay with the folder when another takes its name.
            self.folder = std::path::absolute(&self.folder)?;
            return Watch { share: &self, context, client: &client, library: &library, only }
                .run()
                .await;
        }
        // After a restore this may publish, which must not happen in the middle of a publication.
        ShareRecords::new(&context.home).review(&client).await?;
        let round = Round { deletions: self.deletions(&only, None), only, ..Round::default() };
        let shared = self.publish(context, &client, &library, round).await?;
        Ok(questions::require_none(&round::proposal(&shared).held)?)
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

    async fn only(&self) -> Result<Option<Scope>, Refusal> {
        if self.paths.is_empty() {
            return Ok(None);
        }
        self.paths.iter().try_for_each(|path| require_a_name(path))?;
        let exists =
            async |path: &SharePath| Ok(self.folder.join(path.as_str()).symlink_metadata().is_ok());
        with_whole_sequences(&Scope::parse(&self.paths)?, &Scope::everything(), exists)
            .await
            .map(Some)
    }
}
