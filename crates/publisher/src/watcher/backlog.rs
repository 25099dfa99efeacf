//! What a watch has yet to publish, when it tries again, and when that is trouble. It does no I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use countdown_model::{Backoff, SharePath};

/// How long to wait before looking again at what could not be published, unless something changes.
const RETRY: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(30));
/// Longer than an election, or than swapping a folder takes.
const FAILING_TOO_LONG: Duration = Duration::from_secs(10);
/// Beyond the time that a file has to rest.
const UNFINISHED_TOO_LONG: Duration = Duration::from_secs(10 * 60);

pub struct Backlog {
    changed: BTreeSet<SharePath>,
    /// Whether any of them came after the last attempt.
    has_news: bool,
    /// The files that are being written, and since when.
    unfinished: BTreeMap<SharePath, Instant>,
    /// Since when every attempt has failed, and why the last one did.
    failing: Option<(Instant, String)>,
    backoff: Backoff,
    retry: Option<Instant>,
}

impl Default for Backlog {
    fn default() -> Self {
        Self {
            changed: BTreeSet::new(),
            has_news: false,
            unfinished: BTreeMap::new(),
            failing: None,
            backoff: RETRY,
            retry: None,
        }
    }
}

impl Backlog {
    pub fn add(&mut self, changed: Vec<SharePath>) {
        self.has_news |= !changed.is_empty();
        self.changed.extend(changed);
    }

    /// The paths to look at, if it is time for an attempt.
    pub fn due(&self, now: Instant) -> Option<Vec<SharePath>> {
        let is_due = self.has_news || self.retry.is_some_and(|retry| retry <= now);
        is_due.then(|| self.changed.iter().chain(self.unfinished.keys()).cloned().collect())
    }

    /// All that was due is published, except for `unfinished`. The first of those has `rested` by then.
    pub fn published(
        &mut self,
        unfinished: BTreeSet<SharePath>,
        rested: Option<Instant>,
        now: Instant,
    ) {
        let since = |path: SharePath| {
            let since = self.unfinished.get(&path).copied().unwrap_or(now);
            (path, since)
        };
        let unfinished: BTreeMap<_, _> = unfinished.into_iter().map(since).collect();
        let mut backoff = if self.has_news { RETRY } else { self.backoff };
        let retry = (!unfinished.is_empty()).then(|| now + backoff.next_delay());
        let retry = retry.into_iter().chain(rested).min();
        *self = Self { unfinished, backoff, retry, ..Self::default() };
    }

    pub fn failed(&mut self, why: String, now: Instant) {
        let since = self.failing.take().map_or(now, |(since, _)| since);
        (self.failing, self.has_news) = (Some((since, why)), false);
        self.retry = Some(now + self.backoff.next_delay());
    }

    /// Why the share has been behind its folder for too long, if it has. Files may have to `settle`.
    pub fn trouble(&self, settle: Duration, now: Instant) -> Option<String> {
        if let Some((_, why)) = self.failing.as_ref().filter(|it| it.0 + FAILING_TOO_LONG <= now) {
            return Some(format!("cannot publish: {why}"));
        }
        let (path, since) = self.unfinished.iter().min_by_key(|(_, since)| **since)?;
        (*since + settle + UNFINISHED_TOO_LONG <= now).then(|| {
            format!(
                "cannot publish `{path}`, which has been open for writing or changing for over {} \
                 minutes; close it, or exclude it",
                UNFINISHED_TOO_LONG.as_secs() / 60
            )
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MINUTE: Duration = Duration::from_secs(60);

    #[test]
    fn an_unfinished_file_is_looked_at_until_it_is_published_and_named_after_ten_minutes() {
        let (mut backlog, start) = (Backlog::default(), Instant::now());
        let path: SharePath = "movie".parse().unwrap();
        for minutes in 0..10 {
            let now = start + minutes * MINUTE;
            backlog.published([path.clone()].into(), None, now);
            assert_eq!((backlog.due(now), backlog.trouble(Duration::ZERO, now)), (None, None));
            assert_eq!(backlog.due(now + MINUTE), Some(vec![path.clone()]));
        }
        let later = start + 10 * MINUTE;
        assert!(backlog.trouble(Duration::ZERO, later).unwrap().contains("`movie`"));
        backlog.published(BTreeSet::new(), None, later);
        assert_eq!(
            (backlog.due(later + MINUTE), backlog.trouble(Duration::ZERO, later)),
            (None, None)
        );
    }

    #[test]
    fn a_resting_file_is_looked_at_when_its_rest_ends() {
        let (mut backlog, now) = (Backlog::default(), Instant::now());
        let (path, rested) =
            ("frame".parse::<SharePath>().unwrap(), now + Duration::from_millis(1));
        backlog.published([path.clone()].into(), Some(rested), now);
        assert_eq!((backlog.due(now), backlog.due(rested)), (None, Some(vec![path])));
    }

    #[test]
    fn a_failure_loses_no_change_and_is_trouble_only_if_it_lasts() {
        let (mut backlog, start) = (Backlog::default(), Instant::now());
        backlog.add(vec![SharePath::root()]);
        backlog.failed("first".into(), start);
        assert_eq!((backlog.due(start), backlog.trouble(Duration::ZERO, start)), (None, None));
        assert_eq!(backlog.due(start + MINUTE), Some(vec![SharePath::root()]));
        backlog.failed("second".into(), start + MINUTE);
        assert_eq!(
            backlog.trouble(Duration::ZERO, start + MINUTE).unwrap(),
            "cannot publish: second"
        );
    }
}
