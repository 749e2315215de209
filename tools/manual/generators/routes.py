"""docs/routes.md, from the OpenAPI document that a serving process returns."""

import json
import tempfile
import urllib.request
from pathlib import Path
from typing import Any

from manual.cluster import run_dev_cluster
from manual.markdown import build_anchor, format_generated_page, format_table

Json = dict[str, Any]

SESSION_PATH = "/v1/sessions/{session}"
INTRODUCTION = """\
Every route of the HTTP API, and the types of its bodies. [HTTP API](http-api.md) explains values, idempotency keys, headers and
routing, and [errors](errors.md) the failures. A success is always 200. `GET /openapi.json` returns the same as an OpenAPI 3.1
document."""
# The title and path prefix of each section. A route belongs to the longest prefix that it has.
SECTIONS = {
    "Sessions": SESSION_PATH,
    "Snapshots": f"{SESSION_PATH}/snapshots",
    "Workflows": f"{SESSION_PATH}/workflows",
    "Cluster": "/v1",
    "Process": "",
}
OWN_HEADERS = ("Idempotency-Key", "Quirelog-Bound-Sequence", "Quirelog-Change-Sequence")


def fetch_document() -> Json:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with (
        tempfile.TemporaryDirectory() as directory,
        run_dev_cluster(Path(directory), ["--servers", "1", "--stores", "1"]) as url,
        opener.open(f"{url}/openapi.json") as reply,
    ):
        document: Json = json.load(reply)
        return document


def describe_type(schema: Json | bool) -> str:
    if isinstance(schema, bool):
        return "any"
    if "$ref" in schema:
        name = schema["$ref"].rsplit("/", 1)[1]
        return f"[{name}](#{build_anchor(name)})"
    if "const" in schema or "enum" in schema:
        return " or ".join(f"`{json.dumps(value)}`" for value in schema.get("enum", [schema.get("const")]))
    if alternatives := schema.get("oneOf") or schema.get("anyOf"):
        return " or ".join(map(describe_type, alternatives))
    type_names = schema.get("type", "any")
    if isinstance(type_names, list):
        return " or ".join(describe_type(schema | {"type": name}) for name in type_names)
    if type_names == "array":
        return f"array of {describe_type(schema.get('items', True))}"
    if type_names == "object" and schema.get("properties"):
        return "object with " + ", ".join(f"`{name}`" for name in schema["properties"])
    return str(type_names)


def get_description(schema: Json | bool) -> str:
    return "" if isinstance(schema, bool) else " ".join(schema.get("description", "").split())


def describe_body(body: Json) -> str:
    ((media_type, content),) = body["content"].items()
    description = describe_type(content["schema"]) if media_type == "application/json" else f"`{media_type}`"
    return description if body.get("required", True) else f"optional {description}"


def format_operation(method: str, path: str, operation: Json) -> list[str]:
    parameters = operation["parameters"]
    facts = [f"- {operation['description'].removesuffix('.')}"]
    if headers := [f"`{parameter['name']}`" for parameter in parameters if parameter["name"] in OWN_HEADERS]:
        facts.append(f"- Headers: {', '.join(headers)}")
    for parameter in parameters:
        if parameter["in"] == "query":
            line = f"- `?{parameter['name']}=`: {describe_type(parameter['schema'])}. "
            facts.append((line + get_description(parameter["schema"])).rstrip(". "))
    if "requestBody" in operation:
        facts.append(f"- Body: {describe_body(operation['requestBody'])}")
    facts.append(f"- Reply: {describe_body(operation['responses']['200'])}")
    return [f"### `{method.upper()} {path}`", f"{operation['summary']}.", "\n".join(facts)]


def format_schema(name: str, schema: Json) -> list[str]:
    blocks = [f"### {name}", get_description(schema)]
    if properties := schema.get("properties"):
        rows = (
            [f"`{field}`", describe_type(value), "yes" * (field in schema.get("required", [])), get_description(value)]
            for field, value in properties.items()
        )
        blocks.append(format_table(["Field", "Type", "Required", "Meaning"], rows))
    elif any(map(get_description, alternatives := schema.get("oneOf", []))):
        rows = ([describe_type(value), get_description(value)] for value in alternatives)
        blocks.append(format_table(["Value", "Meaning"], rows))
    else:
        blocks.append(f"Type: {describe_type(schema)}.")
    return [block for block in blocks if block]


def format_page(document: Json) -> str:
    blocks = [INTRODUCTION]
    for title, prefix in SECTIONS.items():
        blocks.append(f"## {title}")
        for path, operations in sorted(document["paths"].items()):
            if max(filter(path.startswith, SECTIONS.values()), key=len) == prefix:
                for method, operation in operations.items():
                    blocks += format_operation(method, path, operation)
    blocks.append("## Types")
    for name, schema in sorted(document["components"]["schemas"].items()):
        blocks += format_schema(name, schema)
    return format_generated_page("Routes", "`GET /openapi.json`", blocks)


def generate_page() -> str:
    return format_page(fetch_document())
