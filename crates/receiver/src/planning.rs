//! Judges deliveries in the folder's turn, and finds those that can share a version.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::io;
use std::sync::Arc;

use countdown_model::delivery::{Action, CHANGES, Content, Replace, Spelled, is_a_hidden_name};
use countdown_model::writing::DELIVERIES_PER_VERSION;
use countdown_model::{Hash, Refusal, SharePath, writing};
use countdown_publishing::{Overlaid, Overlay};

use crate::batch::{Batch, Reverting, Terms};
use crate::cases::{NewNames, ignores_case};
use crate::change::{Change, Judged};
use crate::delivery::{Delivery, Ready, Tally, new_folders};
use crate::disk;
use crate::hidden::replaced_name;
use crate::locks::Lock;
use crate::notes::Step;
use crate::owner::{Hashes, require_disks};
use crate::rules::{Found, Replaceable, Verdict};
use crate::sender::Stop;
use crate::spot::{Spot, names_in};
use crate::store::Store;

/// A delivery that the folder can take as it is now.
pub struct Planned {
    pub ready: Ready,
    pub plan: Plan,
}

#[derive(Default)]
pub struct Plan {
    pub tally: Tally,
    wanted: Vec<Wanted>,
    /// See [`Batch::steps`].
    steps: Vec<(Step, bool)>,
    /// Of its staged files.
    pub locks: Vec<Lock<String>>,
}

/// What the version must have at one path.
struct Wanted {
    path: Spelled,
    terms: Terms,
    source: Overlaid,
    /// What the folder has, if the share has something later.
    behind: Option<Option<Content>>,
    /// The folder's file, if that goes and may never have been published. With its hash, if that is known.
    in_doubt: Option<Option<Hash>>,
    /// Whether the change above or below it says all that the overlay needs.
    is_implied: bool,
}

/// The paths that a version has so far. Only a file that is there already can be in two of its deliveries.
#[derive(Default)]
pub struct Claims {
    /// Each with whether it is such a file.
    paths: HashMap<SharePath, bool>,
    above: HashSet<String>,
    /// How each name that is not ASCII is spelled, by its path.
    spellings: HashMap<String, String>,
    new_names: NewNames,
}

impl Claims {
    pub fn of(paths: impl IntoIterator<Item = SharePath>) -> Self {
        let mut claims = Self::default();
        paths.into_iter().for_each(|path| claims.add(&path, false));
        claims
    }

    /// Whether `path` is one of them, or lies above or below one.
    pub fn meet(&self, path: &SharePath) -> bool {
        (path.is_root() && !self.paths.is_empty())
            || self.above.contains(path.as_str())
            || path.lineage().any(|it| self.paths.contains_key(it))
    }

    fn add(&mut self, path: &SharePath, is_there: bool) {
        self.paths.insert(path.clone(), is_there);
        let above = path.as_str().rmatch_indices('/').map(|(end, _)| &path.as_str()[..end]);
        for folder in above {
            if !self.above.insert(folder.into()) {
                break;
            }
        }
    }

    /// Two writers may spell one new folder in two ways.
    fn respell(&mut self, path: Spelled) -> Spelled {
        if path.text().is_ascii() {
            return path;
        }
        let names = path.path().lineage().skip(1).zip(path.text().split('/'));
        let names =
            names.map(|(at, name)| self.spellings.entry(at.into()).or_insert(name.into()).clone());
        Vec::from_iter(names).join("/").parse().expect("it is the same path")
    }
}

