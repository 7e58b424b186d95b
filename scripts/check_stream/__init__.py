"""Checks the promises of the live stream from outside, under faults."""
