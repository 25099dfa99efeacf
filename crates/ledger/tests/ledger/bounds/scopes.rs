//! The largest scopes that the limits allow, in the shapes that are hardest to compare. All are in `f`.

use countdown_model::Scope;

pub fn of(count: usize, item: impl Fn(usize) -> String) -> Scope {
    Scope::parse((0..count).map(item)).unwrap()
}

/// 4,096 separate frames, with `padding` for their number.
pub fn stepped(padding: &str) -> Scope {
    of(1, |_| format!("f/plate.{padding}.exr@1001-9191x2"))
}

/// A parent and a child whose names are 4,000 zeros and a number.
fn long_numbers() -> [Scope; 2] {
    let parent = ["f/%d@1-8189x2".into(), format!("f/{}%02d@0-99999", zeros(4_000))];
    [Scope::parse(parent).unwrap(), of(1, |_| format!("f/{}%d@10000-14095", zeros(4_000)))]
}

/// A parent and a child. Each name of the child is tried on 2,000 sequences before its own.
pub fn tangled() -> [Scope; 2] {
    let parent = of(2_001, |at| match at {
        2_000 => "f/%0200d@0-99999".into(),
        _ => format!("f/{}%d.{}@1", zeros(1 + at / 20), at % 20),
    });
    [parent, of(1, |_| format!("f/{}%d@10000-14095", zeros(195)))]
}

pub fn hardest() -> Vec<Scope> {
    let deep = |levels| "f/".repeat(levels);
    let shapes = [
        of(1, |_| "f".into()),
        stepped("####"),
        stepped("%d"),
        of(4_096, |at| format!("f/plate.{}.exr", 1_001 + 2 * at)),
        of(4_096, |at| format!("f/{at:0>120}")),
        of(4_096, |at| format!("f/p%d.left{at}@0-4000000000")),
        of(4_096, |at| format!("f/p%d.right{at}@0-4000000000")),
        of(4_096, |at| format!("f/{}%d{}@1-4000000000", zeros(at / 64), zeros(at % 64))),
        of(4_096, |at| format!("f/plate.%0{}d.exr@{}", at % 256, 2 * (at / 256))),
        of(4_096, |at| format!("f/{at}/%d@1-9")),
        of(125, |at| format!("{}{at}", deep(2_000))),
        of(700, |at| format!("{}%d@1-9", deep(at + 1))),
    ];
    shapes.into_iter().chain(long_numbers()).chain(tangled()).collect()
}

fn zeros(count: usize) -> String {
    "0".repeat(count)
}
