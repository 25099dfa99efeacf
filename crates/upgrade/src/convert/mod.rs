//! Turns a ledger of format 2 into a current one, field by field.
//!
//! Parked requests and the results of recent commands are dropped. Only a process that speaks the
//! old protocol could ask after them, and none can connect.

mod dates;

use countdown_catalogue::audit::{Row, Trail, UnpackedTrail};
use countdown_catalogue::devices::{DenseDevices, Device, Devices, Invitation, Owned};
use countdown_catalogue::mirrors::FormerIndex;
use countdown_catalogue::scopes::{Scopes, Stored};
use countdown_catalogue::shares::{Share, Shares};
use countdown_counts::{Cap, Caps, Counts, Subtree};
use countdown_ledger::import::{Import, Parts};
use countdown_ledger::{Ledger, LineKey, Run, Totals};
use countdown_model::command::{RunLocation, Version};
use countdown_model::query::{AuditAction, Units};
use countdown_tables::Slot;

use crate::format2 as old;

pub fn ledger(old: &old::Ledger) -> Ledger {
    let mut new = Import::new(parts(old));
    for (leaf, _) in old.caps.records().filter(|(_, cap)| cap.window > 0) {
        place_window(old, leaf, &mut new);
    }
    new.finish()
}

fn parts(old: &old::Ledger) -> Parts {
    let old::caps::Caps { scramble, table, by_parent, by_holder, by_id, revoked } =
        old.caps.clone();
    let (mut table, mut shares) = (table.map(cap), shares(&old.shares, &old.devices, &old.caps));
    dates::assign(old, &mut table, &mut shares);
    Parts {
        group: old.group,
        devices: devices(&old.devices),
        shares,
        scopes: scopes(&old.scopes),
        caps: Caps::restored(scramble, table, by_parent, by_holder, by_id, revoked),
        runs: old.runs.map(run),
        audit: trail(&old.audit),
        totals: Totals {
            refills: old.totals.refills,
            served: old.totals.served,
            forfeited: old.totals.forfeited,
            ..Totals::default()
        },
    }
}

/// Puts each unit of a leaf's window on a line. A line that had no seat keeps its own. The rest
/// may be on any seat of the ring, whatever they last reported, so the seats hold it jointly.
fn place_window(old: &old::Ledger, leaf: Slot, new: &mut Import) {
    let (mut left, mut seats) = (old.caps[leaf].window, Vec::new());
    for line in &old.caps[leaf].lines {
        if line.moved.seated {
            seats.push(Run { holding: line.held(), ..run(&old.runs[line.run]) });
            continue;
        }
        // Only forged vouchers leave lines with more than the window.
        let held = line.held().min(left);
        left -= held;
        if held > 0 {
            new.place(
                LineKey { leaf, run: line.run, id: line.id },
                (line.served, line.returned),
                held,
            );
        }
    }
    if left > 0 {
        let stand_in = new.add_stand_in(seats);
        new.place(LineKey { leaf, run: stand_in, id: 0 }, (0, 0), left);
    }
}

/// With no line yet.
fn run(old: &old::runs::Run) -> Run {
    let old::messages::Whereabouts { machine, boot, lock } = old.whereabouts;
    Run {
        device: old.device,
        location: RunLocation { machine, boot, lock },
        superseded: old.superseded,
        sequence: old.sequence,
        holding: 0,
        leaves: Vec::new(),
        vacant: Vec::new(),
        enrolment: Default::default(),
    }
}

/// With no line yet.
fn cap(old: &old::caps::Cap) -> Cap {
    let old::caps::Units { granted, free, delegated, outstanding, served, forfeited, returned } =
        old.units;
    Cap {
        parent: old.parent,
        holder: old.holder,
        share: old.share,
        root: old.root,
        scope: old.scope,
        for_mirror: old.for_mirror,
        pooled: old.pooled,
        leaves: old.leaves,
        children: old.children,
        audit_row: old.audit_row,
        published_unix_ms: 0,
        counts: Counts::restored(
            old.revoked,
            Units { granted, free, delegated, outstanding, served, forfeited, returned },
            Subtree {
                live: old.subtree.live,
                served: old.subtree.served,
                outstanding: old.subtree.outstanding,
                revoked_outstanding: old.subtree.revoked_outstanding,
            },
            [old.delegated_to_collected, old.own_served],
        ),
    }
}

