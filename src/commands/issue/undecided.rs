//! Failures after which a command may still take effect.

use countdown_model::Refusal;

/// A repeat of these commands would give as much again, so a failure that is not final says so.
pub fn undecided(refusal: Refusal, cure: &str) -> Refusal {
    match is_undecided(&refusal) {
        true => Refusal::Unavailable(format!("{refusal}. It may yet take effect: {cure}")),
        false => refusal,
    }
}

/// Whether the grantors may have applied the command, or may yet do so.
pub fn is_undecided(refusal: &Refusal) -> bool {
    refusal.is_undecided() || *refusal == Refusal::StaleRequest
}
