//! How long a version can be granted, and what is recorded of its publication.

use countdown_ledger::{Ledger, Request};
use countdown_model::command::{Command, Done, RequestId, Version};
use countdown_model::following::NEWEST;
use countdown_model::history::{Asker, Search, VersionName};
use countdown_model::limits::{FOLLOWED_VERSIONS, KEPT_DAYS, PAGE_ROWS};
use countdown_model::mirror::CopyState;
use countdown_model::query::{Answer, KeptVersion, Query};
use countdown_model::{Hash, Refusal, SharePath};

use crate::copies::report;
use crate::world::{World, bytes, issue, key, name};

const DAY_MS: u64 = 24 * 3600 * 1000;

/// A share whose mirror `p0` completes every version.
struct Show {
    ledger: Ledger,
    position: u64,
    newest: u64,
}

impl Show {
    fn new() -> Self {
        Self { ledger: World::new().ledger, position: 1 << 20, newest: 1 }
    }

    fn ask(&mut self, by: &str, at_unix_ms: u64, command: Command) -> Option<Done> {
        self.position += 1;
        let (position, by) = (self.position, key(by));
        let id = RequestId { floor: position, nonce: position };
        self.ledger.command(&Request { position, at_unix_ms, by, id, command }).ok()
    }

    fn publish(&mut self, count: usize, at_unix_ms: u64) {
        for _ in 0..count {
            self.newest += 1;
            let version = Version { root: root(self.newest), files: 1, bytes: 1 };
            self.ask("owner", at_unix_ms, Command::Publish { share: name("reel"), version })
                .unwrap();
            let own = self.ledger.query(key("p0"), &Query::Appointments { cursor: 0 });
            let Ok(Answer::Appointments(own)) = own else { panic!() };
            self.ask("p0", at_unix_ms, report(own.rows[0].target, CopyState::Complete)).unwrap();
        }
    }

    fn can_grant(&mut self, number: u64) -> bool {
        let (share, root, issue) = (name("reel"), root(number), issue(&["ann"], 1));
        self.ask("owner", 0, Command::GrantVersion { share, root, issue }).is_some()
    }

    fn kept(&self) -> Vec<KeptVersion> {
        let mut kept = Vec::<KeptVersion>::new();
        loop {
            let query =
                Query::KeptVersions { share: name("reel"), after: kept.last().map(|it| it.root) };
            match self.ledger.query(key("owner"), &query) {
                Ok(Answer::KeptVersions(page)) if page.is_empty() => return kept,
                Ok(Answer::KeptVersions(page)) => kept.extend(page),
                other => panic!("{other:?}"),
            }
        }
    }
}

fn root(number: u64) -> Hash {
    Hash(*blake3::hash(&number.to_le_bytes()).as_bytes())
}

#[test]
fn any_number_of_versions_stay_for_a_week_and_are_listed_with_their_publication() {
    let mut show = Show::new();
    show.publish(10, DAY_MS);
    show.publish(2 * PAGE_ROWS, (1 + KEPT_DAYS) * DAY_MS);
    show.ledger = Ledger::read_from(&bytes(&show.ledger)[..]).unwrap();
    let mut kept = show.kept();
    kept.sort_by_key(|it| it.view.unwrap().number);
    assert!(kept.iter().map(|it| it.view.unwrap().number).eq(2..=show.newest));
    let first = kept[0].published.clone().unwrap();
    assert_eq!((first.unix_ms, first.by), (DAY_MS, name("owner")));

    show.publish(10, (1 + KEPT_DAYS) * DAY_MS + 1);
    assert!(!show.can_grant(10), "it was replaced over a week ago");
    assert!(show.can_grant(11), "it is as old, but was replaced only now");
}

#[test]
fn the_latest_versions_stay_however_old_they_are_until_they_are_pruned() {
    let mut show = Show::new();
    show.publish(FOLLOWED_VERSIONS - 1, DAY_MS);
    show.publish(1, 1000 * DAY_MS);
    assert!(show.can_grant(2));
    show.ask("owner", 0, Command::Prune { share: name("reel"), keep: 1 }).unwrap();
    assert!(show.can_grant(2) && !show.can_grant(3), "only the first has a live grant");
}

