//! Compares two scopes. Every answer is exact. A comparison that passes its [`Effort`] is refused.

use std::fmt::Display;
use std::slice;

use crate::overlap::overlap;
use crate::scope::inside;
use crate::sorted_frames::{self, Among, beside, folders, in_folder, naming, sequences};
use crate::{Effort, FrameKind, Frames, Refusal, Scope, SharePath, limits};

impl Scope {
    /// The first item of `other` that this scope does not cover, if there is one.
    ///
    /// A range that no one item holds is compared frame by frame. Past [`limits::SCOPE_ITEMS`] such
    /// frames in all it counts as outside.
    pub fn first_outside(&self, other: &Self) -> Option<String> {
        Effort::in_full(|effort| self.first_outside_within(other, effort))
    }

    /// [`Self::first_outside`], within a limit.
    pub fn first_outside_within(
        &self,
        other: &Self,
        effort: &Effort,
    ) -> Result<Option<String>, Refusal> {
        effort.check()?;
        if self.encoded_bytes() == other.encoded_bytes() {
            effort.add(self.size(), 0);
            if self == other {
                return Ok(None);
            }
        }
        for path in other.paths() {
            effort.check()?;
            if !self.covers_all_counting(path, effort) {
                return Ok(Some(path.to_string()));
            }
        }
        let (mut one_by_one, kinds) = (0..limits::SCOPE_ITEMS, self.kinds());
        for ranges in folders(other.frames(), effort) {
            let folder = &ranges[0].folder;
            effort.check()?;
            if self.covers_all_counting(folder, effort) {
                continue;
            }
            let own = in_folder(self.frames(), folder.as_str(), effort);
            let files = inside(self.paths(), |path| path, folder, effort);
            for range in ranges {
                let lacks = |number| {
                    let name = range.name(number);
                    let is_file = |path: &SharePath| below(path, folder).cmp(&name);
                    effort.add(8, name.len());
                    Ok(one_by_one.next().is_none()
                        || (naming(own, &name, Among::covering(range.kind), effort).is_none()
                            && effort.find(files, name.len(), is_file).is_empty()))
                };
                effort.check()?;
                if !sorted_frames::surround(own, kinds, range, effort)
                    && effort.any(range.first..=range.last, lacks)?
                {
                    return Ok(Some(range.to_string()));
                }
            }
        }
        Ok(None)
    }

    /// What a holder of this scope passes on if it delegates `asked`. A sequence of no stated kind is
    /// files, and so is a path that this scope has only as a frame. Refused unless that lies within.
    pub fn delegated(&self, asked: &Self, effort: &Effort) -> Result<Self, Refusal> {
        effort.check()?;
        let asked = asked.stated_as(FrameKind::Files)?;
        let (mut paths, mut frames) = (Vec::new(), asked.frames().to_vec());
        if let Ok(sequences) = Self::new(Vec::new(), frames.clone()) {
            self.require_within(&sequences, effort)?;
        }
        for path in asked.paths() {
            effort.check()?;
            match self.covers_all_counting(path, effort) {
                true => paths.push(path.clone()),
                false => frames.push(self.as_frame(path, effort).ok_or_else(|| outside(path))?),
            }
        }
        if paths.len() == asked.paths().len() { Ok(asked) } else { Self::new(paths, frames) }
    }

    /// Refuses a `child` that covers more than this scope.
    pub fn require_within(&self, child: &Self, effort: &Effort) -> Result<(), Refusal> {
        self.first_outside_within(child, effort)?.map_or(Ok(()), |item| Err(outside(item)))
    }

    /// The frame of this scope that is `path`.
    fn as_frame(&self, path: &SharePath, effort: &Effort) -> Option<Frames> {
        let among = (Among::All, Among::Folders);
        let range = sorted_frames::covering(self.frames(), path.as_str(), among, effort)?;
        let number = range.number_of(path.name())?;
        Some(Frames { first: number, last: number, ..range.clone() })
    }

    /// Whether it covers all of `other`, as [`Self::first_outside`] judges.
    pub fn includes_within(&self, other: &Self, effort: &Effort) -> Result<bool, Refusal> {
        Ok(self.first_outside_within(other, effort)?.is_none())
    }

    /// Whether both scopes cover some path.
    pub fn meets(&self, other: &Self) -> bool {
        Effort::in_full(|effort| self.meets_within(other, effort))
    }

