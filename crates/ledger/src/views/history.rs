//! Finds the versions that a user names, and those that may have changed some paths. See
//! [`countdown_model::history`].

use std::collections::HashMap;

use countdown_catalogue::changes::Changed;
use countdown_catalogue::pages::page;
use countdown_model::history::{
    Asker, Cause, Chosen, Found, Previous, Probe, SEARCHED_PATHS, Search, VersionName,
};
use countdown_model::query::Page;
use countdown_model::{Hash, Name, Refusal, ShareId, SharePath};
use countdown_tables::DeviceRef;

use crate::sharing::tags::{chosen, no_tag};
use crate::state::Ledger;

/// About the most filters that one search tries a path on. That takes some milliseconds.
const MOST_TRIES: usize = 500_000;

/// The part of a share's past that one device may see.
struct Past<'a> {
    ledger: &'a Ledger,
    share: ShareId,
    /// A holder sees the version that was the newest at this audit row, and what later ones changed.
    granted_at: Option<u64>,
}

impl Ledger {
    pub(crate) fn search_history(
        &self,
        by: DeviceRef,
        search: &Search,
    ) -> Result<Page<Found>, Refusal> {
        if search.paths.len() > SEARCHED_PATHS {
            return Err(Refusal::over_limit("paths in one search", SEARCHED_PATHS));
        }
        Ok(self.past(by, &search.share, search.asker)?.search(search))
    }

    pub(crate) fn choose_version(
        &self,
        by: DeviceRef,
        share: &Name,
        asker: Asker,
        name: &VersionName,
    ) -> Result<Chosen, Refusal> {
        self.past(by, share, asker)?.choose(name)
    }

    /// An owner asks for itself. A full copy asks for an owner or a holder, and keeps to that one's paths.
    fn past(&self, by: DeviceRef, name: &Name, asker: Asker) -> Result<Past<'_>, Refusal> {
        let (share, device) = (self.shares.named(name)?, self.member(asker.device)?);
        let is_own = by == device && asker.cap.is_none();
        if !is_own && self.shares.appointment(share, by).is_none() {
            return Err(Refusal::NotHere);
        }
        let granted_at = match asker.cap {
            None => self.owned_share(device, name, "see all its history").map(|_| None)?,
            Some(cap) => {
                let is_its = |it| self.caps[it].holder == device && self.caps[it].share == share;
                let slot = self.live(cap, is_its)?;
                if !self.caps[slot].follows() {
                    return Err(Refusal::Denied(
                        "only a capability that follows its share shows history; ask its issuer for \
                         one with --follow or --edit"
                            .into(),
                    ));
                }
                Some(self.caps[self.first_held(slot)].audit_row)
            }
        };
        self.require_shared(share)?;
        Ok(Past { ledger: self, share, granted_at })
    }
}

