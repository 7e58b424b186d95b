"""Tests `curlewctl replay` as a user runs it."""

import csv
import random
from pathlib import Path

import pytest
from programs import run_program

HEADER = (
    "kind,server,counter_send,server_receive_ns,server_transmit_ns,counter_receive,root_distance_ns"
)
OUTPUT_HEADER = "counter,status,time_ns,earliest_ns,latest_ns,rate_ppb,rate_bound_ppb"
SERVERS = ["a1", "a2", "b1", "b2", "c1", "c2"]
SECOND = 10**9
START_TIME = 1_800_000_000 * SECOND
COUNTER_ORIGIN = 5 * SECOND
RATE_PPB = 11_250


def to_time(counter: int) -> int:
    return START_TIME + (counter - COUNTER_ORIGIN) * SECOND // (SECOND + RATE_PPB)


def make_rows(seconds: range) -> list[list]:
    """Returns one exchange with each server, and then one query, for each second."""
    rows: list[list] = []
    for second in seconds:
        counter = COUNTER_ORIGIN + second * SECOND
        for index, server in enumerate(SERVERS):
            send = counter + index * SECOND // 8
            server_times = [to_time(send + 100_000), to_time(send + 105_000)]
            rows.append(["exchange", server, send, *server_times, send + 205_000, 15_259])
        rows.append(make_query(counter + SECOND * 7 // 8))
    return rows


def make_query(counter: int) -> list:
    return ["query", "", "", "", "", counter, ""]


def format_trace(rows: list[list]) -> str:
    return "\n".join([HEADER, *(",".join(map(str, row)) for row in rows)]) + "\n"


def replay_text(text: str, *options: str) -> list[dict[str, str]]:
    result = run_program("curlewctl", "replay", *options, "-", input=text)
    assert (result.returncode, result.stderr) == (0, "")
    assert result.stdout.splitlines()[0] == OUTPUT_HEADER
    return list(csv.DictReader(result.stdout.splitlines()))


def replay_and_check(rows: list[list], *options: str) -> list[dict[str, str]]:
    """Checks that each query has an answer whose interval holds true time, or no number."""
    answers = replay_text(format_trace(rows), *options)
    assert [int(answer["counter"]) for answer in answers] == sorted(
        row[5] for row in rows if row[0] == "query"
    )
    for answer in answers:
        if answer["status"] == "unsynchronized":
            assert list(answer.values())[2:] == [""] * 5
        else:
            true_time = to_time(int(answer["counter"]))
            assert int(answer["earliest_ns"]) <= true_time <= int(answer["latest_ns"])
            assert abs(float(answer["rate_ppb"]) - RATE_PPB) <= float(answer["rate_bound_ppb"])
    return answers


def check_accuracy(answer: dict[str, str]) -> None:
    assert answer["status"] == "synchronized"
    assert abs(int(answer["time_ns"]) - to_time(int(answer["counter"]))) < 1_000
    assert float(answer["rate_ppb"]) == pytest.approx(RATE_PPB, abs=100)


def test_query_sees_the_exchanges_up_to_its_counter_only() -> None:
    rows = make_rows(range(60))
    quorum_counter = rows[3][5]
    answers = replay_and_check([make_query(quorum_counter), *rows, make_query(quorum_counter - 1)])
    assert answers[0]["status"] == "unsynchronized"
    assert answers[1]["status"] != "unsynchronized"
    assert answers[2:32] == replay_and_check(make_rows(range(30)))
    check_accuracy(answers[-1])


def test_row_order_duplicates_and_file_conventions_change_nothing() -> None:
    rows = make_rows(range(60))
    expected_answers = replay_and_check(rows)
    rows += [[*row[:5], row[5] + 2 * SECOND, row[6]] for row in rows if row[1] == "a1"]
    random.Random(1).shuffle(rows)
    text = format_trace(rows).replace("a1", " A1", 20).replace("query", "Query")
    assert replay_text("\ufeff" + text.replace("\n", "\r\n\r\n")) == expected_answers


@pytest.mark.parametrize("shift", [-(2**63), 2**63 - 100 * SECOND])
def test_counter_origin_is_arbitrary(shift: int) -> None:
    rows = make_rows(range(30))
    expected_times = [answer["time_ns"] for answer in replay_and_check(rows)]
    for row in rows:
        row[2] = row[2] and row[2] + shift
        row[5] += shift
    assert [answer["time_ns"] for answer in replay_text(format_trace(rows))] == expected_times


def test_absurd_values_from_two_servers_are_outvoted() -> None:
    rows = make_rows(range(300))
    generator = random.Random(1)
    for row in rows:
        if row[1] in SERVERS[:2]:
            times = [-(2**63), 0, 505_000_000 * SECOND, row[3], row[4], 2**62 - 1, 2**63 - 1]
            row[3:5] = generator.choices(times, k=2)
            row[6] = generator.choice([0, 16 * SECOND, 2**63 - 1])
    answers = replay_and_check(rows)
    assert {answer["status"] for answer in answers} == {"synchronized"}


@pytest.mark.parametrize("gap_seconds", [600, 10 * 86_400])
def test_polling_gap_gives_holdover_then_no_answer_then_recovery(gap_seconds: int) -> None:
    gap_queries = [make_query(COUNTER_ORIGIN + second * SECOND) for second in (140, 590)]
    answers = replay_and_check(
        make_rows(range(120)) + gap_queries + make_rows(range(gap_seconds, gap_seconds + 60))
    )
    statuses = [answer["status"] for answer in answers[120:123]]
    assert statuses == ["holdover", "unsynchronized", "synchronized"]
    check_accuracy(answers[-1])


def format_declared_trace(min_delay: int | str, root_distance_ns: int) -> str:
    rows = [[*row[:6], root_distance_ns, min_delay, min_delay] for row in make_rows(range(120))]
    return format_trace(rows).replace(HEADER, f"{HEADER},min_forward_delay_ns,Min_Reverse_Delay_ns")


def get_last_half_width(text: str) -> float:
    answer = replay_text(text)[-1]
    return (int(answer["latest_ns"]) - int(answer["earliest_ns"])) / 2


def test_only_a_trace_with_declarations_has_a_fine_root_distance() -> None:
    rows = [[*row[:6], 1_000] for row in make_rows(range(120))]
    assert get_last_half_width(format_trace(rows)) > 115_259
    assert 101_000 < get_last_half_width(format_declared_trace("", 1_000)) < 115_259
    assert 7_000 < get_last_half_width(format_declared_trace(94_000, 1_000)) < 12_000


@pytest.mark.parametrize("min_delay_ns", [-1, SECOND + 1])
def test_declaration_out_of_range_is_located(min_delay_ns: int) -> None:
    result = run_program("curlewctl", "replay", "-", input=format_declared_trace(min_delay_ns, 0))
    assert (result.returncode, result.stdout) == (2, "")
    assert "2: min_forward_delay_ns: must be from 0 to 1000000000" in result.stderr


def test_diagnostics_give_the_rate_on_paths_too_long_for_an_answer() -> None:
    rows = make_rows(range(1_800))
    for row in rows:
        row[5] += 5_000_000
    result = run_program("curlewctl", "replay", "--diagnostics", "-", input=format_trace(rows))
    assert result.stdout.startswith(f"{OUTPUT_HEADER},limit,baseline_rate_ppb\n")
    answer = list(csv.DictReader(result.stdout.splitlines()))[-1]
    assert (answer["status"], answer["limit"]) == ("unsynchronized", "bound_too_wide")
    assert float(answer["baseline_rate_ppb"]) == pytest.approx(RATE_PPB, abs=10)


def test_tolerated_liars_sets_the_quorum() -> None:
    rows = [row for row in make_rows(range(1, 60)) if row[1] not in SERVERS[2:]]
    text = format_trace(make_rows(range(1)) + rows)
    results = [
        run_program("curlewctl", "replay", f"--tolerated-liars={count}", "-", input=text)
        for count in (1, 2, 3)
    ]
    assert ",synchronized," in results[0].stdout.splitlines()[-1]
    assert ",synchronized," not in results[1].stdout.splitlines()[-1]
    assert (results[2].returncode, results[2].stdout) == (2, "")
    assert "at most 2 for the trace's 6 servers, got 3" in results[2].stderr


def test_restart_resumes_from_the_save_that_it_names() -> None:
    detour_rows = make_rows(range(60, 400))
    for row in detour_rows:
        row[5] += 3_000_000

    def replay_restart(save_second: int) -> str:
        save, start = (COUNTER_ORIGIN + second * SECOND for second in (save_second, 125))
        rows = [*make_rows(range(60)), *detour_rows, ["restart", "", save, "", "", start, ""]]
        return replay_and_check(rows, "--route-floors")[-1]["status"]

    # The earlier save precedes the first carried interval.
    assert (replay_restart(10), replay_restart(120)) == ("unsynchronized", "synchronized")


def test_long_detour_is_answered_only_with_route_floors() -> None:
    detour_rows = make_rows(range(60, 400))
    for row in detour_rows:
        row[5] += 3_000_000
    rows = [*make_rows(range(60)), *detour_rows]
    assert replay_and_check(rows)[-1]["status"] == "unsynchronized"
    for options in (
        ["--route-floors"],
        ["--route-floors=quiet_direction"],
        ["--quiet-margin", "30us", "--route-floors=quiet_direction"],
    ):
        assert replay_and_check(rows, *options)[-1]["status"] == "synchronized"


@pytest.mark.parametrize(
    ("options", "message"),
    [
        (["--route-floors=quiet"], "expected true, false or quiet_direction"),
        (["--route-floors", "--quiet-margin=30us"], "requires --route-floors=quiet_direction"),
        (["--route-floors=quiet_direction", "--quiet-margin=30ms"], "expected 1us to 800us"),
    ],
)
def test_invalid_route_floors_are_refused(options: list[str], message: str) -> None:
    result = run_program("curlewctl", "replay", *options, "-", input="")
    assert result.returncode == 2
    assert message in result.stderr


def test_trace_without_exchanges() -> None:
    assert replay_and_check([]) == []
    assert replay_and_check([make_query(0)])[0]["status"] == "unsynchronized"


@pytest.mark.parametrize(
    ("row", "expected_message"),
    [
        ("sample,a1,1,2,3,4,5", '3: kind: expected "exchange", "query" or "restart", got "sample"'),
        ("restart,,9,,,4,", "3: counter_receive: must not be less than counter_send"),
        ("exchange,,1,2,3,4,5", "3: server: "),
        ("exchange,a1,1,1.8E+18,3,4,5", "3: server_receive_ns: expected a 64-bit integer"),
        ("exchange,a1,9,2,3,4,5", "3: counter_receive: must not be less than counter_send"),
        ("exchange,a1,1,2,3,4,-5", "3: root_distance_ns: must not be negative"),
        ("exchange,a1,1,2", "3: server_transmit_ns: expected 7 fields"),
        ("query,,,,,,", "3: counter_receive: expected a 64-bit integer"),
        (f"query,,,,,{2**62},", "3: counter_receive: the trace's counter values span"),
        ("\n".join(f"exchange,s{index},1,2,3,4,5" for index in range(17)), '19: server: "s16"'),
    ],
)
def test_malformed_row_is_located(tmp_path: Path, row: str, expected_message: str) -> None:
    path = tmp_path / "trace.csv"
    path.write_text(f"{HEADER}\nquery,,,,,1,\n{row}\n")
    result = run_program("curlewctl", "replay", path)
    assert (result.returncode, result.stdout) == (2, "")
    assert f"{path}:{expected_message}" in result.stderr


def test_group_of_liars_has_one_vote() -> None:
    rows = make_rows(range(30))
    for row in rows:
        is_liar = row[1] in SERVERS[:4]
        if is_liar:
            row[3:5] = [row[3] + 5_000_000, row[4] + 5_000_000]
        row.append(("antenna" if row[1] == "a1" else " Antenna") if is_liar else "")
    answers = replay_text(format_trace(rows).replace(HEADER, f"{HEADER},group"))
    assert answers[-1]["status"] == "synchronized"
    for answer in answers:
        if answer["time_ns"]:
            true_time = to_time(int(answer["counter"]))
            assert int(answer["earliest_ns"]) <= true_time <= int(answer["latest_ns"])
