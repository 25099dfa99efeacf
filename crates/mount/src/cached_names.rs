//! How long the kernel may keep a name, and which names it still keeps.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use fuser::INodeNo;
use parking_lot::Mutex;

use crate::dates::FOLLOWING_TTL;
use crate::views::View;

/// How long the kernel may keep the names and attributes of a pinned capability.
const PINNED_TTL: Duration = Duration::from_secs(365 * 24 * 3600);

/// The names that the kernel still takes for current, with their folders. Oldest first.
#[derive(Default)]
pub struct CachedNames(pub Mutex<VecDeque<(Instant, INodeNo, Box<str>)>>);

impl CachedNames {
    /// Notes that the kernel is given `name`, and returns for how long.
    pub fn give(&self, folder: INodeNo, name: &str, view: &View, newest: &View) -> Duration {
        if view.follows {
            let (now, mut names) = (Instant::now(), self.0.lock());
            while names.pop_front_if(|(given, ..)| now - *given > FOLLOWING_TTL).is_some() {}
            names.push_back((now, folder, name.into()));
        }
        ttl(view, newest)
    }
}

/// How long the kernel may keep what was found in `view`.
pub fn ttl(view: &View, newest: &View) -> Duration {
    match view.follows {
        false => PINNED_TTL,
        true if view.stamp.number == newest.stamp.number => FOLLOWING_TTL,
        true => Duration::ZERO,
    }
}
