"""The parts of working_day.py. They need only the standard library, except for the check of the answers."""
