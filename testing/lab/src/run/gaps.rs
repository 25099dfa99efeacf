//! What the lab cannot impose, or only approximates. Each goes into the report by name.

use std::collections::BTreeSet;

use countdown_check::Plan;
use countdown_check::plan::{Action, Node, Targets};
use countdown_check::record::FaultKind;

use super::layout::{self, Duty, Layout};

/// Tells a grantor when to appoint mergers.
pub const MERGERS: &str = "COUNTDOWN_MERGERS";
const KILLED: &str = "a crash is a kill: unsynced writes survive, so durability was not tested, \
                      and a process's connections are closed where a power loss leaves them silent";
const HELD: &str = "a slowed write is held for its whole time, and then takes the real disk's too";
const NOT_FROZEN: &str = "a device inside the lab is paused by cutting it off; its timers run on";

/// The gaps of a run with this layout.
pub fn of(plan: &Plan, layout: &Layout) -> Vec<String> {
    let (scenario, hosts) = (&plan.scenario, layout.parts.len());
    let any_device = |test: &dyn Fn(&countdown_check::scenario::DeviceGroup) -> bool| {
        scenario.devices.iter().any(test)
    };
    let by_traffic = |action: &Action| {
        matches!(action, Action::Fault { targets: Targets::BusiestGrantors { .. }, .. })
    };
    let addresses: BTreeSet<_> =
        layout.processes().map(|it| layout.places[it].address.ip()).collect();
    let fabric = layout.fabric(plan);
    let relayed =
        layout.processes().any(|it| (0..layout.grantors).any(|to| fabric.affects(it, to)));
    let is_slowed = |test: &dyn Fn(Duty) -> bool| {
        let mut slowed = (0..).zip(&plan.devices).filter(|(_, device)| !device.slow.is_empty());
        slowed.any(|(device, _)| test(layout.places[layout.device(device)].duty))
    };
    let conditions = [
        (scenario.grantors.fsync_ms > 0.0, HELD),
        (
            (0..).zip(&plan.devices).any(|(index, device)| {
                scenario.devices[device.group].own_cores.is_some()
                    && layout.places[layout.device(index)].duty != Duty::Process
            }),
            "own_cores spared a device that is not a process; an agent's are given in `agents`",
        ),
        (
            hosts < plan.machines.len() || (hosts == 1 && scenario.grantors.cores.is_some()),
            "cores were not reserved: `cores` set each process's threads, on shared machines",
        ),
        (
            scenario.sites.iter().any(|site| site.loss_pct > 0.0),
            "loss is played as the delay of TCP's repair, without its smaller congestion window",
        ),
        (
            scenario.sites.iter().any(|site| site.rtt_ms + site.jitter_ms > 0.0),
            "added delays run up to 2 ms over in each direction",
        ),
        (
            !layout.is_one_part() && any_device(&|it| it.up_mbit.or(it.down_mbit).is_some()),
            "a link's limit applies to its traffic with each lab process separately",
        ),
        (
            relayed && addresses.len() < layout.processes().count(),
            "processes that share a host reach the grantors over the link of the first of them",
        ),
        (
            any_device(&|it| it.behind_router),
            "no router is ever punched; tricks, `rotate` and the control run pass through none, \
             and a cut between a reader and a peer spares the way through a relay",
        ),
        (
            forbids_mergers(plan, layout),
            "the leader appointed no mergers, since one would be a way around a cut",
        ),
        (any_device(&|it| it.online_s.is_some()), NOT_FROZEN),
        (
            is_slowed(&|duty| duty == Duty::Process),
            "a slow server is stopped for a part of every 5 ms, while its machine's network runs on",
        ),
        (is_slowed(&|duty| duty != Duty::Process), "slow spared a device that is not a process"),
        (
            layout.places.iter().any(|place| place.duty == Duty::Inline),
            "processor time of the peers that run inside the lab is counted with the clients'",
        ),
        (
            plan.events.iter().any(|event| by_traffic(&event.action)),
            "the busiest grantor is taken to be the leader, and the others follow in order",
        ),
        (
            hosts > 1 && layout::faults(plan).next().is_some(),
            "faults are judged at their scheduled times, give or take 250 ms, \
             and those on mergers or the busiest grantors excuse nothing",
        ),
    ];
    let general = conditions.into_iter().filter_map(|(applies, gap)| applies.then_some(gap));
    let faults = layout::faults(plan).flat_map(|(kind, node)| of_fault(kind, node, layout));
    general.chain(faults).collect::<BTreeSet<_>>().into_iter().map(String::from).collect()
}

/// A peer that is cut off from the grantors still reaches them through a merger, and the checker
/// would blame it for serving without a majority. One machine can do without mergers, unless asked.
pub fn forbids_mergers(plan: &Plan, layout: &Layout) -> bool {
    let cuts_peer = |(kind, node): (&FaultKind, Node)| {
        let duty = layout.places[layout.number(node)].duty;
        matches!(kind, FaultKind::Cut { .. }) && matches!(duty, Duty::Process | Duty::Inline)
    };
    let strikes_mergers =
        |action: &Action| matches!(action, Action::Fault { targets: Targets::Mergers { .. }, .. });
    layout.parts.len() == 1
        && layout::faults(plan).any(cuts_peer)
        && !plan.events.iter().any(|event| strikes_mergers(&event.action))
        && !plan.scenario.grantors.always_merge
        && std::env::var_os(MERGERS).is_none()
}

/// Whether the lab has no way to impose this fault.
pub fn is_skipped_everywhere(kind: &FaultKind) -> bool {
    matches!(kind, FaultKind::Clock { .. })
}

/// Whether the lab leaves this fault out for a node with this duty.
pub fn is_skipped(kind: &FaultKind, duty: Duty) -> bool {
    match kind {
        FaultKind::Corrupt { .. } => matches!(duty, Duty::Grantor | Duty::Relay | Duty::Holder),
        FaultKind::SlowDisk { .. } => matches!(duty, Duty::Inline | Duty::Relay | Duty::Holder),
        FaultKind::Lie => !matches!(duty, Duty::Inline | Duty::Relay),
        FaultKind::Clone => duty != Duty::Process,
        _ => is_skipped_everywhere(kind),
    }
}

fn of_fault(kind: &FaultKind, node: Node, layout: &Layout) -> Vec<&'static str> {
    let duty = layout.places[layout.number(node)].duty;
    let is_process = matches!(duty, Duty::Grantor | Duty::Process);
    match kind {
        FaultKind::SlowDisk { .. } if is_process => vec![HELD],
        FaultKind::SlowDisk { .. } => vec!["slow_disk spared a device inside the lab: it has none"],
        FaultKind::Clock { .. } => vec!["clock was not imposed: no wall clock jumped"],
        _ if is_skipped(kind, duty) => {
            vec![
                "corrupt, lie or clone spared a target that serves no files, or both lies and clones",
            ]
        }
        FaultKind::Cut { .. } => {
            vec!["a cut holds bytes back until it heals: TCP's own timers never see it"]
        }
        FaultKind::OldDisk { .. } if is_process => {
            vec![KILLED, "a process is paused for a moment while its old disk is copied"]
        }
        _ if kind.crashes() && is_process => vec![KILLED],
        FaultKind::OldDisk { .. } | FaultKind::EmptyDisk => {
            vec![
                "a device inside the lab keeps nothing on disk, so its old or empty disk is a crash",
            ]
        }
        FaultKind::Pause if !is_process => vec![NOT_FROZEN],
        _ => Vec::new(),
    }
}