/// Plans as many as can share a version, and answers those that are refused. Returns the rest too, in their
/// order. `shared` has the empty folders that they deliver, if the share does. It waits for the disk.
pub fn plan(all: Vec<Ready>, shared: &Hashes) -> (Vec<Planned>, Vec<Ready>) {
    let (mut planned, mut rest, mut claims) =
        (Vec::<Planned>::new(), Vec::new(), Claims::default());
    let (mut folders, mut described) = (Claims::default(), Claims::default());
    for mut ready in all {
        // The group keeps only each delivery's common folder. That must tell which changes a message is about.
        let (within, has_message) = (ready.delivery.within(), !ready.delivery.message.is_empty());
        let is_full = planned.len() == DELIVERIES_PER_VERSION
            || claims.paths.len() + ready.delivery.changes.len() > CHANGES
            || if has_message { &folders } else { &described }.meet(&within);
        if is_full && !planned.is_empty() {
            rest.push(ready);
            continue;
        }
        match plan_one(&mut ready.delivery, shared, &mut claims) {
            Ok(Some(plan)) => {
                folders.add(&within, false);
                if has_message {
                    described.add(&within, false);
                }
                planned.push(Planned { ready, plan });
            }
            Ok(None) => rest.push(ready),
            Err(stop) => ready.answer(Err(stop)),
        }
    }
    (planned, rest)
}

/// `None` if it must wait for a later version.
fn plan_one(
    delivery: &mut Delivery,
    shared: &Hashes,
    claims: &mut Claims,
) -> Result<Option<Plan>, Stop> {
    let (sender, mut plan) = (delivery.sender.clone(), Plan::default());
    let paths = delivery.changes.iter().map(|it| (it.path.path().clone(), it.action));
    require_disks(&*sender.owner, &sender.store, paths).map_err(disk::refusal)?;
    let (mut new_names, is_alone) = (NewNames::default(), delivery.changes.len() == 1);
    let mut going = HashSet::new();
    for change in &mut delivery.changes {
        let path = change.path.path().clone();
        let failed = |error| disk::refusal(sender.with_path(&path, error));
        let mut judged = change.judge().map_err(failed)?;
        if !is_cleared(&path, &judged, &going).map_err(failed)? {
            if change.action == Action::Delete {
                continue;
            }
            judged.verdict = Verdict::Conflict;
        }
        going.extend((change.action == Action::Delete).then(|| path.clone()));
        let is_there = judged.verdict == Verdict::Repeat;
        if is_there
            && change.action == Action::MakeFolder
            && shared.get(&path) == Some(&Found::Folder)
        {
            continue;
        }
        if claims.meet(&path) && !(is_there && claims.paths.get(&path) == Some(&true)) {
            return Ok(None);
        }
        let new = judged.spot.missing_above(&path).chain([path.as_str()]);
        for name in new.filter(|_| judged.verdict == Verdict::Create) {
            let (own, anothers) = (new_names.twin_of(name), claims.new_names.twin_of(name));
            if own.or(anothers).is_some()
                && ignores_case(&judged.spot.folder, sender.writer.cap).map_err(failed)?
            {
                let Some(own) = own else { return Ok(None) };
                let why = format!(
                    "the receiver's disk takes `{own}` and `{name}` for one name; rename one"
                );
                return Err(Refusal::BadInput(why).into());
            }
            new_names.add(name);
        }
        let spelled = claims.respell(judged.spot.spelling_of(&change.path));
        plan.add(change, &judged, spelled, is_alone).map_err(failed)??;
    }
    // A file that is written may be a deleted one under a new name, edited or not.
    let is_news = |it: &Wanted| it.source != Overlaid::AsItIs || it.behind.is_some();
    let writes = plan.wanted.iter().any(|it| it.terms.action.content().is_some() && is_news(it));
    let all = Claims::of(plan.wanted.iter().map(|it| it.path.path().clone()));
    let made = Claims::of(
        plan.wanted
            .iter()
            .filter(|it| it.source != Overlaid::Deleted)
            .map(|it| it.path.path().clone()),
    );
    for Wanted { path, source, terms, is_implied, .. } in &mut plan.wanted {
        terms.must_be_there &= writes;
        if *source == Overlaid::Deleted {
            let is_made = made.above.contains(path.path().as_str());
            let is_in_another = path
                .path()
                .parent()
                .is_some_and(|it| it.lineage().any(|it| all.paths.contains_key(it)));
            (terms.may_be_folder, *is_implied) =
                (terms.may_be_folder || is_made, is_made || is_in_another);
        }
        claims.add(path.path(), *source == Overlaid::AsItIs);
    }
    let implied = plan.wanted.iter().filter(|it| it.is_implied).map(|it| it.path.path());
    let implied = HashSet::<_>::from_iter(implied);
    plan.steps.retain(|(it, _)| !(it.only_makes_folders() && implied.contains(it.path.path())));
    claims.new_names.append(new_names);
    Ok(Some(plan))
}

