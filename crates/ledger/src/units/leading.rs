//! What the leader's allocator reads of its copy of the ledger. It changes that only by steps.

use countdown_catalogue::audit::Trail;
use countdown_catalogue::devices::Devices;
use countdown_counts::Caps;
use countdown_model::command::{Command, Done, Issue};
use countdown_model::limits::WINDOW;
use countdown_model::team::TeamCommand;
use countdown_model::{CapId, Position, Refusal, ShareId};
use countdown_tables::{DeviceRef, Slot, Table};

use crate::state::Ledger;
use crate::state::runs::Run;
use crate::steps::Request;
use crate::units::credit::within;

impl Ledger {
    #[inline]
    pub fn caps(&self) -> &Caps {
        &self.caps
    }

    #[inline]
    pub fn runs(&self) -> &Table<Run> {
        &self.runs
    }

    #[inline]
    pub fn devices(&self) -> &Devices {
        &self.devices
    }

    pub fn trail(&self) -> &Trail {
        &self.audit
    }

    /// The serial of the epoch's last entry.
    pub fn last_entry(&self) -> u64 {
        self.last_entry
    }

    /// The leaves that have credit of the present leader.
    pub fn credited_leaves(&self) -> impl Iterator<Item = Slot> {
        let own = self.credits.leaves.iter().filter(|(_, epoch, _)| *epoch >= self.epoch());
        own.map(|(.., leaf)| *leaf)
    }

    /// Whether any run is enrolled for the share with the present leader.
    pub fn has_enrolled(&self, share: ShareId) -> bool {
        within(&self.credits.enrolled, share, self.epoch()).next().is_some()
    }

    /// A team's capability is never read itself. Its members draw leaves from it.
    pub fn is_held_by_a_team(&self, cap: Slot) -> bool {
        self.teams.is_team(self.caps[cap].holder)
    }

    /// The capabilities that a request with this `result` has issued, renewed or confirmed, unless
    /// those are more than `most`.
    pub fn made_usable_by(
        &self,
        request: &Request,
        result: &Result<Done, Refusal>,
        most: usize,
    ) -> Vec<Slot> {
        let slots = |ids: &[CapId]| {
            Vec::from_iter(ids.iter().take(most + 1).filter_map(|id| self.caps.slot(*id).ok()))
        };
        let made = match (&request.command, result, self.member(request.by)) {
            (_, Ok(Done::Issued(ids)), _) => slots(ids),
            (_, Ok(Done::Renewed { cap, .. }), _) => slots(&[*cap]),
            (Command::ConfirmRequest { request: name }, Ok(_), Ok(by)) => {
                self.issued_by_request.of(by, name.0.get()).take(most + 1).collect()
            }
            _ => Vec::new(),
        };
        if made.len() <= most { made } else { Vec::new() }
    }

    /// The counts from which the request would set units aside, and how many of each.
    pub fn set_aside_by(&self, request: &Request) -> Option<Vec<(Slot, u64)>> {
        if let Some((cap, units)) = request.command.top_up() {
            return Some(vec![(self.caps.reserved_from(self.caps.slot(cap).ok()?)?, units)]);
        }
        let (parent, issue, pooled) = request.command.delegation()?;
        let leaf = self.own_leaf(self.member(request.by).ok()?, parent).ok()?;
        let leaf = self.caps.slot(leaf).ok().filter(|_| !pooled)?;
        let parents = match request.command {
            Command::DelegateEdit { writes, .. } => {
                self.halves(leaf)?.into_iter().zip([issue.reads, writes]).collect()
            }
            _ => vec![(leaf, issue.reads)],
        };
        let holders = issue.to.len() as u64;
        let taken = |(parent, units): (Slot, u64)| {
            Some((self.count_for_children(parent)?, units.saturating_mul(holders)))
        };
        parents.into_iter().map(taken).collect()
    }

    /// If the request would renew a capability: that, and the leaves under it that have reserves.
    pub fn reserves_lost_by(&self, request: &Request) -> Option<(Slot, Vec<Slot>)> {
        let (Command::Renew { cap } | Command::RenewAlone { cap }) = request.command else {
            return None;
        };
        let top = self.renewable(self.first_sent_by(request.by, request.id)?, cap).ok()?;
        if matches!(request.command, Command::RenewAlone { .. }) && self.live_below(top) > 0 {
            return None;
        }
        let halves = self.with_other_half(top);
        let mut leaves = Vec::from_iter(halves.flat_map(|it| self.busy_leaves_under(it)));
        leaves.retain(|leaf| self.caps[*leaf].held() > self.caps[*leaf].window());
        Some((top, leaves))
    }

    /// Whether a sweep that began by the position `arrived` may yet lift this refusal.
    pub fn may_be_lifted(&self, request: &Request, refusal: &Refusal, arrived: Position) -> bool {
        // A repeat of a command that has had its result gets that again.
        let by = self.first_sent_by(request.by, request.id);
        self.sweeps_up_to(arrived)
            && by.is_some_and(|by| self.may_lack(by, &request.command, refusal))
    }

    /// Whether the command may have been refused for want of units or of room under a limit, or for
    /// grants that are being revoked. No sweep lifts any other refusal, so those are given at once.
    fn may_lack(&self, by: DeviceRef, command: &Command, refusal: &Refusal) -> bool {
        use Command::{Delegate, DelegatePinned, Grant, GrantVersion, Renew, RenewAlone};
        let has_room = |share, issue: &Issue| {
            self.require_room_for_capabilities(share, issue.to.len()).is_ok()
                && issue.scope.iter().all(|scope| self.scopes.require_room(by, scope).is_ok())
        };
        let live = |id| self.live(id, |slot| self.may_revoke(by, slot));
        match command {
            _ if matches!(refusal, Refusal::TooFewLeft { .. }) => true,
            // What lies behind a fence counts as a live grant until it is marked.
            Command::Unshare { revoke: false, .. } => matches!(refusal, Refusal::BadInput(_)),
            Grant { share, issue, .. } | GrantVersion { share, issue, .. } => {
                self.shares.named(share).is_ok_and(|share| {
                    !has_room(share, issue) || self.require_room_for_repair(share, by).is_err()
                })
            }
            // Either half may be the one that lacks room.
            Command::GrantEdit { .. } | Command::DelegateEdit { .. } => {
                matches!(refusal, Refusal::Denied(_) | Refusal::Unavailable(_))
            }
            Command::Team(TeamCommand::Draw { cap }) => {
                self.live(*cap, |it| self.is_pool_of(by, it)).is_ok_and(|pool| {
                    self.require_room_for_draw(by, self.caps[pool].share).is_err()
                        || self.require_leaves(pool, WINDOW, 0).is_err()
                })
            }
            Delegate { parent, issue, .. }
            | DelegatePinned { parent, issue, .. }
            | Command::DelegateOfKind { parent, issue, .. } => {
                self.own_leaf(by, *parent).and_then(live).is_ok_and(|slot| {
                    !has_room(self.caps[slot].share, issue)
                        || self
                            .require_leaves(slot, WINDOW * self.leaves_needed_by(&issue.to), 0)
                            .is_err()
                })
            }
            Renew { cap } | RenewAlone { cap } => live(*cap).is_ok_and(|slot| {
                self.require_room_for_replacement(self.caps[slot].share).is_err()
                    || self.require_room_to_renew(slot).is_err()
                    || (matches!(command, RenewAlone { .. }) && self.live_below(slot) > 0)
            }),
            _ => false,
        }
    }
}
