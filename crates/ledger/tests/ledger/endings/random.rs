//! Every command that ends access, against renewals, delegations, top-ups, lost messages, crashes
//! and elections. The model says whom a command named, and the peers spend all that they are given.

use countdown_ledger::Ledger;
use countdown_model::command::{Issue, RequestId, RequestName, Version};
use countdown_model::consent::Consent;
use countdown_model::refill::Notice;
use countdown_model::{Hash, Refusal};
use proptest::prelude::*;
use proptest::sample::{Index, select};
use proptest::strategy::ValueTree;

use super::model::{Cap, Device, Model};
use super::*;
use crate::peer::Peer;

const PEOPLE: [Device; 6] = ["ann", "bob", "cy", "dee", "eve", "flo"];
const MIRRORS: [Device; 2] = ["m0", "m1"];
const FOLDERS: [&str; 2] = ["a", "b"];
const VERSION: Version = Version { root: Hash([1; 32]), files: 1, bytes: 1 };

#[derive(Clone, Debug)]
enum Event {
    Grant {
        by: Index,
        to: Device,
        folder: &'static str,
        follows: bool,
    },
    Delegate {
        parent: Index,
        to: Device,
        pooled: bool,
    },
    TopUp(Index),
    Renew(Index),
    AddOwner {
        by: Index,
        owner: Device,
    },
    /// The mirror then grants itself a copy.
    Appoint {
        by: Index,
        mirror: Device,
    },
    Read {
        peer: Index,
        cap: Index,
        reads: u64,
        is_answered: bool,
    },
    Crash(Index),
    Elect,
    /// `racing` is being renewed, and `entries` of that are committed.
    End {
        ending: Ending,
        racing: Option<Index>,
        entries: usize,
        elects: bool,
    },
}

#[derive(Clone, Debug)]
enum Ending {
    Revoke(Index),
    /// The request that issued this capability, or the one that it replaces.
    Request(Index),
    Holder(Device),
    Share,
    /// A grant is renewed between the search and the revocation.
    Path(&'static str, Index),
    Remove(Device, Option<Device>),
    Owner(Device, bool),
    Dismiss(Device),
    Deny(Device, Device),
    Unshare,
}

fn event() -> impl Strategy<Value = Event> {
    let (index, flag) = (any::<Index>, any::<bool>);
    let (person, mirror, folder) =
        (|| select(&PEOPLE[..]), || select(&MIRRORS[..]), || select(&FOLDERS[..]));
    let ending = prop_oneof![
        6 => index().prop_map(Ending::Revoke),
        2 => prop_oneof![person(), mirror()].prop_map(Ending::Holder),
        2 => index().prop_map(Ending::Request),
        1 => Just(Ending::Share),
        3 => (folder(), index()).prop_map(|(folder, cap)| Ending::Path(folder, cap)),
        3 => (person(), proptest::option::of(person())).prop_map(|(it, heir)| Ending::Remove(it, heir)),
        4 => (person(), flag()).prop_map(|(it, keeps)| Ending::Owner(it, keeps)),
        1 => mirror().prop_map(Ending::Dismiss),
        2 => (mirror(), person()).prop_map(|(it, owner)| Ending::Deny(it, owner)),
        1 => Just(Ending::Unshare),
    ];
    prop_oneof![
        8 => (index(), person(), folder(), flag())
            .prop_map(|(by, to, folder, follows)| Event::Grant { by, to, folder, follows }),
        6 => (index(), person(), flag())
            .prop_map(|(parent, to, pooled)| Event::Delegate { parent, to, pooled }),
        2 => index().prop_map(Event::TopUp),
        4 => index().prop_map(Event::Renew),
        4 => (index(), person()).prop_map(|(by, owner)| Event::AddOwner { by, owner }),
        2 => (index(), mirror()).prop_map(|(by, mirror)| Event::Appoint { by, mirror }),
        16 => (index(), index(), 1..30u64, proptest::bool::weighted(0.8))
            .prop_map(|(peer, cap, reads, is_answered)| Event::Read { peer, cap, reads, is_answered }),
        1 => index().prop_map(Event::Crash),
        1 => Just(Event::Elect),
        5 => (ending, proptest::option::of(index()), 0..4usize, proptest::bool::weighted(0.2))
            .prop_map(|(ending, racing, entries, elects)| Event::End { ending, racing, entries, elects }),
    ]
}

/// A receipt: the capabilities that its command named, and how many more reads they may get.
struct Promise {
    named: Vec<usize>,
    left: u64,
    /// What `--wait` asks.
    fence: Option<Query>,
}

struct Play {
    world: World,
    model: Model,
    peers: Vec<Peer>,
    promises: Vec<Promise>,
}

proptest! {
    #![proptest_config(ProptestConfig { cases: ProptestConfig::default().cases / 2, ..<_>::default() })]
    #[test]
    fn nobody_whom_a_command_named_gets_more_than_its_receipt_says(
        slice in select(vec![1, 3, 2_048]),
        events in prop::collection::vec(event(), 1..150),
    ) {
        let mut play = Play::new(slice);
        for event in events {
            play.take(event);
            play.compare();
        }
        // Every peer spends what it has, asks for more, and spends that.
        for (cap, peer) in (0..2 * play.model.caps.len()).flat_map(|cap| (0..PEERS.len()).map(move |it| (cap, it))) {
            play.read(peer, cap / 2, 64, true);
        }
        play.world.ledger.check().unwrap();
    }
}

#[test]
fn ending_a_role_that_a_device_lacks_spares_its_grant_in_the_middle_of_a_renewal() {
    let pick = |at: usize, of: usize| {
        let mut runner = proptest::test_runner::TestRunner::deterministic();
        let draw = || Some(any::<Index>().new_tree(&mut runner).unwrap().current());
        std::iter::from_fn(draw).find(|index| index.index(of) == at).unwrap()
    };
    let (first, ending) = (pick(0, 8), Ending::Owner("ann", true));
    let mut play = Play::new(1);
    for event in [
        Event::Grant { by: first, to: "ann", folder: "a", follows: true },
        Event::Delegate { parent: first, to: "ann", pooled: false },
        Event::Read { peer: first, cap: first, reads: 1, is_answered: false },
        Event::End { ending, racing: Some(pick(1, 2)), entries: 0, elects: false },
    ] {
        play.take(event);
        play.compare();
    }
}

impl Play {
    fn new(slice: u32) -> Self {
        let mut world = World::new();
        world.checked = false;
        PEOPLE[HOLDERS.len()..].iter().chain(&MIRRORS).for_each(|device| world.admit(device));
        MIRRORS.iter().for_each(|mirror| world.open_to_all(mirror));
        world.ledger.set_slice(slice);
        let peers = PEERS.map(|name| Peer::new(name, world.runs[name])).into();
        let model = Model::new("owner");
        let mut play = Self { world, model, peers, promises: Vec::new() };
        play.elect();
        play
    }

