//! A reader that carries units between the two peers, and keeps every voucher.

use stateright::Property;

use super::known::Known;
use super::peer::Event;
use super::{Refill, State, send};

impl Refill {
    /// Seats both peers. The reader has left the second for the first, which has spare units.
    pub(super) fn form_ring(&self, state: &mut State) {
        self.happen(state, 1, Event::Arrive);
        self.deliver_all(state);
        self.leave(state, 1);
        self.deliver_all(state);
    }

    pub(super) fn leave(&self, state: &mut State, run: usize) {
        let device = state.runs[run].device;
        let next = state.runs.iter().position(|run| run.device != device);
        self.happen(state, run, Event::Leave(state.slips[1 - device]));
        let (voucher, slip) = state.runs[run].peer.left;
        state.slips[device] = slip;
        voucher.into_iter().for_each(|voucher| send(&mut state.vouchers, Known::plain(voucher)));
        next.into_iter().for_each(|next| self.happen(state, next, Event::Arrive));
    }
}

pub fn properties() -> [Property<Refill>; 3] {
    [
        Property::<Refill>::always("peers hold no more than the window", |_, state| {
            let held: u64 = state.runs.iter().map(|run| run.peer.holding).sum();
            held <= state.group.ledger.totals().outstanding
        }),
        Property::<Refill>::always("a receipt leaves no voucher out", |_, state| {
            let outstanding = state.group.ledger.totals().outstanding;
            state.revoked.is_none_or(|(receipt, _)| outstanding <= receipt)
        }),
        Property::<Refill>::sometimes("a voucher pays for reads", |_, state| {
            state.served > 0 && state.runs.iter().any(|run| run.peer.honoured > 0)
        }),
    ]
}
