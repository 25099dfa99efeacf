//! Finds the frames that a delivery must delete for a sequence to have only its own.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use countdown_model::delivery::{Action, Replace};
use countdown_model::{Scope, SharePath};

use crate::change::Change;
use crate::sender::Sender;
use crate::spot::{Spot, names_in};

/// The frames of `trim` in the writer's paths that the `changes` do not name. Of those that it could not
/// replace, it learns only one: that is enough for its trim to be refused.
pub fn frames_to_trim(
    sender: &Arc<Sender>,
    changes: &[(SharePath, Action)],
    trim: &Scope,
) -> io::Result<Vec<SharePath>> {
    let (named, scope) =
        (BTreeSet::from_iter(changes.iter().map(|it| &it.0)), &sender.writer.terms.scope);
    let (mut left, mut anothers) = (Vec::new(), None);
    for ranges in trim.frames().chunk_by(|one, other| one.folder == other.folder) {
        let Ok(frame) = ranges[0].path(ranges[0].first) else { continue };
        let spot = Spot::find(&sender.store.layout, &(&frame).into())?;
        let names = if spot.is_last { names_in(&spot.folder)? } else { Vec::new() };
        // Parsing brings a name to the share's Unicode form.
        let names = names.iter().filter_map(|name| name.parse::<SharePath>().ok());
        let paths = names.filter_map(|name| ranges[0].folder.join(name.as_str()).ok());
        for path in paths.filter(|it| trim.covers(it) && scope.covers(it) && !named.contains(it)) {
            let deletion =
                Change::new(sender.clone(), (&path).into(), Action::Delete, Replace::Any);
            if deletion.seems_replaceable()? {
                left.push(path);
            } else {
                anothers.get_or_insert(path);
            }
        }
    }
    left.extend(anothers);
    Ok(left)
}
