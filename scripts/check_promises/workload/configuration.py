"""A host's curlewd.toml, with the keys of docs/reference/configuration.md."""

import json
from dataclasses import dataclass, field

from check_promises.workload.servers import Address

Table = dict[str, object]

# The values of `route_floors`, by the suffix of a host's name.
ROUTE_FLOORS: dict[str, bool | str] = {"proved": False, "carried": True, "quiet": "quiet_direction"}


def make_server_tables(addresses: list[Address], **keys: object) -> list[Table]:
    """Names the servers by index, so another list gives the same names to other servers."""
    return [
        {"name": f"server{index}", "address": f"{host}:{port}", **keys}
        for index, (host, port) in enumerate(addresses)
    ]


def _format_table(table: Table) -> str:
    return "".join(f"{key} = {json.dumps(value)}\n" for key, value in table.items())


@dataclass
class Configuration:
    servers: list[Table]
    top_level_keys: Table = field(default_factory=dict)

    def format_toml(self) -> str:
        return "\n[[server]]\n".join(map(_format_table, [self.top_level_keys, *self.servers]))