    fn take(&mut self, event: Event) {
        let owners = Vec::from_iter(self.model.owners.iter().copied());
        match event {
            Event::Grant { by, to, folder, follows } => {
                let issue = Issue { scope: Some(scope(&[folder])), ..issue(&[to], 500) };
                let root = if follows { NEWEST } else { VERSION.root };
                let command = Command::GrantVersion { share: name("reel"), root, issue };
                self.issue(
                    owners[by.index(owners.len())],
                    command,
                    Cap { folder, follows, ..held_by(to) },
                );
            }
            Event::Delegate { parent, to, pooled } => {
                let Some(at) = self.pick(parent) else { return };
                let Cap { id, holder, folder, follows, .. } = self.model.caps[at];
                let command = Command::Delegate { parent: id, issue: issue(&[to], 70), pooled };
                self.issue(
                    holder,
                    command,
                    Cap { parent: Some(at), folder, follows, ..held_by(to) },
                );
            }
            Event::TopUp(cap) => {
                let Some(Cap { id, is_live, .. }) =
                    self.pick(cap).map(|at| self.model.caps[at].clone())
                else {
                    return;
                };
                let done = self.world.ask("owner", Command::TopUp { cap: id, reads: 50 });
                assert!(is_live || done.is_err());
            }
            Event::Renew(cap) => self.renew(cap),
            Event::AddOwner { by, owner } => {
                let by = *by.get(&owners);
                if self.world.ask(by, change_owners(&[owner], &[])).is_ok() {
                    self.model.add_owner(by, owner);
                }
            }
            Event::Appoint { by, mirror } => {
                if self.world.ask(owners[by.index(owners.len())], appoint(mirror)).is_ok() {
                    let gift = self.model.gift_by(by.get::<Device>(&owners));
                    self.model.mirrors.entry(mirror).or_default().push(gift);
                }
                let copy =
                    Command::GrantCopy { share: name("reel"), root: VERSION.root, reads: 500 };
                let is_granted =
                    self.issue(mirror, copy, Cap { for_mirror: true, ..held_by(mirror) });
                assert_eq!(is_granted, self.model.mirrors.contains_key(mirror));
            }
            Event::Read { peer, cap, reads, is_answered } => {
                let Some(cap) = self.pick(cap) else { return };
                self.read(peer.index(PEERS.len()), cap, reads, is_answered);
            }
            Event::Crash(peer) => {
                let peer = peer.get_mut(&mut self.peers);
                *peer = Peer::new(peer.name, self.world.start(peer.name, place(0, 0, 0)).unwrap());
                self.announce();
            }
            Event::Elect => self.elect(),
            Event::End { ending, racing, entries, elects } => {
                let racing = racing.and_then(|cap| self.pick(cap)).map(|at| self.begin_renewal(at));
                for _ in 0..entries {
                    self.world.propose();
                    self.world.commit_one();
                }
                if elects {
                    self.elect();
                }
                self.end(ending, racing);
            }
        }
    }

