//! One path of a delivery, from its first frame until it is ready for the commit.
//!
//! Each effect on the disk takes a [`Permit`] with it, and spends that only when the effect is done. A
//! change holds one permit at a time, and none while it syncs.

use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use countdown_host::durable;
use countdown_model::delivery::{Action, Base, Content, Replace, Spelled};
use countdown_model::limits::PATH_BYTES;
use countdown_model::writing::Rights;
use countdown_model::{CapId, Refusal, SharePath};
use countdown_peer::{Permit, Writer};
use rustix::fs::{AtFlags, CWD, OFlags, linkat};

use crate::fitness::{keeps_modes, takes_name};
use crate::hidden::{Hidden, moved_name, staged_name};
use crate::notes::{Entry, Written};
use crate::owner::{Hashes, require_disks};
use crate::renames::rename_if_free;
use crate::rules::{Claim, Found, Verdict};
use crate::sender::{Sender, Stop};
use crate::spot::{Hashed, Spot, status_of};
use crate::staged::Staged;
use crate::{disowned, old_areas};

#[derive(Clone)]
pub struct Change {
    pub sender: Arc<Sender>,
    pub path: Spelled,
    pub action: Action,
    pub replace: Replace,
    /// See [`ToReceiver::Add`](countdown_model::delivery::ToReceiver::Add).
    pub may_revert: bool,
    /// The file of which the staged one is a second name. The same delivery must delete that.
    pub moved_from: Option<SharePath>,
    /// The file, once it is whole and synced. `None` also if the path had it already.
    pub staged: Option<Hidden>,
    hashed: Hashed,
    /// What the author has written at the path through other receivers, once they have been asked.
    written_elsewhere: Option<Vec<Written>>,
    /// What the share has at the path if the folder is behind there, once that has been asked.
    shared: Option<Option<Found>>,
}

/// One look at a change's path.
pub struct Judged {
    pub spot: Spot,
    pub claim: Claim,
    /// Whose own the file becomes. An edit from a copy is its member's, so that no teammate replaces it unseen.
    pub author: CapId,
    pub found: Found,
    pub verdict: Verdict,
    /// What the share has, if the verdict goes by that. The folder must then prove to be merely behind.
    pub shared: Option<Found>,
}

/// What a change's first unit has led to.
enum Begun {
    Staged(Box<Staged>),
    /// It needs no bytes.
    Ready,
    /// See [`Change::is_in_doubt`].
    InDoubt,
}

impl Change {
    pub fn new(sender: Arc<Sender>, path: Spelled, action: Action, replace: Replace) -> Self {
        let (may_revert, moved_from, staged, hashed, written_elsewhere, shared) =
            Default::default();
        Self {
            sender,
            path,
            action,
            replace,
            may_revert,
            moved_from,
            staged,
            hashed,
            written_elsewhere,
            shared,
        }
    }

    /// Spends a unit on the name, and one on the `first` piece. What an earlier try has staged costs none.
    /// Returns the file, unless no bytes are needed.
    pub async fn begin(&mut self, first: Bytes) -> Result<Option<Box<Staged>>, Stop> {
        loop {
            let permit = self.sender.writer.permit().await;
            match self.on_disk(move |this| this.take_name(permit)).await? {
                Begun::InDoubt => self.clear_up().await?,
                Begun::Ready => return Ok(None),
                Begun::Staged(staged) if staged.length == 0 && !first.is_empty() => {
                    return self.append(staged, first).await.map(Some);
                }
                Begun::Staged(staged) => return Ok(Some(staged)),
            }
        }
    }

    /// Spends a unit, and stages the file that `deletion` is to delete, by giving it a second name. `None` if
    /// that file differs, either path is not as expected, a new file would get another group or ACL, or the disk
    /// makes no such link.
    pub async fn begin_with(&mut self, mut deletion: Self) -> Result<Option<Self>, Stop> {
        let permit = self.sender.writer.permit().await?;
        self.on_disk(move |this| {
            let linked = this.link(&mut deletion)?;
            this.sender.spend(permit);
            Ok(Ok(linked.then_some(deletion)))
        })
        .await
    }

