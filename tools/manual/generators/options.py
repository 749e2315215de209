"""docs/options.md, from the help that clap prints for each command."""

import re
import subprocess
from collections.abc import Iterator
from dataclasses import dataclass

from manual.cluster import BINARY, build_environment
from manual.markdown import build_anchor, format_generated_page, format_table

CLIENT_SECTION = "Connection and output"
GLOBAL_OPTIONS = ("-h, --help", "--config <FILE>")
INTRODUCTION = """\
Every command of `quirelog`, with its options. [Command line](cli.md) shows how they are used. An application that embeds the
engine has the options of [`quirelog serve`](#quirelog-serve).

A flag overrides its variable, which overrides the TOML file named by `--config FILE` or `QUIRELOG_CONFIG`. The file's keys are
the flag names, and an unknown key is an error. Sizes and durations take units: `64MiB`, `1.5s`."""


@dataclass(frozen=True)
class Option:
    name: str
    description: str
    default: str
    variable: str


@dataclass(frozen=True)
class Help:
    summary: str
    usage: str
    sections: dict[str, list[Option]]


def parse_option(line: str) -> Option:
    name, *text = re.split(r"\s{2,}", line.strip(), maxsplit=1)
    attribute_pattern = re.compile(r" ?\[(env|default): ([^]]*)\]")
    attributes = dict(attribute_pattern.findall("".join(text)))
    description = attribute_pattern.sub("", "".join(text)).strip()
    return Option(name, description, attributes.get("default", ""), attributes.get("env", "").rstrip("="))


def parse_help(text: str) -> Help:
    summary, usage, *section_texts = text.strip().split("\n\n")
    sections = {}
    for section_text in section_texts:
        # clap moves a description to the next line, with an indentation of 10, if the option's name is long.
        title, *lines = re.sub(r"\n {10}", "  ", section_text).splitlines()
        sections[title.removesuffix(":")] = [parse_option(line) for line in lines]
    return Help(summary, usage.removeprefix("Usage: "), sections)


def list_leaf_commands(words: tuple[str, ...] = ()) -> Iterator[tuple[str, Help]]:
    command_help = parse_help(subprocess.check_output([BINARY, *words, "-h"], env=build_environment(), text=True))
    if "Commands" not in command_help.sections:
        yield " ".join(["quirelog", *words]), command_help
    for subcommand in command_help.sections.get("Commands", []):
        if subcommand.name != "help":
            yield from list_leaf_commands((*words, subcommand.name))


def escape_text(text: str) -> str:
    """Keeps a placeholder such as `<node id>` outside of code from being read as an HTML tag."""
    return re.sub(r"`[^`]*`|<", lambda match: r"\<" if match[0] == "<" else match[0], text)


def format_code(text: str) -> str:
    return f"`{text}`" if text else ""


def format_options(options: list[Option]) -> str:
    rows = (
        [f"`{option.name}`", *map(escape_text, (option.description, option.default)), format_code(option.variable)]
        for option in options
    )
    return format_table(["Option", "Meaning", "Default", "Variable"], rows)


def generate_page() -> str:
    commands = dict(list_leaf_commands())
    client_options = commands["quirelog sql"].sections[CLIENT_SECTION]
    blocks = [
        INTRODUCTION,
        format_table(
            ["Command", "Does"],
            ([f"[`{name}`](#{build_anchor(name)})", command_help.summary] for name, command_help in commands.items()),
        ),
        f"## {CLIENT_SECTION}",
        "Every command that calls a running cluster has these options.",
        format_options(client_options),
    ]
    for name, command_help in commands.items():
        blocks += [f"## {name}", f"{command_help.summary}.", f"```text\n{command_help.usage}\n```"]
        own_options = [
            option
            for options in command_help.sections.values()
            for option in options
            if option.name not in GLOBAL_OPTIONS
            and option not in client_options
            and (option.description or option.name.startswith("-"))
        ]
        if own_options:
            blocks.append(format_options(own_options))
    return format_generated_page("Commands and options", "the output of `quirelog -h`", blocks)