    /// Recent capabilities are the likeliest to be live.
    fn pick(&self, index: Index) -> Option<usize> {
        let count = self.model.caps.len();
        (count > 0).then(|| count - 1 - index.index(count.min(8)))
    }

    fn issue(&mut self, by: Device, command: Command, cap: Cap) -> bool {
        let request = Some((by, self.world.next_request().nonce)).filter(|_| !cap.for_mirror);
        let Ok(Done::Issued(ids)) = self.world.ask(by, command) else { return false };
        assert!(cap.parent.is_none_or(|parent| self.model.caps[parent].is_live));
        self.model.caps.push(Cap {
            id: ids[0],
            issuer: cap.parent.is_none().then_some(by),
            request,
            ..cap
        });
        true
    }

    fn renew(&mut self, cap: Index) {
        if let Some(renewal) = self.pick(cap).map(|at| self.begin_renewal(at)) {
            self.finish_renewal(renewal);
        }
    }

    fn begin_renewal(&mut self, at: usize) -> (usize, RequestId) {
        let request = self.world.next_request();
        let _ = self.world.submit("admin", request, Command::Renew { cap: self.model.caps[at].id });
        (at, request)
    }

    fn finish_renewal(&mut self, (at, request): (usize, RequestId)) {
        let old = self.model.caps[at].clone();
        let done = self.world.send("admin", request, &Command::Renew { cap: old.id });
        if let Ok(Done::Renewed { cap: id, receipt }) = done {
            let named = self.model.named(|it, _| it == at);
            self.promise(named, receipt.outstanding, None);
            self.model.caps.push(Cap { id, replaces: Some(at), ..old });
        }
    }

    /// The racing renewal may count as before the command or after it, but must not outlast it.
    fn end(&mut self, ending: Ending, mut racing: Option<(usize, RequestId)>) {
        let (share, everything) = (name("reel"), scope(&["."]));
        let within = |scope| Some(Query::OutstandingIn { share: name("reel"), scope });
        let held_by = |device| Some(Query::OutstandingFor(name(device)));
        let target = match ending {
            Ending::Revoke(cap) | Ending::Request(cap) => self.pick(cap),
            _ => None,
        };
        let (by, command, fence) = match ending {
            Ending::Revoke(_) => match target.map(|at| self.model.caps[at].id) {
                Some(cap) => ("admin", Command::Revoke { cap }, Some(Query::OutstandingUnder(cap))),
                None => return,
            },
            Ending::Request(_) => match target.and_then(|at| self.model.caps[at].request) {
                Some((by, nonce)) => (
                    by,
                    Command::RevokeRequest { request: RequestName(nonce.try_into().unwrap()) },
                    None,
                ),
                None => return racing.into_iter().for_each(|it| self.finish_renewal(it)),
            },
            Ending::Holder(it) => {
                ("admin", Command::RevokeHolder { holder: name(it) }, held_by(it))
            }
            Ending::Share => ("admin", revoke_grants(None), within(everything)),
            Ending::Path(folder, cap) => {
                // A search is answered from what is committed.
                let found = self.world.grants_of(folder);
                if racing.is_none() {
                    self.renew(cap);
                }
                ("admin", revoke_grants(Some(found)), within(scope(&[folder])))
            }
            Ending::Remove(it, None) => ("admin", remove(it, false), held_by(it)),
            Ending::Remove(it, Some(heir)) => ("admin", transfer(it, heir), held_by(it)),
            Ending::Owner(it, false) => ("owner", change_owners(&[], &[it]), None),
            Ending::Owner(it, true) => {
                let (add, remove) = (Vec::new(), names(&[it]));
                ("owner", Command::ChangeOwnersKeepingGrants { share, add, remove }, None)
            }
            Ending::Dismiss(it) => ("owner", Command::Dismiss { share, peer: name(it) }, None),
            Ending::Deny(it, owner) => (it, consent(it, owner, Consent::Denied), None),
            Ending::Unshare => ("owner", Command::Unshare { share, revoke: true }, None),
        };
        let done = self.world.ask(by, command);
        racing.take().into_iter().for_each(|renewal| self.finish_renewal(renewal));
        let left = match done {
            Ok(_) if matches!(ending, Ending::Path(..)) => {
                self.world.outstanding(fence.clone().unwrap())
            }
            Ok(Done::Revoked(receipt) | Done::Removed { receipt, .. }) => receipt.outstanding,
            Err(Refusal::BadInput(_) | Refusal::Denied(_))
                if matches!(ending, Ending::Remove(_, Some(_))) =>
            {
                return;
            }
            Err(Refusal::Removed | Refusal::NotYours)
                if matches!(ending, Ending::Request(_)) && !self.model.owners.contains(by) =>
            {
                return;
            }
            other => panic!("{other:?}"),
        };
        let named = self.named_by(&ending, target);
        self.promise(named, left, fence);
        match ending {
            Ending::Deny(it, owner) => {
                drop(self.world.ok(it, consent(it, owner, Consent::Allowed { bytes: None })))
            }
            Ending::Unshare => {
                self.world.ok("owner", Command::Publish { share: name("reel"), version: VERSION });
                PEERS.iter().for_each(|peer| drop(self.world.ok("owner", appoint(peer))));
            }
            _ => {}
        }
    }

