//! The text that admits one device, or several to a team.

use std::fmt;
use std::str::FromStr;

use countdown_model::group::Roster;
use countdown_model::{Hash, InvitationId, Refusal};

const PREFIX: &str = "countdown-invitation-";
const FORMAT: &str = "1";
const CHECK_BYTES: usize = 4;

/// A secret, and the group that it opens. `Display` and `FromStr` give its text form,
/// which holds the secret; `Debug` leaves the secret out.
#[derive(Clone, PartialEq, Eq)]
pub struct Invitation {
    pub roster: Roster,
    pub(crate) secret: [u8; 32],
}

impl Invitation {
    /// What names it in [`crate::Client::invitations`]. It is no secret.
    pub fn id(&self) -> InvitationId {
        InvitationId::of(Hash(blake3::hash(&self.secret).into()))
    }
}

impl fmt::Display for Invitation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let body = postcard::to_stdvec(&(&self.roster, self.secret)).map_err(|_| fmt::Error)?;
        write!(f, "{PREFIX}{FORMAT}-{}{}", hex::encode(&body), hex::encode(check(&body)))
    }
}

impl fmt::Debug for Invitation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Invitation").field("roster", &self.roster).finish_non_exhaustive()
    }
}

/// Ignores white space and a byte order mark, which mail and editors add. Errors never quote the
/// text.
impl FromStr for Invitation {
    type Err = Refusal;

    fn from_str(text: &str) -> Result<Self, Refusal> {
        let bad = |why: &str| Refusal::BadInput(why.into());
        let text: String = text.trim_start_matches('\u{feff}').split_whitespace().collect();
        let (format, digits) = text
            .strip_prefix(PREFIX)
            .and_then(|rest| rest.split_once('-'))
            .ok_or_else(|| bad("this is not an invitation; `countdown invite NAME` prints one"))?;
        if format != FORMAT {
            return Err(bad("the invitation's format is not known here; upgrade Countdown"));
        }
        let decoded = hex::decode(digits).ok().and_then(|bytes| {
            let (body, sum) = bytes.split_last_chunk::<CHECK_BYTES>()?;
            postcard::from_bytes(body).ok().filter(|_| check(body) == *sum)
        });
        let (roster, secret) =
            decoded.ok_or_else(|| bad("the invitation is cut short or mistyped; copy it again"))?;
        Ok(Self { roster, secret })
    }
}

fn check(body: &[u8]) -> [u8; CHECK_BYTES] {
    std::array::from_fn(|index| blake3::hash(body).as_bytes()[index])
}

#[cfg(test)]
mod tests {
    use countdown_model::GroupId;
    use countdown_model::group::Endpoint;

    use super::*;

    fn invitation() -> Invitation {
        let members = vec![Endpoint { address: "host:7000".into(), ..Endpoint::default() }];
        Invitation { roster: Roster { group: GroupId([1; 16]), members }, secret: [0xab; 32] }
    }

    #[test]
    fn an_invitation_survives_being_wrapped_by_a_mail_program() {
        let text = invitation().to_string();
        let wrapped = format!("\u{feff}{}\r\n  {}\r\n", &text[..70], &text[70..]);
        assert_eq!(wrapped.parse(), Ok(invitation()));
    }

    #[test]
    fn a_damaged_invitation_is_refused_without_showing_the_secret() {
        let text = invitation().to_string();
        for bad in [&text[..text.len() - 2], &text.replace("abab", "abac"), &text[1..], ""] {
            assert!(!bad.parse::<Invitation>().unwrap_err().to_string().contains("abab"));
        }
        assert!(!format!("{:?}", invitation()).contains("171"));
    }
}
