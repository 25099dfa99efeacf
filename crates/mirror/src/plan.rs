//! Decides what a mirror fetches of its earlier versions, what it then reports, and what a deletion must
//! know first. Nothing here does I/O.
//!
//! Besides the newest version, a mirror wants each one that the ledger says it has held, and each one
//! that a holder's live capability names, however old.

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};

use countdown_model::limits::MISSED_VERSIONS;
use countdown_model::mirror::{Claim, Claims, Finding};
use countdown_model::query::KeptVersion;
use countdown_model::{Hash, Outcome, Refusal, Scope};

/// After so many failures, a round tries only what it must. One lost file can be in every version.
const MOST_FAILURES: usize = 8;
const RECENT: u64 = MISSED_VERSIONS as u64;

/// Why a wanted version needs work.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Lack {
    /// The mirror has reported that a part of it is missing.
    Damaged,
    /// It is granted, and the ledger has no word of it from this mirror for its present paths.
    Uncounted,
}

/// An earlier version that a mirror wants and does not hold.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Want {
    pub claim: Claim,
    /// The paths to hold.
    pub scope: Scope,
    pub lack: Lack,
    pub is_granted: bool,
}

impl Want {
    pub fn root(&self) -> Hash {
        self.claim.version.root
    }
}

/// What a mirror that is appointed to `scope` lacks, from the ledger's lists of its `claims` and of
/// the `granted` versions that it does not hold.
pub(crate) fn wants(scope: &Scope, claims: &[Claims], granted: &[Claim]) -> Vec<Want> {
    let roots = HashSet::<Hash>::from_iter(granted.iter().map(|it| it.version.root));
    let want = |claim: &Claim, scope: &Scope, lack| {
        let is_granted = roots.contains(&claim.version.root);
        Want { claim: *claim, scope: scope.clone(), lack, is_granted }
    };
    let claimed = claims.iter().flat_map(|of| of.versions.iter().map(move |it| (it, &of.scope)));
    let damaged = claimed.filter(|(it, _)| it.is_damaged);
    let uncounted = granted.iter().filter(|it| !it.is_damaged);
    let damaged = damaged.map(|(it, scope)| want(it, scope, Lack::Damaged));
    damaged.chain(uncounted.map(|it| want(it, scope, Lack::Uncounted))).collect()
}

/// False if every peer that may have the version was asked, and lacks it.
pub(crate) fn may_pass(failure: &Refusal) -> bool {
    !matches!(failure, Refusal::NotHere | Refusal::Unreadable(_))
        && !matches!(failure.outcome(), Outcome::Corrupt | Outcome::Replaced | Outcome::Denied)
}

/// The fetches that have failed in this run. It keeps a version that nobody has from being tried for
/// each new one, and a few such versions from crowding out the rest.
#[derive(Debug, Default)]
pub(crate) struct Failures(HashMap<(Hash, Lack), Failure>);

#[derive(Debug)]
struct Failure {
    scope: Scope,
    count: u64,
    may_pass: bool,
}

impl Failures {
    /// Those of `wants` with this `lack`, in the order in which to fetch them: the least tried, then
    /// the granted, then the latest. It forgets the failures of versions that are no longer wanted so.
    pub fn queue(&mut self, mut wants: Vec<Want>, lack: Lack) -> Vec<Want> {
        wants.retain(|it| it.lack == lack);
        let scopes = HashMap::<_, _>::from_iter(wants.iter().map(|it| (it.root(), &it.scope)));
        self.0.retain(|(root, of), it| *of != lack || scopes.get(root) == Some(&&it.scope));
        wants.sort_by_key(|it| (self.count(it), !it.is_granted, Reverse(it.claim.number)));
        wants
    }

    /// Whether to fetch `want` in a round in which `failed` fetches have failed so far. A granted
    /// version always gets one try. Only a round that `retries` takes up the others.
    pub fn is_due(&self, want: &Want, retries: bool, failed: usize) -> bool {
        (want.is_granted && self.count(want) == 0) || (retries && failed < MOST_FAILURES)
    }

