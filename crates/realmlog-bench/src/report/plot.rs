//! Draws latency over time as an SVG image.

use std::ops::Range;

use super::{Report, SERIES_INTERVAL, TimelineInterval, to_seconds};
use crate::model::{Micros, Model};
use crate::workload::format_key;

const LEFT: f64 = 70.0;
const RIGHT: f64 = 880.0;
const TOP: f64 = 70.0;
const BOTTOM: f64 = 400.0;
const COMMIT_COLOR: &str = "#0072b2";
const DELIVERY_COLOR: &str = "#d55e00";

/// A line's label, color, width and value.
type Line = (&'static str, &'static str, u8, fn(&TimelineInterval) -> f64);

const LINES: [Line; 4] = [
    ("commit p50", COMMIT_COLOR, 1, |interval| interval.commit_p50_ms),
    ("commit p99", COMMIT_COLOR, 3, |interval| interval.commit_p99_ms),
    ("delivery p50", DELIVERY_COLOR, 1, |interval| interval.delivery_p50_ms),
    ("delivery p99", DELIVERY_COLOR, 3, |interval| interval.delivery_p99_ms),
];

/// Returns an SVG document with the report's timeline on a logarithmic axis, and the model's bursts, faults and limits.
pub fn render_latency_plot(model: &Model, report: &Report) -> String {
    let (schedule, limits) = (&model.schedule, &model.workload.scale.limits);
    let max_latency_ms = report
        .timeline
        .iter()
        .map(|interval| interval.commit_p99_ms.max(interval.delivery_p99_ms))
        .fold(1000.0, f64::max);
    let mut plot = Plot {
        end_seconds: to_seconds(schedule.measurement.end),
        decade_count: max_latency_ms.log10().ceil(),
        elements: Vec::new(),
    };
    let title = format!(
        "{} ({}): {:.0} events/s; faulted paths included",
        report.workload, report.size, report.cost.events_per_second
    );
    plot.add_text(LEFT, 24.0, r#"font-size="16""#, &title);
    plot.add_band(&(0..schedule.measurement.start), "#888888", 0, "warmup");
    schedule.bursts.iter().for_each(|burst| plot.add_band(&burst.interval, "#e6c200", 0, "burst"));
    for (index, fault) in schedule.faults.iter().enumerate() {
        plot.add_band(&fault.interval, "#cc79a7", 1 + index % 4, &format_key(fault.kind));
    }
    plot.add_axes();
    plot.add_limit(limits.commit_p99_ms, COMMIT_COLOR);
    plot.add_limit(limits.delivery_p99_ms, DELIVERY_COLOR);
    LINES
        .into_iter()
        .enumerate()
        .for_each(|(index, line)| plot.add_line(index, line, &report.timeline));
    let header = r#"<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 930 450" font-family="sans-serif" font-size="12">"#;
    format!(
        "{header}\n<rect width=\"930\" height=\"450\" fill=\"white\"/>\n{}\n</svg>\n",
        plot.elements.join("\n")
    )
}

struct Plot {
    end_seconds: f64,
    /// The vertical axis runs from 1 ms to 10 to this power.
    decade_count: f64,
    elements: Vec<String>,
}

impl Plot {
    fn compute_x(&self, seconds: f64) -> f64 {
        LEFT + (RIGHT - LEFT) * (seconds / self.end_seconds).min(1.0)
    }

    fn compute_y(&self, latency_ms: f64) -> f64 {
        BOTTOM - (BOTTOM - TOP) * (latency_ms.log10() / self.decade_count).clamp(0.0, 1.0)
    }

    fn add_text(&mut self, x: f64, y: f64, attributes: &str, text: &str) {
        let text = text
            .replace('&', "&amp;")
            .replace('<', "&lt;")
            .replace('>', "&gt;")
            .replace(char::is_control, " ");
        self.elements.push(format!(r#"<text x="{x:.1}" y="{y:.1}" {attributes}>{text}</text>"#));
    }

    fn add_band(&mut self, interval: &Range<Micros>, color: &str, label_row: usize, label: &str) {
        let (start, end) =
            (self.compute_x(to_seconds(interval.start)), self.compute_x(to_seconds(interval.end)));
        let (width, height) = ((end - start).max(1.0), BOTTOM - TOP);
        self.elements.push(format!(r#"<rect x="{start:.1}" y="{TOP}" width="{width:.1}" height="{height}" fill="{color}" opacity="0.18"/>"#));
        self.add_text(start + 3.0, TOP + 14.0 * (label_row + 1) as f64, "", label);
    }

    fn add_axes(&mut self) {
        for latency_ms in (0..=self.decade_count as i32).map(|decade| 10_f64.powi(decade)) {
            let y = self.compute_y(latency_ms);
            self.elements.push(format!(r##"<path d="M{LEFT} {y:.1}H{RIGHT}" stroke="#cccccc"/>"##));
            let label = if latency_ms < 1000.0 {
                format!("{latency_ms} ms")
            } else {
                format!("{} s", latency_ms / 1000.0)
            };
            self.add_text(LEFT - 6.0, y + 4.0, r#"text-anchor="end""#, &label);
        }
        let mut steps = (0..).flat_map(|decade| [1, 2, 5].map(|step| step * 10_usize.pow(decade)));
        let step = steps.find(|step| (step * 15) as f64 >= self.end_seconds).unwrap_or(1);
        for seconds in (0..=self.end_seconds as usize).step_by(step) {
            self.add_text(
                self.compute_x(seconds as f64),
                BOTTOM + 18.0,
                r#"text-anchor="middle""#,
                &seconds.to_string(),
            );
        }
        self.add_text(
            (LEFT + RIGHT) / 2.0,
            BOTTOM + 38.0,
            r#"text-anchor="middle""#,
            "scheduled submit time (s)",
        );
    }

    fn add_limit(&mut self, limit_ms: f64, color: &str) {
        if limit_ms > 0.0 && limit_ms.log10() <= self.decade_count {
            let y = self.compute_y(limit_ms);
            self.elements.push(format!(
                r#"<path d="M{LEFT} {y:.1}H{RIGHT}" stroke="{color}" stroke-dasharray="6 4"/>"#
            ));
            self.add_text(RIGHT + 4.0, y + 4.0, &format!(r#"fill="{color}""#), "limit");
        }
    }

    fn add_line(
        &mut self,
        legend_index: usize,
        (label, color, width, get_value): Line,
        timeline: &[TimelineInterval],
    ) {
        let format_point = |interval: &TimelineInterval| {
            let x = self.compute_x(interval.start_seconds + to_seconds(SERIES_INTERVAL) / 2.0);
            format!("{x:.1},{:.1} ", self.compute_y(get_value(interval)))
        };
        let points: String = timeline
            .iter()
            .filter(|interval| get_value(interval) > 0.0)
            .map(format_point)
            .collect();
        let (style, legend_x) = (
            format!(r#"fill="none" stroke="{color}" stroke-width="{width}""#),
            LEFT + 140.0 * legend_index as f64,
        );
        self.elements.push(format!(r#"<polyline points="{points}" stroke-linejoin="round" {style}/><path d="M{legend_x} 48h24" {style}/>"#));
        self.add_text(legend_x + 30.0, 52.0, "", label);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::model::create_test_model;
    use crate::report::{LoadResult, PartResult};

    #[test]
    fn plot_shows_latencies_and_faults_and_escapes_the_workload_name() {
        let model = create_test_model(|workload| workload.common.name = "<script>&".into());
        let mut load = LoadResult { organization_count: 20, ..LoadResult::default() };
        load.commit_series.record(0, 1);
        let part = PartResult {
            workload_fingerprint: model.workload.compute_fingerprint(),
            load: Some(load),
            ..PartResult::default()
        };
        let image = render_latency_plot(&model, &Report::build(&model, &[part], &[]).unwrap());
        assert!(
            image.contains("&lt;script&gt;&amp;")
                && image.contains("leader_crash")
                && image.contains("points=\"78.8,400.0 \"")
        );
    }
}
