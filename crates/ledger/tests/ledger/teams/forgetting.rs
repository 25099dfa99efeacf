//! What is left of a member once more than 100,000 others have been removed after it.

use countdown_ledger::{Admission, Ledger};
use countdown_model::GroupId;
use countdown_model::query::AuditFilter;
use countdown_model::team::key_of_forgotten;

use super::*;

fn come_and_go(world: &mut World, device: &str, secret: u8, pool: Option<CapId>) {
    world.ok(device, join(secret));
    pool.into_iter().for_each(|pool| _ = world.leaf(device, pool));
    world.ok(device, Command::Team(TeamCommand::Leave));
}

#[test]
fn a_forgotten_member_keeps_its_name_in_the_trail_and_its_reads_in_its_team() {
    let mut world = with_crew();
    let pool = world.grant_to_crew(1_000, 16);
    world.ok("admin", add_team("quiet", None));
    world.ok("admin", invite_to("quiet", 2, 1));
    come_and_go(&mut world, "artist", 2, None);
    world.ok("admin", remove("cy", false));
    world.ok("ann", invite_to("crew", 1, 200_000));
    ["reader", "publisher"].into_iter().for_each(|device| _ = world.ok(device, join(1)));
    let leaf = world.leaf("reader", pool);
    let asked = |served, returned, need| report(leaf, served, returned, need);
    let (granted, _) = world.refill(PEERS[0], asked(0, 0, 3));
    world.refill(PEERS[0], asked(3, granted - 3, 0));
    let version = countdown_model::command::Version { root: Hash([2; 32]), files: 1, bytes: 1 };
    world.ok("publisher", Command::Publish { share: name("own"), version });
    ["crew-1", "crew-2"].into_iter().for_each(|it| _ = world.ok("admin", remove(it, false)));
    world.checked = false;
    (0..190_000).for_each(|number| come_and_go(&mut world, &number.to_string(), 1, Some(pool)));

    let restored = world.ledger.restore(GroupId([8; 16]), key("admin"), |_| true).unwrap();
    for ledger in [&world.ledger, &restored] {
        let ledger = Ledger::read_from(&bytes(ledger)[..]).unwrap();
        assert_eq!(ledger.admission(key("reader")), Admission::Stranger);
        for kept in ["artist", "cy", "publisher", "189999"] {
            assert_eq!(ledger.admission(key(kept)), Admission::Removed, "{kept}");
        }
        let ask = |query| ledger.query(key("admin"), &query).unwrap();
        let filter = AuditFilter { cap: Some(leaf), ..AuditFilter::default() };
        let Answer::Audit(trail) = ask(Query::Audit { filter, cursor: 0 }) else { panic!() };
        assert_eq!(
            (&trail.rows[0].by, &trail.rows[0].team),
            (&Some(name("crew-1")), &Some(crew()))
        );
        let Answer::Usage(usage) = ask(Query::Usage { cursor: 0 }) else { panic!() };
        let past = usage.rows.iter().find(|it| it.key == key_of_forgotten(&crew())).unwrap();
        assert_eq!((past.device.as_str(), past.own.served), ("crew.past", 3));
        assert_eq!(usage.rows.iter().map(|it| it.own.served).sum::<u64>(), 3);
        let Answer::KeyList(removed) = ask(Query::RemovedKeys { cursor: 0 }) else { panic!() };
        assert_eq!(removed.kept, 160_004..190_005);
    }
    world.refusal_is(Outcome::Denied, "reader", draw(pool));
    assert_eq!(world.ok("reader", join(1)), Done::Joined(name("crew-190003")));
}
