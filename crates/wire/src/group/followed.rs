//! The newest version that this device has heard of, for each capability that it follows.

use std::collections::BTreeMap;

use countdown_model::CapId;
use countdown_model::following::Named;
use parking_lot::Mutex;
use tokio::sync::watch;

/// Each capability, with the number of its subscriptions.
#[derive(Default)]
pub struct Followed(pub(super) Mutex<All>);

type All = BTreeMap<CapId, (usize, watch::Sender<Heard>)>;

#[derive(Clone, Copy, PartialEq)]
pub(super) struct Heard {
    pub(super) newest: Named,
    pub(super) revoked: bool,
}

impl Followed {
    /// `None` means that `cap` is revoked.
    pub fn on_named(&self, cap: CapId, named: Option<Named>) {
        let all = self.0.lock();
        match (all.get(&cap), named) {
            (Some((_, heard)), None) => heard.send_modify(|heard| heard.revoked = true),
            (Some((_, heard)), Some(named)) if named.number > heard.borrow().newest.number => {
                spread(&all, named);
            }
            _ => {}
        }
    }
}

/// Moves the live capabilities that follow `named`'s share to the newest version that any has heard of.
pub(super) fn spread(all: &All, named: Named) {
    let following = all.values().map(|(_, heard)| heard);
    let following = following.filter(|heard| heard.borrow().newest.share == named.share);
    let known = following.clone().map(|heard| heard.borrow().newest);
    let newest = known.chain([named]).max_by_key(|it| it.number).unwrap_or(named);
    for heard in following {
        heard.send_if_modified(|heard| {
            let moves = !heard.revoked && heard.newest.number < newest.number;
            if moves {
                heard.newest = newest;
            }
            moves
        });
    }
}
