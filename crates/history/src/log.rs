//! One page of a log.

use std::collections::BTreeSet;

use countdown_content::map_on_all_cores;
use countdown_model::history::{Cause, Chosen, Entry, Found, Listing, LogPage, Work};
use countdown_model::{Refusal, Scope, SharePath};

use crate::credit::{by_delivery, makers};
use crate::view::{Bounds, PAGE_BYTES, Pair, View, bytes_of};

/// A page ends after so many versions that were found, though few may have changed its paths.
const MOST_COMPARED: usize = 2_000;
/// How many versions are compared side by side. Their changes are all in memory.
const AT_ONCE: usize = 64;
/// A version lists about so many files. `diff` has the rest.
const LISTED_FILES: u64 = 10_000;

impl View {
    /// Up to `limit` of the versions before the number `end`.
    pub async fn log(&self, end: u64, limit: usize) -> Result<LogPage, Refusal> {
        let (paths, mut page) = (self.paths(), LogPage { next: Some(end), ..LogPage::default() });
        let (mut bytes, mut compared) = (0, 0);
        while let Some(end) = page.next.filter(|_| compared < MOST_COMPARED) {
            let count = (limit - page.entries.len()).max(compared).min(AT_ONCE);
            let found = self.search(&paths, 0..end, count).await?;
            (page.next, compared) = (found.next, compared + count);
            let compare = |own: &Self| map_on_all_cores(found.rows, |it| (own.entry(&it), it));
            for (entry, Found { number, is_pruned, .. }) in self.on_disk(compare).await {
                if page.entries.len() == limit || bytes > PAGE_BYTES {
                    return Ok(LogPage { next: Some(number + 1), ..page });
                }
                if entry.listing == Listing::Unknown {
                    page.uncompared.push((number, is_pruned));
                }
                if !entry.works.is_empty() {
                    bytes += entry.works.iter().map(bytes_of_work).sum::<usize>();
                    page.entries.push(entry);
                }
            }
            if page.entries.len() == limit {
                break;
            }
        }
        Ok(page)
    }

    /// It has no work if the asker is not to see it.
    fn entry(&self, version: &Found) -> Entry {
        let bounds = Bounds { after: None, bytes: PAGE_BYTES, files_in_folder: LISTED_FILES };
        let pair = self.pair(version.previous, version.root);
        let listed = pair.as_ref().and_then(|it| self.changes(it, bounds).ok());
        let listing = match listed {
            Some((_, false)) => Listing::All,
            Some((_, true)) => Listing::First,
            None => Listing::Unknown,
        };
        let (mut works, mut shown) = (Vec::new(), BTreeSet::new());
        for (places, changes) in by_delivery(version, listed.unwrap_or_default().0) {
            let message = self.message(version, &places, pair.as_ref());
            works.push(Work { by: makers(version, &places), message, within: None, changes });
            shown.extend(places);
        }
        for (at, (writer, delivery)) in version.deliveries.iter().enumerate() {
            if listing != Listing::All && !shown.contains(&at) && self.shows_place(&delivery.within)
            {
                let (message, within) = (delivery.message.clone(), Some(delivery.within.clone()));
                works.push(Work { by: vec![writer.clone()], message, within, changes: Vec::new() });
            }
        }
        // An owner also sees the versions that changed only dates, and those that nobody can compare.
        let is_own = self.asker.cap.is_none()
            && (self.asked == Scope::everything()
                || (listing == Listing::Unknown
                    && (version.cause != Cause::Delivered || version.deliveries.is_empty())));
        if works.is_empty() && is_own {
            let all = Vec::from_iter(0..version.deliveries.len());
            let message = self.message(version, &all, None);
            works.push(Work { by: makers(version, &all), message, ..Work::default() });
        }
        let Found { number, root, cause, .. } = *version;
        let unix_ms = version.published.as_ref().map(|it| it.unix_ms);
        let tags = version.tags.clone();
        Entry { version: Chosen { number, root, unix_ms }, cause, tags, works, listing }
    }

    /// A message may speak of any path of its delivery, so the asker must hold them all.
    fn message(&self, version: &Found, places: &[usize], pair: Option<&Pair>) -> String {
        let [only] = *places else { return String::new() };
        let delivery = &version.deliveries[only].1;
        let may_see = delivery.message.is_empty()
            || self.held.covers_all(&delivery.within)
            || pair.is_some_and(|it| self.holds_all_changes_in(it, &delivery.within));
        if may_see { delivery.message.clone() } else { String::new() }
    }

    /// Whether to show a delivery of which only its place is known.
    fn shows_place(&self, within: &SharePath) -> bool {
        self.held.covers_all(within) && self.asked.reveals(within)
    }
}

fn bytes_of_work(Work { by, message, within, changes }: &Work) -> usize {
    let names = by.iter().map(|it| it.as_str().len()).sum::<usize>();
    let within = within.as_ref().map_or(0, |it| it.as_str().len());
    names + message.len() + within + changes.iter().map(bytes_of).sum::<usize>()
}
