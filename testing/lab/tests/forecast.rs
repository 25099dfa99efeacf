//! The refill protocol under the model's load, on a made-up clock.

use std::process::Command;

/// The forecast for agents that hop among 56 peers, which send through mergers.
fn forecast(options: &[&str]) -> String {
    forecast_with_jitter(400, options)
}

fn forecast_with_jitter(micros: u64, options: &[&str]) -> String {
    let scenario =
        concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios/machines/hopping-sixth.toml");
    let mut lab = Command::new(env!("CARGO_BIN_EXE_countdown-lab"));
    lab.args([
        "forecast",
        scenario,
        "--size=full",
        "--fsync-ms=2",
        &format!("--jitter-us={micros}"),
    ]);
    let output = lab.args(options).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

/// The numbers on the line that starts with `label`.
fn figures(forecast: &str, label: &str) -> Vec<f64> {
    let line = forecast.lines().find_map(|line| line.strip_prefix(label)).unwrap();
    line.split(' ').filter_map(|word| word.parse().ok()).collect()
}

#[test]
fn a_read_waits_under_five_round_trips_and_a_batch_costs_one_notice() {
    let (warm_up, forecast) = (forecast(&["--seconds=1"]), forecast(&["--seconds=3"]));
    let p99s = figures(&forecast, "p99 in each second:");
    assert!(p99s.len() == 3 && p99s[1..].iter().all(|ms| *ms <= 10.0), "{forecast}");
    let [_, batches, _, _, notices, _] = figures(&forecast, "each second:")[..] else { panic!() };
    let [_, first_batches, _, _, first_notices, _] = figures(&warm_up, "each second:")[..] else {
        panic!()
    };
    // In the first second no leaf has credit yet, so more grants wait for a commit.
    assert!(first_notices < 1.29 * first_batches, "{warm_up}");
    assert!(3.0 * notices - first_notices < 1.05 * (3.0 * batches - first_batches), "{forecast}");
}

/// One forecast's figure moves by 0.001 with the least change of timing. The mean of seven holds still.
#[test]
fn a_batch_costs_no_more_than_a_notice_and_a_tenth_with_the_warm_up_counted() {
    let ratio = |jitter| {
        let forecast = forecast_with_jitter(jitter, &["--seconds=3"]);
        let [_, batches, _, _, notices, _] = figures(&forecast, "each second:")[..] else {
            panic!()
        };
        notices / batches
    };
    let ratios = [394, 396, 398, 400, 402, 404, 406].map(ratio);
    assert!(ratios.iter().sum::<f64>() / 7.0 < 1.101, "{ratios:?}");
}

#[test]
fn a_busy_leader_works_off_the_backlog_of_a_pause() {
    let forecast = forecast(&["--seconds=5", "--pause-at=1", "--report-ns=11000"]);
    let p99s = figures(&forecast, "p99 in each second:");
    assert!(p99s[1] > 500.0 && p99s[1].is_finite(), "{forecast}");
    assert!(p99s[3..].iter().all(|ms| *ms < 20.0), "{forecast}");
}
