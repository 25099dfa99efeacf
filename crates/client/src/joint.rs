//! One handle over several capabilities that follow the same share.
//!
//! A *joint* handle has a fixed handle of each *part* in its own version. It has no id, leaf, route or
//! count, so all that concerns a path is done by a part, just as that capability would do it alone.
//! The joint handle keeps only what has been verified, and the merged listings of folders.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use countdown_content::Entry;
use countdown_model::{Outcome, Refusal, Scope, SharePath};
use futures::future::{BoxFuture, join_all};

use crate::listing::Spelled;
use crate::{Capability, Listed};

/// Says which parts are asked about a path. They are known by their places.
pub(crate) struct Payers {
    /// Each part's paths, and whether its latest answer was that it is used up.
    parts: Vec<(Scope, AtomicBool)>,
    /// The paths of all.
    pub scope: Scope,
}

impl Payers {
    pub fn new(scopes: Vec<Scope>) -> Result<Self, Refusal> {
        let paths = scopes.iter().flat_map(Scope::paths).cloned().collect();
        let frames = scopes.iter().flat_map(Scope::frames).cloned().collect();
        let parts = scopes.into_iter().map(|it| (it, AtomicBool::new(false))).collect();
        Ok(Self { scope: Scope::new(paths, frames)?, parts })
    }

    pub fn scope_of(&self, part: usize) -> &Scope {
        &self.parts[part].0
    }

    /// The part that is asked first.
    pub fn first(&self, path: &SharePath) -> usize {
        self.concerned(path).min_by_key(|it| self.rank(*it, path)).unwrap_or(0)
    }

    /// All that may be asked, in turn.
    fn in_order(&self, path: &SharePath) -> Vec<usize> {
        let mut parts = Vec::from_iter(self.concerned(path));
        parts.sort_by_cached_key(|it| self.rank(*it, path));
        parts
    }

    /// Any part can say that a path is outside them all.
    fn concerned(&self, path: &SharePath) -> impl Iterator<Item = usize> {
        let is_outside = !self.scope.reveals(path);
        (0..self.parts.len()).filter(move |it| is_outside || self.scope_of(*it).reveals(path))
    }

    fn rank(&self, part: usize, path: &SharePath) -> (bool, bool, bool) {
        let (scope, is_used_up) = &self.parts[part];
        (!scope.covers(path), is_used_up.load(Ordering::Relaxed), !scope.covers_all(path))
    }

    /// Whether a part's `refusal` leaves open what another would say of `path`.
    fn leaves_open(&self, part: usize, path: &SharePath, refusal: &Refusal) -> bool {
        let scope = self.scope_of(part);
        match refusal {
            Refusal::Exhausted => true,
            Refusal::NoSuchPath(_) => scope.reveals(path) && !scope.covers(path),
            Refusal::Revoked | Refusal::Removed => false,
            // A grant of frames denies a folder that has a frame's name.
            _ => refusal.outcome() == Outcome::Denied && !scope.covers_all(path),
        }
    }
}

impl Capability {
    /// The handle of the one capability that is asked first about `path`.
    pub(crate) fn payer(&self, path: &SharePath) -> &Self {
        self.payers().map_or(self, |payers| &self.each()[payers.first(path)])
    }

    /// The handles of the capabilities that have `path`. An ordinary handle gives itself.
    pub(crate) fn covering(&self, path: &SharePath) -> impl Iterator<Item = &Self> {
        let covers = move |part| self.payers().is_none_or(|it| it.scope_of(part).covers(path));
        self.each().iter().enumerate().filter(move |it| covers(it.0)).map(|it| it.1)
    }

    /// Has one capability after another do `work` on `path`, until one can answer for all.
    pub(crate) async fn through_parts<T, F: Future<Output = Result<T, Refusal>>>(
        &self,
        path: &SharePath,
        work: impl Fn(Self) -> F,
    ) -> Result<T, Refusal> {
        let Some(payers) = self.payers() else { return work(self.clone()).await };
        let mut refusals = Vec::new();
        for part in payers.in_order(path) {
            match self.by_part(payers, part, path, &work).await {
                Err(refusal) if payers.leaves_open(part, path, &refusal) => refusals.push(refusal),
                answer => return answer,
            }
        }
        Err(weightiest(refusals, path))
    }

    async fn by_part<T, F: Future<Output = Result<T, Refusal>>>(
        &self,
        payers: &Payers,
        place: usize,
        path: &SharePath,
        work: &impl Fn(Self) -> F,
    ) -> Result<T, Refusal> {
        let (part, (scope, is_used_up)) = (&self.each()[place], &payers.parts[place]);
        if let Some(entry) = self.known(path).entry.filter(|_| scope.covers(path)) {
            part.remember_entry(path, entry);
        }
        let answer = work(part.in_manner_of(self)).await;
        match &answer {
            Ok(_) => is_used_up.store(false, Ordering::Relaxed),
            Err(Refusal::Exhausted) => is_used_up.store(true, Ordering::Relaxed),
            // The call may start over in a version that only this part has heard of.
            Err(_) => {
                if let Some((own, its)) = self.feed().zip(part.feed()) {
                    own.versions.learn(its.versions.newest());
                }
            }
        }
        answer
    }

