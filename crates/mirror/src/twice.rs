//! Small records of a home whose facts nothing else has. Each is kept as `NAME.json` and `NAME.copy`.

use std::io::{self, ErrorKind};

use countdown_wire::Home;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// The folder with a record of each share that the home has files for.
pub(crate) const TITLES: &str = "titles";

/// Makes either copy again from the other.
pub(crate) fn load<T: Serialize + DeserializeOwned>(
    home: &Home,
    name: &str,
) -> io::Result<Option<T>> {
    let [second, first] = files(name);
    match home.load(&first) {
        Ok(Some(record)) if !home.path().join(&second).exists() => {
            home.save(&second, &record).ok();
            Ok(Some(record))
        }
        Err(error) => {
            let Ok(Some(record)) = home.load(&second) else { return Err(error) };
            tracing::warn!("uses the second copy of {error}");
            home.save(&first, &record).ok();
            Ok(Some(record))
        }
        loaded => loaded,
    }
}

/// Whether [`load`] failed because neither copy makes sense.
pub(crate) fn is_lost(error: &io::Error) -> bool {
    error.kind() == ErrorKind::InvalidData
}

pub(crate) fn save(home: &Home, name: &str, record: &impl Serialize) -> io::Result<()> {
    files(name).iter().try_for_each(|file| home.save(file, record))
}

/// Without its first copy a record is absent.
pub(crate) fn remove(home: &Home, name: &str) -> io::Result<()> {
    let [second, first] = files(name).map(|file| home.path().join(file));
    std::fs::remove_file(second).ok();
    std::fs::remove_file(first)
}

/// The second copy is written first, so that it is never the older.
fn files(name: &str) -> [String; 2] {
    [format!("{name}.copy"), format!("{name}.json")]
}
