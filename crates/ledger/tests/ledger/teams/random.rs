//! Random admissions, draws and endings, beside a model that knows only who is in and who may read.

use std::collections::{BTreeMap, BTreeSet};

use countdown_ledger::{Admission, Ledger};
use countdown_model::command::Version;
use countdown_model::query::CapState;
use countdown_model::{GroupId, InvitationId};
use proptest::prelude::*;
use proptest::sample::{Index, select};

use super::*;

const KEYS: [&str; 9] = ["ann", "bob", "cy", "a", "b", "c", "d", "e", "f"];
const LIMIT: usize = 4;

type Key = &'static str;

#[derive(Clone, Debug)]
enum Act {
    Invite(Option<Key>, u32),
    Cancel(Index),
    Join(Key, Index),
    PutIn(Key),
    TakeOut(Key),
    MakeManager(Key),
    Remove(Option<Key>, Key),
    Leave(Key),
    Grant,
    Renew(Index),
    Draw(Key, Index),
    RevokeHolder(Key),
    /// Removes the team, and adds another of that name.
    Replace,
    /// Restores a backup, and trusts all but this device.
    Restore(Key),
}

#[derive(Default)]
struct Model {
    names: BTreeMap<Key, Name>,
    removed: BTreeSet<Key>,
    members: BTreeSet<Key>,
    /// The members that a restore did not trust.
    suspended: BTreeSet<Key>,
    managers: BTreeSet<Key>,
    /// The maker and the uses left, by secret.
    invitations: Vec<(Option<Key>, u32)>,
    /// Each with those who have lost it, or `None` once it has ended.
    pools: Vec<(CapId, Option<BTreeSet<Key>>)>,
    /// Each with its member and pool, and whether it is live.
    leaves: BTreeMap<CapId, (Key, CapId, bool)>,
}

proptest! {
    #[test]
    fn only_present_members_are_admitted_and_can_read(
        slice in select(vec![1, 2_048]),
        acts in prop::collection::vec(act(), 1..80),
    ) {
        let (mut world, mut model) = (World::new(), Model::default());
        world.set_slice(slice);
        model.names.extend(HOLDERS.map(|it| (it, name(it))));
        world.ok("admin", add_team("crew", Some(LIMIT as u32)));
        for act in [Act::Invite(None, 3), Act::Grant].into_iter().chain(acts) {
            model.take(&mut world, act);
            world.ledger = Ledger::read_from(&bytes(&world.ledger)[..]).unwrap();
            model.compare(&world);
        }
    }
}

fn act() -> impl Strategy<Value = Act> {
    let (key, index) = (|| select(&KEYS[..]), any::<Index>);
    let by = || prop::option::of(key());
    prop_oneof![
        4 => (by(), 1..4u32).prop_map(|(by, uses)| Act::Invite(by, uses)),
        1 => index().prop_map(Act::Cancel),
        8 => (key(), index()).prop_map(|(key, at)| Act::Join(key, at)),
        3 => key().prop_map(Act::PutIn),
        1 => key().prop_map(Act::TakeOut),
        4 => key().prop_map(Act::MakeManager),
        2 => (by(), key()).prop_map(|(by, key)| Act::Remove(by, key)),
        1 => key().prop_map(Act::Leave),
        2 => Just(Act::Grant),
        1 => index().prop_map(Act::Renew),
        16 => (key(), index()).prop_map(|(key, at)| Act::Draw(key, at)),
        2 => key().prop_map(Act::RevokeHolder),
        1 => prop_oneof![Just(Act::Replace), key().prop_map(Act::Restore)],
    ]
}

/// Sends the command, which must succeed just if it `is_allowed`.
fn expect(world: &mut World, by: Option<Key>, command: Command, is_allowed: bool) -> Option<Done> {
    let result = world.ask(by.unwrap_or("admin"), command.clone());
    assert_eq!(result.is_ok(), is_allowed, "{by:?} sent {command:?}, and got {result:?}");
    result.ok()
}

