//! An SVG plot of latency against throughput.

use std::path::Path;

use plotters::prelude::*;

use super::measure::{P99_LIMIT_MS, RateResult};

const COLORS: [RGBColor; 2] = [RGBColor(0, 114, 178), RGBColor(213, 94, 0)];
/// Latencies outside this range are drawn at its edge.
const LATENCY_RANGE_MS: std::ops::Range<f64> = 0.5..200.0;
const QUANTILES: [(&str, f64, u32); 2] = [("p99", 0.99, 3), ("p50", 0.5, 1)];

pub fn write_plot(path: &Path, systems: [&[RateResult]; 2]) -> anyhow::Result<()> {
    let area = SVGBackend::new(path, (800, 450)).into_drawing_area();
    area.fill(&WHITE)?;
    let max_throughput = systems.into_iter().flatten().map(RateResult::compute_throughput_per_s).fold(1.0, f64::max);
    let mut chart = ChartBuilder::on(&area)
        .margin(16)
        .x_label_area_size(40)
        .y_label_area_size(56)
        .build_cartesian_2d(0.0..max_throughput * 1.05, LATENCY_RANGE_MS.log_scale())?;
    let format_label = |value: &f64| format!("{value:.0}");
    chart
        .configure_mesh()
        .x_max_light_lines(0)
        .x_label_formatter(&format_label)
        .y_label_formatter(&format_label)
        .x_desc("steps per second")
        .y_desc("latency, ms")
        .draw()?;
    chart.draw_series(LineSeries::new([0.0, chart.x_range().end].map(|x| (x, P99_LIMIT_MS)), BLACK))?;
    for (results, color) in systems.into_iter().zip(COLORS).filter(|(results, _)| !results.is_empty()) {
        for (name, quantile, width) in QUANTILES {
            let points = results.iter().map(|result| {
                let latency_ms = result.stats.get_quantile_ms(quantile);
                (result.compute_throughput_per_s(), latency_ms.clamp(LATENCY_RANGE_MS.start, LATENCY_RANGE_MS.end))
            });
            let style = color.filled().stroke_width(width);
            chart
                .draw_series(LineSeries::new(points, style).point_size(3))?
                .label(format!("{} {name}", results[0].system_name))
                .legend(move |(x, y)| PathElement::new([(x, y), (x + 16, y)], style));
        }
    }
    let mut legend = chart.configure_series_labels();
    legend.position(SeriesLabelPosition::UpperMiddle).background_style(WHITE.mix(0.8)).draw()?;
    Ok(area.present()?)
}
