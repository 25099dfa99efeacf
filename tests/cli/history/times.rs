//! A time names the version that its writer meant, or is refused.

use super::*;
use crate::common::Ran;
use crate::true_copies::shell;

#[test]
fn the_time_that_log_prints_names_its_version_or_is_refused_as_that_of_several() {
    let cluster = studio();
    (2..=4).for_each(|take| save(&cluster, &["a/one"], &take.to_string()));
    let printed = |number| format!("{}Z", &tags::date_of(&cluster, number)[..19]);
    let times = [1, 2, 3, 4].map(printed);
    let log = cluster.admin().ok("log reel");
    for (number, time) in (1..).zip(&times) {
        assert!(log.contains(time), "{log}");
        let line = format!("revert reel --to {time} --dry-run");
        if times.iter().filter(|it| *it == time).count() == 1 {
            assert_eq!(cluster.admin().json(&line)["reverted_to"], number);
        } else {
            assert_says(&cluster.admin().refused(2, &line), &["both came in that second"]);
        }
    }
    assert_says(&cluster.admin().refused(2, "tag reel late 2100-01-01"), &["in the future"]);
    assert_says(&cluster.admin().refused(2, "revert reel --to 00:00:05"), &["with its date"]);
}

#[test]
fn an_age_is_refused_on_a_device_whose_clock_is_wrong() {
    let cluster = studio();
    (2..=3).for_each(|take| save(&cluster, &["a/one"], &take.to_string()));
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/testing/nemesis/skew.c");
    shell(&cluster, &format!("cc -shared -fPIC -o skew.so {source} -ldl"));
    let run = |days_ahead: i64, line: &str| {
        write(cluster.path("skew"), (days_ahead * 86_400).to_ne_bytes());
        let mut command = cluster.admin().command(line);
        command.env("LD_PRELOAD", cluster.path("skew.so")).env("SKEW_FILE", cluster.path("skew"));
        Ran::of(&mut command, "")
    };
    let ahead = run(365, "prune reel --keep-within 7d");
    assert!(ahead.code == 2 && ahead.stderr.contains("clock is ahead"), "{ahead:?}");
    assert_eq!(rows(&cluster.admin().json("versions reel")).len(), 3);
    assert_eq!(run(0, "prune reel --keep-within 0s").code, 0);
    assert_eq!(rows(&cluster.admin().json("versions reel")).len(), 1);
}
