//! The options of `share`.

use std::path::PathBuf;

use anyhow::Result;
use countdown_model::Name;

#[derive(clap::Args)]
pub struct Share {
    /// The folder. It is read in place, and only `.countdown` in it is written
    pub(super) folder: PathBuf,
    /// What to call the share
    #[arg(long, value_name = "SHARE")]
    pub(super) name: Name,
    /// Return only when the mirrors hold these files. Fail if one has no mirror
    #[arg(long)]
    pub(super) wait: bool,
    /// Publish even if the folder has lost a disk, or over half of its files or bytes, and
    /// delete what an emptied folder has lost
    #[arg(long)]
    pub(super) allow_shrink: bool,
    /// Delete from the share the files that this folder has lost, and do not ask
    #[arg(long, conflicts_with = "keep_deleted")]
    pub(super) delete: bool,
    /// Keep in the share the mirrored files that this folder no longer has, as for a scratch folder
    #[arg(long, conflicts_with = "delete_unseen")]
    pub(super) keep_deleted: bool,
    /// Leave out what matches, as a line of `.countdownignore` does. May be repeated. It is added to
    /// the share's excludes, which hold for every owner
    #[arg(long = "exclude", value_name = "GLOB", value_parser = pattern)]
    pub(super) excludes: Vec<String>,
    /// End one of the share's excludes, and publish what it left out. May be repeated
    #[arg(long = "unexclude", value_name = "GLOB")]
    pub(super) unexcludes: Vec<String>,
    /// Publish what `.countdownignore` used to leave out, or what is in doubt after an upgrade or a
    /// restore
    #[arg(long)]
    pub(super) allow_exposure: bool,
    /// Let this folder win at every path that it has or had, even if that undoes changes that it has not seen
    #[arg(long)]
    pub(super) allow_revert: bool,
    /// Delete from the share what this folder never had, or lost and left there, and name it
    #[arg(long)]
    pub(super) delete_unseen: bool,
    /// Publish even if no mirror takes the new version's list of files, or one has yet to delete
    /// the copy that was unshared
    #[arg(long)]
    pub(super) allow_unmirrored: bool,
    /// Look only at this file, folder or frame range, and keep the rest as it is. May be repeated
    #[arg(long = "path", value_name = "P")]
    pub(super) paths: Vec<String>,
    /// Name and pass over what cannot be shared, rather than refuse. The share keeps what it has there
    #[arg(long)]
    pub(super) skip_unshareable: bool,
    /// Where the system cannot say who is writing, as on NFS, take a file as finished once it has stayed
    /// the same for this long [default: 60]
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u64).range(..=86_400))]
    pub(super) settle: Option<u64>,
    /// Keep running, and publish changes as files settle
    #[arg(long, conflicts_with = "wait")]
    pub(super) watch: bool,
    /// Whether a receiver is publishing writers' files. That changes none of the share's rules.
    #[arg(skip)]
    pub(super) is_delivery: bool,
    /// Gives the names by which a receiver can revoke the version's announcements.
    #[arg(skip)]
    pub(super) announcements: Option<std::sync::Arc<countdown_receiver::Announcements>>,
}

/// Checks the value of `--exclude`.
pub(super) fn pattern(text: &str) -> Result<String, &'static str> {
    match text {
        _ if text.trim().is_empty() => Err("it is empty; to end an exclude, use --unexclude GLOB"),
        _ if text.contains(['\r', '\n']) => {
            Err("it has several lines; give each its own --exclude")
        }
        _ if text.starts_with('#') => Err(r"that is a comment; write `\#` for a name's first `#`"),
        _ if text.contains("//")
            || text.trim_start_matches('!').split('/').any(|part| matches!(part, "." | "..")) =>
        {
            Err("it can match nothing; write a path as `/a/b`, from the top of the shared folder")
        }
        _ => Ok(text.into()),
    }
}
