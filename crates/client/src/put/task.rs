//! How far each change of a delivery has got.

use countdown_model::delivery::Replace;
use countdown_model::{Refusal, Scope, SharePath};
use tokio::task::JoinError;

use super::plan::Change;

/// How [`crate::Client::put`] and [`crate::Client::deliver`] go about it.
#[derive(Clone, Copy, Default)]
pub struct Put<'a> {
    /// For the changes that `put` plans, and for the deletions of `trim`.
    pub replace: Replace,
    /// The files may bring back bytes that later versions have replaced or deleted. With [`Replace::Any`], those
    /// of a downloaded folder also replace what that folder has not seen.
    pub may_revert: bool,
    /// The group keeps it with the version.
    pub message: &'a str,
    /// The same version deletes those of these frames that the capability covers and the delivery lacks.
    /// If one cannot be deleted, nothing is published.
    pub trim: Option<&'a Scope>,
    /// Store it first, and [`Client::settle_delivery`](crate::Client::settle_delivery) can tell after a kill
    /// whether all was published. A submission names itself.
    pub name: Option<countdown_model::writing::DeliveryName>,
    /// Returns only when every mirror has the files too.
    pub waits_for_mirrors: bool,
    /// Gets the bytes of all files once they are hashed, as `(0, all)`, and then each gain as `(more, 0)`.
    pub progress: Option<&'a (dyn Fn(u64, u64) + Sync)>,
}

/// What a delivery has had synced and published.
#[derive(Clone, Debug, Default, PartialEq, Eq, serde::Serialize)]
pub struct Delivered {
    pub files: u64,
    pub bytes: u64,
    /// Those of the files that were there already.
    pub unchanged: u64,
    pub deleted: u64,
    /// The files that were not sent, as they are still as a download wrote them.
    pub unsent: u64,
    /// The receiver's files that differ from a delivered one only in their [frame's number](SharePath::sequence),
    /// and that this capability could replace. Empty if all delivered names were new.
    pub left: Vec<SharePath>,
}

pub struct Task {
    pub change: Change,
    /// Whether the present connection has it ready for the commit.
    pub is_ready: bool,
    /// The most bytes that were sent.
    sent: u64,
    /// The most that a receiver has said it has, with one more once it was ready.
    pub gain: u64,
}

impl Task {
    pub fn of(change: Change) -> Self {
        Self { change, is_ready: false, sent: 0, gain: 0 }
    }

    pub fn path(&self) -> &SharePath {
        self.change.path.path()
    }

    pub fn size(&self) -> u64 {
        self.change.action.content().map_or(0, |content| content.size)
    }

    pub fn advance(&mut self, sent: u64, options: &Put) {
        options.progress.inspect(|tell| tell(sent.saturating_sub(self.sent), 0));
        self.sent = self.sent.max(sent);
    }
}

/// Why one try has ended.
#[derive(Clone, PartialEq)]
pub enum Setback {
    /// Another delivery is in the way.
    Busy,
    Refused(Refusal),
}

impl From<Refusal> for Setback {
    fn from(refusal: Refusal) -> Self {
        Self::Refused(refusal)
    }
}

impl Setback {
    /// Whether another try is worth it. After a full disk it would only spend more units.
    pub fn is_passing(&self) -> bool {
        use Refusal::{NoPeer, NotHere, Superseded, WindowHeld};
        let Self::Refused(refusal) = self else { return true };
        refusal.is_undecided() || matches!(refusal, NoPeer | NotHere | Superseded | WindowHeld(_))
    }
}

pub fn stopped(error: JoinError) -> Refusal {
    Refusal::LocalFault(format!("cannot read the files: {error}"))
}
