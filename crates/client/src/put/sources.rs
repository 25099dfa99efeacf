//! Plans a `put`, whose files and folders may lie in fetched copies.

use std::collections::{BTreeMap, HashSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use countdown_copies::{Candidate, Fetched, has_copies_of};
use countdown_model::delivery::{Content, Replace, Spelled};
use countdown_model::refill::Terms;
use countdown_model::words::shown;
use countdown_model::{CapId, Refusal, SharePath};
use tokio::task::spawn_blocking;

use super::edits::{self, Manner, Narrowed};
use super::plan::{self, Change};
use super::target;
use super::task::{Put, stopped};
use crate::Client;

type Sources = Vec<(PathBuf, Spelled)>;
type Edits = Vec<(SharePath, Content)>;

#[derive(Default)]
pub struct Plan {
    pub sent: Vec<Change>,
    /// The files that are as a download wrote them.
    pub unsent: HashSet<SharePath>,
    /// Each copy, with those of its sent files that differ from what it last had.
    copies: Vec<(Arc<Fetched>, Edits)>,
    /// The copy that says which frames a trim may delete.
    pub bases: Option<Arc<Fetched>>,
    /// The top of that copy, if the files do not lie in it.
    original: Option<PathBuf>,
}

impl Plan {
    /// Adds to a conflict that the bases were another folder's, which the receiver cannot know.
    pub fn explain(&self, refusal: Refusal) -> Refusal {
        match (refusal, &self.original) {
            (Refusal::BadInput(why), Some(original)) => Refusal::BadInput(format!(
                "{why}. This folder seems copied from `{}`, so it replaces only what that one has fetched; \
                 to replace other files too, add --allow-revert",
                shown(original)
            )),
            (refusal, _) => refusal,
        }
    }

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
        let Put { replace, may_revert, .. } = options;
        let (cache, trim) = (cache_dir.clone(), options.trim.cloned());
        let look = move || {
            let is_one_file = matches!(&sources[..], [(only, _)] if only.is_file());
            let groups = by_copy(cache.as_deref(), sources)?;
            // A folder that has no record may have been copied from one that has.
            let may_be_copied = (replace == Replace::Any && !may_revert && !is_one_file)
                && groups.iter().any(|it| it.0.is_none())
                && cache.is_some_and(|it| has_copies_of(&it, share));
            Ok::<_, Refusal>((groups, is_one_file, may_be_copied))
        };
        let (groups, is_one_file, may_be_copied) =
            spawn_blocking(look).await.map_err(stopped)??;
        // A job's output may equal fetched frames by chance, so that is asked only of an editor.
        let may_be_copied = may_be_copied && self.show(cap).await?.other_half.is_some();
        let share = match may_be_copied || groups.iter().any(|it| it.0.is_some()) {
            true => Some((share, self.origin(share).await?)),
            false => None,
        };
        let plan = move || {
            let mut all = Plan::default();
            for (candidate, sources) in groups {
                let copy = candidate.zip(share).and_then(|(it, share)| it.of(share)).map(Arc::new);
                let mut found = Vec::new();
                for (local, to) in &sources {
                    found.extend(plan::find(local, to, &scope, copy.as_deref())?);
                }
                let mut changes = plan::changes(found, replace, copy.as_deref())?;
                let bases = if let Some(copy) = copy {
                    // A folder with no fetched file in the writer's paths, such as a job's, is no copy of
                    // anything there.
                    let has_bases = !may_revert
                        && copy.has_any_of(&scope, changes.iter().map(|it| it.path.path()));
                    let manner =
                        Manner { trim: trim.as_ref(), may_go_back: may_revert || is_one_file };
                    let Narrowed { sent, edits, unsent } =
                        edits::narrow(changes, &copy, &scope, manner)?;
                    changes = sent;
                    all.unsent.extend(unsent);
                    all.copies.push((copy.clone(), edits));
                    has_bases.then_some(copy)
                } else if let (true, Some(cache_dir), Some(share)) =
                    (may_be_copied, &cache_dir, share)
                {
                    let files = changes
                        .iter()
                        .filter_map(|it| Some((it.path.path(), it.action.content()?)));
                    let original = Fetched::most_like(cache_dir, share, &Vec::from_iter(files));
                    all.original = original.as_ref().map(|it| it.top().into());
                    original.map(Arc::new)
                } else {
                    None
                };
                all.sent
                    .extend(changes.into_iter().map(|it| edits::with_base(it, bases.as_deref())));
                all.bases = all.bases.or(bases);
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
    if !others.is_empty() {
        groups.push((None, others));
    }
    Ok(groups)
}
