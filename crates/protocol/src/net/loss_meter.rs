//! Measures how many of its TCP segments this machine has to send again.

/// A few segments to a peer that has just died are no loss rate.
const MIN_RESENT_COUNT: u64 = 5;

#[derive(Default)]
pub struct LossMeter {
    /// The sent and the resent segments at the last sample.
    totals: Option<[u64; 2]>,
    last_permille: u64,
}

impl LossMeter {
    /// Returns the lower rate of the last two intervals, so that one burst does not count. `statistics` is from
    /// `Transport::read_tcp_statistics`.
    pub fn add_sample(&mut self, statistics: &str) -> u64 {
        let totals = parse_totals(statistics);
        let increases = totals.zip(std::mem::replace(&mut self.totals, totals));
        let permille = increases.map_or(0, |(totals, earlier)| {
            let [sent_count, resent_count] = [0, 1].map(|index| totals[index].saturating_sub(earlier[index]));
            if resent_count < MIN_RESENT_COUNT { 0 } else { 1_000 * resent_count / sent_count.max(resent_count) }
        });
        permille.min(std::mem::replace(&mut self.last_permille, permille))
    }
}

fn parse_totals(statistics: &str) -> Option<[u64; 2]> {
    let mut lines = statistics.lines().filter(|line| line.starts_with("Tcp:"));
    let fields = lines.next()?.split(' ').zip(lines.next()?.split(' '));
    let parse_field = |name| fields.clone().find(|(field_name, _)| *field_name == name)?.1.parse().ok();
    Some([parse_field("OutSegs")?, parse_field("RetransSegs")?])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn loss_counts_only_if_it_lasts_for_two_intervals_and_exceeds_a_few_segments() {
        let (mut meter, mut totals) = (LossMeter::default(), [1_000_000, 900_000]);
        let intervals = [[0, 0], [1_000, 50], [1_000, 0], [1_000, 50], [1_000, 40], [10, 4], [10, 4]];
        let rates = intervals.map(|[sent_count, resent_count]| {
            totals = [totals[0] + sent_count, totals[1] + resent_count];
            let [sent_total, resent_total] = totals;
            meter.add_sample(&format!(
                "Ip: A\nIp: 1\nTcp: InSegs OutSegs RetransSegs\nTcp: 7 {sent_total} {resent_total}"
            ))
        });
        assert_eq!(rates, [0, 0, 0, 0, 40, 0, 0]);
        assert_eq!(meter.add_sample(""), 0);
    }
}
