//! An error's advice touches only what the error names, and `get` names what it undoes.

use super::*;

/// The words between the backticks that begin with `start`, as a shell reads them.
#[track_caller]
fn advised(told: &str, start: &str) -> String {
    told.split('`').find(|it| it.starts_with(start)).expect(told).replace('\'', "")
}

/// `ana` has edited `a/one`, `a/edited` and `a/gone`, and renamed `a/two`. `ben` has changed the first of those, and
/// deleted the third.
fn at_odds() -> Cluster {
    let cluster = studio(0);
    ["edited", "gone"].into_iter().for_each(|it| write(cluster.path("reel/a").join(it), it));
    cluster.admin().ok("share reel --name reel");
    fetched(&cluster);
    write(cluster.path("ben/a/one"), "ben's");
    fs::remove_file(cluster.path("ben/a/gone")).unwrap();
    cluster.agent(2).ok("submit ben --delete");
    for name in ["one", "edited", "gone"] {
        write(cluster.path("ana/a").join(name), "ana's");
    }
    rename(&cluster, "ana/a/two", "ana/a/final");
    cluster
}

#[test]
fn following_the_advice_of_submit_keeps_all_other_changes() {
    let cluster = at_odds();
    let ana = cluster.agent(1);
    let told = ana.refused(2, "submit ana/a/one");
    rename(&cluster, "ana/a/one", "one");
    ana.ok(&advised(&told, "get").replacen("get", "get reel ana", 1));
    rename(&cluster, "one", "ana/a/one");

    let told = ana.refused(2, "submit ana --delete");
    rename(&cluster, "ana/a/gone", "gone");
    ana.ok(&format!("{} ana/a/gone", advised(&told, "submit")));
    rename(&cluster, "gone", "ana/a/gone");
    assert_eq!(ana.ok("submit ana --delete"), "submitted: 2 changed, 1 added, 1 renamed");
    assert_eq!(ana.ok("ls reel a"), "edited\nfinal\ngone\none");
}

#[test]
fn following_the_advice_of_get_gives_up_only_the_file_that_it_names() {
    let cluster = at_odds();
    let ana = cluster.agent(1);
    let told = ana.refused(2, "get reel ana --delete");
    assert_says(&told, &["renamed here: `a/two`"]);
    ana.ok(&format!("get reel ana --delete {}", advised(&told, "--replace")));
    assert_eq!([text(&cluster, "ana/a/one"), text(&cluster, "ana/a/edited")], ["ben's", "ana's"]);
}

#[test]
fn get_names_each_change_that_it_undoes_or_strands_and_no_other_file() {
    let cluster = at_odds();
    write(cluster.path("ben/a/new"), "ben's");
    cluster.agent(2).ok("submit ben");
    let ran = cluster.agent(1).run("get reel ana --delete --replace");
    let named = ran.stderr.lines().map(|it| it.rsplit_once(": ").unwrap().1);
    assert_eq!(Vec::from_iter(named), ["`a/edited`, `a/one`", "`a/two`", "`a/gone`"], "{ran:?}");
    assert_eq!((ran.code, text(&cluster, "ana/a/gone")), (0, "ana's".into()));

    write(cluster.path("ana/a/new"), "ana's");
    cluster.agent(1).ok("submit ana/a/new");
    assert_eq!(cluster.agent(2).run("get reel ben --delete --replace").stderr, "");
}
