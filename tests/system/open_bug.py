"""Records an open bug by its symptom, so that no other failure passes as that bug."""

from typing import NoReturn

import pytest


def expect_open_bug(
    observed: object, *, is_correct: bool, has_symptom: bool, journal_file: str
) -> NoReturn:
    """Ends the test as an expected failure if `observed` has the symptom, and otherwise fails."""
    assert not is_correct, (
        f"{journal_file} no longer shows ({observed}): assert the correct behavior, "
        "and delete its entry in the README's known issues"
    )
    assert has_symptom, f"not the symptom of {journal_file}: {observed}"
    pytest.xfail(journal_file)
