//! Log entries carry no version, so a change to a command must raise the protocol version, which keeps the command out
//! of the logs until every member has it.

use quirelog_format::{Compression, ListingVersion, StoredSchedule, Tier, WorkflowSummary};
use quirelog_protocol::codec::{decode_message, encode_message};
use quirelog_protocol::control::{ChangeSubject, ControlCommand, ReplicaCount};
use quirelog_protocol::crash::{CodeEvent, CodeUnit, CrashCommand};
use quirelog_protocol::shard::{
    ArchiveCommand, BulkCommand, Command, ComparisonCommand, CreditClass, EditKind, EnsembleCommand, LeaderCommand,
    NewPack, Precondition, RestoreCommand,
};
use quirelog_protocol::version::{BASE_VERSION, MIN_PROTOCOL_VERSION, PROTOCOL_VERSION};
use quirelog_store::disk::open_disks;
use serde_reflection::{ContainerFormat, Format, FormatHolder, Registry, Tracer, TracerConfig};
use xxhash_rust::xxh3::xxh3_64;

/// The protocol version, the directory version and the hash of the commands' schema, oldest first. Never edit a row that
/// has been released.
const SCHEMA_HISTORY: &[(u32, u32, u64)] = &[
    (2, 4, 4497585855658510440),
    (3, 5, 6399220459056394128),
    (4, 5, 14192248773952161919),
    (5, 6, 1137399620465921963),
    (6, 6, 14261415665577419803),
];

/// For each released row of `SCHEMA_HISTORY`, the number of variants of each logged enum that has grown since, or may.
const RELEASED_VARIANT_COUNTS: [&[(&str, u32)]; 4] = [
    &[("Command", 14), ("ControlCommand", 12), ("LeaderCommand", 4), ("EditKind", 3), ("Tier", 2)],
    &[
        ("Command", 21),
        ("ControlCommand", 15),
        ("LeaderCommand", 4),
        ("EnsembleCommand", 3),
        ("ArchiveCommand", 10),
        ("RestoreCommand", 7),
        ("EditKind", 3),
        ("Tier", 2),
    ],
    &[
        ("Command", 30),
        ("LeaderCommand", 5),
        ("EditKind", 3),
        ("NewPack", 2),
        ("Tier", 2),
        ("ControlCommand", 18),
        ("ChangeSubject", 4),
        ("ArchiveCommand", 13),
        ("RestoreCommand", 9),
        ("EnsembleCommand", 3),
        ("BulkCommand", 3),
        ("Precondition", 2),
    ],
    &[("ArchiveCommand", 19), ("CodeUnit", 3), ("CodeEvent", 4)],
];

/// Covers the name, order and type of every field and variant. A nested enum that is not listed here is an error.
fn trace_command_schema() -> serde_reflection::Result<Registry> {
    let mut tracer = Tracer::new(TracerConfig::default().default_string_value("session".to_owned()));
    tracer.trace_simple_type::<Tier>()?;
    tracer.trace_simple_type::<Compression>()?;
    tracer.trace_simple_type::<StoredSchedule>()?;
    tracer.trace_simple_type::<CreditClass>()?;
    tracer.trace_simple_type::<EditKind>()?;
    tracer.trace_simple_type::<NewPack>()?;
    tracer.trace_simple_type::<LeaderCommand>()?;
    tracer.trace_simple_type::<EnsembleCommand>()?;
    tracer.trace_simple_type::<RestoreCommand>()?;
    tracer.trace_simple_type::<ArchiveCommand>()?;
    tracer.trace_simple_type::<BulkCommand>()?;
    tracer.trace_simple_type::<ComparisonCommand>()?;
    tracer.trace_simple_type::<Precondition>()?;
    tracer.trace_simple_type::<ChangeSubject>()?;
    tracer.trace_simple_type::<ReplicaCount>()?;
    tracer.trace_simple_type::<Command>()?;
    tracer.trace_simple_type::<CodeUnit>()?;
    tracer.trace_simple_type::<CodeEvent>()?;
    tracer.trace_simple_type::<CrashCommand>()?;
    tracer.trace_simple_type::<ControlCommand>()?;
    tracer.registry()
}

