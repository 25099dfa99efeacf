//! How far each item of a put has got.

use countdown_model::delivery::Replace;
use countdown_model::{Outcome, Refusal};
use tokio::task::JoinError;

use super::plan::Item;

/// How [`crate::Client::put`] goes about it.
#[derive(Clone, Copy, Default)]
pub struct Put<'a> {
    pub replace: Replace,
    /// Returns only when every mirror has the files too.
    pub waits_for_mirrors: bool,
    /// Gets the bytes of all files once they are hashed, as `(0, all)`, and then each gain as `(more, 0)`.
    pub progress: Option<&'a (dyn Fn(u64, u64) + Sync)>,
}

pub struct Task {
    pub item: Item,
    pub state: State,
    /// The most bytes that were sent, and that a receiver has said it has.
    pub sent: u64,
    pub staged: u64,
}

pub enum State {
    /// With what stopped its last try, unless the path was busy.
    Open(Option<Refusal>),
    Done {
        is_new: bool,
    },
    Refused(Refusal),
}

impl Task {
    pub fn of(item: Item) -> Self {
        Self { item, state: State::Open(None), sent: 0, staged: 0 }
    }

    pub fn size(&self) -> u64 {
        self.item.content.map_or(0, |content| content.size)
    }

    pub fn advance(&mut self, sent: u64, options: &Put) {
        options.progress.inspect(|tell| tell(sent.saturating_sub(self.sent), 0));
        self.sent = self.sent.max(sent);
    }
}

impl State {
    pub fn after(refusal: Refusal) -> Self {
        if is_passing(&refusal) { Self::Open(Some(refusal)) } else { Self::Refused(refusal) }
    }

    /// Whether the other files would fare no better.
    pub fn ends_all(&self) -> bool {
        matches!(self, Self::Refused(refusal) if refusal.outcome() != Outcome::BadInput)
    }
}

/// Whether another try is worth it. After a full disk it would only spend more units.
pub fn is_passing(refusal: &Refusal) -> bool {
    use Refusal::{NoPeer, NotHere, Superseded, WindowHeld};
    refusal.is_undecided() || matches!(refusal, NoPeer | NotHere | Superseded | WindowHeld(_))
}

pub fn stopped(error: JoinError) -> Refusal {
    Refusal::LocalFault(format!("cannot read the files: {error}"))
}
