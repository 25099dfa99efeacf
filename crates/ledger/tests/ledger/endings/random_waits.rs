//! Endings against teams, roles, top-ups, renewals, links and write grants. A wait hears only from the
//! peers that it names. All others stay cut off, and then spend whatever they have.

use std::collections::{BTreeMap, BTreeSet};

use countdown_ledger::Ledger;
use countdown_model::Hash;
use countdown_model::command::Issue;
use countdown_model::portal::Portal;
use countdown_model::refill::Notice;
use countdown_model::team::TeamCommand;
use countdown_model::writing::CREATES;
use proptest::prelude::*;
use proptest::sample::{Index, select};

use super::model::Device;
use super::*;
use crate::peer::Peer;
use crate::teams::{add_member, draw, remove_crew, take_out};

const TEAM: Device = "team:crew";
/// The first three are in the team, which `ann` manages. `dee` is a portal.
const PEOPLE: [Device; 5] = ["ann", "bob", "cy", "dee", "eve"];
const PINNED: Hash = Hash([1; 32]);
const GRANTED: u64 = 20;
const ADDED: u64 = 1_000;

#[derive(Clone, Debug)]
enum Event {
    AddOwner {
        by: Index,
        owner: Device,
    },
    Grant {
        by: Index,
        to: Device,
        root: Hash,
    },
    /// A draw, if the team holds the parent.
    Delegate {
        parent: Index,
        to: Device,
        pooled: bool,
    },
    TopUp {
        by: Index,
        cap: Index,
    },
    Renew(Index),
    /// The peer serves some reads, and asks for more units.
    Read {
        peer: Index,
        cap: Index,
        reads: u64,
        asks: u64,
    },
    Elect,
    End(Ending),
}

#[derive(Clone, Copy, Debug)]
enum Ending {
    Revoke(Index),
    Holder(Device),
    TakeOut(Device),
    Owner(Device),
    Remove { by: Device, device: Device },
    Leave(Device),
    Team,
}

fn event() -> impl Strategy<Value = Event> {
    let (index, person) = (any::<Index>, || select(&PEOPLE[..]));
    let holder = || prop_oneof![2 => person(), 1 => Just(TEAM)];
    let ending = prop_oneof![
        4 => index().prop_map(Ending::Revoke),
        1 => holder().prop_map(Ending::Holder),
        1 => person().prop_map(Ending::TakeOut),
        3 => person().prop_map(Ending::Owner),
        4 => (select(vec!["admin", "ann"]), person()).prop_map(|(by, device)| Ending::Remove { by, device }),
        2 => person().prop_map(Ending::Leave),
        2 => Just(Ending::Team),
    ];
    prop_oneof![
        5 => (index(), person()).prop_map(|(by, owner)| Event::AddOwner { by, owner }),
        5 => (index(), holder(), select(vec![PINNED, NEWEST, CREATES]))
            .prop_map(|(by, to, root)| Event::Grant { by, to, root }),
        8 => (index(), person(), any::<bool>())
            .prop_map(|(parent, to, pooled)| Event::Delegate { parent, to, pooled }),
        8 => (index(), index()).prop_map(|(by, cap)| Event::TopUp { by, cap }),
        3 => index().prop_map(Event::Renew),
        20 => (index(), index(), 0..9u64, 1..48u64)
            .prop_map(|(peer, cap, reads, asks)| Event::Read { peer, cap, reads, asks }),
        1 => Just(Event::Elect),
        3 => ending.prop_map(Event::End),
    ]
}

/// A capability as its users see it: the same one through all its renewals.
#[derive(Clone, Debug)]
struct Access {
    /// The newest is last.
    ids: Vec<CapId>,
    holder: Device,
    /// Who made the grant that it is, or derives from.
    issuer: Device,
    parent: Option<usize>,
    root: Hash,
    /// Who gave the top-ups that still stand. Only grants have any.
    top_ups: Vec<Device>,
    has_lost_top_up: bool,
    /// Of a grant: the reads served in its tree, and the most that there may be.
    served: u64,
    most: u64,
}

/// What the manual says that a command ends.
#[derive(Default)]
struct Ended {
    named: BTreeSet<usize>,
    lowered: BTreeSet<usize>,
}

#[derive(Default)]
struct Model {
    caps: Vec<Access>,
    members: BTreeSet<Device>,
    owners: BTreeSet<Device>,
    /// Of each present or former owner but the first.
    made_owner_by: BTreeMap<Device, Device>,
    /// All that the removals of members have ended.
    with_members: Ended,
}

impl Model {
    fn grant_of(&self, at: usize) -> usize {
        self.caps[at].parent.map_or(at, |parent| self.grant_of(parent))
    }

