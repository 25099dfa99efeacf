//! Makes rclone fail where it would skip a file, or cut one short.
//!
//! rclone sends a HEAD for each name on a folder's page. It drops the name without a word if that
//! HEAD fails, and its caching mount stops each read at the size that the HEAD gave.

use std::num::NonZeroUsize;
use std::time::SystemTime;

use axum::http::request::Parts;
use axum::http::{Method, header};
use axum::response::{IntoResponse, Redirect, Response};
use countdown_model::{Outcome, Refusal, SharePath};
use headers::{ContentLength, HeaderMapExt, LastModified};
use lru::LruCache;
use parking_lot::Mutex;
use percent_encoding::percent_decode_str;

use crate::tools::is_rclone;

const MAX_FILES: NonZeroUsize = NonZeroUsize::new(262_144).unwrap();
/// The query of the URL that stands in for a file whose HEAD was refused.
const STAND_IN: &str = "refused";
/// The mount cuts a file that is longer than it was told, but fails at a shorter one. From 250 MiB
/// on, a copy empties the old file before it sends a GET.
const STAND_IN_BYTES: u64 = 200 << 20;

/// What rclone was last told of each URL.
pub struct RcloneSizes(Mutex<LruCache<[u8; 16], Told>>);

#[derive(Clone, Copy)]
enum Told {
    Size(u64),
    StandIn,
}

impl Default for RcloneSizes {
    fn default() -> Self {
        Self(Mutex::new(LruCache::sparse(MAX_FILES)))
    }
}

impl RcloneSizes {
    /// Gives `reply`, unless that refuses rclone's HEAD of what may be a file. rclone is then sent
    /// to a stand-in, so it keeps the name and meets the refusal at its GET.
    ///
    /// rclone also probes the top of a copy with a HEAD. That one follows no redirect, and so takes
    /// no folder for the stand-in.
    pub async fn answer(
        &self,
        request: &Parts,
        reply: impl Future<Output = Result<Response, Refusal>>,
    ) -> Result<Response, Refusal> {
        if request.method != Method::HEAD || !is_rclone(&request.headers) {
            return reply.await;
        }
        if request.uri.query() == Some(STAND_IN) {
            self.0.lock().put(key(request), Told::StandIn);
            let mut stand_in = [(header::CONTENT_LENGTH, STAND_IN_BYTES)].into_response();
            // With no date, `--update` would take any copy for a newer one.
            stand_in.headers_mut().typed_insert(LastModified::from(SystemTime::now()));
            return Ok(stand_in);
        }
        match reply.await {
            Ok(reply) => {
                match reply.headers().typed_get().filter(|_| reply.status().is_success()) {
                    Some(ContentLength(size)) => self.0.lock().put(key(request), Told::Size(size)),
                    None => self.0.lock().pop(&key(request)),
                };
                Ok(reply)
            }
            Err(refusal) if matches!(refusal.outcome(), Outcome::NotFound | Outcome::BadInput) => {
                Err(refusal)
            }
            Err(_) => {
                let name = request.uri.path().rsplit('/').next().unwrap_or_default();
                Ok(Redirect::temporary(&format!("./{name}?{STAND_IN}")).into_response())
            }
        }
    }

    /// Fails if rclone asks for the file `path`, and believes in a size other than `size`.
    pub(crate) fn check(
        &self,
        request: &Parts,
        path: &SharePath,
        size: u64,
    ) -> Result<(), Refusal> {
        if request.method != Method::GET || !is_rclone(&request.headers) {
            return Ok(());
        }
        let is_wrong = match self.0.lock().get(&key(request)) {
            // The mount always names a range. A copy names none, and checks the size itself.
            Some(Told::Size(told)) => *told != size && request.headers.contains_key(header::RANGE),
            Some(Told::StandIn) => true,
            None => false,
        };
        let why = || format!("rclone has a wrong size for `{path}`; let it list the folder again");
        if is_wrong { Err(Refusal::Mixed(why())) } else { Ok(()) }
    }
}

/// rclone puts `./` before a name that has a colon, but not after a redirect.
fn key(request: &Parts) -> [u8; 16] {
    let path = request.uri.path().replace("/./", "/");
    let hash = blake3::hash(&Vec::from_iter(percent_decode_str(&path)));
    std::array::from_fn(|place| hash.as_bytes()[place])
}
