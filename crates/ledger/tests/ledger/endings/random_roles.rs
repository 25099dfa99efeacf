//! Random gifts, resignations and removals of roles, against the whole history of who gave what.
//!
//! The ledger merges a device's earlier ownerships, and the history does not. So the history gives two
//! bounds: roles that must stay, and roles that must end.

use std::collections::{BTreeMap, BTreeSet};

use countdown_ledger::{Admission, Ledger, Request};
use countdown_model::GroupId;
use countdown_model::command::RequestId;
use countdown_model::query::{DeviceRole, RoleFate};
use proptest::prelude::*;
use proptest::sample::select;

use super::model::Device;
use super::roles::{invite_admin, serves};
use super::*;

const PEOPLE: [Device; 8] = ["admin", "owner", "a", "b", "c", "d", "e", "f"];
const MIRRORS: [Device; 2] = ["m0", "m1"];

#[derive(Clone, Copy, Debug)]
enum Event {
    Add(Device, Device),
    Appoint(Device, Device),
    Resign(Device),
    Remove { by: Device, leaver: Device, heir: Option<Device> },
    Restore,
}

/// One stretch of time in which a device had a role.
#[derive(Debug)]
struct Term {
    role: DeviceRole,
    holder: Device,
    /// Each giver, with the terms by which it could give.
    gifts: Vec<(Device, Vec<usize>)>,
    is_root: bool,
    is_held: bool,
}

struct Play {
    world: World,
    terms: Vec<Term>,
    /// Each removed device, with its heir.
    removed: BTreeMap<Device, Option<Device>>,
    slice: u32,
}

fn event() -> impl Strategy<Value = Event> {
    let person = || select(&PEOPLE[..]);
    let heir = proptest::option::weighted(0.2, person());
    prop_oneof![
        30 => (person(), person()).prop_map(|(by, it)| Event::Add(by, it)),
        4 => (person(), select(&MIRRORS[..])).prop_map(|(by, it)| Event::Appoint(by, it)),
        12 => person().prop_map(Event::Resign),
        6 => (person(), person(), heir).prop_map(|(by, leaver, heir)| Event::Remove { by, leaver, heir }),
        1 => Just(Event::Restore),
    ]
}

proptest! {
    #[test]
    fn a_role_stays_if_a_chain_of_remaining_givers_backs_it_and_ends_if_none_could(
        slice in select(vec![1, 20, 2_048]),
        inviters in prop::array::uniform6(proptest::option::weighted(0.4, 0..6usize)),
        events in prop::collection::vec(event(), 1..120),
    ) {
        let mut play = Play::new(slice, inviters);
        for event in events {
            play.take(event);
        }
        play.world.check();
    }

    #[test]
    fn a_role_that_an_upgrade_or_a_restore_keeps_outlasts_one_who_only_gave_it_again(
        inviters in prop::array::uniform6(proptest::option::weighted(0.4, 0..6usize)),
        events in prop::collection::vec(event(), 1..120),
        distrusted in proptest::option::of(select(&PEOPLE[1..])),
    ) {
        let mut ledger = Play::new(2_048, inviters).world.ledger.rolled_back_to(6);
        for (position, event) in (1_000..).zip(events) {
            let (by, command) = match event {
                Event::Add(by, it) => (by, change_owners(&[it], &[])),
                Event::Resign(it) => (it, change_owners(&[], &[it])),
                Event::Remove { by, leaver, heir } if leaver != "admin" => {
                    (by, heir.map_or(remove(leaver, false), |heir| transfer(leaver, heir)))
                }
                _ => continue,
            };
            let id = RequestId { floor: position, nonce: position };
            let _ = ledger.command(&Request { position, at_unix_ms: 0, by: key(by), id, command });
        }
        if let Some(device) = distrusted {
            ledger = ledger.restore(GroupId([8; 16]), key("admin"), |it| *it != name(device)).unwrap();
        }
        let mut world = World::on(ledger);
        let owners = world.owners("reel");
        world.ok("admin", change_owners(&["ann"], &[]));
        owners.iter().for_each(|owner| _ = world.ok("ann", change_owners(&[owner], &[])));
        world.remove_wholly("admin", "ann").unwrap();
        prop_assert_eq!(world.owners("reel"), owners);
        prop_assert!(world.appointees("ann").iter().all(|it| it.fate == RoleFate::OtherGiver));
    }
}

