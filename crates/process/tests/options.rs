use std::time::Duration;

use clap::{Args, Parser};
use quirelog_process::{parse_duration, parse_size_bytes, try_parse_options};

#[derive(Debug, Parser)]
enum Cli {
    Serve(Options),
}

#[derive(Debug, PartialEq, Args)]
struct Options {
    #[arg(long)]
    name: String,
    #[arg(long, value_parser = parse_size_bytes, default_value = "1KiB")]
    cache_size: u64,
    #[arg(long, value_parser = parse_duration, default_value = "1s")]
    timeout: Duration,
    #[arg(long, value_delimiter = ',')]
    stores: Vec<String>,
    #[arg(long)]
    verbose: bool,
}

fn parse_with_file(contents: &str, flags: &[&str]) -> Result<Options, String> {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, contents).unwrap();
    let arguments = [&["quirelog", "serve", "--config", file.path().to_str().unwrap()], flags].concat();
    let Cli::Serve(options) =
        try_parse_options(arguments.into_iter().map(Into::into).collect()).map_err(|error| error.to_string())?;
    Ok(options)
}

#[test]
fn file_supplies_options_and_flags_override_it() {
    let contents =
        "\u{feff}name = 'a'\r\ncache_size = '2MiB'\r\ntimeout = '9s'\r\nstores = ['x:1', 'y:2']\r\nverbose = true";
    let expected = Options {
        name: "a".into(),
        cache_size: 2 << 20,
        timeout: Duration::from_millis(1500),
        stores: vec!["x:1".into(), "y:2".into()],
        verbose: true,
    };
    assert_eq!(parse_with_file(contents, &["--timeout", "1.5s"]), Ok(expected));
}

#[test]
fn mistyped_setting_is_named() {
    let error = parse_with_file("name = 'a'\ncach_size = 1", &[]).unwrap_err();
    assert!(error.contains("unknown setting `cach_size`"), "{error}");
}

#[test]
fn invalid_value_names_its_setting() {
    let error = parse_with_file("name = 'a'\ncache-size = 'big'", &[]).unwrap_err();
    assert!(error.contains("cache-size") && error.contains("big"), "{error}");
}

#[test]
fn syntax_error_names_its_line_without_quoting_it() {
    let error = parse_with_file("[default]\naws_secret_access_key = hunter2", &[]).unwrap_err();
    assert!(error.contains("line 2") && !error.contains("hunter2"), "{error}");
}
