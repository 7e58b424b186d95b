"""Tests that the dates in dumpcap's and editcap's names do not affect the check of a series."""

from pathlib import Path

import pytest
from capture_files import encode_pcap, make_frame
from history_files import EPOCH_NS, SECOND_NS
from test_merge_captures import MILLISECOND_NS, run_merge, write_dumpcap_files


@pytest.mark.parametrize("local_time", ["080000", "080001"])
def test_later_file_with_an_earlier_first_packet_stays_in_its_run(
    tmp_path: Path, local_time: str
) -> None:
    names = write_dumpcap_files(tmp_path, [(1, "080000"), (2, local_time)])
    packet = (EPOCH_NS + 2 * SECOND_NS - 200 * MILLISECOND_NS, make_frame("second interface"))
    (tmp_path / names[1]).write_bytes(encode_pcap([packet]))
    result = run_merge(tmp_path, "--state-dir=.", names[0])
    assert "1 rotated file(s) after this file" in result.stderr
    result = run_merge(tmp_path, "--state-dir=.", *names)
    assert "rotated file(s)" not in result.stderr


def test_editcap_file_with_an_earlier_date_stays_in_its_run(tmp_path: Path) -> None:
    names = write_dumpcap_files(tmp_path, [(0, "080002"), (1, "080001")])
    packet = (EPOCH_NS + 2 * SECOND_NS - 200 * MILLISECOND_NS, make_frame("second interface"))
    (tmp_path / names[1]).write_bytes(encode_pcap([packet]))
    assert "1 rotated file(s) after this file" in run_merge(tmp_path, names[0]).stderr
    assert "rotated file(s)" not in run_merge(tmp_path, *names).stderr


def test_reports_an_omitted_first_editcap_file(tmp_path: Path) -> None:
    names = write_dumpcap_files(tmp_path, [(0, "080002"), (1, "080003")])
    result = run_merge(tmp_path, names[1])
    result.check_returncode()
    assert "1 rotated file(s) before" in result.stderr


def test_editcap_file_with_an_earlier_date_does_not_join_a_shorter_run(tmp_path: Path) -> None:
    files = [(0, "080002"), (0, "080003"), (1, "080002"), (2, "080005")]
    names = write_dumpcap_files(tmp_path, files)
    packet = (EPOCH_NS + 3 * SECOND_NS - 200 * MILLISECOND_NS, make_frame("second interface"))
    (tmp_path / names[2]).write_bytes(encode_pcap([packet]))
    result = run_merge(tmp_path, *names)
    result.check_returncode()
    assert "rotated file(s)" not in result.stderr
