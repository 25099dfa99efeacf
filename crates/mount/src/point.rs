//! The folder that is mounted on: checking it, unmounting it, and clearing it after a crash.

use std::ffi::OsString;
use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use countdown_model::Refusal;
use rustix::io::Errno;

use crate::dates::digest;
use crate::{Refused, mixing, refusals};

/// The mount table shows the type `fuse.countdown`.
pub const SUBTYPE: &str = "countdown";
/// A killed mount's unmounter gets this many polls to clear it before its successor does.
const UNMOUNTER_POLLS: u32 = 50;
/// And a mount that is starting gets this many to finish before another looks.
const TURN_POLLS: u32 = 150;
const POLL_INTERVAL: Duration = Duration::from_millis(20);
const SYSTEM_PATH: &str = "/usr/local/bin:/usr/bin:/bin:/usr/sbin:/sbin";
/// Unless it is sent a line, unmounts a folder that no longer answers once stdin is closed, and
/// leaves a note of that.
const UNMOUNTER_SCRIPT: &str =
    r#"read -r _ || stat -f "$FOLDER" || { true > "$NOTE"; exec "$@" "$FOLDER"; }"#;

/// An empty folder, by its real path.
#[derive(Clone, Debug)]
pub struct MountPoint(PathBuf);

/// A process that outlives this one to unmount after it. FUSE's own `auto_unmount` does not work
/// for ordinary users before fusermount3 3.15.
pub struct Unmounter(Child);

impl MountPoint {
    /// Makes `folder` if it is missing, and clears a dead mount from it. One that is in use or not
    /// empty is refused with `InvalidInput`. May block for a second.
    pub fn prepare(folder: &Path) -> io::Result<Self> {
        if let Ok(folder) = real_path(folder) {
            clear_dead_mount(&folder)?;
            require_unmounted(&folder)?;
            if !folder.is_dir() {
                return Err(invalid("it is not a folder; choose an empty one"));
            }
        }
        fs::create_dir_all(folder)?;
        if fs::read_dir(folder)?.next().is_some() {
            return Err(invalid("a mount would hide its files; choose an empty folder"));
        }
        real_path(folder).map(Self)
    }

    /// Keeps other mounts from starting here until the result is dropped. Fails if one has since
    /// [`Self::prepare`].
    pub(crate) fn take_turn(&self) -> io::Result<File> {
        let folder = File::open(&self.0)?;
        // A mount holds the lock for a moment. One that lasts is the caller's own, as under `flock`.
        for _ in 0..TURN_POLLS {
            let Err(TryLockError::WouldBlock) = folder.try_lock() else { break };
            std::thread::sleep(POLL_INTERVAL);
        }
        require_unmounted(&self.0).map(|()| folder)
    }

    /// Absolute, with no symbolic link.
    pub fn path(&self) -> &Path {
        &self.0
    }
}

/// Detaches the capability at `folder`, whether or not its process lives. Files that are open stay
/// readable until they are closed. Any other folder is refused with `InvalidInput`.
///
/// Gives what the mount had refused, or `None` if its process does not say. That includes one
/// that died and was cleared, if it had these `records`.
pub fn unmount(folder: &Path, records: &Path) -> io::Result<Option<Refused>> {
    match real_path(folder) {
        Ok(folder) if is_mounted(&folder)? => {
            let refused = Refused::by(&folder);
            detach(&folder)?;
            fs::remove_file(death_note(&folder, records)).ok();
            Ok(refused)
        }
        Ok(folder) if fs::remove_file(death_note(&folder, records)).is_ok() => Ok(None),
        Err(error) if error.kind() != ErrorKind::NotFound => Err(error),
        _ => Err(invalid("no capability is mounted there; `findmnt -t fuse.countdown` lists them")),
    }
}

/// Fails if what the mount at `folder` has delivered belongs to no one version of its share, or if
/// that cannot be told, as when the listings are refused or the mount does not answer.
pub fn check_one_version(folder: &Path) -> Result<(), Refusal> {
    let silent = || Refusal::LocalFault("the mount did not say whether versions were mixed".into());
    let mixed: Option<_> = refusals::attribute(folder, mixing::ATTRIBUTE).ok_or_else(silent)?;
    mixed.map_or(Ok(()), Err)
}

