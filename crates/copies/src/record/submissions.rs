//! What the record knows of the files that its copy has delivered.

use super::{Place, Record};
use crate::marks::Mark;

impl Record {
    /// Whether the copy has delivered `content` at `place`, and no wait for the mirrors has succeeded for it.
    pub fn is_unmirrored(&self, place: Place, content: Mark) -> bool {
        // Release 0.8 has left only the second mark.
        (self.has(place.of_submissions(), content.submitted())
            || self.has(place.of_own_past(), content.delivered()))
            && !self.has(place.of_submissions(), content.mirrored())
    }

    /// Whether the copy has delivered anything at `place` since the record's clock read `then`.
    pub fn has_delivered_since(&self, place: Place, then: u64) -> bool {
        let mut marks =
            self.marks_at(place.of_submissions()).chain(self.marks_at(place.of_own_past()));
        marks.any(|(_, mark, added)| {
            added >= then && mark != mark.listed() && mark != mark.mirrored()
        })
    }
}
