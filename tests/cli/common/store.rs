//! What a mirror has of the share `reel` on its disk.

use std::fs;
use std::path::PathBuf;

use countdown_content::{OBJECTS, object_path};
use countdown_model::Hash;

use super::{Cluster, Sandbox};

impl Sandbox {
    /// A new folder with all that `mirror` has of the newest version. `share` may be followed by options.
    #[track_caller]
    pub fn export(&self, mirror: &str, share: &str) -> PathBuf {
        let folder = self.unused_folder();
        self.device(mirror).ok(&format!("mirror export {share} -- {}", folder.display()));
        folder
    }

    /// The same, whatever is missing.
    pub fn export_what_is_there(&self, mirror: &str, share: &str) -> PathBuf {
        let folder = self.unused_folder();
        self.device(mirror).run(&format!("mirror export {share} -- {}", folder.display()));
        folder
    }

    fn unused_folder(&self) -> PathBuf {
        (0..).map(|it| self.path(format!("export-{it}"))).find(|it| !it.exists()).unwrap()
    }
}

impl Cluster {
    /// Where the store of `peer` has these bytes, if it has them.
    pub fn object(&self, peer: &str, bytes: impl AsRef<[u8]>) -> PathBuf {
        let path = object_path(Hash(blake3::hash(bytes.as_ref()).into()));
        self.path(format!("homes/{peer}/mirrors/reel/{OBJECTS}/{path}"))
    }

    /// Every file with these bytes in the stores of `peer`.
    pub fn stored(&self, peer: &str, bytes: impl AsRef<[u8]>) -> Vec<PathBuf> {
        let stores = self.path(format!("homes/{peer}/mirrors"));
        let (mut files, _) = countdown_host::deep::all_below(&stores).unwrap();
        files.retain(|file| fs::read(file).is_ok_and(|it| it == bytes.as_ref()));
        files
    }
}
