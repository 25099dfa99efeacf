//! What a provisional request issues gives nobody anything until its sender has confirmed it.

use countdown_ledger::Ledger;
use countdown_model::command::{RequestId, RequestName};
use countdown_model::refill::{Report, Verdict};

use super::*;
use crate::teams::{draw, to_crew};

fn request() -> RequestName {
    RequestName::from_random(7)
}

fn confirm() -> Command {
    Command::ConfirmRequest { request: request() }
}

impl World {
    /// Returns the last of the ids.
    fn lend(&mut self, by: &str, command: &Command) -> CapId {
        let id = RequestId { nonce: request().0.get(), ..self.next_request() };
        let Ok(Done::Issued(ids)) = self.send(by, id, command) else { panic!() };
        *ids.last().unwrap()
    }

    fn lists(&self, holder: &str, cap: CapId) -> bool {
        let Ok(Answer::Capabilities(page)) = self.query(holder, Query::Holdings { cursor: 0 })
        else {
            panic!()
        };
        page.rows.iter().any(|it| it.id == cap)
    }
}

#[test]
fn no_kind_of_loan_is_read_listed_passed_on_or_renewed_before_its_own_senders_confirmation() {
    let loans: [fn(CapId) -> Command; 6] = [
        |_| grant(issue(&["bob"], 9)),
        |_| grant(issue(&["bob"; 9], 9)),
        |_| following("bob"),
        |parent| Command::Delegate { parent, issue: issue(&["bob"], 9), pooled: false },
        |parent| Command::Delegate { parent, issue: issue(&["bob"], 9), pooled: true },
        |parent| Command::DelegatePinned { parent, issue: issue(&["bob"], 9), pooled: false },
    ];
    for loan in loans {
        let mut world = World::new();
        world.set_slice(4);
        let parent = world.grant("owner", 100);
        let cap = world.lend("owner", &loan(parent));
        world.ledger = Ledger::read_from(&bytes(&world.ledger)[..]).unwrap();
        world.elect();
        world.ok("bob", confirm());

        assert_eq!(world.refill("p1", Report { want: 5, ..report(cap, 0, 0, 0) }).0, 0);
        assert_eq!(world.refill("p0", report(cap, 0, 0, 1)), (0, Verdict::Parked));
        assert!(!world.lists("bob", cap));
        assert_eq!(world.show(cap).state, CapState::Unconfirmed);
        let pass_on = Command::Delegate { parent: cap, issue: issue(&["cy"], 1), pooled: true };
        for (by, command) in [("bob", pass_on.clone()), ("admin", Command::Renew { cap })] {
            assert_eq!(world.ask(by, command), Err(Refusal::Unconfirmed));
        }

        world.pushes();
        world.ok("owner", confirm());
        assert_eq!(world.pushes(), [("p0", 1, Verdict::Open)]);
        assert!(world.lists("bob", cap));
        world.ok("bob", pass_on);
    }
}

#[test]
fn a_team_draws_on_no_grant_before_its_confirmation() {
    let mut world = World::new();
    world.add_crew();
    let pool = world.lend("owner", &grant(to_crew(9, 1)));
    assert!(world.ask("bob", draw(pool)).is_err() && !world.lists("bob", pool));
    world.ok("owner", confirm());
    world.ok("bob", draw(pool));
}

#[test]
fn a_late_confirmation_revives_nothing() {
    let mut world = World::new();
    let cap = world.lend("owner", &grant(issue(&["bob"], 9)));
    world.refill("p0", report(cap, 0, 0, 1));
    world.ok("owner", Command::RevokeRequest { request: request() });
    world.ok("owner", confirm());
    assert_eq!(world.refill("p0", report(cap, 0, 0, 1)), (0, Verdict::Revoked));
}

#[test]
fn a_former_owner_revokes_what_it_never_confirmed() {
    let mut world = World::new();
    world.ok("owner", change_owners(&["ann"], &[]));
    let cap = world.lend("ann", &grant(issue(&["bob"], 9)));
    world.ok("owner", remove_owner("ann", false));
    world.ok("ann", Command::RevokeRequest { request: request() });
    assert!(!world.is_live(cap));
}
