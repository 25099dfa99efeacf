//! A member's first use of a capability that its team holds, which draws its leaf.

use countdown_model::command::Command;
use countdown_model::query::{Answer, Breadth, Query, Routes};
use countdown_model::team::TeamCommand;
use countdown_model::{CapId, Refusal, SharePath};
use countdown_wire::Group;

use crate::unexpected;

/// Makes a call that names `cap`. If the group says that this device has no leaf of it yet, it draws
/// one and calls again. So any other capability, and any later use, costs nothing more.
pub(crate) async fn with_leaf<T, F: Future<Output = Result<T, Refusal>>>(
    group: &Group,
    cap: CapId,
    call: impl Fn() -> F,
) -> Result<T, Refusal> {
    match call().await {
        Err(Refusal::NoLeafYet) => {
            group.command(Command::Team(TeamCommand::Draw { cap })).await?;
            call().await
        }
        result => result,
    }
}

pub(crate) async fn routes(
    group: &Group,
    cap: CapId,
    path: &SharePath,
    breadth: Breadth,
) -> Result<Routes, Refusal> {
    let ask = || group.query(Query::Routes { cap, path: path.clone(), breadth });
    match with_leaf(group, cap, ask).await? {
        Answer::Routes(routes) => Ok(routes),
        _ => Err(unexpected()),
    }
}
