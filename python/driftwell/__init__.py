"""Query a Driftwell gravity simulation while it runs.

    import driftwell
    run = driftwell.connect("https://pool.example.org:7403", token="...")
    run.picture(types=[2, 3]).save("merger.png")

`Step` lists the queries. docs/using/researchers.md is the guide.
"""

from .answers import Answer, Picture
from .errors import BadRequest, DoubtWarning, DriftwellError, NotAllowed, NotFound, StepGone, Unavailable
from .potential import EvolvingPotential
from .run import Run, connect
from .series import Series
from .step import Step
from .submitting import submit

__all__ = ["connect", "submit", "Run", "Step", "Series", "Answer", "Picture", "EvolvingPotential", "DoubtWarning",
           "DriftwellError", "BadRequest", "NotAllowed", "NotFound", "StepGone", "Unavailable"]
