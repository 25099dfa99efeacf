//! What can happen in a history, and how often.

use proptest::prelude::*;
use proptest::sample::{Index, select};

/// A capability is named by any number, modulo how many there are.
#[derive(Clone, Debug)]
pub enum Event {
    /// Unless it is `late`, it commits at once, with all before it.
    Command {
        order: Order,
        late: bool,
    },
    Restart {
        run: Index,
        crashed: bool,
    },
    /// Reads arrive, the run serves what it can, and it reports.
    Read {
        run: Index,
        read: Read,
        pace: Pace,
    },
    /// From now on the run makes checks, and its reports say this of its reads.
    Busy {
        run: Index,
        recent: u16,
        depots: u8,
        is_pressed: bool,
    },
    Lie {
        read: Read,
        lie: Lie,
        pace: Pace,
    },
    /// A message arrives `copies` times, of which any second one stays in the network.
    Deliver {
        message: Index,
        copies: u8,
    },
    /// The leader closes its open entry, and so many of its oldest commit.
    Commit {
        entries: usize,
    },
    /// So many uncommitted entries survive the leader. It is `announced` to every run, or to none.
    Elect {
        surviving: usize,
        announced: bool,
    },
    /// Every leader gives back what is idle, deposed ones too.
    ReleaseIdle,
    Team(TeamOrder),
}

#[derive(Clone, Debug)]
pub enum TeamOrder {
    Grant { reads: u64 },
    Draw { cap: usize, member: &'static str },
    TakeOut { member: &'static str },
    Remove { member: &'static str },
    RemoveAll,
}

#[derive(Clone, Debug)]
pub enum Order {
    Grant { reads: u64 },
    Delegate { parent: usize, reads: u64, pooled: bool },
    TopUp { cap: usize, reads: u64 },
    Renew { cap: usize },
    Revoke { cap: usize },
    Reappoint { peer: Index, folder: &'static str, role: Role },
}

/// What a peer is appointed as. It then takes its leaves for fetching.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Role {
    Copy,
    OnDemand,
    /// An on-demand mirror that has just been an owner, which ended its earlier appointments.
    FormerOwner,
}

#[derive(Clone, Copy, Debug)]
pub struct Read {
    pub cap: usize,
    pub reads: u64,
    pub spare: u64,
    pub give_back: bool,
    /// The batch goes to the leader that the run last heard of, even if that is deposed.
    pub loyal: bool,
}

/// How far a batch gets before the next event.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Pace {
    Sent,
    Answered,
    Committed,
}

/// What the liar does to its batch.
#[derive(Clone, Debug)]
pub enum Lie {
    None,
    Withhold(Index),
    Repeat,
    Reverse,
    /// Raises the units of its claims.
    Inflate,
    /// Claims its advances a second time, as later ones on lines that it has settled.
    Renumber,
    /// Adds every advance that any leader ever gave to any run.
    ClaimAll,
    /// Says that its line has had and returned so many units.
    Totals(u64),
}

pub fn event() -> impl Strategy<Value = Event> {
    let (index, flag) = (any::<Index>, any::<bool>);
    let pace = || select(vec![Pace::Sent, Pace::Answered, Pace::Answered, Pace::Committed]);
    prop_oneof![
        10 => (order(), flag()).prop_map(|(order, late)| Event::Command { order, late }),
        2 => (index(), flag()).prop_map(|(run, crashed)| Event::Restart { run, crashed }),
        60 => (index(), read(), pace()).prop_map(|(run, read, pace)| Event::Read { run, read, pace }),
        20 => (read(), lie(), pace()).prop_map(|(read, lie, pace)| Event::Lie { read, lie, pace }),
        30 => (index(), select(vec![0, 1, 1, 1, 2]))
            .prop_map(|(message, copies)| Event::Deliver { message, copies }),
        8 => (0..3usize).prop_map(|entries| Event::Commit { entries }),
        4 => (0..3usize, flag())
            .prop_map(|(surviving, announced)| Event::Elect { surviving, announced }),
        2 => Just(Event::ReleaseIdle),
        8 => (index(), select(vec![30, 100, 2_000]), 0..4u8, any::<bool>())
            .prop_map(|(run, recent, depots, is_pressed)| Event::Busy { run, recent, depots, is_pressed }),
    ]
}

pub fn event_with_teams() -> impl Strategy<Value = Event> {
    let member = || select(vec!["ann", "bob"]);
    let order = prop_oneof![
        3 => (1..600u64).prop_map(|reads| TeamOrder::Grant { reads }),
        12 => (any::<usize>(), member()).prop_map(|(cap, member)| TeamOrder::Draw { cap, member }),
        1 => member().prop_map(|member| TeamOrder::TakeOut { member }),
        1 => member().prop_map(|member| TeamOrder::Remove { member }),
        1 => Just(TeamOrder::RemoveAll),
    ];
    prop_oneof![15 => event(), 1 => order.prop_map(Event::Team)]
}

fn order() -> impl Strategy<Value = Order> {
    let reads = || prop_oneof![1..4u64, 1..80u64, 63..66u64, 256..600u64];
    let role = select(vec![Role::Copy, Role::Copy, Role::OnDemand, Role::FormerOwner]);
    prop_oneof![
        1 => reads().prop_map(|reads| Order::Grant { reads }),
        4 => (cap(), reads(), any::<bool>())
            .prop_map(|(parent, reads, pooled)| Order::Delegate { parent, reads, pooled }),
        2 => (cap(), reads()).prop_map(|(cap, reads)| Order::TopUp { cap, reads }),
        1 => any::<usize>().prop_map(|cap| Order::Renew { cap }),
        1 => any::<usize>().prop_map(|cap| Order::Revoke { cap }),
        2 => (any::<Index>(), select(vec!["", "a", "b"]), role)
            .prop_map(|(peer, folder, role)| Order::Reappoint { peer, folder, role }),
    ]
}

fn read() -> impl Strategy<Value = Read> {
    let reads = prop_oneof![3 => 1..8u64, 1 => 1..80u64, 1 => 63..66u64];
    let spare = prop_oneof![Just(0), 0..64u64];
    (cap(), reads, spare, prop::bool::weighted(0.4), any::<bool>()).prop_map(
        |(cap, reads, spare, give_back, loyal)| Read { cap, reads, spare, give_back, loyal },
    )
}

/// The first two are busy enough for credit.
fn cap() -> impl Strategy<Value = usize> {
    prop_oneof![0..2usize, any::<usize>()]
}

fn lie() -> impl Strategy<Value = Lie> {
    let totals = vec![0, 5, 64, (1 << 62) - 1, 1 << 62, (1 << 62) + 1];
    let on_claims = vec![Lie::Repeat, Lie::Reverse, Lie::Inflate, Lie::Renumber, Lie::ClaimAll];
    prop_oneof![
        1 => Just(Lie::None),
        1 => any::<Index>().prop_map(Lie::Withhold),
        5 => select(on_claims),
        1 => select(totals).prop_map(Lie::Totals),
    ]
}
