"""The honest NTS servers of one host: chronyd processes that do not control the system clock."""

import contextlib
from pathlib import Path

from nts_servers import CertificateAuthority, start_nts_servers

from check_promises.workload.configuration import Table
from check_promises.workload.servers import HONEST_COUNT


class AuthenticatedServers:
    """The servers keep no keys across a restart, so they then reject the host's cookies."""

    def __init__(self, directory: Path, stack: contextlib.ExitStack) -> None:
        authority = CertificateAuthority(directory / "authority.pem")
        self.authority_path = authority.path
        directive_lists = [
            authority.issue_certificate(directory / f"server{index}.pem")
            for index in range(HONEST_COUNT)
        ]
        self.servers = stack.enter_context(start_nts_servers(*directive_lists))

    def make_tables(self) -> list[Table]:
        return [
            {"address": f"127.0.0.1:{server.port}", "nts": True, "nts_port": server.key_port}
            for server in self.servers
        ]