impl Unmounter {
    pub fn spawn(point: &MountPoint, records: &Path) -> io::Result<Self> {
        let note = std::path::absolute(death_note(point.path(), records))?;
        // It was about an earlier mount.
        fs::remove_file(&note).ok();
        let mut shell = helper("sh");
        shell.args(["-c", UNMOUNTER_SCRIPT, "unmounter"]).args(detach_words());
        // In a group of its own, so that a signal to the mount's group spares it.
        shell.env("FOLDER", point.path()).env("NOTE", note).current_dir("/").process_group(0);
        shell.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null()).spawn().map(Self)
    }

    /// Ends it without unmounting.
    pub fn cancel(mut self) -> io::Result<()> {
        if let Some(mut stdin) = self.0.stdin.take() {
            // If it is gone already, so much the better.
            stdin.write_all(b"\n").ok();
        }
        self.0.wait().map(drop)
    }
}

/// The file that says that the last mount at `folder` died.
fn death_note(folder: &Path, records: &Path) -> PathBuf {
    records.join(format!("died-{:016x}", digest(&[folder.as_os_str().as_bytes()])))
}

/// Leaves the work to the dead mount's unmounter if there is one, or it might unmount the next.
fn clear_dead_mount(folder: &Path) -> io::Result<()> {
    for _ in 0..UNMOUNTER_POLLS {
        let answer = rustix::fs::statfs(folder);
        if !matches!(answer, Err(Errno::NOTCONN | Errno::CONNABORTED)) || !is_mounted(folder)? {
            return Ok(());
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    detach(folder)
}

fn detach(folder: &Path) -> io::Result<()> {
    let [program, options] = detach_words();
    let output = helper(program).arg(options).arg(folder).output();
    let output = output.map_err(|error| io::Error::other(format!("{program}: {error}")))?;
    // A dead mount's unmounter may have been sooner.
    if output.status.success() || !is_mounted(folder)? {
        return Ok(());
    }
    Err(io::Error::other(String::from_utf8_lossy(&output.stderr).trim_end().to_owned()))
}

/// The caller's PATH may lead into the mount, and a search ends at its first error.
fn helper(program: &str) -> Command {
    let mut path = OsString::from(SYSTEM_PATH);
    path.extend(std::env::var_os("PATH").into_iter().flat_map(|own| [":".into(), own]));
    let mut command = Command::new(program);
    command.env("PATH", path);
    command
}

fn detach_words() -> [&'static str; 2] {
    if rustix::process::geteuid().is_root() { ["umount", "-l"] } else { ["fusermount3", "-uz"] }
}

fn require_unmounted(folder: &Path) -> io::Result<()> {
    if is_mounted(folder)? {
        return Err(invalid("a capability is mounted there; `countdown unmount` it first"));
    }
    Ok(())
}

fn is_mounted(folder: &Path) -> io::Result<bool> {
    Ok(mounted_at(folder)?.is_some())
}

/// The device number of the topmost mount at `folder`, if that is a capability's.
pub fn mounted_at(folder: &Path) -> io::Result<Option<Vec<u8>>> {
    let mut spelled = Vec::new();
    for &byte in folder.as_os_str().as_bytes() {
        match byte {
            b' ' | b'\t' | b'\n' | b'\\' => write!(spelled, "\\{byte:03o}")?,
            _ => spelled.push(byte),
        }
    }
    let table = fs::read("/proc/self/mountinfo").map_err(|error| {
        io::Error::other(format!("the table of mounts in /proc cannot be read: {error}"))
    })?;
    let topmost = table.rsplit(|&byte| byte == b'\n').find_map(|line| {
        let mut fields = line.split(|&byte| byte == b' ');
        let device = fields.nth(2)?;
        fields.nth(1).filter(|point| *point == spelled)?;
        Some((device, fields.skip_while(|field| *field != b"-").nth(1)?))
    });
    let ours = topmost.filter(|(_, kind)| kind.strip_prefix(b"fuse.") == Some(SUBTYPE.as_bytes()));
    Ok(ours.map(|(device, _)| device.to_vec()))
}

/// A dead mount cannot be looked into, as a trailing slash would ask.
fn real_path(folder: &Path) -> io::Result<PathBuf> {
    folder.components().collect::<PathBuf>().canonicalize()
}

fn invalid(why: &str) -> io::Error {
    io::Error::new(ErrorKind::InvalidInput, why)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mount_that_another_has_just_detached_is_no_failure() {
        detach(tempfile::tempdir().unwrap().path()).unwrap();
    }
}
