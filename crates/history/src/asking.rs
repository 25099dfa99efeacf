//! Asks the devices that have a share's manifests, and joins their pages.
//!
//! No one device need have them all: a mirror that was off has missed some, and a publisher lacks
//! those from before its time.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use countdown_client::{ANSWER_LIMIT, Client, Meant, escaped};
use countdown_content::Library;
use countdown_model::group::Endpoint;
use countdown_model::history::{
    DiffPage, Entry, Listing, LogPage, Question, Told, Topic, VersionName, Work, cover,
};
use countdown_model::query::Role;
use countdown_model::upkeep::{FromMirror, Upkeep};
use countdown_model::{CapId, Name, Outcome, Refusal, Scope};
use futures::stream::{FuturesUnordered, StreamExt};
use tokio::time::{sleep, timeout};

use crate::answering::answer;

/// How many devices may answer for one page, if each lacks some manifest.
const MOST_ANSWERS: usize = 3;
/// How long each peer has to answer a dial, before the next is dialled too.
const HEAD_START: Duration = Duration::from_millis(300);

/// A share's history, as this device may see it.
pub struct History {
    client: Client,
    share: Name,
    paths: Scope,
    /// One for an owner, and otherwise one for each capability that has some of the paths.
    rights: Vec<Right>,
}

struct Right {
    cap: Option<CapId>,
    /// One that has failed to answer is dropped.
    sources: Vec<Source>,
    is_ordered: bool,
}

enum Source {
    Here(Arc<Library>),
    Peer(Endpoint),
}

/// The latest versions that have changed some paths.
#[derive(Default)]
pub struct Log {
    /// Newest first.
    pub entries: Vec<Entry>,
    /// The versions among them, or between them, that no device could compare.
    pub uncompared: BTreeSet<u64>,
    pub has_more: bool,
}

impl History {
    /// `text` is a share's name or a capability. An owner begins with its own `library`.
    pub async fn open(
        client: &Client,
        library: impl FnOnce() -> Option<Library>,
        text: &str,
        paths: Scope,
    ) -> Result<Self, Refusal> {
        let held = match client.meant_by(text, false).await? {
            Meant::Owned(share) => {
                let mut peers = client.mirrors_and_publisher(share.clone()).await?;
                peers.sort_by_key(|it| (!it.is_deliberate, it.versions_behind));
                let myself = client.group().network().device();
                let peers = peers.into_iter().filter_map(|it| it.endpoint);
                let peers = peers.filter(|it| it.device != myself).map(Source::Peer);
                let here = library().map(|it| Source::Here(it.into()));
                let rights = vec![Right {
                    is_ordered: false,
                    cap: None,
                    sources: here.into_iter().chain(peers).collect(),
                }];
                return Ok(Self { client: client.clone(), share, paths, rights });
            }
            Meant::Id(id) => vec![client.show(client.all_routes(id).await?.leaf).await?],
            Meant::Held(held) => held,
        };
        let (share, mut rights, mut covered) = (held[0].share.clone(), Vec::new(), Vec::new());
        let asked = paths.paths().iter().chain(paths.frames().iter().map(|it| &it.folder));
        let asked = cover(asked.cloned());
        let any_follows = held.iter().any(|it| it.follows);
        for cap in held.iter().filter(|it| it.follows || !any_follows) {
            let scope = &cap.terms.scope;
            if !asked.iter().any(|it| scope.reveals(it)) {
                continue;
            }
            let mut routes = client.all_routes(cap.id).await?;
            // A team's capability and this device's leaf of it are one.
            if !covered.contains(&routes.leaf) {
                covered.push(routes.leaf);
                routes.mirrors.retain(|it| it.role != Role::OnDemand);
                routes.mirrors.sort_by_key(|it| (it.role != Role::Copy, it.likely_distance()));
                let sources = routes.mirrors.into_iter().map(|it| Source::Peer(it.endpoint));
                rights.push(Right {
                    is_ordered: false,
                    cap: Some(routes.leaf),
                    sources: sources.collect(),
                });
            }
        }
        if let (Some(path), true) = (asked.first(), rights.is_empty()) {
            return Err(Refusal::NoSuchPath(path.clone()));
        }
        Ok(Self { client: client.clone(), share, paths, rights })
    }

