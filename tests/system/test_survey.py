"""curlewctl survey, combine-surveys and check-config."""

import json
import random
import tomllib
from pathlib import Path
from typing import Any

import pytest
from chrony import KEY_FILE_TEXT, read_chronyd_warnings
from curlew_daemon import Host
from curlew_server import start_curlew_server
from namespaces import requires_mount_namespace, wrap_in_mounts
from programs import build_command, find_free_port, run_program, wait_until
from scripted_server import ScriptedServer, get_addresses, start_scripted_servers

FAST_POLLS = 'poll_interval = "100ms"'
HEX_KEY = "4a" * 16


def test_proposal_follows_each_direction_of_an_asymmetric_path(tmp_path: Path) -> None:
    with start_scripted_servers(3) as servers:
        servers[1].forward_delay_ns, servers[1].reverse_delay_ns = 30_000_000, 10_000_000
        servers[2].is_silent = True
        host = Host(tmp_path, get_addresses(servers), FAST_POLLS)
        result = host.run_control(
            "survey", host.config_path, "--duration=3s", "--json", "--trust-asymmetry"
        )
    assert result.returncode == 0, result.stderr
    report = json.loads(result.stdout)
    near, remote, silent = report["servers"]
    assert (near["min_forward_delay_ns"], near["min_reverse_delay_ns"]) == (0, 0)
    assert 25e6 < remote["min_forward_delay_ns"] < 30e6
    assert 8e6 < remote["min_reverse_delay_ns"] < 10e6
    assert (silent["min_forward_delay_ns"], silent["error"]) == (None, "no reply")
    assert f"{remote['name']} is asymmetric" in report["assumptions"][-1]


def test_output_is_a_configuration_that_keeps_the_other_keys(tmp_path: Path) -> None:
    (tmp_path / "keys").write_text(KEY_FILE_TEXT)
    with start_curlew_server("--local", "--stratum=1", "--key-file", tmp_path / "keys") as server:
        port = find_free_port()
        error_keys = (
            'max_error = "1us", healthy_root_distance = "1ms", healthy_stratum = 1, '
            'max_reference_age = "2s", healthy_reference_id = "LOCL"'
        )
        tables = f"""server = [
            {{address = "127.0.0.1:{server.port}", name = 'a"\\é', key = 7, {error_keys}}},
            {{address = "127.0.0.1:{server.port}", source_address = "127.0.0.2", group = "g"}},
            {{address = "localhost:{port}"}},
            {{address = "[::1]:{port}", group="h", interleaved=true, min_reverse_delay="9us"}}]"""
        host = Host(tmp_path, [], f'key_file = "keys"\n{FAST_POLLS}\n{tables}')
        output = host.run_control("survey", host.config_path, "--duration=1s").stdout
    for old, new in zip(
        tomllib.loads(tables)["server"], tomllib.loads(output)["server"], strict=True
    ):
        assert old.items() <= new.items()
    host = Host(tmp_path, [], f'key_file = "keys"\n{output}')
    assert host.run_control("check-config", host.config_path).returncode == 0


def test_declarations_hold_for_the_shortest_route_and_can_be_included(tmp_path: Path) -> None:
    with start_scripted_servers(2) as servers:
        servers[1].forward_delay_ns = 2_000_000
        servers[1].draw_extra_delay_ns = lambda port: 0 if port % 2 == 0 else 2_000_000
        host = Host(tmp_path, get_addresses(servers), f'{FAST_POLLS}\ninclude = "rack*.toml"')
        output = host.run_control(
            "survey", host.config_path, "--declarations", "--trust-asymmetry"
        ).stdout
    table = tomllib.loads(output)["server"][1]
    assert table.keys() == {"name", "min_forward_delay", "min_reverse_delay"}
    assert 1.5 < float(table["min_forward_delay"].removesuffix("ms")) < 2
    (tmp_path / "rack.toml").write_text(output)
    assert (
        json.loads(host.run_control("check-config", host.config_path, "--json").stdout)["advice"]
        == ""
    )


def write_resolver_files(directory: Path, addresses: list[str]) -> dict[Path, Path]:
    """Returns the mounts under which time.invalid resolves to `addresses`."""
    (directory / "hosts").write_text("".join(f"{address} time.invalid\n" for address in addresses))
    (directory / "nsswitch.conf").write_text("hosts: files\n")
    (directory / "host.conf").write_text("multi on\n")
    return {path: Path("/etc") / path.name for path in directory.iterdir()}