impl Play {
    /// Those with an inviter are administrators.
    fn new(slice: u32, inviters: [Option<usize>; 6]) -> Self {
        let mut world = World::new();
        world.checked = false;
        world.set_slice(slice);
        let root =
            |role, holder| Term { role, holder, gifts: vec![], is_root: true, is_held: true };
        let terms =
            vec![root(DeviceRole::Administrator, "admin"), root(DeviceRole::Owner, "owner")];
        let mut play = Self { world, terms, removed: BTreeMap::new(), slice };
        let mut admins = vec!["admin"];
        for (device, inviter) in PEOPLE[2..].iter().zip(inviters) {
            let Some(by) = inviter.map(|at| admins[at % admins.len()]) else {
                play.world.admit(device);
                continue;
            };
            invite_admin(&mut play.world, by, device);
            play.give(by, DeviceRole::Administrator, device);
            admins.push(device);
        }
        for mirror in MIRRORS {
            play.world.admit(mirror);
            play.world.open_to_all(mirror);
        }
        play
    }

    fn take(&mut self, event: Event) {
        match event {
            Event::Add(by, it) if self.world.ask(by, change_owners(&[it], &[])).is_ok() => {
                self.give(by, DeviceRole::Owner, it);
            }
            Event::Appoint(by, it) if self.world.ask(by, appoint(it)).is_ok() => {
                self.give(by, DeviceRole::Mirror, it);
            }
            Event::Resign(it) if self.world.ask(it, change_owners(&[], &[it])).is_ok() => {
                if let Some(term) = self.held(DeviceRole::Owner, it) {
                    self.terms[term].is_held = false;
                }
            }
            Event::Remove { by, leaver, heir } if !self.removed.contains_key(leaver) => {
                let done = match heir {
                    Some(heir) => self.world.ask(by, transfer(leaver, heir)).map(drop),
                    None => self.world.remove_wholly(by, leaver),
                };
                done.into_iter().for_each(|()| self.judge(by, leaver, heir));
            }
            Event::Restore => {
                self.world = World::on(self.world.ledger.restored_as(GroupId([8; 16]), |_| true));
                self.world.checked = false;
                self.world.ledger = Ledger::read_from(&bytes(&self.world.ledger)[..]).unwrap();
                self.world.set_slice(self.slice);
            }
            _ => {}
        }
    }

    fn held(&self, role: DeviceRole, holder: Device) -> Option<usize> {
        self.terms.iter().position(|it| it.is_held && (it.role, it.holder) == (role, holder))
    }

    fn give(&mut self, by: Device, role: DeviceRole, holder: Device) {
        let bases = Vec::from_iter(bases_of(role).iter().filter_map(|it| self.held(*it, by)));
        let term = self.held(role, holder).unwrap_or_else(|| {
            self.terms.push(Term { role, holder, gifts: vec![], is_root: false, is_held: true });
            self.terms.len() - 1
        });
        self.terms[term].gifts.push((by, bases));
    }

