//! `delegate-loan`, by which Python's `countdown.delegate` ties a capability to its block.

use std::io::{self, IoSlice};
use std::mem::MaybeUninit;
use std::os::fd::AsFd;

use anyhow::{Context as _, Result};
use countdown_client::Client;
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg};

use super::issue::Delegate;
use crate::context::Context;

/// Delegates, and sends the lock of that request through stdin, a Unix socket. The lock is held
/// until the socket's other end is closed. The next command in this home then revokes the loan.
pub async fn run(delegate: Delegate, context: &Context) -> Result<()> {
    for lock in Client::lending(delegate.run(context)).await? {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let (mut control, locks) = (SendAncillaryBuffer::new(&mut space), [lock.as_fd()]);
        control.push(SendAncillaryMessage::ScmRights(&locks));
        sendmsg(io::stdin(), &[IoSlice::new(b"\n")], &mut control, SendFlags::NOSIGNAL)
            .context("the lender cannot hold its loan, so the next command here revokes it")?;
    }
    Ok(())
}
