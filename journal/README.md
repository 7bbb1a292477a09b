# The journal

The journal says why Driftwell is as it is. [The manual](../docs/README.md) describes the system as it is now.

## The fifteen decisions that shape today's code

1. [The force method](decisions/force-method.md): a fast multipole method with 16 targets in the SIMD lanes.
2. [Physics versions](decisions/physics-versions.md): the forces may improve, but an old run keeps its bits.
3. [Choosing the grid](decisions/choosing-the-grid.md): positions and velocities are integers, on grids that come from the input.
4. [Remote cells](decisions/remote-cells.md): a server pulls the cells that it needs, and describes its targets when it asks.
5. [Kicks and changes](decisions/kicks-and-changes.md): a backup repeats a step from a few bytes a particle.
6. [Storing a step](decisions/storing-a-step.md): a base and a log of changes take the place of whole slices.
7. [A step without a root](decisions/a-step-without-a-root.md): one exchange between groups replaces three rounds through the leader.
8. [One recovery path](decisions/commit-protocol.md): a roll call meets any failure, and the plan is never stored.
9. [The balancer in four stages](decisions/four-stage-balancer.md): it estimates, partitions, transfers and places the copies.
10. [One network layer](decisions/one-network-layer.md): steps and queries share one overlay, failure detector, channel, RPC and tree.
11. [One list of holds](decisions/holds.md): there is one way to keep a step, and a pool holds many runs.
12. [Runs side by side](decisions/runs-side-by-side.md): replays and shared runs advance within one epoch.
13. [The query engine](decisions/query-engine.md): queries run on the event loop, and each sees one committed step.
14. [The operator signs](decisions/signed-commands.md): every command, token and revocation is signed, so that no secret reaches a server.
15. [The simulator](decisions/simulator.md): the real protocol runs in virtual time from a seed.

## All entries

| Index | What an entry holds |
|---|---|
| [Decisions](decisions/README.md) | The problem, the options with their figures, the choice, and the wrong guesses |
| [Trials](trials/README.md) | A measurement or an independent check |
| [Open bugs](bugs/open/README.md) | How the bug shows, and what was tried |
| [Closed bugs](bugs/README.md) | How the bug showed, its cause, its fix and its test |
| [Tests that were changed](changed-tests.md) | A change that made a test accept more, and an independent review's verdict on it |

An entry's figures and names of files are those of its day. [Performance](../docs/concepts/performance.md) has the current figures.
Entries from the first release use some words that have since changed, and [Plain names](decisions/plain-names.md) has the table.

Some entries cite *the design study* or *the prototype*. These are measurements and a throwaway program that were made
before this code was written, and are not in the repository.