    fn judge(&mut self, remover: Device, leaver: Device, heir: Option<Device>) {
        self.removed.insert(leaver, heir);
        self.terms.iter_mut().filter(|it| it.holder == leaver).for_each(|it| it.is_held = false);
        if !self.terms.iter().any(|it| it.is_held && it.role == DeviceRole::Owner) {
            self.give(remover, DeviceRole::Owner, heir.unwrap_or(remover));
            // The share closes, and its mirrors end with it.
            let mirrors = self.terms.iter_mut().filter(|it| it.role == DeviceRole::Mirror);
            mirrors.filter(|_| heir.is_none()).for_each(|it| it.is_held = false);
        }
        let removers = |it: &Term| it.is_held && it.holder == remover;
        let backed = self.backed(false, removers);
        let has_owner = backed.iter().map(|at| &self.terms[*at]).any(is_owner);
        let kept = self.world.appointees(leaver);
        for kept in kept.iter().filter(|it| it.role != DeviceRole::Mirror) {
            let holder = *PEOPLE.iter().find(|it| name(it) == kept.device).unwrap();
            match kept.fate {
                RoleFate::Remover => self.keep_for_remover(kept.role, holder, leaver),
                RoleFate::LastOwner => {
                    assert!(!has_owner, "{holder} was kept beside another owner");
                    let term = self.held(kept.role, holder).unwrap();
                    self.terms[term].is_root = true;
                }
                _ => {}
            }
        }
        let is_only_copy = |mirror: &Device| {
            kept.iter().any(|it| it.device == name(mirror) && it.fate == RoleFate::OnlyCopy)
        };
        for mirror in MIRRORS.into_iter().filter(is_only_copy) {
            // No mirror has reported a copy, so nothing is lost.
            let dismiss = Command::Dismiss { share: name("reel"), peer: name(mirror) };
            self.world.ok(&self.world.owners("reel")[0], dismiss);
        }
        let (must_stay, may_stay) = (backed, self.backed(true, |_| false));
        for at in Vec::from_iter((0..self.terms.len()).filter(|at| self.terms[*at].is_held)) {
            let (term, stays) = (&self.terms[at], self.has_role(&self.terms[at]));
            assert!(stays || !must_stay.contains(&at), "{term:?} ended: {:#?}", self.terms);
            assert!(!stays || may_stay.contains(&at), "{term:?} stays: {:#?}", self.terms);
            self.terms[at].is_held = stays;
        }
        assert!(self.terms.iter().any(is_owner));
    }

    fn keep_for_remover(&mut self, role: DeviceRole, remover: Device, leaver: Device) {
        let term = self.held(role, remover).unwrap();
        if role == DeviceRole::Owner {
            return self.give(remover, role, remover);
        }
        let leavers = self.terms.iter().find(|it| (it.role, it.holder) == (role, leaver));
        let gifts = leavers.map(|it| it.gifts.clone()).unwrap_or_default();
        self.terms[term].gifts.extend(gifts);
        self.terms[term].is_root = !self.backed(false, |_| false).contains(&term);
    }

    /// The terms that chains lead to. With `is_lax` a gift may rest on any of its giver's terms, and
    /// not only on those in which it was given.
    fn backed(&self, is_lax: bool, is_spared: impl Fn(&Term) -> bool) -> BTreeSet<usize> {
        let mut backed = BTreeSet::new();
        loop {
            let backs = |role, (giver, bases): &(Device, Vec<usize>)| {
                let could_give = |at: &usize| {
                    self.terms[*at].holder == *giver
                        && bases_of(role).contains(&self.terms[*at].role)
                };
                match self.removed.contains_key(giver) {
                    true => self.has_living_heir(giver),
                    false if is_lax => backed.iter().any(could_give),
                    false => bases.iter().any(|at| backed.contains(at)),
                }
            };
            let terms = self.terms.iter().enumerate().filter(|(_, it)| {
                it.is_root || is_spared(it) || it.gifts.iter().any(|gift| backs(it.role, gift))
            });
            let next = BTreeSet::from_iter(terms.map(|(at, _)| at));
            if next == backed {
                return backed;
            }
            backed = next;
        }
    }

    fn has_living_heir(&self, device: Device) -> bool {
        self.removed.get(device).is_none_or(|heir| heir.is_some_and(|it| self.has_living_heir(it)))
    }

    fn has_role(&self, &Term { role, holder, .. }: &Term) -> bool {
        match role {
            DeviceRole::Administrator => {
                self.world.ledger.admission(key(holder)) == Admission::Admin
            }
            DeviceRole::Owner => self.world.owners("reel").iter().any(|it| it == holder),
            DeviceRole::Mirror => serves(&self.world, holder).0,
            DeviceRole::Manager => false,
        }
    }
}

fn is_owner(term: &Term) -> bool {
    term.is_held && term.role == DeviceRole::Owner
}

/// The roles by which a device may give `role`.
fn bases_of(role: DeviceRole) -> &'static [DeviceRole] {
    match role {
        DeviceRole::Administrator | DeviceRole::Manager => &[DeviceRole::Administrator],
        DeviceRole::Owner => &[DeviceRole::Administrator, DeviceRole::Owner],
        DeviceRole::Mirror => &[DeviceRole::Owner],
    }
}