    fn link(&mut self, deletion: &mut Self) -> io::Result<bool> {
        let (sender, path) = (self.sender.clone(), self.path.path().clone());
        let (store, cap) = (&sender.store, sender.writer.cap);
        let Action::Write(content) = self.action else { return Ok(false) };
        let both = [(path.clone(), self.action), (deletion.path.path().clone(), deletion.action)];
        require_disks(&*sender.owner, store, both)?;
        let name = moved_name(cap, &path, content);
        let Some(_lock) = store.staged.try_lock(&name) else { return Ok(false) };
        let (spot, place, is_staged) = self.find_place(name, content)?;
        let (old, new) = (deletion.judge()?, self.judge_at(spot)?);
        if (old.verdict, old.found) != (Verdict::Replace, Found::File(Some(content)))
            || !matches!(new.verdict, Verdict::Create | Verdict::Replace)
            || old.spot.inheritance()? != new.spot.inheritance()?
        {
            return Ok(false);
        }
        self.note_staging(place.folder.clone())?;
        store.layout.require_fit(&new.spot.folder, cap)?;
        let staged = Spot::of_hidden(&store.layout, &place)?;
        if is_staged {
            staged.remove_file()?;
        }
        let (from, to) = (old.spot.at(), staged.at());
        if linkat(from.0, from.1, to.0, to.1, AtFlags::empty()).is_err() {
            return Ok(false);
        }
        self.note_staging(place.folder.clone())?;
        staged.open()?.sync_all()?;
        durable::sync_folder(&staged.folder)?;
        (self.staged, self.moved_from) = (Some(place), Some(deletion.path.path().clone()));
        Ok(true)
    }

    /// Spends a unit on one more piece.
    pub async fn append(
        &mut self,
        mut staged: Box<Staged>,
        piece: Bytes,
    ) -> Result<Box<Staged>, Stop> {
        let permit = self.sender.writer.permit().await?;
        self.on_disk(move |this| {
            staged.append(&piece)?;
            this.sender.spend(permit);
            Ok(Ok(staged))
        })
        .await
    }

    /// Verifies and syncs a whole file. Its `turn` among the open files ends when the file is closed.
    pub async fn seal(
        mut self,
        staged: Box<Staged>,
        turn: impl Send + 'static,
    ) -> Result<Self, Stop> {
        let is_resumed = staged.is_resumed();
        self.staged =
            self.sender.store.disk().wait_for_sync(move || (staged.seal(), turn).0).await?;
        if self.staged.is_some() {
            return Ok(self);
        } else if is_resumed {
            // A crash may have damaged the earlier pieces, so the writer starts over.
            return Err(Stop::Busy);
        }
        let why =
            format!("`{}` did not match its hash; put it again once it is finished", self.path);
        Err(Refusal::BadInput(why).into())
    }

    /// A writer commits at one receiver after another, once each has called every change ready. So a receiver
    /// of a part must see a conflict before that, also one that only the share shows.
    pub async fn require_base_in_share(mut self) -> Result<Self, Stop> {
        if !(self.sender.has_other_parts && self.is_from_a_copy()) {
            return Ok(self);
        }
        self.shared = None;
        loop {
            self.clear_up().await?;
            let look = |this: &mut Self| {
                let judged = this.judge()?;
                let conflict = (judged.verdict == Verdict::Conflict).then(|| this.refusal(&judged));
                Ok(Ok((conflict, this.is_in_doubt(&judged))))
            };
            match self.on_disk(look).await? {
                (None, _) => return Ok(self),
                (Some(_), true) => {}
                (Some(conflict), false) => {
                    self.sender.pay_for_an_answer().await?;
                    return Err(conflict);
                }
            }
        }
    }

    pub fn judge(&mut self) -> io::Result<Judged> {
        self.judge_at(Spot::find(&self.sender.store.layout, &self.path)?)
    }

