//! Line plots over the time of a run, as inline SVG.

use std::collections::BTreeSet;

use super::{Figures, Step};

use countdown_model::escape;

const WIDTH: f64 = 960.0;
const LEFT: f64 = 56.0;
const RIGHT: f64 = WIDTH - 12.0;
const TOP: f64 = 30.0;
const BOTTOM: f64 = 190.0;
/// Told apart with any kind of colour vision.
const COLOURS: [&str; 4] = ["#0072b2", "#e69f00", "#cc3311", "#009e73"];

/// A label, and the value at each step. `None` leaves a gap.
pub(super) type Line = (&'static str, fn(&Step) -> Option<f64>);

/// How values map to heights.
#[derive(Clone, Copy)]
pub(super) enum Scale {
    Linear,
    /// For waits. An infinite one is drawn along the top.
    Log,
}

pub(super) fn plot(figures: &Figures, title: &str, scale: Scale, lines: &[Line]) -> String {
    let x = |seconds: f64| LEFT + (RIGHT - LEFT) * (seconds / figures.duration_s).min(1.0);
    let values = lines.iter().flat_map(|(_, value)| figures.timeline.iter().filter_map(value));
    let ticks = scale.ticks(&values.filter(|value| value.is_finite()).collect::<Vec<_>>());
    let (low, high) = (scale.apply(ticks[0]), scale.apply(ticks[ticks.len() - 1]));
    let y = |value: f64| {
        BOTTOM - (BOTTOM - TOP) * ((scale.apply(value) - low) / (high - low)).clamp(0.0, 1.0)
    };

    let mut svg = format!(
        "<svg viewBox='0 0 {WIDTH} 214' role='img' aria-label='{title}'>\
         <text class='title' x='{LEFT}' y='16'>{title}</text>{}",
        marks(figures, x)
    );
    for tick in &ticks {
        let (y, label) = (y(*tick), short(*tick));
        svg += &format!(
            "<path class='grid' d='M{LEFT} {y:.1}H{RIGHT}'/>\
             <text x='50' y='{y:.1}' dy='4' text-anchor='end'>{label}</text>"
        );
    }
    let step = round_step(figures.duration_s / 12.0);
    for second in
        (0..).map(|n| f64::from(n) * step).take_while(|second| *second <= figures.duration_s)
    {
        svg += &format!(
            "<text x='{:.1}' y='207' text-anchor='middle'>{} s</text>",
            x(second),
            short(second)
        );
    }
    let middle = figures.timeline.get(1).map_or(0.0, |second| second.from_s / 2.0);
    for (index, ((label, value), colour)) in lines.iter().zip(COLOURS).enumerate() {
        let (mut path, mut drawing) = (String::new(), false);
        for step in &figures.timeline {
            if let Some(value) = value(step) {
                let pen = if drawing { 'L' } else { 'M' };
                path += &format!("{pen}{:.1} {:.1}h0", x(step.from_s + middle), y(value));
            }
            drawing = value(step).is_some();
        }
        let at = RIGHT - 100.0 * (lines.len() - index) as f64;
        svg += &format!(
            "<path class='line' stroke='{colour}' d='{path}M{at} 12h14'/><text x='{at}' dx='19' y='16'>{label}</text>"
        );
    }
    svg + "</svg>"
}

/// The warm-up, a band for each fault, and a tick for each revocation.
fn marks(figures: &Figures, x: impl Fn(f64) -> f64) -> String {
    let band = |class: &str, from: f64, until: f64, title: &str| {
        let (left, width, height) = (x(from), (x(until) - x(from)).max(1.5), BOTTOM - TOP);
        format!(
            "<rect class='{class}' x='{left:.1}' y='{TOP}' width='{width:.1}' height='{height}'>\
             <title>{}</title></rect>",
            text(title)
        )
    };
    let mut svg = band("warmup", 0.0, figures.warmup_s, "warm-up");
    // Many faults at one time would otherwise blot out the plot.
    let mut drawn = BTreeSet::new();
    for fault in &figures.faults {
        let until = fault.until_s.unwrap_or(figures.duration_s);
        if drawn.insert((x(fault.from_s) as u32 / 8, x(until) as u32 / 32)) {
            svg += &band("fault", fault.from_s, until, &fault.fault);
        }
    }
    let revoked: BTreeSet<u32> =
        figures.revocations.iter().map(|r| x(r.acknowledged_s) as u32).collect();
    let ticks: String = revoked.iter().map(|x| format!("M{x} {TOP}l-3 -7h6z")).collect();
    svg + &format!("<path class='revoked' d='{ticks}'/>")
}

impl Scale {
    fn apply(self, value: f64) -> f64 {
        match self {
            Self::Linear => value,
            Self::Log => value.max(0.01).log10(),
        }
    }

    /// At least two round values that span `values`.
    fn ticks(self, values: &[f64]) -> Vec<f64> {
        let (least, most) = values.iter().fold((1.0, 1.0), |(a, b), v| (v.min(a), v.max(b)));
        match self {
            Self::Linear => {
                let step = round_step(most / 5.0).max(1.0);
                (0..=(most / step).ceil() as u32).map(|n| f64::from(n) * step).collect()
            }
            Self::Log => {
                let (low, high) =
                    (self.apply(least).floor() as i32, self.apply(most).ceil() as i32);
                (low..=high.max(low + 1)).map(|power| 10f64.powi(power)).collect()
            }
        }
    }
}

/// The least 1, 2 or 5 times a power of ten that is at least `step`.
fn round_step(step: f64) -> f64 {
    let power = 10f64.powf(step.log10().floor());
    [1.0, 2.0, 5.0]
        .into_iter()
        .map(|digit| digit * power)
        .find(|round| *round >= step)
        .unwrap_or(10.0 * power)
}

fn short(value: f64) -> String {
    let (value, unit) = match value {
        1e6.. => (value / 1e6, "M"),
        1e4.. => (value / 1e3, "k"),
        _ => (value, ""),
    };
    format!("{}{unit}", (value * 100.0).round() / 100.0)
}

/// Users' text, safe between tags. It never goes into an attribute.
pub(super) fn text(raw: &str) -> String {
    escape(raw).replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;")
}
