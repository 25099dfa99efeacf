//! A grantor's signed [`Finding`], which a peer passes on. A version never changes, so it holds for good.

use countdown_model::absence::{Finding, Question};
use countdown_model::group::Roster;
use countdown_model::{DeviceId, Hash};
use serde::{Deserialize, Serialize};

use super::neighbour::encode;
use crate::{Identity, Signature, decode};

#[derive(Serialize, Deserialize)]
struct SignedFinding {
    grantor: DeviceId,
    finding: Finding,
    signature: Signature,
}

/// What a peer passes on to the holder who asked `question` of the version `root`.
pub fn sign_finding(
    grantor: &Identity,
    root: Hash,
    question: &Question,
    finding: Finding,
) -> Vec<u8> {
    let signature = grantor.sign(&statement(root, question, finding));
    encode(&SignedFinding { grantor: grantor.device(), finding, signature })
}

/// `None` unless a member of `roster` has signed it for this question and version.
pub fn open_finding(
    signed: &[u8],
    roster: &Roster,
    root: Hash,
    question: &Question,
) -> Option<Finding> {
    let (SignedFinding { grantor, finding, signature }, _) = decode(signed).ok()?;
    let is_sound = roster.members.iter().any(|member| member.device == grantor)
        && signature.is_by(grantor, &statement(root, question, finding));
    is_sound.then_some(finding)
}

fn statement(root: Hash, question: &Question, finding: Finding) -> Vec<u8> {
    encode(&("countdown names that are missing", root, question, finding))
}

#[cfg(test)]
mod tests {
    use countdown_model::absence::Sought;
    use countdown_model::group::Endpoint;
    use countdown_model::{GroupId, Scope};

    use super::*;

    #[test]
    fn a_finding_counts_only_as_a_member_has_signed_it_for_this_very_question() {
        let [member, stranger] = [1, 2].map(|seed| Identity::from_seed([seed; 32]));
        let members = vec![Endpoint { device: member.device(), address: "here:1".into() }];
        let (roster, root) = (Roster { group: GroupId([1; 16]), members }, Hash([6; 32]));
        let (scope, path) = (Scope::everything(), "a".parse().unwrap());
        let asked = Question { scope, path, sought: Sought::Path };
        let finding = Finding { missing: 1, next: None };
        let open = |signed: &[u8]| open_finding(signed, &roster, root, &asked);
        let signed = sign_finding(&member, root, &asked, finding);
        assert_eq!(open(&signed), Some(finding));
        for at in 0..signed.len() {
            let mut altered = signed.clone();
            altered[at] ^= 1;
            assert_eq!(open(&altered), None, "byte {at}");
        }
        for (signer, root, question) in [
            (&stranger, root, asked.clone()),
            (&member, Hash([7; 32]), asked.clone()),
            (&member, root, Question { path: "b".parse().unwrap(), ..asked.clone() }),
            (&member, root, Question { scope: Scope::parse(["b"]).unwrap(), ..asked.clone() }),
            (&member, root, Question { sought: Sought::Entries { from: 0 }, ..asked.clone() }),
        ] {
            assert_eq!(open(&sign_finding(signer, root, &question, finding)), None);
        }
    }
}
