//! Nothing that exists for testing is built into the `countdown` command.

use std::process::Command;

#[test]
fn the_command_has_no_testing_crate_and_no_test_double() {
    let tree = "tree --frozen -p countdown --edges normal --prefix none --format {p}[{f}]";
    let mut cargo = Command::new(env!("CARGO"));
    let output = cargo.args(tree.split(' ')).current_dir(env!("CARGO_MANIFEST_DIR")).output();
    let output = output.unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let packages = String::from_utf8(output.stdout).unwrap();
    assert!(packages.contains("countdown-storage"), "{packages}");
    let testing = concat!(env!("CARGO_MANIFEST_DIR"), "/testing/");
    for package in packages.lines() {
        assert!(!package.contains(testing) && !package.contains("test-doubles"), "{package}");
    }
}