    /// What any part shows of `path`. Each pays for its own listing, unless one has all of it.
    pub(crate) fn list_parts<'a>(
        &'a self,
        payers: &'a Payers,
        path: &'a SharePath,
        most_pages: u64,
    ) -> BoxFuture<'a, Result<Option<Spelled>, Refusal>> {
        Box::pin(async move {
            let list = |part: Self| async move { part.list_within(path, most_pages).await };
            if !payers.scope.reveals(path) {
                return self.through_parts(path, list).await;
            }
            let (covering, above): (Vec<_>, Vec<_>) =
                payers.in_order(path).into_iter().partition(|it| payers.scope_of(*it).covers(path));
            let mut answers = Vec::new();
            for part in covering {
                let answer = self.by_part(payers, part, path, &list).await;
                let is_partial = match &answer {
                    Ok(Some((Listed::Folder { .. }, _))) => !payers.scope_of(part).covers_all(path),
                    Ok(_) => false,
                    Err(refusal) => payers.leaves_open(part, path, refusal),
                };
                if !is_partial {
                    return answer;
                }
                answers.push((part, answer));
            }
            let asked =
                Vec::from_iter(above.iter().map(|it| self.by_part(payers, *it, path, &list)));
            answers.extend(above.into_iter().zip(join_all(asked).await));
            merge_all(payers, answers, path)
        })
    }
}

/// A path is absent only if no part was kept from saying otherwise.
fn weightiest(refusals: Vec<Refusal>, path: &SharePath) -> Refusal {
    let order = |it: &Refusal| (*it != Refusal::Exhausted, matches!(it, Refusal::NoSuchPath(_)));
    refusals.into_iter().min_by_key(order).unwrap_or_else(|| Refusal::NoSuchPath(path.clone()))
}

/// One listing from the parts' answers. `None` if any was too long. It does without a part that
/// has refused only if that could have added no name.
fn merge_all(
    payers: &Payers,
    answers: Vec<(usize, Result<Option<Spelled>, Refusal>)>,
    path: &SharePath,
) -> Result<Option<Spelled>, Refusal> {
    let (mut merged, mut heard, mut refused) = (None::<Spelled>, Vec::new(), Vec::new());
    for (part, answer) in answers {
        match answer {
            Ok(None) => return Ok(None),
            Ok(Some(more)) => match &mut merged {
                Some((listed, _)) => merge(listed, more.0),
                None => merged = Some(more),
            },
            Err(Refusal::NoSuchPath(_)) => {}
            Err(refusal) if payers.leaves_open(part, path, &refusal) => {
                refused.push((payers.scope_of(part), refusal));
                continue;
            }
            Err(refusal) => return Err(refusal),
        }
        heard.push(payers.scope_of(part));
    }
    let listed = merged.as_ref().map(|it| &it.0);
    refused.retain(|(scope, _)| scope.apart().any(|item| may_add(&item, path, listed, &heard)));
    match merged {
        Some(merged) if refused.is_empty() => Ok(Some(merged)),
        _ => Err(weightiest(refused.into_iter().map(|it| it.1).collect(), path)),
    }
}

/// Whether one path or sequence may show more of `folder` than the `heard` scopes have `listed`.
fn may_add(item: &Scope, folder: &SharePath, listed: Option<&Listed>, heard: &[&Scope]) -> bool {
    let place = item.paths().first().or(item.frames().first().map(|it| &it.folder));
    let way = place.filter(|it| it.is_within(folder));
    let name = way.and_then(|it| it.parts().nth(folder.parts().count()));
    let is_concerned =
        if listed.is_some() { item.shows(folder, true) } else { item.reveals(folder) };
    is_concerned
        && name.zip(listed).is_none_or(|(name, listed)| listed.entry(name).is_none())
        && heard.iter().all(|it| it.first_outside(item).is_some())
}

fn merge(one: &mut Listed, other: Listed) {
    if let (
        Listed::Folder { entries, pages, hides_folders, .. },
        Listed::Folder { entries: more, pages: its, hides_folders: it_hides, .. },
    ) = (one, other)
    {
        let mut all: Vec<Entry> = [&entries[..], &more[..]].concat();
        all.sort_by(|one, other| one.name.cmp(&other.name));
        all.dedup_by(|one, other| one.name == other.name);
        (*entries, *pages) = (Arc::from(all), *pages + its);
        *hides_folders |= it_hides;
    }
}