    fn name(&self, ended: &mut Ended, is_named: impl Fn(usize, &Access) -> bool) {
        for (at, cap) in self.caps.iter().enumerate() {
            if is_named(at, cap) || cap.parent.is_some_and(|it| ended.named.contains(&it)) {
                ended.named.insert(at);
            }
        }
    }

    fn take_back(&mut self, ended: &mut Ended, giver: Device, ends: impl Fn(&Access) -> bool) {
        for (at, cap) in self.caps.iter_mut().enumerate() {
            let came_back = cap.parent.is_some() && [giver, TEAM].contains(&cap.holder);
            if cap.top_ups.contains(&giver) && (cap.issuer != giver || came_back) && ends(cap) {
                cap.top_ups.retain(|it| *it != giver);
                cap.has_lost_top_up = true;
                ended.lowered.insert(at);
            }
        }
    }

    fn end_ownership(&mut self, ended: &mut Ended, device: Device) {
        let (was_owner, is_member) = (self.owners.remove(device), self.members.contains(device));
        let holds = |cap: &Access| cap.holder == device || (cap.holder == TEAM && is_member);
        self.name(ended, |at, cap| {
            let is_own_grant = cap.issuer == device && holds(&self.caps[self.grant_of(at)]);
            (cap.issuer == device && cap.root != PINNED)
                || (cap.holder == device && was_owner && (cap.root == NEWEST || is_own_grant))
        });
        self.take_back(ended, device, |cap| holds(cap) || cap.root != PINNED);
    }

    fn end_roles_given_by(&mut self, ended: &mut Ended, giver: Device) {
        for (owner, _) in self.made_owner_by.clone().into_iter().filter(|it| it.1 == giver) {
            self.end_ownership(ended, owner);
            self.name(ended, |_, cap| cap.issuer == owner);
            self.take_back(ended, owner, |_| true);
            self.end_roles_given_by(ended, owner);
        }
    }

    fn remove(&mut self, ended: &mut Ended, device: Device) {
        self.owners.remove(device);
        self.name(ended, |_, cap| cap.holder == device || cap.issuer == device);
        self.take_back(ended, device, |_| true);
        self.end_roles_given_by(ended, device);
    }

    fn end(&mut self, ending: Ending) -> Ended {
        let mut ended = Ended::default();
        match ending {
            Ending::Revoke(cap) => self.name(&mut ended, |at, _| Some(at) == self.pick(cap)),
            Ending::Holder(holder) => self.name(&mut ended, |_, cap| cap.holder == holder),
            Ending::TakeOut(device) => {
                self.members.remove(device);
                let is_teams = |at| self.caps[self.grant_of(at)].holder == TEAM;
                self.name(&mut ended, |at, cap| cap.holder == device && is_teams(at));
            }
            Ending::Owner(device) => self.end_ownership(&mut ended, device),
            Ending::Remove { device, .. } | Ending::Leave(device) => {
                self.remove(&mut ended, device)
            }
            Ending::Team => {
                for device in self.members.clone().into_iter().chain([TEAM]) {
                    self.remove(&mut ended, device);
                }
            }
        }
        ended
    }

    /// Recent capabilities are the likeliest to be live.
    fn pick(&self, index: Index) -> Option<usize> {
        let count = self.caps.len();
        (count > 0).then(|| count - 1 - index.index(count.min(5)))
    }

    fn id(&self, at: usize) -> CapId {
        *self.caps[at].ids.last().unwrap()
    }
}

struct Play {
    world: World,
    model: Model,
    /// The last one receives.
    peers: Vec<Peer>,
}

proptest! {
    #[test]
    fn no_receipt_is_passed_and_nothing_is_served_after_a_wait(
        slice in select(vec![1, 2_048]),
        events in prop::collection::vec(event(), 40..160),
    ) {
        let mut play = Play::new(slice);
        for event in events {
            play.take(event);
        }
        play.world.checked = true;
        play.world.check();
    }
}

impl Play {
    fn new(slice: u32) -> Self {
        let mut world = World::new();
        world.checked = false;
        ["dee", "eve"].iter().for_each(|device| world.admit(device));
        world.add_crew();
        world.ok("admin", add_member("cy"));
        world.ok(
            "dee",
            Command::StartPortal(Portal { url: "https://a/".into(), check_key: PINNED }),
        );
        world.start("owner", place(1, 1, 1)).unwrap();
        world.ok("owner", Command::Receive { share: name("reel"), scope: Some(scope(&["."])) });
        world.ledger.set_slice(slice);
        let peers =
            ["p0", "p1", "p2", "owner"].map(|name| Peer::new(name, world.runs[name])).into();
        let members = PEOPLE[..3].iter().copied().collect();
        let model = Model { members, owners: ["owner"].into(), ..Model::default() };
        let mut play = Self { world, model, peers };
        play.take(Event::Elect);
        play
    }