fn devices(old: &old::devices::Devices) -> Devices {
    let invitation = |(hash, old): (&_, &old::devices::Invitation)| {
        (*hash, Invitation { name: old.name.clone(), admin: old.admin, by: old.by })
    };
    DenseDevices {
        all: old.all.map(|old| Device {
            key: old.key,
            name: old.name.clone(),
            admin: old.admin,
            removed: old.removed,
            invitation: old.invitation,
            latest_run: old.latest_run,
            address: old.address.clone(),
            runs: old.runs.clone(),
            closed_grants: Vec::new(),
        }),
        owned: old.owned.map(|old| Owned {
            shares: old.shares,
            appointed_bytes: old.appointed_bytes,
            capabilities: old.capabilities,
        }),
        invitations: old.invitations.iter().map(invitation).collect(),
        reads: old.reads.clone(),
        removed: old.all.iter().filter(|(_, old)| old.removed).map(|(device, _)| device).collect(),
        lookalikes: old.by_name.keys().chain(old.invited.keys()).collect(),
        by_key: old.by_key.clone(),
        by_name: old.by_name.clone(),
        invited: old.invited.clone(),
    }
    .into()
}

fn shares(
    old: &old::shares::Shares,
    devices: &old::devices::Devices,
    caps: &old::caps::Caps,
) -> Shares {
    let grants = caps.records().filter(|(_, cap)| cap.parent.is_none());
    let share = |old: &old::shares::Share| {
        let old::messages::Version { root, files, bytes } = old.newest;
        Share {
            name: old.name.clone(),
            creator: devices[old.owner].name.clone(),
            publisher: old.owner,
            owners: vec![old.owner],
            appointments: old.appointments.clone(),
            newest: Version { root, files, bytes },
            published_unix_ms: 0,
            mirrors: FormerIndex,
        }
    };
    Shares {
        all: old.all.map(share),
        by_name: old.by_name.clone(),
        by_peer: old.by_peer.clone(),
        by_owner: old.all.iter().map(|(id, share)| (share.owner, id)).collect(),
        grants: grants.map(|(slot, cap)| (cap.share, slot)).collect(),
        lookalikes: old.by_name.keys().collect(),
    }
}

fn scopes(old: &old::scopes::Scopes) -> Scopes {
    Scopes {
        table: old.table.map(|old| Stored {
            scope: old.scope.clone(),
            bytes: old.bytes,
            charged_to: old.charged_to,
            holds: old.holds,
            users: old.users,
            ticket: old.ticket,
        }),
        by_digest: old.by_digest.clone(),
        in_use: old.in_use.clone(),
        history: old.history.clone(),
        last_ticket: old.last_ticket,
    }
}

fn trail(old: &old::audit::Trail) -> Trail {
    Trail::from(UnpackedTrail {
        rows: old.rows.map(row),
        next_row: old.next_row,
        by_number: old.by_number.clone().into_iter().collect(),
        recent: old.by_author.clone(),
        ..UnpackedTrail::default()
    })
}

fn row(old: &old::audit::Row) -> Row {
    use old::audit::AuditAction as Old;
    let action = match old.action {
        Old::Invited => AuditAction::Invited,
        Old::Joined => AuditAction::Joined,
        Old::Removed => AuditAction::Removed,
        Old::Destroyed => AuditAction::Destroyed,
        Old::Published => AuditAction::Published,
        Old::Appointed => AuditAction::Appointed,
        Old::Dismissed => AuditAction::Dismissed,
        Old::Granted => AuditAction::Granted,
        Old::Delegated => AuditAction::Delegated,
        Old::ToppedUp => AuditAction::ToppedUp,
        Old::Renewed => AuditAction::Renewed,
        Old::Revoked => AuditAction::Revoked,
    };
    Row {
        action,
        position: old.position,
        at_unix_ms: old.at_unix_ms,
        by: old.by,
        device: old.device,
        invitee: old.invitee.clone(),
        share: old.share,
        scope: old.scope,
        cap: old.cap,
        parent: old.parent,
        units: old.units,
        served: old.served,
        used: old.served > 0,
    }
}
