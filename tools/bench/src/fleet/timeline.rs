//! Draws a run as an SVG: step latency, hot tier use, bulk requests and resident memory over time.

use std::collections::BTreeMap;
use std::path::Path;

use plotters::coord::Shift;
use plotters::coord::ranged1d::{AsRangedCoord, ValueFormatter};
use plotters::prelude::*;

use super::cluster::BYTES_PER_MIB;
use super::ledger::Ledger;
use super::monitor::ClusterSample;
use super::run::Recording;
use crate::load::LatencyStats;

const SIZE_PIXELS: (u32, u32) = (900, 840);
const COLORS: [RGBColor; 4] =
    [RGBColor(0, 114, 178), RGBColor(213, 94, 0), RGBColor(86, 180, 233), RGBColor(230, 159, 0)];
/// A failed step is infinitely slow, and is drawn at this latency.
const MAX_LATENCY_MS: f64 = 100_000.0;
const MIN_LATENCY_MS: f64 = 0.5;
const SAMPLES_PER_RATE_POINT: usize = 4;

type Series = (&'static str, Vec<(f64, f64)>);

pub fn draw_timeline(path: &Path, recording: &Recording, ledgers: &[Ledger]) -> anyhow::Result<()> {
    let samples = &recording.cluster_samples;
    let build_series = |label, get_value: fn(&ClusterSample) -> f64| -> Series {
        (label, samples.iter().map(|sample| (sample.time_s, get_value(sample))).collect())
    };
    let mut hot_series = vec![
        build_series("hot bytes", |sample| sample.usage.hot_bytes as f64 / BYTES_PER_MIB),
        build_series("promotion backlog", |sample| sample.usage.promotion_backlog_bytes as f64 / BYTES_PER_MIB),
    ];
    // A budget far above the use would flatten the other lines.
    let max_hot_mib = hot_series[0].1.iter().map(|point| point.1).fold(0.0, f64::max);
    let (label, mut budget_points) =
        build_series("budget", |sample| sample.usage.hot_budget_bytes as f64 / BYTES_PER_MIB);
    budget_points.retain(|point| point.1 < 2.0 * max_hot_mib);
    hot_series.extend((!budget_points.is_empty()).then_some((label, budget_points)));
    let bulk_series = vec![
        differentiate_series(build_series("GET", |sample| sample.bulk.get_count as f64)),
        differentiate_series(build_series("PUT", |sample| sample.bulk.put_count as f64)),
    ];
    let memory_series = vec![build_series("largest serving process", |sample| sample.resident_mib)];
    let linear_panels =
        [("hot tier, MiB", hot_series), ("bulk requests/s", bulk_series), ("resident MiB", memory_series)];

    let root = SVGBackend::new(path, SIZE_PIXELS).into_drawing_area();
    root.fill(&WHITE)?;
    let areas = root.split_evenly((1 + linear_panels.len(), 1));
    let latency_range = (MIN_LATENCY_MS..MAX_LATENCY_MS).log_scale();
    draw_panel(&areas[0], recording, "step latency, ms", latency_range, build_latency_series(recording, ledgers))?;
    for (area, (title, series)) in areas[1..].iter().zip(linear_panels) {
        let max_value = series.iter().flat_map(|(_, points)| points).map(|point| point.1).fold(1.0, f64::max);
        draw_panel(area, recording, title, 0.0..max_value * 1.1, series)?;
    }
    Ok(root.present()?)
}

/// One point per second, by the time at which the steps were sent.
fn build_latency_series(recording: &Recording, ledgers: &[Ledger]) -> Vec<Series> {
    let mut stats_by_second = BTreeMap::<(bool, u64), LatencyStats>::new();
    for step in &recording.load.steps {
        step.add_to(stats_by_second.entry((ledgers[step.ledger_index].is_large, step.sent_at_s as u64)).or_default());
    }
    let lines =
        [("small p99", false, 0.99), ("large p99", true, 0.99), ("small p50", false, 0.5), ("large p50", true, 0.5)];
    let build_series = |(label, is_large, quantile)| {
        let points = stats_by_second.range((is_large, 0)..(is_large, u64::MAX)).map(|((_, second), stats)| {
            (*second as f64 + 0.5, stats.get_quantile_ms(quantile).clamp(MIN_LATENCY_MS, MAX_LATENCY_MS))
        });
        (label, points.collect())
    };
    lines.map(build_series).into()
}

fn differentiate_series((label, totals): Series) -> Series {
    let totals: Vec<_> = totals.into_iter().step_by(SAMPLES_PER_RATE_POINT).collect();
    (label, totals.array_windows().map(|[start, end]| (end.0, (end.1 - start.1) / (end.0 - start.0))).collect())
}

fn draw_panel(
    area: &DrawingArea<SVGBackend<'_>, Shift>,
    recording: &Recording,
    title: &str,
    value_range: impl AsRangedCoord<Value = f64, CoordDescType: ValueFormatter<f64>>,
    series: Vec<Series>,
) -> anyhow::Result<()> {
    let end_s = recording.cluster_samples.last().map_or(1.0, |sample| sample.time_s);
    let mut chart = ChartBuilder::on(area)
        .margin(8)
        .x_label_area_size(32)
        .y_label_area_size(64)
        .build_cartesian_2d(0.0..end_s, value_range)?;
    let format_label = |value: &f64| format!("{value:.0}");
    chart
        .configure_mesh()
        .max_light_lines(0)
        .y_labels(6)
        .x_label_formatter(&format_label)
        .y_label_formatter(&format_label)
        .x_desc("seconds")
        .y_desc(title)
        .draw()?;
    let values = chart.y_range();
    for (time_s, label) in &recording.events {
        chart.draw_series(LineSeries::new([(*time_s, values.start), (*time_s, values.end)], BLACK))?;
        chart.draw_series([Text::new(format!("\u{a0}{label}"), (*time_s, values.end), ("sans-serif", 13))])?;
    }
    for ((label, points), color) in series.into_iter().zip(COLORS) {
        chart
            .draw_series(LineSeries::new(points, color.stroke_width(2)))?
            .label(label)
            .legend(move |(x, y)| PathElement::new([(x, y), (x + 16, y)], color.stroke_width(2)));
    }
    let mut legend = chart.configure_series_labels();
    Ok(legend.position(SeriesLabelPosition::UpperLeft).background_style(WHITE.mix(0.8)).draw()?)
}
