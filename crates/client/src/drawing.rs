//! A member's first use of a capability that its team holds, which draws its leaf.

use countdown_model::command::Command;
use countdown_model::query::{Answer, Breadth, Query, Routes};
use countdown_model::team::TeamCommand;
use countdown_model::{Backoff, CapId, Refusal, SharePath};
use countdown_wire::Group;
use tokio::time::{Instant, sleep};

use crate::timing::{CONFIRMATION_WAIT, FIRST_RETRY, RETRY};
use crate::unexpected;

/// Makes a call that names `cap`. If the group says that this device has no leaf of it yet, it draws
/// one and calls again. So any other capability, and any later use, costs nothing more.
///
/// A holder can be handed the id just before its issuer confirms it, so the call waits for that too.
pub(crate) async fn with_leaf<T, F: Future<Output = Result<T, Refusal>>>(
    group: &Group,
    cap: CapId,
    call: impl Fn() -> F,
) -> Result<T, Refusal> {
    let (started, mut pause) = (Instant::now(), Backoff::new(FIRST_RETRY, RETRY));
    loop {
        let mut refusal = match call().await {
            Err(refusal) => refusal,
            answer => return answer,
        };
        if refusal == Refusal::NoLeafYet {
            match group.command(Command::Team(TeamCommand::Draw { cap })).await {
                Ok(_) => return call().await,
                Err(of_draw) => refusal = of_draw,
            }
        }
        if refusal != Refusal::Unconfirmed || started.elapsed() >= CONFIRMATION_WAIT {
            return Err(refusal);
        }
        sleep(pause.next_delay()).await;
    }
}

pub(crate) async fn routes(
    group: &Group,
    cap: CapId,
    path: &SharePath,
    breadth: Breadth,
) -> Result<Routes, Refusal> {
    let ask = || group.query(Query::Routes { cap, path: path.clone(), breadth });
    let is_first = path.is_root() && breadth <= Breadth::Brief;
    let will_read = breadth == Breadth::First;
    let routes = tokio::select! {
        // In this order, as the neighbour is asked only while the link is unused.
        biased;
        Some(routes) = group.routes_through_neighbour(cap, will_read), if is_first => routes,
        answer = with_leaf(group, cap, ask) => match answer? {
            Answer::Routes(routes) => routes,
            _ => return Err(unexpected()),
        },
    };
    if is_first {
        group.note_neighbour(&routes);
    }
    Ok(routes)
}
