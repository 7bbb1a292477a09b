"""Faults on real processes, clients that record what they are told, and a checker. See docs/internals/testing.md."""