    fn named_by(&mut self, ending: &Ending, target: Option<usize>) -> Vec<usize> {
        let model = &mut self.model;
        match *ending {
            Ending::Revoke(_) => model.named(|at, _| model.is_or_replaces(at, target.unwrap())),
            Ending::Request(_) => {
                model.named(|_, cap| cap.request == model.caps[target.unwrap()].request)
            }
            Ending::Holder(device) => {
                model.mirrors.remove(device);
                model.named(|_, cap| cap.holder == device)
            }
            Ending::Share => model.named(|_, _| true),
            Ending::Path(folder, _) => model.named(|_, cap| [folder, "."].contains(&cap.folder)),
            // A repeat leaves to the heir what it was given.
            Ending::Remove(device, heir) => {
                model.remove(device, model.heirs.get(device).copied().or(heir))
            }
            Ending::Owner(device, true) => model.end_ownership(device, true),
            Ending::Owner(device, false) => {
                [model.end_mirrors_of(device), model.end_ownership(device, false)].concat()
            }
            Ending::Dismiss(mirror) => model.dismiss(mirror),
            Ending::Deny(mirror, owner) => model.deny(mirror, owner),
            Ending::Unshare => {
                model.mirrors.clear();
                model.named(|_, _| true)
            }
        }
    }

    fn promise(&mut self, named: Vec<usize>, left: u64, fence: Option<Query>) {
        named.iter().for_each(|at| self.model.caps[*at].is_live = false);
        self.promises.push(Promise { named, left, fence });
    }

    fn read(&mut self, peer: usize, at: usize, reads: u64, is_answered: bool) {
        let (peer, cap) = (&mut self.peers[peer], self.model.caps[at].id);
        let served = peer.serve(cap, reads);
        for promise in self.promises.iter_mut().filter(|it| it.named.contains(&at)) {
            assert!(served <= promise.left, "{:?} was read beyond a receipt", self.model.caps[at]);
            promise.left -= served;
        }
        let reports = vec![peer.report(cap, reads, 0)];
        self.world.apply(peer.name, &peer.batch(reports));
        for (_, notice) in self.world.out.drain(..).filter(|_| is_answered) {
            self.peers.iter_mut().for_each(|peer| peer.hear(&notice));
        }
    }

    /// The new leader starts from a snapshot.
    fn elect(&mut self) {
        self.world.ledger = Ledger::read_from(&bytes(&self.world.ledger)[..]).unwrap();
        self.world.elect();
        self.announce();
    }

    fn announce(&mut self) {
        let epoch = self.world.leader.epoch();
        for peer in &mut self.peers {
            peer.hear(&Notice { run: peer.run, epoch, ..Notice::default() });
        }
    }

    /// All that was named has ended, and nothing else has. What a wait is told is a promise too.
    fn compare(&mut self) {
        for cap in &self.model.caps {
            assert_eq!(self.world.is_live(cap.id), cap.is_live, "{cap:?}");
        }
        let Ok(Answer::Share(view)) = self.world.query("admin", Query::Share(name("reel"))) else {
            panic!()
        };
        assert!(view.owners.len() == self.model.owners.len());
        assert!(self.model.owners.iter().all(|owner| view.owners.contains(&name(owner))));
        for promise in &mut self.promises {
            let now = promise.fence.clone().map_or(u64::MAX, |fence| self.world.outstanding(fence));
            promise.left = promise.left.min(now);
        }
    }
}

/// A pinned grant of everything.
fn held_by(holder: Device) -> Cap {
    let (id, issuer, parent, replaces, follows, for_mirror) =
        (CapId([0; 8]), None, None, None, false, false);
    Cap {
        id,
        holder,
        issuer,
        request: None,
        parent,
        replaces,
        folder: ".",
        follows,
        for_mirror,
        is_live: true,
    }
}

fn consent(peer: Device, owner: Device, consent: Consent) -> Command {
    Command::SetConsent { peer: name(peer), owners: Some(names(&[owner])), consent }
}
