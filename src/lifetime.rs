//! What ends a command that runs until it is stopped: a signal, a restore, its device's removal, or a group
//! that requires a later release.

use std::time::Duration;

use anyhow::Result;
use countdown_model::query::Query;
use countdown_model::{GroupId, Refusal, Release};
use countdown_wire::{Group, Home};
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::daemon::stop_signal;

/// How often the home's `group.json` is read.
const GROUP_POLL: Duration = Duration::from_secs(1);
/// How often the grantors are asked whether the device is still a member.
const REMOVAL_POLL: Duration = Duration::from_secs(5);

/// Clones end together.
#[derive(Clone)]
pub struct Lifetime(Shared<BoxFuture<'static, Result<(), Refusal>>>);

impl Lifetime {
    /// Ends at a [`stop_signal`], or once `home` names another group than now, since a link keeps
    /// its group for life.
    pub fn begin(home: &Home) -> Result<Self> {
        let stopped = Self(stop_signal()?.map(Ok).boxed().shared());
        Ok(stopped.or(move_to_another_group(home)))
    }

    /// Also ends once the device is removed. A peer, a relay and a reader need not ask, as their own
    /// traffic with the grantors tells them.
    pub fn while_member_of(self, group: &Group) -> Self {
        self.or(removal(group.clone())).while_new_enough_for(group)
    }

    /// Also ends once the group requires a later release. The grantors say that unasked.
    pub fn while_new_enough_for(self, group: &Group) -> Self {
        let mut required = group.required_release();
        self.or(async move {
            loop {
                if let Err(too_old) = Release::THIS.meets(*required.borrow_and_update()) {
                    return too_old;
                }
                if required.changed().await.is_err() {
                    return std::future::pending().await;
                }
            }
        })
    }

    /// Completes when the command must end, with the refusal that it must exit with, if any.
    pub async fn ended(&self) -> Result<()> {
        Ok(self.0.clone().await?)
    }

    /// The same moment, for work that tidies up by itself. [`Self::outcome`] then says why it came.
    pub fn over(&self) -> impl Future<Output = ()> + Send + use<> {
        self.0.clone().map(drop)
    }

    /// The refusal that has ended it, if one has.
    pub fn outcome(&self) -> Result<()> {
        Ok(self.0.peek().cloned().unwrap_or(Ok(()))?)
    }

    fn or(self, refusal: impl Future<Output = Refusal> + Send + 'static) -> Self {
        let either = async move {
            tokio::select! {
                biased;
                ended = self.0 => ended,
                refusal = refusal => Err(refusal),
            }
        };
        Self(either.boxed().shared())
    }
}

/// Completes once `home` names another group than now.
pub fn move_to_another_group(home: &Home) -> impl Future<Output = Refusal> + use<> {
    group_replaced(home.clone(), group_of(home))
}

fn group_of(home: &Home) -> Option<GroupId> {
    Some(home.roster().ok()??.group)
}

async fn group_replaced(home: Home, mut first: Option<GroupId>) -> Refusal {
    loop {
        sleep(GROUP_POLL).await;
        let home = home.clone();
        if let Ok(Some(now)) = spawn_blocking(move || group_of(&home)).await
            && now != *first.get_or_insert(now)
        {
            let why = "this device has moved to another group; start this command again";
            return Refusal::Unavailable(why.into());
        }
    }
}

async fn removal(group: Group) -> Refusal {
    loop {
        sleep(REMOVAL_POLL).await;
        if let Err(cause @ (Refusal::Removed | Refusal::Incompatible(_))) =
            group.query(Query::Myself).await
        {
            return cause;
        }
    }
}
