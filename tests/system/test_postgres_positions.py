"""The replicated store's choice of a primary, and its replacement of a data directory."""

import os
from pathlib import Path

import pytest
from postgres_cluster import data_directory, log_position
from postgres_cluster.founding import Founding, Offer, plan_founding
from postgres_cluster.node import Address, Node


def make_offers(*positions: list[int]) -> dict[str, Offer]:
    return {
        f"store{index}": Offer(str(index), position, position[0] if position else 0, not position)
        for index, position in enumerate(positions)
    }


def test_later_generation_wins_over_a_longer_log_on_a_sibling_timeline() -> None:
    offers = make_offers([3, 7, 900], [4, 6, 500], [4, 6, 400])
    offers["store2"].generation = 5  # A founding that elected no leader reserved it.
    founding = plan_founding(offers)
    assert isinstance(founding, Founding)
    assert (founding.primary_name, founding.generation) == ("store1", 6)


def test_two_lost_disks_found_nothing() -> None:
    assert isinstance(plan_founding(make_offers([], [1, 2, 3], [1, 2, 3])), Founding)
    assert "store0 and store2" in str(plan_founding(make_offers([], [1, 2, 3], [])))


def test_disk_of_another_cluster_counts_as_lost() -> None:
    offers = make_offers([1, 2, 300], [1, 2, 400], [7, 9, 900])
    for offer, identifier in zip(offers.values(), ("new", "new", "old"), strict=True):
        offer.system_identifier = identifier
    founding = plan_founding(offers)
    assert isinstance(founding, Founding)
    assert founding.primary_name == "store1"
    offers["store0"] = Offer("0", [], 0, is_disk_lost=False)
    assert "store1 and store2 to belong to one cluster" in str(plan_founding(offers))


def test_first_data_ends_the_bootstrap(tmp_path: Path) -> None:
    (tmp_path / "bootstrap").touch()
    data_directory.prepare_replacement(tmp_path / "postgresql").mkdir()
    assert (tmp_path / "bootstrap").exists()
    data_directory.commit_replacement(tmp_path / "postgresql")
    assert not (tmp_path / "bootstrap").exists()


def test_damaged_number_counts_as_zero(tmp_path: Path) -> None:
    path = tmp_path / "number"
    contents = data_directory.encode_number(12)
    path.write_bytes(contents)
    assert data_directory.read_number(path) == 12
    for bit_index in range(8 * len(contents)):
        flipped_bits = int.from_bytes(contents) ^ 1 << bit_index
        for damaged_contents in (flipped_bits.to_bytes(len(contents)), contents[: bit_index // 8]):
            path.write_bytes(damaged_contents)
            assert data_directory.read_number(path) == 0


@pytest.mark.parametrize(("parent_timeline", "expected_position"), [(1, [0, 2, 768]), (3, [])])
def test_damaged_history_raises_no_position(
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
    parent_timeline: int,
    expected_position: list[int],
) -> None:
    node = Node("store0", Address("127.0.0.1", 0), {}, tmp_path)
    files = {
        "global/pg_control": "",
        "pg_wal/000000020000000000000000": "",
        "pg_wal/00000002.history": f"{parent_timeline}\t0/100\tpromotion\n",
    }
    for name, text in files.items():
        (node.data_directory / name).parent.mkdir(parents=True, exist_ok=True)
        (node.data_directory / name).write_text(text)
    monkeypatch.setattr(log_position, "find_last_record", lambda *_: 768)
    control_data = {
        "Bytes per WAL segment": "16777216",
        "Latest checkpoint's REDO location": "0/200",
        "Latest checkpoint location": "0/200",
    }
    assert log_position.read_log_position(node, control_data) == expected_position


def test_uncompared_data_is_never_deleted(tmp_path: Path) -> None:
    path = tmp_path / "postgresql"
    path.mkdir()
    (path / data_directory.UNCOMPARED_FILE_NAME).touch()
    for _ in range(3):
        data_directory.prepare_replacement(path).mkdir()
        data_directory.commit_replacement(path)
    assert [marker.name for marker in tmp_path.glob("postgresql.kept-*/*")] == ["curlew-uncompared"]
    assert len(list(tmp_path.glob("postgresql.kept-*"))) == 1


def test_nonce_enters_one_cluster() -> None:
    offers = make_offers(*[[1, 2, 3]] * 3)
    founding = plan_founding(offers)
    assert isinstance(founding, Founding)
    offers["store0"].token = founding.token
    assert plan_founding(offers) == founding
    offers["store1"].nonce = "restarted"
    assert not isinstance(plan_founding(offers), Founding)


@pytest.mark.parametrize(("rename_count", "expected_text"), [(0, "old"), (1, "new"), (2, "new")])
def test_interrupted_replacement_leaves_whole_data(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, rename_count: int, expected_text: str
) -> None:
    path = tmp_path / "postgresql"
    for directory, text in ((path, "old"), (data_directory.prepare_replacement(path), "new")):
        directory.mkdir()
        (directory / "contents").write_text(text)
    remaining_renames = iter([os.rename] * rename_count)
    with monkeypatch.context() as patch, pytest.raises(StopIteration):
        patch.setattr(os, "rename", lambda *paths: next(remaining_renames)(*paths))
        data_directory.commit_replacement(path)
    data_directory.resume_replacement(path)
    assert (path / "contents").read_text() == expected_text