impl Model {
    /// Gives `None` if the act is refused.
    fn take(&mut self, world: &mut World, act: Act) -> Option<()> {
        let may_manage = |by: Option<Key>| by.is_none_or(|it| self.managers.contains(it));
        let has_room = self.members.len() < LIMIT;
        match act {
            Act::Invite(by, uses) => {
                let command = invite_to("crew", self.invitations.len() as u8, uses);
                expect(world, by, command, may_manage(by))?;
                self.invitations.push((by, uses));
            }
            Act::Cancel(at) => {
                let at = at.index(self.invitations.len());
                let command =
                    TeamCommand::Cancel { invitation: InvitationId::of(hash_of(at as u8)) };
                let was_open = std::mem::take(&mut self.invitations[at].1) > 0;
                expect(world, None, Command::Team(command), was_open)?;
            }
            Act::Join(key, _) if self.names.contains_key(key) => {}
            Act::Join(key, at) => {
                let at = at.index(self.invitations.len());
                let is_open = has_room && self.invitations[at].1 > 0;
                let Done::Joined(name) = expect(world, Some(key), join(at as u8), is_open)? else {
                    panic!("it has not joined")
                };
                assert!(!self.names.values().any(|it| *it == name));
                self.invitations[at].1 -= 1;
                self.names.insert(key, name);
                self.members.insert(key);
            }
            Act::PutIn(key) => {
                let fits = self.is_present(key) && (has_room || self.members.contains(key));
                expect(world, None, add_member(self.name(key)), fits)?;
                self.suspended.remove(key);
                self.members.insert(key);
            }
            Act::TakeOut(key) => {
                expect(world, None, take_out(self.name(key)), self.is_present(key))?;
                self.drop_from_team(key);
            }
            Act::MakeManager(key) => {
                let outside = !self.members.contains(key);
                assert!(outside || world.ask("admin", add_manager(self.name(key), true)).is_err());
                expect(world, None, add_manager(self.name(key), outside), self.is_present(key))?;
                // That adds a member again, as `PutIn` does.
                self.suspended.remove(key);
                self.managers.insert(key);
            }
            Act::Remove(_, key) if self.removed.contains(key) => {}
            Act::Remove(by, key) => {
                let is_within = by.is_none() || (self.members.contains(key) && by != Some(key));
                let may = may_manage(by) && is_within && self.is_present(key);
                expect(world, by, remove(self.name(key), false), may)?;
                self.remove(key);
            }
            Act::Leave(key) => {
                expect(world, Some(key), Command::Team(TeamCommand::Leave), self.is_present(key))?;
                self.remove(key);
            }
            Act::Grant => self.pools.push((world.grant_to_crew(9, 1), Some(BTreeSet::new()))),
            Act::Renew(at) => self.renew(world, at)?,
            Act::Draw(key, at) => self.draw(world, key, at)?,
            Act::RevokeHolder(key) => self.revoke_holder(world, key)?,
            Act::Replace => self.replace(world),
            Act::Restore(key) => self.restore(world, key),
        }
        Some(())
    }

    fn draw(&mut self, world: &mut World, key: Key, at: Index) -> Option<()> {
        let (pool, lost) = at.get(&self.pools);
        let may = self.members.contains(key)
            && !self.suspended.contains(key)
            && lost.as_ref().is_some_and(|it| !it.contains(key));
        let Done::Issued(ids) = expect(world, Some(key), draw(*pool), may)? else {
            panic!("no leaf")
        };
        self.leaves.insert(ids[0], (key, *pool, true));
        assert_eq!(self.leaves.values().filter(|it| **it == (key, *pool, true)).count(), 1);
        Some(())
    }

