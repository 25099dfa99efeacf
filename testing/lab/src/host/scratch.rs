//! Folders that are removed when the lab ends, even if it is killed.

use std::os::unix::fs::DirBuilderExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result};

/// Where one run keeps its files.
#[derive(Clone, Debug, clap::Args)]
pub struct Folders {
    /// Homes, content and logs.
    #[arg(long)]
    pub disk: PathBuf,
    /// What a power loss erases: the grantors' witnesses.
    #[arg(long)]
    pub memory: PathBuf,
}

/// Owns the [`Folders`]. A separate sweeper process removes them once its input closes, which
/// happens on drop and also when the lab dies.
pub struct Scratch {
    pub folders: Folders,
    sweeper: Child,
}

impl Scratch {
    /// `parent` should be on a real disk, or the grantors' writes cost nothing.
    pub fn under(parent: &Path) -> Result<Self> {
        let folders = Folders::named(parent, &format!("{:016x}", rand::random::<u64>()))?;
        Self::create(folders)
    }

    /// Fails if the folders exist.
    pub fn create(folders: Folders) -> Result<Self> {
        make_private(&folders.disk)?;
        let scratch = Self::adopt(folders)?;
        make_private(&scratch.folders.memory)?;
        Ok(scratch)
    }

    /// Takes over folders whose sweeper died with the machine.
    pub fn adopt(folders: Folders) -> Result<Self> {
        let mut command = Command::new(std::env::current_exe()?);
        command.arg("sweep").arg("--disk").arg(&folders.disk).arg("--memory").arg(&folders.memory);
        // In a group of its own, so that Ctrl-C does not reach it.
        let sweeper = command.stdin(Stdio::piped()).process_group(0).spawn()?;
        Ok(Self { folders, sweeper })
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        // Waiting closes the sweeper's input first. It reports its own failures.
        let _ = self.sweeper.wait();
    }
}

impl Folders {
    pub fn named(parent: &Path, name: &str) -> Result<Self> {
        let name = format!("countdown-lab-{name}");
        let memory = Path::new("/dev/shm").join(format!("{name}-memory"));
        Ok(Self { disk: std::path::absolute(parent)?.join(name), memory })
    }

    /// The sweeper's whole life.
    pub fn sweep_when_input_closes(&self) -> Result<()> {
        std::io::copy(&mut std::io::stdin(), &mut std::io::sink())?;
        // A process that is still dying can create a file after its folder was listed.
        for _ in 0..100 {
            if remove(&self.disk).and(remove(&self.memory)).is_ok() {
                return Ok(());
            }
            std::thread::sleep(Duration::from_millis(50));
        }
        remove(&self.disk).and(remove(&self.memory))
    }
}

fn make_private(folder: &Path) -> Result<()> {
    let made = std::fs::DirBuilder::new().mode(0o700).create(folder);
    made.with_context(|| format!("cannot make {}", folder.display()))
}

/// Removes a folder, if it exists.
pub fn remove(folder: &Path) -> Result<()> {
    match std::fs::remove_dir_all(folder) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(()),
        result => result.with_context(|| format!("cannot remove {}", folder.display())),
    }
}

/// Copies a folder's files and folders. Nothing may write to `from` meanwhile.
pub fn copy(from: &Path, to: &Path) -> Result<()> {
    for entry in walkdir::WalkDir::new(from) {
        let entry = entry?;
        let target = to.join(entry.path().strip_prefix(from)?);
        if entry.file_type().is_dir() {
            std::fs::create_dir_all(target)?;
        } else if entry.file_type().is_file() {
            std::fs::copy(entry.path(), target)?;
        }
    }
    Ok(())
}