def survey_remote_name(
    directory: Path, addresses: list[str], port: int, keys: str
) -> dict[str, Any]:
    """Surveys a near server and a name with `addresses` and `keys`. Returns the name's result."""
    mounts = write_resolver_files(directory, addresses)
    with ScriptedServer("127.0.0.3") as near:
        tables = f"""server = [
            {{address = "127.0.0.3:{near.port}"}}, {{address = "time.invalid:{port}", {keys}}}]"""
        host = Host(directory, [], f"{FAST_POLLS}\n{tables}")
        command = build_command("curlewctl", "survey", host.config_path, "--json")
        return json.loads(run_program(*wrap_in_mounts(mounts, command)).stdout)["servers"][1]


@requires_mount_namespace
def test_name_with_a_silent_address_gets_no_proposal(tmp_path: Path) -> None:
    with ScriptedServer() as first, ScriptedServer("127.0.0.2", first.port) as second:
        first.forward_delay_ns = first.reverse_delay_ns = 2_000_000
        second.is_silent = True
        proposal = survey_remote_name(
            tmp_path, ["127.0.0.1", "127.0.0.2"], first.port, 'name = "b1"'
        )
    assert proposal["min_forward_delay_ns"] is None
    assert f"its address 127.0.0.2:{first.port}" in proposal["error"]


@requires_mount_namespace
def test_unroutable_address_family_needs_no_reply(tmp_path: Path) -> None:
    with ScriptedServer() as server:
        server.forward_delay_ns = server.reverse_delay_ns = 2_000_000
        keys = 'source_address = "127.0.0.1"'
        proposal = survey_remote_name(tmp_path, ["127.0.0.1", "::1"], server.port, keys)
    assert proposal["exchange_count"] > 0
    assert "its address" not in (proposal["error"] or "")


def test_survey_completes_a_max_error_that_the_daemon_refuses(tmp_path: Path) -> None:
    with start_scripted_servers(2) as (healthy, orphan):
        healthy.header = healthy.header._replace(stratum=1, reference_id=b"GPS", root_dispersion=26)
        orphan.header = orphan.header._replace(stratum=10, reference_id=bytes([127, 127, 1, 1]))
        tables = "".join(
            f'[[server]]\naddress = "{server.address}"\nmax_error = "5us"\n'
            for server in (healthy, orphan)
        )
        host = Host(tmp_path, [], f"{FAST_POLLS}\n{tables}")
        refusal = host.run_control("check-config", host.config_path)
        assert refusal.returncode == 2
        assert "curlewctl survey" in refusal.stderr

        survey = host.run_control("survey", host.config_path, "--duration=2s")
        assert f"no max_error for {orphan.address}" in survey.stderr
        healthy_table, orphan_table = tomllib.loads(survey.stdout)["server"]
        assert healthy_table["healthy_root_distance"] == "397us"
        assert "max_error" not in orphan_table

        host = Host(tmp_path, [], f"{FAST_POLLS}\n{survey.stdout}")

        def get_first_source() -> dict[str, Any]:
            return dict((host.query_json("sources").get("sources") or [{}])[0])

        with host.start_daemon():
            wait_until(lambda: get_first_source().get("root_distance_ns") == 5_000, "max_error")
            healthy.header = healthy.header._replace(reference_id=b"OCXO")
            wait_until(lambda: get_first_source()["verdict"] == "silent", "the silence")
            assert "healthy_reference_id is GPS" in get_first_source()["reason"]


def test_survey_says_that_a_longer_upstream_poll_needs_a_longer_age(tmp_path: Path) -> None:
    with ScriptedServer() as server:
        server.header = server.header._replace(stratum=2)
        table = f'[[server]]\naddress = "{server.address}"\nmax_error = "50us"'
        host = Host(tmp_path, [], f"{FAST_POLLS}\n{table}")
        output = host.run_control("survey", host.config_path, "--duration=2s").stdout
    assert f"{server.address} keeps its poll interval" in output


def test_path_behind_a_standing_queue_gets_no_proposal(tmp_path: Path) -> None:
    generator = random.Random(1)
    with start_scripted_servers(2) as servers:
        servers[1].draw_extra_delay_ns = lambda _: generator.randrange(1_000_000, 9_000_000)
        host = Host(tmp_path, get_addresses(servers), FAST_POLLS)
        result = host.run_control("survey", host.config_path, "--duration=3s", "--json")
    queued = json.loads(result.stdout)["servers"][1]
    assert queued["min_forward_delay_ns"] is None
    assert "standing queue" in queued["error"] and queued["error"] in result.stderr