    /// Whether the path has a file that is the writer's own by its size and time, or that it may overwrite.
    pub fn seems_replaceable(&self) -> io::Result<bool> {
        let spot = Spot::find(&self.sender.store.layout, &self.path)?;
        let is_own = || {
            self.find_own(&spot).zip(spot.seen()).is_some_and(|((_, own), it)| own.size == it.size)
        };
        Ok(matches!(spot.found(|_| false, &mut None)?, Found::File(_))
            && (self.sender.writer.rights == Rights::Overwrite || is_own()))
    }

    /// Whether the verdict may change once the folder has caught up, or the other receivers are asked.
    pub fn is_in_doubt(&self, judged: &Judged) -> bool {
        match (judged.verdict, judged.found) {
            (Verdict::Conflict, _) if self.shared.is_none() => true,
            (Verdict::Conflict, Found::File(_)) => {
                self.written_elsewhere.is_none() && !self.is_exact_and_entitled()
            }
            _ => false,
        }
    }

    /// Who wrote the file then makes no difference.
    fn is_exact_and_entitled(&self) -> bool {
        self.replace.is_exact() && self.sender.writer.rights == Rights::Overwrite
    }

    pub async fn clear_up(&mut self) -> Result<(), Refusal> {
        let (sender, path) = (self.sender.clone(), self.path.path().clone());
        if self.shared.is_none() {
            self.go_by(&*sender.catching_up.submit(path).await?);
        } else {
            self.written_elsewhere = Some(sender.other_receivers.written_at(&path).await);
        }
        Ok(())
    }

    /// Takes in [what the share has](crate::Lag::shared) where the folder is behind.
    pub fn go_by(&mut self, shared: &Hashes) {
        self.shared = Some(shared.get(self.path.path()).copied());
    }

    /// For a conflict.
    pub fn refusal(&self, judged: &Judged) -> Stop {
        let path = self.path.path();
        if !self.is_a_path_on_disk(&judged.spot) {
            let is_obstructed = match judged.found {
                Found::Link(_) => !self.replace.names_a_hash(),
                found => !matches!(found, Found::Nothing | Found::File(_)),
            };
            return Stop::conflict(path, self.replace, is_obstructed, judged.claim.refusal(path));
        }
        Refusal::BadInput(format!(
            "`{}` is a path on the receiver's disk; grant and put paths from the top of the share",
            self.path
        ))
        .into()
    }

    /// A repeat and a conflict each cost a unit, so that nobody can probe for nothing.
    fn take_name(&mut self, permit: Result<Permit, Refusal>) -> io::Result<Result<Begun, Stop>> {
        let (sender, path) = (self.sender.clone(), self.path.path().clone());
        let (store, cap) = (&sender.store, sender.writer.cap);
        require_disks(&*sender.owner, store, [(path.clone(), self.action)])?;
        let written = self.written_here();
        let without_bytes = |this: &Self, judged: Judged, permit| {
            let is_early = judged.verdict == Verdict::Conflict && this.is_overtaken(written)?;
            Ok(if is_early { Err(Stop::Busy) } else { this.without_bytes(&judged, permit) })
        };
        let Action::Write(content) = self.action else {
            let judged = self.judge()?;
            return without_bytes(self, judged, permit);
        };
        let name = staged_name(cap, &path, content);
        let Some(lock) = store.staged.try_lock(&name) else { return Ok(Err(Stop::Busy)) };
        let (spot, place, is_staged) = self.find_place(name, content)?;
        if is_staged {
            return Ok(match Staged::open(store, (place, lock), content, OFlags::empty()) {
                Err(error) if error.kind() == ErrorKind::NotFound => Err(Stop::Busy),
                staged => Ok(Begun::Staged(staged?.into())),
            });
        }
        let judged = self.judge_at(spot)?;
        let permit = match permit {
            Ok(permit) if matches!(judged.verdict, Verdict::Create | Verdict::Replace) => permit,
            permit => return without_bytes(self, judged, permit),
        };
        self.note_staging(judged.spot.way.clone())?;
        store.layout.require_fit(&judged.spot.folder, cap)?;
        let folder = place.folder.clone();
        let staged =
            match Staged::open(store, (place, lock), content, OFlags::CREATE | OFlags::EXCL) {
                Err(_) if !takes_name(&judged.spot.folder, path.name())? => {
                    return Ok(Err(forbidden(&self.path).into()));
                }
                staged => staged?,
            };
        sender.spend(permit);
        self.note_staging(folder)?;
        Ok(Ok(Begun::Staged(staged.into())))
    }

