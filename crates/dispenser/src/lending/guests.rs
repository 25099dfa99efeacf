//! Who may borrow. The promises rest on this: a run may only while its enrolment is committed, and
//! nothing that could end that is on its way to the log.

use std::collections::BTreeMap;
use std::time::Duration;

use countdown_budget::Time;
use countdown_model::dispense::{GuestChanges, GuestList, Visitor};
use countdown_model::limits::GUESTS;
use countdown_model::refill::{Epoch, Notice, Pace};
use countdown_model::{CapId, ShareId};

/// A guest is released after this long without a batch, so that a failure here need not wait for it.
const IDLE: Duration = Duration::from_secs(3);
/// A change that no list has confirmed is sent again after this long.
const AGAIN: Duration = Duration::from_millis(500);
/// Bounds on one batch: its changes, and the leaves that a released guest may owe.
const CHANGES: usize = 128;
const OWED_LEAVES: usize = 256;

#[derive(Debug, Default)]
pub struct Guests {
    all: BTreeMap<Visitor, Guest>,
    last_epoch: Epoch,
    /// That of the latest list.
    as_of: u64,
}

#[derive(Debug)]
pub struct Guest {
    /// Names this record's conversation. A batch from an earlier one does nothing.
    pub epoch: Epoch,
    /// Its last batch, and the last notice for it.
    pub sequence: u64,
    serial: u64,
    /// When it last sent a batch. `None` once it has been released.
    heard: Option<Time>,
    /// The latest list has it.
    pub is_listed: bool,
    /// What it may borrow for.
    shares: Vec<ShareId>,
    /// The last batch that released it. Earlier lists say nothing of it.
    released_in: u64,
    /// The batch that asked for its latest change, and when, until a list has answered that.
    asked: Option<(u64, Time)>,
}

/// What a list means for a guest.
pub enum News {
    /// It may borrow for other shares than before.
    Changed(Visitor),
    /// It can spend no more units.
    Gone(Visitor),
}

impl Guest {
    pub fn may_borrow(&self, share: ShareId) -> bool {
        self.shares.contains(&share)
    }

    pub fn is_welcome(&self) -> bool {
        !self.shares.is_empty()
    }

    /// The next notice of its conversation. All that it has sent counts as logged: if this
    /// dispenser forgets that, what is forfeited covers it.
    pub fn notice(&mut self, (run, _): Visitor) -> Notice {
        self.serial += 1;
        let Self { epoch, serial, sequence: logged, .. } = *self;
        Notice { run, epoch, serial, logged, pace: Pace::Merged, ..Notice::default() }
    }
}

impl Guests {
    pub fn get(&self, visitor: Visitor) -> Option<&Guest> {
        self.all.get(&visitor)
    }

    pub fn get_mut(&mut self, visitor: Visitor) -> Option<&mut Guest> {
        self.all.get_mut(&visitor)
    }

    /// Notes a batch. A visitor that is not enrolled applies, if there is room.
    pub fn on_batch(&mut self, now: Time, visitor: Visitor) -> Option<&mut Guest> {
        if !self.all.contains_key(&visitor) && self.all.len() < 2 * GUESTS {
            self.add(visitor);
        }
        let guest = self.all.get_mut(&visitor)?;
        if guest.heard.replace(now).is_none() {
            guest.asked = None;
        }
        Some(guest)
    }

    /// The changes for the batch `sequence`. A guest that it releases borrows no more from now on.
    pub fn changes(
        &mut self,
        now: Time,
        sequence: u64,
        mut owed_by: impl FnMut(Visitor) -> Vec<CapId>,
    ) -> GuestChanges {
        let mut changes = GuestChanges::default();
        for (&visitor, guest) in &mut self.all {
            if changes.enrol.len() + changes.release.len() == CHANGES {
                break;
            }
            let is_overdue = guest.asked.is_some_and(|(_, at)| now >= at + AGAIN);
            let is_idle = guest.heard.map_or(is_overdue, |heard| now >= heard + IDLE);
            let is_new = guest.asked.is_none() && !guest.is_welcome() && guest.heard.is_some();
            if is_idle {
                let owed = owed_by(visitor);
                if owed.len() > OWED_LEAVES {
                    guest.heard = Some(now);
                    continue;
                }
                (guest.heard, guest.shares, guest.released_in) = (None, Vec::new(), sequence);
                changes.release.push((visitor.0, owed));
            } else if is_new || is_overdue {
                changes.enrol.push(visitor);
            } else {
                continue;
            }
            guest.asked = Some((sequence, now));
            changes.wants_list = true;
        }
        changes
    }