impl Past<'_> {
    /// The number of the share's first version since any `unshare`.
    fn first(&self) -> u64 {
        self.ledger.resumed.0.get(&self.share).copied().unwrap_or(1).max(1)
    }

    /// The recorded versions before the number `end`, newest first.
    fn before(&self, end: u64) -> impl Iterator<Item = (u64, &Changed)> {
        let numbers = (self.share, self.first().min(end))..(self.share, end);
        self.ledger.changes.versions.range(numbers).rev().map(|(key, it)| (key.1, it))
    }

    fn is_since_grant(&self, version: &Changed) -> bool {
        self.granted_at.is_none_or(|row| version.row > row)
    }

    fn search(&self, Search { paths, numbers, limit, .. }: &Search) -> Page<Found> {
        let (probes, mut tags) = (Vec::from_iter(paths.iter().map(Probe::of)), HashMap::new());
        for (name, tagged) in self.ledger.tags.of(self.share) {
            tags.entry(tagged.edition.number).or_insert_with(Vec::new).push(name.clone());
        }
        let all = self.before(numbers.end);
        let mut all = all.take_while(|it| it.0 >= numbers.start && self.is_since_grant(it.1));
        let tried = all.by_ref().take(MOST_TRIES / probes.len().max(1));
        let likely = tried.filter(|(_, it)| probes.iter().any(|probe| it.touched.may_have(probe)));
        let found = likely.filter_map(|(number, it)| {
            let tags = tags.remove(&number).unwrap_or_default();
            Some((number + 1, self.found(number, it, paths, tags)?))
        });
        let found = page(found.take((*limit).max(1) as usize));
        Page { next: found.next.or_else(|| Some(all.next()?.0 + 1)), ..found }
    }

    /// `None` if the version's deliveries all went elsewhere.
    fn found(
        &self,
        number: u64,
        Changed { root, cause, .. }: &Changed,
        paths: &[SharePath],
        tags: Vec<Name>,
    ) -> Option<Found> {
        let Self { ledger, share, .. } = *self;
        let all = ledger.authors.of(share, number);
        let meets = |one: &SharePath| paths.iter().any(|it| it.is_within(one) || one.is_within(it));
        let deliveries = Vec::from_iter(all.iter().filter(|it| meets(&it.1.within)).cloned());
        if *cause == Cause::Delivered && deliveries.is_empty() && !all.is_empty() {
            return None;
        }
        let previous = match ledger.changes.versions.get(&(share, number - 1)) {
            _ if number == self.first() => Previous::Nothing,
            Some(previous) => Previous::Root(previous.root),
            None => Previous::Forgotten,
        };
        let oldest_needed = number - u64::from(previous != Previous::Nothing);
        Some(Found {
            number,
            root: *root,
            previous,
            published: ledger.publication(share, number),
            cause: *cause,
            tags,
            deliveries,
            is_pruned: ledger
                .changes
                .pruned_before
                .get(&share)
                .is_some_and(|it| oldest_needed < *it),
        })
    }

    fn choose(&self, name: &VersionName) -> Result<Chosen, Refusal> {
        let Self { ledger, share, .. } = *self;
        let shares_name = &ledger.shares[share].name;
        let unknown = |which: String| {
            Refusal::NoSuchName(match self.granted_at {
                Some(_) => format!("`{shares_name}` has had no {which} since your grant"),
                None => format!(
                    "the group knows no {which} of `{shares_name}`; `countdown log` lists them"
                ),
            })
        };
        let numbered = |number| {
            let mut all = self.versions(number);
            all.find(|it| it.0 == number).ok_or_else(|| unknown(format!("version {number}")))
        };
        let (number, root) = match name {
            VersionName::Newest => (ledger.newest_number(share), ledger.shares[share].newest.root),
            VersionName::Number(number) => numbered(*number)?,
            VersionName::At(unix_ms) => match self.newest_at(*unix_ms)? {
                Some(number) if self.granted_at.is_none() || numbered(number).is_ok() => {
                    numbered(number)?
                }
                _ => return Err(unknown("version that old".into())),
            },
            VersionName::Hash(start) => {
                let all = self.versions(u64::MAX);
                let mut all = all.filter(|it| starts_with(it.1, start));
                let latest = all.next().ok_or_else(|| unknown("version with that hash".into()))?;
                if all.any(|it| it.1 != latest.1) {
                    return Err(Refusal::BadInput("several versions start so; type more".into()));
                }
                latest
            }
            VersionName::Tag(tag) => {
                let tagged = ledger.tags.get(share, tag).map(chosen);
                let may_see =
                    |it: &Chosen| self.granted_at.is_none() || numbered(it.number).is_ok();
                return tagged.filter(may_see).ok_or_else(|| match self.granted_at {
                    Some(_) => unknown(format!("tag `{tag}`")),
                    None => no_tag(shares_name, tag),
                });
            }
        };
        Ok(Chosen { number, root, unix_ms: ledger.date_of(share, number) })
    }

    /// The numbers and roots that the device may name, from the number `last` back. For an owner, those
    /// that have expired and are still pinned come last.
    fn versions(&self, last: u64) -> impl Iterator<Item = (u64, Hash)> {
        let Self { ledger, share, granted_at } = *self;
        let next = ledger.changes.versions.range((share, last)..=(share, u64::MAX));
        let next = next.filter(move |(key, _)| key.1 > last).map(|(_, it)| it).next();
        let mut is_visible = next.is_none_or(|it| self.is_since_grant(it));
        let recorded = self
            .before(last.saturating_add(1))
            .take_while(move |(_, it)| std::mem::replace(&mut is_visible, self.is_since_grant(it)));
        let tagged = ledger.tags.of(share).map(|(_, it)| it.edition);
        let granted = ledger.caps.granted_roots(share, None);
        let granted = granted.filter_map(move |(root, _)| ledger.held_edition(share, root));
        let pinned = tagged.chain(granted).take_while(move |_| granted_at.is_none());
        recorded
            .map(|(number, it)| (number, it.root))
            .chain(pinned.map(|it| (it.number, it.version.root)))
    }

    /// The version before the first that is dated later. So a clock that went back hides no version.
    /// `None` if no version is known to be that old.
    fn newest_at(&self, unix_ms: u64) -> Result<Option<u64>, Refusal> {
        let Self { ledger, share, .. } = *self;
        let dated = ledger.publications.records.range((share, self.first())..=(share, u64::MAX));
        let last = dated.take_while(|(_, it)| it.0 <= unix_ms).last().map(|(key, _)| key.1);
        let expired = ledger.publications.expired(share);
        if last.is_none() && expired >= self.first() && self.granted_at.is_none() {
            return Err(Refusal::BadInput(format!(
                "the group has forgotten the dates of version {expired} and earlier ones, and the next \
                 is later than that; give a later time"
            )));
        }
        Ok(last)
    }
}

fn starts_with(root: Hash, start: &str) -> bool {
    let digits = root.0.into_iter().flat_map(|byte| [byte >> 4, byte & 15]);
    let wanted = start.chars().map(|it| it.to_digit(16));
    start.len() <= 2 * root.0.len() && wanted.zip(digits).all(|(one, it)| one == Some(it.into()))
}