    /// Up to `limit` versions.
    pub async fn log(&mut self, limit: usize) -> Result<Log, Refusal> {
        let (mut entries, mut uncompared) = (BTreeMap::<_, Entry>::new(), BTreeSet::new());
        for right in 0..self.rights.len() {
            // One more shows whether there are more.
            let (mut next, mut left) = (Some(u64::MAX), limit.saturating_add(1));
            while let Some(end) = next.filter(|_| left > 0) {
                let page = self.log_page(right, end, left).await?;
                (next, left) =
                    (page.next.filter(|it| *it < end), left.saturating_sub(page.entries.len()));
                uncompared.extend(page.uncompared.iter().map(|it| it.0));
                for entry in page.entries {
                    match entries.get_mut(&Reverse(entry.version.number)) {
                        Some(known) => join(known, entry),
                        None => _ = entries.insert(Reverse(entry.version.number), entry),
                    }
                }
            }
        }
        let mut entries = Vec::from_iter(entries.into_values());
        let first_unshown = entries.get(limit).map(|it| it.version.number);
        entries.truncate(limit);
        uncompared.retain(|it| Some(*it) > first_unshown);
        Ok(Log { entries, uncompared, has_more: first_unshown.is_some() })
    }

    /// All pages as one.
    pub async fn diff(&mut self, from: VersionName, to: VersionName) -> Result<DiffPage, Refusal> {
        let (mut whole, mut unseen) = (None::<DiffPage>, None);
        for right in 0..self.rights.len() {
            let (mut after, mut has_more) = (None, true);
            while has_more {
                let numbered = whole
                    .as_ref()
                    .map(|it| [it.from, it.to].map(|it| VersionName::Number(it.number)));
                let [from, to] = numbered.unwrap_or_else(|| [from.clone(), to.clone()]);
                let page = match self
                    .diff_page(right, Topic::Diff { from, to, after: after.take() })
                    .await
                {
                    // That capability is younger than the version, and another may show all the paths.
                    Err(refusal @ Refusal::NoSuchName(_)) => {
                        unseen = Some(refusal);
                        break;
                    }
                    page => page?,
                };
                after = page.changes.last().map(|it| it.0.path.clone());
                has_more = page.has_more && after.is_some();
                match &mut whole {
                    Some(whole) => whole.changes.extend(page.changes),
                    None => whole = Some(page),
                }
            }
        }
        match (whole, unseen) {
            (Some(mut whole), None) => {
                if self.rights.len() > 1 {
                    whole.changes.sort_by(|one, other| {
                        one.0
                            .path
                            .parts()
                            .cmp(other.0.path.parts())
                            .then(one.0.how.cmp(&other.0.how))
                    });
                    whole.changes.dedup_by(|one, other| one.0 == other.0);
                }
                Ok(DiffPage { has_more: false, ..whole })
            }
            (Some(_), Some(refusal)) => Err(Refusal::NoSuchName(format!(
                "for some of your paths, {refusal}; name the others with --path, or give a capability's id"
            ))),
            (None, refusal) => Err(refusal.unwrap_or(Refusal::NoPeer)),
        }
    }

    async fn log_page(&mut self, right: usize, end: u64, limit: usize) -> Result<LogPage, Refusal> {
        let topic = Topic::Log { end, limit: limit.try_into().unwrap_or(u32::MAX) };
        let (mut best, mut at) = (None::<LogPage>, 0);
        while at < MOST_ANSWERS {
            let page = match self.ask(right, at, &topic).await {
                Ok(Told::Log(page)) => page,
                Ok(Told::Diff(_)) => return Err(Refusal::NoPeer),
                Err(_) if best.is_some() => break,
                Err(refusal) => return Err(refusal),
            };
            let page = match best.take() {
                Some(best) => better_of(best, page),
                None => page,
            };
            let page = best.insert(page);
            // A pruned version is worth no further question.
            if page.uncompared.iter().all(|(_, is_pruned)| *is_pruned) {
                break;
            }
            at += 1;
        }
        best.ok_or(Refusal::NoPeer)
    }

    /// Asks further devices while a free page lacks credits, as this device has few manifests.
    async fn diff_page(&mut self, right: usize, topic: Topic) -> Result<DiffPage, Refusal> {
        let (mut best, mut at) = (None::<DiffPage>, 0);
        let uncredited = |page: &DiffPage| page.changes.iter().filter(|it| it.1.is_none()).count();
        loop {
            let is_here = matches!(self.rights[right].sources.get(at), Some(Source::Here(_)));
            match self.ask(right, at, &topic).await {
                Ok(Told::Diff(page)) if is_here && uncredited(&page) > 0 && !page.has_more => {
                    best = Some(page)
                }
                Ok(Told::Diff(page)) => {
                    return Ok(best
                        .filter(|it| uncredited(it) < uncredited(&page) && it.to == page.to)
                        .unwrap_or(page));
                }
                Ok(Told::Log(_)) | Err(Refusal::NotHere) => {}
                Err(Refusal::NoPeer) if at > 0 => {
                    return best.ok_or_else(|| {
                        Refusal::Unavailable(format!(
                            "no running peer has both versions of `{}`; they may be pruned",
                            self.share
                        ))
                    });
                }
                Err(refusal) => return best.ok_or(refusal),
            }
            at += 1;
        }
    }

