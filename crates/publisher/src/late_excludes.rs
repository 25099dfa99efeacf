//! Asks before an exclude from before a restore takes a file out of a share, if that exclude may have ended.

use countdown_model::excludes::Basis;
use countdown_model::{Refusal, SharePath, escape};
use countdown_publishing::{Excludes, Withheld};

use super::Share;
use super::excludes::Rules;
use super::ignore_texts::as_meant;
use super::wording::named;

impl Share {
    /// An exclude from before a restore [may have ended](Rules::may_have_ended). So of the
    /// `excluded` files, only those may leave the share that this run's options or edited ignore file list.
    pub(super) fn require_no_late_exclusion(
        &self,
        rules: &Rules,
        basis: &Basis,
        excluded: &[SharePath],
    ) -> Result<(), Refusal> {
        if !rules.may_have_ended {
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
