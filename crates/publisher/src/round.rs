//! What one publication is asked to look at.

use std::sync::Arc;

use countdown_content::Watched;
use countdown_model::{Hash, Scope};
use countdown_publishing::{Deletions, LastRecord, Proposal, Shared};

use super::links::Undecided;
use super::start::Start;
use super::turn::PublishingTurn;

/// What one publication looks at.
#[derive(Clone, Default)]
pub(super) struct Round {
    pub last_record: LastRecord,
    pub only: Option<Scope>,
    pub deletions: Deletions,
    /// Under `--watch`, what it has seen of the files that were written lately.
    pub watched: Option<Watched>,
    /// The version that `--watch` published last, and all that has changed since.
    pub changes: Option<(Hash, Option<Scope>)>,
    /// The share's [`resumed`](countdown_model::query::ShareView::resumed) once `--watch` has published.
    pub resumed: Option<u64>,
    pub undecided: Undecided,
    /// What writers have delivered, if it publishes that.
    pub delivered: Option<Arc<countdown_receiver::Batch>>,
    /// Only a receiver has this, as its writers are waiting.
    pub silent_mirrors: Option<countdown_mirror::SilentMirrors>,
    /// It stops short of telling anyone.
    pub is_dry_run: bool,
    /// The turn, if the caller has it already.
    pub turn: Option<Arc<PublishingTurn>>,
}

impl Round {
    /// What it has to read.
    pub fn scope(&self, start: &Start) -> Scope {
        // Under new rules, the changes are not all that differs.
        let changes = self.changes.clone().filter(|_| !start.has_new_rules()).and_then(|it| it.1);
        changes.or_else(|| self.only.clone()).unwrap_or_else(Scope::everything)
    }
}

pub(super) fn proposal(shared: &Shared) -> &Proposal {
    shared.proposal.as_ref().expect("a version to be published has a proposal")
}