    /// Asks the source at the place `at`, or the next that answers.
    async fn ask(&mut self, right: usize, at: usize, topic: &Topic) -> Result<Told, Refusal> {
        let Right { cap, sources, is_ordered } = &mut self.rights[right];
        if matches!(sources.get(at), Some(Source::Peer(_))) && !std::mem::replace(is_ordered, true)
        {
            put_silent_ones_last(&self.client, &mut sources[at..]).await;
        }
        let question = Question { cap: *cap, paths: self.paths.clone(), topic: topic.clone() };
        while let Some(source) = sources.get(at) {
            let told = match source {
                Source::Here(library) => {
                    let myself = (self.client.group().network().device(), Scope::everything());
                    return answer((&self.client, library), self.share.clone(), myself, question)
                        .await;
                }
                Source::Peer(peer) => {
                    let request = Upkeep::History(question.clone().into());
                    self.client.ask_peer(peer, &self.share, request).await
                }
            };
            match told {
                Ok(FromMirror::History(told)) => return Ok(*told),
                Err(refusal)
                    if refusal == Refusal::NotHere && matches!(topic, Topic::Diff { .. }) =>
                {
                    return Err(refusal);
                }
                Err(refusal)
                    if !matches!(refusal.outcome(), Outcome::Unavailable | Outcome::LocalFault) =>
                {
                    return Err(escaped(refusal));
                }
                _ => drop(sources.remove(at)),
            }
        }
        Err(Refusal::NoPeer)
    }
}

/// Only a dial is repeated elsewhere, since a question may cost a unit.
async fn put_silent_ones_last(client: &Client, sources: &mut [Source]) {
    if sources.len() < 2 {
        return;
    }
    let dial = async |(at, source): (usize, &Source)| {
        let Source::Peer(peer) = source else { return None };
        sleep(HEAD_START * at as u32).await;
        client.group().network().dial(peer).await.ok().map(|_| at)
    };
    let dials = FuturesUnordered::from_iter(sources.iter().enumerate().map(dial));
    let first = timeout(ANSWER_LIMIT, dials.filter_map(ready).next()).await;
    sources.rotate_left(first.ok().flatten().unwrap_or(0));
}

/// Two devices' pages for one question. It has the versions that both reach, each as one has compared it.
fn better_of(own: LogPage, other: LogPage) -> LogPage {
    let next = own.next.max(other.next);
    let lacks = |page: &LogPage| BTreeSet::from_iter(page.uncompared.iter().map(|it| it.0));
    let (own_lacks, other_lacks) = (lacks(&own), lacks(&other));
    let is_mended = |number: u64| own_lacks.contains(&number) && !other_lacks.contains(&number);
    let mended = other.entries.into_iter().filter(|it| is_mended(it.version.number));
    let kept = own.entries.into_iter().filter(|it| !is_mended(it.version.number));
    let is_reached = |number: u64| Some(number) >= next;
    let mut entries = Vec::from_iter(kept.chain(mended).filter(|it| is_reached(it.version.number)));
    entries.sort_by_key(|it| Reverse(it.version.number));
    let uncompared = own.uncompared.into_iter().filter(|it| is_reached(it.0) && !is_mended(it.0));
    LogPage { entries, uncompared: uncompared.collect(), next }
}

/// Adds what another of the device's capabilities shows of the same version.
fn join(known: &mut Entry, more: Entry) {
    if more.listing != Listing::All {
        known.listing = more.listing;
    }
    for work in more.works {
        let is_same = |it: &&mut Work| {
            (&it.by, &it.message, &it.within) == (&work.by, &work.message, &work.within)
        };
        match known.works.iter_mut().find(is_same) {
            Some(Work { changes, .. }) => {
                changes.extend(work.changes);
                changes.sort_by(|one, other| {
                    one.path.parts().cmp(other.path.parts()).then(one.how.cmp(&other.how))
                });
                changes.dedup();
            }
            None => known.works.push(work),
        }
    }
}