    fn take(&mut self, event: Event) -> Option<()> {
        let Self { world, model, .. } = self;
        let owners = Vec::from_iter(model.owners.iter().copied());
        match event {
            Event::AddOwner { by, owner } => {
                (!model.made_owner_by.contains_key(owner)).then_some(())?;
                let by = *by.get(&owners);
                world.ask(by, change_owners(&[owner], &[])).ok()?;
                model.owners.insert(owner);
                model.made_owner_by.insert(owner, by);
            }
            Event::Grant { by, to: holder, root } => {
                let (issuer, to) = (*by.get(&owners), vec![Name::of_holder(holder).unwrap()]);
                let issue = Issue { to, ..issue(&[], GRANTED) };
                let command = Command::GrantVersion { share: name("reel"), root, issue };
                let Done::Issued(ids) = world.ask(issuer, command).ok()? else { panic!() };
                if holder == "dee" && root != CREATES {
                    let secret_hash = Hash([model.caps.len() as u8; 32]);
                    world.ok(
                        issuer,
                        Command::MakeLink { cap: ids[0], secret_hash, label: "".into() },
                    );
                }
                let (parent, top_ups, has_lost_top_up, served) = Default::default();
                let most = GRANTED;
                model.caps.push(Access {
                    ids,
                    holder,
                    issuer,
                    parent,
                    root,
                    top_ups,
                    has_lost_top_up,
                    served,
                    most,
                });
            }
            Event::Delegate { parent, to, pooled } => {
                let at = model.pick(parent)?;
                let (parent, id) = (model.caps[at].clone(), model.id(at));
                let (by, command) = match parent.holder {
                    TEAM => (to, draw(id)),
                    by => (by, Command::Delegate { parent: id, issue: issue(&[to], 15), pooled }),
                };
                let Done::Issued(ids) = world.ask(by, command).ok()? else { panic!() };
                let is_drawn = |it: &&mut Access| {
                    (it.parent, it.holder, parent.holder) == (Some(at), to, TEAM)
                };
                match model.caps.iter_mut().find(is_drawn) {
                    Some(leaf) if leaf.ids.contains(&ids[0]) => {}
                    Some(leaf) => leaf.ids.extend(ids),
                    None => model.caps.push(Access {
                        ids,
                        holder: to,
                        parent: Some(at),
                        top_ups: Vec::new(),
                        ..parent
                    }),
                }
            }
            Event::TopUp { by, cap } => {
                let (by, at) = (*by.get(&owners), model.grant_of(model.pick(cap)?));
                world.ask(by, Command::TopUp { cap: model.id(at), reads: ADDED }).ok()?;
                model.caps[at].top_ups.push(by);
                model.caps[at].most += ADDED;
            }
            Event::Renew(cap) => {
                let at = model.pick(cap)?;
                let done = world.ask("admin", Command::Renew { cap: model.id(at) }).ok()?;
                let Done::Renewed { cap, .. } = done else { panic!() };
                model.caps[at].ids.push(cap);
            }
            Event::Read { peer, cap, reads, asks } => {
                let at = model.pick(cap)?;
                let id = model.id(at);
                let peer = if model.caps[at].root == CREATES { 3 } else { peer.index(3) };
                (model.caps[at].holder != TEAM).then_some(())?;
                self.serve(peer, at, id, reads);
                self.report(peer, vec![id], asks);
            }
            Event::Elect => {
                world.ledger = Ledger::read_from(&bytes(&world.ledger)[..]).unwrap();
                world.elect();
                let epoch = world.leader.epoch();
                for peer in &mut self.peers {
                    peer.hear(&Notice { run: peer.run, epoch, ..Notice::default() });
                }
            }
            Event::End(ending) => self.end(ending)?,
        }
        Some(())
    }

    /// Who sends which command, and what its `--wait` asks.
    fn command(&self, ending: Ending) -> Option<(Device, Command, Option<Query>)> {
        let holder = |it| Name::of_holder(it).unwrap();
        let held_by = |it| Some(Query::OutstandingFor(holder(it)));
        Some(match ending {
            Ending::Revoke(cap) => {
                let cap = self.model.id(self.model.pick(cap)?);
                ("admin", Command::Revoke { cap }, Some(Query::OutstandingUnder(cap)))
            }
            Ending::Holder(it) => {
                ("admin", Command::RevokeHolder { holder: holder(it) }, held_by(it))
            }
            Ending::TakeOut(it) => ("admin", take_out(it), held_by(it)),
            Ending::Owner(it) => ("owner", remove_owner(it, false), None),
            Ending::Remove { by, device } => (by, remove(device, false), held_by(device)),
            Ending::Leave(it) => (it, Command::Team(TeamCommand::Leave), None),
            Ending::Team => ("admin", remove_crew(), held_by(TEAM)),
        })
    }