    /// Notes how a fetch has ended, and returns what to tell the ledger. `is_recorded` says that the
    /// library has the version's manifest.
    pub fn note(
        &mut self,
        want: &Want,
        fetched: &Result<(), Refusal>,
        is_recorded: bool,
    ) -> Option<Finding> {
        let (key, count) = ((want.root(), want.lack), self.count(want) + 1);
        let scope = want.scope.clone();
        match fetched {
            Ok(()) => self.0.remove(&key),
            Err(why) => self.0.insert(key, Failure { scope, count, may_pass: may_pass(why) }),
        };
        match (want.lack, self.awaits_source(want)) {
            _ if fetched.is_ok() => Some(Finding::Whole),
            (Lack::Uncounted, true) => Some(Finding::Missed),
            (Lack::Damaged, false) if !is_recorded => Some(Finding::Gone),
            _ => None,
        }
    }

    /// Whether the last fetch of `want` failed for a reason that time may mend.
    pub fn awaits_source(&self, want: &Want) -> bool {
        self.0.get(&(want.root(), want.lack)).is_some_and(|it| it.may_pass)
    }

    fn count(&self, want: &Want) -> u64 {
        self.0.get(&(want.root(), want.lack)).map_or(0, |it| it.count)
    }
}

/// What to tell the ledger of a version that was looked at and not fetched. Only reading shows that
/// damage is over, as rot leaves no other sign.
pub(crate) fn finding_of_a_look(claim: &Claim, is_whole: bool, was_read: bool) -> Option<Finding> {
    match is_whole {
        true => was_read.then_some(Finding::Whole),
        false => (!claim.is_damaged).then_some(Finding::Damaged),
    }
}

/// The versions whose manifests a deletion reads first, as they may use any file in the store. Each comes with whether
/// nothing may go without it: a reader has or can get that one. Of the others, the group lets a mirror read the last few.
pub(crate) fn manifests_to_read(
    kept: &[KeptVersion],
    recorded: impl Fn(Hash) -> bool,
) -> Vec<(Hash, bool)> {
    let number = |it: &KeptVersion| it.view.map(|view| view.number);
    let newest = kept.iter().filter_map(number).max().unwrap_or_default();
    let is_required = |it: &KeptVersion| it.has_holders || number(it) == Some(newest);
    let is_recent = |it: &KeptVersion| number(it).is_some_and(|it| newest - it <= RECENT);
    let wanted = kept.iter().filter(|it| (is_required(it) || is_recent(it)) && !recorded(it.root));
    wanted.map(|it| (it.root, is_required(it))).collect()
}

#[cfg(test)]
mod tests {
    use countdown_model::command::Version;
    use countdown_model::query::VersionView;

    use super::*;

    const OFF: Result<(), Refusal> = Err(Refusal::NoPeer);
    const NOWHERE: Result<(), Refusal> = Err(Refusal::NotHere);

    fn claim(number: u8, is_damaged: bool) -> Claim {
        let version = Version { root: Hash([number; 32]), files: 1, bytes: 1 };
        Claim { number: number.into(), version, is_damaged }
    }

    fn uncounted(scope: &Scope, numbers: impl Iterator<Item = u8>) -> Vec<Want> {
        wants(scope, &[], &Vec::from_iter(numbers.map(|it| claim(it, false))))
    }

    fn damaged(numbers: impl Iterator<Item = u8>, granted: &[Claim]) -> Vec<Want> {
        let versions = numbers.map(|it| claim(it, true)).collect();
        wants(&Scope::everything(), &[Claims { scope: Scope::everything(), versions }], granted)
    }

    /// Plays one round in which every fetch ends as `result`, and returns the numbers that it tried.
    fn round(
        failures: &mut Failures,
        wants: &[Want],
        retries: bool,
        result: Result<(), Refusal>,
    ) -> Vec<u64> {
        let (mut tried, mut failed) = (Vec::new(), 0);
        for want in failures.queue(wants.to_vec(), wants[0].lack) {
            if failures.is_due(&want, retries, failed) {
                failures.note(&want, &result, true);
                failed += usize::from(result.is_err());
                tried.push(want.claim.number);
            }
        }
        tried
    }

