//! A peer that gets no answer renounces its line, and anyone may bring that to any later leader,
//! at any time and more than once.

use super::leader::Entry;
use super::ledger::{Advance, Totals};
use super::{Advances, Batch, Bug, Notice, State};

/// A batch that asks for nothing.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Renunciation {
    sequence: u8,
    totals: Totals,
    claims: Vec<Advance>,
}

impl Advances {
    /// The peer serves all that it holds, or nothing, and renounces.
    pub(super) fn renounce(&self, state: &mut State, run: usize, serves: bool) {
        let peer = &mut state.peers[run];
        peer.totals.served += if serves { peer.totals.held() } else { 0 };
        let (sequence, totals) = (peer.sequence + 1, peer.totals.renounced());
        let mut claims = peer.claims.clone();
        claims.retain(|claim| claim.epoch < peer.epoch || self.bug != Some(Bug::OldClaimsOnly));
        peer.renunciation = Some(Renunciation { sequence, totals, claims });
        // The peer knows nothing of one that another device has made up.
        if self.bug != Some(Bug::ForgedRenunciation) {
            peer.sequence = sequence;
            peer.renounced = (self.bug != Some(Bug::AdvanceAfterRenouncing)).then_some(sequence);
            peer.totals = if self.bug == Some(Bug::LineLeftOpen) { peer.totals } else { totals };
        }
    }

    /// The peer's latest renunciation reaches the leader.
    pub(super) fn carry(&self, state: &mut State, run: usize) -> Option<()> {
        let Renunciation { sequence, totals, claims } = state.peers[run].renunciation.clone()?;
        let (ledger, is_late) =
            (&mut state.leader().ahead, self.bug == Some(Bug::LateRenunciation));
        let is_fresh = sequence > ledger.runs[run].sequence;
        let may_matter = ledger.runs[run].enrolled.is_some();
        (is_fresh || (is_late && may_matter)).then_some(())?;
        self.book_claims(ledger, &claims, Batch { peer: run, ..Batch::default() });
        ledger.unenrol(run, false);
        ledger.close_renounced(run, totals);
        let believed = ledger.settle(run, totals).is_some();
        state.disbelieved |= is_fresh && !believed && self.is_honest(run);
        self.log_batch(state, run, sequence);
        Some(())
    }

    /// A later batch, which is about other leaves, overtakes the renunciation.
    pub(super) fn overtake(&self, state: &mut State, run: usize) -> Option<()> {
        let peer = &mut state.peers[run];
        (peer.renounced == Some(peer.sequence) && peer.epoch == state.committed.epoch)
            .then_some(())?;
        peer.sequence += 1;
        let (sequence, claims) = (peer.sequence, peer.claims.clone());
        let batch = Batch { peer: run, ..Batch::default() };
        self.book_claims(&mut state.leader().ahead, &claims, batch);
        self.log_batch(state, run, sequence);
        Some(())
    }

    fn log_batch(&self, state: &mut State, run: usize, sequence: u8) {
        let leader = state.leader();
        let (epoch, record) = (leader.ahead.epoch, &mut leader.ahead.runs[run]);
        record.sequence = record.sequence.max(sequence);
        let notice = Notice::Committed { epoch, logged: sequence, granted: 0 };
        let notice = self.is_honest(run).then_some((run, notice));
        leader.log(Entry { notice, ..Entry::default() });
    }
}
