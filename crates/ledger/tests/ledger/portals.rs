use countdown_ledger::Ledger;
use countdown_model::command::{Command, Done};
use countdown_model::portal::{Portal, SentFile};
use countdown_model::query::{
    Answer, AuditAction, AuditFilter, AuditRecord, CapState, CapView, Query,
};
use countdown_model::{CapId, GroupId, Hash, Outcome, Refusal};

use crate::world::*;

const SECRET_HASH: Hash = Hash([5; 32]);

fn portal(url: &str, key: u8) -> Portal {
    Portal { url: url.into(), check_key: Hash([key; 32]) }
}

fn make_link(cap: CapId) -> Command {
    Command::MakeLink { cap, secret_hash: SECRET_HASH, label: "producer".into() }
}

fn with_link() -> (World, CapId) {
    let mut world = World::new();
    world.ok("ann", Command::StartPortal(portal("https://a/", 1)));
    let cap = world.grant("ann", 100);
    world.ok("owner", make_link(cap));
    (world, cap)
}

fn linked(world: &World, by: &str) -> Result<CapView, Refusal> {
    let Answer::Capability(view) = world.query(by, Query::Link(SECRET_HASH))? else { panic!() };
    Ok(*view)
}

fn report_of(link: CapId, ids: &[u64]) -> Command {
    let file = |id: &u64| SentFile {
        id: *id,
        link,
        path: "cut.mov".parse().unwrap(),
        hash: Hash([3; 32]),
        bytes: 9,
        in_parts: false,
        unix_ms: 1,
    };
    Command::RecordSent(ids.iter().map(file).collect())
}

fn rows(ledger: &Ledger) -> Vec<AuditRecord> {
    let query = Query::Audit { filter: AuditFilter::default(), cursor: 0 };
    let Ok(Answer::Audit(page)) = ledger.query(key("admin"), &query) else { panic!() };
    page.rows
}

fn deliveries(ledger: &Ledger) -> Vec<(String, u64)> {
    rows(ledger).into_iter().filter_map(|row| Some((row.label?, row.sent?.id))).collect()
}

#[test]
fn a_portal_may_move_but_keeps_the_key_that_checks_its_links() {
    let (mut world, _) = with_link();
    world.ok("ann", Command::StartPortal(portal("https://b/", 2)));
    for bad in ["https://c/\x1b[2J", &"c".repeat(300)] {
        assert!(world.ask("ann", Command::StartPortal(portal(bad, 3))).is_err());
    }
    let found = world.query("owner", Query::Portal(name("ann")));
    assert_eq!(found, Ok(Answer::Portal(portal("https://b/", 1))));
}

#[test]
fn only_the_issuers_side_makes_a_link_and_no_secret_is_taken_over() {
    let (mut world, first) = with_link();
    let (second, elsewhere) = (world.grant("ann", 1), world.grant("bob", 1));
    let mut outcome = |by, cap| world.ask(by, make_link(cap)).unwrap_err().outcome();
    assert_eq!(outcome("ann", second), Outcome::Denied);
    assert_eq!(outcome("owner", elsewhere), Outcome::NotFound);
    assert_eq!(outcome("owner", second), Outcome::BadInput);
    assert_eq!(linked(&world, "ann").unwrap().id, first);
    assert_eq!(linked(&world, "bob"), Err(Refusal::NotYours));
}

#[test]
fn a_link_outlasts_a_renewal_and_ends_with_a_revocation_by_its_first_id() {
    let (mut world, first) = with_link();
    let Done::Renewed { cap, .. } = world.ok("owner", Command::Renew { cap: first }) else {
        panic!()
    };
    let view = linked(&world, "ann").unwrap();
    assert_eq!((view.id, view.state, view.label), (cap, CapState::Live, Some("producer".into())));
    world.revoke(first);
    assert_eq!(linked(&world, "ann").unwrap().state, CapState::Revoked);
}

#[test]
fn a_delivery_is_recorded_once_by_its_portal_alone_and_outlasts_a_restore() {
    let (mut world, link) = with_link();
    let plain = world.grant("ann", 1);
    world.ok("ann", report_of(link, &[1, 2]));
    world.ok("bob", report_of(link, &[7]));
    world.ok("ann", report_of(plain, &[8]));
    world.revoke(link);
    world.ok("ann", report_of(link, &[2, 3]));

    let expected = [1, 2, 3].map(|id| ("producer".to_string(), id));
    let stored = Ledger::read_from(&bytes(&world.ledger)[..]).unwrap();
    assert_eq!(deliveries(&stored), expected);
    let restored = stored.restored_as(GroupId([8; 16]), |_| true);
    assert_eq!(deliveries(&restored), expected);
    let granted = rows(&restored).into_iter().find(|it| it.cap == Some(link)).unwrap();
    assert_eq!((granted.action, granted.label), (AuditAction::Granted, Some("producer".into())));
    assert!(restored.query(key("ann"), &Query::Link(SECRET_HASH)).is_err());
}
