//! Reading the audit trail, which may have millions of records.

use std::collections::BTreeMap;
use std::pin::pin;

use countdown_model::query::{Answer, AuditFilter, AuditRecord, Page, Query};
use countdown_model::{CapId, Name, Refusal};
use futures::stream::{Stream, TryStreamExt, try_unfold};

use crate::queries::{SharedScopes, ask};
use crate::{Client, unexpected};

/// The most records that wait for their place. It bounds the memory of a stream.
const MOST_HELD: usize = 100_000;

/// A record with `revoked_with` arrives beside its capability's issue, and waits here for its place.
#[derive(Default)]
struct EarlyRecords {
    /// By their numbers, and then in the order of arrival.
    held: BTreeMap<(u64, u64), AuditRecord>,
    arrivals: u64,
    scopes: SharedScopes,
}

impl Client {
    /// The audit trail, oldest first, narrowed to a capability or a device if one is given.
    /// Either takes in all that was derived from it, or from what it held or granted.
    pub async fn audit(
        &self,
        cap: Option<CapId>,
        device: Option<Name>,
    ) -> Result<Vec<AuditRecord>, Refusal> {
        let mut pages = pin!(self.audit_pages(AuditFilter::about(cap, device)));
        let (mut records, mut scopes) = (Vec::new(), SharedScopes::default());
        while let Some(page) = pages.try_next().await? {
            records.extend(page.into_iter().map(|record| with_shared_scope(record, &mut scopes)));
        }
        records.sort_by_key(|record| record.number);
        Ok(records)
    }

    /// The audit trail, oldest first, a page at a time. A page may be empty. If over 100,000 records
    /// with `revoked_with` are due later, some of them come early, though after their issues.
    ///
    /// A trail with no record at all is refused if the filter names nothing that the group knows.
    pub fn audit_pages(
        &self,
        filter: AuditFilter,
    ) -> impl Stream<Item = Result<Vec<AuditRecord>, Refusal>> {
        let start = (Some(0), EarlyRecords::default(), true);
        try_unfold(start, move |(next, mut early, was_empty)| {
            let filter = filter.clone();
            async move {
                let Some(cursor) = next else { return Ok(None) };
                let device = filter.device.clone();
                let page = ask!(self.group(), Query::Audit { filter, cursor }, Audit)?;
                let is_empty = was_empty && page.rows.is_empty();
                // The trail also names devices that never joined, so only its end can tell of a typo.
                if let Some(holder) = device.filter(|_| is_empty && page.next.is_none()) {
                    ask!(self.group(), Query::ReachOver { holder, cursor: 0 }, Reach)?;
                }
                let (next, records) = (page.next, early.put_in_order(page));
                Ok(Some((records, (next, early, is_empty))))
            }
        })
    }
}

impl EarlyRecords {
    /// All records that come before the next page.
    fn put_in_order(&mut self, page: Page<AuditRecord>) -> Vec<AuditRecord> {
        let mut ordered = Vec::with_capacity(page.rows.len());
        for record in page.rows {
            if record.revoked_with.is_some() {
                self.arrivals += 1;
                let place = (record.number, self.arrivals);
                self.held.insert(place, with_shared_scope(record, &mut self.scopes));
            } else {
                self.release_before(record.number, &mut ordered);
                ordered.push(record);
            }
        }
        self.release_before(page.next.unwrap_or(u64::MAX), &mut ordered);
        if self.held.is_empty() || self.held.len() == MOST_HELD {
            self.scopes = SharedScopes::default();
        }
        ordered
    }

    fn release_before(&mut self, number: u64, ordered: &mut Vec<AuditRecord>) {
        while let is_full = self.held.len() > MOST_HELD
            && let Some(first) = self.held.first_entry().filter(|it| is_full || it.key().0 < number)
        {
            ordered.push(first.remove());
        }
    }
}

fn with_shared_scope(record: AuditRecord, scopes: &mut SharedScopes) -> AuditRecord {
    AuditRecord { scope: record.scope.map(|scope| scopes.share(scope)), ..record }
}
