//! Running totals of the devices and capabilities that may be reading now.
//!
//! The ledger has no clock, so the caller asks twice and works out the rates. A leaf that reads has
//! a line open, unless it comes and goes between two questions. `Recent` remembers those.

use countdown_catalogue::pages::page;
use countdown_model::oversight::Meter;
use countdown_model::query::Page;
use countdown_tables::DeviceRef;

use crate::state::Ledger;
use crate::state::recent::RECENT;

/// Most places that one page looks at.
const PAGE_PLACES: usize = 8_192;
/// A cursor is the number of a list and a place in it. The runs' lists of lines follow these two.
const DEVICES: u32 = 0;
const RECENT_LEAVES: u32 = 1;
const FIRST_RUN: u32 = 2;

impl Ledger {
    /// Every device for an administrator, and the leaves that `by` may revoke. A leaf may come more
    /// than once, and a page may be empty and still have a next.
    pub(crate) fn meters_page(&self, by: DeviceRef, cursor: u64) -> Page<Meter> {
        let (first_list, first_place) = ((cursor >> 32) as u32, cursor as u32);
        let lists = first_list..FIRST_RUN + self.runs.slots();
        let mut places = lists.flat_map(|list| {
            let first = if list == first_list { first_place } else { 0 };
            // Each list has at least one place, so that empty ones count as work too.
            let end = self.list_length(by, list).max(1);
            let next = move |place: &u32| match list {
                DEVICES => self.devices.numbers(place + 1).next(),
                _ => Some(place + 1),
            };
            let places = std::iter::successors((first < end).then_some(first), next);
            places.take_while(move |place| *place < end).map(move |place| (list, place))
        });
        let cursor_of = |(list, place)| u64::from(list) << 32 | u64::from(place);
        let searched = places.by_ref().take(PAGE_PLACES);
        let mut page = page(searched.filter_map(|at| Some((cursor_of(at), self.meter(by, at)?))));
        page.next = page.next.or_else(|| places.next().map(cursor_of));
        page
    }

    fn list_length(&self, by: DeviceRef, list: u32) -> u32 {
        match list {
            DEVICES if self.devices[by].admin => self.devices.count(),
            DEVICES => 0,
            RECENT_LEAVES => RECENT as u32,
            run => self.runs.get(run - FIRST_RUN).map_or(0, |run| run.leaves.len() as u32),
        }
    }

    fn meter(&self, by: DeviceRef, (list, place): (u32, u32)) -> Option<Meter> {
        let leaf = match list {
            DEVICES => {
                let served = *self.devices.reads.get(place)?;
                let is_shown = served > 0 && self.devices[by].admin;
                let device = || self.devices[place].name.clone();
                return is_shown.then(|| Meter {
                    device: device(),
                    team: self.team_name_of(place),
                    cap: None,
                    served,
                });
            }
            RECENT_LEAVES => self.recent.0[place as usize],
            run => (*self.runs.get(run - FIRST_RUN)?.leaves.get(place as usize)?)?,
        };
        self.caps.get(leaf).filter(|_| self.may_revoke(by, leaf))?;
        let leaf = self.widened_by(leaf).unwrap_or(leaf);
        let cap = &self.caps[leaf];
        Some(Meter {
            device: self.devices[cap.holder].name.clone(),
            team: self.team_name_of(cap.holder),
            cap: Some((self.caps.id(leaf), self.shares[cap.share].name.clone())),
            served: self.served_through_windows(leaf),
        })
    }
}