/// False if a change needs a folder to be emptied, or a file to leave its way, and not all of that is `going`.
fn is_cleared(path: &SharePath, judged: &Judged, going: &HashSet<SharePath>) -> io::Result<bool> {
    let Judged { spot, verdict, found, .. } = judged;
    Ok(match (verdict, found) {
        (Verdict::Replace, Found::Folder) => {
            let goes = |name: &String| {
                let child = format!("{}/{name}", path.as_str()).parse::<SharePath>();
                is_a_hidden_name(name) || child.is_ok_and(|it| going.contains(&it))
            };
            !spot.is_a_mount_point()? && names_in(&spot.open()?)?.iter().all(goes)
        }
        (Verdict::Create, Found::FileOnTheWay) => {
            spot.missing_above(path).next().is_some_and(|it| going.contains(it))
        }
        _ => true,
    })
}

impl Plan {
    fn add(
        &mut self,
        change: &Change,
        judged: &Judged,
        path: Spelled,
        is_alone: bool,
    ) -> io::Result<Result<(), Stop>> {
        let (Change { sender, action, .. }, Judged { spot, claim, verdict, .. }) = (change, judged);
        let (store, cap, action) = (&sender.store, sender.writer.cap, *action);
        if *verdict == Verdict::Conflict {
            return Ok(Err(change.refusal(judged)));
        } else if *verdict == Verdict::Repeat
            && action == Action::MakeFolder
            && !spot.is_an_empty_folder()?
        {
            let why = format!(
                "`{path}` is taken by a folder that is not shared; use another name, or ask its owner to share it"
            );
            return Ok(Err(Refusal::BadInput(why).into()));
        } else if (*verdict == Verdict::Replace && sender.arrival.is_overtaken_at(path.path()))
            || new_folders(change, judged).any(|it| !store.has_paid_for(cap, it))
        {
            return Ok(Err(Stop::Busy));
        } else if *verdict == Verdict::Replace && spot.has_a_writer() {
            let why = format!(
                "a program is writing `{path}` in the receiver's folder; try again once it has closed that"
            );
            return Ok(Err(Refusal::BadInput(why).into()));
        }
        let mut staged = None;
        if let Some(hidden) = &change.staged {
            let Some(lock) = store.staged.try_lock(&hidden.name) else {
                return Ok(Err(Stop::Busy));
            };
            staged =
                Spot::of_hidden(&store.layout, hidden).ok().and_then(|it| Some((it.seen()?, it)));
            self.locks.push(lock);
        }
        let source = match (action, verdict, change.staged.as_ref().zip(staged)) {
            (Action::Write(_), Verdict::Repeat, staged) => {
                staged.iter().try_for_each(|(_, (_, spare))| spare.remove_file())?;
                self.tally.unchanged += 1;
                Overlaid::AsItIs
            }
            (Action::Write(it), _, Some((hidden, (seen, _)))) if seen.size == it.size => {
                self.tally.replaced += u64::from(*verdict == Verdict::Replace);
                Overlaid::File { staged: hidden.path() }
            }
            // The folder has changed since the writer was told that no more bytes were needed.
            (Action::Write(_), ..) => return Ok(Err(Stop::Busy)),
            (Action::MakeFolder, ..) => Overlaid::Folder,
            (Action::Delete, ..) => {
                self.tally.deleted += u64::from(*verdict == Verdict::Replace);
                Overlaid::Deleted
            }
        };
        // The record gets the folders above a deleted path. If the disk lacked them, they would pass for deleted.
        let lacks_folders = action == Action::Delete
            && judged.shared.is_some_and(|it| it != Found::Nothing)
            && !spot.is_last;
        if *verdict != Verdict::Repeat {
            spot.require_leave_to_rename()?;
        }
        if *verdict != Verdict::Repeat || lacks_folders {
            let kept = |seen| replaced_name(path.path(), seen, store.group, &store.area.share);
            let removes_folder = judged.found == Found::Folder;
            let step = Step {
                cap,
                author: Some(judged.author),
                path: path.clone(),
                action,
                staged: change.staged.clone(),
                replaces: spot.seen().filter(|_| !removes_folder).map(|seen| (seen, kept(seen))),
                removes_folder,
                is_news: false,
                is_a_chmod: false,
            };
            let was_own =
                claim.own.zip(action.content()).is_some_and(|(own, it)| own.hash == it.hash);
            self.steps.push((step, was_own));
        }
        let reverting = if change.may_revert {
            Reverting::Allowed
        } else if action != Action::Delete
            && (judged.shared.is_some() || claim.may_be_outdated(judged.found, is_alone))
        {
            Reverting::Refused
        } else {
            Reverting::AsForOwner
        };
        let must_be_there = action == Action::Delete && matches!(claim.replace, Replace::Was(_));
        let may_be_folder = claim.replace == Replace::WasFolder
            || (action == Action::MakeFolder && claim.replace.is_exact());
        let replaceable = judged.shared.map_or(claim.replaceable(judged.found), Replaceable::just);
        let needs_own = judged.shared.is_none() && claim.needs_own(judged.found);
        let terms =
            Terms { action, replaceable, must_be_there, may_be_folder, reverting, needs_own };
        let behind =
            judged.shared.map(|_| if let Found::File(it) = judged.found { it } else { None });
        let goes = *verdict == Verdict::Replace && matches!(judged.found, Found::File(_));
        let in_doubt = (goes && behind.is_none() && !claim.vouches_for(judged.found))
            .then(|| judged.found.hash());
        self.wanted.push(Wanted { path, terms, source, behind, in_doubt, is_implied: false });
        Ok(Ok(()))
    }
}

