//! Which earlier bytes a copy may bring back unasked.
//!
//! It may undo what only its own deliveries have done at a path. Those marks hold while the copy's last delivery there is what it last had. So a download of anyone's later
//! work ends them, without a word in the record.

use countdown_model::{Hash, SharePath};

use super::marks::Mark;
use super::record::{Place, Record};

/// The contents that the copy may last have had at a place.
type Had<'a> = (Place, &'a [[u8; 10]]);

impl Record {
    /// Whether these bytes would undo nothing there but the copy's own changes.
    pub fn is_own_past(&self, (place, had): Had, hash: Hash) -> bool {
        let marks = [last(had).delivered(), Mark::file(hash).past()];
        marks.into_iter().all(|it| self.has(place.of_own_past(), it))
    }

    /// Notes that the copy has delivered these bytes there, or with `None` a deletion.
    pub fn on_own_change(&mut self, (place, had): Had, hash: Option<Hash>) {
        let last = last(had);
        if !self.has(place.of_own_past(), last.delivered()) {
            self.end_own_past(place);
        }
        let place = place.of_own_past();
        self.remove(place, last.delivered());
        if last != Mark::FOLDER {
            self.add(place, last.past());
        }
        self.add(place, hash.map_or(Mark::FOLDER, Mark::file).delivered());
    }

    /// For a change that someone else may have made first.
    pub fn end_own_past(&mut self, place: Place) {
        let all = Vec::from_iter(self.marks_at(place.of_own_past()));
        all.into_iter().for_each(|(_, mark, _)| self.remove(place.of_own_past(), mark));
    }

    /// Drops the marks of a folder, or else of a file, that both the copy and the share have lost. If the user
    /// took the file away, it may have been renamed, so its bytes are remembered.
    pub fn forget(&mut self, place: Place, is_a_folder: bool, is_by_user: bool) {
        let all = self.marks_at(place).map(|it| it.1);
        for mark in Vec::from_iter(all.filter(|it| it.has_content() != is_a_folder)) {
            self.remove(place, mark);
            if is_by_user && !is_a_folder {
                self.add(lost_files(), mark.past());
            }
        }
    }

    /// Whether these bytes are those of a file that the share lost while the user had it under no known name.
    pub fn may_be_renamed(&self, hash: Hash) -> bool {
        self.has(lost_files(), Mark::file(hash).past())
    }

    /// Call it once the whole copy has been submitted.
    pub fn end_renames(&mut self) {
        let all = Vec::from_iter(self.marks_at(lost_files()));
        all.into_iter().for_each(|(_, mark, _)| self.remove(lost_files(), mark));
    }
}

fn lost_files() -> Place {
    Place::of(&SharePath::root(), false).of_own_past()
}

/// A folder's mark stands for no file.
fn last(had: &[[u8; 10]]) -> Mark {
    if let [only] = had { Mark::of_content(*only) } else { Mark::FOLDER }
}
