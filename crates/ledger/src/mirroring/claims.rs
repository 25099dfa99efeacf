//! The earlier versions that a mirror is said to hold, and what it finds when it checks them.
//!
//! A damaged version counts as no copy, but is still kept, so that the mirror may repair it and
//! loses no more of it. See [`crate::mirroring::held`].

use std::collections::BTreeSet;
use std::iter::{repeat, successors};

use countdown_catalogue::editions::Edition;
use countdown_catalogue::held::MirrorCopy;
use countdown_model::command::{Done, Version};
use countdown_model::following::NEWEST;
use countdown_model::limits::PAGE_ROWS;
use countdown_model::mirror::{Claim, Claims, Finding, Lacked, UNNUMBERED};
use countdown_model::{Hash, Name, Refusal, Scope, ShareId};
use countdown_tables::DeviceRef;

use crate::call::Call;
use crate::state::Ledger;

impl Ledger {
    /// The next of the caller's, copy by copy, and within each in the order of their roots.
    pub(crate) fn claims(
        &self,
        by: DeviceRef,
        name: &Name,
        after: Option<Hash>,
    ) -> Result<Option<Claims>, Refusal> {
        let share = self.claimed_share(by, name)?;
        // A mirror reports on that one in another way.
        let reported = Some(&self.shares[share]).filter(|it| it.publisher != by);
        let reported = reported.map(|it| it.newest.root);
        let page = |(copy, after): (&MirrorCopy, Option<Hash>)| {
            let roots =
                successors(copy.versions.next_root(after), |it| copy.versions.next_root(Some(*it)));
            let claim = |root| {
                let edition = copy.versions.get(root).filter(|_| Some(root) != reported)?;
                let is_damaged = self.is_damaged(share, by, root);
                Some(Claim { number: edition.number, version: edition.version, is_damaged })
            };
            let versions = Vec::from_iter(roots.filter_map(claim).take(PAGE_ROWS));
            (!versions.is_empty()).then(|| Claims { scope: copy.scope.clone(), versions })
        };
        // If that version has gone meanwhile, some may come twice.
        let done = after.and_then(|root| self.own_copies(share, by).position(|it| it.has(root)));
        let rest = self.own_copies(share, by).skip(done.unwrap_or(0));
        Ok(rest.zip([after].into_iter().chain(repeat(None))).find_map(page))
    }

    /// Looks at a page of the pinned roots past `after`. The newest version is left out.
    pub(crate) fn lacked(
        &self,
        by: DeviceRef,
        name: &Name,
        peer: &Name,
        after: Option<Hash>,
    ) -> Result<Lacked, Refusal> {
        let peer = self.devices.named(peer)?;
        if peer != by {
            self.overseen_share(by, name, "see what its mirrors lack")?;
        }
        let appointment = self.own_appointment(peer, name)?;
        let share = appointment.share_id;
        let full_copies =
            Vec::from_iter(self.own_copies(share, peer).filter(|it| it.scope == appointment.scope));
        let granted = self.pinned_roots(share, after, PAGE_ROWS);
        let lack = |&root: &Hash| {
            let is_damaged = self.is_damaged(share, peer, root);
            let is_held = !is_damaged && full_copies.iter().any(|it| it.has(root));
            (!is_held && root != NEWEST && root != appointment.newest.root).then(|| {
                let Edition { number, version, .. } = self.edition_with_root(share, root);
                Claim { number, version, is_damaged }
            })
        };
        let versions = granted.iter().filter_map(lack).collect();
        Ok(Lacked { versions, next: granted.get(PAGE_ROWS - 1).copied() })
    }

