"""What can go wrong, sorted by what the caller can do about it."""

import inspect
import warnings


class DriftwellError(Exception):
    """The base of them all."""


class BadRequest(DriftwellError, ValueError):
    """The query is malformed or too large. The message says what to change."""


class NotAllowed(DriftwellError):
    """The token is missing, wrong or revoked, or the query is for operators."""


class NotFound(DriftwellError):
    """There is no such run, or the step has not been committed yet."""


class StepGone(DriftwellError):
    """The step is no longer kept. Pin a step to hold on to it, or use `run.at(step)` to have it recomputed."""


class Unavailable(DriftwellError):
    """No server gave a whole answer in the time allowed."""


class DoubtWarning(UserWarning):
    """The answer comes from a step that is in doubt, unconfirmed or known to be wrong. To refuse such answers, call
    `warnings.simplefilter("error", driftwell.DoubtWarning)`."""


def warn_of_doubt(why: str) -> None:
    """Names the caller's own line, since Python shows a warning only once for each line."""
    level, frame = 1, inspect.currentframe()
    while frame and frame.f_globals.get("__package__") == __package__:
        level, frame = level + 1, frame.f_back
    warnings.warn(why, DoubtWarning, stacklevel=level)


def error_for(status, message):
    """The exception for an HTTP status that another attempt would not change."""
    return {401: NotAllowed, 403: NotAllowed, 404: NotFound, 410: StepGone}.get(status, BadRequest)(message)
