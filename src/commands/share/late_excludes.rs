//! Asks before an exclude from before a restore takes a file out of a share that has gone on.

use countdown_content::{Excludes, Withheld};
use countdown_model::excludes::Basis;
use countdown_model::{Refusal, SharePath, escape};

use super::Share;
use super::excludes::Rules;
use super::ignore_texts::as_meant;
use super::wording::named;

impl Share {
    /// An exclude that is handed in [late](Rules::are_late) may have ended since the restore. So of the
    /// `excluded` files, only those may leave the share that this run's options or edited ignore file list.
    pub(super) fn require_no_late_exclusion(
        &self,
        rules: &Rules,
        basis: &Basis,
        excluded: &[SharePath],
    ) -> Result<(), Refusal> {
        if !rules.are_late {
            return Ok(());
        }
        let edited = rules.folders.as_ref().filter(|it| it.is_changed && !it.is_unrecorded);
        let meant = Excludes::new(&as_meant(edited.map_or("", |it| &it.text)), &self.excludes, &[]);
        let doubtful = Vec::from_iter(excluded.iter().filter(|it| !meant.hide(it, false)).cloned());
        if doubtful.is_empty() {
            return Ok(());
        }
        let is_a_cause = |pattern: &String| {
            let alone = Excludes::new("", std::slice::from_ref(pattern), &[]);
            !basis.excludes.iter().any(|it| it.patterns.contains(pattern))
                && doubtful.iter().any(|it| alone.hide(it, false))
        };
        let keep = match Withheld::split(&rules.published.patterns).0.into_iter().find(is_a_cause) {
            Some(pattern) => format!("--unexclude `{}`", escape(&pattern)),
            None => {
                format!("make `{}` as the share has it, and add --allow-exposure", Excludes::FILE)
            }
        };
        Err(Refusal::BadInput(format!(
            "nothing was published, as `{}` has {}, which was excluded here before the restore; to take \
             that out, --exclude it again; to keep it, {keep}",
            self.name,
            named(&doubtful)
        )))
    }
}
