//! What a copy has submitted. Until a mirror has confirmed such a file, the copy may have the last one.

use countdown_model::SharePath;
use countdown_model::delivery::{Action, Content};

use super::fetched::Fetched;
use super::marks::Mark;
use super::record::{Place, Record};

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

impl Fetched {
    /// The files that the copy last had as it delivered them. In order.
    pub fn unmirrored(&self) -> Vec<SharePath> {
        let is_unmirrored = |path: &&SharePath| match self.contents(path)[..] {
            [only] => {
                let content = Mark::of_content(only);
                content.has_content()
                    && self.record.lock().is_unmirrored(self.guard.place(path), content)
            }
            _ => false,
        };
        let mut paths = Vec::from_iter(self.indexed().keys().filter(is_unmirrored).cloned());
        paths.sort_unstable();
        paths
    }

    /// If this cannot be saved, the files only count as unconfirmed.
    pub fn on_mirrored(&self, files: &[(SharePath, Content)]) {
        let mut record = self.record.lock();
        for (path, content) in files {
            record
                .add(self.guard.place(path).of_submissions(), Mark::file(content.hash).mirrored());
        }
        record.save().ok();
    }

    /// Notes that the share has taken these changes. The next save stores that.
    pub(crate) fn on_unmirrored(&self, sent: &[(SharePath, Action)]) {
        let mut record = self.record.lock();
        for (path, action) in sent {
            let place = self.guard.place(path).of_submissions();
            Vec::from_iter(record.marks_at(place))
                .into_iter()
                .for_each(|it| record.remove(place, it.1));
            if *action != Action::Delete {
                let mark = action.content().map_or(Mark::FOLDER, |it| Mark::file(it.hash));
                record.add(place, mark.submitted());
            }
        }
    }
}
