//! Option parsing. A flag overrides its `QUIRELOG_*` variable, which overrides the TOML file named by `--config`.

use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::time::Duration;

use clap::error::ErrorKind;
use clap::{Arg, Command, Parser, value_parser};

const CONFIG_OPTION: &str = "config";

/// Parses a size with an optional unit, such as `64MiB`.
pub fn parse_size_bytes(text: &str) -> Result<u64, String> {
    text.parse::<bytesize::ByteSize>().map(|size| size.as_u64())
}

/// Parses a duration with a unit, such as `1.5s`.
pub fn parse_duration(text: &str) -> Result<Duration, humantime::DurationError> {
    humantime::parse_duration(text)
}

/// Parses the process's arguments, or prints the error and exits.
pub fn parse_options<T: Parser>() -> T {
    try_parse_options(std::env::args_os().collect()).unwrap_or_else(|error| error.exit())
}

/// `arguments` starts with the program name.
pub fn try_parse_options<T: Parser>(arguments: Vec<OsString>) -> Result<T, clap::Error> {
    let mut command = T::command().arg(
        Arg::new(CONFIG_OPTION)
            .long(CONFIG_OPTION)
            .env("QUIRELOG_CONFIG")
            .global(true)
            .value_name("FILE")
            .value_parser(value_parser!(PathBuf))
            .help("TOML file whose keys are this command's flag names, with underscores or hyphens"),
    );
    // The first pass ignores errors because the file may supply required options.
    if let Ok(matches) = command.clone().ignore_errors(true).try_get_matches_from(&arguments) {
        let mut subcommand_names = Vec::new();
        let mut leaf_matches = &matches;
        while let Some((name, subcommand_matches)) = leaf_matches.subcommand() {
            subcommand_names.push(name);
            leaf_matches = subcommand_matches;
        }
        if let Ok(Some(path)) = leaf_matches.try_get_one::<PathBuf>(CONFIG_OPTION) {
            apply_config_file(&mut command, &subcommand_names, path).map_err(|message| {
                clap::Error::raw(ErrorKind::InvalidValue, format!("{}: {message}\n", path.display()))
            })?;
        }
    }
    T::from_arg_matches(&command.try_get_matches_from(arguments)?)
}

/// Makes the file's values the defaults of the selected subcommand's options.
fn apply_config_file(root: &mut Command, subcommand_names: &[&str], path: &Path) -> Result<(), String> {
    let text = std::fs::read_to_string(path).map_err(|error| error.to_string())?;
    let settings: toml::Table = text.parse().map_err(|error: toml::de::Error| error.to_string())?;
    for (key, value) in settings {
        let values = match &value {
            toml::Value::Array(items) => items.iter().map(format_value).collect(),
            _ => vec![format_value(&value)],
        };
        if !set_default_values(root, subcommand_names, &key.replace('_', "-"), values) {
            return Err(format!("unknown setting `{key}`; --help lists the settings"));
        }
    }
    Ok(())
}

/// Returns whether `command`, or a subcommand along `subcommand_names`, has the option `--flag`.
fn set_default_values(command: &mut Command, subcommand_names: &[&str], flag: &str, values: Vec<String>) -> bool {
    let option_id = command.get_arguments().find(|option| option.get_long() == Some(flag)).map(|o| o.get_id().clone());
    if let Some(option_id) = option_id {
        *command = std::mem::take(command).mut_arg(option_id, |option| option.required(false).default_values(values));
        return true;
    }
    let Some((name, remaining_names)) = subcommand_names.split_first() else { return false };
    command.find_subcommand_mut(name).is_some_and(|child| set_default_values(child, remaining_names, flag, values))
}

fn format_value(value: &toml::Value) -> String {
    value.as_str().map_or_else(|| value.to_string(), str::to_owned)
}
