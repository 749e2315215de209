//! The decisions of FTS5's `highlight` and `snippet`, with SQLite's results but without its quadratic time.
//!
//! A *position* is the index of a token in its column, and an *offset* the index of a byte.

use std::ops::{Range, RangeInclusive};

use crate::text_search::{InterruptCheck, Interrupted};

const FIRST_MATCH_SCORE: i64 = 1_000;
const SENTENCE_START_SCORE: i64 = 100;
const COLUMN_START_SCORE: i64 = 120;

/// One occurrence of a phrase of the query. A column's are sorted by `first_position`.
#[derive(Clone, Copy)]
pub(crate) struct Match {
    pub phrase_index: u32,
    pub first_position: i32,
    pub last_position: i32,
}

/// A run of tokens that a snippet could show.
#[derive(Clone, Copy, Default)]
pub(crate) struct Window {
    pub score: i64,
    pub first_position: i64,
}

/// Whether the token at `offset` follows a period or a colon, and then white space.
pub(crate) fn is_sentence_start(text: &[u8], offset: usize) -> bool {
    let prefix = text.get(..offset).unwrap_or_default();
    let index = prefix.iter().rposition(|byte| !b" \t\n\r".contains(byte));
    index.is_some_and(|index| index + 1 < offset && b".:".contains(&prefix[index]))
}

/// Returns the first of the windows of `window_size` tokens with the highest score. It is centered on matches, or starts
/// at one of the ascending `sentence_positions`.
pub(crate) fn find_best_window(
    matches: &[Match],
    sentence_positions: &[i32],
    token_count: i64,
    window_size: i64,
    check: &mut InterruptCheck<impl Fn() -> bool>,
) -> Result<Window, Interrupted> {
    let mut phrase_indexes = Vec::new();
    let mut score_window = |first_position: i64| {
        let find_index = |position| matches.partition_point(|found| i64::from(found.first_position) < position);
        let included = &matches[find_index(first_position)..find_index(first_position + window_size)];
        check.count_comparisons(included.len())?;
        phrase_indexes.clear();
        phrase_indexes.extend(included.iter().map(|found| found.phrase_index));
        phrase_indexes.sort_unstable();
        phrase_indexes.dedup();
        Ok((included.len() as i64 + phrase_indexes.len() as i64 * (FIRST_MATCH_SCORE - 1), included.last()))
    };
    let mut best = Window::default();
    let mut offer_window = |score, first_position| {
        if score > best.score {
            best = Window { score, first_position };
        }
    };
    for position in matches.iter().map(|found| i64::from(found.first_position)) {
        if let (score, Some(last)) = score_window(position)? {
            let margin = (window_size - (i64::from(last.last_position) + 1 - position)) / 2;
            offer_window(score, (position - margin).min(token_count - window_size).max(0));
        }
        let sentence_count = sentence_positions.partition_point(|start| i64::from(*start) <= position);
        let start = sentence_positions[..sentence_count].last().map(|start| i64::from(*start));
        if let Some(start) = start.filter(|start| *start < position && token_count > window_size) {
            let bonus = if start == 0 { COLUMN_START_SCORE } else { SENTENCE_START_SCORE };
            offer_window(score_window(start)?.0 + bonus, start);
        }
    }
    Ok(best)
}

/// Copies a column's text to `append`, token by token, with markers around its matches.
pub(crate) struct Highlighter<'a, F> {
    text: &'a [u8],
    /// Opening and closing.
    markers: [&'a [u8]; 2],
    /// The positions to copy. `None` stands for all.
    window: Option<RangeInclusive<i64>>,
    append: F,
    /// The positions of the current group of overlapping matches.
    group: Option<RangeInclusive<i64>>,
    later_matches: &'a [Match],
    copied_offset: usize,
    is_marker_open: bool,
}

impl<'a, F: FnMut(&[u8])> Highlighter<'a, F> {
    pub fn new(
        text: &'a [u8],
        matches: &'a [Match],
        markers: [&'a [u8]; 2],
        window: Option<RangeInclusive<i64>>,
        append: F,
    ) -> Self {
        let first_position = window.as_ref().map_or(0, |window| *window.start());
        let (group, later_matches) = (None, matches);
        let mut highlighter =
            Self { text, markers, window, append, group, later_matches, copied_offset: 0, is_marker_open: false };
        highlighter.advance_group();
        while highlighter.group.as_ref().is_some_and(|group| *group.start() < first_position) {
            highlighter.advance_group();
        }
        highlighter
    }

    pub fn add_token(&mut self, position: i64, offsets: Range<usize>) {
        match &self.window {
            Some(window) if !window.contains(&position) => return,
            Some(window) if position == *window.start() && position > 0 => self.copied_offset = offsets.start,
            _ => {}
        }
        let (group_start, group_end) = self.group.clone().map(RangeInclusive::into_inner).unzip();
        // Tokens may overlap, and then their matches share one pair of markers.
        if group_start.is_none_or(|start| position <= start) && offsets.start > self.copied_offset {
            self.set_marker(false);
        }
        if group_start == Some(position) && !self.is_marker_open {
            self.copy_text(offsets.start);
            self.set_marker(true);
        }
        if group_end == Some(position) {
            self.set_marker(true);
            self.copy_text(offsets.end);
            self.advance_group();
        }
        if self.window.as_ref().is_some_and(|window| position == *window.end()) {
            if self.is_marker_open && self.group.as_ref().is_some_and(|group| position >= *group.start()) {
                self.copy_text(offsets.end);
            }
            self.set_marker(false);
            self.copy_text(offsets.end);
        }
    }

    /// Ends with `ellipsis`, or without one with the rest of the text.
    pub fn finish_text(mut self, ellipsis: Option<&[u8]>) {
        self.set_marker(false);
        match ellipsis {
            Some(ellipsis) => (self.append)(ellipsis),
            None => self.copy_text(self.text.len()),
        }
    }

    fn advance_group(&mut self) {
        self.group = None;
        while let Some(found) = self.later_matches.first() {
            let (first, last) = (i64::from(found.first_position), i64::from(found.last_position));
            self.group = match &self.group {
                None => Some(first..=last),
                Some(group) if first <= *group.end() => Some(*group.start()..=last.max(*group.end())),
                Some(_) => return,
            };
            self.later_matches = &self.later_matches[1..];
        }
    }

    fn set_marker(&mut self, is_open: bool) {
        if std::mem::replace(&mut self.is_marker_open, is_open) != is_open {
            (self.append)(self.markers[usize::from(!is_open)]);
        }
    }

    fn copy_text(&mut self, end_offset: usize) {
        (self.append)(self.text.get(self.copied_offset..end_offset).unwrap_or_default());
        self.copied_offset = end_offset;
    }
}
