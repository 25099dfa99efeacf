//! Plans a `put`, whose files and folders may lie in fetched copies.

use std::collections::{BTreeMap, HashSet};
use std::path::{Path, PathBuf};

use countdown_copies::{Candidate, Fetched};
use countdown_model::delivery::{Content, Spelled};
use countdown_model::refill::Terms;
use countdown_model::{CapId, Refusal, SharePath};
use tokio::task::spawn_blocking;

use super::edits::{self, Narrowed};
use super::plan::{self, Change};
use super::target;
use super::task::{Put, stopped};
use crate::Client;

type Sources = Vec<(PathBuf, Spelled)>;

#[derive(Default)]
pub struct Plan {
    pub sent: Vec<Change>,
    /// The files that are as a download wrote them.
    pub unsent: HashSet<SharePath>,
    /// Each copy, with those of its sent files that differ from what it last had.
    copies: Vec<(Fetched, Vec<(SharePath, Content)>)>,
}

impl Plan {
    /// Call it before anything is committed. It waits for the disk.
    pub fn on_sending(&self) -> Result<(), Refusal> {
        for (copy, edits) in &self.copies {
            copy.sync(edits.iter().map(|it| &it.0))?;
            copy.on_sending(edits.iter().map(|it| &it.0));
        }
        Ok(())
    }

    pub fn on_delivered(&self, deleted: &[SharePath]) {
        self.copies.iter().for_each(|(copy, edits)| copy.on_delivered(edits, deleted));
    }
}

impl Client {
    pub(super) async fn plan_sources(
        &self,
        cap: CapId,
        sources: Sources,
        options: Put<'_>,
    ) -> Result<Plan, Refusal> {
        let Terms { share, scope, .. } = self.write_terms(cap).await?;
        let cache_dir = self.capability(cap).cache_dir().map(Path::to_owned);
        let group = move || by_copy(cache_dir.as_deref(), sources);
        let groups = spawn_blocking(group).await.map_err(stopped)??;
        let origin = match groups.iter().any(|it| it.0.is_some()) {
            true => Some(self.origin(share).await?),
            false => None,
        };
        let (replace, trim, may_revert) =
            (options.replace, options.trim.cloned(), options.may_revert);
        let plan = move || {
            let mut all = Plan::default();
            for (candidate, sources) in groups {
                let copy = candidate.zip(origin).and_then(|(it, origin)| it.of((share, origin)));
                let mut found = Vec::new();
                for (local, to) in &sources {
                    found.extend(plan::find(local, to, &scope, copy.as_ref())?);
                }
                let changes = plan::changes(found, replace, copy.as_ref())?;
                let Some(copy) = copy else {
                    all.sent.extend(changes);
                    continue;
                };
                let Narrowed { sent, edits, unsent } =
                    edits::narrow(changes, &copy, &scope, (trim.as_ref(), may_revert))?;
                all.sent.extend(sent);
                all.unsent.extend(unsent);
                all.copies.push((copy, edits));
            }
            Ok(all)
        };
        spawn_blocking(plan).await.map_err(stopped)?
    }
}

/// Groups the `sources` by the downloaded folder in which they have their paths, if any.
fn by_copy(
    cache_dir: Option<&Path>,
    sources: Sources,
) -> Result<Vec<(Option<Candidate>, Sources)>, Refusal> {
    let mut by_top = BTreeMap::<_, Sources>::new();
    for (local, to) in sources {
        let to = target(&local, to)?;
        by_top.entry(Candidate::top_around(&local, to.path())).or_default().push((local, to));
    }
    let (mut groups, mut others) = (Vec::new(), Sources::new());
    for (top, sources) in by_top {
        match cache_dir.zip(top).and_then(|(cache_dir, top)| Candidate::at(cache_dir, &top)) {
            None => others.extend(sources),
            candidate => groups.push((candidate, sources)),
        }
    }
    groups.push((None, others));
    Ok(groups)
}
