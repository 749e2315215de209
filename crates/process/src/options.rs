//! Option parsing. A flag overrides its `QUIRELOG_*` variable, which overrides the TOML file named by `--config`.

use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::time::Duration;

use clap::error::ErrorKind;
use clap::{Arg, Command, Parser, value_parser};

const CONFIG_OPTION: &str = "config";
const CONFIG_VARIABLE: &str = "QUIRELOG_CONFIG";
/// The variables that no command declares.
const OTHER_VARIABLES: [&str; 3] = [CONFIG_VARIABLE, "QUIRELOG_LOG", "QUIRELOG_TOKEN"];

/// Parses a size with an optional unit, such as `64MiB`.
pub fn parse_size_bytes(text: &str) -> Result<u64, String> {
    text.parse::<bytesize::ByteSize>().map(|size| size.as_u64())
}

/// Parses a duration with a unit, such as `1.5s`.
pub fn parse_duration(text: &str) -> Result<Duration, humantime::DurationError> {
    humantime::parse_duration(text)
}

/// Unlike the error's own text, it does not quote the line, which is a secret if the path names a credential by mistake.
pub fn describe_toml_error(text: &str, error: &toml::de::Error) -> String {
    let preceding_text = text.get(..error.span().map_or(0, |span| span.start)).unwrap_or_default();
    format!("line {}: {}", preceding_text.split('\n').count(), error.message())
}

/// Parses the process's arguments, or prints the error and exits.
pub fn parse_options<T: Parser>() -> T {
    warn_of_mistyped_variables(&T::command());
    try_parse_options(std::env::args_os().collect()).unwrap_or_else(|error| error.exit())
}

/// `arguments` starts with the program name.
pub fn try_parse_options<T: Parser>(arguments: Vec<OsString>) -> Result<T, clap::Error> {
    let mut command = T::command().arg(
        Arg::new(CONFIG_OPTION)
            .long(CONFIG_OPTION)
            .env(CONFIG_VARIABLE)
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

/// Only a near miss is reported, because other programs on the machine may have `QUIRELOG_*` variables of their own.
fn warn_of_mistyped_variables(command: &Command) {
    let known_names = [list_variables(command), OTHER_VARIABLES.into()].concat();
    for name in std::env::vars_os().filter_map(|(name, _)| name.into_string().ok()) {
        let distances = known_names.iter().map(|known| (strsim::osa_distance(&name, known), known));
        if let Some((1..=2, known)) = distances.min() {
            eprintln!("warning: the variable {name} is not a setting; did you mean {known}?");
        }
    }
}

fn list_variables(command: &Command) -> Vec<&str> {
    let own_names = command.get_arguments().filter_map(|option| option.get_env()?.to_str());
    own_names.chain(command.get_subcommands().flat_map(list_variables)).collect()
}

/// Makes the file's values the defaults of the selected subcommand's options.
fn apply_config_file(root: &mut Command, subcommand_names: &[&str], path: &Path) -> Result<(), String> {
    let text = crate::read_text_file(path).map_err(|error| error.to_string())?;
    let settings: toml::Table = text.parse().map_err(|error| describe_toml_error(&text, &error))?;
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