fn hash_schema(schema: &Registry) -> u64 {
    xxh3_64(&serde_json::to_vec(schema).unwrap())
}

#[test]
fn released_commands_keep_their_encoding() {
    for (variant_counts, &(protocol_version, _, expected_hash)) in RELEASED_VARIANT_COUNTS.iter().zip(SCHEMA_HISTORY) {
        let hash = hash_schema(&trace_released_schema(protocol_version, variant_counts));
        assert_eq!(hash, expected_hash, "only append variants to a logged command of version {protocol_version}");
    }
}

fn trace_released_schema(protocol_version: u32, variant_counts: &[(&str, u32)]) -> Registry {
    let mut schema = trace_command_schema().unwrap();
    for &(name, variant_count) in variant_counts {
        let Some(ContainerFormat::Enum(variants)) = schema.get_mut(name) else { panic!("{name} is not an enum") };
        variants.retain(|&index, _| index < variant_count);
        // A name is not encoded.
        let renamed_variants =
            variants.values_mut().filter(|variant| protocol_version == 2 && variant.name == "DeleteWithoutTombstone");
        renamed_variants.for_each(|variant| variant.name = "Delete".to_owned());
    }
    // `released_summaries_keep_their_encoding` shows that this field still has the encoding of its released type.
    let Some(ContainerFormat::Struct(fields)) = schema.get_mut("WorkflowSummary") else { panic!("expected a struct") };
    if protocol_version < 5 {
        fields[0].value = Format::Option(Box::new(Format::U64));
    }
    let (mut released_schema, mut names) = (Registry::new(), vec!["Command", "ControlCommand"]);
    while let Some(name) = names.pop() {
        // `ControlCommand` contains itself.
        if released_schema.insert(name.to_owned(), schema[name].clone()).is_some() {
            continue;
        }
        let result = schema[name].visit(&mut |format| {
            names.extend(if let Format::TypeName(name) = format { Some(name.as_str()) } else { None });
            Ok(())
        });
        result.unwrap();
    }
    released_schema
}

#[test]
fn released_summaries_keep_their_encoding() {
    for wake_at_ms in [None, Some(0), Some(u64::MAX)] {
        let bytes = encode_message(&(wake_at_ms, 1_u32, 2_u32));
        let summary =
            WorkflowSummary { wake_at_ms, paused_count: 1, failed_count: 2, listing: ListingVersion::RELEASED };
        assert_eq!(decode_message::<WorkflowSummary>(&bytes).unwrap(), summary);
        assert_eq!(encode_message(&summary), bytes);
    }
}

#[test]
fn changed_commands_have_new_versions() {
    let [data_directory, runtime_directory] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    open_disks(data_directory.path(), runtime_directory.path()).unwrap();
    let directory_version = std::fs::read_to_string(data_directory.path().join("format-version")).unwrap();
    let schema_hash = hash_schema(&trace_command_schema().unwrap());
    let current = (PROTOCOL_VERSION, directory_version.trim().parse().unwrap(), schema_hash);
    assert_eq!(
        SCHEMA_HISTORY.last(),
        Some(&current),
        "add the command as docs/upgrades.md describes and append a row to SCHEMA_HISTORY, or replace the last row if \
         it was never released"
    );
    for rows in SCHEMA_HISTORY.windows(2) {
        let ((old_protocol, old_directory, old_hash), (protocol, directory, hash)) = (rows[0], rows[1]);
        assert!(hash == old_hash || protocol == old_protocol + 1, "{rows:?} must raise the protocol version by one");
        // The directory's version keeps away a release that cannot run beside the next. Otherwise it would prevent a rollback.
        let expected_directory = old_directory + u32::from([BASE_VERSION, MIN_PROTOCOL_VERSION].contains(&protocol));
        assert_eq!(directory, expected_directory, "directory versions of {rows:?}");
    }
}