    /// Whether an earlier delivery of the author's has named a file here, which the log did not have as its own
    /// when it said `written`. A change's first look is outside the folder's turn.
    fn is_overtaken(&self, written: [Option<Written>; 2]) -> io::Result<bool> {
        let (store, path, authors) = (&self.sender.store, self.path.path(), self.sender.authors());
        let notes = store.log.notes();
        if authors.map(|it| notes.written_by(it, path)) != written {
            return Ok(true);
        }
        let steps = notes
            .steps()
            .filter(|it| authors.map(Some).contains(&it.author) && it.path.path() == path);
        let Some(content) = steps.filter_map(|it| it.action.content()).last() else {
            return Ok(false);
        };
        drop(notes);
        Spot::find(&store.layout, &self.path)?.has_bytes_of(content)
    }

    fn without_bytes(
        &self,
        judged: &Judged,
        permit: Result<Permit, Refusal>,
    ) -> Result<Begun, Stop> {
        let permit = permit?;
        if self.is_in_doubt(judged) {
            return Ok(Begun::InDoubt);
        }
        match judged.verdict {
            Verdict::Create => {
                self.sender.spend_on_folder(self.path.path().as_str(), Ok(permit))?
            }
            _ => self.sender.spend(permit),
        }
        match judged.verdict {
            Verdict::Conflict => Err(self.refusal(judged)),
            _ => Ok(Begun::Ready),
        }
    }

    /// Where the staged file with this `name` is or belongs, and whether it is there. An earlier try may have
    /// found fewer of the folders.
    fn find_place(&self, name: String, content: Content) -> io::Result<(Spot, Hidden, bool)> {
        let (store, mut folder, mut is_staged) = (&self.sender.store, String::new(), false);
        let spot = Spot::walk(&store.layout, &self.path, |spot| {
            if !is_staged && spot.way.len() + name.len() + 1 < PATH_BYTES {
                folder.clone_from(&spot.way);
                is_staged = status_of(&spot.folder, &name)?.is_some();
            }
            Ok(())
        })?;
        let file = (self.sender.writer.cap, self.path.path(), content);
        for old in old_areas::staged_at(&store.old_stagings, file).filter(|_| folder == spot.way) {
            if !is_staged && rename_if_free((CWD, &old), spot.beside(&name)).is_ok() {
                is_staged = true;
                self.note_staging(folder.clone())?;
            }
        }
        Ok((spot, Hidden { folder, name }, is_staged))
    }

    /// Call it again after a file is made, as a sweep may have forgotten the folder meanwhile.
    fn note_staging(&self, folder: String) -> io::Result<()> {
        let (log, cap) = (&self.sender.store.log, self.sender.writer.cap);
        if log.notes().folders_staged_in(cap).is_some_and(|it| it.contains(&folder)) {
            return Ok(());
        }
        log.record_lazily(Entry::Staging { cap, folder })
    }

