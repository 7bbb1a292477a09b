"""Drives the driftwell program from outside, for the tests and the benchmarks."""
