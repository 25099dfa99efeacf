//! A full mirror's own copy of a version, beside the fetches for those who read it meanwhile.
//!
//! The copy takes what those fetches have brought. If the version has readers, the copy also passes
//! through the cache, since its files are served only once all have come. So the source sends it once.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use countdown_client::{Alongside, Reply};
use countdown_content::{Arrived, Wait};
use countdown_model::read::Operation;
use countdown_model::{Hash, ShareId, SharePath};
use tokio::task::spawn_blocking;

use crate::OnDemand;

/// A larger copy is not written twice, and pushes nothing out of the cache. Its readers may then have
/// the source send a part of it again.
const MAX_THROUGH_CACHE: u64 = 2 << 30;

struct Copying {
    mirror: OnDemand,
    version: (ShareId, Hash),
    fits: bool,
    is_in_use: bool,
}

impl OnDemand {
    /// For a copy of `bytes` of a version. `is_in_use` says whether a holder's capability names that.
    pub fn beside_copy(
        &self,
        version: (ShareId, Hash),
        bytes: u64,
        is_in_use: bool,
    ) -> Arc<dyn Alongside> {
        let fits = bytes <= MAX_THROUGH_CACHE.min(self.0.fetches.cache.max_bytes() / 4);
        self.0.appointments.with_activity(version.0, |it| *it.copying.lock() = Some(version.1));
        Arc::new(Copying { mirror: self.clone(), version, fits, is_in_use })
    }

    /// The full copy of `share` has caught up, so the cache need no longer stand in for it.
    pub fn on_copied(&self, share: ShareId) {
        let stood_in = self.0.appointments.with_activity(share, |it| {
            it.copying.lock().take();
            it.stands_in.swap(false, Relaxed)
        });
        if stood_in == Some(true) {
            self.0.appointments.tidy_soon();
        }
    }
}

impl Copying {
    fn passes_through(&self) -> bool {
        let appointments = &self.mirror.0.appointments;
        let has_readers = appointments.with_activity(self.version.0, |it| {
            it.stands_in.fetch_or(self.fits && self.is_in_use, Relaxed) || self.is_in_use
        });
        self.fits && has_readers == Some(true)
    }

    async fn held(&self, operation: &Operation) -> Option<bytes::Bytes> {
        let (fetches, version) = (self.mirror.0.fetches.clone(), self.version);
        if !fetches.holds(version, operation) {
            return None;
        }
        let operation = operation.clone();
        let answer = move || {
            let mut body = Vec::new();
            fetches
                .cache
                .answer(version, &operation, Wait::Yes, &mut body)
                .ok()
                .map(|()| body.into())
        };
        spawn_blocking(answer).await.ok()?
    }
}

impl Alongside for Copying {
    fn concerns(&self, path: &SharePath) -> bool {
        self.passes_through() || self.mirror.0.fetches.knows(self.version, path)
    }

    fn read<'a>(&'a self, operation: &'a Operation, fetch: Reply<'a>) -> Reply<'a> {
        Box::pin(async move {
            let (inner, version) = (&self.mirror.0, self.version);
            inner.fetches.awaited(version, operation).await;
            if let Some(body) = self.held(operation).await {
                return Ok(body);
            }
            let fetcher = inner.appointments.fetcher(version.0).filter(|_| self.passes_through());
            let Some(fetcher) = fetcher else { return fetch.await };
            let _claim = inner.fetches.claim(version, operation);
            let body = fetch.await?;
            if let Ok(arrived) = Arrived::verify(version, operation, None, body.clone()) {
                fetcher.while_open(|| inner.fetches.cache.keep(arrived)).ok();
            }
            Ok(body)
        })
    }
}