#[test]
fn a_mirror_holds_a_granted_version_past_its_time_and_that_holds_up_no_other() {
    let mut show = Show::new();
    show.publish(1, DAY_MS);
    assert!(show.can_grant(2));
    show.publish(10, DAY_MS);
    show.publish(2 * FOLLOWED_VERSIONS, (2 + KEPT_DAYS) * DAY_MS);
    assert!(show.can_grant(2) && !show.can_grant(3) && !show.can_grant(11));
}

impl Show {
    fn choose(&self, name: VersionName) -> Result<u64, Refusal> {
        let (share, asker) =
            (crate::world::name("reel"), Asker { device: key("owner"), cap: None });
        match self.ledger.query(asker.device, &Query::Choose { share, asker, name })? {
            Answer::Chosen(chosen) => Ok(chosen.number),
            other => panic!("{other:?}"),
        }
    }
}

#[test]
fn a_tagged_version_never_expires_and_keeps_its_number() {
    let mut show = Show::new();
    show.publish(3, DAY_MS);
    let (share, tag) = (name("reel"), name("review"));
    let command = Command::Tag { share, tag: tag.clone(), number: 2, root: root(2) };
    assert_eq!(show.ask("ann", DAY_MS, command.clone()), None);
    show.ask("owner", DAY_MS, command).unwrap();
    show.publish(2 * FOLLOWED_VERSIONS, (2 + KEPT_DAYS) * DAY_MS);
    show.ledger = Ledger::read_from(&bytes(&show.ledger)[..]).unwrap();
    assert_eq!(
        [VersionName::Tag(tag), VersionName::Number(2)].map(|it| show.choose(it)),
        [Ok(2), Ok(2)]
    );
    assert!(show.choose(VersionName::Number(3)).is_err());
    assert_eq!([2, 3].map(|it| show.can_grant(it)), [true, false]);
    // A prune must not take the forgotten versions for older than that.
    assert!(matches!(show.choose(VersionName::At(DAY_MS - 1)), Err(Refusal::BadInput(_))));
}

#[test]
fn a_date_chooses_the_version_before_the_first_later_one_though_a_clock_went_back() {
    let mut show = Show::new();
    [100, 300, 200, 400].into_iter().for_each(|at| show.publish(1, at));
    let chosen = [99, 100, 250, 300, 999].map(|it| show.choose(VersionName::At(it)).unwrap());
    assert_eq!(chosen, [1, 2, 2, 4, 5]);
}

#[test]
fn only_an_owner_or_a_full_copy_may_search_and_a_holder_only_since_its_grant() {
    let mut show = Show::new();
    show.publish(2, 0);
    let grant =
        Command::GrantVersion { share: name("reel"), root: NEWEST, issue: issue(&["ann"], 1) };
    let Some(Done::Issued(caps)) = show.ask("owner", 0, grant) else { panic!() };
    show.publish(2, 0);
    let search = |by: &str, device: &str, cap| {
        let (asker, paths) = (Asker { device: key(device), cap }, vec![SharePath::root()]);
        let search = Search { share: name("reel"), asker, paths, numbers: 0..u64::MAX, limit: 9 };
        match show.ledger.query(key(by), &Query::History(search.into())).ok()? {
            Answer::History(page) => Some(Vec::from_iter(page.rows.iter().map(|it| it.number))),
            other => panic!("{other:?}"),
        }
    };
    assert_eq!(search("owner", "owner", None), Some(vec![5, 4, 3, 2, 1]));
    assert_eq!(search("p0", "ann", Some(caps[0])), Some(vec![5, 4]));
    for (by, device, cap) in [
        ("ann", "ann", None),
        ("ann", "ann", Some(caps[0])),
        ("ann", "owner", None),
        ("p0", "ann", None),
        ("p0", "bob", Some(caps[0])),
    ] {
        assert_eq!(search(by, device, cap), None, "{by} for {device}");
    }
}
