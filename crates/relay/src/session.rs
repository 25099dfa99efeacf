//! One line, from its first message until it has stood by or carried a call.

use std::io;
use std::sync::Arc;

use countdown_model::DeviceId;
use countdown_model::relay::{ANSWER_LIMIT, FromRelay, HEARTBEAT, Reason, ToRelay, Whereabouts};
use countdown_model::ways::own_relays;
use countdown_wire::Line;
use tokio::time::timeout;

use crate::circuit;
use crate::desk::Offer;
use crate::members::Member;
use crate::shared::Shared;

/// Most lines of one member. `status` makes 256 calls at once.
const LINES_OF_A_MEMBER: u64 = 512;
/// Each circuit may fill two receive buffers. When half are taken, only members with few lines get
/// more, so a handful cannot keep the rest out.
const CIRCUITS: u64 = 8_192;
const FEW_LINES: u64 = 8;
const STANDING_BY: u64 = 65_536;

/// Why a session ends early.
enum End {
    /// The other end is told.
    Closing(Reason),
    Failed(io::Error),
}

pub async fn serve(mut line: Line, shared: Arc<Shared>) {
    let key = line.remote();
    // Nothing is read from a stranger.
    let Some(member) = shared.members.admit(key).await else {
        shared.counters.strangers.add(1);
        return close(&mut line, Reason::NoMember).await;
    };
    let mut line = Some(line);
    let ended = tokio::select! {
        biased;
        () = member.removal() => Err(End::Closing(Reason::NoMember)),
        ended = converse(&mut line, &member, &shared) => ended,
    };
    match (ended, line) {
        (Err(End::Closing(reason)), Some(mut line)) => {
            shared.counters.full.add((reason == Reason::Full).into());
            close(&mut line, reason).await;
        }
        (Err(End::Failed(error)), _) => tracing::debug!(device = %key, %error, "a line ended"),
        _ => {}
    }
}

async fn close(line: &mut Line, reason: Reason) {
    let _ = line.send(&FromRelay::Closing(reason)).await;
}

/// Takes the line out of `slot` when it no longer carries frames.
async fn converse(slot: &mut Option<Line>, member: &Member, shared: &Shared) -> Result<(), End> {
    let _counted = member.lines.hold(LINES_OF_A_MEMBER).ok_or(Reason::Full)?;
    let line = slot.as_mut().expect("the line is new");
    match line.message(ANSWER_LIMIT).await? {
        ToRelay::StandBy(local) => {
            let at = Whereabouts::new(line.remote_address()?, local);
            stand_by(slot, at, member, shared).await
        }
        ToRelay::Call(device, local) => {
            let at = Whereabouts::new(line.remote_address()?, local);
            // Boxed, as every idle line would otherwise keep room for it.
            Box::pin(call(slot, at, device, member, shared)).await
        }
        ToRelay::Ping | ToRelay::Accept => Err(out_of_turn()),
    }
}

async fn stand_by(
    slot: &mut Option<Line>,
    at: Whereabouts,
    member: &Member,
    shared: &Shared,
) -> Result<(), End> {
    let _counted = shared.counters.standing_by.hold(STANDING_BY).ok_or(Reason::Full)?;
    let line = slot.as_mut().expect("the line is new");
    let key = line.remote();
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
    line.send(&FromRelay::StandingBy).await?;
    loop {
        tokio::select! {
            biased;
            taker = &mut taker => {
                let taker = taker.map_err(|_| Reason::Replaced)?;
                let offer = Offer { line: slot.take().expect("only this takes it"), at };
                // If the caller has just left, the device opens another line at once.
                return taker.send(offer).map_err(|offer| {
                    *slot = Some(offer.line);
                    Reason::Replaced.into()
                });
            }
            message = line.message(2 * HEARTBEAT + ANSWER_LIMIT) => match message? {
                ToRelay::Ping => {
                    check_is_own()?;
                    line.send(&FromRelay::StandingBy).await?;
                }
                _ => return Err(out_of_turn()),
            },
        }
    }
}

async fn call(
    slot: &mut Option<Line>,
    at: Whereabouts,
    device: DeviceId,
    caller: &Member,
    shared: &Shared,
) -> Result<(), End> {
    let room = if caller.lines.get() <= FEW_LINES { CIRCUITS } else { CIRCUITS / 2 };
    let _counted = shared.counters.circuits.hold(room).ok_or(Reason::Full)?;
    let called = shared.members.get(device).ok_or(Reason::Absent)?;
    let offer = timeout(ANSWER_LIMIT, called.desk.call().ok_or(Reason::Absent)?).await;
    let Ok(Ok(Offer { line: mut theirs, at: there })) = offer else {
        return Err(Reason::Absent.into());
    };
    shared.counters.calls.add(1);
    let mut line = slot.take().expect("the line is new");
    // Both hear at the same time, so that their first packets to each other cross.
    let waiting = called.desk.waiting() as u32;
    theirs.send(&FromRelay::Ring { caller: line.remote(), at, waiting }).await?;
    line.send(&FromRelay::Calling(there)).await?;
    // A ping may have crossed the ring.
    let mut answer: ToRelay = theirs.message(ANSWER_LIMIT).await?;
    if answer == ToRelay::Ping {
        answer = theirs.message(ANSWER_LIMIT).await?;
    }
    if answer != ToRelay::Accept {
        return Err(out_of_turn());
    }
    let sockets = [line.into_socket(), theirs.into_socket()];
    let bytes = &shared.counters.relayed_bytes;
    tokio::select! {
        biased;
        () = called.removal() => Ok(()),
        carried = circuit::carry(&sockets, &caller.turns, &shared.pacer, bytes) => Ok(carried?),
    }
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