    fn judge_at(&mut self, spot: Spot) -> io::Result<Judged> {
        let Self { action, replace, .. } = *self;
        let (Writer { rights, cap, .. }, (by, own)) =
            (&*self.sender.writer, self.find_own(&spot).unzip());
        let is_an_edit = *rights == Rights::Overwrite && self.is_from_a_copy();
        let author = if is_an_edit { *cap } else { by.unwrap_or(self.sender.author) };
        let (mut claim, shared) =
            (Claim { action, replace, rights: *rights, own }, self.shared.flatten());
        let found = match spot.is_ignore_file(&self.sender.store.area.top)
            || self.is_a_path_on_disk(&spot)
        {
            true => Found::Obstacle,
            false => {
                spot.found(|size| claim.compares(size) || shared.is_some(), &mut self.hashed)?
            }
        };
        if let Replace::Was(base) = replace
            && claim.differs_in_mode(found)
            && !keeps_modes(&spot.folder, self.sender.writer.cap)?
        {
            claim.replace = Replace::Was(Base { executable: None, ..base });
        }
        let behind = shared.and_then(|it| Some((claim.verdict_behind(found, it)?, it)));
        let (verdict, shared) =
            behind.map_or((claim.verdict(found), None), |it| (it.0, Some(it.1)));
        Ok(Judged { verdict, spot, claim, author, found, shared })
    }

    fn is_from_a_copy(&self) -> bool {
        self.replace.is_exact() || self.replace == Replace::NewToCopy
    }

    /// What each of the [authors](Sender::authors) last wrote at the path.
    fn written_here(&self) -> [Option<Written>; 2] {
        let notes = self.sender.store.log.notes();
        self.sender.authors().map(|it| notes.written_by(it, self.path.path()))
    }

    /// What an author last wrote at the path, unless someone else has written there since.
    fn find_own(&self, spot: &Spot) -> Option<(CapId, Content)> {
        let (Sender { store, author, .. }, path) = (&*self.sender, self.path.path());
        // If the folder has let the file go and the share has it, someone has put it back.
        let has_left = self.shared.flatten().is_some() && spot.seen().is_none();
        let here = self.sender.authors().into_iter().zip(self.written_here());
        let here = here.filter_map(|(by, it)| Some((by, it?)));
        let here = here.filter(|(by, it)| !has_left && !disowned::has(&store.area, *by, path, it));
        let elsewhere = self.written_elsewhere.iter().flatten().map(|it| (*author, *it));
        // With another time, someone else has written the file since, even if with the same bytes.
        let own = here
            .chain(elsewhere)
            .find(|(_, it)| it.modified.zip(spot.modified()).is_none_or(|(then, now)| then == now));
        own.map(|(by, it)| (by, it.content))
    }

    /// Whether it would make the folder's own absolute path again inside the folder, as in `/srv/show/srv/show`.
    fn is_a_path_on_disk(&self, spot: &Spot) -> bool {
        let Ok(top) = self.sender.store.area.top.strip_prefix("/") else { return false };
        let path = self.path.path();
        repeats(top, path) && spot.missing_above(path).next().is_some_and(|it| top.starts_with(it))
    }

    async fn on_disk<T: Send + 'static>(
        &mut self,
        effect: impl FnOnce(&mut Self) -> io::Result<Result<T, Stop>> + Send + 'static,
    ) -> Result<T, Stop> {
        let mut this = self.clone();
        let work = move || {
            let result =
                effect(&mut this).map_err(|it| this.sender.with_path(this.path.path(), it));
            Ok((result?, this))
        };
        let (result, this) = self.sender.store.disk().wait_for(work).await?;
        *self = this;
        result
    }
}

pub fn forbidden(path: &Spelled) -> Refusal {
    Refusal::BadInput(format!(
        "the receiver's disk forbids a sign in `{path}`; give it another name"
    ))
}

/// Whether `path` begins with all names of `top`. One name, as in `/media/media`, is too likely to be meant.
fn repeats(top: &Path, path: &SharePath) -> bool {
    top.components().count() > 1 && Path::new(path.as_str()).starts_with(top)
}

#[cfg(test)]
mod tests {
    #[test]
    fn only_several_names_make_a_path_on_disk() {
        for (top, path, is_one) in [
            ("srv/show", "srv/show/f", true),
            ("srv/show", "srv/f", false),
            ("media", "media/f", false),
        ] {
            assert_eq!(super::repeats(top.as_ref(), &path.parse().unwrap()), is_one, "{path}");
        }
    }
}
