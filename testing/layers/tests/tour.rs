//! The paths through the code in `docs/architecture.md` name only files and functions that exist.

use std::fs;
use std::path::Path;

#[test]
fn every_function_of_the_tour_is_in_its_file() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let page = fs::read_to_string(root.join("docs/architecture.md")).unwrap();
    let mut rows = 0;
    for line in page.lines() {
        let cells = Vec::from_iter(line.split('|').map(str::trim));
        let ["", number, _, file, functions, ""] = cells[..] else { continue };
        if number.parse::<u8>().is_err() {
            continue;
        }
        let path = root.join("crates").join(file.trim_matches('`'));
        let code = fs::read_to_string(path).unwrap_or_else(|error| panic!("{file}: {error}"));
        for name in functions.split(", ").map(|name| name.trim_matches('`')) {
            let is_defined = ['(', '<'].iter().any(|it| code.contains(&format!("fn {name}{it}")));
            assert!(is_defined, "{file} has no function `{name}`");
        }
        rows += 1;
    }
    assert!(rows > 20, "the tour has only {rows} rows");
}
