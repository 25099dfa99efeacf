//! Replacing the members' programs one at a time.
//!
//! A newer program keeps to the format in force, so it can be swapped back, until an administrator
//! finishes the upgrade. The leader then logs an epoch of the newer format.

use std::time::Duration;

use countdown_ledger::{FORMAT, Format};
use countdown_model::group::Endpoint;
use countdown_model::{Refusal, escape};
use futures::future::try_join_all;
use tokio::runtime::Handle;
use tokio::time::timeout;

use crate::entry::Proposal;
use crate::members::Link;
use crate::members::protocol::{Opening, Program, Request, Response};
use crate::raft::Membership;
use crate::replica::Replica;

const PROBE_LIMIT: Duration = Duration::from_secs(3);

impl Replica {
    /// The format whose rules are in force, by what this replica has applied.
    pub fn format(&self) -> Format {
        self.core.applied().format
    }

    /// The program of the grantor at `member`, if one of this group answers there.
    pub async fn program_of(&self, member: &Endpoint) -> Option<Program> {
        let (network, calls) = (self.members.network.clone(), Opening::Calls(self.members.group));
        let link = Link::open(network, calls, member.clone(), &Handle::current(), None);
        match timeout(PROBE_LIMIT, link.call(Request::Program)).await {
            Ok(Some(Response::Program(program))) => Some(program),
            _ => None,
        }
    }

    /// Refuses a newcomer that could not read the log.
    pub fn require_format(&self, Program { release, format }: Program) -> Result<(), Refusal> {
        if format >= self.format() {
            return Ok(());
        }
        Err(Refusal::Incompatible(format!(
            "that grantor runs release {release}, which cannot read the group's format {}; upgrade \
             it, and add it again",
            self.format()
        )))
    }

    /// Puts this release's format in force, if every member runs this release, learners included.
    /// The leader calls it in its turn for a change of members.
    pub async fn finish_upgrade(&self, membership: &Membership) -> Result<(), Refusal> {
        let term = self.term();
        let ask = async |(device, address): (_, &String)| {
            let member = Endpoint { device, address: address.clone() };
            if device == self.members.me() {
                return Ok((Program::THIS, member.address));
            }
            let program = self.program_of(&member).await.ok_or_else(|| {
                Refusal::Unavailable(format!(
                    "the grantor at {} does not say which release it runs; start it, or remove it",
                    escape(address)
                ))
            })?;
            Ok::<_, Refusal>((program, member.address))
        };
        let members = membership.nodes().map(|(device, address)| ask((*device, address)));
        require_one_program(&try_join_all(members).await?)?;
        if self.format() == FORMAT {
            return Ok(());
        }
        // Another leader may have added a member that was not asked.
        if self.term() != term {
            return Err(Refusal::NoMajority);
        }
        // The token is not the office's, so that resigns, and takes office again under the new rules.
        let (token, at_unix_ms) = (self.members.network.random(), (self.clock)());
        let switch = Proposal::Epoch { token, at_unix_ms, format: FORMAT };
        self.raft.client_write(switch).await.map(drop).map_err(|_| Refusal::NoMajority)
    }
}

/// Two builds can have one release's number and different formats, so both must agree.
fn require_one_program(members: &[(Program, String)]) -> Result<(), Refusal> {
    let age = |(program, _): &&(Program, String)| (program.release, program.format);
    match members.iter().min_by_key(age).zip(members.iter().max_by_key(age)) {
        Some((oldest, newest)) if age(&oldest) < age(&newest) => {
            let words = |(it, _): &(Program, _)| format!("{} (format {})", it.release, it.format);
            Err(Refusal::Incompatible(format!(
                "the grantor at {} still runs release {}; upgrade it to {} first",
                escape(&oldest.1),
                words(oldest),
                words(newest)
            )))
        }
        _ => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_upgrade_waits_for_a_member_with_an_older_release_or_format() {
        let (format, release) = (FORMAT - 1, "0.1.0".parse().unwrap());
        let beside_this = |other| [(Program::THIS, "a:1".into()), (other, "b:1".into())];
        assert_eq!(require_one_program(&beside_this(Program::THIS)), Ok(()));
        for older in [Program { format, ..Program::THIS }, Program { release, ..Program::THIS }] {
            let refused = require_one_program(&beside_this(older)).unwrap_err().to_string();
            assert!(refused.contains("the grantor at b:1 still runs"), "{refused}");
        }
    }
}