    fn end(&mut self, ending: Ending) -> Option<()> {
        let ((by, command, wait), were_live) = (self.command(ending)?, self.live());
        let receipt = self.world.ask(by, command).ok()?.receipt_mut().unwrap().outstanding;
        let mut ended = self.model.end(ending);
        for set in [&mut ended.named, &mut ended.lowered] {
            set.retain(|at| were_live.contains(at));
        }
        // What was delegated from those counts, even if it had been revoked before.
        self.model.name(&mut ended, |_, _| false);
        let earlier = &mut self.model.with_members;
        match ending {
            Ending::Remove { device, .. } | Ending::Leave(device)
                if self.model.members.contains(device) =>
            {
                earlier.named.extend(&ended.named);
                earlier.lowered.extend(&ended.lowered);
            }
            Ending::Team => {
                ended.named.extend(&earlier.named);
                ended.lowered.extend(&earlier.lowered);
            }
            _ => {}
        }
        assert!(self.spendable(&ended) <= receipt, "{ending:?} can be read past its receipt");
        if let Some(wait) = wait {
            self.wait(by, wait);
            assert_eq!(self.spendable(&ended), 0, "{ending:?} can be read after its wait");
            for &at in &ended.lowered {
                let cap = &mut self.model.caps[at];
                cap.most = cap.served.max(GRANTED + ADDED * cap.top_ups.len() as u64);
            }
        }
        let live = self.live();
        assert!(live.is_disjoint(&ended.named), "{ending:?} left something live");
        for &at in were_live.difference(&live) {
            let (cap, grant) = (&self.model.caps[at], &self.model.caps[self.model.grant_of(at)]);
            assert!(ended.named.contains(&at) || grant.has_lost_top_up, "{ending:?} ended {cap:?}");
            let is_managers =
                matches!(ending, Ending::Remove { by: "ann", .. }) && ended.named.contains(&at);
            assert!(
                !is_managers || self.model.members.contains(cap.holder),
                "a manager ended {cap:?}"
            );
        }
        Some(())
    }

    fn live(&self) -> BTreeSet<usize> {
        (0..self.model.caps.len()).filter(|at| self.world.is_live(self.model.id(*at))).collect()
    }

    /// What the peers could serve of the named capabilities, and beyond the lowered counts.
    fn spendable(&self, ended: &Ended) -> u64 {
        let Self { model, peers, .. } = self;
        let held = |at: usize| {
            let ids = model.caps[at].ids.iter();
            ids.flat_map(|id| peers.iter().map(|peer| peer.unspent(*id))).sum::<u64>()
        };
        let beyond = |&grant: &usize| {
            let tree = (0..model.caps.len()).filter(|at| model.grant_of(*at) == grant);
            let Access { served, ref top_ups, .. } = model.caps[grant];
            let left = (GRANTED + ADDED * top_ups.len() as u64).saturating_sub(served);
            tree.filter(|at| !ended.named.contains(at)).map(held).sum::<u64>().saturating_sub(left)
        };
        ended.named.iter().copied().map(held).chain(ended.lowered.iter().map(beyond)).sum()
    }

    /// Each peer that the wait names serves half of its units, and gives back the rest.
    fn wait(&mut self, by: Device, query: Query) {
        for _ in 0..20 {
            let Ok(Answer::Outstanding(left)) = self.world.query(by, query.clone()) else {
                panic!()
            };
            if left.outstanding == 0 {
                return;
            }
            let is_first = |it: &Peer| it.name == left.held_by[0].peer.as_str();
            let peer = self.peers.iter().position(is_first).unwrap();
            let ids = Vec::from_iter(self.peers[peer].lines.keys().copied());
            for &id in &ids {
                let at = self.model.caps.iter().position(|it| it.ids.contains(&id)).unwrap();
                self.serve(peer, at, id, self.peers[peer].unspent(id) / 2);
                self.peers[peer].give_back(id);
            }
            self.report(peer, ids, 0);
        }
        panic!("the wait does not end");
    }

    fn serve(&mut self, peer: usize, at: usize, id: CapId, reads: u64) {
        let grant = self.model.grant_of(at);
        let grant = &mut self.model.caps[grant];
        grant.served += self.peers[peer].serve(id, reads);
        assert!(grant.served <= grant.most, "{grant:?} is read past its count");
    }

    fn report(&mut self, peer: usize, ids: Vec<CapId>, asks: u64) {
        let peer = &mut self.peers[peer];
        let reports = ids.into_iter().map(|id| peer.report(id, asks, 0)).collect();
        self.world.apply(peer.name, &peer.batch(reports));
        for (_, notice) in self.world.out.drain(..) {
            self.peers.iter_mut().for_each(|peer| peer.hear(&notice));
        }
    }
}
