//! Finds out whether an intent was committed, after a kill or a failure, and does what it left undone.

use std::collections::{HashMap, HashSet};
use std::io::{self, ErrorKind};

use countdown_model::SharePath;

use crate::hidden::{self, Hidden};
use crate::notes::{Intent, Step};
use crate::owner::Hashes;
use crate::placing::{keep_exchanged, place, sync};
use crate::spot::Spot;
use crate::store::Store;

/// What became of an intent's steps. Those that were never committed are in neither list.
#[derive(Default)]
pub struct Settled {
    pub placed: Vec<Step>,
    /// The files that the share has and whose names the owner has taken, and the steps that have failed.
    pub remaining: Vec<Step>,
    /// The last such failure. It stops no other step, as that may be another writer's.
    pub fault: Option<io::Error>,
}

/// Where a step's file is.
enum Stage {
    Waiting,
    Placed,
    /// The owner has deleted it, or has changed it since it was placed.
    Gone,
}

/// `shared` is what the newest version has at the intent's paths, if that is known. It is safe to repeat.
///
/// A file that has its name proves the commit, and the others then follow, whatever has become of the share.
/// So if the share has only some of the steps, which an owner may have published, the log must drop the others
/// first. Only a caller that `owns_log` can see to that, and any other leaves the folder behind.
pub fn settle(
    store: &Store,
    intent: &Intent,
    shared: Option<&Hashes>,
    owns_log: bool,
) -> io::Result<Settled> {
    let mut steps = intent.steps.clone();
    let stages = find_files(store, &mut steps);
    let has_begun = stages.iter().any(|it| matches!(it, Ok(Stage::Placed)));
    let is_shared = |step: &Step| shared.is_some_and(|it| is_in(it, store, intent, step));
    let is_committed = steps.iter().any(|it| it.is_news && is_shared(it));
    let is_due = |step: &Step| has_begun || (is_committed && is_shared(step));
    let mut settled = Settled::default();
    if is_committed && !steps.iter().all(is_due) {
        if !owns_log {
            return Ok(settled);
        }
        let due = steps.iter().filter(|it| is_due(it)).cloned().collect();
        store.log.record(vec![intent.with_only(due)])?;
    }
    for (mut step, stage) in steps.into_iter().zip(stages).filter(|it| is_due(&it.0)) {
        // It was committed, even if this is the only step that remains.
        step.is_news = true;
        let stage = stage.and_then(|stage| match stage {
            Stage::Waiting if place(store, &step)? => Ok(Stage::Placed),
            stage => Ok(stage),
        });
        match stage {
            Ok(Stage::Placed) => settled.placed.push(step),
            Ok(Stage::Waiting) if step.staged.is_some() && is_shared(&step) => {
                settled.remaining.push(step)
            }
            Ok(Stage::Waiting | Stage::Gone) => {}
            Err(error) => {
                settled.remaining.push(step);
                settled.fault = Some(error);
            }
        }
    }
    sync(store, &settled.placed).map(|()| settled)
}

/// The paths of a settled `intent` whose files neither have their names nor wait for them.
pub fn lost(store: &Store, intent: &Intent) -> Vec<SharePath> {
    let waiting = store.log.notes().unsettled();
    let files = intent.steps.iter().filter(|it| it.staged.is_some());
    files
        .filter(|it| !waiting.contains(it.path.path()))
        .filter(|it| !matches!(stage_of(store, it), Ok(Stage::Placed)))
        .map(|it| it.path.path().clone())
        .collect()
}

/// A version of another group, or of none, shows nothing of an intent.
pub fn is_of_its_share(shared: &Hashes, store: &Store, intent: &Intent) -> bool {
    intent.group == store.group && shared.contains_key(&SharePath::root())
}

/// Whether the `shared` version is as `step` leaves it.
fn is_in(shared: &Hashes, store: &Store, intent: &Intent, step: &Step) -> bool {
    is_of_its_share(shared, store, intent) && step.has_led_to(shared.get(step.path.path()).copied())
}

/// It searches the whole folder, once, only if some file is under neither of its names.
fn find_files(store: &Store, steps: &mut [Step]) -> Vec<io::Result<Stage>> {
    let mut stages = Vec::from_iter(steps.iter().map(|it| stage_of(store, it)));
    let gone = steps.iter().zip(&stages).filter(|it| matches!(it.1, Ok(Stage::Gone)));
    let sought = HashSet::<_>::from_iter(gone.filter_map(|it| Some(it.0.staged.clone()?.name)));
    if sought.is_empty() {
        return stages;
    }
    let mut moved = HashMap::new();
    for place in hidden::search(&store.area.top, |name| sought.contains(name)) {
        let place = place.strip_prefix(&store.area.top).ok().and_then(|it| it.to_str());
        let (folder, name) = place.map_or(("", ""), |it| it.rsplit_once('/').unwrap_or(("", it)));
        moved.insert(name.to_owned(), Hidden { folder: folder.into(), name: name.into() });
    }
    for (step, stage) in steps.iter_mut().zip(&mut stages) {
        if let Some(hidden) = step.staged.as_ref().and_then(|it| moved.remove(&it.name)) {
            step.staged = Some(hidden);
            *stage = stage_of(store, step);
        }
    }
    stages
}

fn stage_of(store: &Store, step: &Step) -> io::Result<Stage> {
    let Some((hidden, content)) = step.staged.as_ref().zip(step.action.content()) else {
        return Ok(Stage::Waiting);
    };
    let staged = match Spot::of_hidden(&store.layout, hidden) {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
            None
        }
        staged => Some(staged?).filter(|it| it.seen().is_some()),
    };
    if let Some(staged) = &staged {
        if staged.has_bytes_of(content)? {
            return Ok(Stage::Waiting);
        }
        keep_exchanged(staged, step)?;
    }
    let spot = Spot::find(&store.layout, &step.path)?;
    let is_earlier = step.replaces.as_ref().is_some_and(|it| Some(it.0) == spot.seen());
    Ok(if (staged.is_some() || !is_earlier) && spot.has_bytes_of(content)? {
        Stage::Placed
    } else {
        Stage::Gone
    })
}
