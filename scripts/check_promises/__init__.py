"""Checks the five promises through public interfaces only. See docs/reference/checking.md."""
