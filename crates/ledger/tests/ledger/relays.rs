use countdown_model::command::{Command, RunLocation};
use countdown_model::limits::RELAYS;
use countdown_model::query::{Answer, Breadth, Query};
use countdown_model::ways::Ways;
use countdown_model::{Hash, Outcome, SharePath};

use crate::world::*;

fn invite_relay(relay: &str) -> Command {
    let secret_hash = Hash(blake3::hash(&key(relay).0).into());
    Command::InviteRelay { name: name(relay), secret_hash }
}

fn start_relay(address: &str) -> Command {
    Command::StartRelay { address: address.into() }
}

fn with_relay() -> World {
    let mut world = World::new();
    world.ok("admin", invite_relay("relay"));
    world.ok("relay", Command::Join { secret: key("relay").0 });
    world
}

fn listed(world: &World) -> Vec<String> {
    let Ok(Answer::Relays(relays)) = world.query("ann", Query::Relays) else { panic!() };
    relays.into_iter().map(|relay| relay.endpoint.address).collect()
}

#[test]
fn only_a_device_that_an_administrator_invited_as_a_relay_is_listed_and_until_its_removal() {
    let mut world = with_relay();
    assert_eq!(world.ask("ann", invite_relay("other")).unwrap_err().outcome(), Outcome::Denied);
    assert_eq!(world.ask("ann", start_relay("a:1")).unwrap_err().outcome(), Outcome::Denied);
    assert!(world.ask("admin", invite_relay("ann")).is_err() && listed(&world).is_empty());
    for bad in ["", "a:1 b:1", "relayed", "x@a:1", &"a".repeat(300)] {
        assert!(world.ask("relay", start_relay(bad)).is_err(), "{bad}");
    }
    world.ok("relay", start_relay("a:1"));
    world.ok("relay", start_relay("b:1"));
    assert_eq!(listed(&world), ["b:1"]);

    world.ok("admin", remove("relay", false));
    let secret_hash = Hash(blake3::hash(&key("namesake").0).into());
    world.ok("admin", Command::Invite { name: name("relay"), secret_hash, admin: false });
    world.ok("namesake", Command::Join { secret: key("namesake").0 });
    assert!(world.ask("namesake", start_relay("c:1")).is_err() && listed(&world).is_empty());
}

#[test]
fn a_withdrawn_invitation_frees_its_place_among_the_relays() {
    let mut world = World::new();
    for number in 0..RELAYS {
        world.ok("admin", invite_relay(&format!("relay-{number}")));
    }
    assert!(world.ask("admin", invite_relay("last")).is_err());
    world.ok("admin", remove("relay-7", false));
    world.ok("admin", invite_relay("last"));
}

#[test]
fn routes_name_the_relays_that_the_group_has_when_they_are_asked_for() {
    let mut world = with_relay();
    let Ok(Answer::Device(owner)) = world.query("owner", Query::Myself) else { panic!() };
    let location = RunLocation { machine: Hash([9; 32]), boot: Hash([9; 32]), lock: Hash([9; 32]) };
    let address = "laptop:1 relayed".into();
    world.ok("owner", Command::StartRun { previous: owner.run, location, address });
    let cap = world.grant("ann", 9);
    let ways = |world: &World| {
        let routes = world
            .query("ann", Query::Routes { cap, path: SharePath::root(), breadth: Breadth::Usual });
        let Ok(Answer::Routes(routes)) = routes else { panic!() };
        let owner = routes.mirrors.iter().find(|it| it.name == name("owner")).unwrap();
        Ways::of(&owner.endpoint.address)
    };
    assert_eq!(ways(&world).to_string(), "laptop:1");
    world.ok("relay", start_relay("a:1"));
    assert_eq!(ways(&world).to_string(), format!("laptop:1 {}@a:1", key("relay")));
}
