//! Starts a command that sees one folder differently from the rest of the machine.

use std::ffi::{CStr, CString};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

use nix::mount::{MsFlags, mount};
use rustix::fs::{Mode, OFlags};
use rustix::process::{chdir, getegid, geteuid};

/// Only a number gets from a child to the caller of `spawn`. This bit tells ours from those of `exec`.
const OWN_ERROR: i32 = 1 << 20;
const NONE: Option<&CStr> = None;

/// What a command finds at one folder.
pub struct PrivateView<'a> {
    pub at: &'a Path,
    pub shows: &'a Path,
    /// The folder that takes all that is written there, and an empty one on its disk for the kernel.
    pub writes_to: Option<(&'a Path, &'a Path)>,
}

/// All that the child needs, as it may not allocate.
struct Steps {
    at: CString,
    shows: CString,
    overlay: Option<CString>,
    /// Of users and groups. Root needs no user namespace.
    maps: Option<[String; 2]>,
    /// The working folder, if it is in the view.
    working: Option<CString>,
}

impl PrivateView<'_> {
    /// Gives `command` a mount namespace with this view. It still sees what the machine mounts later.
    #[expect(unsafe_code, reason = "a child can leave its parent's namespaces only before `exec`")]
    pub fn give_to(&self, command: &mut Command) -> io::Result<()> {
        let (user, group, is_root) = (geteuid().as_raw(), getegid().as_raw(), geteuid().is_root());
        let text = |path: &Path| CString::new(path.as_os_str().as_bytes());
        let overlay = self.writes_to.map(|(upper, work)| {
            let mut options = Vec::from(if is_root { "" } else { "userxattr," });
            for (name, path) in [("lowerdir", self.shows), ("upperdir", upper), ("workdir", work)] {
                options.extend([name.as_bytes(), b"=", &escaped(path), b","].concat());
            }
            // With these, a file's bytes or a folder's files could stay below, and not be delivered.
            options.extend(b"metacopy=off,redirect_dir=nofollow,index=off");
            CString::new(options)
        });
        let working = std::env::current_dir().ok().filter(|it| it.starts_with(self.at));
        let steps = Steps {
            at: text(self.at)?,
            shows: text(self.shows)?,
            overlay: overlay.transpose()?,
            maps: (!is_root).then(|| [user, group].map(|id| format!("{id} {id} 1"))),
            working: working.as_deref().map(text).transpose()?,
        };
        let namespaces = libc::CLONE_NEWNS | if is_root { 0 } else { libc::CLONE_NEWUSER };
        let enter = move || {
            // SAFETY: it takes an integer, and the child has no other thread.
            let has_left = unsafe { libc::unshare(namespaces) } == 0;
            let result = if has_left { steps.take() } else { Err(io::Error::last_os_error()) };
            result.map_err(|it| {
                io::Error::from_raw_os_error(OWN_ERROR | it.raw_os_error().unwrap_or(0))
            })
        };
        // SAFETY: `enter` makes only system calls, on strings that exist already.
        unsafe { command.pre_exec(enter) };
        Ok(())
    }

    /// If `spawn` has failed with `error` because the view could not be made, why that was.
    pub fn cause_of(error: &io::Error) -> Option<io::Error> {
        let number = error.raw_os_error().filter(|number| number & OWN_ERROR != 0)?;
        Some(io::Error::from_raw_os_error(number & !OWN_ERROR))
    }
}

impl Steps {
    fn take(&self) -> io::Result<()> {
        if let Some([users, groups]) = &self.maps {
            for (file, text) in [
                (c"/proc/self/setgroups", "deny"),
                (c"/proc/self/uid_map", users),
                (c"/proc/self/gid_map", groups),
            ] {
                let file = rustix::fs::open(file, OFlags::WRONLY | OFlags::CLOEXEC, Mode::empty())?;
                rustix::io::write(file, text.as_bytes())?;
            }
        }
        mount(NONE, c"/", NONE, MsFlags::MS_REC | MsFlags::MS_SLAVE, NONE)?;
        match self.overlay.as_deref() {
            None => mount(Some(&*self.shows), &*self.at, NONE, MsFlags::MS_BIND, NONE)?,
            options => {
                let flags = MsFlags::MS_NOSUID | MsFlags::MS_NODEV;
                mount(Some(c"countdown"), &*self.at, Some(c"overlay"), flags, options)?
            }
        }
        Ok(self.working.as_deref().map_or(Ok(()), chdir)?)
    }
}

fn escaped(path: &Path) -> Vec<u8> {
    let escape = |byte: &u8| b",:\\".contains(byte).then_some(b'\\').into_iter().chain([*byte]);
    path.as_os_str().as_bytes().iter().flat_map(escape).collect()
}
