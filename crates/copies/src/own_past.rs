//! Which bytes a copy may bring back unasked: those that only its own deliveries have taken from a path.
//!
//! The marks hold while the copy's last delivery there is what it last had. So a download of anyone's later
//! work ends them, without a word in the record.

use countdown_model::Hash;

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
        let (place, last) = (place.of_own_past(), last(had));
        if !self.has(place, last.delivered()) {
            let all = Vec::from_iter(self.marks_at(place));
            all.into_iter().for_each(|(_, mark, _)| self.remove(place, mark));
        }
        self.remove(place, last.delivered());
        if last != Mark::FOLDER {
            self.add(place, last.past());
        }
        self.add(place, hash.map_or(Mark::FOLDER, Mark::file).delivered());
    }
}

/// A folder's mark stands for no file.
fn last(had: &[[u8; 10]]) -> Mark {
    if let [only] = had { Mark::of_content(*only) } else { Mark::FOLDER }
}
