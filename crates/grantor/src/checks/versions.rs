//! Whether this replica has applied a share's newest version, by a round like those of checks.
//!
//! A capability that follows must not start behind. Raft's own round would show that too, but a voter
//! answers it only once its disk has caught up. The header of an entry that publishes names a
//! [stop of its own](Stop::of_publication), so [the rule of checks](super::rule) applies as it is.

use std::sync::Arc;

use countdown_model::refill::Stop;
use countdown_model::{Position, ShareId};

use crate::replica::Replica;

impl Replica {
    /// True only if no version of `share` was acknowledged before the call, other than those that this
    /// replica had applied at `position`.
    pub async fn has_newest_since(&self, share: ShareId, position: Position) -> bool {
        let mut request = 0;
        self.version_rounds.asked.send_modify(|asked| {
            *asked += 1;
            request = *asked;
        });
        let mut answered = self.version_rounds.answered.subscribe();
        let answer = answered.wait_for(|(last, _)| *last >= request).await.map(|it| it.1.clone());
        // The round says nothing of the entries between `position` and its base.
        answer.ok().flatten().is_some_and(|stored| !stored.has(Stop::of_publication(share)))
            && self.core.applied().published_at <= position
    }

    pub async fn run_version_rounds(&self) {
        let (mut asked, mut last) = (self.version_rounds.asked.subscribe(), 0);
        while let Ok(request) = asked.wait_for(|asked| *asked > last).await.map(|asked| *asked) {
            let stored = self.round(&self.core.applied()).await;
            self.version_rounds.answered.send_replace((request, stored.map(Arc::new)));
            last = request;
        }
    }
}