    #[test]
    fn a_repair_keeps_to_its_old_paths_and_a_granted_version_is_wanted_with_the_present_ones() {
        let (narrow, all) = (Scope::parse(["a"]).unwrap(), Scope::everything());
        let versions = vec![claim(1, true), claim(2, true), claim(3, false), claim(4, false)];
        let claims = [Claims { scope: narrow.clone(), versions }];
        let found = wants(&all, &claims, &[claim(2, true), claim(3, false), claim(5, false)]);
        let found = found.iter().map(|it| (it.claim.number, &it.scope, it.lack, it.is_granted));
        let expected = [
            (1, &narrow, Lack::Damaged, false),
            (2, &narrow, Lack::Damaged, true),
            (3, &all, Lack::Uncounted, true),
            (5, &all, Lack::Uncounted, true),
        ];
        assert_eq!(Vec::from_iter(found), expected);
    }

    #[test]
    fn every_granted_version_is_tried_once_however_many_fail_and_not_again_for_a_new_version() {
        let (failures, all) = (&mut Failures::default(), &Scope::everything());
        assert_eq!(round(failures, &uncounted(all, 1..=40), false, NOWHERE).len(), 40);
        assert_eq!(round(failures, &uncounted(all, 1..=41), false, NOWHERE), [41]);
    }

    #[test]
    fn retries_take_turns_so_that_none_is_crowded_out() {
        let (failures, wants) = (&mut Failures::default(), damaged(1..=20, &[]));
        let rounds = [(); 3].map(|()| round(failures, &wants, true, OFF));
        assert!(rounds.iter().all(|it| it.len() == MOST_FAILURES));
        assert_eq!(HashSet::<u64>::from_iter(rounds.concat()).len(), 20);
    }

    #[test]
    fn a_granted_version_is_repaired_before_later_ones_that_nobody_reads() {
        let wants = damaged(1..=20, &[claim(1, true)]);
        assert_eq!(round(&mut Failures::default(), &wants, true, NOWHERE)[..2], [1, 20]);
    }

    #[test]
    fn other_paths_give_a_version_a_new_try() {
        let (failures, narrow) = (&mut Failures::default(), Scope::parse(["a"]).unwrap());
        round(failures, &uncounted(&Scope::everything(), 1..=2), false, NOWHERE);
        assert_eq!(round(failures, &uncounted(&narrow, 1..=2), false, Ok(())), [2, 1]);
    }

    #[test]
    fn a_version_is_given_up_only_if_nobody_has_it_and_the_library_has_no_record() {
        let (lost, missed) = (&damaged(1..=1, &[])[0], &uncounted(&Scope::everything(), 1..=1)[0]);
        let cases = [
            (lost, NOWHERE, false, Some(Finding::Gone)),
            (lost, NOWHERE, true, None),
            (lost, OFF, false, None),
            (missed, OFF, false, Some(Finding::Missed)),
            (missed, Err(Refusal::LocalFault("no room".into())), true, Some(Finding::Missed)),
            (missed, NOWHERE, true, None),
            (missed, Ok(()), true, Some(Finding::Whole)),
        ];
        for (want, result, is_recorded, expected) in cases {
            assert_eq!(
                Failures::default().note(want, &result, is_recorded),
                expected,
                "{result:?}"
            );
        }
    }

    #[test]
    fn a_look_that_reads_nothing_ends_no_damage() {
        assert_eq!(finding_of_a_look(&claim(1, true), true, false), None);
        assert_eq!(finding_of_a_look(&claim(1, true), true, true), Some(Finding::Whole));
        assert_eq!(finding_of_a_look(&claim(1, false), false, false), Some(Finding::Damaged));
    }

    #[test]
    fn a_deletion_needs_the_manifest_of_each_version_that_a_holder_reads_numbered_or_not() {
        let kept = |root, has_holders| KeptVersion {
            root: Hash([root; 32]),
            view: None,
            published: None,
            grants: 1,
            has_holders,
            is_tagged: false,
            mirrors: 0,
            is_lost: false,
        };
        let all = [kept(1, true), kept(2, true), kept(3, false)];
        assert_eq!(manifests_to_read(&all, |root| root == Hash([2; 32])), [(Hash([1; 32]), true)]);

        let numbered = |number: u8| {
            let view = VersionView { number: number.into(), version: claim(number, false).version };
            KeptVersion { view: Some(view), ..kept(number, false) }
        };
        let read = manifests_to_read(&[1, 30, 40].map(numbered), |_| false);
        assert_eq!(read, [(Hash([30; 32]), false), (Hash([40; 32]), true)]);
    }
}
