//! What a data folder records of whether it can be trusted: its witness, the starts, and a lost vote on digests.

use std::io;

use countdown_model::{DeviceId, Position};
use countdown_storage::Register;
use tokio::time::Instant;

use super::{Log, encode};
use crate::recovery::starts::Starts;
use crate::recovery::vouching::LastWitness;

impl Log {
    /// Whether the disk is known to hold all that this replica ever acknowledged.
    pub fn witnessed(&self) -> bool {
        self.disk.lock().witnessed
    }

    /// Declares that it does, for this start and those after it until the machine reboots.
    pub async fn witness(&self) -> io::Result<()> {
        let (started, here) = (Instant::now(), LastWitness::At(self.store.witness_place()));
        self.store.save(Register::LastWitness, encode(&here)?).await?;
        let write_time = started.elapsed();
        self.store.caught_up().await?;
        let mut disk = self.disk.lock();
        (disk.witnessed, disk.write_time) = (true, write_time);
        Ok(())
    }

    /// Whether the last witness is proven unable to bring back another copy of this folder.
    pub fn last_witness_is_gone(&self) -> io::Result<bool> {
        Ok(self.last_witness()?.is_gone(self.store.witness_place(), self.witnessed()))
    }

    /// Whether the latest membership in the log has no voter but `me`.
    pub fn has_only_the_voter(&self, me: DeviceId) -> io::Result<bool> {
        let latest = self.member_history()?.memberships.pop();
        Ok(latest.is_some_and(|membership| membership.voter_ids().eq([me])))
    }

    /// Erases the witness here, and then records that there is none.
    pub async fn erase_witness(&self) -> io::Result<()> {
        self.store.erase_witness().await?;
        self.disk.lock().witnessed = false;
        self.store.save(Register::LastWitness, encode(&LastWitness::Erased)?).await
    }

    /// Adds the starts that `from` knows, which are durable no later than any later write. Returns
    /// whether both it and `me` are on their newest start.
    pub fn hear(&self, me: DeviceId, from: DeviceId, theirs: &Starts) -> bool {
        self.learn_starts(theirs);
        let known = self.starts.borrow();
        known.is_current(me) && known.accepts(from, theirs)
    }

    /// Adds starts, which are durable no later than any later write.
    pub fn learn_starts(&self, theirs: &Starts) {
        self.starts.send_if_modified(|known| {
            let news = known.merge(theirs);
            if news {
                self.store.hint(Register::Starts, encode(known).expect("starts are plain data"));
            }
            news
        });
    }

    /// Changes the starts durably.
    pub async fn change_starts<T>(&self, change: impl FnOnce(&mut Starts) -> T) -> io::Result<T> {
        let mut result = None;
        self.starts.send_modify(|known| {
            result = Some(change(known));
            self.store.hint(Register::Starts, encode(known).expect("starts are plain data"));
        });
        self.store.flush_hints().await?;
        Ok(result.expect("the change was made"))
    }

    /// Returns once a newer start of `me` is known than the one that this log belongs to.
    pub async fn superseded(&self, me: DeviceId) {
        let _ = self.starts.subscribe().wait_for(|starts| starts.is_superseded(me)).await;
    }

    /// The position at which a majority was found to hold another ledger, if one ever was.
    pub fn outvoted_at(&self) -> io::Result<Option<Position>> {
        self.register(Register::Condemned)
    }

    /// Records that for as long as the data folder lasts.
    pub async fn save_outvoted(&self, at: Position) -> io::Result<()> {
        self.store.save(Register::Condemned, encode(&at)?).await
    }
}
