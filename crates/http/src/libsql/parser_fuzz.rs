//! Seeded inputs for the parsers that a `read` token reaches. The oracle is that work and memory are linear in the input.
//!
//! An input is a few long runs of repeated pieces, because those make a parser that rescans or copies quadratic. The limit on
//! work is the thread's CPU time, with a margin of more than ten times, so the machine's load does not matter.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::time::Duration;

use base64::Engine as _;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use quirelog_admission::estimate_parsed_bytes;
use quirelog_api::sql::text::split_script;
use quirelog_format::SessionId;
use quirelog_stream::{ClientMessage, Reassembler, scan_messages};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustix::time::{ClockId, clock_gettime};
use serde_json::json;

use super::request::PipelineBody;
use super::state::StreamState;
use super::step::Step;

const SEED_COUNT: u64 = 150;
const RUN_BYTES: usize = 100_000;
const MAX_CPU_TIME_PER_BYTE: Duration = Duration::from_micros(2);
const FIXED_CPU_TIME: Duration = Duration::from_millis(500);
const FIXED_MEMORY_BYTES: usize = 16 << 10;

thread_local! {
    /// The net allocation of the thread, and its highest value.
    static ALLOCATED_BYTES: Cell<(isize, isize)> = const { Cell::new((0, 0)) };
}

struct CountingAllocator;

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

fn record_growth(size_bytes: isize) {
    let (current, peak) = ALLOCATED_BYTES.get();
    ALLOCATED_BYTES.set((current + size_bytes, peak.max(current + size_bytes)));
}

// SAFETY: it passes every call to `System`.
#[allow(unsafe_code)]
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        record_growth(layout.size() as isize);
        // SAFETY: guaranteed by the caller.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        record_growth(-(layout.size() as isize));
        // SAFETY: guaranteed by the caller.
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[track_caller]
fn check_cost<T>(seed: u64, input_bytes: usize, max_memory_bytes: usize, parse: impl FnOnce() -> T) -> T {
    let read_cpu_time = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let started_at = read_cpu_time();
    ALLOCATED_BYTES.set((0, 0));
    let value = parse();
    let (peak_bytes, cpu_time) = (ALLOCATED_BYTES.get().1 as usize, read_cpu_time() - started_at);
    assert!(peak_bytes <= FIXED_MEMORY_BYTES + max_memory_bytes, "seed {seed}: {peak_bytes} bytes for {input_bytes}");
    let max_cpu_time = FIXED_CPU_TIME + MAX_CPU_TIME_PER_BYTE * input_bytes as u32;
    assert!(cpu_time <= max_cpu_time, "seed {seed}: {cpu_time:?} for {input_bytes} bytes");
    value
}

/// One of `pieces`, once or for about `RUN_BYTES`.
fn generate_run(random: &mut ChaCha8Rng, pieces: &[&str]) -> String {
    let piece = pieces.choose(random).unwrap();
    piece.repeat(if random.random_ratio(1, 4) { 1 } else { RUN_BYTES / piece.len() })
}

#[test]
fn script_is_split_in_linear_time_and_constant_memory() {
    let starts = ["", "CREATE TRIGGER ", "CREATE TEMP TRIGGER ", "WITH ", "PRAGMA ", "BEGIN "];
    let pieces =
        [";", ";", "EXPLAIN ", "EXPLAIN ", "TEMP ", "; END ", "INTO ", "(", "'a'", "'", "[", "/*", "--\n", "\u{feff}"];
    for seed in 0..SEED_COUNT {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let script: String =
            (0..3).flat_map(|_| [generate_run(random, &pieces), starts.choose(random).unwrap().to_string()]).collect();
        let split = || split_script(&script).inspect(|sql| drop(Step::from_sql(sql))).map(str::len).sum::<usize>();
        assert!(check_cost(seed, script.len(), 0, split) <= script.len());
    }
}

