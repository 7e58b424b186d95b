"""Searches random traces for violations of the bound. See docs/reference/checking.md."""