    pub fn on_list(&mut self, now: Time, list: &GuestList) -> Vec<News> {
        if list.as_of < self.as_of {
            return Vec::new();
        }
        self.as_of = list.as_of;
        let listed = BTreeMap::from_iter(list.guests.iter().map(|(visitor, it)| (*visitor, it)));
        for &visitor in listed.keys() {
            // It is released when it has been idle, like any other.
            if !self.all.contains_key(&visitor) {
                self.add(visitor).heard = Some(now);
            }
        }
        let mut news = Vec::new();
        self.all.retain(|&visitor, guest| {
            if list.as_of < guest.released_in {
                return true;
            }
            let is_answered = guest.asked.is_some_and(|(sequence, _)| sequence <= list.as_of);
            let Some(&shares) = listed.get(&visitor) else {
                // An applicant whose request is on its way, or has yet to leave.
                let applies = !guest.is_listed && !is_answered;
                news.extend((!applies).then_some(News::Gone(visitor)));
                return applies;
            };
            guest.is_listed = true;
            match guest.heard {
                Some(_) if !shares.is_empty() => guest.asked = None,
                // Either its release has committed, or the batch was lost.
                None if shares.is_empty() && is_answered => guest.asked = None,
                _ => {}
            }
            if guest.heard.is_some() && guest.shares != *shares {
                guest.shares.clone_from(shares);
                news.push(News::Changed(visitor));
            }
            true
        });
        news
    }

    fn add(&mut self, visitor: Visitor) -> &mut Guest {
        self.last_epoch += 1;
        let (sequence, serial, heard, is_listed, shares, released_in, asked) = Default::default();
        let epoch = self.last_epoch;
        let guest = Guest { epoch, sequence, serial, heard, is_listed, shares, released_in, asked };
        self.all.entry(visitor).or_insert(guest)
    }
}

#[cfg(test)]
mod tests {
    use countdown_model::DeviceId;

    use super::*;

    const PEER: Visitor = (1, DeviceId([1; 32]));

    fn list(as_of: u64, has_peer: bool) -> GuestList {
        GuestList { as_of, guests: has_peer.then(|| (PEER, vec![0])).into_iter().collect() }
    }

    fn may_borrow(guests: &Guests) -> bool {
        guests.get(PEER).is_some_and(|guest| guest.may_borrow(0))
    }

    /// The first batch has enrolled the peer.
    fn enrolled() -> Guests {
        let mut guests = Guests::default();
        guests.on_batch(Time::ZERO, PEER);
        assert_eq!(guests.changes(Time::ZERO, 1, |_| Vec::new()).enrol, [PEER]);
        assert!(!may_borrow(&guests));
        guests.on_list(Time::ZERO, &list(1, true));
        assert!(may_borrow(&guests));
        guests
    }

    #[test]
    fn a_guest_that_returns_while_it_is_released_waits_for_a_later_list() {
        let mut guests = enrolled();
        assert_eq!(guests.changes(IDLE, 3, |_| Vec::new()).release, [(PEER.0, Vec::new())]);
        guests.on_batch(IDLE, PEER);
        guests.on_list(IDLE, &list(2, true));
        assert!(!may_borrow(&guests));
        assert_eq!(guests.changes(IDLE, 4, |_| Vec::new()).enrol, [PEER]);
        guests.on_list(IDLE, &list(4, true));
        assert!(may_borrow(&guests));
    }

    #[test]
    fn only_a_list_that_is_no_older_than_its_enrolment_shows_a_guest_gone() {
        let mut guests = enrolled();
        assert!(guests.on_list(Time::ZERO, &list(0, false)).is_empty());
        assert!(matches!(guests.on_list(Time::ZERO, &list(1, false))[..], [News::Gone(PEER)]));
    }
}
