//! Requests that wait for a fetch, or for the grantors' word on a version. Each comes back by mail.

use std::sync::Arc;

use countdown_budget::{Leaf, Unit};
use countdown_content::Need;
use countdown_model::refill::Terms;
use countdown_model::{DeviceId, Refusal};
use slab::Slab;
use tokio::sync::{mpsc, oneshot};

use super::request::{Request, cancelled, replaced};
use crate::named_versions::Key;
use crate::shared::Shared;
use crate::shared_budget::{Mail, Waiter};

/// What was fetched for a read may be dropped or found damaged before the read has its unit again.
pub const MAX_FETCHES: u8 = 3;

/// What a request needs of its connection to wait.
pub struct Detour<'a> {
    pub shared: &'a Arc<Shared>,
    pub mailbox: &'a mpsc::UnboundedSender<Mail>,
    pub waiting: &'a mut Slab<Option<Request>>,
    pub reader: DeviceId,
}

impl Detour<'_> {
    /// Has the request wait with no unit while the source fetches, and then for a unit again. So a
    /// slow fetch holds up no other read, and a revocation meanwhile stops this one.
    pub fn fetch(self, request: Request, terms: Terms) {
        let need =
            Need { is_last_try: request.fetches + 1 == MAX_FETCHES, insists: request.insists };
        let fetching =
            self.shared.source.fetch(request.cap, terms, request.operation.clone(), need);
        let leaf = Leaf { cap: request.cap, reader: self.reader };
        let (fetch, mut ended) = oneshot::channel();
        let (fetches, fetch) = (request.fetches + 1, Some(fetch));
        let slot = self.waiting.insert(Some(Request { fetches, fetch, ..request }));
        let (shared, mailbox) = (self.shared.clone(), self.mailbox.clone());
        tokio::spawn(async move {
            let waiter = || Waiter { slot, mailbox: mailbox.clone() };
            let fetched = tokio::select! {
                biased;
                _ = &mut ended => Err(cancelled()),
                fetched = fetching => fetched,
            };
            if matches!(fetched, Err(Refusal::NoPeer)) {
                shared.budget.with(|budget, now| budget.on_no_source(now, leaf));
            }
            let taken = match &fetched {
                Ok(_) => shared.budget.with(|budget, now| budget.take_again(now, leaf, waiter)),
                Err(refusal) => Some(Err(refusal.clone())),
            };
            taken
                .into_iter()
                .for_each(|taken| deliver(&shared, &mailbox, Mail::Taken { slot, taken }));
            if let Ok(Some(fetched)) = fetched
                && ended.await.is_ok()
            {
                fetched.on_no_unit();
            }
        });
    }

    /// Has the request wait, as for a unit, until the grantors have confirmed its version.
    pub fn confirm(self, request: Request, unit: Unit, version: Key) {
        let (shared, mailbox) = (self.shared.clone(), self.mailbox.clone());
        let (unnamed, slot) = (replaced(&request.operation), self.waiting.insert(Some(request)));
        tokio::spawn(async move {
            let taken = match shared.versions.has_named(version).await {
                Ok(true) => Ok(unit),
                answer => {
                    shared.budget.with(|budget, now| budget.put_back(now, unit));
                    Err(answer.err().unwrap_or(unnamed))
                }
            };
            deliver(&shared, &mailbox, Mail::Taken { slot, taken });
        });
    }
}

/// A unit whose session has ended goes back.
fn deliver(shared: &Shared, mailbox: &mpsc::UnboundedSender<Mail>, mail: Mail) {
    if let Some(unit) = mailbox.send(mail).err().and_then(|mail| mail.0.into_unit()) {
        shared.budget.with(|budget, now| budget.put_back(now, unit));
    }
}