#[test]
fn baton_is_decoded_in_linear_time_and_yields_a_bounded_state() {
    const MAX_TRANSACTION_BYTES: usize = 4 << 10;
    let (session, mut accepted_count) = (SessionId::new("a").unwrap(), 0);
    for seed in 0..SEED_COUNT {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut generate_text = || generate_run(random, &["A", "\u{1}", "\u{10000}"]);
        let transaction = match seed % 3 {
            0 => json!({"Aborted": {"message": generate_text(), "code": "SQLITE_BUSY"}}),
            1 => json!({"Aborted": {"message": "", "code": generate_text(), "extended_code": generate_text()}}),
            _ => json!({"Open": {"id": generate_text(), "request_index": 0, "is_read_only": true}}),
        };
        let text_count = *[0, 1_000, 20_000].choose(random).unwrap();
        let stored_sql = serde_json::Map::from_iter((0..text_count).map(|id| (id.to_string(), json!(""))));
        let state = json!({"session": "a", "stored_sql": stored_sql, "connection": {"transaction": transaction, "pragmas": {}}});
        let baton = BASE64_URL_SAFE_NO_PAD.encode(state.to_string());
        if let Ok(state) =
            check_cost(seed, baton.len(), 8 * baton.len(), || StreamState::decode_baton(Some(&baton), &session))
        {
            accepted_count += 1;
            let transaction_bytes = serde_json::to_vec(&state.connection).unwrap().len();
            assert!(transaction_bytes <= MAX_TRANSACTION_BYTES && state.stored_sql.len() <= 1_000, "seed {seed}");
        }
    }
    assert!(accepted_count > 0);
}

#[test]
fn pipeline_is_parsed_within_twice_its_charge() {
    let pieces = ["0,", "[],", "[[[[[[[[0]]]]]]]],", "{},", r#""","#, r#"{"type":"is_autocommit"},"#];
    for seed in 0..SEED_COUNT {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let (depth, field) = (random.random_range(0..100), ["conds", "unknown"].choose(random).unwrap());
        let innermost =
            format!(r#"{{"{field}":[{}{{"type":"ok","step":0}}],"type":"and"}}"#, generate_run(random, &pieces));
        let condition = format!("{}{innermost}{}", r#"{"cond":"#.repeat(depth), r#","type":"not"}"#.repeat(depth));
        let body = format!(
            r#"{{"requests":[{{"type":"batch","batch":{{"steps":[{{"condition":{condition},"stmt":{{}}}}]}}}}]}}"#
        );
        let charged_bytes = body.len() + estimate_parsed_bytes(body.as_bytes());
        check_cost(seed, body.len(), 2 * charged_bytes, || serde_json::from_str::<PipelineBody>(&body).is_ok());
    }
}

#[test]
fn stream_message_is_joined_and_parsed_in_linear_time_and_memory() {
    let starts = [r#"[{"type":"ping"},"#, r#"[{"type":"request","statements":["#, r#"[{"type":"request","body":"#];
    let pieces = [r#"{"type":"ping"},"#, "[0,[]],", "0,", "[", "{\"a\":", "\"", "\\", "]", "}", " "];
    for seed in 0..SEED_COUNT {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let (start, end) =
            (starts.choose(random).unwrap(), ["0]}]", r#"{"type":"ping"}]"#, ""].choose(random).unwrap());
        let text = format!("{start}{}{}{end}", generate_run(random, &pieces), generate_run(random, &pieces));
        let fragment_bytes = *[1, 100, 100_000].choose(random).unwrap();
        let join = || {
            let mut reassembler = Reassembler::default();
            reassembler.add_fragment(&[1]).unwrap();
            for piece in text.as_bytes().chunks(fragment_bytes) {
                assert_eq!(reassembler.add_fragment(&[&[0], piece].concat()), Ok(None));
            }
            reassembler.add_fragment(&[2])
        };
        assert!(check_cost(seed, text.len(), 4 * text.len(), join).unwrap().unwrap() == text.as_bytes());
        let scan =
            || scan_messages::<(), ClientMessage>(&text, |scanner| scanner.read_unchecked_object().and(None)).is_ok();
        // A text message has at most 256 KiB.
        check_cost(seed, text.len(), 64 * text.len(), scan);
    }
}