    /// [`Self::meets`], within a limit. The work follows the smaller scope, and what the larger
    /// has in the folders of the smaller one's frames.
    pub fn meets_within(&self, other: &Self, effort: &Effort) -> Result<bool, Refusal> {
        let (few, many) = if self.size() <= other.size() { (self, other) } else { (other, self) };
        let meets_frames = |ranges: &[Frames]| {
            let folder = &ranges[0].folder;
            let is_in_frame = |path: &SharePath, at| {
                effort.add(1, path.as_str().len());
                let rest = below(path, folder);
                let (name, among) =
                    rest.split_once('/').map_or((rest, at), |(name, _)| (name, Among::Folders));
                Ok(naming(ranges, name, among, effort).is_some())
            };
            let deeper = inside(many.frames(), |range| &range.folder, folder, effort);
            let theirs = in_folder(many.frames(), folder.as_str(), effort);
            let paths = || inside(many.paths(), |path| path, folder, effort);
            Ok(many.covers_all_counting(folder, effort)
                || effort.any(paths(), |it| is_in_frame(it, Among::All))?
                || effort.any(folders(deeper, effort), |it| {
                    is_in_frame(&it[0].folder, Among::Folders)
                })?
                || shared_frames(ranges, theirs, effort, |_| true)?)
        };
        let meets_path = |path| {
            Ok(many.covers_counting(path, effort) || many.leads_through_counting(path, effort))
        };
        Ok(effort.any(few.paths(), meets_path)?
            || effort.any(folders(few.frames(), effort), meets_frames)?)
    }

    /// The paths and the frames that both scopes cover. They may be more than a scope can have. A name
    /// that one of them covers only as a file may come without that limit.
    pub fn common_within(
        &self,
        other: &Self,
        effort: &Effort,
    ) -> Result<(Vec<SharePath>, Vec<Frames>), Refusal> {
        let (mut paths, mut frames) = (Vec::new(), Vec::new());
        for (one, other) in [(self, other), (other, self)] {
            for path in one.paths() {
                effort.check()?;
                paths.extend(other.covers_counting(path, effort).then(|| path.clone()));
            }
            for ranges in folders(one.frames(), effort) {
                effort.check()?;
                if other.covers_all_counting(&ranges[0].folder, effort) {
                    effort.add(8 * ranges.len(), 0);
                    frames.extend_from_slice(ranges);
                }
            }
        }
        for ranges in folders(other.frames(), effort) {
            let own = in_folder(self.frames(), ranges[0].folder.as_str(), effort);
            shared_frames(ranges, own, effort, keep_in(&mut frames))?;
        }
        Ok((paths, frames))
    }

    /// The parts of `range` whose names this scope covers.
    pub fn clip(&self, range: &Frames) -> Vec<Frames> {
        if self.covers_all(&range.folder) {
            return vec![range.clone()];
        }
        Effort::in_full(|effort| {
            let mut parts = Vec::new();
            let own = in_folder(self.frames(), range.folder.as_str(), effort);
            shared_frames(slice::from_ref(range), own, effort, keep_in(&mut parts))?;
            let files = inside(self.paths(), |path| path, &range.folder, effort).iter();
            let named = files.filter_map(|path| range.number_of(below(path, &range.folder)));
            parts.extend(named.map(|it| Frames { first: it, last: it, ..range.clone() }));
            Ok(parts)
        })
    }
}

fn outside(item: impl Display) -> Refusal {
    Refusal::Denied(format!("`{item}` is outside the parent's paths; name only paths within"))
}

/// Gives `is_enough` the frames of `own` that are also in `other`, until it says so. Both are of one
/// folder.
fn shared_frames(
    own: &[Frames],
    other: &[Frames],
    effort: &Effort,
    mut is_enough: impl FnMut(Frames) -> bool,
) -> Result<bool, Refusal> {
    effort.any(sequences(own, effort).take_while(|_| !other.is_empty()), |own| {
        effort.any(beside(other, &own[0], effort), |other| {
            effort.any(overlap(own, other, effort), |frames| Ok(is_enough(frames)))
        })
    })
}

fn keep_in(all: &mut Vec<Frames>) -> impl FnMut(Frames) -> bool {
    |frames| {
        all.push(frames);
        false
    }
}

/// The rest of `path`, which lies below `folder`.
fn below<'a>(path: &'a SharePath, folder: &SharePath) -> &'a str {
    &path.as_str()[folder.as_str().len() + usize::from(!folder.is_root())..]
}