def write_survey(path: Path, **delays_us: tuple[int, int] | None) -> Path:
    servers = [
        {
            "name": name,
            "min_forward_delay_ns": delays and delays[0] * 1000,
            "min_reverse_delay_ns": delays and delays[1] * 1000,
        }
        for name, delays in delays_us.items()
    ]
    path.write_text("\ufeff" + json.dumps({"servers": servers}) + "\r\n")
    return path


def test_combination_has_the_lowest_delays_that_every_survey_proposed(tmp_path: Path) -> None:
    first = write_survey(tmp_path / "1.json", b1=(150, 140), b2=(150, 150), c1=(300, 300))
    second = write_survey(tmp_path / "2\n.json", B1=(146, 149), b2=None)
    result = run_program("curlewctl", "combine-surveys", first, second)
    assert tomllib.loads(result.stdout)["server"] == [
        {"name": "b1", "min_forward_delay": "146us", "min_reverse_delay": "140us"}
    ]
    assert "Up to 9us below" in result.stdout
    assert "no delay for b2" in result.stderr and "no delay for c1" in result.stderr


@pytest.mark.parametrize(
    ("text", "expected_error"),
    [
        ("[[server]]", "survey --json"),
        ('{"servers": [7]}', "servers[0]: name"),
        ('{"servers": [{"name": "a", "min_forward_delay_ns": -1}]}', "min_forward_delay_ns must"),
    ],
)
def test_combination_names_an_invalid_file(tmp_path: Path, text: str, expected_error: str) -> None:
    (tmp_path / "rack").write_text(text)
    result = run_program("curlewctl", "combine-surveys", tmp_path / "rack")
    assert (result.returncode, result.stdout) == (2, "")
    assert f"{tmp_path}/rack: " in result.stderr and expected_error in result.stderr


def test_servers_that_disagree_give_no_proposal(tmp_path: Path) -> None:
    with start_scripted_servers(3) as servers:
        servers[0].offset_ns = 10**9
        host = Host(tmp_path, get_addresses(servers), FAST_POLLS)
        result = host.run_control("survey", host.config_path, "--duration=1s")
    assert (result.returncode, result.stdout) == (1, "")
    assert "disagree" in result.stderr


@pytest.mark.parametrize(
    "option", ["--duration=1s", "--duration=2d", "--slack=nan", "--max-asymmetry=-1us"]
)
def test_invalid_option_is_named(tmp_path: Path, option: str) -> None:
    host = Host(tmp_path, [f"127.0.0.1:{find_free_port()}"])
    result = host.run_control("survey", host.config_path, option)
    assert result.returncode == 2
    assert option.partition("=")[0] in result.stderr


@pytest.mark.parametrize(("liar_count", "needs_advice"), [(1, True), (0, False)])
def test_check_config_says_what_a_50_us_bound_needs(
    tmp_path: Path, liar_count: int, needs_advice: bool
) -> None:
    settings = f'tolerated_liars = {liar_count}\n[[server]]\naddress = "127.0.0.1"\n'
    settings += 'min_delay = "1us"'
    host = Host(tmp_path, ["127.0.0.2", "127.0.0.3"], settings)
    output = host.run_control("check-config", host.config_path).stdout
    assert f"tolerates {liar_count} liar" in output
    assert ("needs 2 of the servers" in output) == needs_advice


@pytest.mark.parametrize(
    ("text", "is_discarded"),
    [
        (f"# keys\r\n\r\n 7\tAES128  HEX:{HEX_KEY} \r\n1 password\n2 SHA1 hex:z\n", False),
        (f"\ufeff7 AES128 HEX:{HEX_KEY}\n", True),
        (f"7 AES128 HEX:{HEX_KEY} # site a\n", True),
        (f"7 aes128 HEX:{HEX_KEY}\n", True),
        (f"7 AES128 hex:{HEX_KEY}\n", True),
        (f"7 AES128 ascii:{'J' * 16}\n", True),
        (f"7 AES128 HEX:{HEX_KEY}\r8 AES128 HEX:{HEX_KEY}\r", True),
        ("7 SHA1 HEX:4a4\n", True),
    ],
)
def test_check_config_warns_of_the_key_lines_that_chronyd_discards(
    tmp_path: Path, text: str, is_discarded: bool
) -> None:
    (tmp_path / "keys").write_bytes(text.encode())
    host = Host(tmp_path, ["127.0.0.1"], 'key_file = "keys"')
    result = run_program("curlewctl", "check-config", host.config_path)
    assert result.returncode == 0, result.stderr
    assert ("chronyd discards" in result.stderr) == is_discarded
    assert (" key " in read_chronyd_warnings(f"keyfile {tmp_path}/keys")) == is_discarded
    assert "4a4" not in result.stderr