    fn renew(&mut self, world: &mut World, at: Index) -> Option<()> {
        let (old, lost) = at.get_mut(&mut self.pools);
        let (old, lost) = (*old, lost.take());
        let done = expect(world, None, Command::Renew { cap: old }, lost.is_some())?;
        let Done::Renewed { cap, .. } = done else { panic!("it was not renewed") };
        self.leaves.values_mut().for_each(|it| it.2 &= it.1 != old);
        self.pools.push((cap, lost));
        Some(())
    }

    fn revoke_holder(&mut self, world: &mut World, key: Key) -> Option<()> {
        world.ok("owner", Command::RevokeHolder { holder: self.names.get(key)?.clone() });
        self.leaves.values_mut().for_each(|it| it.2 &= it.0 != key);
        for lost in self.pools.iter_mut().filter_map(|it| it.1.as_mut()) {
            lost.extend(self.members.get(key).filter(|it| !self.suspended.contains(**it)));
        }
        Some(())
    }

    fn replace(&mut self, world: &mut World) {
        let live = self.leaves.values().filter(|it| it.2).count()
            + self.pools.iter().filter(|it| it.1.is_some()).count();
        let ended = world.team_receipt(remove_crew());
        assert_eq!(
            (ended.devices, ended.receipt.revoked),
            (self.members.len() as u64, live as u64)
        );
        self.members.clone().into_iter().for_each(|key| self.remove(key));
        self.managers.clear();
        self.end_pools_and_invitations();
        world.ok("admin", add_team("crew", Some(LIMIT as u32)));
    }

    fn restore(&mut self, world: &mut World, distrusted: Key) {
        let group = GroupId(u128::from(world.position).to_le_bytes());
        let is_trusted = |it: &Name| Some(it) != self.names.get(distrusted);
        let restored = world.ledger.restore(group, key("admin"), is_trusted).unwrap();
        *world = World { position: world.position, ..World::on(restored) };
        let version = Version { root: Hash([1; 32]), files: 1, bytes: 1 };
        world.ok("owner", Command::Publish { share: name("reel"), version });
        self.managers.remove(distrusted);
        self.suspended.extend(self.members.get(distrusted));
        self.end_pools_and_invitations();
        self.leaves.clear();
    }

    fn end_pools_and_invitations(&mut self) {
        self.pools.iter_mut().for_each(|it| it.1 = None);
        self.invitations.iter_mut().for_each(|it| it.1 = 0);
    }

    fn remove(&mut self, key: Key) {
        self.removed.insert(key);
        self.drop_from_team(key);
    }

    fn drop_from_team(&mut self, key: Key) {
        self.members.remove(key);
        self.managers.remove(key);
        self.invitations.iter_mut().filter(|it| it.0 == Some(key)).for_each(|it| it.1 = 0);
        self.leaves.values_mut().for_each(|it| it.2 &= it.0 != key);
        self.pools.iter_mut().filter_map(|it| it.1.as_mut()).for_each(|lost| _ = lost.remove(key));
    }

    fn name(&self, key: Key) -> &str {
        self.names.get(key).map_or("nobody", Name::as_str)
    }

    fn is_present(&self, key: Key) -> bool {
        self.names.contains_key(key) && !self.removed.contains(key)
    }

    fn compare(&self, world: &World) {
        for it in KEYS {
            let is_member = world.ledger.admission(key(it)) == Admission::Member;
            assert_eq!(is_member, self.is_present(it), "{it}");
        }
        for (leaf, (member, _, is_live)) in &self.leaves {
            assert_eq!(world.show(*leaf).state == CapState::Live, *is_live, "{member}");
        }
        let team = world.teams("admin").pop().unwrap();
        assert_eq!(team.devices as usize, self.members.len());
        assert_eq!(team.managers.len(), self.managers.len());
        let uses_left: u32 = world.invitations("admin").iter().map(|it| it.uses_left).sum();
        assert_eq!(uses_left, self.invitations.iter().map(|it| it.1).sum::<u32>());
    }
}
