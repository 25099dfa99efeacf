//! A holder that delegates and revokes without end, at the real limits.

use countdown_model::command::{Command, Issue};
use countdown_model::query::{Answer, AuditAction, AuditFilter, AuditRecord, Query};
use countdown_model::refill::{Report, Verdict};
use countdown_model::{CapId, Refusal, Scope, limits};

use crate::world::{World, bytes, grant, issue, key, name, report, scope};

/// Almost 512 KiB, and different for each `number`.
pub fn large_scope(number: usize) -> Scope {
    let long = "x".repeat(4_000);
    let path = |item| countdown_model::SharePath::canonical(&format!("{number}/{item}/{long}"));
    Scope::new((0..128).map(|item| path(item).unwrap()).collect(), Vec::new()).unwrap()
}

fn delegation(parent: CapId, to: &[&str], scope: Option<Scope>) -> Command {
    Command::Delegate { parent, issue: Issue { scope, ..issue(to, 1) }, pooled: true }
}

fn roomy_grant(world: &mut World, to: &str) -> CapId {
    world.issued("owner", grant(Issue { leaves: Some(100_000), ..issue(&[to], 100) }))[0]
}

/// The first rows by or about `device`.
fn audit(world: &World, device: &str) -> Vec<AuditRecord> {
    match world.query(
        "admin",
        Query::Audit { filter: AuditFilter::about(None, Some(name(device))), cursor: 0 },
    ) {
        Ok(Answer::Audit(page)) => page.rows,
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_flood_of_revoked_scopes_is_never_refused_and_drops_only_its_own_text() {
    let mut world = World { checked: false, ..World::new() };
    let (honest, hostile) = (roomy_grant(&mut world, "ann"), roomy_grant(&mut world, "bob"));
    let shot = world.issued("ann", delegation(honest, &["ann"], Some(scope(&["sh010"]))))[0];
    world.revoke(shot);
    let mut flood = Vec::new();
    for number in 0..600 {
        let cap = world.issued("bob", delegation(hostile, &["bob"], Some(large_scope(number))))[0];
        world.ok("bob", Command::Revoke { cap });
        flood.push(cap);
    }
    world.ledger.check().unwrap();
    assert!(bytes(&world.ledger).len() < 257 << 20);
    assert_eq!(world.show(shot).terms.scope, scope(&["sh010"]));
    assert_eq!(world.show(flood[599]).terms.scope, large_scope(599));
    assert_eq!(world.show(flood[0]).terms.scope, scope(&["(no longer kept)"]));

    let reader = Some(Box::new(key("bob")));
    let update = world.update("p0", Report { reader, ..report(flood[0], 0, 0, 1) });
    assert_eq!((update.granted, update.verdict, update.terms), (0, Verdict::Revoked, None));
}

#[test]
fn live_scopes_past_the_limit_are_refused_for_that_device_until_it_revokes_some() {
    let mut world = World { checked: false, ..World::new() };
    let (honest, hostile) = (roomy_grant(&mut world, "ann"), roomy_grant(&mut world, "bob"));
    let numbered = |parent, number| delegation(parent, &["cy"], Some(large_scope(number)));
    let first = world.issued("bob", numbered(hostile, 0))[0];
    let refused = (1..600).find_map(|n| Some((n, world.ask("bob", numbered(hostile, n)).err()?)));
    let Some((512..530, Refusal::Denied(fault))) = refused else { panic!("{refused:?}") };
    assert!(fault.contains("256 MiB"), "{fault}");

    world.ok("ann", numbered(honest, 700));
    world.ok("bob", numbered(hostile, 1));
    world.revoke(first);
    world.ok("bob", numbered(hostile, 701));
    world.ledger.check().unwrap();
}

#[test]
fn a_flood_of_audit_rows_pushes_out_only_the_flooders_oldest() {
    let mut world = World { checked: false, ..World::new() };
    let (honest, hostile) = (roomy_grant(&mut world, "ann"), roomy_grant(&mut world, "bob"));
    world.delegate(honest, "cy", 5, false);
    let (of_ann, of_bob) = (audit(&world, "ann"), audit(&world, "bob"));
    let mut first_of_flood = None;
    for _ in 0..101 {
        let top = Issue { leaves: Some(20_001), ..issue(&["bob"], 1) };
        let cap =
            world.issued("bob", Command::Delegate { parent: hostile, issue: top, pooled: true })[0];
        first_of_flood.get_or_insert(world.position);
        world.ok("bob", delegation(cap, &["bob"; 20_000], None));
        world.ok("bob", Command::Revoke { cap });
    }
    world.ledger.check().unwrap();
    assert_eq!(audit(&world, "ann"), of_ann);
    let kept = audit(&world, "bob");
    let (by_bob, about_bob): (Vec<_>, Vec<_>) =
        kept.iter().partition(|row| row.by == Some(name("bob")));
    assert!(about_bob.into_iter().eq(of_bob.iter().filter(|row| row.by != Some(name("bob")))));
    assert!(Some(by_bob[0].position) > first_of_flood.map(|position| position + 2));
}

#[test]
fn a_flooders_rows_outlast_its_flood_if_reads_were_served_under_them() {
    let mut world = World { checked: false, ..World::new() };
    let hostile = roomy_grant(&mut world, "bob");
    let serve = |world: &mut World, cap, served| {
        world.refill("p0", report(cap, 0, 0, 1));
        world.refill("p0", report(cap, served, 1 - served, 0));
    };
    let shot = || Some(scope(&["sh010"]));
    let [above, unused, reads_later, idles] =
        [(); 4].map(|()| world.issued("bob", delegation(hostile, &["bob"], shot()))[0]);
    let used = world.issued("bob", delegation(above, &["cy"], None))[0];
    serve(&mut world, used, 1);
    serve(&mut world, unused, 0);
    for cap in [above, unused] {
        world.ok("bob", Command::Revoke { cap });
    }
    let flood = |world: &mut World, rounds| {
        for _ in 0..rounds {
            let top = Issue { leaves: Some(20_001), ..issue(&["bob"], 1) };
            let top = Command::Delegate { parent: hostile, issue: top, pooled: true };
            let cap = world.issued("bob", top)[0];
            world.ok("bob", delegation(cap, &["bob"; 20_000], None));
            world.ok("bob", Command::Revoke { cap });
        }
    };
    flood(&mut world, 101);
    serve(&mut world, reads_later, 1);
    for cap in [reads_later, idles] {
        world.ok("bob", Command::Revoke { cap });
    }
    for number in 0..600 {
        let cap = world.issued("bob", delegation(hostile, &["bob"], Some(large_scope(number))))[0];
        world.ok("bob", Command::Revoke { cap });
    }
    // Enough for those two records to be collected.
    flood(&mut world, 7);
    world.ledger.check().unwrap();

    use AuditAction::{Delegated, Revoked};
    let rows = audit(&world, "bob");
    let early = [above, unused, reads_later, idles, used];
    let kept = rows.iter().filter(|row| row.cap.is_some_and(|cap| early.contains(&cap)));
    let kept: Vec<_> =
        kept.map(|row| (row.action, row.cap.unwrap(), row.served, row.scope.clone())).collect();
    let expected = [
        (Delegated, above, 0, shot()),
        (Delegated, reads_later, 1, shot()),
        (Delegated, used, 1, shot()),
        (Revoked, above, 0, shot()),
    ];
    assert_eq!(kept, expected);
}

#[test]
fn terms_that_would_overfill_a_frame_come_in_several_notices() {
    let mut world = World { checked: false, ..World::new() };
    let root = roomy_grant(&mut world, "bob");
    let caps = world.issued("bob", delegation(root, &["bob"; 20], Some(large_scope(0))));
    let reader = Some(Box::new(key("bob")));
    let reports = caps.iter().map(|cap| Report { reader: reader.clone(), ..report(*cap, 0, 0, 1) });
    let batch = world.next_batch(world.runs["p0"], reports.collect());
    world.apply("p0", &batch);
    let mut told = 0;
    for (_, notice) in &world.out {
        assert!(postcard::to_stdvec(notice).unwrap().len() < limits::FRAME_BYTES);
        told += notice.updates.iter().filter(|update| update.terms.is_some()).count();
        assert_eq!(notice.logged == batch.sequence, told == caps.len());
    }
    assert_eq!(told, caps.len());
}