/// `None` if they need nothing of the share.
pub fn batch_of(store: &Arc<Store>, group: &[Planned]) -> Option<Batch> {
    let wanted = group.iter().flat_map(|it| &it.plan.wanted);
    let deliveries = group.iter().map(|it| &it.ready.delivery);
    let places = Vec::from_iter(deliveries.map(|it| it.within()));
    let for_the_group =
        |(Planned { ready: Ready { delivery, .. }, plan }, within): (&Planned, &SharePath)| {
            writing::Delivery {
                cap: delivery.sender.writer.cap,
                within: within.clone(),
                marks: delivery.marks(within, &places),
                message: delivery.message.clone(),
                has_repeats: plan.tally.unchanged > 0 || plan.tally.deleted < delivery.deletions(),
                // A repeat that changes nothing passes, also if the group has its name already.
                name: delivery.name.filter(|_| {
                    !plan.steps.is_empty() || plan.wanted.iter().any(|it| it.behind.is_some())
                }),
            }
        };
    let overlaid =
        wanted.clone().filter(|it| !it.is_implied).map(|it| (it.path.clone(), it.source.clone()));
    let behind = wanted.clone().filter_map(|it| Some((it.path.path().clone(), it.behind?)));
    let replaced = wanted.clone().filter_map(|it| Some((it.path.clone(), it.in_doubt?)));
    Some(Batch {
        overlay: Overlay::new(overlaid)?.behind_at(behind).replacing(replaced).into(),
        deliveries: group.iter().zip(&places).map(for_the_group).collect(),
        wanted: wanted.map(|it| (it.path.path().clone(), it.terms)).collect(),
        store: store.clone(),
        id: rand::random(),
        steps: group.iter().flat_map(|it| it.plan.steps.clone()).collect(),
    })
}

/// The empty folders that the deliveries make.
pub fn empty_folders(all: &[Ready]) -> Vec<SharePath> {
    let folders =
        all.iter().flat_map(|it| &it.delivery.changes).filter(|it| it.action == Action::MakeFolder);
    BTreeSet::from_iter(folders.map(|it| it.path.path().clone())).into_iter().collect()
}
