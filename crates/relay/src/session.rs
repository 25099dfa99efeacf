//! One leg, from its first message until it has stood by or carried a call.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use countdown_model::DeviceId;
use countdown_model::relay::{ANSWER_LIMIT, FromRelay, HEARTBEAT, Reason, ToRelay, Whereabouts};
use countdown_model::ways::own_relays;
use countdown_wire::Leg;
use tokio::time::timeout;

use crate::circuit;
use crate::desk::Offer;
use crate::members::Member;
use crate::shared::Shared;

/// Most legs of one member. `status` makes 256 calls at once.
const LEGS_OF_A_MEMBER: u64 = 512;
/// Each circuit may fill two receive buffers. When half are taken, only members with few legs get
/// more, so a handful cannot keep the rest out.
const CIRCUITS: u64 = 8_192;
const FEW_LEGS: u64 = 8;
/// How often a caller that has no leg yet looks for signs of the other device, and how many times.
const LOOK_EVERY: Duration = ANSWER_LIMIT.checked_div(4).unwrap();
const BUSY_LOOKS: u32 = 30;
const STANDING_BY: u64 = 65_536;

/// Why a session ends early.
enum End {
    /// The other end is told.
    Closing(Reason),
    Failed(io::Error),
}

pub async fn serve(mut leg: Leg, shared: Arc<Shared>) {
    let key = leg.remote();
    // Nothing is read from a stranger.
    let Some(member) = shared.members.admit(key).await else {
        shared.counters.strangers.add(1);
        return close(&mut leg, Reason::NoMember).await;
    };
    let mut leg = Some(leg);
    let ended = tokio::select! {
        biased;
        () = member.removal() => Err(End::Closing(Reason::NoMember)),
        ended = converse(&mut leg, &member, &shared) => ended,
    };
    match (ended, leg) {
        (Err(End::Closing(reason)), Some(mut leg)) => {
            shared.counters.full.add((reason == Reason::Full).into());
            close(&mut leg, reason).await;
        }
        (Err(End::Failed(error)), _) => tracing::debug!(device = %key, %error, "a leg ended"),
        _ => {}
    }
}

async fn close(leg: &mut Leg, reason: Reason) {
    let _ = leg.send(&FromRelay::Closing(reason)).await;
}

/// Takes the leg out of `slot` when it no longer carries frames.
async fn converse(slot: &mut Option<Leg>, member: &Member, shared: &Shared) -> Result<(), End> {
    let _counted = member.legs.hold(LEGS_OF_A_MEMBER).ok_or(Reason::Full)?;
    let leg = slot.as_mut().expect("the leg is new");
    match leg.message(ANSWER_LIMIT).await? {
        ToRelay::StandBy(local) => {
            let at = Whereabouts::new(leg.remote_address()?, local);
            stand_by(slot, at, member, shared).await
        }
        ToRelay::Call(device, local) => {
            let at = Whereabouts::new(leg.remote_address()?, local);
            // Boxed, as every idle leg would otherwise keep room for it.
            Box::pin(call(slot, at, device, member, shared)).await
        }
        ToRelay::Ping | ToRelay::Accept => Err(out_of_turn()),
    }
}

async fn stand_by(
    slot: &mut Option<Leg>,
    at: Whereabouts,
    member: &Member,
    shared: &Shared,
) -> Result<(), End> {
    let _counted = shared.counters.standing_by.hold(STANDING_BY).ok_or(Reason::Full)?;
    let leg = slot.as_mut().expect("the leg is new");
    let key = leg.remote();
    // Callers would not look for it here, so it has to ask the group again.
    let check_is_own = || {
        let own = own_relays(key, &shared.members.relays.lock());
        own.iter()
            .any(|relay| relay.device == shared.device)
            .then_some(())
            .ok_or(Reason::NotOwnRelay)
    };
    check_is_own()?;
    let mut taker = member.desk.stand_by();
    leg.send(&FromRelay::StandingBy).await?;
    loop {
        tokio::select! {
            biased;
            taker = &mut taker => {
                let taker = taker.map_err(|_| Reason::Replaced)?;
                let offer = Offer { leg: slot.take().expect("only this takes it"), at };
                // If the caller has just left, the device opens another leg at once.
                return taker.send(offer).map_err(|offer| {
                    *slot = Some(offer.leg);
                    Reason::Replaced.into()
                });
            }
            message = leg.message(2 * HEARTBEAT + ANSWER_LIMIT) => match message? {
                ToRelay::Ping => {
                    check_is_own()?;
                    leg.send(&FromRelay::StandingBy).await?;
                }
                _ => return Err(out_of_turn()),
            },
        }
    }
}

async fn call(
    slot: &mut Option<Leg>,
    at: Whereabouts,
    device: DeviceId,
    caller: &Member,
    shared: &Shared,
) -> Result<(), End> {
    let room = if caller.legs.get() <= FEW_LEGS { CIRCUITS } else { CIRCUITS / 2 };
    let _counted = shared.counters.circuits.hold(room).ok_or(Reason::Full)?;
    let called = shared.members.get(device).ok_or(Reason::Absent)?;
    let Offer { leg: mut theirs, at: there } =
        leg_of(&called, slot.as_mut().expect("the leg is new")).await?;
    shared.counters.calls.add(1);
    let mut leg = slot.take().expect("the leg is new");
    // Both hear at the same time, so that their first packets to each other cross.
    let waiting = called.desk.waiting() as u32;
    theirs.send(&FromRelay::Ring { caller: leg.remote(), at, waiting }).await?;
    leg.send(&FromRelay::Calling(there)).await?;
    // A ping may have crossed the ring.
    let mut answer: ToRelay = theirs.message(ANSWER_LIMIT).await?;
    if answer == ToRelay::Ping {
        answer = theirs.message(ANSWER_LIMIT).await?;
    }
    if answer != ToRelay::Accept {
        return Err(out_of_turn());
    }
    let sockets = [leg.into_socket(), theirs.into_socket()];
    let (bytes, heard) = (&shared.counters.relayed_bytes, || called.desk.on_heard());
    tokio::select! {
        biased;
        () = called.removal() => Ok(()),
        carried = circuit::carry(&sockets, &caller.turns, &shared.pacer, bytes, heard) => Ok(carried?),
    }
}

/// Waits for a leg of `called`. A full uplink holds that up for several round trips, so a device that
/// is heard gets more time, and `caller` is told that it lives.
async fn leg_of(called: &Member, caller: &mut Leg) -> Result<Offer, End> {
    let mut offer = called.desk.call().ok_or(Reason::Absent)?;
    for look in 1..=BUSY_LOOKS {
        if let Ok(offer) = timeout(LOOK_EVERY, &mut offer).await {
            return offer.map_err(|_| Reason::Absent.into());
        }
        if called.desk.is_heard_within(LOOK_EVERY / 2) {
            caller.send(&FromRelay::Busy).await?;
        } else if look * LOOK_EVERY >= ANSWER_LIMIT && !called.desk.is_heard_within(ANSWER_LIMIT) {
            break;
        }
    }
    Err(Reason::Absent.into())
}

fn out_of_turn() -> End {
    End::Failed(io::Error::new(io::ErrorKind::InvalidData, "a message came out of turn"))
}

impl From<Reason> for End {
    fn from(reason: Reason) -> Self {
        Self::Closing(reason)
    }
}

impl From<io::Error> for End {
    fn from(error: io::Error) -> Self {
        Self::Failed(error)
    }
}
