//! Every metric that the crates record has a HELP line.

use std::collections::BTreeSet;
use std::path::Path;

use quirelog_process::METRIC_DESCRIPTIONS;

/// Collects the string literals that have the form of a metric's name.
fn collect_metric_names(path: &Path, names: &mut BTreeSet<String>) {
    if path.is_dir() {
        return path.read_dir().unwrap().for_each(|entry| collect_metric_names(&entry.unwrap().path(), names));
    }
    let source = std::fs::read_to_string(path).unwrap_or_default();
    if !source.contains("counter!") && !source.contains("gauge!") && !source.contains("histogram!") {
        return;
    }
    let is_name = |text: &&str| {
        text.starts_with("quirelog_") && text.bytes().all(|byte| byte.is_ascii_lowercase() || byte == b'_')
    };
    names.extend(source.split('"').filter(is_name).map(String::from));
}

#[test]
fn every_metric_in_the_source_has_a_description() {
    let mut names = BTreeSet::new();
    for entry in Path::new(env!("CARGO_MANIFEST_DIR")).parent().unwrap().read_dir().unwrap() {
        collect_metric_names(&entry.unwrap().path().join("src"), &mut names);
    }
    assert!(names.contains("quirelog_commits_total"));
    names.retain(|name| METRIC_DESCRIPTIONS.iter().all(|(described_name, _)| described_name != name));
    assert!(names.is_empty(), "add {names:?} to crates/process/src/metric_descriptions.rs");
}
