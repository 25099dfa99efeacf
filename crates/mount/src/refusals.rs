//! The outcomes as error numbers, and the record of them that a job can ask for.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::mpsc;
use std::time::Duration;

use countdown_model::{Outcome, Refusal, Scope, SharePath};
use fuser::Errno;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// The extended attribute of a mount's top folder that holds its [`Refused`], as JSON.
pub const ATTRIBUTE: &str = "user.countdown.refused";
/// Linux's limit on an attribute.
const MAX_ATTRIBUTE_BYTES: usize = 64 << 10;
/// The most bytes of names that [`Refused::outside`] holds. JSON can make them six times as long.
const MAX_OUTSIDE_BYTES: usize = 6 << 10;
/// A mount whose process is stopped must not keep its folder from being unmounted.
const ANSWER_LIMIT: Duration = Duration::from_secs(5);

/// What a mount has refused since it started. A name that does not exist is no refusal.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Refused {
    pub calls: u64,
    pub latest: Option<Refusal>,
    /// The latest that a program met. That leaves out the kernel's read-ahead.
    #[serde(default)]
    pub needed: Option<Refusal>,
    /// The first names that were sought outside the capability's paths. A program is told that they
    /// do not exist, and the mount cannot know whether they do.
    #[serde(default)]
    pub outside: BTreeSet<SharePath>,
    /// Whether there were more than those.
    #[serde(default)]
    pub has_more_outside: bool,
}

/// A program sees only a number, so the cause and the next step go to the log.
pub struct Refusals {
    scope: Scope,
    refused: Mutex<Refused>,
}

impl Refused {
    /// Asks the mount at `folder`. `None` if its process has died, or is stopped and says nothing.
    pub(crate) fn by(folder: &Path) -> Option<Self> {
        attribute(folder, ATTRIBUTE)
    }
}

impl Refusals {
    pub fn new(scope: Scope) -> Self {
        Self { scope, refused: Mutex::default() }
    }

    /// Notes that a look-up of `path` found nothing.
    pub fn on_missing(&self, path: &SharePath) {
        if self.scope.reveals(path) {
            return;
        }
        let mut refused = self.refused.lock();
        if !refused.outside.contains(path) {
            let bytes: usize =
                refused.outside.iter().chain([path]).map(|it| it.as_str().len()).sum();
            if bytes > MAX_OUTSIDE_BYTES {
                refused.has_more_outside = true;
            } else {
                refused.outside.insert(path.clone());
            }
        }
    }

    /// The number for `refusal`, which is logged unless it is a missing name or a repeat.
    pub fn report(&self, refusal: Refusal, is_needed: bool) -> Errno {
        let errno = errno(refusal.outcome());
        if errno != Errno::ENOENT {
            let mut refused = self.refused.lock();
            refused.calls += 1;
            if is_needed {
                refused.needed = Some(refusal.clone());
            }
            if refused.latest.as_ref() != Some(&refusal) {
                tracing::warn!("{refusal}");
                refused.latest = Some(refusal);
            }
        }
        errno
    }

    pub fn so_far(&self) -> Refused {
        self.refused.lock().clone()
    }

    /// The value of [`ATTRIBUTE`].
    pub fn to_json(&self) -> Vec<u8> {
        serde_json::to_vec(&*self.refused.lock()).expect("it has no map")
    }
}

/// The JSON that the mount at `folder` gives for the extended attribute `name`, if it answers.
pub fn attribute<T: DeserializeOwned>(folder: &Path, name: &str) -> Option<T> {
    // Only `statfs` is sure to be quick. Before an attribute the kernel may ask for the folder's
    // time, which can wait for a peer.
    let (asked, (sender, answer)) = (folder.to_owned(), mpsc::channel());
    std::thread::spawn(move || sender.send(rustix::fs::statfs(asked).ok()?).ok());
    answer.recv_timeout(ANSWER_LIMIT).ok()?;
    let mut value = vec![0; MAX_ATTRIBUTE_BYTES];
    let length = rustix::fs::getxattr(folder, name, &mut value[..]).ok()?;
    serde_json::from_slice(&value[..length]).ok()
}

fn errno(outcome: Outcome) -> Errno {
    match outcome {
        Outcome::BadInput => Errno::EINVAL,
        Outcome::NotFound => Errno::ENOENT,
        Outcome::Denied => Errno::EACCES,
        Outcome::Exhausted => Errno::EDQUOT,
        Outcome::LocalFault | Outcome::Unavailable | Outcome::Corrupt | Outcome::Replaced => {
            Errno::EIO
        }
    }
}
