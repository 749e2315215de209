"""The options of both clients, and their routes that belong to no session."""

import ssl
from collections.abc import Mapping, Sequence
from typing import Any, Generic, TypeVar

from .base_transport import BaseTransport
from .messages import Response, encode_json
from .operations import Listing, Operation, declare_listing, declare_operation
from .retries import RetryPolicy
from .session_routes import ignore_reply
from .values import Workflow, decode_workflow

TransportT = TypeVar("TransportT", bound=BaseTransport)


def decode_match(item: dict[str, Any]) -> tuple[str, Workflow]:
    return item["session"], decode_workflow(item)


class ClusterRoutes(Generic[TransportT]):
    _transport_type: type[TransportT]
    _session_id = None

    def __init__(
        self,
        urls: str | Sequence[str],
        *,
        token: str | None = None,
        ca_file: str | None = None,
        timeout_s: float = 35,
        retry_timeout_s: float = 120,
        uses_only_given_urls: bool = False,
        uses_decimals: bool = False,
        uses_stream: bool = True,
    ) -> None:
        """`urls` are the base URLs of one or more serving processes, or of a load balancer.

        The client also uses the URLs that serving processes advertise, if they answer a probe, unless
        `uses_only_given_urls` is set. With `uses_decimals`, every number with a fraction or an exponent in a workflow's
        output is a `Decimal`. With `uses_stream`, requests use a WebSocket unless a proxy refuses that.
        """
        urls = [urls] if isinstance(urls, str) else urls
        policy, tls_context = RetryPolicy(token, timeout_s, retry_timeout_s), ssl.create_default_context(cafile=ca_file)
        self._transport = self._transport_type(
            urls, policy, tls_context, uses_only_given_urls, uses_decimals, uses_stream
        )

    @declare_operation
    def get_cluster(self) -> Operation[dict[str, Any]]:
        """Returns the nodes and the use of both tiers."""
        return Operation("GET", "/v1/cluster", Response.parse_json)

    @declare_operation
    def get_slot_map(self) -> Operation[dict[str, Any]]:
        """Returns the serving processes' `urls`, and in `owners` the index in `urls` of each slot's owner."""
        return Operation("GET", "/v1/slots", Response.parse_json)

    @declare_operation
    def list_server_urls(self) -> Operation[list[str]]:
        """Returns the `urls` of the slot map, without transferring its owners."""
        path = f"/v1/slots?known_version={2**63 - 1}"
        return Operation("GET", path, lambda response: list(response.parse_json()["urls"]))

    @declare_operation
    def set_cluster_version(self, cluster_version: int) -> Operation[None]:
        """Ends an upgrade, after which no node can be rolled back. Fails unless every node supports the version."""
        body = encode_json({"cluster_version": cluster_version})
        return Operation("PUT", "/v1/cluster/version", ignore_reply, body, is_cluster_change=True)

    @declare_operation
    def get_backup_status(self) -> Operation[dict[str, Any]]:
        return Operation("GET", "/v1/cluster", lambda response: response.parse_json()["backup"])

    @declare_operation
    def set_backup_retention(self, retention_s: float, *, discard_history: bool = False) -> Operation[dict[str, Any]]:
        """Returns the backup's status. A retention of 0 turns the backup off and deletes it.

        With `discard_history`, the backup gets a new base and loses all earlier history once that is complete.
        """
        body = encode_json({"retention_ms": round(retention_s * 1000), "discard_history": discard_history})
        return Operation("PUT", "/v1/cluster/backup", Response.parse_json, body, is_cluster_change=True)

    @declare_operation
    def release_workflows(self) -> Operation[None]:
        """Lets the workflows of a restored cluster run."""
        return Operation("POST", "/v1/cluster/release_workflows", ignore_reply)

    @declare_operation
    def register_migrations(self, migrations: Mapping[int, str], *, prefix: str = "") -> Operation[dict[str, Any]]:
        """Takes the SQL by version. Each session whose id starts with `prefix` runs those that it lacks before its next step."""
        items = [{"version": version, "sql": sql} for version, sql in sorted(migrations.items())]
        body = encode_json({"prefix": prefix, "migrations": items})
        return Operation("PUT", "/v1/migrations", Response.parse_json, body)

    @declare_operation
    def list_migrations(self) -> Operation[dict[str, Any]]:
        """Returns the `revision`, and the `prefix`, `version` and `checksum` of each of the registered `migrations`."""
        return Operation("GET", "/v1/migrations", Response.parse_json)

    @declare_listing
    def list_sessions(self, *, prefix: str = "") -> Listing[dict[str, Any]]:
        """Yields the status of each session whose id starts with `prefix`, in id order."""
        return Listing("/v1/sessions", "sessions", dict, {"prefix": prefix})

    @declare_listing
    def search_workflows(
        self, *, status: str = "", name: str = "", prefix: str = "", journal_version: int | None = None
    ) -> Listing[tuple[str, Workflow]]:
        """Yields the matching workflows of all sessions whose id starts with `prefix`, each after its session's id.

        If a session cannot be read, it yields those of the others and then raises that error.
        """
        query = {"status": status, "name": name, "prefix": prefix, "journal_version": str(journal_version or "")}
        return Listing("/v1/workflows", "workflows", decode_match, query, is_long_running=True)
