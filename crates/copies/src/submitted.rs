//! What a copy has submitted. Until a mirror has confirmed such a file, the copy may have the last one.

use countdown_model::SharePath;
use countdown_model::delivery::{Action, Content};

use super::fetched::Fetched;
use super::marks::Mark;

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
