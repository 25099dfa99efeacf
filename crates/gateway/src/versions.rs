//! Answers each request from one version, and lets a reader stay in it for further requests.
//!
//! A following capability's reply names its version in `Countdown-Version`. A request that sends
//! that back is answered from the same version, or refused.

use std::borrow::Cow;
use std::num::NonZeroUsize;

use axum::http::request::Parts;
use axum::http::{HeaderMap, HeaderName};
use axum::response::Response;
use countdown_client::{BlockReader, Capability};
use countdown_model::Refusal;
use countdown_model::limits::FOLLOWED_VERSIONS;
use lru::LruCache;
use parking_lot::Mutex;

pub const VERSION: HeaderName = HeaderName::from_static("countdown-version");
const MAX_ANSWERED: NonZeroUsize = NonZeroUsize::new(FOLLOWED_VERSIONS).unwrap();
const MAX_WANTED: NonZeroUsize = NonZeroUsize::new(64).unwrap();

/// The versions that a request may name.
pub struct Versions {
    /// Those that requests were last answered from. Nothing is read through these handles.
    answered: Mutex<LruCache<u64, Capability>>,
    /// Those that requests last named, with their listings.
    wanted: Mutex<LruCache<u64, Capability>>,
}

/// The version of one request, once it is chosen.
pub struct Choice<'a> {
    versions: &'a Versions,
    blocks: &'a BlockReader,
    wanted: Option<u64>,
    /// Whether the request names the bytes that it wants, so that any version with them will do.
    has_hash: bool,
    used: Mutex<Option<u64>>,
}

impl Versions {
    pub fn new() -> Self {
        let [answered, wanted] =
            [MAX_ANSWERED, MAX_WANTED].map(|most| Mutex::new(LruCache::sparse(most)));
        Self { answered, wanted }
    }

    pub fn choice<'a>(
        &'a self,
        blocks: &'a BlockReader,
        request: &Parts,
    ) -> Result<Choice<'a>, Refusal> {
        let wanted = request.headers.get(VERSION).map(|value| {
            let number = value.to_str().ok().and_then(|text| text.parse().ok());
            number.ok_or_else(|| Refusal::BadInput("Countdown-Version is not a number".into()))
        });
        let has_hash = request.uri.query().is_some_and(|query| query.starts_with("hash="));
        Ok(Choice {
            versions: self,
            blocks,
            wanted: wanted.transpose()?,
            has_hash,
            used: Mutex::new(None),
        })
    }
}

impl Choice<'_> {
    /// Runs `work` in the version that the request names, or else in the newest that peers have.
    pub async fn answer<F: Future<Output = Result<Response, Refusal>>>(
        &self,
        work: impl Fn(BlockReader) -> F,
    ) -> Result<Response, Refusal> {
        let capability = match self.wanted {
            Some(number) => Cow::Owned(self.version(number).await?),
            None => Cow::Borrowed(self.blocks.capability()),
        };
        let in_version = |fixed: Cow<'_, Capability>| {
            if let Some(number) = fixed.version() {
                *self.used.lock() = Some(number);
                // Otherwise each old version would keep its listings in memory.
                self.versions.answered.lock().get_or_insert(number, || fixed.with_empty_caches());
            }
            work(self.blocks.over(fixed.into_owned()))
        };
        match capability.in_one_version(&in_version).await {
            Err(Refusal::Replaced(_) | Refusal::Pruned(_))
                if self.has_hash && self.wanted.is_some() =>
            {
                self.blocks.capability().in_one_version(&in_version).await
            }
            reply => reply,
        }
    }

    /// Names the version in a reply. A refusal has one too, since absence is a fact of a version.
    pub fn tell(&self, headers: &mut HeaderMap) {
        headers.extend(self.used.lock().map(|number| (VERSION, number.into())));
    }

    async fn version(&self, number: u64) -> Result<Capability, Refusal> {
        let newest = self.blocks.capability().fixed().await?;
        if newest.version() == Some(number) {
            return Ok(newest);
        }
        let Versions { answered, wanted } = self.versions;
        let begin = || answered.lock().get(&number).map(Capability::with_empty_caches).ok_or(());
        let kept = wanted.lock().try_get_or_insert(number, begin).ok().cloned();
        kept.or(self.has_hash.then_some(newest)).ok_or_else(|| {
            Refusal::Mixed(format!("the share has moved on from version {number}; start again"))
        })
    }
}