    /// Ignores a version that the mirror is neither said to hold nor is copying. Safe to repeat.
    pub(crate) fn report_claims(
        &mut self,
        call: &mut Call,
        name: &Name,
        findings: &[(Hash, Finding)],
    ) -> Result<Done, Refusal> {
        let (share, peer) = (self.claimed_share(call.by, name)?, call.by);
        if findings.len() > PAGE_ROWS {
            return Err(Refusal::over_limit("versions in a report", PAGE_ROWS));
        }
        // A publisher's capabilities are only for manifests.
        let is_mirror = self.shares[share].publisher != peer || self.replays_format6();
        let scope = self.shares.appointment(share, peer).filter(|_| is_mirror);
        let caps = self.held_for_mirroring(share, peer).map(|slot| &self.caps[slot]);
        let caps = caps.filter(|cap| !cap.is_revoked() && !cap.fetches());
        let caps = caps.filter(|cap| Some(&self.scopes[cap.scope]) == scope);
        let mut copying = BTreeSet::from_iter(caps.map(|cap| cap.root));
        for &(root, finding) in findings {
            if finding != Finding::Missed {
                self.damaged.remove(&(share, peer, root));
            }
            match finding {
                // What it holds of that version with other paths is worth more.
                Finding::Missed if self.claim(share, peer, root).is_some() => {}
                Finding::Missed if copying.contains(&root) => {
                    self.hold_missed(share, peer, root);
                    if self.claim(share, peer, root).is_some() {
                        self.damaged.insert((share, peer, root));
                    }
                }
                Finding::Damaged if self.claim(share, peer, root).is_some() => {
                    self.damaged.insert((share, peer, root));
                }
                Finding::Gone => {
                    self.unhold(share, peer, root);
                    // Its right to repair that version goes too.
                    if copying.remove(&root) {
                        let caps = self.held_for_mirroring(share, peer);
                        let caps = caps.filter(|cap| self.caps[*cap].root == root).collect();
                        self.revoke_all(call, caps);
                    }
                }
                Finding::Whole if copying.contains(&root) => self.hold_missed(share, peer, root),
                Finding::Whole | Finding::Damaged | Finding::Missed => {}
            }
        }
        // A publisher makes no other report.
        if self.shares[share].publisher == peer {
            self.resume_held(share, peer);
        }
        Ok(Done::Ok)
    }

    /// `peer` has copied a version that it had missed.
    fn hold_missed(&mut self, share: ShareId, peer: DeviceRef, root: Hash) {
        let edition = self.edition_with_root(share, root);
        if let Some(scope) = self.shares.appointment(share, peer)
            && (edition.number != UNNUMBERED || !self.replays_format6())
        {
            self.hold(share, peer, &scope.clone(), edition);
        }
    }

    /// Only a recent or tagged version, or one that a mirror holds, still has a number and a size.
    fn edition_with_root(&self, share: ShareId, root: Hash) -> Edition {
        let recent = self.recent_editions(share).find(|it| it.version.root == root);
        let mut tagged = self.tags.of(share).map(|(_, it)| it.edition);
        let tagged =
            || self.tags.has(share, root).then(|| tagged.find(|it| it.version.root == root))?;
        recent.or_else(|| self.held_edition(share, root)).or_else(tagged).unwrap_or(Edition {
            number: UNNUMBERED,
            version: Version { root, files: 0, bytes: 0 },
            ..self.newest_edition(share)
        })
    }

    pub(crate) fn report_old_store(&mut self, by: DeviceRef, name: &Name) -> Result<Done, Refusal> {
        let share = self.shares.named(name)?;
        if self.origin(share).group != self.group {
            self.old_stores.insert((share, by));
        }
        Ok(Done::Ok)
    }

    /// The members that have made that report of `share`.
    pub(crate) fn keepers_of_old_stores(&self, share: ShareId) -> impl Iterator<Item = DeviceRef> {
        let all = self.old_stores.range((share, 0)..=(share, DeviceRef::MAX)).map(|it| it.1);
        all.filter(|it| self.devices.is_kept(*it) && !self.devices[*it].removed)
    }

    /// A mirror that has become the publisher still holds its earlier versions.
    fn claimed_share(&self, by: DeviceRef, name: &Name) -> Result<ShareId, Refusal> {
        let share = self.shares.named(name)?;
        if self.shares[share].publisher == by && self.shares.appointment(share, by).is_some() {
            return Ok(share);
        }
        Ok(self.own_appointment(by, name)?.share_id)
    }

    /// The paths of the version `root` that `peer` has held, whatever has become of them.
    pub(crate) fn claim(&self, share: ShareId, peer: DeviceRef, root: Hash) -> Option<&Scope> {
        self.own_copies(share, peer).find(|it| it.has(root)).map(|it| &it.scope)
    }
}
