"""What can go wrong, sorted by what the caller can do about it."""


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


def error_for(status, message):
    """The exception for an HTTP status that another attempt would not change."""
    return {401: NotAllowed, 403: NotAllowed, 404: NotFound, 410: StepGone}.get(status, BadRequest)(message)
