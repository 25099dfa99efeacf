//! Waits until the mirrors have what was delivered.

use countdown_content::map_on_all_cores;
use countdown_copies::{Fetched, Item, ItemKind};
use countdown_model::delivery::{Action, Base, FRAME_BYTES, Replace, ToReceiver};
use countdown_model::upkeep::AwaitedFile;
use countdown_model::{CapId, Refusal, Scope, SharePath};

use super::plan::Change;
use super::reading::Reader;
use super::task::{Delivered, Put, Setback, Task};
use super::{Goal, Part, conversation};
use crate::Client;

impl Client {
    /// For files that an earlier delivery has published. It [repeats] one of them to each receiver, for a unit.
    pub(super) async fn await_earlier(
        &self,
        cap: CapId,
        mut rest: Vec<Change>,
    ) -> Result<(), Refusal> {
        while !rest.is_empty() {
            let mut part = Part::of(vec![Task::of(rest.remove(0))]);
            let goal = Goal::Commit(&mut Delivered::default());
            self.pursue(cap, &mut part, goal, &Put::default()).await?;
            let is_its =
                |it: &mut Change| part.receives.iter().any(|all| all.covers(it.path.path()));
            part.tasks.extend(rest.extract_if(.., is_its).map(Task::of));
            self.await_mirrors(cap, part).await?;
        }
        Ok(())
    }

    pub(super) async fn await_parts(
        &self,
        cap: CapId,
        parts: Vec<Part>,
        options: &Put<'_>,
    ) -> Result<(), Refusal> {
        for part in parts.into_iter().filter(|_| options.waits_for_mirrors) {
            self.await_mirrors(cap, part).await?;
        }
        Ok(())
    }

    /// A receiver answers only a connection that has delivered. So after a restart, the first file is repeated
    /// for a unit, in a way that cannot replace a later one.
    async fn await_mirrors(&self, cap: CapId, mut part: Part) -> Result<(), Refusal> {
        let file = |it: &Task| {
            it.change
                .action
                .content()
                .map(|of| AwaitedFile::new(it.path().clone(), of.size, of.hash))
        };
        let files = Vec::from_iter(part.tasks.iter().filter_map(file));
        part.tasks.retain(|it| file(it).is_some());
        part.tasks.truncate(1);
        let mut pages = files.chunks(FRAME_BYTES / AwaitedFile::MAX_BYTES).peekable();
        let lost =
            "it is published, but the receiver was lost before the mirrors had it; put it again";
        while let (Some(page), Some(connection)) = (pages.peek(), &mut part.connection) {
            let request = ToReceiver::AwaitMirrors { id: 0, files: page.to_vec() };
            match conversation::ask(connection, request).await {
                Ok(_) => _ = pages.next(),
                Err(Setback::Refused(refusal)) if refusal != Refusal::NoPeer => {
                    return Err(refusal);
                }
                Err(_) => {
                    (part.connection, part.tasks[0].change.replace) =
                        (None, Replace::If(files[0].hash));
                    let goal = Goal::Commit(&mut Delivered::default());
                    let repeated = self.pursue(cap, &mut part, goal, &Put::default()).await;
                    repeated.map_err(|_| Refusal::Unavailable(lost.into()))?;
                }
            }
        }
        Ok(())
    }
}

/// Changes that pass only as repeats of the files that `copy` still has at `paths`, by the first of the `writers`
/// that has each. It waits for the disk.
pub fn repeats(
    copy: &Fetched,
    mut paths: Vec<SharePath>,
    writers: &[(CapId, Scope)],
) -> Result<Vec<(CapId, Vec<Change>)>, Refusal> {
    let reader = Reader::new(Some(copy));
    let repeat = |path: SharePath| {
        let Some(local) = copy.file_at(&path) else { return Ok(None) };
        let item = Item { path: (&path).into(), local, kind: ItemKind::File(None) };
        let change = Change::of(&item, &reader, false)?;
        let content = change.action.content().map(|it| copy.as_meant(&path, it));
        let unchanged = content.filter(|it| copy.may_have_had(&path, *it));
        Ok(unchanged.map(|it| Change {
            action: Action::Write(it),
            replace: Replace::Was(Base::of(it)),
            ..change
        }))
    };
    let of_writer = |(cap, scope): &(CapId, Scope)| {
        let all = map_on_all_cores(paths.extract_if(.., |it| scope.covers(it)), repeat);
        Ok((*cap, all.into_iter().filter_map(Result::transpose).collect::<Result<_, Refusal>>()?))
    };
    writers.iter().map(of_writer).collect()
}
