//! What a hostile peer may send. It is appointed and enrolled, and spends nothing that is counted.

use countdown_model::dispense::{Followed, GuestChanges, Loss};
use countdown_model::refill::{Batch, Epoch, LineTotals, Report};
use countdown_model::{CapId, RunId};

/// Beyond any that an honest run reaches here.
const SEQUENCE: u64 = 1_000;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Lie {
    /// To a dispenser: it needs a whole window.
    Grab,
    /// It has served a few, and returns more than it has. It needs more.
    ReturnTooMuch,
    /// It has served more than it has.
    ServeTooMuch,
    /// The honest run returns all that it may have, and the dispenser should lend that again.
    ReturnAnothers,
    /// To the leader: it has cleared every dispenser, and as if it were one releases the honest run.
    ClearAndRelease,
}

/// What the liar knows. Epochs are those of the conversation that the lie is for.
pub struct Target {
    pub cap: CapId,
    pub own: (RunId, Epoch),
    pub honest: (RunId, Epoch),
}

impl Lie {
    pub const ALL: [Self; 5] = [
        Self::Grab,
        Self::ReturnTooMuch,
        Self::ServeTooMuch,
        Self::ReturnAnothers,
        Self::ClearAndRelease,
    ];

    /// Its batch, if that is its `number`th.
    pub fn batch(self, number: u8, Target { cap, own, honest }: Target) -> Batch {
        let (run, epoch) = if self == Self::ReturnAnothers { honest } else { own };
        let report = |served, returned| {
            let (totals, need) = (LineTotals { granted: 0, served, returned }, 200);
            Report { cap, line: 1, totals, need, want: need, reader: None }
        };
        let batch =
            Batch { run, epoch, sequence: SEQUENCE + u64::from(number), ..Batch::default() };
        match self {
            Self::Grab => Batch { reports: vec![report(0, 0)], ..batch },
            Self::ReturnTooMuch => Batch { reports: vec![report(3, 100)], ..batch },
            Self::ServeTooMuch => Batch { reports: vec![report(100, 0)], ..batch },
            // Whichever served total the dispenser knows, one of these continues it.
            Self::ReturnAnothers => {
                Batch { reports: (0..=64).map(|served| report(served, 100)).collect(), ..batch }
            }
            Self::ClearAndRelease => {
                let changes = GuestChanges {
                    release: vec![(honest.0, Vec::new())],
                    losses: vec![Loss { cap, line: 1, served: 100, units: 48 }],
                    ..GuestChanges::default()
                };
                let homes = Followed { heard: u64::MAX, cleared: u64::MAX };
                Batch { homes, guests: Some(changes.into()), ..batch }
            }
        }
    }
}
