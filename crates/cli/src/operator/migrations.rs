//! `quirelog migrations`.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use quirelog_client::{MigrationRegistration, NewMigration};

use super::connection::Connection;

/// Other tools keep the statements that undo a migration in its file, after one of these comments.
const UNDO_MARKERS: &[&str] = &["-- migrate:down", "-- +goose down", "-- +migrate down"];

#[derive(clap::Subcommand)]
pub enum MigrationsCommand {
    /// Register a directory's migrations. Each session runs those that it lacks before its next step
    Apply {
        /// It has a file NUMBER_NAME.sql, or a directory NUMBER_NAME with migration.sql, for each migration
        directory: PathBuf,
        /// Only for the sessions whose ids start with this
        #[arg(long, default_value = "")]
        prefix: String,
        /// Accept changed or missing migrations. A session that has one already does not run it again
        #[arg(long)]
        replace: bool,
    },
    /// List the registered migrations
    List,
    /// Remove the registered migrations of a prefix. No session changes
    Remove {
        /// As it was registered, or "" for all sessions
        prefix: String,
    },
}

pub async fn run_command(command: MigrationsCommand, Connection { client, output }: &Connection) -> anyhow::Result<()> {
    let (prefix, scripts, is_replacement) = match command {
        MigrationsCommand::List => {
            return output.print_items(&client.list_migrations().await?.migrations, &["prefix", "version", "checksum"]);
        }
        MigrationsCommand::Apply { directory, prefix, replace } => (prefix, read_scripts(&directory)?, replace),
        MigrationsCommand::Remove { prefix } => (prefix, Vec::new(), true),
    };
    let registration = MigrationRegistration {
        prefix: prefix.clone(),
        migrations: (1..).zip(scripts).map(|(version, sql)| NewMigration { version, sql }).collect(),
        replaced_revision: if is_replacement { Some(client.list_migrations().await?.revision) } else { None },
    };
    let list = client.register_migrations(&registration).await?;
    let migration_count = list.migrations.iter().filter(|migration| migration.prefix == prefix).count();
    output.print_message(&list, format!("the prefix {prefix:?} has {migration_count} migrations"))
}

/// Returns the scripts in the order of the numbers with which their names start.
fn read_scripts(directory: &Path) -> anyhow::Result<Vec<String>> {
    let mut paths_by_number = BTreeMap::new();
    for entry in std::fs::read_dir(directory).with_context(|| format!("cannot read {}", directory.display()))? {
        let entry = entry?;
        let name = entry.file_name().to_string_lossy().to_lowercase();
        let path = if entry.path().is_dir() { entry.path().join("migration.sql") } else { entry.path() };
        let is_script = if entry.path().is_dir() { path.exists() } else { name.ends_with(".sql") };
        let digits = name.split(|character: char| !character.is_ascii_digit()).next().unwrap_or_default();
        ensure!(is_script || digits.is_empty() || !entry.path().is_dir(), "{} does not exist", path.display());
        if !is_script || name.starts_with('.') || name.ends_with(".down.sql") {
            continue;
        }
        let number: u128 = digits
            .parse()
            .with_context(|| format!("the name of {} must start with a number", entry.path().display()))?;
        if let Some(other) = paths_by_number.insert(number, path.clone()) {
            bail!("{} and {} both have the number {number}", other.display(), path.display());
        }
    }
    ensure!(!paths_by_number.is_empty(), "{} has no .sql file", directory.display());
    paths_by_number.values().map(|path| read_script(path)).collect()
}

fn read_script(path: &Path) -> anyhow::Result<String> {
    let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    let lowercase_text = text.to_lowercase();
    if let Some(marker) = UNDO_MARKERS.iter().find(|marker| lowercase_text.contains(*marker)) {
        bail!("{} has a section {marker:?}, which would run too; remove it", path.display());
    }
    Ok(text.trim_start_matches('\u{feff}').replace("\r\n", "\n"))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_files(files: &[(&str, &str)]) -> Result<Vec<String>, String> {
        let directory = tempfile::tempdir().unwrap();
        for (name, text) in files {
            let path = directory.path().join(name);
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, text).unwrap();
        }
        read_scripts(directory.path()).map_err(|error| error.to_string())
    }

    #[test]
    fn layouts_of_common_tools_are_read_in_numeric_order() {
        let files = [
            ("10_j.up.sql", "ten"),
            ("10_j.down.sql", "undo"),
            ("0000_a.sql", "zero"),
            ("9_i.SQL", "\u{feff}nine\r\n"),
            ("20270101120000_k/migration.sql", "dated"),
            ("meta/_journal.json", "{}"),
            ("._9_i.sql", "attributes"),
            ("README.md", ""),
        ];
        assert_eq!(read_files(&files).unwrap(), ["zero", "nine\n", "ten", "dated"]);
    }

    #[test]
    fn ambiguous_directory_is_refused() {
        let cases: [(&[(&str, &str)], &str); 5] = [
            (&[("1_a.sql", ""), ("01_b.sql", "")], "both have the number 1"),
            (&[("1_a.sql", ""), ("seed.sql", "")], "must start with a number"),
            (&[("1_a.sql", "CREATE TABLE t (a);\n-- +goose Down\nDROP TABLE t;")], "would run too"),
            (&[("1_a.sql", ""), ("2_b/up.sql", "")], "migration.sql does not exist"),
            (&[("notes.txt", "")], "has no .sql file"),
        ];
        for (files, expected) in cases {
            assert!(read_files(files).is_err_and(|error| error.contains(expected)), "{files:?}");
        }
    }
}
