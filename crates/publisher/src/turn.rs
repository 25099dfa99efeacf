//! The locks under which a folder is checked and then published.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::path::Path;

use countdown_host::Turn;
use countdown_host::blocking::{InPlace, behind_lock};
use countdown_mirror::hold_off_pruning;
use countdown_model::words::shown;
use countdown_model::{Name, Refusal};
use countdown_publishing::take_folders_turn;
use countdown_wire::Home;

/// While this lives, nothing else publishes the share from this home or from the folder, no delivery or
/// `get` displaces a file in the folder, and this home prunes nothing of the share.
pub struct PublishingTurn {
    _home: Turn,
    _folder: InPlace<Option<Turn>>,
    _no_pruning: Turn,
}

impl PublishingTurn {
    pub async fn take(home: &Home, share: &Name, folder: &Path) -> Result<Self, Refusal> {
        let own = (home.clone(), share.clone(), folder.to_owned());
        let take = move || -> io::Result<_> {
            let (home, share, folder) = own;
            let in_home = Turn::take(lock_in(&home, &share)?)?;
            Ok((in_home, InPlace::new(take_folders_turn(&folder, &share)?)))
        };
        let taken = behind_lock(take).await.flatten();
        let (_home, _folder) = taken.map_err(|error| {
            let why = format!("cannot take a turn at `{}`: {error}", shown(folder));
            match error.kind() {
                ErrorKind::TimedOut => Refusal::Unavailable(format!("{why}; resume or end that")),
                _ => Refusal::LocalFault(why),
            }
        })?;
        Ok(Self { _home, _folder, _no_pruning: hold_off_pruning(home, share).await? })
    }
}

/// The file that a publication of `share` from `home` locks.
pub(super) fn lock_in(home: &Home, share: &Name) -> io::Result<File> {
    let path = home.path().join(format!("publishing-{share}.lock"));
    File::options().append(true).create(true).open(path)
}
